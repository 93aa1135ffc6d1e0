# Averaging across sites

`fp.average` must give `((w0*t0 + w1*t1) + ...) / sum(w)` with equal bits at each site, cost one one-way
delay for a small model, and keep the links full for a large one. All figures are from a shared 32-core
machine whose load average was 13 to 35, on emulated links, with `python -m benchmarks.training`.

## Many small tensors

The first version (d30c193) sent each tensor on its own. The reference model has 40, so a step at four
sites made 480 transfers. Now tensors of one type are joined, and a step makes 12.

| `trainer --rtt-ms 40` | steps/s | Sites' CPU a step |
|---|---|---|
| One transfer for each tensor | 31.7 | 79 ms |
| Joined | 41.3 | 20 ms |

A hand-written plan that flattens its own gradients (`benchmarks.researcher averaging`) also ran at 41.3
in the same minute, so copying the results out again costs nothing that shows. They are copies and not
views on purpose: failures and labels belong to a storage, and `mm` rounds differently at odd offsets.

Joining and cutting move elements between a kernel's vector body and its scalar tail. For real types a
product with a scalar, a sum and a quotient round the same in both, which the tests check for four float
types, with pieces of a few hundred elements and up to 16 values. That is not assumed of complex
products, so complex tensors are never joined or cut.

## Large values

In a split sum each site adds up one share, in the same order of sites, and sends that share's mean to
the rest. Each link then carries 2(n - 1)/n of the value, which is the floor used here, against n - 1
times the value when all send to all. The losers differ only in `averaging.py`'s constants.

| 85 MB, 4 sites, 1 Gbit/s, 40 ms (floor 1.02 s) | A round | To the floor |
|---|---|---|
| All to all, in pieces | 2.65 s | 2.60 |
| Split sum, whole: scatter, add, gather | 1.44 s (2.29 s at a load of 25 to 30) | 1.41 |
| Split sum in pieces of 8 MiB, two ahead | 1.14 and 1.18 s | 1.12 and 1.16 |
| The same in pieces of 4 or 2 MiB | 1.14 s | 1.12 |

Whole, the links stand idle while sites copy and add. In pieces, two more are already on their way when
a site blocks on the first. Smaller pieces gained nothing at 4 sites and lost at 16 (2.64 s against 2.28).
A piece now has 4 MiB for each eight summers, so that [gradients leave early](overlap.md).

| The kept design | 100 Mbit/s | 1 Gbit/s |
|---|---|---|
| 4 sites | 1.02 | 1.12 to 1.16 |
| 16 sites | 1.02 | **1.79 to 1.93** |

The last misses the aim of 1.2. That round moves 2.5 GB through TLS, doors and the emulator, for 27 to 28
CPU-seconds: over 21 free cores to finish at the floor, which the machine did not have. Each site used
1.45 CPU-seconds of it. On a 32-core AMD EPYC (Zen 5) virtual machine with cores to spare, the same round
takes 12 to 13 CPU-seconds and 1.11 times the floor. Real machines lose packets, and need [pacing](pacing.md).

A process's first round takes 0.5 to 0.8 s longer. We blamed the window's ramp. Most of it is PyTorch importing
`torch.distributed.tensor`, and SymPy with it, at the first operation that it hands to a tensor subclass.

The split costs a second one-way delay, so it is chosen when it saves each link 2 MiB, about what 1 Gbit/s
carries in 20 ms. The client does not know the links' rate, so on thin links the switch comes late.

## Integers

The formula would turn `num_batches_tracked` into float32, which `load_state_dict` truncates. Integers
keep their type instead, and are averaged as offsets from the first site's value, in float64. So equal
values come back exactly even above 2^53, and `uint8` cannot wrap.

## Delayed averaging

A step sends its gradients and keeps the arriving tensors unread. An arrival blocks only its first
reader, so nothing more is needed: the plan takes the arrivals of `delay` steps ago as arguments.

| `trainer --rtt-ms 80 --delay` | 0 | 2 | 3 | 4 | 6 | 6, AdamW |
|---|---|---|---|---|---|---|
| steps/s | 22.5 | 62.5 | 80.5 | 106 | 148 | 101 |

That is about `delay + 1` steps a one-way delay. It always sends all to all: a split sum's second
exchange would have to be spread over later steps too. The cost in loss is in `docs/trainer.md`.
