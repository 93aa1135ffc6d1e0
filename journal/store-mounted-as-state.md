# A store that was mounted as `state` kept withdrawn records

**How it showed.** By swapping the two folders. Both have the site's stamp and a current catalogue, so both were believed. `withdraw`
succeeded and left the records in `state`, and the audit log was marked as lost.

**Fix.** A `state` that has datasets and no audit log is refused, unless it is also one of `stores`.

**Test.** `swap_the_disks_back`, in `tests/steward/test_cures.py`.
