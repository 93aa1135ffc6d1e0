# An append that was run again while the first still ran added every record twice

**Who found it.** A tester, with the script `append_twice`, which suspends the first run while it writes.

**Cause.** Records without names were compared with the dataset before they were written, and never with what came meanwhile.

**Fix.** Once it has written its records, an append is refused if the dataset has grown since the comparison, unless it has `--yes`.

**Test.** `test_an_append_that_its_second_run_overtook_adds_nothing`.

**Cost.** Of two appends of different arrays at once, the later must be run again.
