"""What names say of records, visits, channels and fields is heeded, and ordinary names pass."""

import itertools

import numpy as np
import pytest

from farpoint.errors import SetupError
from tests.importers.exports import VOLUME, corners
from tests.importers.test_record_doubts import scans_options, write_all, write_described


@pytest.mark.parametrize(
    "names",
    ["lung_001 thorax_002", "ct_lung_001 ct_thorax_002", "ct_lung_ann ct_thorax_bo ct_lung_cy"],
)
def test_a_record_named_after_the_pattern_never_vanishes(imported, scans, names):
    write_all(scans, *names.split())
    with pytest.raises(SetupError, match=r"--match picks no scan .*thorax"):
        imported(scans, **scans_options("*lung*"))


@pytest.mark.parametrize(
    ("names", "pattern"),
    [
        ("lung_001 bone_001 lung_002", "*lung*"),
        ("ct_lung_001 ct_bone_001_seg ct_lung_002", "*lung*"),
        ("ann_t1_3 ann_t2_4 bo_t1_5", "*t1*"),
        ("isic_01 isic_01_superpixels isic_02", "isic_??.nii"),
        ("01T1 01T2 02T1", "*T1.nii"),
        ("image_p1_ct label_p1_ct image_p2_ct", "image*"),
    ],
)
def test_the_other_files_of_such_a_record_need_no_match(imported, scans, names, pattern):
    write_all(scans, *names.split())
    assert corners(imported(scans, **scans_options(pattern))["scans"]) == [[1], [3]]


def test_a_pattern_picks_one_kind_of_scan(imported, scans):
    write_described(scans / "a", "Ax T2", patient="a")
    write_described(scans / "b", "Ax T2 FLAIR", patient="b")
    with pytest.raises(SetupError, match="another kind of scan"):
        imported(scans, **scans_options("*t2*"))
    assert len(imported(scans, **scans_options("*t2*"), units={"scans": "arbitrary"})["scans"]) == 2


@pytest.mark.parametrize(
    "names",
    [
        "baseline/ct month12/mask",
        "pre/ct post/mask",
        "preRT/ct midRT/mask",
        "ses-1/ct visit2/mask",
        "01-05-2019-head/ct 03-09-2021-neck/mask",
        "2019_01_05/t1 2021_03_09/flair",
        "v1/t1 v2/flair",
        "study1/t1 study2/flair",
        "2019/t1 2021/flair",
    ],
)
def test_two_visits_are_no_one_record(imported, scans, names):
    write_all(scans / "p", *names.split())
    with pytest.raises(SetupError, match="differ in their visit"):
        imported(scans)


@pytest.mark.parametrize(
    ("names", "patterns"),
    [
        ("pre/t1 post/t1ce", ""),
        ("ses-preop/t1 ses-postop/t1", "*preop* *postop*"),
        ("visit_01/t1 visit_02/t1", "*1/t1* *02/t1*"),
        ("2019-01-05/t1 2021-01-05/t1", "*2019* *2021*"),
        ("midRT/midRT_t2 midRT/preRT_t2_registered", "*midRT_t2* *registered*"),
    ],
)
def test_scans_of_one_visit_or_of_those_asked_for_are_channels(imported, scans, names, patterns):
    write_all(scans / "p", *names.split())
    assert corners(imported(scans, **scans_options(patterns))["scans"]) == [[1, 2]]


def test_fields_may_be_named_after_their_visits(imported, tmp_path):
    write_all(tmp_path, "a/p/p_baseline", "b/p/p_followup")
    found = imported(("baseline", tmp_path / "a"), ("followup", tmp_path / "b"))
    assert [corners(each) for each in found.values()] == [[[1]], [[2]]]


@pytest.mark.parametrize(
    ("names", "scan", "mask", "problem"),
    [
        ("p/spring/ct p/autumn/ct p/autumn/mask", "spring", "mask*", "lies beside"),
        ("p/ses-1/ct p/ses-2/mask", "*ses-*/ct*", "*ses-*/mask*", "visit"),
        ("p/v1/ct p/v2/mask", "ct*", "mask*", "visit"),
        ("p1/ct p1/p2_liver p2/ct p2/p1_liver", "ct*", "*liver*", "named after"),
    ],
)
def test_a_pattern_excuses_only_what_it_names(imported, scans, names, scan, mask, problem):
    write_all(scans, *names.split())
    with pytest.raises(SetupError, match=problem):
        imported(("scans", scans), ("masks", scans), patterns={"scans": [scan], "masks": [mask]})


