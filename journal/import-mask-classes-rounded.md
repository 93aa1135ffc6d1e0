# A mask's large classes were merged

**Who found it.** A tester, with the script `mask_classes_merge_in_float32`.

**Cause.** Masks are float32 by default, and rounding to a float type was always allowed.

**Fix.** A mask without units must keep every value.

**Test.** `tests/importers/test_order_and_pose.py`.

**Cost.** Such masks need `--dtype`.
