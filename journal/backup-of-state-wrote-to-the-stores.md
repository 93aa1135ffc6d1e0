# Reading a backup's audit log broke the live site

**How it showed.** A tester of the operator's tools, in `operator-reading_a_backups_log_breaks_the_live_site`. The settings in a backup of the
site's folder name the backup's `state` and the live stores. `site audit` then wrote to the stores, and the real `state` was "changed apart".

**Cause.** The copy passed for an old `state` that had moved.

**Fix.** A `state` is refused if the catalogue has another, which still exists, and the settings name one of that one's stores. A real move
needs the old folder to be renamed.

**Tests.** `tests/steward/test_switches.py`, and `read_a_backup_and_move_state` in `tests/steward/test_cures.py`.
