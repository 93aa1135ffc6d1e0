# A held-up write undid a later save if the site restarted meanwhile

**How it showed.** A tester of the core found it with `late_save_after_restart.py`.

**Cause.** The notes that order writes go with the site's run. A stream that no run has greeted yet outlives one.

**Fix.** A start notes its time. A write whose call began over half a second before that is refused if the catalogue has an entry for the
name, as it does for a deleted one. A new name is saved as before.

**Test.** `tests/system/test_saves_across_restarts.py`.

**Cost.** Such a write is refused even where the name's last write was the older one.
