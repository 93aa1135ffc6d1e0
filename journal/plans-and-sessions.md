# A plan kept sessions open and devices taken

| Script | Cause | Fix |
|---|---|---|
| `plan_keeps_dropped_session_open` | A recording's handle counted as a pointer | It no longer does |
| `plan_uses_up_devices_of_closed_sessions` | The same, and the timer that drops a snapshot stopped with its session's loop | A snapshot goes when that loop exits |
| `plan_keeps_device_argument_of_dropped_session` | A case's key held the site's own device object, whose references show that it is in use | Keys hold its index, and results and consultations a copy |

`tests/plans/test_sessions.py` shows them.
