# A call that wrote two views ended its session

`plan_kills_session_on_write_to_two_views`: a `foreach` update of flat parameters beside `fp.average` stopped the I/O thread.

The call wrote one slot twice, so the schedule made it follow itself. Each slot now counts once. The matcher also decides on a whole
segment before it sends any of it, so any fault there is logged, forgets the recordings, and sends the segment op by op.

`tests/plans/test_overlapping_writes.py` shows both. Every test in `tests/plans` fails on such a log entry, which no comparison of
results would notice.