@pytest.mark.parametrize(
    ("first", "second", "channels"),
    [
        ("Ax_FSE", "Ax_T2_FLAIR", "T2 FLAIR"),
        ("MPRAGE", "Ax_T1_post", "T1 T1c"),
        ("trace", "DWI_ADC", "DWI ADC"),
        ("T1_pre", "T1+C", "T1 T1c"),
    ],
)
def test_a_series_is_of_its_narrowest_kind(imported, scans, first, second, channels):
    write_described(scans / "p", first, second)
    found = imported(scans, **scans_options(f"{first} {second}", channels))
    assert corners(found["scans"]) == [[1, 2]]
    with pytest.raises(SetupError, match="--channels"):
        imported(scans, **scans_options(f"{second} {first}", channels))


def test_one_channel_may_be_renamed(imported, described, scans):
    write_all(scans, "p/p_ct", "p/p_pet")
    imported(scans, **scans_options(channels="CT SUV"))
    assert described().channels == ("CT", "SUV")
    with pytest.raises(SetupError, match="--channels"):
        imported(scans, **scans_options(channels="SUV CT"))


def test_everyday_names_of_array_files_name_their_fields(imported, tmp_path):
    names = ["ct", "a", "bmi", "t1", "trainX", "y1", "images_224", "diagnosis", "troponin"]
    for name in names:
        np.save(tmp_path / f"{name}.npy", VOLUME)
    paths = [tmp_path / f"{name}.npy" for name in names]
    assert list(imported(*paths, dtypes={"troponin": "int32"})) == names


@pytest.mark.parametrize("name", ["smith", "p1", "scan_017", "J_S", "ct_smith", "128"])
def test_other_names_of_array_files_do_not(imported, tmp_path, name):
    np.save(tmp_path / f"{name}.npy", VOLUME)
    with pytest.raises(SetupError, match="identify somebody"):
        imported(tmp_path / f"{name}.npy")


@pytest.mark.parametrize(
    "name", ["John Smith", "smith_john_1970", "patient_2", "p001", "A1234567", "smith", "ct_li"]
)
def test_an_array_named_after_a_patient_names_no_field(imported, tmp_path, name):
    np.savez(tmp_path / "a.npz", **{name: VOLUME})
    with pytest.raises(SetupError, match="identify somebody"):
        imported(tmp_path / "a.npz")
    assert list(imported(("scans", tmp_path / "a.npz"))) == ["scans"]


def test_scans_that_are_each_a_record_may_be_of_several_kinds(imported, scans):
    write_all(scans, "p/t1", "p/t2")
    assert corners(imported(scans, each_scan=True, **scans_options("t*"))["scans"]) == [[1], [2]]


@pytest.mark.parametrize("form", ["p/{}_ct p/{}_seg", "p/{}/ct p/{}/seg"])
def test_a_mask_of_the_other_side_is_refused(imported, scans, form):
    write_all(scans, *form.format("left", "Right").split())
    with pytest.raises(SetupError, match="side"):
        imported(scans)


@pytest.mark.parametrize(
    "names", ["p/ct p/left_kidney_seg", "p/left_ct p/left_seg", "right/ct right/left_lung_seg"]
)
def test_a_mask_of_a_side_goes_with_a_scan_that_shows_it(imported, scans, names):
    write_all(scans, *names.split())
    assert corners(imported(scans)["masks"]) == [[2]]


def test_the_steward_may_vouch_for_the_names_of_arrays(imported, tmp_path):
    names = ["train_images", "input_ids", "arr_12", "troponin", "NT proBNP"]
    np.savez(tmp_path / "a.npz", **dict.fromkeys(names, VOLUME))
    with pytest.raises(SetupError, match="--match 'NT proBNP=NT proBNP' --match troponin=troponin"):
        imported(tmp_path / "a.npz")
    assert list(imported(tmp_path / "a.npz", patterns={e: [e] for e in names[3:]})) == names


