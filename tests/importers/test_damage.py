"""Compressed values whose codes do not fit their picture are refused."""

import io

import numpy as np
import pydicom
import pytest
from PIL import Image
from pydicom.data import get_testdata_file
from pydicom.encaps import encapsulate, generate_frames

from farpoint.errors import SetupError
from tests.importers.exports import write_picture

NOISE = np.random.default_rng(0).integers(0, 255, (64, 64), np.uint8)


def with_zeros(content):
    start, size = len(content) // 2, min(len(content) // 8, 512)
    return content[:start] + bytes(size) + content[start + size :]


def jpeg():
    Image.fromarray(NOISE).save(file := io.BytesIO(), "JPEG")
    return file.getvalue()


@pytest.mark.parametrize(
    ("name", "options"),
    [("a.jpg", {}), ("a.jpg", {"progressive": True}), ("a.tif", {"compression": "jpeg"})],
)
def test_a_jpeg_with_zeros_in_its_middle_is_refused(imported, scans, capfd, name, options):
    write_picture(scans / name, NOISE, **options)
    assert np.array_equal(imported(scans)["scans"][0, 0], Image.open(scans / name))
    (scans / name).write_bytes(with_zeros((scans / name).read_bytes()))
    with pytest.raises(SetupError, match="JPEG data is damaged"):
        imported(scans)
    assert capfd.readouterr() == ("", "")


@pytest.mark.parametrize(
    ("old", "new"),
    [
        (b"\xff\xdb", b"\0\0\xff\xdb"),
        (b"JFIF\0\1", b"JFIF\0\7"),
        (b"\0\x3f\0", b"\0\0\0"),
        (b"\xff\xd9", bytes(40) + b"\xff\xd9"),
        (b"\xff\xd9", b"\xff\xd9 and a trailer"),
    ],
)
def test_a_writer_s_quirk_is_no_damage_and_hides_none(imported, scans, old, new):
    content = jpeg().replace(old, new, 1)
    assert content != jpeg()
    (scans / "a.jpg").write_bytes(content)
    assert np.array_equal(imported(scans)["scans"][0, 0], Image.open(io.BytesIO(jpeg())))
    (scans / "a.jpg").write_bytes(with_zeros(content))
    with pytest.raises(SetupError, match="JPEG data is damaged"):
        imported(scans)


@pytest.mark.parametrize(
    "name",
    ["SC_rgb_jpeg_gdcm", "SC_rgb_jpeg_lossy_gdcm", "JPGExtended", "MR_small_jpeg_ls_lossless"],
)
def test_damaged_jpeg_in_dicom_is_refused(imported, scans, name):
    image = pydicom.dcmread(get_testdata_file(f"{name}.dcm", download=False))
    image.save_as(scans / "a.dcm")
    assert len(imported(scans)["scans"]) == 1
    [frame] = generate_frames(image.PixelData, number_of_frames=1)
    image.PixelData = encapsulate([with_zeros(frame)])
    image.save_as(scans / "a.dcm")
    with pytest.raises(SetupError, match="JPEG data is damaged"):
        imported(scans)


def test_rle_with_more_values_than_pixels_is_refused(imported, scans):
    image = pydicom.dcmread(get_testdata_file("MR_small_RLE.dcm", download=False))
    [frame] = generate_frames(image.PixelData, number_of_frames=1)
    image.PixelData = encapsulate([frame[:-600] + b"\x81" * 300 + frame[-300:]])
    image.save_as(scans / "a.dcm")
    with pytest.raises(SetupError, match="RLE data is damaged"):
        imported(scans)


@pytest.mark.parametrize("options", [{}, {"progressive": True}, {"restart_marker_rows": 1}])
@pytest.mark.parametrize("share", [2, 8])
def test_zeros_up_to_the_end_marker_are_no_padding(imported, scans, options, share):
    colours = np.stack([NOISE, NOISE[::-1], NOISE.T], -1)
    write_picture(scans / "a.jpg", colours, quality=95, subsampling=0, **options)
    content = (scans / "a.jpg").read_bytes()
    size = len(content) // share
    (scans / "a.jpg").write_bytes(content[: -size - 2] + bytes(size) + content[-2:])
    with pytest.raises(SetupError, match="JPEG data is damaged"):
        imported(scans)


@pytest.mark.parametrize(("start", "size"), [(1871, 344), (964, 392), (1199, 101)])
def test_lossless_codes_that_end_early_are_refused(imported, scans, start, size):
    image = pydicom.dcmread(get_testdata_file("SC_rgb_jpeg_gdcm.dcm", download=False))
    [frame] = generate_frames(image.PixelData, number_of_frames=1)
    image.PixelData = encapsulate([frame[:start] + bytes(size) + frame[start + size :]])
    image.save_as(scans / "a.dcm")
    with pytest.raises(SetupError, match="JPEG data is damaged"):
        imported(scans)
