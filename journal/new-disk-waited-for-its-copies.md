# A disk that was claimed on a running site stayed empty

**How it showed.** By the store's author, while reading. It got a dataset only at an open, a start or the scrub, and nothing said so.

**Fix.** The scrubber's look at the stores' files also copies a dataset that one folder lacks data files of, once every folder can be used.
`site claim` says that the site will copy.

**Test.** `test_a_running_site_fills_a_new_disk`.

**Cost.** While it copies, that process does not look for records that a backup brings back, as during the copying after a start.
