# A reference to a buffer went stale when its module moved

Found by the author, while reading; it had expected failures and no script. `mean = norm.running_mean` kept its first values after
`norm.to(site)` had trained, and modules that left a site one by one stopped sharing a buffer.

**From the CPU** a buffer cannot become a pointer, since one tensor of class weights may serve at every site and here. It now takes a
class whose `__torch_function__` checks it first. A copy may differ if PyTorch has counted a write to it, if its `data` was taken, or
if its name begins with `running_`, since normalisation's writes are not counted. Only then is the site asked for a yes or no, and
a no, or no answer, raises. Writes to the reference go to the copies. A first try refused class weights after the session, because
`load_state_dict` had written the same values to their copy. So loading compares at once.

**From a site** running statistics, and buffers that have changed since one move brought them, keep their identity as parameters do.
The others are copied, and later moves of the same buffer get the first copy.

Open: a pointer to one of those others does not follow. Making it follow takes a constant away from the modules that stay, as when
a mean computed at one site is given to a module for each. Watching it would take it off every path that knows a pointer by its
exact type. A write through NumPy or `data` to a reference on the CPU is not passed on, like any write to an alias from before a move.

Tests: `test_buffers.py`. Costs: a buffer that is held outside its moved module is slower to use and has another `type`, and
`load_state_dict` waits once for each such buffer. A fetched buffer is hashed once.
