# The switches parted the catalogue, or hung, on a slow disk

| How it showed | Who found it | Cause | Fix |
|---|---|---|---|
| `store-two_slow_moments_part_the_catalogue`: the site did not start after two switches had each passed over another disk | A tester of the store | A switch committed on top of the copies that had answered, though they could be behind | While a folder is silent or `state` has failed, a switch posts notices, which start no history. Beside a silent store its entry goes into the log, and the catalogue's head follows with the next entry |
| A file server that answers nothing hung all three | The store's author, while reading | Loading the settings resolved the stores' paths | Paths are resolved inside the probe. `site init` and the store still refuse two links to one folder |
| With `state` hung in writes they took effect and did not return | The same | The entry in the log was waited for | A command does its work in a thread, and fails 10 s after it has taken effect |

**Tests.** The last three in `tests/steward/test_switches.py`. They hang Python's calls, not a real file server or disk.

**Cost.** Until the next entry, verification cannot tell if an entry that was written beside a silent store is cut off the log's end.
