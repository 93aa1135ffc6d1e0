# A loss on one record left if the other targets were ignored

**How it showed.** The known issues listed targets that `cat` or `pad` fills with -100, and a segmentation's targets. The developer found that two targets in a buffer
of -100 left too.

**Cause.** `masks.unignored` blanked rows of the targets, and those of the scores only if both had the same axis of records. One padded target has none.
Targets with several axes were not read unless `ignore_index` was set.

**Fix.** The scores and the targets each lose their own ignored rows, and only counted classes go unread. `tests/gate/test_census.py` shows it.

**Cost.** A plan computes a segmentation's targets ahead of its block. A small network's step on 16 images of 24 by 24 took 1.32 ms against 1.22 ms in 0.3.0,
as the best of 7 on a very busy machine. A batch in which ignored targets leave under 10 records no longer gives a loss that may be fetched.

**Limit.** Label smoothing adds a sum under a mask with several values for each record, which no rule counts. `tests/known_bugs/test_aggregates.py` has it.
