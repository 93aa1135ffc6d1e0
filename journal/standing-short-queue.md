# A short queue stood before a full link

**Showed:** `test_a_small_transfer_hardly_waits_on_a_full_link[ada#small]` failed. Its result changes with any message's length: at
12 delays a transfer took 1.17 to 1.30 times as long as alone, where 1.25 is allowed.

**Cause.** A bunch of echoes put the capacity 5% too high. The least rate was then about the link's own, so a short queue never drained.

**Fix.** The capacity is the lesser of its samples' mean and median, and on a thin link a queue counts from 12 KiB, where it was 16.
At 24 delays the test now gives 1.14 to 1.19, in both its forms. The test did not change.

**Tried.** Cutting the rate while a short queue lasts did as well, but kept only 90% of a link with jitter, and failed
`tests/wire/test_link_rate.py`. The median alone gave up to 1.23, and a lower threshold alone up to 1.28.

**Cost.** The estimate now errs a few percent low, until the probe corrects it. The link in that test was as full as before.
