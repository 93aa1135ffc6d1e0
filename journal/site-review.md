# A review of the site's fast paths by someone who did not write them

## The problem

The tape's own kernels, unzeroed results, cached bindings and the store's new writer had been tested only by
their authors. The review asked whether ordinary or mistaken input can make them give a wrong value, show a
protected or another session's value, lose a confirmed save, or crash an executor. It read the code, and tried
each guess against plain PyTorch or against the same program op by op. The machine was a 32-core AMD EPYC
(Zen 5) virtual machine, with PyTorch 2.13.0 unless a row says otherwise.

## What was found

| Fault | How it was found | Fix |
|---|---|---|
| In bfloat16, `x + 257` replayed with other bits than its kernel | The proof chooses between rounding a number first and not, and every integer that it tried was exact. Random integers then differed at once | Both pools of scalars have numbers that must round (22caa9f) |
| After 32 calls a convolution's layouts were no longer checked | Its library depends on the thread count, which no signature holds, and sessions share kernels. Of 1,536 small calls, 74 gave other strides or another size of storage on two threads than on one | Convolutions are checked at every call (829e73b) |
| A float32 convolution that lets oneDNN lower its precision got no trial | By reading only. This processor keeps its float32 kernels under that switch, so the class that needs no trial was never tested on the others | Such a call gets a trial |

The second was shown on the kernel alone. A client with the site's build predicts each thread count's layout, and
got right values in all 24 sessions tried. One whose PyTorch chooses otherwise would have got scrambled values in
place of an error.

The first two are of one kind: **a sample stands only for what it varied.** One proof never varied how an
integer rounds, and the other never the thread count. When a recipe has rival forms, ask which sample tells
them apart.

## What was tried and held

The programs were written for the review and are not kept, except the one that is named.

| Guess | Method | Result |
|---|---|---|
| A native step passes its proof and differs on other values | About 900 signatures, each replayed on denormals, signed zeros, every exponent and new scalars. Again under AVX2, under `MKL_CBWR=COMPATIBLE` with unvectorised kernels, and on PyTorch 2.11 and 2.14 | Only the first fault |
| MKL treats `x @ x.T` apart, which a proof on separate operands would miss | Up to 450 such products in each of those runs, on 1 to 4 threads | Equal |
| SLEEF's routines for AVX2 and AVX-512 differ somewhere | 120,000 tiles of log-softmax and its gradient, at scales from 1e-7 to 60 | Equal |
| A chain of mixed types loses a tile when a step declines | 9,213 blocks of 25 steps with broadcasts, odd offsets, writes in place, long products, a few NaNs and scalars that fail, on 1 to 4 threads | Equal, failures included |
| An unzeroed convolution or pooling gradient leaves elements unwritten | 194,000 ordinary convolutions and their gradients, many with a pooling, on zeroed and on junk memory. They ran on 1 to 4 threads, under AVX2 too, and on all three releases | Equal |
| An ordinary convolution crashes on another instruction set or more threads | `python -m tests.operations.convolutions`: 55,217 calls under AVX2 and 47,779 on 3 threads | No crash |
| A binding, a label or poison is stale, or a kept upload shows through | 443 sessions of 40 calls of two random plans, with bad indices and scalars, and between them protected writes through aliases, transfers, adoptions and swapped storages | Each value, refusal and failure equalled op by op's |
| The store loses a save, drops it from the index, or raises a false alarm | Three writers and a scrubber on one store, with 448 kills, 7,349 confirmed saves and deletes, and 324 refused at a limit on file size | None did |

## Wrong guesses

- Flushing denormals would spread to OpenMP's new threads, and so to other sessions. The client refuses it with
  several threads.
- Transposed convolutions in three dimensions seemed to show junk. PyTorch's own kernel returns them on a storage
  that is too large, and the test compared whole storages. The site copies such a result. Asking when it would not
  led to the second fault.