@pytest.mark.parametrize(
    ("names", "cure"),
    [
        ("spring/ct autumn/mask", "autumn"),
        ("images/spring/ct masks/autumn/mask", "*autumn*"),
        ("p_spring_ct p_autumn_mask", "*autumn*"),
        ("springScan/ct autumn_seg", "autumn*"),
        ("baseline/ct Kontrolle/mask", "kontrolle"),
        ("v1/ct baseline/mask", "baseline"),
        ("A/ct B/seg", "b"),
        ("ct_1 seg_2", "seg_2*"),
        ("ct01 seg02", "seg02*"),
        ("a1/ct a2/mask", "a2"),
    ],
)
def test_a_mask_of_a_visit_by_any_name_needs_the_steward_s_word(imported, scans, names, cure):
    write_all(scans / "p", *names.split())
    fields = ("scans", scans), ("masks", scans)
    if names == "ct01 seg02":
        scan = {"scans": ["ct*"]}
    else:
        scan = {}
        with pytest.raises(SetupError, match="visit"):
            imported(scans)
    with pytest.raises(SetupError, match="visit"):
        imported(*fields, patterns={**scan, "masks": ["*seg*" if "seg" in names else "*mask*"]})
    found = imported(*fields, patterns={**scan, "masks": [cure]})
    assert (corners(found["scans"]), corners(found["masks"])) == ([[1]], [[2]])


@pytest.mark.parametrize("patterns", ["", "t1* flair*"])
def test_channels_of_visits_by_any_name_need_the_steward_s_word(imported, scans, patterns):
    write_all(scans / "p", "spring/t1", "autumn/flair")
    with pytest.raises(SetupError, match="visit"):
        imported(scans, **scans_options(patterns))
    assert corners(imported(scans, **scans_options("spring autumn"))["scans"]) == [[1, 2]]


@pytest.mark.parametrize("mask", ["autumn/mask", "autumn_mask"])
def test_a_mask_beside_a_series_of_another_visit_is_refused(imported, scans, mask):
    write_described(scans / "p/spring", "T1")
    write_all(scans / "p", mask)
    with pytest.raises(SetupError, match="visit"):
        imported(("scans", scans), ("masks", scans))


def test_a_scan_that_names_no_visit_excuses_no_mask(imported, scans):
    write_all(scans / "p", "spring/t1", "flair", "autumn/mask")
    with pytest.raises(SetupError, match="visit"):
        imported(scans)


@pytest.mark.parametrize(
    "names",
    [
        "images/ct labels/liver",
        "ct segmentations/adrenal_gland",
        "spring/ct spring/adrenal_mask",
        "spring/ct masks/mask",
        "venous_ct liver_mask",
        "raw/ct manual/mask",
        "ses-01/anat/t1 ses-1/drawn/mask",
        "anat/sub-1_acq-fast_T1w anat/sub-1_desc-stroke_mask",
        "patient1_frame01 patient1_frame01_gt",
        "scan_01_ct seg_1",
    ],
)
def test_names_that_say_what_a_file_holds_are_no_visits(imported, scans, names):
    write_all(scans / "sub-1", *names.split())
    assert corners(imported(scans)["masks"]) == [[2]]


@pytest.mark.parametrize(
    "names",
    [
        "ven p2_ven p3_art",
        "ven p3_art",
        "ct_ven_ann ct_art_bo",
        "2020_ven_ann 2021_ven_bo 2020_art_cy",
        "north_ven_1 north_ven_2 south_ven_3 south_art_1",
        "case_venous case_2_arterial",
        "venous_1 venous_2 arterial_3",
    ],
)
def test_a_file_that_may_be_a_record_is_never_passed_over(imported, scans, names):
    write_all(scans, *names.split())
    with pytest.raises(SetupError, match=r"--match picks no scan .*art"):
        imported(scans, **scans_options("*ven*"))
    found = imported(scans, each_scan=True, **scans_options("*ven*"))
    assert len(found["scans"]) == names.count("ven")


@pytest.mark.parametrize(
    "names",
    ["venous_1 arterial_1 venous_2", "a_venous a_arterial b_venous", "a_ven_x a_art_x b_ven_y"],
)
def test_a_pattern_may_be_part_of_a_word(imported, scans, names):
    write_all(scans, *names.split())
    assert corners(imported(scans, **scans_options("*ven*"))["scans"]) == [[1], [3]]


@pytest.mark.parametrize(
    ("names", "pattern"),
    [
        ("ann_ven ann_lee_art bo_ven", "*ven*"),
        ("ann_t1 ann_lee_t2 bo_t1", "*t1*"),
        ("ann_ven_x ann_lee_art_x", "*ven*"),
        ("ven_ann art_lee_ann ven_bo", "*ven*"),
        ("north_ven_1 north_art_3 south_ven_2", "*ven*"),
    ],
)
def test_a_name_that_goes_on_or_counts_on_may_be_a_record(imported, scans, names, pattern):
    write_all(scans, *names.split())
    with pytest.raises(SetupError, match="--match picks no scan"):
        imported(scans, **scans_options(pattern))


