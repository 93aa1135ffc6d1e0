# A reference to a buffer goes stale when its module moves (open; a fix was undone)

Found by the author, while reading. `mean = norm.running_mean` keeps its first values after `norm.to(site)` has trained, and modules
that leave a site one by one stop sharing a buffer. A GPU does the same.

**The try.** A buffer that was left on the CPU took a class whose `__torch_function__` passed writes on to its copies, and raised once
a copy might have other values. Pointers to running statistics followed their module, and later moves of a pointer got its first copy.

**Why it was undone.** A tester of the pointers found that it did more harm than the bug:

- `pointers-move_gives_a_module_another_ones_buffer.py`: a module that moved second lost its own values, since PyTorch counts neither
  writes through `data` nor those of normalisation. Models with one state from a site shared their statistics but not their weights.
- `pointers-unchanged_constants_now_raise.py`: a constant raised in a loader's workers, and after the session, once anything had read
  its copy's `data`.
- `pointers-left_buffers_still_differ_in_silence.py`: writes through `data`, slices and NumPy, and reads such as `torch.tensor`, pass
  by `__torch_function__`, so the bug was still there.
- `pointers-threads_that_move_one_buffer_lose_its_watch.py`: changing the class raced between threads.

0.2.0 was right in the first two. No count or hook sees every write, so doubt must either raise for constants or stay silent. Moves are
again as in 0.2.0, and the last two scripts still show its difference: now their controls do too.

Tests: `test_buffers.py` holds the regressions, and `tests/known_bugs/test_pointers.py` what is open.

## Modules that were fetched one by one stopped sharing a buffer (fixed)

From the known issues. On the way to the CPU the values are at hand, as they are on the way from it. So the second module gets the first one's copy only if
the bytes that it has just fetched equal those that the first fetched, and no write needs to be seen. Models that were given one state at a site with
`assign=True` still part. A tied parameter that had already arrived also counted as having left, which parted the buffers at the next move.
From site to site the values cannot be compared, so that form stays open.

Tests: `test_buffers.py`. Cost: each buffer that a module brings to the CPU is copied and hashed once.
