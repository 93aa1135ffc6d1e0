# Stated names overrode the files' own

**How it showed.** `imports/channels_option_mislabels_channels`: `--channels T1,FLAIR` stored FLAIR under the name T1.

**Cause.** The layout sorts channels by name, and `--channels` replaced the names without looking at them. `--classes` did the
same to the names of 3D Slicer's segments.

**Fix.** `channel_names.py` compares each stated name with the file's name, the pattern, the series' description, the modality and
`dataset.json`, and each class with the segment of that name. It refuses and does not reorder, so that only `--match` sets an order.

**Tests.** `test_stated_names_never_override_*` in `tests/importers/test_record_doubts.py`, and
`test_stated_classes_never_override_the_segments_names` in `tests/importers/test_masks.py`.

**Cost.** Renaming a usual channel, as `p_t1.nii` to `anatomy`, needs `--match`.
