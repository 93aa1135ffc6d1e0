# A generator's state that was restored or written outside a session missed the sites

**How it showed.** A tester of the core found it, with `find_rng_resume`. A script that restored a saved state and then connected drew the run's first dropout
masks again. So did one that wrote its state after the `with` block, or restored it in a second session. None raised.

**Cause.** A state looked only at the sessions that were open at that moment. Before a process's first `connect`, nothing saw a restore at all.

**Fix.** The parts of a file that no open site takes wait for the next session, until a seed. A state whose session has closed knows at which sites its thread
had drawn, and those generators refuse to draw until they are seeded. To see a restore before the first `connect`, importing both `farpoint` and PyTorch wraps three
methods of `torch.Generator`, which only take note. The first `connect` removes those wrappers.

**Tests:** `tests/pointers/test_states_across_sessions.py`.

**Costs.** `import farpoint` imports `wrapt`, in a site's processes too. A session that takes such parts dials those sites at once. A program that restores a state
from a closed session, and draws at its sites without a seed, now gets an error.

**Left.** The `clone` of a loaded state is a plain tensor's, and so only bytes. That is the known difference of bare bytes.
