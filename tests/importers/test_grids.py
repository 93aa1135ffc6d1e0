"""Parts that disagree on where their voxels lie, and resampling."""

import nibabel
import numpy as np
import pytest
from scipy import ndimage
from scipy.spatial.transform import Rotation

from farpoint.errors import SetupError
from tests.importers.exports import (
    PIXELS,
    VOLUME,
    placed_at,
    write_dicom,
    write_nifti,
    write_series,
)

HERE = placed_at(origin=(-3, 20, 7))


def lesion(*index, shape=(8, 8, 8)):
    values = np.zeros(shape, np.float32)
    values[index] = 1
    return values


@pytest.fixture
def pair(imported, tmp_path):
    def run(scan, mask, mask_affine=HERE, name="masks", **options):
        write_nifti(tmp_path / "a/p.nii", scan, HERE)
        write_nifti(tmp_path / "b/p.nii", mask, mask_affine)
        return imported(tmp_path / "a", (name, tmp_path / "b"), **options)

    return run


@pytest.mark.parametrize(
    ("mask", "affine", "cause"),
    [
        (lesion(3, 2, 3), placed_at(origin=(0, 20, 7)), "origin"),
        (lesion(0, 2, 3, shape=(2, 4, 4)), placed_at(origin=(3, 20, 7)), "shape"),
        (
            lesion(slice(12, 14), 2, 3, shape=(16, 8, 8)),
            placed_at((0.5, 1, 1), (-3.2, 20, 7)),
            "sh",
        ),
    ],
)
def test_a_mask_on_another_grid_is_refused_or_resampled_to_its_place(pair, mask, affine, cause):
    with pytest.raises(SetupError, match=f"another grid.*{cause}.*--spacing"):
        pair(lesion(6, 2, 3), mask, affine)
    fields = pair(lesion(6, 2, 3), mask, affine, spacing=(1,))
    assert np.array_equal(fields["masks"][0, 0], lesion(6, 2, 3))
    assert np.array_equal(fields["scans"], fields["masks"])


def test_half_a_voxel_is_disagreement_and_rounding_is_not(pair):
    noisy = placed_at((1.0001, 0.9999, 1), (-3.0003, 20.05, 7))
    assert np.array_equal(
        pair(lesion(1, 2, 3), lesion(1, 2, 3), noisy)["masks"][0, 0], lesion(1, 2, 3)
    )
    with pytest.raises(SetupError, match="another grid"):
        pair(lesion(1, 2, 3), lesion(1, 2, 3), placed_at(origin=(-3.5, 20, 7)))


@pytest.mark.parametrize(
    ("affine", "problem"),
    [
        (placed_at(origin=(200, 20, 7)), "different places"),
        (placed_at(origin=(2, 20, 7)), "labelled voxels outside its scan"),
    ],
)
def test_resampling_does_not_hide_a_wrong_header(pair, affine, problem):
    with pytest.raises(SetupError, match=problem):
        pair(lesion(6, 2, 3), lesion(6, 2, 3), affine, spacing=(1,))


def test_a_mask_saved_without_its_header_is_not_resampled(imported, tmp_path):
    write_nifti(tmp_path / "a/p.nii", VOLUME, placed_at((2, 2, 2), (-1, -1, -1)))
    write_nifti(tmp_path / "b/p.nii", VOLUME)
    with pytest.raises(SetupError, match="without its scan's header"):
        imported(tmp_path / "a", ("masks", tmp_path / "b"), spacing=(2,))


def test_a_field_may_keep_a_grid_of_its_own(pair):
    with pytest.raises(SetupError, match="--own-grid side"):
        pair(lesion(0, 0, 0), VOLUME, name="side")
    assert np.array_equal(
        pair(lesion(0, 0, 0), VOLUME, name="side", own_grids=["side"])["side"][0, 0], VOLUME
    )


@pytest.mark.parametrize("name", ["masks", "tumour"])
def test_a_crop_may_not_remove_every_labelled_voxel(pair, name):
    with pytest.raises(SetupError, match=r"every labelled voxel out of .*b/p\.nii"):
        pair(lesion(4, 4, 4), lesion(0, 4, 4), name=name, size=(4, 4, 4))
    assert not pair(lesion(4, 4, 4), 0 * lesion(0, 4, 4), name=name, size=(4, 4, 4))[name].any()


def test_resampling_neither_blends_classes_nor_loses_them_all(pair):
    mask = 3 * lesion(slice(2, 6), slice(2, 6), slice(2, 6))
    assert pair(mask, mask, spacing=(0.7,))["masks"].unique().tolist() == [0, 3]
    with pytest.raises(SetupError, match="--mask tumour"):
        pair(mask, mask, name="tumour", spacing=(0.7,))
    found = pair(mask, mask, name="tumour", spacing=(0.7,), masks=["tumour"])
    assert found["tumour"].unique().tolist() == [0, 3]
    with pytest.raises(SetupError, match="lose every labelled voxel"):
        pair(mask, lesion(0, 0, 0), spacing=(4,))


