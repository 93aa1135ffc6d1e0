# The replacements of MONAI's functions gave other values

`pointers/monai_auroc_is_inflated_by_nan_scores` ranked NaN highest. `pointers/monai_transforms_give_other_values` and
`pointers/monai_replacements_differ_in_other_forms` differed for integers, for NaN and in their gradients. Each replacement had
been written for the usual input, and took any.

Each now takes only the inputs that are tested against the library, and hands the rest to the library's own code. NaN scores
raise.

Tests: `test_libraries.py`.