@pytest.mark.parametrize(
    "names",
    [
        "p1_t1_mprage p1_t2_tse p2_t1_vibe p2_t2_tse",
        "p1_t1_mprage_sag_p2_iso_2 p1_localizer_1 p2_t1_vibe_3 p2_localizer_1",
        "p1_t1 p1_own_protocol p2_t1 p2_own_protocol",
    ],
)
def test_a_record_s_files_may_differ_in_their_protocols(imported, scans, names):
    write_all(scans, *names.split())
    assert corners(imported(scans, **scans_options("*t1*"))["scans"]) == [[1], [3]]


@pytest.mark.parametrize("has_patterns", [False, True])
@pytest.mark.parametrize(
    "names",
    [
        "p/t0/ct p/t1/mask",
        "p/t1/ct p/t2/mask",
        "p/p_t1_ct p/p_t2_mask",
        "p/C1D1/ct p/C2D1/mask",
        "p/1.1/ct p/1.2/mask",
        "p/p_L1_1_ct p/p_L1_2_mask",
        "p/1_2/ct p/2_1/mask",
        "p/1/ct p/2/mask_1",
        "001/001_1_ct 001/001_2_mask",
        "p/screening/ct p/2/mask",
        "p02/screening/ct p02/2/mask",
        "p/ct p/followup/mask",
        "p/month6/ct p/mask",
        "sub-1/sub-1_visit-spring_ct sub-1/sub-1_visit-autumn_mask",
        "sub-1/sub-1_time-pre_ct sub-1/sub-1_time-post_mask",
    ],
)
def test_a_mask_that_may_be_of_another_visit_is_refused(imported, scans, names, has_patterns):
    write_all(scans, *names.split())
    patterns = {"scans": ["*ct*"], "masks": ["*mask*"]} if has_patterns else {}
    fields = [("scans", scans), ("masks", scans)] if has_patterns else [scans]
    with pytest.raises(SetupError, match=r"two visits.*--same-visit masks"):
        imported(*fields, patterns=patterns)
    found = imported(*fields, patterns=patterns, same_visits=["masks"])
    assert (corners(found["scans"]), corners(found["masks"])) == ([[1]], [[2]])


@pytest.mark.parametrize("patterns", ["", "*flair* *t1.nii"])
@pytest.mark.parametrize(
    "names",
    [
        "pre_surgery/t1 post_surgery/flair",
        "before_chemo/t1 after_chemo/flair",
        "pre/t1 post/flair",
        "m0/t1 m6/flair",
        "m0_t1 m6_flair",
        "t0/t1 t1/flair",
        "2021_01/t1 2022_06/flair",
        "2021_t1 2022_flair",
        "spring_t1 autumn_flair",
        "t1 week6/flair",
    ],
)
def test_channels_that_may_be_of_two_visits_are_refused(imported, scans, names, patterns):
    write_all(scans / "p", *names.split())
    with pytest.raises(SetupError, match=r"two visits.*--same-visit scans"):
        imported(scans, **scans_options(patterns))
    found = imported(scans, **scans_options(patterns), same_visits=["scans"])
    assert corners(found["scans"]) == [[2, 1]]


@pytest.mark.parametrize(
    ("names", "patterns"),
    [("t1_spring flair_autumn", "*t1* *flair*"), ("spring_art autumn_ven", "*art* *ven*")],
)
def test_a_pattern_vouches_only_for_its_own_words(imported, scans, names, patterns):
    write_all(scans / "p", *names.split())
    with pytest.raises(SetupError, match="two visits"):
        imported(scans, **scans_options(patterns))


@pytest.mark.parametrize(
    "names",
    [
        "t1_mprage_sag_p2_iso_3 t2_tirm_tra_dark-fluid_flair_5",
        "Ax_T1_BRAVO_20200101120000_4 Ax_T2_FLAIR_PROPELLER_20200101120000_7",
        "301_T1_3D_TFE/image 501_FLAIR_SPIR/image",
        "T1/t1 T2/flair",
        "m0/t1 m0/flair",
    ],
)
def test_protocols_and_series_numbers_are_no_visits(imported, scans, names):
    write_all(scans / "p", *names.split())
    assert corners(imported(scans, **scans_options("*t1* *flair*"))["scans"]) == [[1, 2]]


