"""A channel has one contrast, in all its slices and in all records."""

import numpy as np
import pytest
import SimpleITK

from farpoint.errors import SetupError
from farpoint.importers.appending import gather_more
from farpoint.importers.options import Sources
from tests.importers.exports import write_series


def write_diffusion(folder, *b_values):
    for each in b_values:
        write_series(folder, prefix=f"{each}-", Modality="MR", DiffusionBValue=float(each))


@pytest.mark.parametrize(
    ("tag", "first", "near", "far"),
    [
        ("EchoTime", 90, 93, 10),
        ("DiffusionBValue", 0, 5, 800),
        ("DiffusionBValue", 990, 1005, 0),
        ("DiffusionBValue", 800, 810, 1000),
    ],
)
def test_halves_of_two_contrasts_are_no_volume(imported, scans, tag, first, near, far):
    write_series(scans / "p", changes={2: {tag: float(near)}}, Modality="MR", **{tag: float(first)})
    assert imported(scans)["scans"].shape[:2] == (1, 1)
    write_series(scans / "p", changes={2: {tag: float(far)}}, Modality="MR", **{tag: float(first)})
    with pytest.raises(SetupError, match="echo time or b-value"):
        imported(scans)


def test_records_have_the_same_b_values_as_channels(imported, scans):
    write_diffusion(scans / "a", 0, 500, 1000)
    write_diffusion(scans / "b", 5, 500, 995)
    assert imported(scans)["scans"].shape[:2] == (2, 3)
    write_diffusion(scans / "c", 0, 800, 2000)
    with pytest.raises(SetupError, match=r"0,500,1000.*0,800,2000.*--units scans=arbitrary"):
        imported(scans)
    assert len(imported(scans, units={"scans": "arbitrary"})["scans"]) == 3
    assert len(imported(scans, frames=1)["scans"]) == 3


def test_a_channel_without_a_b_value_hides_no_other_s(imported, scans):
    for name, value in (("a", 800), ("b", 2000)):
        write_series(scans / name, Modality="MR")
        write_diffusion(scans / name, value)
    with pytest.raises(SetupError, match=r"0,800.*0,2000"):
        imported(scans)


def test_an_echo_time_of_zero_is_unstated(imported, scans):
    write_series(scans / "p", changes={0: {"EchoTime": 0}}, Modality="MR", EchoTime=2.3)
    assert imported(scans)["scans"].shape[:2] == (1, 1)


def test_an_append_has_the_dataset_s_b_values(imported, steward, tmp_path):
    write_diffusion(tmp_path / "old/a", 0, 500)
    write_diffusion(tmp_path / "new/b", 0, 800)
    imported(tmp_path / "old")
    old = steward.store.describe("d")
    with pytest.raises(SetupError, match=r"b-values.*arbitrary"):
        gather_more(Sources([(None, tmp_path / "new")]), old.fields, old.descriptions)


def test_colour_is_not_ignored_where_a_file_does_not_say_what_its_components_are(imported, scans):
    picture = SimpleITK.GetImageFromArray(np.ones((4, 4, 3), np.uint8), isVector=True)
    SimpleITK.WriteImage(picture, str(scans / "p.mha"))
    assert imported(scans)["scans"].shape[:2] == (1, 3)
    with pytest.raises(SetupError, match="colours or three channels"):
        imported(scans, colours={"scans": "grey"})
