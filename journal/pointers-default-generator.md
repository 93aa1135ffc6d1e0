# The default generator, and other threads' draws, did not follow the CPU

Found by the author, while reading. Neither had a script, only an expected failure.

**`torch.default_generator`.** Its `manual_seed`, `seed` and `set_state` left the sites as they were. Those methods and `get_state`
are now replaced in the C type's table, so the object stays the one that libraries have imported. `torch.get_rng_state` and
`set_rng_state` call them, and so need no patch of their own. Farpoint's own calls still mean the CPU alone. MONAI's `DataLoader`
gives the generator the seed that it had, which in an earlier try erased the sites' own seeds. It now rewinds the sites as it does
the CPU, and spares those with a seed or state of their own. A method that was bound before the first `connect` is still the old one.

Watching the CPU's state at each draw was not tried further: the same seed given twice leaves no trace in it.

**Other threads.** A pool's thread outlives a restore, so its draws stayed. The unit is now the task, which belongs to its submitter
and ends. A draw that still cannot be undone leaves its site in doubt, and the next draw there raises for the restorer, for what it
starts, and for workers that it feeds through a `queue.Queue`.

Open: a thread that is woken by other means, and makes the next draw itself. It looks like one that drives a site of its own beside
another's checkpoints, where undoing gives wrong masks and raising refuses ordinary programs.

Seeding or restoring a lost site used to swallow its error, after which `synchronize` no longer raised the loss. The author of the
trainer found it, when this change made `test_a_site_outside_the_run_is_left_to_the_session` fail. Lost sites are now passed over.

Tests: `test_generators.py`. Two of its tests used a pool's task to stand for a thread with a site of its own, and now use such a
thread. Cost: a Python call more for these methods of any generator, for `Queue.put` and `get`, and for each task of a pool.
