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
