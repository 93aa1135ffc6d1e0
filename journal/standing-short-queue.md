# A short queue stood before a full link

**Showed:** `test_a_small_transfer_hardly_waits_on_a_full_link[ada#small]` failed. Its result changes with any message's length: at
12 delays a transfer took 1.17 to 1.30 times as long as alone, where 1.25 is allowed.

**Cause.** A bunch of echoes put the capacity 5% too high. The least rate was then about the link's own, so a short queue never drained.

**Fix.** The capacity is its samples' median, kept within 4% below their mean. On a thin link a queue counts from 12 KiB, where it
was 16. At 20 delays the test now gives 1.14 to 1.17. The test did not change.

**Tried.** Cutting the rate while a short queue lasts did as well, but kept only 90% of a link with jitter, and failed
`tests/wire/test_link_rate.py`. The plain median starved a site behind other traffic's queue. A threshold of 10 KiB alone gave up to 1.28.

**Cost.** The estimate now errs a few percent low, until the probe corrects it.

**Left as it is.** `test_a_queue_that_other_traffic_keeps_does_not_starve_the_site` has little margin. It needs 0.52 of the line at its own
delay, and ten nearby delays give 0.50 to 0.61, as they gave 0.50 to 0.60 before. At a round trip of 0.4 s a window is slow to open again.
