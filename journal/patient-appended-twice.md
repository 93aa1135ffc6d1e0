# A patient who was appended twice outlasted a withdrawal

**How it showed.** `imports/patient_appended_twice_survives_withdrawal`.

**Cause.** An append from another folder found no map, started a second one and skipped the check for repeats. That check also
compared names exactly.

**Fix.** A batch says whether it has names. Appending and withdrawing by name need a map with every named record that remains, and
maps can be joined end to end. Names are compared as a table of labels compares them, and by the ends of their paths. A withdrawal
that finds two spellings does not guess: it asks for both, or for an id.

**Tests.** `test_appending_and_withdrawing_need_a_map_of_every_named_record` and the two tests of spellings in
`tests/steward/test_record_map.py`.

**Cost.** Commit 9045a69 did not note which records had names. So one of its array imports needs `--partial-map` once it is mixed
with named records.

**Later.** A tester of the operator's tools appended `p003_ct` beside `p003`, in `operator-patient_appended_under_an_ending_survives_withdrawal`,
and it outlived `withdraw p003`. The map now also compares whose scan a name says it is, and a series that is named by its UID gets a second row
with its patient's ID. An append refuses a bare name beside one with an ending. Two endings, as of a later visit, pass, and a withdrawal then
asks for both. `tests/steward/test_record_map.py` shows these.

The same tester appended an array with ten scans that the dataset had, in `operator-append_takes_ten_identical_scans`. The allowance for
chance let them pass. Where scans all differ on either side, one repeat is now refused.
