# A skipped call raised outside the function's own handler

`lost_site_escapes_the_plans_own_except` and `timeout_escapes_the_plans_own_except`: a skip waits for credit, and raised a site's
loss or a signal's exception where the function could not catch it.

The user's code is now outside the closed set if it has an `except` or a `finally`, or runs an `__exit__` of its own. Such a
function is matched, at the cost of its Python. The `timeout_inside_` cases of `tests/plans/test_closed_set.py` show it.
