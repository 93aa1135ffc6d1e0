# Dropped memory stayed resident beside its successor

**Showed:** the fault run's scene `stops`, seed 101. A working session dropped 256 MiB and made as much again at once, and both
stayed resident for as long as it worked.

**Cause.** An executor trimmed only when its objects stayed below their peak. A new tensor that did not fit the hole took new pages.

**Fix.** Every 0.75 s, the large tensors' allocator gives back the pages that were free for that whole period. Smaller tensors lie in
glibc's heap, which keeps no ages, so that is trimmed whenever the process has grown by 12 MiB.

**Tests:** `test_dropped_memory_goes_back_although_as_much_is_made_at_once` in `tests/system/test_prompt_frees.py`, and
`test_only_pages_that_stay_unused_age` in `tests/operations/test_tensor_memory.py`.

**Cost.** None was seen. A small convolutional network took 2.2 page faults a step before and after.