@pytest.mark.parametrize(
    "names", ["p/ct_1234 p/seg_77 q/ct_555 q/seg_91", "p/ven_ct p/smith_seg q/ven_ct q/jones_seg"]
)
def test_one_option_vouches_for_names_that_differ_by_record(imported, scans, names):
    write_all(scans, *names.split())
    fields = ("scans", scans), ("masks", scans)
    patterns = {"scans": ["*ct*"], "masks": ["*seg*"]}
    with pytest.raises(SetupError, match="--same-visit masks"):
        imported(*fields, patterns=patterns)
    found = imported(*fields, patterns=patterns, same_visits=["masks"])
    assert (corners(found["scans"]), corners(found["masks"])) == ([[1], [3]], [[2], [4]])


@pytest.mark.parametrize("names", ["p/ses-1/ct p/ses-2/mask", "p1/ct p1/p2_mask p2/ct p2/p1_mask"])
def test_that_option_overrules_no_stated_visit_or_patient(imported, scans, names):
    write_all(scans, *names.split())
    with pytest.raises(SetupError, match=r"differ in their visit|named after"):
        imported(scans, same_visits=["masks"])


@pytest.mark.parametrize("names", ["t1 t2 t2_mask", "baseline/t1 baseline/t2 mask"])
def test_a_mask_goes_with_any_scan_of_a_first_visit(imported, scans, names):
    write_all(scans / "p", *names.split())
    assert corners(imported(scans)["masks"]) == [[3]]


@pytest.mark.parametrize("name", ["id_1", "ID3", "record_2", "scan_id_64"])
def test_a_numbered_id_names_no_field(imported, tmp_path, name):
    np.savez(tmp_path / "a.npz", **{name: VOLUME})
    with pytest.raises(SetupError, match="identify somebody"):
        imported(tmp_path / "a.npz")


@pytest.mark.parametrize(
    ("records", "names"),
    [
        ("case01 case02", "ct_{own} seg_{other}"),
        ("case01 case02", "ct tumour_{other}_seg"),
        ("case01 case02", "ct {other}/seg"),
        ("case01 case02", "ct_{other} seg"),
        ("case01 case02", "ct seg_case07"),
        ("case01 case02", "ct seg_Case_2"),
        ("case01 case02", "ct {other}seg"),
        ("ann_lee bo", "ct seg_{other}"),
        ("ann ann_lee", "ct seg_ann_lee"),
        ("p1 p2", "ct seg_{other}"),
        ("p1 p2", "ct venous_p2_seg"),
        ("001 002", "ct seg_{other}"),
    ],
)
def test_another_record_s_name_counts_anywhere_in_a_path(imported, scans, records, names):
    for own, other in itertools.permutations(records.split()):
        write_all(scans / own, *names.format(own=own, other=other).split())
    fields = ("scans", scans), ("masks", scans)
    with pytest.raises(SetupError, match="named after"):
        imported(*fields, patterns={"scans": ["*ct*"], "masks": ["*seg*"]}, same_visits=["masks"])


@pytest.mark.parametrize(
    ("records", "names"),
    [
        ("case01 case02", "ct_{own} {own}/seg_{own}"),
        ("case01 case02", "ct_{own} seg_{own}"),
        ("ann ann_lee", "ct_{own} seg_{own}"),
        ("p1 p2", "ct_sag_p2_iso seg_sag_p2_iso"),
        ("p001 p002", "ct_p2 seg"),
        ("1 2", "ct seg_1"),
        ("301 302", "ct_301 seg_301"),
        ("liver lung", "ct seg_liver"),
        ("a b", "ct seg_a"),
    ],
)
def test_protocols_counts_and_organs_name_no_other_record(imported, scans, records, names):
    for own in records.split():
        write_all(scans / own, *names.format(own=own).split())
    fields = ("scans", scans), ("masks", scans)
    found = imported(*fields, patterns={"scans": ["ct*"], "masks": ["*seg*"]})
    assert corners(found["masks"]) == [[2], [2]]


