"""Layouts with wrong records whose names have the same form as an ordinary layout's."""

import pytest

from farpoint.errors import SetupError
from farpoint.importers.dataset import gather
from farpoint.importers.options import Sources
from tests.importers.test_record_doubts import scans_options, write_all

pytestmark = pytest.mark.timeout(60)
accepted = pytest.mark.xfail(
    strict=True, raises=pytest.fail.Exception, reason="ordinary files are named in the same way"
)


@accepted
@pytest.mark.parametrize(
    ("names", "patterns"),
    [
        ("ct autumn/mask", ""),
        ("spring/t1 flair", ""),
        ("baseline/ct mask", ""),
        ("t1_1 flair_2", "t1* flair*"),
        ("mri_1_t1 mri_2_flair", "*t1* *flair*"),
    ],
)
def test_two_visits_that_the_paths_do_not_set_against_each_other(tmp_path, names, patterns):
    write_all(tmp_path / "p", *names.split())
    with pytest.raises(SetupError, match="visit"):
        gather(Sources([(None, tmp_path)], **scans_options(patterns)))


@accepted
@pytest.mark.parametrize("names", ["north_ven_11 south_ven_12 north_art_13", "ann_ven ann_lee"])
def test_a_loose_record_that_is_named_like_a_further_file_of_another(tmp_path, names):
    write_all(tmp_path, *names.split())
    with pytest.raises(SetupError, match="--match picks no scan"):
        gather(Sources([(None, tmp_path)], **scans_options("*ven*")))


@accepted
@pytest.mark.parametrize(
    "names",
    [
        "1/ct 1/seg_2 2/ct 2/seg_1",
        "a/ct a/seg_b b/ct b/seg_a",
        "301/ct_302 301/seg 302/ct_301 302/seg",
    ],
)
def test_another_record_s_name_that_looks_like_a_count_or_a_series_number(tmp_path, names):
    write_all(tmp_path, *names.split())
    fields = [("scans", tmp_path), ("masks", tmp_path)]
    with pytest.raises(SetupError, match="named after"):
        gather(Sources(fields, patterns={"scans": ["ct*"], "masks": ["seg*"]}))
