# Damaged and rare files were misread, and ordinary ones refused

| Script | Cause | Fix |
|---|---|---|
| `imports/damaged_nrrd_read_as_whole`, `imports/half_copied_jpeg_read_as_whole` | The decoders stop short of a checksum, or make up the rest | gzip, deflate and JPEG are verified to their ends, inside TIFF too |
| `imports/mask_not_turned_with_picture` | EXIF after a PNG's pixels was not seen with the header | A PNG with any metadata is searched whole |
| `imports/stated_directions_of_pictures_ignored` | 2D directions and origins, and a series' laterality, were not read | The first two must agree, and the last is honoured |
| `imports/stored_values_misread` | Pillow takes unsigned 32 bits for signed, and ITK takes `%` for a list of files | Honoured; refused |
| `imports/stored_bits_or_pages_misread` | `HighBit` and ImageJ's page count were ignored | The values settle `HighBit`, or it is refused. Such stacks are refused |
| `imports/ordinary_dicom_refused`, `imports/more_ordinary_dicom_refused` | Too few tags ordered repeats, only marked localisers were known, and any position made a volume | Times, frame indices and gradients order them too. `dicom_studies.py` judges whole series |
| `imports/ordinary_files_refused`, `imports/more_ordinary_files_refused` | Colours counted as missing files, names were decoded wrongly, ITK wants a direction for time, and rows without ids were named by file and line alone | Each is read. Such rows' names carry a checksum of the rows so far |

**Tests.** `tests/importers/test_stored_values.py`, `test_record_doubts.py` and `test_table_doubts.py`.

**Cost.** Compressed NRRD is inflated twice. Reading 12 volumes of 128 x 192 x 192 took 1.3 to 1.7 s of processor time, and 0.8 to 1.1 s
before (three runs each, on a busy machine). 720 DICOM slices took 0.9 to 1.4 s, and 1.1 to 1.4 s before.

## pydicom's samples

Of the 78 files, 44 gave the same values as SimpleITK, and these 8 did not. The rest hold no scan, or are refused.

| Files | Difference | Verdict |
|---|---|---|
| `SC_rgb_rle_16bit`, `SC_rgb_rle_32bit`, and each with `_2frame` | 60% of the values | Ours are exactly the 8-bit file's colour bars, scaled. SimpleITK's have their bytes mixed up |
| `693_J2KI` | 28% of the values | Padding becomes air, as documented: ours equal SimpleITK's raised to -1024 |
| `JPGExtended` | 1.4% of the values, by 1 | Two decoders of lossy 12-bit JPEG round differently |
| `liver_1frame`, `liver_expb_1frame` | 1 against 255, in the same pixels | One-bit segmentations, which are now refused |

The last two tests in `test_stored_values.py` hold the first three rows.