@pytest.mark.parametrize("seed", range(6))
def test_resampling_agrees_with_scipy_in_any_orientation(imported, described, scans, seed):
    random = np.random.default_rng(seed)
    steps = Rotation.random(random_state=seed).as_matrix() * random.uniform(0.5, 3, 3)
    write_nifti(scans / "a.nii", random.normal(size=(9, 8, 7)), nibabel.affines.from_matvec(steps))
    spacing = tuple(random.uniform(0.6, 2, 3))
    stored = imported(scans, spacing=spacing)["scans"][0, 0]
    source = nibabel.as_closest_canonical(nibabel.load(scans / "a.nii"))
    ratios = spacing / nibabel.affines.voxel_sizes(source.affine)
    assert stored.shape == tuple(np.rint(source.shape / ratios))
    axes = [
        (np.arange(new) - (new - 1) / 2) * ratio + (old - 1) / 2
        for new, old, ratio in zip(stored.shape, source.shape, ratios, strict=True)
    ]
    places = np.meshgrid(*axes, indexing="ij")
    expected = ndimage.map_coordinates(source.get_fdata(), places, order=1, mode="nearest")
    np.testing.assert_allclose(stored, expected, atol=1e-5)
    assert (described().spacing, described().is_resampled) == (spacing, True)


def test_one_object_at_two_spacings_becomes_one_size(imported, described, scans):
    for step in (1, 2):
        x = np.arange(0, 24, step) + (step - 1) / 2
        write_nifti(
            scans / f"{step}.nii", np.tile(x[:, None, None], (1, 2, 2)), placed_at((step, 3, 3))
        )
    assert imported(scans, size=(8, 2, 2))["scans"].shape[0] == 2
    assert described().spacing is None
    fine, coarse = imported(scans, spacing=(2, 3, 3))["scans"]
    assert np.array_equal(fine, coarse)


def test_a_picture_is_resampled_by_its_rows_and_columns(imported, scans):
    write_dicom(scans / "a.dcm", Modality="DX", ImagerPixelSpacing=[0.1, 0.2])
    stored = imported(scans, spacing=(0.2,))["scans"][0, 0]
    assert np.array_equal(stored, PIXELS.reshape(2, 2, 5).mean(1))
    write_dicom(scans / "a.dcm", Modality="DX")
    with pytest.raises(SetupError, match="states no spacing"):
        imported(scans, spacing=(0.2,))


def test_a_tilted_series_is_refused_or_straightened(imported, scans):
    tilt = np.arctan(0.25)
    for index in range(5):
        pixels = np.full((12, 3), -1000, np.int16)
        pixels[3 + index, 1] = 500
        write_dicom(
            scans / f"p/{index}.dcm",
            pixels,
            PixelSpacing=[1, 1],
            ImagePositionPatient=[0, 0, round(index / np.sin(tilt), 6)],
            ImageOrientationPatient=[1, 0, 0, 0, round(np.cos(tilt), 6), round(-np.sin(tilt), 6)],
        )
    with pytest.raises(SetupError, match=r"gantry tilt.*--spacing"):
        imported(scans)
    rod = imported(scans, spacing=(1, 1, 4))["scans"][0, 0, 1]
    assert len(set(rod.argmax(0).tolist())) == 1
    np.testing.assert_allclose([rod.amax(0), rod.amin(0)], [[500] * 5, [-1000] * 5], atol=0.1)


@pytest.mark.parametrize(
    ("qform", "codes", "topic"),
    [
        (placed_at((-1, -1, 1)), (1, 2), "which way"),
        (placed_at((2, 2, 2)), (1, 2), "voxels' size"),
        (placed_at(origin=(9, 0, 0)), (1, 1), "where the scan lies"),
        (placed_at(origin=(9, 0, 0)), (1, 2), None),
        (placed_at((1.1, 1.1, 1.1)), (1, 4), None),
        (placed_at(origin=(1e-3, 0, 0)), (1, 1), None),
    ],
)
def test_nifti_forms_may_differ_only_by_a_registration(imported, scans, qform, codes, topic):
    image = nibabel.Nifti1Image(VOLUME, None)
    image.set_qform(qform, codes[0])
    image.set_sform(np.eye(4), codes[1])
    image.to_filename(scans / "a.nii")
    if topic:
        with pytest.raises(SetupError, match=topic):
            imported(scans)
    else:
        assert np.array_equal(imported(scans)["scans"][0, 0], VOLUME)


@pytest.mark.parametrize(
    ("options", "problem"),
    [
        ({"depths": np.cumsum([1] * 9 + [1.08] * 9).round(2)}, "mm apart"),
        ({"depths": [0, 0.1, 0.2, 0.4, 0.5]}, "missing slices"),
        ({"changes": {1: {"PixelSpacing": [1, 1.2]}}}, "pixel spacing"),
        ({"changes": {1: {"ImagePositionPatient": [3, 0, 1]}}}, "to the side"),
        ({"changes": {1: {"ImagePositionPatient": None}}}, "no position"),
        ({"changes": {1: {"RescaleType": "MGML"}}}, "units"),
        ({"depths": [0, 1, 2, 0, 1, 2]}, "one position"),
    ],
)
def test_slices_that_disagree_are_refused(imported, scans, options, problem):
    write_series(scans / "p", **options)
    with pytest.raises(SetupError, match=problem):
        imported(scans)


def test_rounded_positions_give_the_stated_spacing(imported, described, scans):
    depths = [round(0.625 * index, 1) for index in range(7)]
    write_series(scans / "p", depths, SliceThickness=0.625, PixelSpacing=[0.5, 0.7])
    assert imported(scans)["scans"].shape == (1, 1, 5, 4, 7)
    assert described().spacing == (0.7, 0.5, 0.625)


def test_a_nifti_mask_lines_up_with_its_dicom_series(imported, scans, tmp_path):
    write_series(scans / "p", [10, 13, 16], PixelSpacing=[0.5, 2])
    mask = np.repeat(PIXELS.T[:, :, None], 3, 2)
    write_nifti(tmp_path / "m/p.nii", mask, placed_at((-2, -0.5, 3), (0, 0, 10)))
    fields = imported(scans, ("masks", tmp_path / "m"))
    assert np.array_equal(fields["scans"], fields["masks"])
