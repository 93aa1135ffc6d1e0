# A waiter for room hung, or was refused room that would have come

**How it showed.** `liveness/full_site_waiter_hangs_behind_small_steps`: a request for the last of a site's memory got no answer.
`liveness/waiter_refused_during_long_kernel`: one was refused while the step that held the room was still running.
`liveness/early_transfer_needs_twice_its_room`: a transfer that fitted was refused when it came before its receive.

**Causes.** Small steps always passed the queue, and each failed try renewed the waiter's patience. A step whose use was level for
a while counted as over. Early parcels stayed reserved while their receive asked for the whole value again.

**Fix.** Small steps wait while they are all that is in a waiter's way, and its patience runs meanwhile. Before a refusal, a waiter
outlasts the instructions that working sessions had issued within its first 20 s, if they hold enough. That backlog is finite, so a
session that trains for ever does not keep it waiting for ever. A receive takes over its parcels' room, also while it waits.

**Tests.** The last four in `tests/races/test_waiting_for_room.py`.

**Cost.** At a full site a light step may wait for a moment, and a refusal comes only after the others' backlogs have run.

**On the way.** A value that had come whole before its receive then passed the quota, since its room was already reserved. That made
`test_quotas_refuse_under_faults_and_crashes_use_none_up` fail now and then. The quota is now checked before the reservation, and
`test_a_value_that_has_come_whole_before_its_receive_still_needs_room` in `tests/races/test_early_parcels.py` shows it every time.
