# A replay missed PyTorch's refusal of an overlapping write

`replay_returns_garbage_for_overlapping_write`: `y[1:] = y[:-1]` failed when it was recorded, and its replays gave wrong numbers
with no error.

PyTorch finds an overlap only between tensors of one storage object, and the arena made one for each view. It now keeps one for
each slot, and empties that table only between runs. Native steps already left such writes to the kernel. The loop over tiles missed
one form, two views that differ only in the stride of an axis of length 1, and now leaves that to the kernel too.

`tests/plans/test_overlapping_writes.py` shows it for nine writes at three sizes. The fuzzer's `--hazards` programs add overlapping
writes, calls that fail and tied weights beside transfers, and are compared with op by op, since a site reports errors late.
