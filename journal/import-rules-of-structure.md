# Import bugs that word lists could not end

**How they showed.** No script did. The first six were expected failures in `tests/known_bugs/test_imports.py`, which the author of the
earlier fixes wrote while trying other forms of `imports/mask_of_other_visit_paired`, `imports/append_swaps_channels_or_scales`,
`imports/mask_blended_by_spacing`, `imports/other_summaries_become_records`, `imports/half_copied_jpeg_read_as_whole` and
`imports/match_drops_loose_records`. The next three had been reported without a test. The author found the rest while reading and measuring.

**The common cause.** A list of what is forbidden passes whatever it lacks. The lists that remain say what is harmless, so a missing word
costs an option and never a wrong value.

| Wrong | Fix |
|---|---|
| An array named `smith` named a field | An array's name passes by the rule for a `.npy` file's. The refusal prints the options that vouch for the others |
| A mask in `autumn/` went with a scan in `spring/` | Two paths must not each have a word that the other lacks, apart from words for what a file holds |
| An older dataset took swapped channels | Where it kept neither names nor sources, the steward states the order once, with `--channels` |
| A lone mask of 0 and 100 was blended | Up to three values pass as a phantom only beside another field that is the mask |
| `Mediana` became a record | Words among ids that are numbered to a pattern are refused. So is a last row that is one statistic of the others, if chance would give that less than once in 1,000 |
| Damage in a JPEG was not seen | libjpeg's warnings are heard, through SimpleITK |
| `ct_1.nii` went with `seg_2.nii` | A mask's numbers are compared as words are |
| `--match '*ven*'` passed over `ct_art_bo` beside `ct_ven_ann`, and over everything beside a file `ven` | The text before and after the pattern must both agree, unless the picked files show which names the record |
| A last row of +1 or -1 was refused as a total | A total is not a value that another row has, in every column |
| Masks with -100, or with over 256 classes, were blended | Only air excuses negative values, and many values count if they are flat |
| nnU-Net's `_0000` and `_0001` were appended to a dataset that `--match` had ordered the other way | The numbers are kept as the channels' sources |
| Damaged lossless JPEG, JPEG-LS and RLE in DICOM were decoded in silence | GDCM's decoders check the first two, and pydicom's warning of the length the third |

**Tests.** `tests/importers/test_damage.py`, and the last ones in `test_names_in_paths.py`, `test_appending.py`, `test_masks.py` and
`test_table_doubts.py`. 44 made-up layouts after public ones (BraTS, KiTS, LiTS, ACDC, BIDS, ISIC, TCIA and others) were compared with
0.2.0. One is newly refused: a single patient's loose files whose names differ both at the pattern and after it.

## What damage is seen

Each file was damaged at random places, by up to 512 bytes or one bit. The table has how many were refused.

| Data | Zeros | Noise | Bytes cut out | One bit |
|---|---|---|---|---|
| JPEG: grey, colour, progressive and optimised | 138 of 160 | 158 of 160 | 151 of 160 | 34 of 160 |
| Lossless JPEG, 16 bits | 20 of 20 | 20 | 20 | 2 |
| JPEG-LS | 20 of 20 | 20 | 20 | 20 |
| RLE | 20 of 20 | 20 | 20 | 0 |
| JPEG 2000 | 0 of 20 | 0 | 20 | 0 |

None of the 37 compressed sample files that pydicom ships and decodes is refused.

## Where no fix can exist

An import sees only the files. If a wrong input is byte for byte a right one, any rule that refuses it refuses the right one too.

- In an uncompressed format every string of bytes of the right length is some picture's file. So is a JPEG whose codes stay valid
  and end in place: a flipped bit in a coefficient gives the sound file of another picture. JPEG 2000's arithmetic decoder takes any bytes.
- With ids that are names and one column, `Mediana,50` is the row of a patient of that name and value.
- An older dataset holds no trace of which file filled which channel, so a steward who states the wrong order is believed.

**Failed tries.**

- Pillow's libjpeg drops its warnings. SimpleITK's prints them to C's standard output, not to standard error, and only the first. So
  the data is checked under a header without notes or stray bytes, and C's buffers are flushed.
- Checking before pydicom had decoded let a flipped bit in a header crash the process. In the other order, none of 420 such flips did.
- Accepting a folder's name because all records share it would pass `spring/` and `autumn/` in every record, which is the usual case.

**Cost.** JPEG is decoded twice. The check of a 512 x 512 picture takes 4 ms in grey and 7 ms in colour, beside 1.5 and 3 ms for decoding
it. A lossless DICOM slice of that size takes 23 ms in place of 13. An import of JPEG files loads SimpleITK.
