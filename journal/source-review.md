# A review of the source

The questions were whether each file has one job, imports run one way, nothing is written twice or is
dead, and comments are true.

## Method

Scripts over all of `src/farpoint` listed function lengths, import cycles, private attributes, unused
names, constants defined twice and the docs' links. vulture and a detector of repeated lines also ran.

About two thirds of the source was read. These had the scripts only: `client/plans/`, `cluster/emulator/`,
`trust/`, `sockets.py`, the framing, channel and caller in `wire/`, `_tape.c`, and the rules for single
operations in `site/labels/` and `site/argument_checks/`.

No function reached 70 lines, no file 400, and no imports formed a cycle.

The two general tools found almost nothing. vulture's reports were registered handlers, overrides and
names that tests or benchmarks use. The repeated lines were message classes of the same shape. Every real
repeat was a few lines long, and was found by reading or by comparing constants' names across modules.

## Faults

| Fault | Cause | Now |
|---|---|---|
| Every later future of a session hung if a callback waited for another future | One thread completes all futures and runs their callbacks, so it waited for itself | A callback that waits completes that one future itself |
| The same, if a callback called `sys.exit`, or a fetched value could not be allocated | `Future` catches only `Exception` from callbacks, and nothing caught an allocation's, so the thread ended | The first is logged, and the second fails its own future |
| A session kept one id for each idle site that it reopened | A set that only grew | `reopen` removes the id |

Each has a test that failed before the change, in `tests/system/test_futures.py` or
`tests/races/test_connections.py`.

Two other cures for the first were rejected unbuilt. Raising an error would forbid `fetch(x).result()` in a
callback while allowing `x.cpu()`. Running all queued callbacks from inside the wait would nest without
bound when each of them waits.

## Tidying

- **Written twice:** flattening a kernel's results, comparing strides (three times), ATen's numbers for
  reductions, the default of `min_records` (four times), the names of tensor hooks, and several limits. The
  limit on a dataset's fields mattered most. The client sets that many ids aside when it opens one, so
  raising the store's copy alone would have let a field take another tensor's id.
- **Dead:** a test for the CPU that the GPU code left in the executor, and one dispatch key.
- **Private PyTorch names:** the client's `_schema` and `_base` moved to `client/pytorch.py`.
- **Imports:** the rules kept the client and the site apart, but left most packages free. They are now
  exhaustive layers, with a check for cycles.
- **Finding one's way:** the docstrings of `client` and `site` group their modules by job.

## Left

- `site/` has 38 modules in one folder. The door, the executor and `kernel_*` would be better as packages.
- `concurrent.futures.wait` inside a callback still waits for its own thread, since it does not go through
  `result`. And if a bug stops the I/O thread, blocking calls raise, but pending futures never complete.
  Both were seen by reading, and not run.
- `compile_block` only constructs a `Runner`, now that there is no second kind. It states the
  precondition, and is the package's entrance.
- `Writer.write_zeros`, `operations.allowed_names` and `Runner.native_steps` serve tests and benchmarks only.
- The layout of a generator's state is built on both sides. `training/` repeats a directory sync and the
  names of the running statistics, since it may import public names only.
- `wire/operations.py` and `wire/tensors.py` use private PyTorch names, because both sides need them, and
  `client/modules.py` names `_is_param`.
- `farpoint cluster up --help` shows a limit of 1,000 sites. The cluster refuses more than 100, clearly.
