"""New records are fitted and numbered as the dataset's, or refused."""

import numpy as np
import pytest
import torch
from msgspec.structs import replace

from farpoint.errors import SetupError
from farpoint.importers.appending import gather_more
from farpoint.importers.dataset import import_fields
from farpoint.importers.options import Labels, Sources
from tests.importers.exports import (
    VOLUME,
    corners,
    placed_at,
    write_nifti,
    write_picture,
    write_segments,
    write_series,
)


@pytest.fixture
def appended(steward):
    """The values that the new records would have."""

    def run(*paths, **options):
        old = steward.store.describe("d")
        pairs = [path if isinstance(path, tuple) else (None, path) for path in paths]
        fields = gather_more(Sources(pairs, **options), old.fields, old.descriptions)
        return {
            name: torch.cat([piece.clone().ravel().to(field.dtype) for _, piece in field.pieces()])
            for name, field in fields.items()
        }

    return run


@pytest.fixture
def table(tmp_path):
    def write(label):
        (tmp_path / "l.csv").write_text(f"id,label\na,{label}\n")
        return Labels(tmp_path / "l.csv")

    return write


def test_the_dataset_s_fitting_types_and_classes_need_not_be_repeated(
    imported, appended, scans, table
):
    write_nifti(scans / "a.nii", VOLUME, placed_at((1, 2, 3)))
    options = {"size": (3, 9, 11), "spacing": (2,), "pad_values": {"scans": -5}}
    options |= {"dtypes": {"scans": "float16"}, "classes": {"labels": ["well", "ill"]}}
    first = imported(scans, ("masks", scans), labels=table("ill"), **options)
    more = appended(("masks", scans), scans, labels=table("ILL"))
    assert list(more) == list(first)
    torch.testing.assert_close(
        more, {name: each.ravel() for name, each in first.items()}, rtol=0, atol=0
    )


@pytest.mark.parametrize(
    ("label", "options", "problem"),
    [
        ("ill", {"classes": {"labels": ["ill", "well"]}}, "in classes: it has well,ill"),
        ("dead", {}, "not among --classes"),
        ("1", {}, "not among --classes"),
        ("ill", {"size": (2, 2, 2)}, r"float32\[1, 4, 4, 4\] each"),
        ("ill", {"pad_values": {"scans": 1}}, "--pad-value"),
        ("ill", {"spacing": (2,)}, "in spacing"),
        ("ill", {"dtypes": {"scans": "float16"}}, "would be float16"),
        (None, {}, "has the fields scans, labels"),
    ],
)
def test_other_options_are_refused(imported, appended, scans, table, label, options, problem):
    write_nifti(scans / "a.nii")
    imported(scans, labels=table("ill"), size=(4, 4, 4), classes={"labels": ["well", "ill"]})
    with pytest.raises(SetupError, match=problem):
        appended(scans, labels=label and table(label), **options)


def test_scans_with_another_meaning_are_refused(imported, appended, scans, tmp_path):
    write_series(scans / "a")
    imported(scans)
    write_series(scans / "a", Modality="MR")
    with pytest.raises(SetupError, match=r"in (units|modality)"):
        appended(scans)
    write_series(scans / "a", (0, 2, 4))
    with pytest.raises(SetupError, match="give --spacing 1,1,1"):
        appended(scans)
    write_nifti(tmp_path / "new/b.nii", np.ones((5, 4, 3)))
    with pytest.raises(SetupError, match="give --units scans='HU'"):
        appended(tmp_path / "new")
    stated = {"units": {"scans": "HU"}, "modalities": {"scans": "CT"}}
    assert appended(tmp_path / "new", **stated)["scans"].sum() == 60


def test_a_mask_s_numbers_are_never_assumed(imported, appended, scans):
    write_nifti(scans / "a.nii", VOLUME * 0 + 2)
    classes = {"masks": ["0:none", "2:liver", "1:tumour"]}
    imported(("masks", scans), classes=classes)
    with pytest.raises(SetupError, match="give --classes masks="):
        appended(("masks", scans))
    assert appended(("masks", scans), classes=classes)["masks"].unique().tolist() == [1]


