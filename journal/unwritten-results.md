# A result that no kernel wrote showed records

**How it showed.** `leaks/stranger_gets_last_sessions_records`: a researcher with no grant read 512 of 512 records.
`leaks/private_record_comes_back_in_unwritten_result`: the same under the default grant, after a sum.

**Cause.** bfloat16 `baddbmm` with both factors zero writes nothing. Products were exempt from zeroing, and the memory had held records.

**Fix.** Only elementwise kernels and constant factories are still exempt. The others keep their fast call, with zeroing around it.
Records no longer enter a session's process for [a sum](sums-own-process.md). An executor that held records under a wider grant zeroes every
allocation once that grant ends, and drops its scratch memory. A later reading found that it did not begin to zero if the import had been
deleted before the grant ended. Now it does.

**Tests.** `test_a_product_that_writes_nothing_gives_zeros_at_every_call`, `tests/private/test_freed_memory.py`, and
`test_no_call_breaks_with_types_sizes_options_and_values_changed_together`, in which an exempt kernel that leaves junk fails.

**Not done.** Ending the executor with the grant would wipe it for certain, but would also destroy the session's open objects.

**Cost.** One more pass over the result of each product, convolution, reduction and copy that runs through its kernel.
