# Visits that a set of words let through

**How they showed.** A tester of the import fixes wrote `imports-mask_of_another_visit_now_paired`, `imports-two_visits_still_one_record` and
`imports-small_forms`, and gave four leads without a script. The author of the earlier fixes had listed four accepted forms. The author found the
rest while reading, and by comparing about 7,000 random layouts with 0.2.0.

| Wrong | Cause | Fix |
|---|---|---|
| `t1/ct` went with `t2/mask`, and `C1D1` with `C2D1`. 0.2.0 refused both | `t1` was always a sequence, and numbers were a set | The check of sibling names is back. Numbers count in their order, and `t1` may be a time point |
| `m0/t1` went with `m6/flair`, and `screening/ct` with `2/mask` | Numbers counted only for masks, and only against numbers | They count for channels and against words, apart from series' numbers and counts of files |
| `pre_surgery/t1` went with `post_surgery/flair` | `pre` and `post` were always phases of a contrast agent | They are so only if a path names an agent and the name has no other word |
| `visit-spring` went with `visit-autumn` in BIDS | Any key was dropped | Only listed keys are |
| `*t1*` and `*flair*` joined `spring_t1` and `autumn_flair` | A pattern vouched for the whole name | It vouches for its own words. Words of protocols are listed as harmless |
| `ct` went with `followup/mask` | Both paths had to name a visit | A later visit in one path is refused |
| No pattern could vouch for `seg_77` and `seg_91` | The cure named one record's word | `--same-visit FIELD` |
| `ann_lee_art` vanished beside `ann_ven`, and `north_art_3` beside `north_ven_1` and `south_ven_2` | Any file that began with a record's name was that record's | An unknown word before the kind, or one count through all files, is refused |
| `p1_t1_mprage` and `p2_t1_vibe` were refused beside their T2 files | What followed the pattern had to agree | Words of protocols are left out |
| An array's append rounded 16777217 | Only tables knew that the type was the dataset's | Arrays do too |
| `id_1` named a field. 0.2.0 refused it | `id` and a digit were both plain | A numbered id is not |
| Zeros up to a JPEG's end marker passed as padding | Left-over zeros were excused | The picture must be whole without them |
| Zeroed lossless JPEG passed | GDCM says nothing of bytes that are left | The data must fall short without its last byte |
| An atlas with -100 was blended | One branch kept the old limit | Only air excuses negative values |
| `scans` of 0 and 100 was blended beside a mask | It passed as a phantom | It takes the nearest voxel, which suits both |
| `NaT` and `missing` were taken for summaries | They were no known gaps | They are |
| Two blank scans in a dataset let the repeats of `operator-append_takes_ten_identical_scans` pass again | All scans had to differ | A scan that is once on each side is a repeat |

**Tests.** The last ones in `test_names_in_paths.py`, `test_damage.py`, `test_masks.py`, `test_appending.py`, `test_table_doubts.py` and
`test_repeated_arrays.py`. The fifth form of `imports-small_forms` tries only patterns as the cure, so it cannot recognise this fix.
`test_one_option_vouches_for_names_that_differ_by_record` has its layout.

**Still open**, in `tests/known_bugs/test_imports.py`. Each has the form of an ordinary layout, and only the meaning of a word differs.

| Wrong | Ordinary |
|---|---|
| `ct` with `autumn/mask`, and `baseline/ct` with a later visit's `mask` | `ct` with `adrenal/mask`, and a single session with its mask |
| The visits `t1_1` and `flair_2` | The series' numbers that dcm2niix writes |
| The record `north_art_13` beside `north_ven_11`, and `ann_lee` beside `ann_ven` | dcm2niix's files, and `isic_01_superpixels` |

Zeros that decode to just as many lossless samples as they replaced give the sound file of another picture, which no check can refuse.

**Not taken.** A limit on the padding would pass damage below the limit. Letting `[0-9]` in a pattern vouch for any number would
take a pattern that only picks for a statement about visits.

**Cost.** The check of a 512 x 512 lossless JPEG takes 12 ms in place of 6. Channels whose names each have an unlisted word, or that lie in numbered folders
and are no DICOM series, need `--same-visit`.