def test_a_pattern_may_ask_for_a_word_that_is_also_a_record_s_name(imported, scans):
    write_all(scans, "255/ct", "255/seg_256", "256/ct", "256/seg_256")
    fields = ("scans", scans), ("masks", scans)
    with pytest.raises(SetupError, match=r"named after '256'.*--match"):
        imported(*fields, patterns={"scans": ["ct*"], "masks": ["seg*"]})
    found = imported(*fields, patterns={"scans": ["ct*"], "masks": ["seg_256*"]})
    assert corners(found["masks"]) == [[2], [4]]


@pytest.mark.parametrize("visit", ["fu1", "FU_01", "year1", "month1", "week-1", "day1"])
def test_a_first_follow_up_is_a_later_visit(imported, scans, visit):
    write_all(scans / "p", "ct", f"{visit}/mask")
    with pytest.raises(SetupError, match=r"two visits.*--same-visit masks"):
        imported(scans)
    assert corners(imported(scans, same_visits=["masks"])["masks"]) == [[2]]


@pytest.mark.parametrize("visit", ["ses-01", "visit1", "tp1", "month0", "ses-pre", "preop"])
def test_a_first_visit_goes_with_a_path_that_names_none(imported, scans, visit):
    write_all(scans / "p", f"{visit}/ct", "mask")
    assert corners(imported(scans)["masks"]) == [[2]]


@pytest.mark.parametrize("patterns", ["", "*flair* *t1.nii"])
@pytest.mark.parametrize("form", ["scan_{}/", "scan_{}_", "mri_{}/", "brain_3d_{}/", "{}_mri/"])
def test_channels_of_numbered_examinations_are_refused(imported, scans, form, patterns):
    write_all(scans / "p", form.format(1) + "t1", form.format(2) + "flair")
    with pytest.raises(SetupError, match=r"two visits.*--same-visit scans"):
        imported(scans, **scans_options(patterns))
    found = imported(scans, **scans_options(patterns), same_visits=["scans"])
    assert corners(found["scans"]) == [[2, 1]]


@pytest.mark.parametrize(
    ("names", "patterns"),
    [
        ("series_3/t1 series_5/flair", "t1* flair*"),
        ("t1_3/image flair_5/image", "*t1* *flair*"),
        ("scan_1/t1 scan_01/flair", "t1* flair*"),
        ("mri_1/t1 mri_2/t1", "mri_1 mri_2"),
    ],
)
def test_folders_of_series_and_those_asked_for_may_be_numbered(imported, scans, names, patterns):
    write_all(scans / "p", *names.split())
    assert corners(imported(scans, **scans_options(patterns))["scans"]) == [[1, 2]]


@pytest.mark.parametrize(
    ("names", "patterns", "field"),
    [
        ("ct baseline/mask", "", "masks"),
        ("ct 2019/mask", "", "masks"),
        ("images/ct masks/visit_1/mask", "", "masks"),
        ("t1 baseline/flair", "", "scans"),
        ("t1_1 flair_2", "t1* flair*", "scans"),
        ("mri_1_t1 mri_2_flair", "*t1* *flair*", "scans"),
    ],
)
def test_a_folder_or_a_count_that_may_be_a_visit_is_refused(
    imported, scans, names, patterns, field
):
    write_all(scans / "p", *names.split())
    with pytest.raises(SetupError, match=rf"two visits.*--same-visit {field}"):
        imported(scans, **scans_options(patterns))
    assert len(imported(scans, **scans_options(patterns), same_visits=[field])[field]) == 1


@pytest.mark.parametrize(
    ("names", "patterns"),
    [
        ("ct lesion_outlines/mask", ""),
        ("ct p/mask", ""),
        *(
            (f"ct {each}/mask", "")
            for each in ("totalseg", "aorta", "STAPLE", "final", "radiologist1", "msk", "v2")
        ),
        ("n4/t1 flair", ""),
        ("1_t1 2_t2", "*t1* *t2*"),
        ("adrenal_ct adrenal/mask", ""),
        ("ktrans/image t2", "ktrans t2*"),
        ("t1_2 flair_3", "t1* flair*"),
        ("t1_1 flair_1", "t1* flair*"),
        ("dce_1 dce_2", "*_1* *_2*"),
        ("t1_0000 flair_0001", "t1* flair*"),
    ],
)
def test_folders_and_counts_that_are_no_visits(imported, scans, names, patterns):
    write_all(scans / "p", *names.split())
    assert len(imported(scans, **scans_options(patterns))["scans"]) == 1


