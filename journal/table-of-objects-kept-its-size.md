# An executor kept its table of objects after they were dropped

**How it showed.** The author saw `test_tiny_tensors_go_within_5_s_from_a_site_that_is_never_idle` fail in one whole run, and in one of six alone.
It allows 20 MiB after 100,000 pointers are dropped. The executor levelled off within 2 s at 14 to 22 MiB, and 0.2.0's at 16 to 18 (five runs each).

**Cause.** A dict never shrinks by deletions, so the table of objects kept about 5 MiB. The rest varies from run to run, probably with the
arenas of Python's allocator that a few objects pin.

**Fix.** A session that is neither computing nor on the disk rebuilds a table that is far too large. Twenty runs then levelled off at 9 to 17 MiB.
The older test is unchanged.

**Test.** `test_the_table_of_objects_shrinks_when_most_are_dropped`.

**Failed try.** A collection at each trim left 13 to 21 MiB, and one beside the fix 8 to 15, which is within the noise.
