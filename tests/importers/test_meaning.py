"""Headers that say what the numbers mean."""

import json

import nibabel
import numpy as np
import pytest
from PIL import Image

from farpoint import FieldDescription
from farpoint.errors import SetupError
from tests.importers.exports import (
    PIXELS,
    VOLUME,
    item,
    placed_at,
    write_dicom,
    write_nifti,
    write_picture,
    write_series,
)
from tests.store.helpers import files


def test_a_ct_is_described_and_no_header_text_is_stored(imported, described, scans, tmp_path):
    write_series(scans / "a", [0, 3, 6], PixelSpacing=[0.5, 0.7])
    imported(scans)
    expected = FieldDescription(spacing=(0.7, 0.5, 3), units="HU", modality="CT", axes="RAS")
    assert described() == expected
    tags = {"Modality": "SECRET", "Units": "SECRET", "SeriesDescription": "SECRET"}
    write_series(scans / "a", **tags)
    write_series(scans / "a/other", SeriesInstanceUID="1.2", **tags | {"SeriesDescription": "Z"})
    assert imported(scans)["scans"].shape[:2] == (1, 2)
    assert (described().units, described().modality) == (None, None)
    assert not any(b"secret" in path.read_bytes().lower() for path in files(tmp_path / "site"))


@pytest.mark.parametrize(
    ("one", "other", "problem"),
    [
        ({"Modality": "PT", "Units": "BQML"}, {"Modality": "PT", "Units": "GML"}, "Bq/ml.*SUVbw"),
        ({"Units": "GML"}, {"Units": "GML", "SUVType": "LBM"}, "SUVbw.*SUVlbm"),
        ({}, {"Modality": "MR"}, "CT.*MR"),
        ({}, {"pixels": PIXELS.astype(np.uint8)}, "HU.*0 to 255"),
        ({"Modality": "DX"}, {"Modality": "CR", "BitsStored": 12}, "0 to 65535.*0 to 4095"),
        ({}, {"RescaleType": "MGML"}, "HU.*mg/ml"),
    ],
)
def test_units_are_mixed_only_on_request(imported, described, scans, one, other, problem):
    write_series(scans / "a", **one)
    write_series(scans / "b", **other)
    with pytest.raises(SetupError, match=problem):
        imported(scans)
    imported(scans, units={"scans": "arbitrary"})
    assert described().units is None


def test_a_steward_states_what_a_format_cannot_but_never_against_a_header(
    imported, described, scans
):
    write_nifti(scans / "a.nii")
    imported(scans, units={"scans": "hu"}, modalities={"scans": "ct"})
    assert (described().units, described().modality) == ("HU", "CT")
    (scans / "a.json").write_text(json.dumps({"Modality": "PT", "Units": "Bq/mL"}))
    imported(scans)
    assert (described().units, described().modality) == ("Bq/ml", "PT")
    with pytest.raises(SetupError, match="is Bq/ml, not HU"):
        imported(scans, units={"scans": "HU"})


def test_nifti_lengths_are_in_millimetres(imported, described, scans):
    image = nibabel.Nifti1Image(VOLUME, placed_at((500, 500, 2000)))
    image.header.set_xyzt_units("micron", "sec")
    image.to_filename(scans / "a.nii")
    imported(scans)
    assert described().spacing == (0.5, 0.5, 2)


@pytest.mark.parametrize(
    ("mapping", "expected"),
    [
        ({"RealWorldValueSlope": 0.5, "RealWorldValueIntercept": 1.0}, PIXELS * 0.5 + 1),
        (
            {"RealWorldValueFirstValueMapped": 0, "RealWorldValueLUTData": [*np.arange(20.0) ** 2]},
            PIXELS**2,
        ),
    ],
)
def test_a_real_world_value_mapping_is_applied(imported, described, scans, mapping, expected):
    entry = item(MeasurementUnitsCodeSequence=[item(CodeValue="ms")], **mapping)
    write_dicom(scans / "a.dcm", Modality="MR", RealWorldValueMappingSequence=[entry])
    assert np.array_equal(imported(scans)["scans"][0, 0], expected)
    assert described().units == "ms"


@pytest.mark.parametrize(
    ("tags", "row", "expected"),
    [
        ({"RescaleIntercept": -1024, "PixelPaddingValue": -2000}, [-2000, 24], [-1024, -1000]),
        (
            {"PixelPaddingValue": -3000, "PixelPaddingRangeLimit": -2000},
            [-2500, -1999],
            [-1024, -1999],
        ),
        ({"PixelPaddingValue": 0}, [0, 0, 40, 0, 40, 0], [-1024, -1024, 40, 0, 40, -1024]),
        ({"Modality": "MR", "PixelPaddingValue": 32767}, [32767, 5], [0, 5]),
    ],
)
def test_padding_becomes_air_or_black(imported, scans, tags, row, expected):
    write_dicom(scans / "a.dcm", np.array([row, row], np.int16), **tags)
    assert imported(scans)["scans"][0, 0, 0].tolist() == expected


@pytest.mark.parametrize("photometric", ["MONOCHROME1", "MONOCHROME2"])
def test_an_inverse_presentation_is_undone_once(imported, scans, photometric):
    tags = {"Modality": "DX", "BitsStored": 12, "PresentationLUTShape": "INVERSE"}
    write_dicom(scans / "a.dcm", photometric=photometric, **tags)
    assert np.array_equal(imported(scans)["scans"][0, 0], 4095 - PIXELS)


