"""`farpoint site import`, as a steward types it and a researcher then sees it."""

import json
import re
from pathlib import Path
from shlex import split

import pytest

import farpoint as fp
from farpoint.cli import main
from tests.importers.exports import PIXELS, write_dicom, write_series
from tests.store.helpers import files

NAMES = [f"Patient{number:02}" for number in range(14)]


@pytest.fixture(scope="module")
def cluster():
    with fp.LocalCluster(sites=1, rtt_ms=1) as running:
        yield running


@pytest.fixture
def site(cluster, tmp_path, monkeypatch, capsys):
    """Run a command. Gives what it printed, or its one line of error."""
    monkeypatch.chdir(tmp_path)
    monkeypatch.setenv("FARPOINT_CONFIG", str(cluster.config_path(cluster.site_names[0])))

    def run(line, code=0):
        with pytest.raises(SystemExit) as ended:
            main(["site", *split(line)])
        out, err = capsys.readouterr()
        assert ended.value.code == code, err
        assert not code or re.fullmatch("error: .*\n", err)
        return err if code else out

    return run


def test_import_append_and_withdraw_by_name(cluster, site):
    for number, name in enumerate(NAMES):
        folder, step = ("first", 1) if number < 12 else ("more", 2)
        depths = range(0, 4, step)
        write_series(Path(folder, name, "a"), depths, PIXELS * 0 + number, SeriesDescription="Lung")
        write_series(Path(folder, name, "b"), [0, 7, 9], SeriesInstanceUID="1.2")
    rows = [f"{name},{'ill' if number > 10 else 'well'}" for number, name in enumerate(NAMES)]
    Path("l.csv").write_text("\n".join(["id,label", *rows]))
    finding = "--match lung --labels l.csv"
    said = site(f"import ct first {finding} --classes well,ill --spacing 1,1,2 --shape 5,4,2")
    assert "CT; values in HU; resampled to 1 x 1 x 2 mm" in said
    site("grant ct researcher --release aggregates")
    assert "in classes" in site(f"import ct more {finding} --append --classes ill,well", 1)
    assert "records 12 to 13" in site(f"import ct more {finding} --append")
    assert "already has 'Patient12'" in site(f"import ct more {finding} --append", 1)
    site("withdraw ct Patient03 Patient13 --yes")
    with cluster.connect() as session:
        [remote] = session.sites.values()
        described, data = remote.datasets()["ct"].descriptions, remote.dataset("ct")
        assert data["scans"].shape == (12, 1, 5, 4, 2)
        assert data["scans"].sum().item() == (sum(range(14)) - 3 - 13) * 40
        assert data["labels"].sum().item() == 2
    assert (described["scans"].spacing, described["labels"].classes) == ((1, 1, 2), ("well", "ill"))
    [listed] = [each for each in json.loads(site("datasets --json")) if each["name"] == "ct"]
    assert listed["descriptions"]["scans"]["units"] == "HU"
    assert not any(b"Patient" in path.read_bytes() for path in files(cluster.root))


def test_a_table_as_the_path(site):
    Path("t.csv").write_text("id,age,bmi\na,61,22\nb,47,30\n")
    assert "x float32[2, 2]" in site("import table t.csv --label x=age,bmi --map m.csv")
    assert [line[:3] for line in Path("m.csv").read_text().split()[1:]] == ["a,0", "b,1"]


@pytest.mark.parametrize(
    ("options", "problem"),
    [
        ("--spacing 0", "positive"),
        ("--spacing nan", "positive"),
        ("--spacing 1,1", "as many numbers"),
        ("--spacing 1e-4", "wider --spacing"),
        ("--spacing one", "takes numbers"),
        ("--pad-value inf --shape 9,9,9", "finite"),
        ("--colour blue", "rgb or grey"),
        ("--frames 0", "at least 1"),
        ("--channels a,b", "2 names"),
        ("--units mask=HU", "choose from scans"),
        ("--match nothing", "matches 'nothing'"),
        ("--map absent/m.csv", "another --map"),
        ("--append", "no dataset"),
    ],
)
def test_a_wrong_option_gives_one_line_and_stores_nothing(site, options, problem):
    write_series(Path("in/p"))
    assert problem in site(f"import wrong in {options}", 1)
    assert "wrong" not in site("datasets")
    assert not Path("wrong.records.csv").exists()


def test_a_library_s_long_error_is_one_line(site):
    write_dicom(Path("in/a.dcm"))
    Path("in/b.nrrd").write_text("NRRD0004\nsizes: x\n\n")
    assert "b.nrrd" in site("import wrong in", 1)
