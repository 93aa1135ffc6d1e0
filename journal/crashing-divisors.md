# Integer pooling and integer ranges stopped the process

**How it showed.** `leaks/one_records_value_crashes_a_private_sum`, `leaks/stranger_crashes_a_shared_executor` and
`leaks/fractional_range_step_crashes_the_executor`.

**Cause.** Average pooling divides the least integer by a `divisor_override` of -1, and `range` rounds its step to zero and divides by it.
The campaign changed at most two things in a call, and these need a type, an option and a value together.

**Fix.** Both are refused from the signature. So is a divisor that is -1 only once cut to 32 bits. The campaign's `--together` changes
everything at once. It finds the pooling crash with the checks off, and found one more, now refused: a sum of powers of complex numbers
in a real type. A crash inside a sum ends only its worker, and [is counted](bounded-overruns.md).

**Tests.** `test_integer_pooling_never_divides_by_minus_one`, `test_an_integer_range_needs_a_whole_step`,
`test_powers_of_complex_numbers_are_not_summed_in_a_real_type` and `test_changing_all_together_finds_what_single_changes_miss`.
