# The map named the wrong patient, or none

**How it showed.** `withdrawals/map_erases_the_wrong_patient_after_a_restore`,
`withdrawals/append_again_hides_a_patient_from_withdrawal` and `withdrawals/interrupted_overwrite_loses_the_map`.

**Cause.** The map was written after the commit. Its rows were keyed by the import and the id, and a restored site gives ids out
again.

**Fix.** Each import or append is a batch with a random token, which the manifest and the catalogue keep. The map is replaced
atomically, with the batch's rows, before the commit, and a row counts only if the site has its batch. An append of named records
is refused if another got in first, since its ids are in the map already. Earlier maps are read for the ids from before the first
batch, and an id that one gives to two names is refused. Records without names are compared with earlier appends of their size, so
a repeated append is noticed. A digest would have been cheaper, but would outlast a withdrawal.

**Tests.** `tests/steward/test_record_map.py` and `tests/steward/test_killed_commands.py`.

**Cost.** The map's folder must be writable, and each append rewrites the map.
