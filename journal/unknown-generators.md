# Restoring a state that did not know a site's generator did nothing

**How it showed.** A tester of the core saw it while reading; no script showed it. A pickled state has None for a generator that is
poisoned or lost. Restoring it left the site's generator as it was, so later draws were silently not the saved run's. The same went for a
site that was reopened after the state was taken. A state that was taken while a site was left behind stored other numbers.

**Fix.** All of these are unknown states, and restoring one poisons the generator, by a `Seed` without a number. Nothing raises until a draw.
A site where another thread has drawn since it was left behind is that thread's, and is spared.

**Test.** `tests/system/test_unknown_generators.py`.
