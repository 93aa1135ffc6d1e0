# Erased fields took quota, and names became formulas

**How it showed.** `withdrawals/erased_fields_still_count_against_the_disk_quota` and
`withdrawals/record_names_become_formulas_in_the_map`.

**Cause.** A save was charged for all its fields. Names went into the map as they were.

**Fix.** Only the fields that remain are charged. A name that begins with `=`, `+`, `-`, `@` or `'` gets a `'` in front, which is
taken off on reading, but not from an earlier release's rows.

**Tests.** `test_erased_fields_take_none_of_the_quota` in `tests/store/test_records.py`, and
`test_no_name_is_a_formula_and_each_can_be_withdrawn` in `tests/steward/test_record_map.py`.
