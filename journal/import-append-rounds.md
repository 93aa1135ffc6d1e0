# An append rounded whole numbers that an import refuses

**How it showed.** A tester of the operator's tools appended 16777217 to a float32 column, and 16777216 was stored
(`operator-append_rounds_whole_numbers.py`).

**Cause.** An append passed the dataset's types on as if the steward had given `--dtype`, which allows rounding.

**Fix.** Such types are marked as inherited, and only the steward's own `--dtype` allows it.

**Test.** `test_an_append_rounds_no_whole_number_unasked` in `tests/importers/test_appending.py`.

**Cost.** A dataset that was imported with `--dtype FIELD=float32` for such numbers needs that option on its appends too.
