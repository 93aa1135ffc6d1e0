"""Which of a folder's files make one record."""

import json

import pydicom
import pytest

from farpoint.errors import SetupError
from farpoint.importers.options import Labels
from tests.importers.exports import (
    PIXELS,
    VOLUME,
    corners,
    item,
    write_dicom,
    write_nifti,
    write_series,
)


def write_volumes(folder, names):
    """Each is filled with its place in the list."""
    for value, name in enumerate(names.split()):
        write_nifti(folder / f"{name}.nii.gz", VOLUME * 0 + value)


def write_study(folder, value, description, depths=(0, 1, 2), **tags):
    tags = {"SeriesInstanceUID": f"1.{value}", "SeriesDescription": description} | tags
    write_series(folder, depths, PIXELS * 0 + value, **tags)


@pytest.mark.parametrize(
    ("names", "scans_expected", "masks_expected", "channels"),
    [
        ("b/imaging b/segmentation a/imaging a/segmentation", [[2], [0]], [[3], [1]], None),
        ("a/a_t2 a/a_seg a/a_flair a/a_t1ce", [[2, 3, 0]], [[1]], ("FLAIR", "T1c", "T2")),
        ("sub-1/anat/sub-1_T2w sub-1/anat/sub-1_T1w derivatives/x", [[1, 0]], None, ("T1", "T2")),
        ("p1 p1_mask p2_mask p2", [[0], [3]], [[1], [2]], None),
        ("volume-0 segmentation-0 volume-1 segmentation-1", [[0], [2]], [[1], [3]], None),
        ("p1_t1 p1_t2 p2_t1 p2_t2", [[0, 1], [2, 3]], None, ("T1", "T2")),
        ("p_0000 p_0001 p_0002", [[0], [1], [2]], None, None),
        ("ill_0000 ill_0091 well_0000", [[0], [1], [2]], None, None),
    ],
)
def test_usual_layouts(imported, described, scans, names, scans_expected, masks_expected, channels):
    write_volumes(scans, names)
    (scans / "CHANGES").write_text("1.0")
    fields = {name: corners(values) for name, values in imported(scans).items()}
    assert (fields["scans"], fields.get("masks")) == (scans_expected, masks_expected)
    assert described().channels == channels


@pytest.mark.parametrize(
    ("names", "problem"),
    [
        ("a/ct a/tumour", "2 different series or files.*--match"),
        ("sub-1/ses-1/sub-1_ses-1_T1w sub-1/ses-2/sub-1_ses-2_T1w", "--each-scan"),
        ("sub-1/sub-1_T1w sub-2/sub-2_T2w", "not records of one kind"),
        ("sub-1_run-1_T1w sub-1_run-2_T1w", "--each-scan"),
        ("a/t1 a/t2 b/t1", "not records of one kind"),
        ("a/imaging a/segmentation b/imaging", "no partner named 'b'"),
        ("a/imaging a/segmentation b/segmentation", "no partner named 'b'"),
        ("a_0000 a_0001 b_0000 b_0001", "nnU-Net's channel numbers"),
    ],
)
def test_a_doubtful_layout_is_refused(imported, scans, names, problem):
    write_volumes(scans, names)
    with pytest.raises(SetupError, match=problem):
        imported(scans)


def test_patterns_pick_fields_and_order_channels(imported, scans):
    write_volumes(scans, "a_0000 a_0001 a_tumour b_0000 b_0001 b_tumour")
    patterns = {"scans": ["*_0001*", "*_0000*"], "masks": ["*_TUMOUR.nii.gz"]}
    fields = imported(scans, ("masks", scans), patterns=patterns)
    assert (corners(fields["scans"]), corners(fields["masks"])) == ([[1, 0], [4, 3]], [[2], [5]])


