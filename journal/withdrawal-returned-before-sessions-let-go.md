# `withdraw` returned while sessions still held the records

**How it showed.** By reading: an idle executor swept its values at its next tick, up to 2 s later.

**Fix.** An executor that holds values from imports keeps a lock on a byte of `run/swept`, which says up to which generation of the catalogue
it has swept. An erasure waits for all of them, resumes one that is stopped, and fails after 32 s with the records out of use. A session in a long kernel
holds it up only if one of its own datasets has changed.

**Another form.** A segment that a withdrawal emptied was only unlinked, so a cohort of other records kept it open with the withdrawn
bytes. The author found that while reading. It is now punched first.

**Failed try.** Moving the mark in the sweep itself came before the swept values' files were closed, and failed one run of about twenty.

**Tests.** `tests/steward/test_live_values.py`.

**Cost.** An erasure waits for the next tick of each such executor, and for a running kernel.
