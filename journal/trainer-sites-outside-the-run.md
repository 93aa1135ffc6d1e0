# fit raised for a site outside its run

In `trainer/fit_raises_for_a_site_outside_the_run`, `fit` ended by synchronizing the whole session. It now waits for its own sites,
and raises or dismisses only their failures. The others' stay for `session.synchronize()`.

Test: `test_a_site_outside_the_run_is_left_to_the_session`.
