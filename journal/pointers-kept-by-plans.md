# Plans kept dropped pointers

| Script | Cause | Fix |
|---|---|---|
| `long_planned_call_keeps_what_it_drops` | An observation held its snapshot and arguments until the call ended | It lets go within 0.7 s of a drop. A limit on time would have kept steps of many sites from being skipped |
| `plan_keeps_pointers_of_a_dropped_models_class` | A case's key held its arguments' classes | It holds them weakly |
| `copy_keeps_original_with_a_planned_method`, `planned_method_makes_a_cycle_that_freeze_keeps` | An instance held a plan of its bound method | The class's plan keeps one for each instance, which gets the instance as an argument |

`tests/plans/test_decorator.py` shows them. A method that is called less often than every 0.7 s now takes a new snapshot each time.

**Still open.** Within those 0.7 s, an allocation that fits op by op can raise (`tests/known_bugs/test_plans.py`). No fix was built. A check
before each allocation would miss calls that are repeated natively, and kernels' workspace, which the client cannot size. Nor do the guards
show that an argument was dropped. A whole fix needs the site to ask the client to empty its caches before it refuses, and to wait for the frees.
