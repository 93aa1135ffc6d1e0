# A generator's state that was restored or written outside a session missed the sites

**How it showed.** A tester of the core found it, with `find_rng_resume`. A script that restored a saved state and then connected drew the run's first dropout
masks again. So did one that wrote its state after the `with` block, or restored it in a second session. None raised.

**Cause.** A state looked only at the sessions that were open at that moment. Before a process's first `connect`, nothing saw a restore at all.

**Fix.** The parts of a file that no open site takes wait for the next session, until a seed. A state whose session has closed knows at which sites its thread
had drawn, and those generators refuse to draw until they are seeded. To see a restore before the first `connect`, importing both `farpoint` and PyTorch wraps four
methods of `torch.Generator`, which only take note. The first `connect` removes those wrappers.

**Tests:** `tests/pointers/test_states_across_sessions.py`.

**Costs.** `import farpoint` imports `wrapt`, in a site's processes too. A session that takes such parts dials those sites at once. A program that restores a state
from a closed session, and draws at its sites without a seed, now gets an error.

**A regression of the first form,** found by a tester with `find_rng`. Parts went on waiting after their restore was undone, by `fork_rng` or by another state,
so the sites drew from the file in silence. Now a state keeps the parts that waited when it was taken, and each restore replaces those that wait.

**Left.** A restore before `connect` dials the file's sites, as one after it does, so `synchronize` raises for one that is down and unused. A state that is
taken outside a session has no part for the sites. Both are in `tests/known_bugs/test_pointers.py`. The `clone` of a loaded state is a plain tensor's, and so only bytes. That is the known difference of bare bytes.

**Open.** A tester found that Dynamo fails on the wrapper of `get_state` once a state with sites has been restored before `connect` (`comp.py`). Setting the attributes one by one, and a
graph break, both failed in the same way. It has an expected failure.