def test_nnunet_with_its_names_for_channels_and_classes(imported, described, scans):
    write_volumes(scans / "imagesTr", "c_1_0001 c_1_0000 c_2_0000 c_2_0001")
    write_volumes(scans / "labelsTr", "c_2 c_1")
    write_volumes(scans / "imagesTs", "c_3_0000 c_3_0001")
    stated = {"channel_names": {"1": "ADC", "0": "t2w"}, "labels": {"gland": 1, "background": 0}}
    (scans / "dataset.json").write_text(json.dumps(stated))
    for paths in ([scans], [scans / "imagesTr", ("masks", scans / "labelsTr")]):
        fields = imported(*paths)
        assert (corners(fields["scans"]), corners(fields["masks"])) == (
            [[1, 0], [2, 3]],
            [[1], [0]],
        )
        assert described().channels == ("T2", "ADC")
        assert described("masks").classes == ("background", "gland")
    swapped = imported(scans, classes={"masks": ["gland:prostate", "background:none"]})
    assert (corners(swapped["masks"]), described("masks").classes) == (
        [[0], [1]],
        ("prostate", "none"),
    )
    (scans / "imagesTr/c_2_0001.nii.gz").unlink()
    with pytest.raises(SetupError, match="add what is missing"):
        imported(scans)


@pytest.mark.parametrize(
    ("labels", "classes"),
    [
        ({"0": "none", "2": "edema"}, ("none", "unused 1", "edema")),
        ({"none": 0.0, "edema": "1"}, ("none", "edema")),
        ({"none": 0, "whole": [1, 2]}, None),
        ({"none": 0, "edema": 0}, SetupError),
        ({"none": 0, "edema": None}, SetupError),
    ],
)
def test_the_labels_of_dataset_json(imported, described, scans, labels, classes):
    write_volumes(scans / "imagesTr", "c")
    write_volumes(scans / "labelsTr", "c")
    (scans / "dataset.json").write_text(json.dumps({"labels": labels}))
    if classes is SetupError:
        with pytest.raises(SetupError, match=r"dataset\.json"):
            imported(scans)
    else:
        imported(scans)
        assert described("masks").classes == classes


def test_a_pacs_export_without_its_reports_localisers_and_screenshots(imported, scans):
    write_study(scans / "p/st/2", 7, "Chest")
    write_study(scans / "p/st/1", 1, "Scout", [0], ImageType=["ORIGINAL", "PRIMARY", "LOCALIZER"])
    screenshot = pydicom.uid.SecondaryCaptureImageStorage
    write_dicom(scans / "p/st/999/dose", SOPClassUID=screenshot, SeriesInstanceUID="1.999")
    report = item(SOPClassUID=pydicom.uid.XRayRadiationDoseSRStorage, SOPInstanceUID="1.3")
    report.save_as(scans / "p/st/report", implicit_vr=True, enforce_file_format=True)
    assert corners(imported(scans)["scans"]) == [[7]]


def test_a_patient_s_series_are_picked_by_description_or_folder(imported, scans):
    for number, patient in enumerate("ab"):
        write_study(scans / patient / "st/se1", 10 + number, "Lung 1mm")
        write_study(scans / patient / "st/se2", 20 + number, "Soft 5mm", (0, 5, 10))
    with pytest.raises(SetupError, match=r"'Lung 1mm' in a/st/se1.*--match"):
        imported(scans)
    assert corners(imported(scans, each_scan=True)["scans"]) == [[10], [20], [11], [21]]
    write_study(scans / "a/st/broken", 30, "Gaps", (0, 1, 9))
    assert corners(imported(scans, patterns={"scans": ["soft*"]})["scans"]) == [[20], [21]]
    assert corners(imported(scans, patterns={"scans": ["se1"]})["scans"]) == [[10], [11]]
    with pytest.raises(SetupError, match=r"2 scans of 'a'.*must pick one"):
        imported(scans, patterns={"scans": ["*mm"]})


def test_series_on_one_grid_are_channels_if_every_patient_has_the_same(imported, described, scans):
    for patient, folders in (("a", "12"), ("b", "21")):
        write_study(scans / patient / folders[0], 1, "in phase")
        write_study(scans / patient / folders[1], 2, "out of phase")
    assert corners(imported(scans)["scans"]) == [[1, 2], [1, 2]]
    assert len(set(described().channels)) == 2
    write_study(scans / "b/1", 2, "water")
    with pytest.raises(SetupError, match="not records of one kind"):
        imported(scans)


