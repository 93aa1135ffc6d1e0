# Gated time points were shuffled, differently in each slice

**Who found it.** A tester, with the script `trigger_time_shuffles_time_points`.

**Cause.** Trigger times always outranked acquisition times, even where they differed only by jitter.

**Fix.** Trigger times order images only if they span more than 15 ms at some position. If they then contradict the clock, the series is refused.

**Regression.** The tester's script `impt` showed that this took phases 5 ms apart for jitter and shuffled them by the clock, and refused a
recording that began in mid-beat. Trigger times that every position shares within one second are now phases, and the clock may be a
rotation of their order. The script also showed jitter of 21 ms shuffling a series with no clock, so instance numbers stand in for it up to 100 ms.

**Test.** `tests/importers/test_order_and_pose.py`.

**Cost.** A real-time cine over several beats must be converted to NIfTI, as must a series that only jitter tells apart.

**A last regression.** A tester found that phases within 15 ms were still ordered by the clock if a position took over a second, or if their step varied a little
between slices (`impt.py`, `d_fine_rot_slow` and `d_fine_rot_rr`). Trigger times that rise in turn with the clock, from any phase on, now count as phases,
so a clock that contradicts them is refused. 0.3.0 imported those series rightly, so that is the cost. Test: `test_fine_phases_are_never_shuffled_by_the_clock`.

Time points that all lie within a second, and have the same jitter at every position, look like phases that began in mid-beat and are still misordered, as in 0.3.0.
The headers are the same for both, so it stays an expected failure.

**Failed try.** The first rule took gaps of over twice their spread between positions for phases. Another tester showed that it missed uneven steps (`d_rr20`, `d_offset`,
`d_ticks`), and sorted a gated diffusion series by 2.5 ms of jitter (`e_dti_clock_ticks`). Wider jitter had always mixed gradients in a volume (`e_dti_clock_wide`), so a
volume whose slices differ in another ordering tag is now refused. Test: `test_jitter_never_mixes_gradients_in_a_volume`.
The second rule alone shuffled two phases, and refused fine phases without a clock (`d2.py`), so both rules now apply. Diffusion with an even jitter is therefore refused.
Acquisition numbers that begin at another phase in each slice still sort before the trigger times, as in 0.3.0 (`a_cine_acqrot`). No fix was tried, and it has an expected failure.
