"""New records are fitted and numbered as the dataset's, or refused."""

import numpy as np
import pytest
import torch

from farpoint.errors import SetupError
from farpoint.importers.appending import gather_more
from farpoint.importers.options import Labels, Sources
from tests.importers.exports import VOLUME, placed_at, write_nifti, write_series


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
