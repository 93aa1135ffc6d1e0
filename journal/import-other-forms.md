# Other forms of the import bugs, and refusals of ordinary files

**How it showed.** 247 imports of made-up files went through `farpoint site import` at 9045a69 and after the fixes in the other
`import-*.md` files, and the stored values were compared. Some follow public layouts (Decathlon, nnU-Net, BraTS, BIDS, KiTS, LiTS, ACDC,
HECKTOR, autoPET, TotalSegmentator, ISIC, CheXpert, NIH, MedMNIST, TCIA). No script showed these. They are of the kinds of
`imports/match_drops_loose_records`, `imports/match_takes_wrong_scan`, `imports/mask_of_other_visit_paired`,
`imports/mask_blended_by_spacing`, `imports/mask_pictures_misread`, `imports/other_summaries_become_records`,
`imports/append_skips_checks_of_one_import` and `imports/append_swaps_channels_or_scales`.

| Stored wrongly | Cause | Fix |
|---|---|---|
| `*lung*` dropped `thorax_002` | Only the text before the pattern named a record | The text after it does, where that before tells nothing |
| `*t2*` took a T2 FLAIR, also in an append | Kinds were not compared under `--match` | They are, and the kind is a fact |
| An append swapped T1 before and after contrast | Both channels had the source T1, and new patterns matched nothing | Such channels keep their patterns' checksums, and two new patterns need `--channels` |
| A mask of `month12` went with `baseline` | Few words, compared only with themselves, and any pattern with the word excused them | More words and dates. A pattern must name the visit. A mask beside another scan of that name is refused |
| `p1/p2_liver.nii` went with `p1` | Only known endings were taken off | Every beginning of the name is compared |
| A lone mask of 0 and 255, or of floats, was blended | Only small integers were suspected | Only what may be a phantom is excused |
| Masks of 1 joined masks of 255 | A smoothed edge has both | A file with 32 or more greys marks with white |
| A table without ids was doubled if its first row changed | Rows were known by a running checksum | The values are compared with the stored ones |
| Totals with no known title became records | Word lists | The first and last rows are checked by arithmetic |
| SUV joined Bq/ml in a dataset of 9045a69 | It kept no units for its channels | Values with a unit must be within a hundred times the stored ones |
| An append misread the codes of `--classes 1:0,2:1` | They are also the names | `--classes` must be given again |
| A `.npy` file of several saves lost all but the first | Its length was not checked | It is refused |
| `.npz` arrays named after patients named fields | Not checked | Likely identifiers are refused |

| Refused wrongly | Fix |
|---|---|
| `ct.npy`, `bmi.npy`, `trainX.npy` | A longer list of words, and any name that another option gives. A list of forbidden names could not stop `smith.npy` |
| `--channels T2,FLAIR` beside a "T2 FLAIR"; `T1,T1c`; `DWI,ADC`; `CT,SUV` | A scan is of its narrowest kind, and one channel may be renamed |
| The ids `SE-003` and `P2-N`, and the findings `ALL` and `N` | An id like the others is a record's |
| Fields named after their visits; `01T1` beside `01T2`; a line break after a gzip NRRD | They are read |
| Soft masks, with no cure for an append | `--units` keeps fractions |

**Tests.** `tests/importers/test_names_in_paths.py`, and the last ones in `test_appending.py`, `test_masks.py`, `test_table_doubts.py`
and `test_stored_values.py`.

**Failed tries.** `import-rules-of-structure.md` has the later fixes of these.

- A second JPEG decoder (libjpeg) refused only 31 of 240 files with a hole of zeros. A run of zeros is no sign: a sound file had 2,563.
- Suspecting every lone scan of few values refused a phantom that 9045a69's own tests resample, so up to three values pass, unless they
  look like classes or white.
- Comparing single rows refused two small tables of classes (`imports/more_ordinary_files_refused`). Classes are compared in runs.
- The size of values shows other units, but not T1 in place of FLAIR.

**Kept.** A row with an empty cell beyond its header, and a stray quote, are still refused, since each can be read in two ways.

**Cost.** An append of a table without ids reads the stored table. One with units that the dataset did not keep reads 16 stored records.