def test_a_dataset_that_records_no_classes_takes_only_numbers(steward, appended, table):
    steward.add_dataset("d", {"labels": torch.tensor([0, 1])})
    with pytest.raises(SetupError, match="does not record the classes"):
        appended(labels=table("ill"), classes={"labels": ["well", "ill"]})
    assert appended(labels=table(1))["labels"].tolist() == [1]


@pytest.fixture
def grown(steward):
    """Append, and give back the stored fields."""

    def run(*paths, **options):
        old = steward.store.describe("d")
        pairs = [path if isinstance(path, tuple) else (None, path) for path in paths]
        fields = gather_more(Sources(pairs, **options), old.fields, old.descriptions)
        import_fields(steward, "d", fields, append_to=old.version)
        return steward.store.open("d").fields

    return run


def forget_facts(steward):
    """As a dataset is that was imported before they were kept."""
    fields = {name: each.clone() for name, each in steward.store.open("d").fields.items()}
    known = steward.store.describe("d").descriptions
    bare = {name: replace(each, facts=()) for name, each in known.items()}
    steward.add_dataset("d", fields, overwrite=True, descriptions=bare)


@pytest.mark.parametrize("has_facts", [True, False])
def test_each_channel_keeps_its_units(steward, imported, grown, scans, has_facts):
    options = {"patterns": {"scans": ["ct", "pet"]}, "channels": {"scans": ["CT", "PET"]}}
    write_series(scans / "a/ct")
    write_series(scans / "a/pet", Modality="PT", Units="BQML", SeriesNumber=2)
    imported(scans, **options)
    if not has_facts:
        forget_facts(steward)
        assert len(grown(scans, **options)["scans"]) == 2
    write_series(scans / "a/pet", Modality="PT", Units="GML", SeriesNumber=2)
    with pytest.raises(SetupError, match="SUVbw, but it has Bq/ml"):
        grown(scans, **options)


@pytest.mark.parametrize("has_facts", [True, False])
def test_channels_keep_their_order(steward, imported, grown, scans, has_facts):
    write_nifti(scans / "p/p_t1.nii", VOLUME * 0 + 1)
    write_nifti(scans / "p/p_flair.nii", VOLUME * 0 + 2)
    imported(scans, patterns={"scans": ["*t1*", "*flair*"]})
    if not has_facts:
        forget_facts(steward)
    for options in ({}, {"channels": {"scans": ["FLAIR", "T1"]}}):
        with pytest.raises(SetupError, match="order"):
            grown(scans, **options)
    stated = {} if has_facts else {"channels": {"scans": ["T1", "FLAIR"]}}
    found = grown(scans, patterns={"scans": ["*_t1.nii", "*_flair.nii"]}, **stated)
    assert corners(found["scans"]) == [[1, 2], [1, 2]]
    with pytest.raises(SetupError, match="order"):
        grown(scans, patterns={"scans": ["*flair*", "*t1*"]})


def test_segments_keep_their_numbers_over_several_appends(imported, grown, scans):
    write_segments(scans / "a.seg.nrrd", ["liver"])
    imported(("masks", scans))
    write_segments(scans / "a.seg.nrrd", ["liver", "tumour"])
    grown(("masks", scans))
    for names in (["tumour", "liver"], ["liver", "cyst"]):
        write_segments(scans / "a.seg.nrrd", names)
        with pytest.raises(SetupError, match="number the segments"):
            grown(("masks", scans))


def test_pictures_keep_their_scale(imported, grown, scans):
    write_picture(scans / "a.tif", np.full((4, 4), 0.5, np.float32))
    imported(scans)
    write_picture(scans / "a.tif", np.full((4, 4), 200, np.uint8))
    with pytest.raises(SetupError, match="units"):
        grown(scans)


