# Patients vanished at import, or got each other's files

| Script | Cause | Fix |
|---|---|---|
| `imports/match_drops_loose_records`, `imports/records_dropped_by_name` | Patterns filtered files before records were formed, and a folder `0002.MD` counted as a companion file | Each loose file, patient or study that no pattern picks must belong to a record with a match. Folders and DICOM files are never companions |
| `imports/match_takes_wrong_scan` | Localisers were set aside after matching, and patterns were independent | They are set aside first, as are masks, and each pattern needs its own scan |
| `imports/mask_of_other_visit_paired`, `imports/fields_of_other_patient_paired` | Fields were paired by the record's name alone | `belonging.py` compares patient IDs, studies, and the visits and numbers in paths |
| `imports/labels_of_other_patient`, `imports/labels_by_file_number_or_first_channel` | The first way of naming that hit was taken | Every complete way must give the same labels |
| None | `John Smith 1970.npy` named its field | Only plain words do. Other files need `FIELD=FILE`, unless the dataset already has that field |

**Tests.** `tests/importers/test_record_doubts.py`, and the last three in `tests/importers/test_table_doubts.py`.

**Cost.** Two unregistered studies in one record need `--own-grid`, even where their grids agree.
