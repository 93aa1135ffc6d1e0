# A replay does not look at its held cells

**Problem.** One site's share of the reference step has 44 inputs and 41 outputs, and all but three are
the same storages at every replay. The interpreter still read each one's layout, label, permission and
address, and wrote each one's label. In one process, fed with a recorded stream, a replay took 175 µs:
103 in the native loop, about 8 in two kernel calls, and the rest in Python. Figures are from one
core of a 32-core AMD EPYC (Zen 5) virtual machine that other work kept busy.

| Change | µs a replay | Commit |
|---|---|---|
| Before | 171 to 178 | 04c5762 |
| A binding, and small uploads' tensors kept by the plan | 138 to 142 | 6bd6219 |
| The compiler's faster loop, with no kernel calls left (46 µs) | 74 to 83 | |
| `rows` uploaded once and not twice, read once, and label programs found by the last labels | 68 to 72 | c0c9da7 |

So the Python around the loop went from about 64 µs to 23. A quarter of that is counting the batch's
records, which must be done at every replay.

**The design.** A binding copies what the block needs from its held cells, and flags them. The heap
drops every binding of the session when a flagged cell is freed, poisoned or given another tensor, and
counts changes to flagged cells' labels. A binding reads labels again when that count has moved. It
writes labels only if the count has moved or the rule's answer is not the last one. Labels with no rows
are interned, so "unchanged" is a comparison of addresses.

**Why it is sound.** The rule still runs at every replay, on the index values of that replay. What is
skipped is only reading and writing cells, and every change to a ready cell goes through `Heap.relabel`,
`move`, `empty` or `free`. `tests/gate/test_bindings.py` taints, cleans and poisons held tensors between
replays, op by op and from other plans, and compares every outcome with op by op. It fails when the count,
the forgetting of the last answer, or the dropping is taken out. Kept addresses also need that no kernel
moves an operand, which `tests/operations` checks for every allowed operation.

| Not built | Why |
|---|---|
| A list of bindings on each cell | Finer, but each rebinding would edit 80 lists. With one table, the worst case is about the old walk |
| A version number in place of dropping | A stale binding would keep freed tensors alive |
| Queued replays in one loop | It would save two generators and a few checks, about 5 µs by the profile, for a second replay path |

Outputs that a kernel allocates are new tensors at every replay. Flagging them would drop the binding
each time, so only those that the runner can write over are flagged.

## Single calls: a small gain

The same step op by op went from 6.5 to 5.5 µs a call (1,510 to 1,550 µs a step, then 1,260 to 1,330):
cells made by a C constructor, plain loops in place of `map` and `zip`, views without asking the tensor
for its type, and frees applied a run at a time. More was expected. About 70% of what remains is in the
interpreter, spread over a dozen small functions with no peak. Generating one function for each signature
would have to copy the heap's and the rules' logic into it to gain much. The client takes several times as
long for each call, so that was left.

## Frees

PyTorch alone takes 0.23 to 0.39 µs to destroy a tensor of one element among a million, and the executor
adds about 0.2. The first profile had a surprise: a quarter of the time was a full collection. The first
order after a quiet second started the idle clean-up before the order ran. With that fixed and frees applied
in runs, alternating runs of `python -m benchmarks.frees bulk` on a busy machine went from 1.04, 1.11 and 0.89
million frees for each CPU second to 1.79, 1.69 and 1.39. The aim was 2 million. Two thirds of the rest is
PyTorch's destructors, `free` and the kernel, waiting for memory.
