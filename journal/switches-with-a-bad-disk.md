# The switches took no effect with one bad disk

**How it showed.** A tester of the operator's tools, in `operator-switches_fail_with_one_bad_disk`: `state` gave errors or was away, or a
store hung in reads.

**Cause.** Every command looked for release 0.1's grants in `state`, refused a missing `state`, and read each catalogue with no time limit.

**Fix.** `revoke`, `block` and `stop-releases` first read every folder in a thread of its own, and leave out any that takes a second longer
than another. They do without `state` if the catalogue says that this is where it was. The act is logged by the next command or start.

**Test.** `tests/steward/test_switches.py`.

**Left.** Reading the settings resolves each store's path, which waits for a file server that answers nothing at all. If `state` hangs only
in writes, the command takes effect and then waits for the audit log.

**Two more forms,** which the same tester suspected while reading. The switches now leave out a store that is another site's. A change of a
grant, which keeps the terms that it does not name, fails if the grant was revoked meanwhile. Its entry stays in the audit log.
