# A DICOM mask was mirrored against its mammogram

**Who found it.** A tester, with the script `mammogram_mask_mirrored`.

**Cause.** Each picture was set upright for its own modality, and a mask's is often OT.

**Fix.** A mask is turned to its picture's axes. It is refused if it is of another view or side, or if only the mask says how to turn.

**Test.** `tests/importers/test_order_and_pose.py`.

**Cost.** A DICOM mask that is not upright is refused beside a PNG.
