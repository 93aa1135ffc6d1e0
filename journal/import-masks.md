# Masks lost their classes at import

| Script | Cause | Fix |
|---|---|---|
| `imports/dicom_seg_fills_empty_slices`, `imports/dicom_seg_loses_class_numbers`, `imports/dicom_seg_merges_separate_organs` | A SEG was read as a plain series, with no regard to its segment numbers or omitted frames | It is refused with a cure |
| `imports/slicer_upper_layers_not_compared` | Only the first layer's names were read | A segment is known by its layer and value |
| `imports/scaled_mask_loses_its_classes` | nibabel spreads a float mask over an integer type's steps | Values within half a step of whole numbers are rounded. Other fractions are refused |
| `imports/mask_blended_by_spacing`, `imports/mask_named_after_scan_blended` | The first field, or one with a channel's name, counted as a scan | Before interpolating, few whole values in flat regions are refused until the steward says which it is |
| `imports/palette_masks_inverted` | Indices were stored, and palettes not compared | Colours are compared as segment names are |
| `imports/mask_pictures_misread` | Depth was ignored, and JPEG was known by its extension | 1 in one file and 255 in another are refused, and the codec comes from the content |

**Tests.** `tests/importers/test_masks.py`.

**Failed try.** Comparing the files' bit depths refused a 1-bit mask after an 8-bit one of 0 and 1, and missed 1 against 255 at one
depth. The values are compared instead.

**Cost.** Soft masks need `--units`. `import-rules-of-structure.md` has what is still taken for a phantom.
