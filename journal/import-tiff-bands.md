# A TIFF's further bands were dropped

**Who found it.** A tester, with the script `tiff_loses_channels`.

**Cause.** Pillow leaves out samples that are neither colour nor transparency.

**Fix.** A page with more samples than Pillow gives is refused.

**Test.** `tests/importers/test_order_and_pose.py`.

**Cost.** RGB with a fourth byte of padding is refused too.
