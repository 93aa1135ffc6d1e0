# Recovery and scrubbing read records in a session's process

**How it showed.** Found by reading, while giving each session its own executor. Every executor ran a scrubber, and the first also
recovered the disks and then served whoever came first. So any researcher's process could hold any dataset's records, with no grant.

**Fix.** Both run in the keeper, a process that serves no session. The door replaces it if it dies.

**Tests.** `tests/system/test_keeper.py`.

**Cost.** One more process for each site.