@pytest.mark.parametrize(("old", "new"), [(1, 255), (255, 1)])
def test_masks_keep_their_scale(steward, imported, grown, scans, old, new):
    write_picture(scans / "a.png", np.zeros((4, 4), np.uint8))
    write_picture(scans / "b.png", np.tri(4, dtype=np.uint8) * old)
    imported(("masks", scans))
    grown(("masks", scans))
    write_picture(scans / "b.png", np.tri(4, dtype=np.uint8) * new)
    with pytest.raises(SetupError, match="one class or two"):
        grown(("masks", scans))
    assert len(steward.store.open("d").fields["masks"]) == 4


def test_classes_do_not_renumber_the_masks_of_an_append_alone(imported, grown, scans):
    write_picture(scans / "a.png", np.tri(4, dtype=np.uint8) * 255)
    imported(("masks", scans))
    with pytest.raises(SetupError, match="the dataset with 255"):
        grown(("masks", scans), classes={"masks": ["0:none", "255:lesion"]})


def table_of(path, rows, columns="age,bmi", **classes):
    path.write_text("\n".join([columns, *rows]))
    return {"labels": Labels(path, {"x": columns}), "classes": classes}


ROWS = ["50,22.5", "61,30.1", "47,25", "70,19.9"]


@pytest.mark.parametrize("rows", [["51,22.5", *ROWS[1:]], [*ROWS[1:], "33,21"], sorted(ROWS)])
def test_a_table_without_ids_is_not_appended_again(imported, grown, tmp_path, rows):
    imported(**table_of(tmp_path / "t.csv", ROWS))
    with pytest.raises(SetupError, match="already has rows"):
        grown(**table_of(tmp_path / "u.csv", rows))
    assert len(grown(**table_of(tmp_path / "u.csv", [ROWS[0], "1,2"]))["x"]) == 6


def test_a_column_of_classes_is_known_again_by_its_runs(imported, grown, tmp_path):
    first, second = np.random.default_rng(0).integers(0, 2, (2, 200)).astype(str)
    imported(**table_of(tmp_path / "t.csv", first, "ill"))
    with pytest.raises(SetupError, match="already has rows"):
        grown(**table_of(tmp_path / "t.csv", first[1:], "ill"))
    assert len(grown(**table_of(tmp_path / "t.csv", second, "ill"))["x"]) == 400


def test_codes_that_are_also_names_are_given_again(imported, grown, tmp_path):
    imported(**table_of(tmp_path / "t.csv", ["1"], "ill", x=["1:0", "2:1"]))
    with pytest.raises(SetupError, match="give --classes again"):
        grown(**table_of(tmp_path / "u.csv", ["1"], "ill"))
    assert grown(**table_of(tmp_path / "u.csv", ["1"], "ill", x=["1:0", "2:1"]))["x"].tolist() == [
        0,
        0,
    ]


@pytest.mark.parametrize("swapped", [["*t1*post*", "*t1*pre*"], ["*ost.nii", "*re.nii"]])
def test_channels_of_one_kind_keep_their_order(imported, grown, scans, swapped):
    write_nifti(scans / "p/t1_pre.nii")
    write_nifti(scans / "p/t1_post.nii")
    imported(scans, patterns={"scans": ["*t1*pre*", "*t1*post*"]})
    with pytest.raises(SetupError, match="order"):
        grown(scans, patterns={"scans": swapped})
    assert len(grown(scans, patterns={"scans": ["*t1_pre*", "*t1_post*"]})["scans"]) == 2


def test_a_pattern_picks_the_dataset_s_kind_of_scan(imported, grown, scans):
    write_series(scans / "p", Modality="MR", SeriesDescription="Ax T2")
    imported(scans, patterns={"scans": ["*t2*"]})
    write_series(scans / "p", Modality="MR", SeriesDescription="Ax T2 FLAIR")
    with pytest.raises(SetupError, match="FLAIR, but it has T2"):
        grown(scans, patterns={"scans": ["*t2*"]})


