# Waiting for room at a full site

## The problem

Forty sessions each held 4 MB at rest and needed about 36 MB more during a step. Four executors run four steps at a
time, so they needed 306 MB. Under a quota of 400 MB, 32 of them got `QuotaExceeded`: a session kept its peak reservation
until the next tick, and one that found no room failed at once.

## Options

| Design | Verdict |
|---|---|
| Give the reservation back after each turn, and fail as before | Not built. It mends a step that is one block. Op by op, turns interleave, and all 40 hold half a step |
| The same, and wait | Not built. Those 40 half steps then wait for each other |
| The banker's algorithm, with each session's quota as its claim | Not built. Above three quarters of a default site only one session could grow, however small its steps |
| Spill waiting sessions to disk | Not built. It puts protected intermediates on disk, and the quota would no longer bound anything |
| Claim a whole step's room at once, in order of arrival | Chosen (8a04cee) |

The site is never told where a step begins or how large it is. So a claim is the session's recent peak, or 16 times its
present need while it has shown none, and a step is over when its use is back where it was. A step that keeps what it
made, such as an optimizer's first, ends when the use has been level for three times as long as it grew.

Each executor publishes how much of its reservation is such a claim. That one number tells a waiting session whether its
room can come: it waits without limit for claims, and for 10 or 25 s for anything else. Promise 4 frees a dropped pointer
within 5 s, which is why the shorter time is 10. The ledger still has no lock, since a stopped executor could hold one.

A waiting session publishes its shortfall with its place, and the others judge whether it will fit. Had it judged for
itself, a neighbour could have ended one step and begun the next between two of its looks, for ever.

## What failed

`tests/races/test_waiting_for_room.py` has twelve sessions whose steps fit one at a time, and which all begin together.
The 40 sessions above passed with the first version, and so did three of that test's first four seeds.

| Version | Seeds that ended in a refusal |
|---|---|
| Grow freely while a quarter of the site is left | 1 of 4. A step can be larger than a quarter |
| Also leave room for the rest of the session's own step | 24 of 60. A claim that proved too small was made anew, so what it held looked permanent, and others took the rest |
| Let a claim grow in place | 2 of 60. The room was enough for the session that had grown last, but the queue's first had more to go |
| Leave room for a whole step like the session's own (chosen) | 0 of 200 |

A passing sample of a scheduler says little. Run hundreds of seeds.

## Limits

Sessions that pass 16 times their first need, together and before any has finished a step, can still wait for each other.
One is then refused after 10 to 25 s, and the others go on. So is a session whose room is held by another's step that
began on an empty site and frees nothing for 25 s. Tensors from other sites cannot wait, so they may overdraw claims.

## The other holes in the books

- An object was charged only its elements, so 500,000 scalars took 301 MB and were charged 2. The first 1,024 objects stay
  free, so that a small session's usage is still the sum of its tensors.
- A failed result needs a cell for its poison, which cannot be refused. With 600 bytes charged for each object, those scalars
  took 138 MB under a quota of 64. Keeping only runs of ids for refused calls and uploads brought that to 91.
- We blamed the rest on poison, wrongly. 100,000 live scalars took 63 MB and were charged 57, and a dictionary whose keys keep
  changing is rebuilt at several times its size. At 800 bytes an object, the 500,000 peak at 61 MB.
- Replays' outputs, transfers and other errors still kept their cells, because each place that poisons had to remember to shed.
  Nothing else is made past the quota, so the excess is always the newest cells, and one look at them after each batch covers
  every kind. The errors of the latest 256 runs are kept, and older ids raise `QuotaExceeded`.
- Early parcels could fill what was left of a session's quota, and its objects could then fill it again. The latest parcels
  now give way. Failing the operation would have been simpler, but would blame it for another site's timing.
- A closed session's shares were charged to the site alone, so a researcher could fill it by reconnecting.
