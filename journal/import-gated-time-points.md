# Gated time points were shuffled, differently in each slice

**Who found it.** A tester, with the script `trigger_time_shuffles_time_points`.

**Cause.** Trigger times always outranked acquisition times, even where they differed only by jitter.

**Fix.** Trigger times order images only if they span more than 15 ms at some position. If they then contradict the clock, the series is refused.

**Test.** `tests/importers/test_order_and_pose.py`.

**Cost.** A real-time cine over several beats must be converted to NIfTI, as must a series that only jitter tells apart.
