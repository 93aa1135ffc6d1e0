# Ordering writes: a stamp that only the living can renew

## The problem

The store refused a write if a later *arrival* had changed the name. A dead client's bytes, held back by a
cut link, arrive last and so won. That had been reasoned and not seen. In the simulation it happened at the
first try, for a save and for a delete, with a client that was killed, unplugged, interrupted or frozen: 9 of
the 12 cases in `tests/races/test_writes.py` failed. The random runs had not found it because their model
allowed an unconfirmed save to land at any later time.

## Options

Only the last was built (94028c3).

| Option | Why not |
|---|---|
| A new session ends the researcher's others | Researchers run several at once |
| The client's own clock orders writes | A successor may be on another machine |
| Prepare, then commit | The commit can be held back just as well, and every save costs two round trips |
| Compare and swap on the version last read | It works, but a client that never read the name always needs a second round trip |
| The write carries the last site time that its client heard | chosen |

The site compares that stamp with the arrival of the name's last write. If the stamp is older, nothing changes and
the client asks again. A successor's write arrives after its predecessor's death, so after every stamp that the
predecessor had. Beats bring a stamp twice a second, and so does the answer to a write, so a session's own run of
saves takes one round trip each.

## A client that wakes

A frozen client would ask again and win. That is linearizable, since its call had not returned, but it undoes its
successor's work. So each attempt says when its call began, by the site's clock, and is refused if the last write's began
over half a second later. The client knows that clock from the quickest of its recent beats, so no delay of the write
changes the figure. The price is that writes within half a second and a one-way delay of each other go in either order.

Two earlier rules had the site work that time out, as the attempt's arrival less what the client said that it had waited.

- The first compared it with the other write's *arrival*. On paper it refused the wrong party: when both are behind a cut
  and the dead client's bytes land first, the successor looks overtaken.
- The second compared it with the other's stamp (94028c3). A retry that a second cut held back then looked young, and undid an
  acknowledged save, even after its client's death. A successor behind a cut had an old stamp, and was undone too.
  `tests/history/test_findings.py` has both.

## Checks

- The model now forgets unconfirmed saves once a later one is confirmed, and some runs end with a death behind a cut.
  Ordering by arrival is one of the planted bugs that the seeds must catch.
- The history checker catches a forged history in which the dead client's save lands last. The fault run does not
  produce that case itself: its cuts are by researcher, and a successor has another name. `test_late_bytes.py` does.
- A stale stamp is an exception on the disk thread, and the simulation at once reported a leak. The future, its error
  and the waiting frame were a cycle, which kept the operands of any failed save until a collection.
