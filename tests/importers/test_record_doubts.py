"""Each record has its own scans, under their own names, and none is left out."""

import json

import numpy as np
import pytest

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


def write_all(folder, *names):
    """The first file holds 1, the second 2, and so on."""
    for value, name in enumerate(names, 1):
        write_nifti(folder / f"{name}.nii", VOLUME * 0 + value)


def write_described(folder, *descriptions, patient="p", study="1.5", **tags):
    for value, text in enumerate(descriptions, 1):
        own = {"SeriesDescription": text, "SeriesNumber": value, "StudyInstanceUID": study}
        own |= {"PatientID": patient, "Modality": "MR", **tags}
        write_series(folder, pixels=PIXELS * 0 + value, prefix=f"{patient}{study}-{value}-", **own)


def scans_options(patterns="", channels=""):
    given = {"patterns": patterns.split(), "channels": channels.split()}
    return {key: {"scans": each} for key, each in given.items() if each}


@pytest.mark.parametrize(
    ("patterns", "channels"),
    [
        ("", "T1 FLAIR"),
        ("", "first second"),
        ("*flair* *t1*", "T1 FLAIR"),
        ("*t1*", "FLAIR"),
        ("*t1* *flair*", "T1 T2"),
    ],
)
def test_stated_names_never_override_the_files(imported, scans, patterns, channels):
    write_all(scans, "p/p_t1", "p/p_flair")
    with pytest.raises(SetupError, match="--channels"):
        imported(scans, **scans_options(patterns, channels))


@pytest.mark.parametrize(
    ("patterns", "channels", "values"),
    [("", "flair T1w", [2, 1]), ("*t1* *flair*", "T1 FLAIR", [1, 2]), ("*t1*", "anatomy", [1])],
)
def test_stated_names_that_fit_are_kept(imported, scans, patterns, channels, values):
    write_all(scans, "p/p_t1", "p/p_t2_flair" if patterns else "p/p_flair")
    assert corners(imported(scans, **scans_options(patterns, channels))["scans"]) == [values]


def test_stated_names_never_override_series_or_modalities(imported, scans, tmp_path):
    write_described(scans / "p", "Ax T1", "Ax FLAIR")
    with pytest.raises(SetupError, match="--channels"):
        imported(scans, **scans_options(channels="T1 FLAIR"))
    write_series(tmp_path / "both/p/a")
    write_series(tmp_path / "both/p/b", Modality="PT", SeriesNumber=2)
    with pytest.raises(SetupError, match="--channels"):
        imported(tmp_path / "both", **scans_options("a b", "PET CT"))


@pytest.mark.parametrize("patterns", ["", "*_0000* *_0001*"])
def test_stated_names_never_override_dataset_json(imported, tmp_path, patterns):
    write_all(tmp_path / "imagesTr", "a_0000", "a_0001", "b_0000", "b_0001")
    (tmp_path / "dataset.json").write_text(json.dumps({"channel_names": {0: "FLAIR", 1: "T1"}}))
    with pytest.raises(SetupError, match="--channels"):
        imported(tmp_path / "imagesTr", **scans_options(patterns, "T1 FLAIR"))
    found = imported(tmp_path / "imagesTr", **scans_options(patterns, "FLAIR T1"))
    assert corners(found["scans"]) == [[1, 2], [3, 4]]


@pytest.mark.parametrize(
    ("names", "pattern"),
    [
        ("a_t1 a_flair b_T1w b_flair", "*_t1.nii"),
        ("a_lung b_thorax", "*lung*"),
        ("t1_a T1w_b", "t1_*"),
        ("a_t1 b_t1", "a*"),
    ],
)
def test_a_loose_record_with_no_match_is_refused(imported, scans, names, pattern):
    write_all(scans, *names.split())
    with pytest.raises(SetupError, match="--match picks no scan"):
        imported(scans, **scans_options(pattern))


@pytest.mark.parametrize(
    ("names", "pattern"),
    [
        ("a_t1 a_flair b_t1 b_seg", "*_t1.nii"),
        ("a_lung a_bone b_lung", "*lung*"),
        ("t1_a flair_a t1_b", "t1_*"),
        ("volume-1 segmentation-1 volume-2", "volume*"),
        ("a/liver_ct a/liver_mask b/liver_ct", "*liver*"),
    ],
)
def test_a_record_s_other_files_need_no_match(imported, scans, names, pattern):
    write_all(scans, *names.split())
    assert corners(imported(scans, **scans_options(pattern))["scans"]) == [[1], [3]]


@pytest.mark.parametrize("patients", ["ABC", "AAA", ("", "", "")])
def test_a_loose_study_with_no_match_is_refused(imported, scans, patients):
    for at, text in enumerate(("Lung", "Thorax", "Lung")):
        write_described(scans, text, patient=patients[at], study=f"1.{at}")
    with pytest.raises(SetupError, match=r"nothing of the .*1\.1-1-0\.dcm matches"):
        imported(scans, **scans_options("*lung*"))


def test_one_series_never_fills_two_channels(imported, scans):
    write_described(scans / "p", "Ax T1 FLAIR")
    with pytest.raises(SetupError, match="a scan of its own"):
        imported(scans, **scans_options("*t1* *flair*"))


