"""Rare encodings and damaged files give the values that were saved, or are refused."""

import shutil
import struct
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
    write_dicom,
    write_nrrd,
    write_picture,
    write_series,
)

NOISE = np.random.default_rng(0).integers(0, 20, (64, 64), np.uint8)
SAMPLES = Path(pydicom.__file__).parent / "data/test_files"


def write_itk(path, values, is_compressed=False):
    path.parent.mkdir(parents=True, exist_ok=True)
    SimpleITK.WriteImage(SimpleITK.GetImageFromArray(values), str(path), is_compressed)


@pytest.mark.parametrize("name", ["p.nrrd", "p.nhdr", "p.mha", "p.nii.gz"])
def test_a_changed_bit_in_a_compressed_file_is_refused(imported, scans, name):
    values = np.indices((20, 64, 64)).sum(0) * 3 + NOISE * np.arange(20)[:, None, None] % 19
    write_itk(scans / name, values.astype(np.int16), is_compressed=True)
    path = max(scans.iterdir())
    whole = path.read_bytes()
    for at in range(len(whole) - 4000, len(whole), 101):
        path.write_bytes(whole[:at] + bytes([whole[at] ^ 4]) + whole[at + 1 :])
        with pytest.raises(SetupError, match="cannot read"):
            imported(scans)


