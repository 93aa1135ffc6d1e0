# A save raised an error after it had taken effect

**How it showed.** By the store's author, while reading: if the audit log failed just after the commit, the save raised though the old
version was gone. A save that fails on a full disk must keep it.

**Fix.** The entry then goes into the catalogue, as an open allowance does. The log lists it at once and numbers it at the next start.
The save still raises, and says that it has taken effect, if no copy of the catalogue takes that entry either.

**Not taken.** Logging before the commit would list saves that never happened, or wait for the log inside the dataset's lock.

**Test.** `test_a_save_is_confirmed_and_listed_though_the_log_fails_just_after_it`.
