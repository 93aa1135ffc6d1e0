# Repeated arrays, summaries among the records, and containers

**How it showed.** No script did. The first two are of the kinds of `imports/patient_appended_twice_survives_withdrawal` and
`imports/other_summaries_become_records`.

| Wrong | Cause | Fix |
|---|---|---|
| An array that had grown, or repeated the import, was appended | It was compared only with earlier appends of its size | Its records are compared with all stored ones, as a table's rows are. `--yes` overrules it |
| A total or mean with an unknown title passed between records | Only the first and last rows were checked by arithmetic | So is each titled row, against those above it and against all others |
| `left/ct.nii` took `right/seg.nii` as its mask | Sides were not compared | A mask must not be named after the other side than all its scans |
| An import in a container started workers for the whole machine | It read the affinity and the free memory | It reads the container's limits too |

**Tests.** `tests/importers/test_repeated_arrays.py`, and the last ones in `test_table_doubts.py`, `test_names_in_paths.py` and `test_workers.py`.

**Left open** until `import-rules-of-structure.md`. A median with an unknown title has a record's values, and refusing every id without a
digit would refuse random ids. A bare surname as an array's name reads like `albumin`, and a list of allowed words would refuse
ordinary `.npz` files.

**Cost.** An append of arrays reads them once more, and up to 64 KiB of each stored record's fields.
