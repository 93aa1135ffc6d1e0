# Importing: refuse rather than guess

## The problem

Nobody downstream can look at an imported scan, because it never leaves. A mirrored volume or a label
on the wrong scan would train without complaint. So an import is right or refused.

## What the libraries' own samples showed

| Sample | What it showed | So |
|---|---|---|
| pydicom's `CT5N` | File names and instance numbers both run from head to feet | Slices are sorted by position along their normal |
| pydicom's `CT2` | Gaps of 202.5, 1.25 and 1.25 mm | A gap over 10% wider than the least is refused |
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
