import gzip
import shutil
from pathlib import Path

import nibabel
import numpy as np
import pydicom
import pytest
import torch
from nibabel import orientations

from farpoint.errors import SetupError
from farpoint.importers.options import Labels
from tests.store.helpers import files, flip_byte

NIFTI = Path(nibabel.__file__).parent / "tests/data"
DICOM = Path(pydicom.__file__).parent / "data/test_files"
CT_SERIES = DICOM / "dicomdirtests/98892001/CT5N"
RAS = np.arange(4 * 5 * 6, dtype=np.int16).reshape(4, 5, 6)


def save_nifti(path, values):
    path.parent.mkdir(exist_ok=True)
    nibabel.save(nibabel.Nifti1Image(values, np.eye(4)), path)


@pytest.mark.parametrize(
    "sample", ["anatomical.nii", "functional.nii", "example4d.nii.gz", "example_nifti2.nii.gz"]
)
def test_nibabel_s_samples_are_scaled_and_turned(imported, scans, sample):
    shutil.copy(NIFTI / sample, scans)
    expected = nibabel.as_closest_canonical(nibabel.load(NIFTI / sample)).get_fdata()
    expected = np.moveaxis(expected, 3, 0) if expected.ndim == 4 else expected[None]
    assert np.array_equal(imported(scans)["scans"][0], expected.astype(np.float32))


def test_nifti_in_any_orientation_gives_one_volume(imported, scans):
    for codes in ("RAS", "LPS", "ASR", "IRP", "PIL", "SAL"):
        turn = orientations.ornt_transform(*map(orientations.axcodes2ornt, ("RAS", codes)))
        nibabel.Nifti1Image(RAS, np.eye(4)).as_reoriented(turn).to_filename(scans / f"{codes}.nii")
    assert np.array_equal(imported(scans)["scans"], np.broadcast_to(RAS, (6, 1, *RAS.shape)))


def test_nifti_with_no_or_two_orientations_is_refused(imported, scans):
    image = nibabel.Nifti1Image(RAS, None)
    image.to_filename(scans / "a.nii")
    with pytest.raises(SetupError, match=r"a\.nii states no orientation"):
        imported(scans)
    image.set_qform(np.diag([-1, 1, 1, 1]), 1)
    image.set_sform(np.eye(4), 1)
    image.to_filename(scans / "a.nii")
    with pytest.raises(SetupError, match="left and right"):
        imported(scans)


def test_a_damaged_scan_fails_the_whole_import_and_keeps_the_old(
    imported, steward, scans, tmp_path
):
    save_nifti(scans / "a.nii", RAS)
    imported(scans)
    before = files(tmp_path / "site")
    save_nifti(scans / "b.nii", RAS)
    content = gzip.compress((scans / "b.nii").read_bytes() + bytes(100_000), compresslevel=0)
    (scans / "b.nii").unlink()
    (scans / "b.nii.gz").write_bytes(content)
    flip_byte(scans / "b.nii.gz", 400)
    with pytest.raises(SetupError, match=r"b\.nii\.gz"):
        imported(scans)
    assert files(tmp_path / "site") == before
    assert len(steward.store.open("d").fields["scans"]) == 1


def test_differing_shapes_are_refused_or_fitted_on_request(imported, scans):
    save_nifti(scans / "a.nii", RAS)
    save_nifti(scans / "b.nii", RAS[:2, :, :1])
    with pytest.raises(SetupError, match=r"b\.nii has shape 2,5,1.*--shape"):
        imported(scans)
    expected = np.full((2, 1, 2, 5, 3), -9)
    expected[0, 0] = RAS[1:3, :, 1:4]
    expected[1, 0, :, :, 1:2] = RAS[:2, :, :1]
    fitted = imported(scans, size=(2, 5, 3), pad_values={"scans": -9})["scans"]
    assert np.array_equal(fitted, expected)


def test_scans_masks_and_labels_line_up_by_name(imported, scans, tmp_path):
    for number in (10, 9, 1):
        save_nifti(scans / f"{number}.nii.gz", RAS + number)
        save_nifti(tmp_path / "masks" / f"{number}.nii", RAS * 0 + number)
    (tmp_path / "l.csv").write_text("id,label\n9,9\n1,1\n77,0\n10,10\n")
    paths = (scans, ("masks", tmp_path / "masks"))
    fields = imported(*paths, labels=Labels(tmp_path / "l.csv"), dtypes={"masks": "uint8"})
    assert fields["masks"].dtype == torch.uint8
    assert all(each.reshape(3, -1)[:, 0].tolist() == [1, 10, 9] for each in fields.values())
    save_nifti(tmp_path / "masks/9.nii", RAS[1:])
    with pytest.raises(SetupError, match="would not line up"):
        imported(*paths, size=(2, 2, 2))
    (tmp_path / "masks/9.nii").rename(tmp_path / "masks/8.nii")
    with pytest.raises(SetupError, match="no partner named '9'"):
        imported(*paths)


def test_a_ct_series_is_in_hounsfield_units_and_runs_feet_to_head(imported, scans, tmp_path):
    shutil.copytree(CT_SERIES, scans / "patient/study")
    (scans / "patient/.DS_Store").write_text("x")
    # Its file names and instance numbers both run from head to feet.
    slices = [pydicom.dcmread(path) for path in sorted(CT_SERIES.iterdir(), reverse=True)]
    expected = np.stack([each.pixel_array[::-1, ::-1].T - 1024.0 for each in slices], axis=-1)
    assert np.array_equal(imported(scans)["scans"], expected[None, None])
    assert np.array_equal(imported(CT_SERIES)["scans"], expected[None, None])
    for text in (str(slices[0].PatientName), slices[0].PatientID, slices[0].SeriesInstanceUID):
        assert not any(text.encode() in path.read_bytes() for path in files(tmp_path / "site"))


