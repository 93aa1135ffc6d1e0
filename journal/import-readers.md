# Which library reads which format

## The problem

Import read NIfTI and uncompressed DICOM. A plain install had no JPEG decoder, and pictures, NRRD, MetaImage and workbooks
were refused. The plan was to hand everything to SimpleITK and delete our geometry code. Since nobody can look at the result,
each library was first given small files whose right answer is known.

## SimpleITK 2.6 for DICOM series: rejected

| Four made-up slices | What `ImageSeriesReader` gave |
|---|---|
| At 0, 1, 3 and 4 mm | A volume with a step of 1.333 mm, and a warning on standard error |
| Tilted by 18.4 degrees | Square directions, with the table's step as the spacing, and no word |
| Slopes of 1, 0.5, 0.25 and 1 on the value 3 | 3, 1, 0 and 3: all take the first slice's integer type |
| Two positions, twice | One volume with a step of 0.333 mm, and the warning |
| Four patients under one UID; four pixel spacings | One volume, and no word |
| Padding of -2000 | -3024 HU |

To catch these we would have to read every header and check the geometry anyway, and that check is the geometry code. So
series stay with pydicom, and no importer was built on ITK's reader. What libraries could take, they have: nibabel turns the
axes and their affine, and ITK resamples. ITK is given only a map from indices to indices, so its conventions for directions play
no part. The result agrees with SciPy's `map_coordinates` to 1e-5 in random orientations.

Our first grid for a straightened tilt covered the corners of the sheared voxels. That put it half a voxel off the source, and
split a rod one voxel wide between two rows. It now covers the voxels' centres plus one voxel.

## SimpleITK for NRRD and MetaImage: chosen, with five checks

| File | ITK | So |
|---|---|---|
| NRRD with no space, no directions, or `scanner-xyz` | Takes it as left-posterior-superior | Refused |
| MetaImage with `AnatomicalOrientation = LPI` and no matrix | Ignores it | Refused |
| `space units: "cm"` | Drops it | Applied |
| `ElementToIntensityFunctionSlope` | Drops it | Applied |
| Compressed MetaImage with one flipped bit | Prints "Uncompress failed" and returns the damaged values | zlib checks the stream first |

## Pillow for pictures: chosen over ITK

| File | Pillow 13 | ITK |
|---|---|---|
| JPEG cut in half | Error | A warning, and a whole picture |
| JPEG or PNG with an EXIF orientation | Applied on request | Ignored |
| Grey TIFF with orientation 6 | Upright | Four channels, with rows and columns not swapped |
| TIFF in which zero is white | Inverted at 8 bits, not at 16 | Not inverted |
| 16-bit colour | Cut to 8 bits with no word | Right |
| Signed 8-bit TIFF | Read as unsigned | Not tried |

We invert the 16-bit TIFF and refuse the last two.

## Decoders for DICOM

On pydicom's compressed samples, GDCM and pylibjpeg read the same files, but for 12-bit JPEG, which only pylibjpeg read. That
decided it, although `pylibjpeg-libjpeg` is under the GPL and GDCM is not. Lossless results were identical. Two surprises:

- With a third of a frame cut off, libjpeg returned a picture with 24 to 51% of its pixels wrong and no error, for baseline,
  12-bit, lossless and JPEG-LS alike. Each frame must now have its end marker. JPEG 2000 and RLE already failed.
- Installing it changed 8 baseline samples by up to 2 levels, because pydicom prefers it to Pillow. Baseline is pinned to Pillow.

JPEG carries no checksum, so a flipped bit inside a frame still goes unseen, as it does in uncompressed DICOM.

`693_J2KI.dcm` is a lossy CT whose padding the compression has smeared down to -3995 HU, so matching the padding's value
missed part of it. In such files everything below air becomes air. A padding value that tissue also has, such as 0 HU, counts
only in runs that reach the border.

## Checks against other readers

- Of 127 samples that ship with pydicom and nibabel, 0.1 read 80 when Pillow was installed, and 92 are read now. The rest are
  reports, plans, doses, Siemens mosaics, files with no image, three damaged files, and one volume with NaN, which 0.1 accepted.
  Where SimpleITK gave a comparable array, it was the same but for JPEG's rounding, the padding above, segmentations (it gives 255
  for 1), and RLE colour of 16 and 32 bits. For 16 bits, ours is exactly the 8-bit twin times 257.
- 40 random series (CT and MR, any rotation, either slice order, plain, RLE and JPEG 2000, a quarter with two time points) were
  converted by dcm2niix. All 40 gave the same voxels as the DICOM, and passed the check for one grid beside it.
- Two CSV tables, a workbook, `dataset.json`, a sidecar and two detached headers were rewritten in 257 ways, as people and
  spreadsheets save or spoil them. No table or header was misread. `dataset.json` silently lost its class names when a number was
  written `1.0` or `null`, so it is now decoded against a schema. `1,250.25` was refused although it has one reading, and is
  now read. ITK refuses three harmless changes of white space in a detached NRRD header; programs write those, so that was left.
  A sidecar's modality that is not on the list, such as `PT.`, counts as unknown.

## What the checks cost

Seconds for the whole command, with the inputs of `python -m benchmarks.store imports` and two small ones, on four cores of a busy
32-core machine. Each is the median of three runs (five for DICOM), alternating with 0.1. Over 3 s of each is the start, and repeats
of the comparison moved the ratios by about 0.1. The store changed too, so not all of a difference is the importer's.

| Input | 0.1 | Now | Ratio |
|---|---|---|---|
| 3 small NIfTI files | 3.5 | 4.0 | 1.15 |
| One series of 20 slices | 3.4 | 3.6 | 1.06 |
| 2 GB `.npy` | 5.8 | 5.7 | 0.98 |
| 2 GB safetensors | 5.3 | 5.6 | 1.06 |
| 60 NIfTI of 240 x 240 x 155 | 8.0 | 7.4 | 0.92 |
| The same, compressed | 8.0 | 8.3 | 1.03 |
| 5,000 compressed NIfTI of 28 x 28 x 28 | 8.7 | 9.6 | 1.11 |
| 12 DICOM series of 150 slices of 512 x 512 | 11.8 | 12.8 | 1.08 |
| 250 series of 20 slices of 64 x 64 | 8.5 | 9.7 | 1.13 |

Small files pay for the further tags and transforms that are read. The 60 NIfTI files were at first 1.24 times slower. Libraries now
load when a file needs them, which made the first header look slow and started workers for nothing, so that job is no longer
timed. The large series were at 1.15 to 1.19 until slices with a whole intercept were scaled in float32. Eight times as many
pictures with masks and labels (32,000) took 7.5 times the processor time.
