"""Each format gives the values that were saved, or names what it cannot give."""

import shutil
import zlib
from pathlib import Path

import numpy as np
import pydicom
import pytest
import SimpleITK
from PIL import Image

from farpoint.errors import SetupError
from tests.importers.exports import (
    AXIAL,
    PIXELS,
    VOLUME,
    corners,
    item,
    placed_at,
    write_dicom,
    write_nifti,
    write_picture,
    write_series,
)
from tests.store.helpers import flip_byte

SAMPLES = Path(pydicom.__file__).parent / "data/test_files"
BYTES = VOLUME.astype(np.uint8).tobytes("F")
GREY = PIXELS.astype(np.uint8)


@pytest.mark.parametrize(
    ("sample", "twin"),
    [
        ("MR_small_jp2klossless.dcm", "MR_small.dcm"),
        ("MR_small_jpeg_ls_lossless.dcm", "MR_small.dcm"),
        ("SC_rgb_jpeg_gdcm.dcm", "SC_rgb_rle.dcm"),
    ],
)
def test_lossless_compression_changes_nothing(imported, scans, sample, twin):
    for name in (sample, twin):
        (scans / name).mkdir()
        shutil.copy(SAMPLES / name, scans / name)
    one, other = imported(scans)["scans"]
    assert np.array_equal(one, other)


@pytest.mark.parametrize(
    "sample", ["JPGExtended.dcm", "SC_rgb_dcmtk_+eb+cy+np.dcm", "examples_jpeg2k.dcm"]
)
def test_lossy_compression_agrees_with_itk_s_decoders(imported, scans, sample):
    image = SimpleITK.ReadImage(shutil.copy(SAMPLES / sample, scans))
    stored = imported(scans)["scans"][0].permute(1, 2, 0).squeeze()
    np.testing.assert_allclose(stored, SimpleITK.GetArrayFromImage(image).squeeze(), atol=4)


