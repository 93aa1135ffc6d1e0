# Records, grids and types at import

## The problem

Small made-up exports imported without a word and wrongly. A mask 3 mm from its scan was paired with it by name. A crop removed
a whole lesion. PET in Bq/ml lay beside PET in SUV. Three nnU-Net patients became six records, and three patients' slices under one
anonymised UID became one. A column was int64 at one site and float32 at the next.

## Refuse, or repair?

A mask on another grid could be resampled at once. But the usual cause is a wrong header, and resampling by a wrong header
gives a wrong answer that looks right. So nothing is interpolated unless the steward gives `--spacing`, and the refusal suggests
the numbers. Even then four signs of a wrong header are refused: no overlap, different frames of reference, labelled voxels
outside the scan, and 1 mm voxels with a corner at zero, which is what a program saves after losing the header. The last
first caught an honest DICOM series in a test, so it applies only to files that state no modality.

Whether a field is a mask decides its interpolation. Guessing from whole-numbered values would take most CT for a mask. Names
decide, and a second field whose name and header say nothing must be declared before it is resampled.

## Tolerances

| Check | 0.1 | Now | Why |
|---|---|---|---|
| Two grids are one | Shape only, and only with `--shape` | Corners within a quarter of a voxel | Then every voxel's nearest neighbour is its partner. A half-voxel shift is a real mistake of convention |
| Slices are even | Each gap within 10% of the least | Each position within 0.11 mm or 2% of a step from a straight line, and at most a quarter step | The old rule refused 0.625 mm slices written to 0.1 mm, and passed a series that changed from 1 to 1.08 mm |
| sform and qform | Same handedness | Also the same axis directions and voxel size, and under one code the same place | Different codes are different spaces, so a registration between them is honest |

## What makes one record

The release rules count records, so a patient who becomes two is a fault of privacy as well as of statistics. Three defaults
were weighed for a patient with several series.

| Default | Fault |
|---|---|
| Each series is a record | Counts the patient twice, and mixes T1 with T2 in one field |
| The largest series | Picks the thin bone reconstruction for one patient and the soft one for the next |
| Channels where that is plain, or else a list and a refusal | The steward must sometimes type `--match` |

The third was built. Files become channels only if their names are on a short list, because an unknown `tumour.nii` taken as a
channel would put the answer into the model's input. Series become channels if they share a study and a grid. Their
descriptions cannot be stored, being free text, yet two sites could order them differently, so a 16-bit checksum of each
stands as its name and the Trainer compares those.

`benign_0000` and `benign_0001` look just like nnU-Net's channels. The numbers count as channels in a folder named as nnU-Net
names it. Elsewhere, if they could be either, the import asks.

A label's row may be found by name, path, file name, top folder or patient ID. If each scan could fall back by itself, a missing
row for `1/c.png` would silently take the label of id `1`. So one way is chosen for the whole table: the first that finds any row.

## Types

| Rule | What it breaks |
|---|---|
| By the values, as in 0.1 | Weights of 70 and 80 are int64 at one site, and 70.5 makes float32 at another |
| By the spelling | The same, since spreadsheets drop `.0` and pandas adds it |
| Always int64 | Every measurement needs an option |
| int64 for `labels` and classes, float32 for the rest | A regression target named `labels` needs `--dtype`, and is told so. Other whole columns change type |

The last was chosen. Grey beside coloured pictures is the same kind of fault, so `--colour` decides and the files never do.

## Descriptions

Header text can hold a name, so only words from fixed lists reach the store, besides the steward's own options and
`dataset.json`. A unit that is not listed is still compared between files, and stored as unknown. A spacing is stored only if
all records share it.

An append takes the dataset's spacing, shape, padding and types, and its class names for a table. Our first draft took the class
names for masks too. But a dataset imported with `0:none,2:liver,1:tumour` would then have had its new masks' 1 and 2 swapped, so
what only the new files can say must be stated again.
