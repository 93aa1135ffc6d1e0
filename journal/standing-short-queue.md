# A short queue stood before a full link

**Showed:** `test_a_small_transfer_hardly_waits_on_a_full_link[ada#small]` failed. Its result changes with any message's length: at
12 delays it took 1.17 to 1.30 times as long as alone, where 1.25 is allowed.

**Cause.** With a capacity put 5% too high, the least rate was about the link's own, so a short queue never drained.

**Fix.** A short queue that lasts lowers the rate by 2% a period, to 4% below its least. At 40 delays the test now gives 1.13 to 1.22,
in both its forms. The test did not change. The median of the samples as the capacity gave 1.17 to 1.23, and a lower threshold for
a short queue up to 1.28.

**Cost.** A shared link whose jitter always looks like a queue is held to 90% of its speed, where it was 94%. In
`tests.simulation.measure_links` with 8 sites and 40 researchers, the median share stayed at 1.00, and the lowest tenth went from 0.79 to 0.78.
