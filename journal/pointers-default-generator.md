# The default generator, and other threads' draws, did not follow the CPU

Found by the author, while reading. Neither had a script, only an expected failure.

**`torch.default_generator`.** Its `manual_seed`, `seed` and `set_state` left the sites as they were. Those methods and `get_state`
are now replaced in the C type's table, so the object stays the one that libraries have imported. `torch.get_rng_state` and
`set_rng_state` call them, and so need no patch of their own. Farpoint's own calls still mean the CPU alone. A method that was
bound before the first `connect` is still the old one.

MONAI's `DataLoader` gives the generator the seed that it had, and programs for 0.2.0 seed it to mean the CPU alone. So this seed spares
the sites with a seed or state of their own, and those where the last draw was by another living thread, whose checkpoints it would
otherwise disturb. A tester of the pointers found, with `pointers-restored_state_still_misses_draws_in_silence.py`, that a state from a
file counted as each site's own, so a resumed script drew other masks. The file now names the sites whose state was not their own.
Those in a file from 0.2.0 count as their own. `__setstate__` has only bytes, so the next draw at a site that had drawn raises.

Watching the CPU's state at each draw was not tried further: the same seed given twice leaves no trace in it.

**Other threads (open; a fix was undone).** A pool's thread outlives a restore, so its draws stay. A try counted each task as its
submitter's, and made a draw raise after one that could not be undone. The same tester showed with
`pointers-checkpoint_rewinds_a_site_that_a_pool_drives.py` that a checkpoint at one site then rewound another that a pool drove: wrong
gradients, repeated masks and errors, where 0.2.0 had none. A task that works for the restorer cannot be told from one that drives a site
of its own. The try also missed the four forms with threads in the first script. It was undone, with its wrappers of pools and queues,
and the two tests that it had weakened are as they were. Those four forms differ as in 0.2.0: see `tests/known_bugs/test_pointers.py`.

Seeding or restoring a lost site used to swallow its error, after which `synchronize` no longer raised the loss. The author of the
trainer found it, when this change made `test_a_site_outside_the_run_is_left_to_the_session` fail. Lost sites are now passed over.

Tests: `test_generators.py`. Cost: a Python call more for these methods of any generator.

## Restored bytes were ignored after a loader, a checkpoint or a fork

A tester of the second fixes found it, with `again-restored_bytes_ignored_in_silence.py`. Every seed or load made the thread forget that it
had drawn at the site, so restoring older bytes raised nothing. Now only `torch.manual_seed`, a site's own seed and a site's stored state do
that. Programs that restore bytes after those ran in 0.2.0 and are often right, so that form stays as an expected failure. The test is
`test_a_draw_after_older_bytes_raises_whatever_set_the_generator_between`. The cost is that bytes taken just before a `fork_rng` block that
draws now raise too.
