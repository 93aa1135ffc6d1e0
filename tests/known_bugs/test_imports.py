"""Inputs that are stored wrongly, because nothing in them tells them from ordinary ones."""

import numpy as np
import pytest

from farpoint.errors import SetupError
from farpoint.importers.options import Labels
from tests.importers.conftest import imported, scans, steward  # noqa: F401
from tests.importers.exports import VOLUME, write_nifti, write_picture
from tests.importers.test_appending import forget_facts, grown  # noqa: F401

# ruff: noqa: F811
pytestmark = pytest.mark.timeout(60)


@pytest.mark.xfail(strict=True, reason="the dataset did not keep its channels' order")
def test_an_older_dataset_takes_no_swapped_channels(steward, imported, grown, scans):
    write_nifti(scans / "p/t1.nii", VOLUME)
    write_nifti(scans / "p/flair.nii", VOLUME * 2)
    imported(scans, patterns={"scans": ["t1*", "flair*"]})
    forget_facts(steward)
    with pytest.raises(SetupError, match="order"):
        grown(scans, patterns={"scans": ["flair*", "t1*"]})


@pytest.mark.xfail(strict=True, reason="visits are known by listed words, numbers and dates")
def test_a_mask_of_a_visit_by_any_name_is_refused(imported, scans):
    write_nifti(scans / "p/spring/ct.nii")
    write_nifti(scans / "p/autumn/mask.nii")
    with pytest.raises(SetupError, match="visit"):
        imported(scans)


@pytest.mark.xfail(strict=True, reason="it is taken for a phantom")
def test_a_mask_of_0_and_100_that_is_imported_as_scans_is_not_blended(imported, scans):
    write_nifti(scans / "p.nii", np.int16(VOLUME > 60) * 100)
    with pytest.raises(SetupError, match="mask"):
        imported(scans, spacing=(0.7,))


@pytest.mark.xfail(strict=True, reason="JPEG has no checksum, and flat regions are zeros too")
def test_a_jpeg_with_zeros_in_its_middle_is_refused(imported, scans):
    write_picture(scans / "a.jpg", np.random.default_rng(0).integers(0, 255, (64, 64), np.uint8))
    content = bytearray((scans / "a.jpg").read_bytes())
    content[800:1312] = bytes(512)
    (scans / "a.jpg").write_bytes(content)
    with pytest.raises(SetupError, match="JPEG"):
        imported(scans)


@pytest.mark.xfail(strict=True, reason="only totals and means are known by their values")
def test_a_median_with_an_unknown_title_among_the_records_is_refused(imported, tmp_path):
    (tmp_path / "t.csv").write_text("id,label\np1,50\np2,61\np3,47\nMediana,50\np4,30\n")
    with pytest.raises(SetupError, match="summary"):
        imported(labels=Labels(tmp_path / "t.csv"))


@pytest.mark.xfail(strict=True, reason="nothing tells `smith` from `albumin`")
def test_an_array_with_a_bare_surname_names_no_field(imported, tmp_path):
    np.savez(tmp_path / "a.npz", smith=VOLUME)
    with pytest.raises(SetupError, match="identify somebody"):
        imported(tmp_path / "a.npz")
