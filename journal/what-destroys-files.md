# Every place that destroys a file, read against one rule

Nothing is destroyed because something is absent, unreadable or unknown. This reading was by a model that had written none of the code.
It searched `src/` for unlink, rmdir, rmtree, truncate, replace, rename, hole punching and every way to open a file for writing. Paths are
under `src/farpoint/`. The faults are described in `files-copied-into-a-running-store.md`.

| Place | What goes, and on what ground | Verdict |
|---|---|---|
| `site/store/_copies.py`, `_tidy` and `_mark_deleted` | Older marks, and segments that only they name | **Fixed.** A newer mark counted even if it was another site's |
| The same | Segments that no manifest names | **Fixed.** Their manifest could be on its way. They still go at a start, a commit or a withdrawal, and after an hour, if the dataset is whole or deleted: they may hold withdrawn records |
| `_settle`, for old stores | Segments of a readable manifest that the catalogue has replaced | Sound |
| `_remove_uncommitted` | A first segment with its own `.pending` mark, under the lock | Sound |
| `_roll_back` | The mark and segment that this commit has just placed | Sound |
| `_spread` | A manifest that differs or cannot be read, by a checked one of the same generation | Sound |
| `punch_holes`, and `_erasure.py` | Regions that a checked manifest lists, after the neighbours are synced elsewhere | Sound |
| `_erasure.py`, `zero_stranded` | Withdrawn bytes alone, in a block that was read whole and fails its checksum | Sound |
| `_repair.py`, `_repair_block` and `_rebuild` | A block, by bytes that match their checksum. A file is cut only to the size in its manifest | Sound. **Fixed:** a save's copy outlasted a withdrawal |
| `_folder.py`, `Incoming` | Its own file. `move_to` replaces only manifests, as above | Sound |
| `sweep_incoming` | Files with the store's names whose writer's lock is free | Sound |
| `cancel_incoming` | A save whose readable labels name a withdrawn record | Sound |
| `_migration.py`, `_add_checksums` | Writes only after the data's end. A read error stops it | Sound |
| `_move` | A migrated file, for a restored one that matches every old checksum | Sound |
| `remove_earlier` | Format 1's names, once format 2's are synced or the catalogue has a newer entry | Sound. **Fixed:** it kept one file for ever |
| `remove_remains` | Format 1's uncommitted files and empty folders | Sound |
| `_store.py`, `delete` | What its owner or the steward named. Only the steward may if it cannot be read | Sound |
| `_index.py`, `_order.py`, `_changes.py`, `_scrub.py`, `_cache.py` | Notes in the run folder, and images in memory | No data |
| `site/policy/acts.py`, `purge` | Fields whose labels name records that the catalogue has withdrawn or replaced. An absent entry takes nothing | Sound |
| `site/catalogue/mirror.py`, `write` and `replace` | A torn end, or a copy that is known to be older. One of unknown age is never written | Sound |
| `set_aside` | Nothing: it renames, on the steward's word | Sound |
| `site/policy/migration.py`, `audit_chain.py` | Release 0.1's grants and anchor, once the catalogue has them on disk | Sound |
| `site/policy/privacy/overruns.py` | A lock file's flag, after the count is on disk | Sound |
| `site/memory/shares.py`, `share_folder.py` | Expired and withdrawn shares, and those whose label was read and is damaged, which nobody can take. A read error raises | Sound |
| `site/door/server.py` | The run folder and its socket, under the site's lock, after the folders are checked | Sound |
| `cli/record_map.py` | The map, by a synced copy of itself with more rows. A read error stops it | Sound |
| `cli/credentials.py`, `trust/authority.py` | A request or certificate that was asked for again, and a key file of no bytes | Sound |
| `config.py` | A settings file or profile that was asked for. `site init` refuses to replace one | Sound |
| `training/checkpoints.py` | A checkpoint that it has read and found to be its parent, and its own draft | Sound |
| `cluster/local.py`, `cluster/folder.py` | A folder that it made itself, a dead site's socket, and certificates that it issues | Sound |
| `importers/fitting.py`, `site/executor/sum_process.py`, `site/cores/table.py`, `site/memory/ledger.py`, `cluster/emulator/network.py` | They size shared memory | No data |

`test_a_command_that_meets_a_read_error_fails_or_is_right`, in `tests/steward/test_killed_commands.py`, checks the rule from outside.

## What changed after 0.2.0

Another model, which had written none of these changes, read them in the same way.

| Place | What goes, and on what ground | Verdict |
|---|---|---|
| `site/store/_files.py`, `_remove_attempt` | The mark and segment of a commit that the catalogue has abandoned | Sound. A confirmed commit has no attempt, and an overwrite is not abandoned while the old version's manifest is missing |
| `_is_half_made_deletion` | A deletion's mark, or else the dataset | **Fixed.** A missing or unreadable file on the marked disk made the deletion count: `failed-write-of-an-earlier-release.md` |
| `_copies.py`, `settle` | The current version, for a newer signed mark | **Fixed** for a store that was away, in the same file |
| `_stale`, for `is_superseded` | A segment that a readable older manifest named, once the current one is whole and does not name it | Sound |
| `_tidy`, for `is_superseded` | A lone data file of format 1, once its head has come and gone and format 2 is whole | Sound. Whole means that the files exist, so a backup in format 1 that cures damage may have to be copied twice |
| `erase`, the punch | A segment that the new manifest no longer uses, after that is synced in every folder | Sound. A block that cannot be read keeps its segment in use |
| `erase`, the promotion | Nothing itself. Backups become older | Sound: it needs every segment, and nothing stranded |
| `_manifest_of` and `_spread` | A manifest, for another of the same name | **Fixed**, after a tester's find that this reading had missed. So is a later form: `flawed-backup-outranked-the-current-store.md` |
| `_has_waited` | A save's segment whose name is dated before the current generation | New with this reading, so read only by its author |
| `site/catalogue/embedded.py`, `_catch_up` | A damaged copy whose noted age the current state has reached | Sound. An age that cannot be read keeps the copy |
| `_take_down` | A notice, only in folders that have just synced its changes | Sound |
| `mirror.py`, `_note` | An age that could not be written | Sound: without one, a damaged copy is never replaced |
| `site/folders.py`, `_list_changes` | The last list of a store's changes, for a new one | No data |
| `_turning.py`, `_order.py` | Their own scratch file, and notes in the run folder | No data |
| `cli/record_map.py` | As above, with rows for patients | Sound |
| `drop_one` | A kept result, to make room for a checkpoint | By design, and no checkpoint or dataset |
