# An append skipped the checks of one import

**How it showed.** `imports/append_skips_checks_of_one_import` and `imports/append_swaps_channels_or_scales`: SUV joined Bq/ml, and
channels, segments and scales were swapped.

**Cause.** A description has one unit and one modality for a whole field, and nothing where channels differ or have no names.

**Fix.** A description also keeps `facts`: each channel's units, modality, kind and directions, and checksums of class names. An
append must agree with them, and adds its own. One record may be the source of a fact, so the gate leaves them out of what
researchers see. Masks without classes are compared with the stored ones by value.

**Tests.** The last five in `tests/importers/test_appending.py`, and `test_what_is_kept_for_appends_stays_at_the_site`. Eight datasets
imported by 9045a69 (layout, patterns, PET/CT, series, pictures with masks, nnU-Net, an array and a table) each took a fitting append.

**Cost.** An append of masks without classes reads stored masks until one shows its scale. A dataset of 9045a69 has no facts, so its
first append is checked only by what it did record, and needs `--match` if its channels have no names.

`imports/patient_appended_twice_survives_withdrawal` is in `patient-appended-twice.md`.