def test_units_that_the_dataset_did_not_keep_show_in_its_values(steward, imported, grown, scans):
    options = {"patterns": {"scans": ["ct", "pet"]}}
    pet = {"Modality": "PT", "SeriesNumber": 2, "RescaleIntercept": 0}
    write_series(scans / "a/ct")
    write_series(scans / "a/pet", Units="BQML", RescaleSlope=3000, **pet)
    imported(scans, **options)
    forget_facts(steward)
    options["channels"] = {"scans": ["CT", "PET"]}
    write_series(scans / "a/pet", Units="GML", RescaleSlope=1, **pet)
    with pytest.raises(SetupError, match=r"SUVbw.*units may differ"):
        grown(scans, **options)
    write_series(scans / "a/pet", Units="BQML", RescaleSlope=500, **pet)
    assert len(grown(scans, **options)["scans"]) == 2


def test_a_few_rows_of_the_same_classes_are_other_patients(imported, grown, tmp_path):
    imported(**table_of(tmp_path / "t.csv", "012", "ill"))
    assert grown(**table_of(tmp_path / "t.csv", "201", "ill"))["x"].tolist() == [0, 1, 2, 2, 0, 1]


def test_an_older_dataset_takes_no_swapped_channels(steward, imported, grown, scans):
    write_nifti(scans / "p/t1.nii", VOLUME + 1)
    write_nifti(scans / "p/flair.nii", VOLUME + 2)
    right, swapped = ({"scans": each} for each in (["t1*", "flair*"], ["flair*", "t1*"]))
    stated = {"scans": ["T1", "FLAIR"]}
    imported(scans, patterns=right)
    forget_facts(steward)
    for options in ({}, {"channels": stated}):
        with pytest.raises(SetupError, match="order"):
            grown(scans, patterns=swapped, **options)
    grown(scans, patterns=right, channels=stated)
    assert corners(grown(scans, patterns=right)["scans"]) == [[1, 2]] * 3


def test_numbered_channels_keep_their_order(imported, grown, tmp_path):
    folder = tmp_path / "imagesTr"
    for name in ("a_0000", "a_0001", "b_0000", "b_0001"):
        write_nifti(folder / f"{name}.nii", VOLUME + int(name[-1]))
    imported(folder, patterns={"scans": ["*_0001*", "*_0000*"]})
    with pytest.raises(SetupError, match="order"):
        grown(folder)
    imported(folder)
    assert corners(grown(folder)["scans"]) == [[0, 1]] * 4
    with pytest.raises(SetupError, match="order"):
        grown(folder, patterns={"scans": ["*_0001*", "*_0000*"]})


def test_an_append_rounds_no_whole_number_unasked(imported, grown, tmp_path):
    imported(**table_of(tmp_path / "t.csv", ["3"], "seen"))
    more = table_of(tmp_path / "u.csv", ["16777217"], "seen")
    with pytest.raises(SetupError, match="would round"):
        grown(**more)
    assert grown(**more, dtypes={"x": "float32"})["x"].tolist() == [3, 16777216]
    imported(**table_of(tmp_path / "t.csv", ["3"], "seen"), dtypes={"x": "float64"})
    assert grown(**more)["x"].tolist() == [3, 16777217]


@pytest.mark.parametrize("dtype", ["int64", "int32", "float64"])
def test_an_array_s_append_rounds_no_whole_number_unasked(imported, grown, tmp_path, dtype):
    np.save(tmp_path / "x.npy", np.float32([3]))
    imported(tmp_path / "x.npy")
    np.save(tmp_path / "x.npy", np.array([16777217], dtype))
    with pytest.raises(SetupError, match="would round"):
        grown(tmp_path / "x.npy")
    assert grown(tmp_path / "x.npy", dtypes={"x": "float32"})["x"].tolist() == [3, 16777216]
    np.save(tmp_path / "x.npy", np.float64([0.1, 7]))
    assert grown(tmp_path / "x.npy")["x"].tolist()[2:] == [np.float32(0.1), 7]
