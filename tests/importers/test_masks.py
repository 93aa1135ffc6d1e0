"""A mask holds whole classes on one scale, and is never blended."""

import nibabel
import numpy as np
import pytest
from PIL import Image

from farpoint.errors import SetupError
from tests.importers.exports import (
    item,
    write_nifti,
    write_picture,
    write_segments,
    write_series,
)

LESION = np.tri(16, dtype=np.uint8)
ORGAN = np.pad(np.full((3, 8, 8), 2, np.uint8), [(2, 3), (0, 0), (0, 0)])
NOISE = np.random.default_rng(0).integers(0, 200, ORGAN.shape, np.uint8)


def test_a_dicom_segmentation_is_refused_with_a_cure(imported, scans):
    write_series(scans / "p/ct")
    segments = [item(SegmentNumber=2, SegmentLabel="tumour")]
    write_series(scans / "p/seg", Modality="SEG", SeriesNumber=2, SegmentSequence=segments)
    with pytest.raises(SetupError, match=r"SEG.*NIfTI or NRRD"):
        imported(scans)


def test_every_layer_s_segments_are_compared(imported, scans):
    write_segments(scans / "a.seg.nrrd", ["liver"], ["tumour"])
    write_segments(scans / "b.seg.nrrd", ["liver"], ["cyst"])
    with pytest.raises(SetupError, match="'cyst' as segment 1 of layer 1"):
        imported(("masks", scans))
    write_segments(scans / "b.seg.nrrd", ["Liver"], ["tumour", "cyst"])
    assert imported(("masks", scans))["masks"].shape == (2, 2, 4, 4, 4)


def test_stated_classes_never_override_the_segments_names(imported, scans):
    write_segments(scans / "a.seg.nrrd", ["liver", "tumour"])
    with pytest.raises(SetupError, match="'liver' as segment 1, but the classes have it as 2"):
        imported(("masks", scans), classes={"masks": ["none", "tumour", "liver"]})
    found = imported(("masks", scans), classes={"masks": ["0:none", "2:tumour", "1:liver"]})
    assert found["masks"].unique().tolist() == [2]


@pytest.mark.parametrize("dtype", ["uint8", "int16"])
def test_a_mask_that_nibabel_scaled_has_its_classes(imported, scans, dtype):
    classes = np.arange(5.0).reshape(5, 1, 1)
    nibabel.Nifti1Image(classes, np.eye(4), dtype=dtype).to_filename(scans / "p.nii")
    assert imported(("masks", scans))["masks"].ravel().tolist() == [0, 1, 2, 3, 4]


def test_a_mask_with_fractions_is_refused(imported, scans, tmp_path):
    write_nifti(scans / "p.nii", ORGAN / 3)
    np.save(tmp_path / "a.npy", ORGAN / 3)
    for path in (scans, tmp_path / "a.npy"):
        with pytest.raises(SetupError, match="has fractions"):
            imported(("organ", path), masks=["organ"])


@pytest.mark.parametrize("fields", [("liver", "scans"), ("scans", "liver"), ("liver",)])
@pytest.mark.parametrize("values", [ORGAN, ORGAN * np.float32(100)])
def test_what_looks_like_a_mask_is_never_blended(imported, tmp_path, fields, values):
    write_nifti(tmp_path / "liver/p_ct.nii", values)
    write_nifti(tmp_path / "scans/p_ct.nii", NOISE)
    paths = [(each, tmp_path / each) for each in fields]
    with pytest.raises(SetupError, match="--mask liver"):
        imported(*paths, spacing=(0.7,))
    found = imported(*paths, spacing=(0.7,), masks=["liver"])
    assert found["liver"].unique().tolist() == [0, values.max()]
    assert len(imported(*paths, spacing=(0.7,), modalities={"liver": "MR"})["liver"].unique()) > 2


def test_a_mask_among_the_channels_is_never_blended(imported, scans):
    write_series(scans / "p/ct", pixels=NOISE[0])
    write_series(scans / "p/liver", pixels=LESION[:8, :8] * 255, SeriesNumber=2)
    with pytest.raises(SetupError, match="looks like a mask"):
        imported(scans, spacing=(0.7,))


