# Saving a large transposed field took quadratic time

**How it showed.** By reading the fix in `column-walks.md`.

**Cause.** Above 256 MiB, each 32 MiB of the result read the whole field again.

**Fix.** The field is read once, and its tiles wait in a checksummed scratch file in one store, which a withdrawal cancels with its save.

**Test.** `tests/store/test_transposed_saves.py`.

**Measured.** One run each on a busy machine, uncached: 500 MiB went from 4.5 s to 2.1 s, and 1,000 MiB from 14.0 s to 3.4 s.

**Cost.** While it runs, such a save needs the field's size again on one store.