def test_a_converter_s_json_file_shows_that_a_number_is_a_series(imported, scans):
    write_all(scans / "p", "t1_1", "flair_2")
    for name in ("t1_1", "flair_2"):
        (scans / f"p/{name}.json").write_text("{}")
    assert corners(imported(scans, **scans_options("t1* flair*"))["scans"]) == [[1, 2]]


@pytest.mark.parametrize("visits", ["baseline month6", "ses-1/anat ses-2/anat", "initial month6"])
def test_a_mask_that_names_no_visit_could_be_of_one_that_was_not_picked(imported, scans, visits):
    picked, other = visits.split()
    write_all(scans / "p", f"{picked}/ct", "mask", f"{other}/ct")
    fields = ("scans", scans), ("masks", scans)
    patterns = {"scans": [f"*{picked}/ct*"], "masks": ["mask*"]}
    with pytest.raises(SetupError, match=f"{picked}.*{other}.*--same-visit masks"):
        imported(*fields, patterns=patterns)
    assert corners(imported(*fields, patterns=patterns, same_visits=["masks"])["masks"]) == [[2]]


@pytest.mark.parametrize(("picked", "other"), [("pre", "orig"), ("OCT", "OCTA"), ("LGE", "cine")])
def test_another_copy_or_sequence_is_no_other_visit(imported, scans, picked, other):
    write_all(scans / "p", f"{picked}/t1", "mask", f"{other}/t1")
    patterns = {"scans": [f"*{picked}/t1*"], "masks": ["mask*"]}
    assert corners(imported(("scans", scans), ("masks", scans), patterns=patterns)["masks"]) == [
        [2]
    ]


@pytest.mark.parametrize(
    "names",
    [
        "north_ven_11 south_ven_12 north_art_13",
        "ann_ven ann_lee",
        "ann_ven ann_art ann_lee bo_ven bo_art",
    ],
)
def test_a_loose_record_may_be_named_like_a_further_file_of_another(imported, scans, names):
    write_all(scans, *names.split())
    with pytest.raises(SetupError, match="--match picks no scan"):
        imported(scans, **scans_options("*ven*"))


@pytest.mark.parametrize(
    "names",
    [
        "ann_ven ann_bone bo_ven",
        "ann_ven ann_own bo_ven bo_own",
        "p1_ven p1_own p2_ven",
        "p1_ven_101 p1_art_102 p2_ven_103",
        "ann_ven_301 ann_art_401 bo_ven_501",
    ],
)
def test_a_further_file_has_a_usual_word_or_follows_a_number(imported, scans, names):
    write_all(scans, *names.split())
    assert corners(imported(scans, **scans_options("*ven*"))["scans"]) == [[1], [3]]


@pytest.mark.parametrize(
    "names",
    [
        "1/ct 1/seg_2 2/ct 2/seg_1",
        "a/ct a/seg_b b/ct b/seg_a",
        "301/ct_302 301/seg 302/ct_301 302/seg",
        "case01/ct case01/seg_02 case02/ct case02/seg_01",
        "1/ct 1/seg_1 2/ct 2/seg_2 3/ct 3/seg_7",
        " ".join(f"{at}/ct {at}/seg_{at + 1}" for at in range(1, 6)),
    ],
)
def test_a_short_name_is_a_record_s_where_the_other_records_show_it(imported, scans, names):
    write_all(scans, *names.split())
    fields, patterns = (("scans", scans), ("masks", scans)), {"scans": ["ct*"], "masks": ["seg*"]}
    with pytest.raises(SetupError, match=r"named after.*--same-visit"):
        imported(*fields, patterns=patterns)
    assert imported(*fields, patterns=patterns, same_visits=["scans", "masks"])


@pytest.mark.parametrize(
    "names",
    [
        "1/ct_2 2/ct_2 3/ct_4",
        "1/ct_3 2/ct_5 3/ct_2",
        "01/ct_1 02/ct_2 03/ct_3",
        "p1_1/ct_1 p2_1/ct_1 p3_2/ct_1",
        "1/ct_a 2/ct_b",
        "site1_001/img_1 site1_002/img_2 site2_001/img_3",
        "1/t1_3 2/t1_2 3/t1_4 4/t1_7 5/t1_5 6/t1_6",
    ],
)
def test_series_numbers_are_no_records_names(imported, scans, names):
    write_all(scans, *names.split())
    assert len(imported(scans)["scans"]) == len(names.split())
