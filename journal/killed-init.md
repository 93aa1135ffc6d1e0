# A killed `site init` could not be run again

**How it showed.** By killing it after each of its calls to the file system.

**Cause.** It left an empty key file, which the next run refused.

**Fix.** An empty key file is made again.

**Test.** `test_an_init_that_is_killed_at_any_point_can_be_run_again`, in `tests/steward/test_killed_commands.py`.
