# Defaults ignored a container's limits

It was found by reading. `memory_bytes`, `executors_max` and `threads_max` followed the whole machine, so a site in a container could
promise more memory than it may have.

**Fix.** They follow the least limit of the process's cgroup and those above it, in both versions of cgroups.

**Test:** `test_defaults_follow_the_limits_of_a_container` in `tests/trust/test_config.py`. It uses made-up files, and no real
container was tried.

**Left as it is.** `site init` writes the values out, so a file that was made outside the container keeps the machine's.
