# Importing: refuse rather than guess

## The problem

Nobody downstream can look at an imported scan, because it never leaves. A mirrored volume or a label
on the wrong scan would train without complaint. So an import is right or refused.

This page has the first design. [Readers](import-readers.md) and [records, grids and types](import-records.md) build on it.

## What the libraries' own samples showed

| Sample | What it showed | So |
|---|---|---|
| pydicom's `CT5N` | File names and instance numbers both run from head to feet | Slices are sorted by position along their normal |
| pydicom's `CT2` | Gaps of 202.5, 1.25 and 1.25 mm | Uneven gaps are refused |
| pydicom's `CT2N`, `MR700` | One series can hold images at different angles | Refused |
| pydicom's `CR1` | `MONOCHROME1`, where higher is darker | Inverted, so that a mixed folder agrees |
| nibabel's `philips_mprage` | Positions and scales are nested in each frame, where `apply_modality_lut` does not look | Each frame's own are read |
| nibabel's `anatomical.nii` | Big-endian, with x running left | Both formats share one turn to right, front and head |

A library's reader can share a mistake with code that calls it, so one test cuts a known volume into
axial, prone, coronal and sagittal series from the definition of the coordinates, and expects it back.

## Streaming

safetensors' own reader could not be used for the values. For PyTorch it maps the file privately, which
failed with `ENOMEM` on a 400 GB sparse file with 125 GB of memory; for NumPy it has no bfloat16. It
still checks the header, and the bytes are then read at the offsets that the header gives.

Importing a 4.3 GB `.npy` file into two folders peaked at 314 MB resident, against 264 MB for a file of
three numbers (sampled every 10 ms). It took 36 s on a busy shared disk.

## Speed

`python -m benchmarks.store imports`, on four cores of a busy 32-core AMD EPYC (Zen 5) virtual machine. Seconds for the whole command,
of which 1.3 to 1.6 are its start, mostly PyTorch's import. Three runs each, the last two alternating.

| Input | Before | After | Two bare synced copies |
|---|---|---|---|
| 2 GB `.npy` | 3.3 to 5.3 | 2.3 to 2.9 | 0.7 to 1.0 |
| 2 GB safetensors | 2.6 to 3.4 | 2.3 to 2.8 | 0.7 to 0.9 |
| 60 NIfTI of 240 x 240 x 155 | 6.3 to 7.5 | 3.1 to 3.8 | 0.8 to 1.9 |
| The same, compressed | 10.1 to 11.5 | 4.1 to 4.4 | 0.8 to 1.1 |
| 5,000 compressed NIfTI of 28 x 28 x 28 | 6.2 to 6.6 | 3.8 to 4.6 | 0.2 to 0.4 |
| 12 DICOM series of 150 slices of 512 x 512 | 19.1 to 25.5 | 4.7 to 5.5 | 0.7 to 0.9 |
| 250 series of 20 slices of 64 x 64 | 9.6 to 28.1 | 4.0 to 5.1 | 0.05 |

Small files spend their time in pydicom's and nibabel's Python, so threads were not tried. Worker processes read the headers and then the
values, and write records into nameless shared memory. They are spawned, since a fork would inherit the store's locks, so their modules
load no PyTorch. They start only once the first files show that over a second of work is left.

Large volumes went through float64 three times, and through one transposition that missed the cache. They now stay in float32 wherever
that changes no value, and are turned plane by plane. The libraries' 119 sample files and three made-up folders, each as four types, with
and without cropping, gave the same bytes or the same refusal before and after.

A confounded series suggested that the compressed scans had become much slower than in 0.1.0. Taking turns on the same four cores, they
took 8.4, 9.4 and 10.9 s against 7.8, 7.8 and 9.4, and we found no cause for that smaller gap: the start took no longer, and the reader was unchanged. The profile had 60% in
zlib. ISA-L inflates these files in 0.6 of the time, and refuses the same cut and damaged ones. With it they took 7.0, 6.8 and 6.7 s against
6.9, 9.0 and 6.6, and 15.0 s of CPU against 17.3.

Each DICOM header is still parsed twice, and one series is read by one worker.

## Labels

Matching the id column by content was rejected: if the real column has one typing mistake, a column of
row numbers can match scans named `001` onwards, and every label is silently wrong. It is found by its
header, or named.

Class names are never numbered automatically. A site with no case of one class would number the rest
differently from its neighbours, and averaging would mix them up.

The header is the row that names the label column, which settles the separator and any title rows at
once. Two small files were rewritten in 97 ways, as spreadsheets and people save or spoil them. None
crashed or was misread. At first 57 gave the same labels and 40 were refused with a cause, mostly because
an id or a value had really changed. That round led to three changes:

- Full-width digits and letters are read. NFKC would do that, but it also turns `10²` into `102`, so
  only the full-width block is mapped.
- A decimal comma is read when the column settles it and commas do not separate the cells. `61,5` does
  settle it, and `1,250` does not.
- An empty file is called empty.
