# A pointer to one field of a save kept a withdrawn record of another

**How it showed.** By searching the files that executors hold open, after a withdrawal. Nobody could read the record.

**Cause.** Small fields share an image in the cache, which lives while any of them does. And the files of a save that has been replaced
or deleted stay open for its pointers, with no name by which a withdrawal could find them.

**Fix.** A save's field that holds records has an image of its own. An executor that finds such a field withdrawn punches it out of
the nameless files that it holds.

**Test.** `test_a_pointer_to_one_field_of_a_save_keeps_no_record_of_another`, in `tests/store/test_withdrawal.py`.

**Cost.** Beyond 64 such fields of one save, the rest are read from disk. An idle executor lets go at its next tick, which can be just
after the command has returned.