## Not covered

- No power was cut and no disk was filled. The order of the syncs was only read, and a limit on file size stood
  in for a full disk.
- `_tensor_memory.c`, the fence against late writes and the door's path for parcels were read, and got no test of
  their own.
- No other processor was tried. On one without oneDNN, ordinary convolutions still go unzeroed. With oneDNN
  switched off here, 56,351 of them wrote every element.

## A second review: lent loops, tiny tensors, parcels and pacing

It covered what reached `site/`, `sockets/`, `wire/` and `training/` from cb28561 to d147d08, by the same method and on
the same kind of machine.

### Found and fixed

| Fault | How it was found | Fix |
|---|---|---|
| A plan of `copysign(x, nan)` and `copysign(x, -nan)` replayed wrong numbers | Loans were keyed by their numbers' text, and every NaN prints alike. Read, then shown through a site | Keys hold the bits (9a15def) |
| Op by op, `nan_to_num(posinf=-nan)` gave the NaN of an earlier call | A search for the same mistake found it in the client's cache of signatures | The same (d59d331) |
| With pacing, the door would have spun for 30 ms in each round that had a parcel | One change ran timers up to 50 ms early, and another added a timer that sets itself every 20 ms. Each was sound alone. A bare loop ran that timer 79,810 times in one round | Only the tick is moved (d147d08) |
| The pacer's limit could fall to a byte a second | By reading only | A least rate (c3efe85) |

`repr` had been chosen to tell 0.0 from -0.0. **A key for a number must be its bits.**

### Ruled out

| Guess | Method | Result |
|---|---|---|
| A lent loop differs from its kernel for some type, layout, number or thread count | `python -m tests.compiler.random_chains`: 63,208 chains with 261,327 steps that can borrow, of about 270 overloads. They had NaN payloads, denormals, odd offsets, spent inputs and numbers that change or fail. They ran on 1 to 7 threads, under AVX-512, AVX2 and no vectors, on PyTorch 2.11, 2.13 and 2.14, with some on 2.12 | Equal. With the threads' shares and their proof taken out, it fails within seconds |
| A spent input or a sent tensor is overwritten too soon | 675 programs of `tests/plans/test_large_chains.py`, from three sessions at once on 1 to 3 threads, with 396 resets between sites | Equal to plain PyTorch |
| A switch reaches a chain | One plan under flushed denormals, another default type, and without oneDNN, in turn | Equal |
| A transfer of 160 MB goes wrong in mid-send | Its source was zeroed and freed, its dataset replaced, its grant revoked, its session closed, its client killed, and its receivers restarted or paused | Right or an error, and nothing was left |
| A link loses a parcel as it turns from paced to unpaced | 2,720 large and small means over four sites, most under resets and cuts | Equal |
| The executor's alarm makes cleanup late | Frees and a killed client, beside another session's long kernel | Frees took 1.75 s at most, and the lease 28.2 s |
| Tiny blocks overlap, are misaligned or are not zeroed | 660,000 allocations from three threads, with trims | None were |
| Measuring a loan passes the quota | Operands expanded to as many as 2^58 elements | The same outcome as op by op, and no growth |
| An executor or a door grows | 200 plans in one session | Flat at 159 and 20 MB |
| The protocol breaks | 41,000 fresh seeds of the simulation, and 23,000 with `--fuzz` | None failed |

One run of the chains seemed to hang. The generator had broadcast two operands to four billion elements in plain PyTorch.

### Left open

- Pacing ran only on loopback, where TCP sees no queue, so the pacer's control was read and not tried.
- A transfer that passed the gate before a revocation is completed. Later ones are refused.
- The chains leave out polynomials, `igamma`, `zeta` and `polygamma`, whose time grows with their operands.
- Our `exp` was sampled, and not compared on every float again. No other processor was tried.
- A plan's recorder still compares scalars' histories by their text. No wrong replay was found from that.
