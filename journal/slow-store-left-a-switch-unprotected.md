# A switch that passed a slow store could be lost with `state`

**How it showed.** A tester of the store, in `slow_moment_leaves_a_revocation_unprotected`. After `state` was restored, the log verified
without its `revoke` entry, and with one store the grant was back. It was in no release.

**Cause.** Beside a silent folder the catalogue did not count the log's entry, and the intent was ended all the same. The switch's notice went
only to the folders that answered, and only a later write took it in.

**Fix.** The intent stays until the catalogue counts the entry, so the next command or start counts it or writes it again. A running site takes
notices in on its round of two seconds. The command names the folder that it passed.

**Left.** A stopped site's only store gets the switch at the next start or write. If `state` is lost before that, no folder is current.

**Tests.** The last two in `tests/steward/test_switches.py`.

**Cost, counted.** One listing of each copy of the catalogue every two seconds.
