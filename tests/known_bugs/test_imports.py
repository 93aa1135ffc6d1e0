"""Layouts with wrong records whose names have the same form as an ordinary layout's."""

import pytest

from farpoint.errors import SetupError
from farpoint.importers.dataset import gather
from farpoint.importers.labels import read_labels
from farpoint.importers.options import Labels, Sources
from tests.importers.test_contrasts import write_diffusion
from tests.importers.test_order_and_pose import write_gated, write_phases
from tests.importers.test_record_doubts import scans_options, write_all

pytestmark = pytest.mark.timeout(60)
accepted = pytest.mark.xfail(
    strict=True, raises=pytest.fail.Exception, reason="ordinary files are named in the same way"
)


@accepted
@pytest.mark.parametrize(
    ("names", "patterns"),
    [
        ("baseline/ct mask", ""),
        ("ct autumn_mask", ""),
        ("ct autumn/mask", ""),
        ("images/ct masks/Kontrolle/mask", ""),
        ("spring/t1 flair", ""),
        ("t1_2 flair_3", "t1* flair*"),
        ("1_t1 2_flair", "*t1* *flair*"),
    ],
)
def test_two_visits_that_the_paths_do_not_set_against_each_other(tmp_path, names, patterns):
    write_all(tmp_path / "p", *names.split())
    with pytest.raises(SetupError, match="visit"):
        gather(Sources([(None, tmp_path)], **scans_options(patterns)))


@accepted
def test_a_mask_of_a_visit_that_has_an_unusual_name_and_was_not_picked(tmp_path):
    write_all(tmp_path / "p", "spring/ct", "mask", "autumn/ct")
    fields = [("scans", tmp_path), ("masks", tmp_path)]
    with pytest.raises(SetupError, match="visit"):
        gather(Sources(fields, patterns={"scans": ["*spring/ct*"], "masks": ["mask*"]}))


@accepted
@pytest.mark.parametrize(
    "text",
    [
        "id,age,pid,label 1,50,1,0 2,61,3,1 3,47,4,1",
        "id,age,control_id,label 1,50,2,0 2,61,1,1 3,47,3,1",
    ],
)
def test_a_pasted_table_whose_ids_look_like_another_numbering(tmp_path, text):
    (tmp_path / "t.csv").write_text(text.replace(" ", "\n"))
    with pytest.raises(SetupError, match="side by side"):
        read_labels(Labels(tmp_path / "t.csv"), ["1", "2", "3"])


@accepted
def test_records_with_one_b_value_each_that_differs(tmp_path):
    write_diffusion(tmp_path / "a", 800)
    write_diffusion(tmp_path / "b", 1400)
    with pytest.raises(SetupError, match="b-values"):
        gather(Sources([(None, tmp_path)]))


@accepted
@pytest.mark.parametrize("names", ["north_ven_3 south_ven_5 north_art_8", "p1_ven p1_b"])
def test_a_loose_record_that_is_named_like_a_further_file_of_another(tmp_path, names):
    write_all(tmp_path, *names.split())
    with pytest.raises(SetupError, match="--match picks no scan"):
        gather(Sources([(None, tmp_path)], **scans_options("*ven*")))


@accepted
@pytest.mark.parametrize("names", ["1/ct 1/seg_2 2/ct 2/seg", "1/ct 1/seg_2 2/ct 2/seg_2"])
def test_another_record_s_name_that_looks_like_a_count_or_a_series_number(tmp_path, names):
    write_all(tmp_path, *names.split())
    fields = [("scans", tmp_path), ("masks", tmp_path)]
    with pytest.raises(SetupError, match="named after"):
        gather(Sources(fields, patterns={"scans": ["ct*"], "masks": ["seg*"]}))


@accepted
def test_quick_time_points_whose_jitter_looks_like_phases_that_began_in_mid_beat(tmp_path):
    write_gated(tmp_path, [(302.5, 302.5), (305, 305), (300, 300)], (10, 10.45, 10.9))
    with pytest.raises(SetupError, match="trigger times"):
        gather(Sources([(None, tmp_path)]))


@accepted
def test_phases_whose_acquisition_numbers_begin_at_another_in_each_slice(tmp_path):
    write_phases(tmp_path, 200, lambda at, index: {"AcquisitionNumber": 1 + (at + index) % 4})
    with pytest.raises(SetupError):
        gather(Sources([(None, tmp_path)]))
