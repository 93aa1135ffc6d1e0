# A stopped process held up the site

**How it showed.** `store/stopped_executor_holds_up_other_researchers`, `store/suspended_steward_command_hangs_the_site` and
`store/suspended_command_hangs_the_stop_switch`. It is finding 20 of the fault runs.

**Cause.** Executors and commands take the locks of the audit log, the catalogue, the datasets and the shares, and waited without limit.

**Fix.** After half a second, a waiter looks in `/proc` for a stopped holder of that file's lock, and sends it SIGCONT (`site/locks.py`).
Nothing is killed, and no lock is broken, so no write can come late. One process that does all the writes would be a larger change, and
commands must work without a running site.

Two more forms were found later. A command that closes the audit log's last connection holds SQLite's own lock, so opening the log
watches that file too. A debugger's hold ignores SIGCONT, so a holder that has not run for 5 s in one is killed.

**Test.** `tests/steward/test_stopped_holders.py`.

**Cost.** A wait for a lock starts a thread. A command that was suspended inside a lock goes on in the background.

**Later.** Any program that held such a lock was signalled, and a debugged process was killed for a lock that nobody was waiting for.
Now only Python processes are, a kill needs the very byte, and nothing is sent if `/proc` shows another namespace.

**Open.** A holder that a cgroup has frozen, or that is in another container, still holds the others up. But `stop-releases` marks the
catalogue's folders with a lock that nobody waits for, and the gate reads that mark, so releases stop while the command waits.
Passing the holder was weighed and not built. It may wake between finding the end of a copy and writing there, and so overwrite a later
commit. That needs a catalogue and an audit log whose writes can be fenced.
