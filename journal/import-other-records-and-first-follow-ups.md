# Masks of other records, and first follow-ups

**How they showed.** A tester of the second import fixes wrote `again-mask_named_after_another_record_paired` and
`again-first_follow_up_paired_with_baseline`. The author found the other forms while reading.

| Wrong | Cause | Fix |
|---|---|---|
| `case01/ct` went with `case01/seg_case02` or `case01/case02/seg` | Other records were sought only at the start of a file's name | Every run of tokens below the record's folder is compared with all records' names, and with its own name under another number. `--same-visit` does not switch this off |
| `ct` went with `fu1/mask`, `year1/mask` or `day1/mask` | The label 1 was a first visit after any word | It is so only after `ses`, `session`, `visit`, `timepoint` and `tp` |
| `scan_1/ct` went with `scan_2/pet`, and `mri_1/t1` with `mri_2/flair` | A number after any word for contents was a series' number | `scan` describes no series, and folders that differ only in a number are two visits unless they are called `series` |

**Tests.** The last seven in `test_names_in_paths.py`.

**Still open**, in `tests/known_bugs/test_imports.py`. `1/seg_2`, `a/seg_b` and `301/ct_302` look like counts of files, raters and
series' numbers. The files `mri_1_t1` and `mri_2_flair` look like a converter's. The rules close none of the earlier expected failures, whose paths
have neither another record's name nor a later visit.

**Cost.** A baseline in `day1/` beside a mask that names no visit needs `--same-visit`, as do channels in folders such as `scan_3` and `scan_5`.
A word that happens to be a record's name, as in `255/seg_256`, must be in the field's pattern.
