# The decorator showed

| Script | Cause | Fix |
|---|---|---|
| `planned_method_adds_an_attribute` | An instance's plans were in its dictionary | They are kept by the class's plan |
| `planned_method_over_another_decorator_loses_self` | Only functions were bound | Any descriptor is |
| `plan_hides_its_functions_attributes` | Nothing forwarded them | They are read and set through the plan |
| `plan_forbids_resizing_a_captured_tensor` | A snapshot's reference counted as another view | Snapshots are dropped before growth is refused |

`tests/plans/test_decorator.py` shows them.

A plan also refused a keyword argument named `self`, which its own `__call__` took. The same file tests that.