@pytest.mark.parametrize(
    "sample", ["JPGExtended.dcm", "SC_rgb_jpeg_gdcm.dcm", "MR_small_jpeg_ls_lossless.dcm"]
)
def test_a_compressed_frame_that_was_cut_short_is_refused(imported, scans, sample):
    image = pydicom.dcmread(SAMPLES / sample)
    [frame] = pydicom.encaps.generate_frames(image.PixelData, number_of_frames=1)
    image.PixelData = pydicom.encaps.encapsulate([frame[: len(frame) // 2]])
    image.save_as(scans / "a.dcm")
    with pytest.raises(SetupError, match="cut short"):
        imported(scans)


def test_padding_that_lossy_compression_smeared_is_air(imported, scans):
    image = pydicom.dcmread(shutil.copy(SAMPLES / "693_J2KI.dcm", scans))
    expected = np.maximum(image.pixel_array - 1024, -1024).T[::-1, ::-1]
    assert np.array_equal(imported(scans)["scans"][0, 0, ..., 0], expected)


@pytest.mark.parametrize("cut", [132, None])
def test_dicom_with_no_preamble_or_no_series_uid(imported, scans, cut):
    path = write_dicom(scans / "a", SeriesInstanceUID=None)
    content = path.read_bytes()
    path.write_bytes(content[cut or 144 + int.from_bytes(content[140:144], "little") :])
    assert np.array_equal(imported(scans)["scans"][0, 0], PIXELS)


def test_a_slice_cut_short_in_its_header_is_not_passed_over(imported, scans):
    write_series(scans / "p")
    content = (scans / "p/2.dcm").read_bytes()
    for length in range(0, len(content), 23):
        (scans / "p/2.dcm").write_bytes(content[:length])
        with pytest.raises(SetupError, match=r"2\.dcm"):
            imported(scans)


@pytest.mark.parametrize("tag", ["TemporalPositionIdentifier", "EchoTime", "DiffusionBValue"])
def test_repeats_of_a_position_are_channels_in_their_own_order(imported, scans, tag):
    for prefix, value in zip("abc", (100, 9, 20), strict=True):
        write_series(scans / "p", pixels=PIXELS * 0 + value, prefix=prefix, **{tag: value})
    assert corners(imported(scans)["scans"]) == [[9, 20, 100]]
    (scans / "p/b1.dcm").unlink()
    with pytest.raises(SetupError, match="missing"):
        imported(scans)


def test_clips_of_differing_length_keep_their_first_frames(imported, described, scans):
    region = item(PhysicalUnitsXDirection=3, PhysicalUnitsYDirection=3)
    region.PhysicalDeltaX, region.PhysicalDeltaY = 0.02, 0.03
    for count in (3, 4):
        frames = np.stack([GREY + frame for frame in range(count)])
        write_dicom(scans / f"{count}", frames, Modality="US", SequenceOfUltrasoundRegions=[region])
    with pytest.raises(SetupError, match="--frames"):
        imported(scans)
    assert corners(imported(scans, frames=3)["scans"]) == [[0, 1, 2]] * 2
    assert described().spacing == (0.3, 0.2)
    with pytest.raises(SetupError, match="has 3 frames"):
        imported(scans, frames=4)


@pytest.mark.parametrize(("step", "expected"), [(2, [0, 1, 2]), (-2, [2, 1, 0])])
def test_spect_slices_follow_the_sign_of_their_step(imported, scans, step, expected):
    detector = item(ImagePositionPatient=[0, 0, 0], ImageOrientationPatient=list(AXIAL))
    frames = np.stack([PIXELS * 0 + index for index in range(3)])
    tags = {"SpacingBetweenSlices": step, "DetectorInformationSequence": [detector]}
    write_dicom(scans / "a.dcm", frames, Modality="NM", **tags)
    assert imported(scans)["scans"][0, 0, 0, 0].tolist() == expected


def test_packed_colours_in_nifti(imported, scans):
    packed = np.zeros(VOLUME.shape, [(name, "u1") for name in "RGB"])
    packed["G"], packed["B"] = VOLUME, 7
    write_nifti(scans / "a.nii", packed)
    assert np.array_equal(imported(scans)["scans"][0], [VOLUME * 0, VOLUME, VOLUME * 0 + 7])


@pytest.mark.parametrize("suffix", ["nrrd", "nhdr", "mha", "mhd"])
@pytest.mark.parametrize("is_compressed", [False, True])
def test_nrrd_and_metaimage_lie_where_their_nifti_does(imported, tmp_path, suffix, is_compressed):
    affine = placed_at((-1, 2, 3), (5, -6, 7))[:, [2, 0, 1, 3]]
    write_nifti(tmp_path / "a/p.nii", VOLUME, affine)
    (tmp_path / "b").mkdir()
    image = SimpleITK.ReadImage(tmp_path / "a/p.nii")
    SimpleITK.WriteImage(image, tmp_path / f"b/p.{suffix}", is_compressed)
    fields = imported(tmp_path / "a", ("masks", tmp_path / "b"))
    assert np.array_equal(fields["scans"], fields["masks"])


def write_nrrd(path, *lines):
    header = ["NRRD0004", "type: uchar", "dimension: 3", "sizes: 4 5 6", "encoding: raw", *lines]
    path.write_bytes("\n".join([*header, "", ""]).encode() + BYTES)


def write_mha(path, *lines, content=BYTES):
    header = ["NDims = 3", "DimSize = 4 5 6", *lines, "ElementType = MET_UCHAR"]
    path.write_bytes("\n".join([*header, "ElementDataFile = LOCAL", ""]).encode() + content)


RAS_STEPS = ("space: RAS", "space directions: (1,0,0) (0,2,0) (0,0,3)")


def test_header_fields_that_itk_drops_are_applied(imported, described, scans):
    write_nrrd(scans / "a.nrrd", *RAS_STEPS, 'space units: "cm" "cm" "cm"')
    assert np.array_equal(imported(scans)["scans"][0, 0], VOLUME)
    assert described().spacing == (10, 20, 30)
    (scans / "a.nrrd").unlink()
    scale = ("ElementToIntensityFunctionSlope = 2", "ElementToIntensityFunctionOffset = -9")
    write_mha(scans / "a.mha", *scale)
    assert np.array_equal(imported(scans)["scans"][0, 0], VOLUME[::-1, ::-1] * 2 - 9)


@pytest.mark.parametrize(
    ("name", "lines"),
    [
        ("a.nrrd", []),
        ("a.nrrd", ["space: RAS"]),
        ("a.nrrd", ["space: scanner-xyz", RAS_STEPS[1]]),
        ("a.mha", ["AnatomicalOrientation = LPI"]),
    ],
)
def test_directions_that_itk_would_make_up_are_refused(imported, scans, name, lines):
    (write_nrrd if name == "a.nrrd" else write_mha)(scans / name, *lines)
    with pytest.raises(SetupError, match="left and right are unknown"):
        imported(scans)


def test_damage_that_the_libraries_let_through_is_refused(imported, scans):
    packed = zlib.compress(BYTES, 0)
    lines = ("BinaryData = True", "CompressedData = True", f"CompressedDataSize = {len(packed)}")
    write_mha(scans / "a.mha", *lines, content=packed)
    write_picture(scans / "b.png", GREY, compress_level=0)
    for name, from_end in (("a.mha", 20), ("b.png", 25)):
        flip_byte(scans / name, (scans / name).stat().st_size - from_end)
        with pytest.raises(SetupError, match=f"cannot read .*{name}"):
            imported(scans, patterns={"scans": [name]})


def test_segments_numbered_differently_are_refused(imported, scans):
    for name, organ in (("a", "liver"), ("b", "tumour")):
        segment = ("Segment0_LabelValue:=1", f"Segment0_Name:={organ}")
        write_nrrd(scans / f"{name}.seg.nrrd", *RAS_STEPS, *segment)
    with pytest.raises(SetupError, match="'tumour' as segment 1"):
        imported(("masks", scans))


@pytest.mark.parametrize(
    ("name", "values"),
    [
        ("a.png", GREY),
        ("a.png", PIXELS * 3000),
        ("a.png", np.dstack([GREY, GREY + 1, GREY + 2])),
        ("a.bmp", np.dstack([GREY, GREY + 1, GREY + 2])),
        ("a.TIF", PIXELS * 3000),
        ("a.tiff", PIXELS.astype(np.float32) / 7 - 1),
        ("a.jpg", GREY * 0 + 77),
    ],
)
def test_pictures_keep_their_values(imported, scans, name, values):
    write_picture(scans / name, values)
    assert np.array_equal(imported(scans)["scans"][0].permute(1, 2, 0).squeeze(), values)


@pytest.mark.parametrize("dtype", [np.uint8, np.uint16])
def test_a_tiff_in_which_zero_is_white_is_inverted(imported, scans, dtype):
    write_picture(scans / "a.tif", PIXELS.astype(dtype))
    entry = bytes.fromhex("0601030001000000")
    (scans / "a.tif").write_bytes(
        (scans / "a.tif").read_bytes().replace(entry + b"\1", entry + b"\0")
    )
    assert np.array_equal(imported(scans)["scans"][0, 0], np.iinfo(dtype).max - PIXELS)


def test_a_tiff_s_pages_are_channels(imported, scans):
    write_picture(scans / "a.tif", GREY, save_all=True, append_images=[Image.fromarray(GREY + 5)])
    assert corners(imported(scans)["scans"]) == [[0, 5]]


def test_a_palette_is_colours_in_a_scan_and_classes_in_a_mask(imported, scans):
    picture = Image.fromarray(GREY % 2).convert("P")
    picture.putpalette([9, 8, 7, 200, 0, 0])
    picture.save(scans / "a.png")
    fields = imported(scans, ("masks", scans))
    assert corners(fields["scans"]) == [[9, 8, 7]]
    assert np.array_equal(fields["masks"][0], GREY[None] % 2)


def test_grey_and_colour_mix_only_as_the_steward_says(imported, scans):
    write_picture(scans / "a.png", GREY)
    write_picture(scans / "b.png", np.dstack([GREY] * 3 + [GREY * 0 + 255]))
    with pytest.raises(SetupError, match="--colour"):
        imported(scans)
    for colour, channels in (("grey", 1), ("rgb", 3)):
        stored = imported(scans, colours={"scans": colour})["scans"]
        assert np.array_equal(stored, np.broadcast_to(GREY, (2, channels, 4, 5)))


def test_pictures_whose_values_would_change_are_refused(imported, scans):
    write_picture(scans / "a.png", GREY)
    write_picture(scans / "b.png", PIXELS)
    with pytest.raises(SetupError, match=r"0 to 255.*0 to 65535"):
        imported(scans)
    SimpleITK.WriteImage(
        SimpleITK.GetImageFromArray(np.dstack([PIXELS] * 3), True), scans / "b.png"
    )
    with pytest.raises(SetupError, match="16-bit colours"):
        imported(scans)
    write_picture(scans / "b.png", np.dstack([GREY, GREY]))
    with pytest.raises(SetupError, match="transparent"):
        imported(scans)
