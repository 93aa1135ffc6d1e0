# A finite result of 1e200 added zero to a private sum

**How it showed.** By reading the code, and then in the test below.

**Cause.** The squares overflowed, so the norm was infinite, and the record counted as one that is not finite.

**Fix.** Such a row is divided by its largest element before its norm is taken.

**Test.** `test_a_finite_result_is_clipped_however_large`.
