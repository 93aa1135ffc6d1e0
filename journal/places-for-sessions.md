# Ending sessions, and one researcher, took a site's places

**How it showed.** `liveness/reopen_refused_at_session_limit`: `reopen` was refused because of the session that it replaced.
`liveness/one_researcher_takes_every_session`: one researcher's idle sessions locked everybody out.

**Cause.** `sessions_max` counted sessions that had ended but were not yet freed, and did not ask whose they were.

**Fix.** Ending sessions do not count; their processes have a bound of their own. The last quarter of the places goes only to
researchers with no session at the site.

**Tests.** `test_reopening_takes_no_further_place` and `test_places_are_kept_for_researchers_who_have_no_session`, in
`tests/races/test_executor_lives.py`.

**Cost.** One researcher can hold three quarters of `sessions_max`, not all.