@pytest.mark.parametrize("has_volume", [True, False])
def test_a_pattern_never_takes_a_localiser_for_the_scan(imported, scans, has_volume):
    write_described(scans / "a", "Lung", patient="a")
    if has_volume:
        write_described(scans / "b", "Thorax", patient="b")
    kind = {"ImageType": ["ORIGINAL", "PRIMARY", "LOCALIZER"], "SeriesInstanceUID": "1.7"}
    write_described(scans / "b/top", "Topogram lung", patient="b", **kind)
    with pytest.raises(SetupError, match=r"nothing in .*b matches|is a localiser"):
        imported(scans, **scans_options("*lung*"))


def test_folders_and_slices_named_like_companions_are_read(imported, scans, tmp_path):
    write_all(scans, "1.AB/ct", "2.MD/ct")
    assert corners(imported(scans)["scans"]) == [[1], [2]]
    write_series(tmp_path / "ct/p")
    (tmp_path / "ct/p/2.dcm").rename(tmp_path / "ct/p/2.md")
    assert imported(tmp_path / "ct")["scans"].shape == (1, 1, 5, 4, 3)


@pytest.mark.parametrize(
    ("scan", "mask"),
    [
        ("sub-1/ses-1/sub-1_ses-1_T1w", "sub-1/ses-2/sub-1_ses-2_mask"),
        ("sub-1_ses-1_T1w", "sub-1_ses-2_mask"),
        ("sub-1/sub-1_run-1_T1w", "sub-1/sub-1_run-2_mask"),
        ("p/2019-01-05/ct", "p/2021-03-09/mask"),
        ("p/baseline/ct", "p/follow-up/mask"),
        ("p/v1/ct", "p/v2/mask"),
        ("p/v1_ct", "p/v2_mask"),
        ("p1/p1_image", "p1/p2_mask"),
    ],
)
def test_a_mask_of_another_visit_or_patient_is_refused(imported, tmp_path, scan, mask):
    write_all(tmp_path, f"s/{scan}", f"m/{mask}")
    with pytest.raises(SetupError, match=r"visit|named after"):
        imported(("scans", tmp_path / "s"), ("masks", tmp_path / "m"))


def test_visits_that_agree_or_are_asked_for_are_read(imported, scans):
    write_all(scans, "p/ses-1/t1", "p/ses-2/t1", "p/ses-2/mask")
    patterns = {"scans": ["*ses-1*", "*ses-2*"], "masks": ["mask*"]}
    found = imported(("scans", scans), ("masks", scans), patterns=patterns)
    assert (corners(found["scans"]), corners(found["masks"])) == ([[1, 2]], [[3]])


def test_fields_of_two_patients_or_studies_are_refused(imported, tmp_path):
    paths = ("t1", tmp_path / "t1"), ("t2", tmp_path / "t2")
    write_series(tmp_path / "t1/1", PatientID="A", StudyInstanceUID="1.5", FrameOfReferenceUID="2")
    write_series(tmp_path / "t2/1", PatientID="B", StudyInstanceUID="1.5", FrameOfReferenceUID="2")
    with pytest.raises(SetupError, match="patient ID"):
        imported(*paths)
    write_series(tmp_path / "t2/1", PatientID="A", StudyInstanceUID="1.6", FrameOfReferenceUID="1")
    with pytest.raises(SetupError, match="their study"):
        imported(*paths)
    assert list(imported(*paths, own_grids=["t2"])) == ["t1", "t2"]
    write_series(tmp_path / "t2/1", PatientID="A", StudyInstanceUID="1.6", FrameOfReferenceUID="2")
    assert list(imported(*paths)) == ["t1", "t2"]


def test_an_array_s_file_name_never_names_a_field(imported, tmp_path):
    np.save(tmp_path / "John Smith 1970.npy", VOLUME)
    with pytest.raises(SetupError, match="scans=PATH"):
        imported(tmp_path / "John Smith 1970.npy")
    np.save(tmp_path / "x_train.npy", VOLUME)
    found = imported(("scans", tmp_path / "John Smith 1970.npy"), tmp_path / "x_train.npy")
    assert list(found) == ["scans", "x_train"]


def test_a_mammogram_may_state_its_side_for_the_series(imported, scans):
    for name, pixels, way in (("a", PIXELS, "P"), ("b", PIXELS[:, ::-1], "A")):
        tags = {"Laterality": "R", "PatientOrientation": [way, "FL"], "PatientID": name}
        write_dicom(scans / f"{name}.dcm", pixels.copy(), Modality="MG", **tags)
    one, other = imported(scans)["scans"].tolist()
    assert one == other


def test_nnunet_names_each_colour_of_a_picture(imported, tmp_path):
    for case in "ab":
        write_picture(tmp_path / f"D/imagesTr/{case}_0000.png", np.ones((4, 4, 3), np.uint8))
    (tmp_path / "D/dataset.json").write_text(json.dumps({"channel_names": dict(enumerate("RGB"))}))
    assert imported(tmp_path / "D")["scans"].shape == (2, 3, 4, 4)
