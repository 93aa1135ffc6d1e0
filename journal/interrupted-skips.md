# An interrupted skip hid its writes from autograd

A skipped call raised its tensors' version counters after it had queued the replay. Ctrl-C between the two left an earlier graph
unaware of the writes, so its backward pass used the new values with no error. The counters now rise first, which at worst refuses
a backward pass that would have been right. `tests/plans/test_returned_graphs.py` shows it.