def test_a_mask_in_jpeg_is_refused(imported, scans):
    write_picture(scans / "a.jpg", PIXELS.astype(np.uint8))
    with pytest.raises(SetupError, match="JPEG changes its values"):
        imported(("masks", scans))


def test_values_with_a_unit_are_never_inverted(imported, scans):
    write_dicom(scans / "a.dcm", photometric="MONOCHROME1", Modality="PT", Units="BQML")
    assert np.array_equal(imported(scans)["scans"][0, 0], PIXELS)


def test_a_palette_and_rgb_have_one_scale(imported, described, scans):
    levels = PIXELS.astype(np.uint8) * 13
    write_dicom(scans / "a.dcm", np.dstack([levels] * 3), "RGB", Modality="US")
    palette = {
        f"{colour}PaletteColorLookupTable{part}": value
        for colour in ("Red", "Green", "Blue")
        for part, value in [
            ("Descriptor", [256, 0, 16]),
            ("Data", (np.arange(256, dtype="<u2") * 257).tobytes()),
        ]
    }
    write_dicom(scans / "b.dcm", levels, "PALETTE COLOR", Modality="US", **palette)
    assert np.array_equal(imported(scans)["scans"], np.broadcast_to(levels, (2, 3, 4, 5)))
    assert (described().units, described().channels) == ("0 to 255", ("red", "green", "blue"))


def test_radiographs_are_set_upright_and_their_masks_with_them(
    imported, described, scans, tmp_path
):
    stored = {"LF": PIXELS, "RF": PIXELS[:, ::-1], "RH": PIXELS[::-1, ::-1], "FL": PIXELS.T}
    for name, pixels in stored.items():
        write_dicom(scans / f"{name}.dcm", pixels.copy(), Modality="DX", PatientOrientation=[*name])
        write_picture(tmp_path / f"m/{name}.png", pixels.astype(np.uint8))
    for field in imported(scans, ("masks", tmp_path / "m")).values():
        assert np.array_equal(field, np.broadcast_to(PIXELS, (4, 1, 4, 5)))
    assert described().axes == "FL"


def test_mammograms_are_hung_with_the_chest_wall_on_their_own_side(imported, scans):
    views = {"a": ("L", ["A", "R"], PIXELS), "b": ("L", ["P", "L"], PIXELS[::-1, ::-1].copy())}
    views["c"] = ("R", ["P", "FL"], PIXELS)
    for name, (side, letters, pixels) in views.items():
        tags = {"Modality": "MG", "ImageLaterality": side, "PatientOrientation": letters}
        write_dicom(scans / f"{name}.dcm", pixels, **tags)
    assert np.array_equal(imported(scans)["scans"], np.broadcast_to(PIXELS, (3, 1, 4, 5)))


@pytest.mark.parametrize("suffix", ["png", "tif"])
@pytest.mark.parametrize(
    ("orientation", "stored"), [(3, PIXELS[::-1, ::-1]), (6, np.rot90(PIXELS)), (5, PIXELS.T)]
)
def test_exif_orientation_is_applied(imported, scans, tmp_path, suffix, orientation, stored):
    exif = Image.Exif()
    exif[274] = orientation
    write_picture(scans / f"a.{suffix}", stored.astype(np.uint8), exif=exif)
    assert np.array_equal(imported(scans)["scans"][0, 0], PIXELS)
    write_picture(tmp_path / "m/a.png", PIXELS.astype(np.uint8))
    with pytest.raises(SetupError, match="which way up"):
        imported(scans, ("masks", tmp_path / "m"))


@pytest.mark.parametrize("bad", [np.nan, np.inf])
@pytest.mark.parametrize("kind", ["nii", "npy"])
def test_values_that_are_not_finite_are_refused_replaced_or_kept(imported, scans, bad, kind):
    values = np.array([[[1, bad, 3]]], np.float32)
    write_nifti(scans / "a.nii", values)
    np.save(scans.parent / "a.npy", values)
    source = ("scans", scans if kind == "nii" else scans.parent / "a.npy")
    with pytest.raises(SetupError, match=rf"a\.{kind} has values that are not finite"):
        imported(source)
    assert imported(source, non_finite={"scans": -7})["scans"].ravel().tolist() == [1, -7, 3]
    kept = imported(source, non_finite={"scans": np.nan})["scans"]
    assert np.array_equal(kept.ravel(), values.ravel(), equal_nan=True)


@pytest.mark.parametrize("stray", [2, 0.5, -1])
def test_a_mask_holds_only_its_classes(imported, described, scans, stray):
    options = {"classes": {"masks": ["none", "liver"]}}
    write_nifti(scans / "a.nii", np.array([[[0.0, 1]]]))
    imported(("masks", scans), **options)
    assert (described("masks").classes, described("masks").is_mask) == (("none", "liver"), True)
    write_nifti(scans / "b.nii", np.array([[[0.0, stray]]]))
    with pytest.raises(SetupError, match=r"b\.nii has values other than 0, 1"):
        imported(("masks", scans), **options)


def test_classes_may_be_given_with_their_values(imported, described, scans):
    write_picture(scans / "a.png", np.array([[255, 0, 128]], np.uint8))
    stored = imported(("masks", scans), classes={"masks": ["0:none", "255:disc", "128:cup"]})
    assert stored["masks"].ravel().tolist() == [1, 0, 2]
    assert described("masks").classes == ("none", "disc", "cup")
    with pytest.raises(SetupError, match="other than 0, 255"):
        imported(("masks", scans), classes={"masks": ["0:none", "255:disc"]})
