# Strangers' handshakes took a door's descriptors and memory

**Showed:** by trying it on a local site. With a limit of 1,024 descriptors, 3,000 idle connections cost a running session its lease
at its next reset. Connections that hung up at once grew the door by 257 MiB, and ones with half a hello by 492 MiB.

**Causes.** 2,048 handshakes were allowed whatever the limit on descriptors. Each one's timer kept its connection for 20 s.

**Fix.** Handshakes get a quarter of the descriptors at most, and one timer serves them all. The session now resumes in 0.2 s, and the
door grows by 2 and 45 MiB.

**Tests:** `test_unfinished_handshakes_leave_most_descriptors_free` and `test_nothing_is_kept_for_strangers_who_have_hung_up` in
`tests/wire/test_sockets.py`.