def write_series(folder, along_row, along_column, step):
    """Cut `RAS` into slices as a scanner would, each with a scale of its own."""
    folder.mkdir()
    directions = np.array([step, along_column, along_row]) * [-1, -1, 1]
    counts = np.abs(directions) @ RAS.shape
    corner = np.where(directions.sum(0) < 0, np.subtract(RAS.shape, 1), 0)
    voxels = corner + np.moveaxis(np.indices(counts), 0, -1) @ directions
    for index, plane in enumerate(voxels):
        dataset = pydicom.dcmread(DICOM / "CT_small.dcm")
        dataset.Rows, dataset.Columns = plane.shape[:2]
        dataset.RescaleSlope, dataset.RescaleIntercept = 0.5, -index
        dataset.PixelData = ((RAS[*np.moveaxis(plane, -1, 0)] + index) * 2).tobytes()
        dataset.ImageOrientationPatient = [*along_row, *along_column]
        dataset.ImagePositionPatient = (plane[0, 0] * [-1, -1, 1]).tolist()
        dataset.save_as(folder / f"{index * 7 % 11}.dcm")


def test_axial_coronal_and_sagittal_series_give_one_volume(imported, scans):
    write_series(scans / "axial", (1, 0, 0), (0, 1, 0), (0, 0, -1))
    write_series(scans / "prone", (-1, 0, 0), (0, -1, 0), (0, 0, 1))
    write_series(scans / "coronal", (1, 0, 0), (0, 0, -1), (0, 1, 0))
    write_series(scans / "sagittal", (0, 1, 0), (0, 0, -1), (1, 0, 0))
    assert np.array_equal(imported(scans)["scans"], np.broadcast_to(RAS, (4, 1, *RAS.shape)))


@pytest.mark.parametrize(
    "sample",
    ["MR_small.dcm", "MR_small_bigendian.dcm", "MR_small_implicit.dcm", "MR_small_RLE.dcm"],
)
def test_transfer_syntaxes_agree(imported, scans, sample):
    shutil.copy(DICOM / sample, scans)
    expected = pydicom.dcmread(DICOM / "MR_small.dcm").pixel_array[::-1, ::-1].T
    assert np.array_equal(imported(scans)["scans"][0, 0, :, :, 0], expected)


def test_an_enhanced_file_s_frames_have_their_own_places_and_scales(imported, scans):
    with gzip.open(NIFTI / "../../nicom/tests/data/philips_mprage.dcm.gz") as file:
        dataset = pydicom.dcmread(file)
    frames = dataset.PerFrameFunctionalGroupsSequence = dataset.PerFrameFunctionalGroupsSequence[:3]
    dataset.NumberOfFrames, dataset.Rows, dataset.Columns = 3, 4, 5
    dataset.PixelData = np.ones((3, 4, 5), np.uint16).tobytes()
    for slope, frame in enumerate(frames, 2):
        frame.PixelValueTransformationSequence[0].RescaleSlope = slope
    dataset.save_as(scans / "head.dcm")
    leftward = [frame.PlanePositionSequence[0].ImagePositionPatient[0] for frame in frames]
    volume = imported(scans)["scans"][0, 0]
    assert volume.shape == (3, 5, 4)
    assert volume[:, 0, 0].tolist() == (np.argsort(leftward)[::-1] + 2).tolist()


def test_an_inverted_radiograph_is_flat_and_bright_is_high(imported):
    folder = DICOM / "dicomdirtests/77654033/CR1"
    dataset = pydicom.dcmread(folder / "6154")
    assert (dataset.PhotometricInterpretation, dataset.BitsStored) == ("MONOCHROME1", 12)
    expected = (4095 - dataset.pixel_array) * 0.684 + 200
    np.testing.assert_allclose(imported(folder)["scans"][0, 0], expected, rtol=1e-6)


@pytest.mark.parametrize("sample", ["examples_rgb_color.dcm", "examples_palette.dcm"])
def test_colours_become_channels(imported, scans, sample):
    dataset = pydicom.dcmread(shutil.copy(DICOM / sample, scans))
    expected = dataset.pixel_array
    if expected.ndim == 2:
        expected = pydicom.pixels.apply_color_lut(expected, dataset) // 256
    assert np.array_equal(imported(scans)["scans"][0].permute(1, 2, 0), expected)


@pytest.mark.parametrize(
    ("sample", "problem"),
    [
        ("dicomdirtests/77654033/CT2", "17106.*missing slices"),
        ("dicomdirtests/98892001/CT2N", "differ in orientation"),
        ("dicomdirtests/98892003/MR1", "different series"),
        ("MR_truncated.dcm", "cannot read .*MR_truncated"),
        ("rtplan.dcm", "not a scan"),
        ("rtdose.dcm", "not a scan"),
        ("crayons.icc", "not DICOM, NIfTI"),
    ],
)
def test_what_is_not_one_volume_is_refused(imported, scans, sample, problem):
    copy = shutil.copytree if (DICOM / sample).is_dir() else shutil.copy
    copy(DICOM / sample, scans / Path(sample).name)
    with pytest.raises(SetupError, match=problem):
        imported(scans)


def test_a_duplicated_slice_is_refused(imported, scans):
    shutil.copytree(CT_SERIES, scans / "a")
    shutil.copy(scans / "a/2693", scans / "a/2693 copy")
    with pytest.raises(SetupError, match="one position"):
        imported(scans)