def test_a_study_s_loose_series_are_not_taken_for_patients(imported, scans):
    for number, patient in enumerate("ab"):
        write_study(scans, 10 + number, "T1", prefix=f"{patient}1", PatientID=patient)
        write_study(scans, 20 + number, "T2", (0, 2, 4), prefix=f"{patient}2", PatientID=patient)
    with pytest.raises(SetupError, match=r"'a' in .* has 2 different series"):
        imported(scans)
    assert corners(imported(scans, patterns={"scans": ["t2"]})["scans"]) == [[20], [21]]
    both = imported(scans, patterns={"scans": ["t2", "t1"]}, spacing=(1, 1, 2))
    assert both["scans"][:, :, 0, 0, 0].tolist() == [[20, 10], [21, 11]]


def test_a_scanned_film_beside_radiographs_is_a_record(imported, scans):
    write_dicom(scans / "a", Modality="DX")
    write_dicom(scans / "b", Modality="DX", SOPClassUID=pydicom.uid.SecondaryCaptureImageStorage)
    assert len(imported(scans)["scans"]) == 2


def test_a_folder_s_name_does_not_make_its_scans_masks(imported, tmp_path):
    write_volumes(tmp_path / "labels", "a/imaging a/segmentation")
    assert corners(imported(("scans", tmp_path / "labels"))["scans"]) == [[0]]


@pytest.mark.parametrize("tag", ["PatientID", "StudyInstanceUID"])
def test_one_series_uid_does_not_join_patients(imported, scans, tag):
    for number in range(3):
        write_series(
            scans / "all", [5 * number], PIXELS * 0 + number, str(number), **{tag: str(number)}
        )
    assert corners(imported(scans / "all")["scans"]) == [[0], [1], [2]]
    with pytest.raises(SetupError, match=r"several patients|3 different series"):
        imported(scans)


@pytest.fixture
def labelled(imported, scans, tmp_path):
    def run(*ids, **options):
        rows = [f"{name},{number}" for number, name in enumerate(ids)]
        (tmp_path / "l.csv").write_text("\n".join(["id,label", *rows]))
        return imported(scans, labels=Labels(tmp_path / "l.csv"), **options)["labels"].tolist()

    return run


@pytest.mark.parametrize(
    "ids", [("2.0", "1.0"), ("scans/2.nii.gz", "./1.nii.gz"), (r"C:\x\scans\2", "/y/scans/1.nii")]
)
def test_ids_as_programs_write_them(labelled, scans, ids):
    write_volumes(scans, "1 2")
    assert labelled(*ids) == [1, 0]


def test_a_path_into_another_folder_names_another_scan(labelled, scans):
    write_volumes(scans, "1 2")
    with pytest.raises(SetupError, match="no row for '2'"):
        labelled("scans/1.nii.gz", "test/2.nii.gz")


def test_labels_by_file_patient_or_path_but_never_a_mixture(labelled, scans):
    write_volumes(scans, "0/a 0/b 1/c")
    assert labelled("c", "b", "a", each_scan=True) == [2, 1, 0]
    assert labelled("1", "0", each_scan=True) == [1, 1, 0]
    assert labelled("1/c.nii.gz", "scans/0/a", "0/b", each_scan=True) == [1, 2, 0]
    with pytest.raises(SetupError, match="no row for '1/c'"):
        labelled("a", "b", "1", "0", each_scan=True)


def test_labels_by_the_patient_id_in_the_header(labelled, scans):
    write_series(scans / "PA0", PatientID="X7")
    write_series(scans / "PA1", PatientID="X3")
    assert labelled("X3", "X7") == [1, 0]
    write_series(scans / "PA1", PatientID="X7")
    with pytest.raises(SetupError, match="no row for 'PA0'"):
        labelled("X3", "X7")