@pytest.mark.parametrize(
    ("name", "options"), [("p.jpg", {}), ("p.jpg", {"progressive": True}), ("p.png", {})]
)
def test_a_picture_whose_copy_broke_off_is_refused(imported, scans, name, options):
    write_picture(scans / name, NOISE * 13, **options)
    whole = (scans / name).read_bytes()
    (scans / name).write_bytes(whole[: len(whole) // 2].ljust(len(whole), b"\0"))
    with pytest.raises(SetupError, match="cannot read"):
        imported(scans)


@pytest.mark.parametrize("codec", ["jpeg", "tiff_adobe_deflate", "tiff_lzw", "packbits"])
def test_a_tiff_whose_strip_ends_in_zeros_is_refused(imported, scans, codec):
    write_picture(scans / "p.tif", NOISE, compression=codec)
    assert imported(scans)["scans"].shape == (1, 1, 64, 64)
    with Image.open(scans / "p.tif") as image:
        [start], [size] = image.tag_v2[273], image.tag_v2[279]
    with (scans / "p.tif").open("r+b") as file:
        file.seek(start + size - size // 4)
        file.write(bytes(size // 4))
    with pytest.raises(SetupError, match="cannot read"):
        imported(scans)


def test_an_orientation_after_the_pixels_is_seen(imported, scans, tmp_path):
    write_picture(scans / "p.png", PIXELS)
    tags = Image.Exif()
    tags[274] = 6
    body = b"eXIf" + tags.tobytes()[6:]
    chunk = struct.pack(">I", len(body) - 4) + body + struct.pack(">I", zlib.crc32(body))
    whole = (scans / "p.png").read_bytes()
    (scans / "p.png").write_bytes(whole[:-12] + chunk + whole[-12:])
    assert imported(scans)["scans"][0, 0].tolist() == np.rot90(PIXELS, -1).tolist()
    write_picture(tmp_path / "m/p.png", PIXELS.T)
    with pytest.raises(SetupError, match="EXIF orientation"):
        imported(scans, ("masks", tmp_path / "m"))


@pytest.mark.parametrize("name", ["p.nrrd", "p.mha"])
@pytest.mark.parametrize("change", [("SetDirection", [1, 0, 0, -1]), ("SetOrigin", [0, 3])])
def test_pictures_that_lie_differently_are_refused(imported, scans, tmp_path, name, change):
    write_itk(tmp_path / "s" / name, PIXELS)
    mask = SimpleITK.GetImageFromArray(PIXELS)
    getattr(mask, change[0])(change[1])
    SimpleITK.WriteImage(mask, str(scans / name))
    with pytest.raises(SetupError, match="directions or origin"):
        imported(tmp_path / "s", ("masks", scans))


def test_unsigned_32_bit_tiff(imported, scans):
    write_itk(scans / "p.tif", np.array([[1, 3_000_000_000]], np.uint32))
    assert imported(scans)["scans"].ravel().tolist() == [1, 3e9]


def test_values_in_the_high_bits(imported, scans):
    def read(*words):
        write_dicom(scans / "p.dcm", np.array([words], "u2"), Modality="DX", BitsStored=12)
        return imported(scans)["scans"].ravel().tolist()

    assert read(1 << 4, 4095 << 4) == read(1, 4095) == [1, 4095]
    with pytest.raises(SetupError, match="upper bits or the lower"):
        read(16, 32)


def test_an_imagej_stack_with_one_directory_is_refused(imported, scans):
    write_picture(scans / "p.tif", NOISE, description="ImageJ=1.53\nimages=3\n")
    with pytest.raises(SetupError, match="only some of its pages"):
        imported(scans)


def test_names_of_detached_values(imported, scans):
    write_itk(scans / "Schädel.mhd", VOLUME)
    assert imported(scans)["scans"].sum() == VOLUME.sum()
    header = (scans / "Schädel.mhd").read_bytes()
    (scans / "Schädel.mhd").write_bytes(header.replace(b".raw", b"%M.raw"))
    (scans / "Schädel.raw").rename(scans / "Schädel%M.raw")
    with pytest.raises(SetupError, match="take any %"):
        imported(scans)


def test_a_nrrd_s_time_points_are_channels(imported, scans):
    values, kinds = np.ones((4, 4, 4, 1)) * np.arange(3), "kinds: domain domain domain time"
    write_nrrd(scans / "p.nrrd", values, kinds, directions="(1,0,0) (0,1,0) (0,0,1) none")
    assert corners(imported(scans)["scans"]) == [[0, 1, 2]]


def test_time_points_that_only_their_times_tell_apart(imported, scans):
    for time in range(3):
        changes = {z: {"AcquisitionTime": f"1200{time}{z}"} for z in range(3)}
        write_series(scans / "p", pixels=PIXELS * 0 + time, prefix=f"{2 - time}", changes=changes)
    assert corners(imported(scans)["scans"]) == [[0, 1, 2]]
    (scans / "p/11.dcm").unlink()
    with pytest.raises(SetupError, match="not whole time points"):
        imported(scans)


def test_diffusion_directions_are_channels(imported, scans):
    frames = [(number, z) for number in range(3) for z in range(2)]
    groups = [
        item(
            PlanePositionSequence=[item(ImagePositionPatient=[0, 0, z])],
            PlaneOrientationSequence=[item(ImageOrientationPatient=list(AXIAL))],
            FrameContentSequence=[item(DimensionIndexValues=[1, z + 1, number + 1])],
            MRDiffusionSequence=[item(DiffusionBValue=1000.0 * bool(number))],
        )
        for number, z in frames
    ]
    pixels = np.stack([PIXELS * 0 + number for number, _ in frames])
    write_dicom(scans / "p.dcm", pixels, Modality="MR", PerFrameFunctionalGroupsSequence=groups)
    assert corners(imported(scans)["scans"]) == [[0, 1, 2]]


def test_unmarked_localisers_and_placed_screenshots_are_passed_over(imported, scans):
    write_series(scans / "p/t1", Modality="MR")
    planes = (AXIAL, (0, 1, 0, 0, 0, -1), (1, 0, 0, 0, 0, -1))
    changes = {at: {"ImageOrientationPatient": list(each)} for at, each in enumerate(planes)}
    write_series(scans / "p/a", changes=changes, Modality="MR", SeriesNumber=2)
    write_series(scans / "p/b", [0], SeriesNumber=3, ImageType=["DERIVED", "SCREEN SAVE"])
    assert imported(scans)["scans"].shape == (1, 1, 5, 4, 3)


def test_a_radiograph_that_states_a_position_is_a_picture(imported, scans):
    write_series(scans, [0], Modality="DX", ImageOrientationPatient=[-1, 0, 0, 0, 0, -1])
    assert imported(scans)["scans"][0, 0].tolist() == PIXELS[:, ::-1].tolist()


def test_radiographs_along_a_leg_are_no_volume(imported, scans):
    write_series(scans, Modality="DX", ImageOrientationPatient=[1, 0, 0, 0, 0, -1])
    assert imported(scans)["scans"].shape == (3, 1, 4, 5)


@pytest.fixture
def sample(imported, scans):
    def read(name):
        shutil.copy(SAMPLES / f"{name}.dcm", scans / "p.dcm")
        return imported(scans, dtypes={"scans": "float64"})["scans"][0].numpy()

    return read


@pytest.mark.parametrize("bits", [16, 32])
@pytest.mark.parametrize("frames", ["", "_2frame"])
def test_deep_rle_colours_show_the_same_bars_as_8_bits(sample, bits, frames):
    """SimpleITK mixes up the bytes of these files, so it is no reference for them."""
    bars = sample(f"SC_rgb_rle{frames}")
    assert np.array_equal(sample(f"SC_rgb_rle_{bits}bit{frames}"), bars * ((2**bits - 1) // 255))


def test_lossy_samples_differ_from_itk_only_by_padding_and_rounding(sample):
    def by_itk(name):
        return SimpleITK.GetArrayFromImage(SimpleITK.ReadImage(str(SAMPLES / f"{name}.dcm")))

    assert np.abs(sample("JPGExtended") - by_itk("JPGExtended")).max() <= 1
    upright = sample("693_J2KI")[0].T[:, ::-1, ::-1]
    assert np.array_equal(upright, np.maximum(by_itk("693_J2KI"), -1024))


def test_a_line_break_may_follow_a_compressed_nrrd(imported, scans):
    image = SimpleITK.GetImageFromArray(np.full((2, 2, 2), 7, np.int16))
    SimpleITK.WriteImage(image, str(scans / "p.nrrd"), True)
    with (scans / "p.nrrd").open("ab") as file:
        file.write(b"\n")
    assert imported(scans)["scans"].unique().tolist() == [7]


def test_arrays_saved_end_to_end_are_refused(imported, tmp_path):
    with (tmp_path / "x.npy").open("wb") as file:
        np.save(file, np.ones(3))
        np.save(file, np.ones(2))
    with pytest.raises(SetupError, match="more than its first array"):
        imported(tmp_path / "x.npy")
