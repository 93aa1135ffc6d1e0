"""The map of records names the right patient, or the command is refused."""

import csv
import re
import shutil
import unicodedata
from pathlib import Path
from shlex import split

import numpy as np
import pytest
import torch

import farpoint as fp
from farpoint import cli
from farpoint.cli import datasets, records
from farpoint.errors import OperationFailed
from farpoint.site.policy.steward import Steward
from tests.importers.exports import write_picture, write_series
from tests.steward.helpers import FOLDERS, back_up, restore, steward_in
from tests.store import second_release
from tests.store.helpers import files_holding

MAP = Path("d.records.csv")


@pytest.fixture
def site(tmp_path, monkeypatch, capsys):
    """Runs a command, and gives what it printed."""
    monkeypatch.chdir(tmp_path)
    for module in (datasets, records):
        monkeypatch.setattr(module, "steward_of", lambda _: steward_in(tmp_path))

    def run(line, code=0):
        with pytest.raises(SystemExit) as ended:
            cli.main(["site", *split(line)])
        said = "".join(capsys.readouterr())
        assert ended.value.code == code, said
        return said

    return run


def table(**patients):
    """The arguments that import these names with their values."""
    with open("table.csv", "w", encoding="utf-8", newline="") as file:
        csv.writer(file).writerows([("id", "v"), *patients.items()])
    return "import d table.csv --label v=v"


def left():
    return steward_in(Path.cwd()).store.open("d").fields["v"].tolist()


def test_rows_from_before_a_restore_name_nobody(site, tmp_path):
    folders = [tmp_path / each for each in FOLDERS]
    site(table(a=1, b=2))
    back_up(folders, "old")
    site(table(c=3) + " --append")
    restore(folders, ["old"] * 3)
    site(table(d=4) + " --append")
    assert "the site does not have" in site("withdraw d c --yes", 1)
    site(table(c=3) + " --append")
    site("withdraw d c --yes")
    assert left() == [1, 2, 4]


def test_an_append_that_fails_after_its_commit_is_in_the_map(site, monkeypatch):
    def fail(*_, **__):
        raise OperationFailed("the log's disk is full")

    site(table(a=1, b=2))
    with monkeypatch.context() as patch:
        patch.setattr("farpoint.site.policy.audit.Audit.record", fail)
        assert "has taken effect" in site(table(c=3) + " --append", 1)
    assert "already has 'c'" in site(table(c=3) + " --append", 1)
    site("withdraw d c --yes")
    assert left() == [1, 2]
    events = [each.event for each in steward_in(Path.cwd()).audit.entries()]
    assert events == ["import", "append", "withdraw"]


def test_appending_and_withdrawing_need_a_map_of_every_named_record(site):
    site(table(a=1, b=2))
    assert "--partial-map" in site(table(a=1) + " --append --map other.csv", 1)
    assert not list(Path().glob("other*"))
    site(table(a=1, c=3) + " --append --map other.csv --partial-map")
    assert "lacks 2 of the records" in site("withdraw d a --yes", 1)
    MAP.write_bytes(MAP.read_bytes() + Path("other.csv").read_bytes())
    site("withdraw d a --yes")
    assert left() == [2, 3]


@pytest.mark.parametrize(
    ("name", "again"),
    [("p1", "P1"), ("007", "7"), ("p1", "p1.nii.gz"), ("p1", "march/p1"), ("march/p1", "p1")],
)
def test_another_spelling_of_a_name_is_no_new_patient(site, name, again):
    site(table(**{name: 1, "b": 2}))
    assert f"as {name!r}" in site(table(**{again: 1}) + " --append", 1)
    site(f"withdraw d {name} --yes")
    site(table(**{again: 1}) + " --append")
    assert left() == [2, 1]


def test_a_withdrawal_does_not_guess_whether_two_spellings_are_one_patient(site):
    # A table with both spellings is refused, but a folder may have both.
    for value, name in enumerate(
        ("p1", "P1", unicodedata.normalize("NFD", "Zoë"), "a/1", "b/1"), 1
    ):
        write_picture(Path(f"s/{name}.png"), np.full((1, 1), value, np.uint8))
    site("import d v=s --each-scan")
    assert "both" in site("withdraw d p1 --yes", 1)
    site("withdraw d p1 P1 Zoë a/1 --yes")
    assert left() == [[[[5]]]]


@pytest.mark.parametrize(
    "names", [("p3", "p3_ct"), ("p3_image", "p3"), ("p3/ct", "p3_ct")], ids=str
)
def test_a_patient_is_not_appended_again_under_an_ending(site, names):
    for folder, name in zip(("old", "new"), names, strict=True):
        for each in (name, name.replace("p3", folder)):
            write_picture(Path(f"{folder}/{each}.png"), np.zeros((1, 1), np.uint8))
    site("import d v=old")
    assert "already has 'p3" in site("import d v=new --append", 1)


