"""Time points keep their order, a mask its place and its classes, and a picture its channels."""

import numpy as np
import pydicom
import pytest
from PIL import Image

from farpoint.errors import SetupError
from tests.importers.exports import (
    PIXELS,
    VOLUME,
    corners,
    write_dicom,
    write_nifti,
    write_picture,
    write_series,
)

SPOT = np.eye(1, 16, 1, dtype=np.uint16).reshape(4, 4)


def write_gated(folder, delays, seconds):
    """Image n holds n. `delays` has its trigger time in each of two slices."""
    for at, (own, second) in enumerate(zip(delays, seconds, strict=True)):
        tags = {"Modality": "MR", "AcquisitionTime": second and f"1200{second:02}"}
        changes = {index: {"TriggerTime": each} for index, each in enumerate(own)}
        write_series(folder / "p", (0, 1), PIXELS * 0 + at, f"{9 - at}-", changes, **tags)


@pytest.mark.parametrize(
    ("delays", "seconds"),
    [
        ([(102.5, 200), (100, 202.5), (105, 197.5)], (1, 2, 3)),
        ([(0, 0), (40, 42), (80, 84)], (1, 1, 1)),
        ([(0, 0), (40, 42), (80, 84)], (1, 2, 3)),
        ([(0, 0), (40, 42), (80, 84)], (None, None, None)),
    ],
)
def test_heartbeats_and_phases_of_one_are_in_order(imported, scans, delays, seconds):
    write_gated(scans, delays, seconds)
    assert imported(scans)["scans"][0, :, 0, 0].tolist() == [[0, 0], [1, 1], [2, 2]]


@pytest.mark.parametrize(
    ("delays", "seconds", "problem"),
    [
        ([(0, 0), (400, 400), (10, 10)], (1, 2, 3), "trigger times.*acquisition times"),
        ([(102.5, 200), (100, 202.5)], (None, None), "one position"),
    ],
)
def test_gated_images_whose_order_is_in_doubt_are_refused(
    imported, scans, delays, seconds, problem
):
    write_gated(scans, delays, seconds)
    with pytest.raises(SetupError, match=problem):
        imported(scans)


def write_phases(folder, step_ms, tags_of):
    """Image n holds n, and has the nth trigger time."""
    for at in range(4):
        changes = {index: tags_of(at, index) for index in range(2)}
        tags = {"Modality": "MR", "TriggerTime": step_ms * at}
        write_series(folder / "p", (0, 1), PIXELS * 0 + at, f"{9 - at}-", changes, **tags)


@pytest.mark.parametrize(
    ("step_ms", "tags_of"),
    [
        (5, lambda at, index: {"AcquisitionTime": f"1200{index}0.{(at + index) % 4 * 2}"}),
        (200, lambda at, index: {"AcquisitionTime": f"1200{index}0.{(at + index) % 4 * 2}"}),
        (5, lambda at, index: {"AcquisitionTime": f"1200{index}0"}),
        (7, lambda at, index: {"InstanceNumber": 1 + 2 * at + index}),
        (200, lambda at, index: {"InstanceNumber": 9 - 2 * at - index}),
    ],
)
def test_phases_of_one_beat_go_by_their_trigger_times(imported, scans, step_ms, tags_of):
    write_phases(scans, step_ms, tags_of)
    assert imported(scans)["scans"][0, :, 0, 0].tolist() == [[at, at] for at in range(4)]


@pytest.mark.parametrize(
    ("steps_ms", "image_s"), [((5, 5), 0.4), ((4.8, 4.95), 0.2), ((4, 4.9), 0.2)]
)
def test_fine_phases_are_never_shuffled_by_the_clock(imported, scans, steps_ms, image_s):
    def tags_of(at, index):
        time = f"1200{10 * index + (at + index) % 4 * image_s:04.1f}"
        return {"TriggerTime": round(steps_ms[index] * at, 2), "AcquisitionTime": time}

    write_phases(scans, 0, tags_of)
    with pytest.raises(SetupError, match=r"trigger times.*acquisition times"):
        imported(scans)


