# A steward's stop spoiled checkpoints

Testers found it. A stop of a few milliseconds is enough, and `tests/training/test_stopped_releases.py` places one at each point.

| Showed as | Where a refused fetch passed for a fact |
|---|---|
| A checkpoint lacked a running total, so the run could not go on | `kept._leaving` |
| A sweep got the first run, since a tensor was not compared | `kept.differs` |
| A Trainer that was made during a stop wrote terms that no later one matched | `fingerprint.py`, `conditions.py` |
| A metric's write through `data` stayed, and changed training | `named.FirstWrites` |
| NaN in a buffer reached the checkpoint | `federation._has_no_nan` |
| `model()` held a pointer in place of a value | `replication.leaving` |
| Every later script's report was told that releases are stopped | The journal of a report that raised |

**Fix.** `refusals.py` tells a passing failure from a lasting one, and a passing one raises. `FirstWrites` puts its copy back instead. A
report that a stop has ended in this way gets no checkpoint. A stop is known by its message, which needs no change of the protocol
and works with sites of earlier releases. An audit log that cannot be written counts as passing too; no test breaks a real one here.

**What remains.** A script that catches the refusal and trains on is given it again while it catches up, as with any value that it read.