def test_a_withdrawal_takes_all_of_a_patients_scans_or_none(site):
    for value, name in enumerate(("old/p3_ct", "old/p4_ct", "new/p3_image", "new/p5_image")):
        write_picture(Path(f"{name}.png"), np.full((1, 1), value, np.uint8))
    site("import d v=old --each-scan")
    site("import d v=new --each-scan --append")
    assert "such as 'p3_ct'" in site("withdraw d p3 --yes", 1)
    assert "both" in site("withdraw d p3_ct --yes", 1)
    site("withdraw d p3_ct p3_image --yes")
    assert left() == [[[[1]]], [[[3]]]]


@pytest.mark.parametrize("order", [1, -1])
def test_a_loose_series_is_known_by_its_patient(site, order):
    for at, patient in enumerate(("p3", "p4")):
        write_series(Path("folders", patient), PatientID=patient, SeriesInstanceUID=f"1.{at}")
    for at, patient in enumerate(("p3", "p5")):
        write_series(Path("loose"), prefix=patient, PatientID=patient, SeriesInstanceUID=f"2.{at}")
    first, second = ("folders", "loose")[::order]
    site(f"import d v={first}")
    assert "already has" in site(f"import d v={second} --append", 1)


def test_rows_without_ids_are_known_by_an_older_map_too(site):
    Path("t.csv").write_text("v\n1\n2\n")
    site("import d t.csv --label v=v")
    MAP.write_text(re.sub(r" \([0-9a-f]{8}\)", "", MAP.read_text()))
    assert "as 't.csv line 2'" in site("import d t.csv --label v=v --append", 1)


def test_values_without_names_are_not_appended_twice_by_accident(site):
    for name, values in {"first": [1, 2], "more": [3, 4], "other": [3, 5]}.items():
        np.save(f"{name}.npy", np.array(values, "float32"))
    site("import d v=first.npy")
    site("import d v=more.npy --append")
    site("withdraw d --id 2 --yes")
    assert "as records 2 to 3" in site("import d v=more.npy --append", 1)
    site("import d v=other.npy --append")
    site("import d v=more.npy --append --yes")
    assert left() == [1, 2, 4, 3, 5, 3, 4]


def test_no_name_is_a_formula_and_each_can_be_withdrawn(site):
    names = ["=1+2", "+a", "-b", "@c", "'=1+2"]
    site(table(last=9, **dict(zip(names, range(5), strict=True))))
    with MAP.open(newline="") as file:
        assert not [cell for row in csv.reader(file) for cell in row if cell[0] in "=+-@"]
    for count, name in enumerate(names, 1):
        site(f'withdraw --yes d -- "{name}"')
        assert left() == [9, *range(count, 5)]


def test_the_map_and_the_saves_of_the_second_release_still_work(tmp_path, monkeypatch):
    name, scans = second_release.SITE, second_release.SCANS
    monkeypatch.chdir(second_release.unpack(tmp_path))

    def withdraw(patient, *options):
        config = ["--config", str(cluster.config_path(name))]
        with pytest.raises(SystemExit) as ended:
            cli.main(["site", "withdraw", "chest", patient, "--yes", *options, *config])
        return ended.value.code

    with fp.LocalCluster(1, rtt_ms=0, root=tmp_path) as cluster, cluster.connect() as session:
        site, whole = session.sites[name], Path(second_release.MAP).read_text().splitlines()
        Path("part.csv").write_text("\n".join(whole[:-1]))
        assert withdraw("p00", "--map", "part.csv") == 1
        shutil.copy(second_release.MAP, "twice.csv")
        with open("twice.csv", "a") as file:
            file.write(whole[-1].replace("p47", "other"))
        assert withdraw("p47", "--map", "twice.csv") == 1

        # Rows 23 to 34 of their time, and ids 24 to 35, meet rows that are known by their ids.
        both = torch.cat([site.dataset("after")["scans"], site.dataset("chest")["scans"][39:]])
        site.save("both", {"scans": both})
        assert withdraw("p23") == withdraw("p39") == 0
        assert not files_holding(tmp_path, scans[23])
        assert site.dataset("after")["scans"].sum().item() == scans[24:36].sum().item()
        assert len(site.dataset("both")["scans"] + 1) == 20
        assert withdraw("p35") == 0
        assert not files_holding(tmp_path, scans[35])
    assert Steward(cluster.config(name)).import_named("chest").records.withdrawn == [5, 23, 35, 39]


@pytest.mark.parametrize("repeats", [1, 10])
def test_an_array_with_a_few_scans_that_the_dataset_has_is_refused(site, repeats):
    scans = np.random.default_rng(0).random((260, 1024), "float32")
    np.save("old.npy", scans[:200])
    np.save("new.npy", scans[200 - repeats :])
    site("import d v=old.npy")
    assert "already has" in site("import d v=new.npy --append", 1)