@pytest.mark.parametrize(("step_ms", "time"), [(7, None), (7, "120000"), (2, "120000")])
def test_without_a_running_clock_the_images_numbers_show_jitter(imported, scans, step_ms, time):
    def tags_of(at, index):
        return {"InstanceNumber": (3 * at + index) % 4 * 2 + index, "AcquisitionTime": time}

    write_phases(scans, step_ms, tags_of)
    with pytest.raises(SetupError, match=r"trigger times.*numbers"):
        imported(scans)


def test_fine_phases_need_no_clock(imported, scans):
    write_phases(scans, 1, lambda at, index: {"InstanceNumber": 1 + 2 * at + index})
    assert imported(scans)["scans"][0, :, 0, 0].tolist() == [[at, at] for at in range(4)]


def write_gradients(folder, jitter_ms):
    def tags_of(at, index):
        return {
            "TriggerTime": 300 + jitter_ms * ((at + index) % 2),
            "AcquisitionTime": f"1200{at}{index}",
            "DiffusionGradientOrientation": [at / 10, 0.0, 1.0],
        }

    write_phases(folder, 0, tags_of)


@pytest.mark.parametrize("jitter_ms", [2.5, 22])
def test_jitter_never_mixes_gradients_in_a_volume(imported, scans, jitter_ms):
    write_gradients(scans, jitter_ms)
    with pytest.raises(SetupError, match="gradients"):
        imported(scans)


def write_view(path, modality, orientation, side="L"):
    tags = {"PatientOrientation": [*orientation], "ImageLaterality": side}
    kind = pydicom.uid.SecondaryCaptureImageStorage
    write_dicom(path / "p.dcm", SPOT, Modality=modality, SOPClassUID=kind, **tags)


@pytest.mark.parametrize("modality", ["OT", "MG"])
@pytest.mark.parametrize("view", ["AF L", "PF L", "PF R", "PL R", "AR L", "AL L"])
def test_a_dicom_mask_lies_as_its_mammogram_does(imported, tmp_path, view, modality):
    write_view(tmp_path / "a", "MG", *view.split())
    write_view(tmp_path / "b", modality, *view.split())
    found = imported(("scans", tmp_path / "a"), ("masks", tmp_path / "b"))
    assert found["masks"].tolist() == found["scans"].tolist()


@pytest.mark.parametrize(("modality", "view"), [("MG", "PF R"), ("OT", "AR L")])
def test_a_mask_of_another_view_is_refused(imported, tmp_path, modality, view):
    write_view(tmp_path / "a", "MG", "AF")
    write_view(tmp_path / "b", modality, *view.split())
    with pytest.raises(SetupError, match="view"):
        imported(("scans", tmp_path / "a"), ("masks", tmp_path / "b"))


def test_a_mask_is_not_turned_away_from_a_picture_that_states_no_orientation(imported, tmp_path):
    fields = ("scans", tmp_path / "a"), ("masks", tmp_path / "b")
    write_picture(tmp_path / "a/p.png", SPOT)
    write_view(tmp_path / "b", "OT", "LF")
    assert imported(*fields)["masks"].tolist() == [[SPOT.tolist()]]
    write_view(tmp_path / "b", "OT", "RF")
    with pytest.raises(SetupError, match="as it is stored or"):
        imported(*fields)


@pytest.mark.parametrize(("dtype", "value"), [(None, 614454277), ("float16", 2049)])
def test_a_mask_s_classes_are_never_rounded(imported, scans, dtype, value):
    write_nifti(scans / "p.nii", VOLUME.astype(np.int32) * 0 + value)
    with pytest.raises(SetupError, match=r"round.*--dtype masks=int"):
        imported(("masks", scans), dtypes={"masks": dtype} if dtype else {})
    assert corners(imported(("masks", scans), dtypes={"masks": "int32"})["masks"]) == [[value]]


def test_a_tiff_s_further_bands_are_never_dropped(imported, scans):
    Image.new("RGBA", (4, 4), (1, 2, 3, 255)).save(scans / "p.tif")
    assert corners(imported(scans)["scans"]) == [[1, 2, 3]]
    Image.new("RGBX", (4, 4), (1, 2, 3, 4)).save(scans / "p.tif")
    with pytest.raises(SetupError, match="4 values a pixel"):
        imported(scans)
