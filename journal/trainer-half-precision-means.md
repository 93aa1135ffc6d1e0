# Means of half-precision tensors were percents off

`trainer/mean_of_equal_bfloat16_values_is_percents_off` and `trainer/mean_of_float16_values_by_records_is_infinite`: terms were
weighted and added in their own type. They are now added in float32 and rounded once. They travel as before.

Test: `test_the_mean_of_many_equal_halves_is_that_value`. The formula that the other tests compare with has changed to match.