@pytest.mark.parametrize("first", [LESION.astype(bool), LESION, LESION + LESION.T])
def test_masks_on_two_scales_are_refused(imported, scans, first):
    write_picture(scans / "a.png", first)
    write_picture(scans / "b.png", LESION * 255)
    with pytest.raises(SetupError, match=r"a\.png.*b\.png|b\.png.*a\.png"):
        imported(("masks", scans))


def test_white_beside_class_1_is_a_class_of_its_own(imported, scans):
    write_picture(scans / "a.png", LESION)
    write_picture(scans / "b.png", np.where(LESION, 1, 255).astype(np.uint8))
    assert imported(("masks", scans))["masks"].unique().tolist() == [0, 1, 255]


def test_palettes_in_another_order_are_refused(imported, scans):
    black, white = [0, 0, 0], [255, 255, 255]
    for name, indices, palette in (("a", LESION, black + white), ("b", 1 - LESION, white + black)):
        mask = Image.frombytes("P", (16, 16), indices.tobytes())
        mask.putpalette(palette)
        mask.save(scans / f"{name}.png")
    with pytest.raises(SetupError, match="colours alike"):
        imported(("masks", scans))


@pytest.mark.parametrize(
    ("name", "options"), [("a.tif", {"compression": "jpeg"}), ("a.png", {"format": "JPEG"})]
)
def test_a_jpeg_mask_is_refused_under_any_name(imported, scans, name, options):
    write_picture(scans / name, LESION * 255, **options)
    with pytest.raises(SetupError, match="JPEG changes"):
        imported(("masks", scans))


@pytest.mark.parametrize(
    "values",
    [ORGAN // 2 * 255, np.float32(ORGAN // 2), np.int8(ORGAN) - 1, np.indices(ORGAN.shape)[0] * 60],
)
def test_a_mask_that_is_a_record_s_only_scan_is_never_blended(imported, scans, values):
    write_nifti(scans / "p.nii", values.astype(np.int16) if values.itemsize == 8 else values)
    with pytest.raises(SetupError, match="--mask scans"):
        imported(scans, spacing=(0.7,))


@pytest.mark.parametrize(
    "values",
    [
        ORGAN // 2 * 100,
        np.where(ORGAN, 1, -100),
        np.arange(400).repeat(64).reshape(20, 20, 64),
    ],
)
def test_a_lone_mask_of_any_values_is_never_blended(imported, scans, values):
    write_nifti(scans / "p.nii", values.astype(np.int16))
    with pytest.raises(SetupError, match="--mask scans"):
        imported(scans, spacing=(0.7,))
    found = imported(scans, spacing=(0.7,), masks=["scans"])["scans"]
    assert found.unique().tolist() == np.unique(values).tolist()


def test_smoothed_edges_do_not_join_two_scales(imported, scans):
    write_picture(scans / "a.png", LESION)
    write_picture(scans / "b.png", np.arange(256, dtype=np.uint8).reshape(16, 16))
    with pytest.raises(SetupError, match="one class or two"):
        imported(("masks", scans))


def test_a_mask_with_units_keeps_its_fractions(imported, scans):
    write_nifti(scans / "p.nii", ORGAN / 4)
    found = imported(("masks", scans), units={"masks": "probability"})
    assert found["masks"].unique().tolist() == [0, 0.5]


def test_an_atlas_with_a_value_to_ignore_is_never_blended(imported, scans):
    atlas = np.arange(400).repeat(64).reshape(20, 20, 64)
    write_nifti(scans / "p.nii", np.where(atlas, atlas, -100).astype(np.int16))
    with pytest.raises(SetupError, match="--mask scans"):
        imported(scans, spacing=(0.7,))


def test_few_values_beside_a_mask_are_blended_only_as_a_stated_modality(imported, tmp_path):
    write_nifti(tmp_path / "a/p.nii", (ORGAN // 2 * 100).astype(np.int16))
    write_nifti(tmp_path / "b/p.nii", ORGAN)
    fields = ("scans", tmp_path / "a"), ("masks", tmp_path / "b")
    assert imported(*fields, spacing=(0.7,))["scans"].unique().tolist() == [0, 100]
    assert len(imported(*fields, spacing=(0.7,), modalities={"scans": "MR"})["scans"].unique()) > 2
