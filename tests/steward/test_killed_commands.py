"""Each of the steward's commands is killed, and run again. The outcome is that of one run."""

import contextlib
import errno
import io
import itertools
import os
import random
import shutil
from pathlib import Path

import numpy as np
import pytest
import torch

import farpoint as fp
from farpoint import cli
from farpoint.cli.record_map import RecordMap
from farpoint.config import load_site_config
from farpoint.site.policy import acts, grants
from farpoint.site.policy.recovery import recover_policy, recover_records
from farpoint.site.policy.steward import Steward
from tests.store.helpers import exit_code, files_holding, start_process

SITE, KILLED = "site-00", 9
POINTS_MAX = int(os.environ.get("FARPOINT_KILL_POINTS", 8))
"""For each command: a seeded sample of them. A large number tries every point."""
CHANGES = ("mkdir", "pwrite", "ftruncate", "fsync", "fdatasync", "replace", "unlink")
READS = ("open", "pread", "preadv", "listdir", "scandir", "stat")
VALUES = torch.rand(20, 4, generator=torch.Generator().manual_seed(0))
"""Patient `p3` has row 3."""
COLUMNS = "--label x=a,b,c,d"
COMMANDS = {
    "import": f"import other more.csv {COLUMNS}",
    "append": f"import chest more.csv {COLUMNS} --append",
    "append without names": "import chest x=more.npy --append --channels x=a,b,c,d",
    "overwrite": f"import chest more.csv {COLUMNS} --overwrite",
    "withdraw": "withdraw chest p3 p4 --yes",
    "withdraw by id": "withdraw chest --id 3 --yes",
    "delete": "delete chest --yes",
    "delete a save": "delete cohort --yes",
    "grant": "grant chest ada --epsilon 100",
    "revoke": "revoke chest researcher",
    "cap": "cap chest 3",
    "block": "block ada",
    "unblock": "unblock mallory",
    "stop": "stop-releases",
    "resume": "resume-releases",
    "accept a loss": "audit --accept-loss",
}


def run(line):
    with pytest.raises(SystemExit) as ended:
        cli.main(["site", *line.split(), "--config", f"{SITE}/site.toml"])
    return ended.value.code


def write_table(path, patients):
    rows = (",".join([f"p{each}", *map(repr, VALUES[each].tolist())]) for each in patients)
    path.write_text("\n".join(["id,a,b,c,d", *rows]))


@pytest.fixture(scope="module")
def template(tmp_path_factory):
    root = tmp_path_factory.mktemp("template")
    with fp.LocalCluster(1, rtt_ms=0) as cluster, contextlib.chdir(cluster.root):
        write_table(Path("first.csv"), range(16))
        write_table(Path("more.csv"), range(16, 20))
        np.save("more.npy", VALUES[16:].numpy())
        assert run(f"import chest first.csv {COLUMNS}") == run("block mallory") == 0
        cluster.grant(SITE, "chest", release="aggregates")
        with cluster.connect() as session:
            site = session.sites[SITE]
            x = site.dataset("chest")["x"]
            site.save("cohort", {"with": x[:8], "without": x[8:], "mean": x.mean(0)})
        cluster.kill(SITE)
        shutil.copytree(".", root / "site", ignore=shutil.ignore_patterns("run"))
    return root / "site"


@pytest.fixture
def fresh_site(template, tmp_path, monkeypatch):
    # No executor is running, so none has a cached grant to outwait.
    monkeypatch.setattr(acts, "STALE_SECONDS_MAX", 0)
    monkeypatch.setattr(grants, "BLOCKS_READ_EVERY_S", 0)
    numbers = itertools.count()

    def enter():
        monkeypatch.chdir(shutil.copytree(template, tmp_path / str(next(numbers))))

    return enter


def steward():
    return Steward(load_site_config(Path(SITE, "site.toml")))


def outcome():
    """All that a steward, a researcher or somebody with the disks could find."""
    files = [bool(files_holding(Path(SITE), row)) for row in VALUES]
    site, datasets = steward(), {}
    for each in site.store.list():
        values = {key: value.tolist() for key, value in site.store.open(each.name).fields.items()}
        datasets[each.name] = values, each.records.ranges()
        if each.owner is None:
            names = RecordMap(Path(f"{each.name}.records.csv"), each, may_be_partial=False)
            for row, id_ in zip(values["x"], each.records.ids_of(range(20)), strict=False):
                if any(b.is_named and b.start <= id_ < b.stop for b in each.records.batches):
                    assert names.ids_of([f"p{VALUES.tolist().index(row)}"]) == {id_}
    assert site.audit.verify().problem is None
    return {
        "files": files,
        "datasets": datasets,
        "grants": [
            (g.dataset, g.researcher, g.epsilon, g.version == site.store.entry(g.dataset).version)
            for g in site.grants.list()
        ],
        "switches": (site.grants.blocked(), site.grants.releases_stopped()),
        "cap": site.budgets.cap("chest"),
        "events": {(e.event, e.researcher, e.datasets, e.detail) for e in site.audit.entries()},
        "unfinished": site.catalogue.scan("acts/"),
    }


def run_until(line, point):
    """Be killed just before that one of the calls that change a disk."""
    counter = itertools.count()

    def wrap(call):
        return lambda *a, **k: os._exit(KILLED) if next(counter) == point else call(*a, **k)

    for name in CHANGES:
        setattr(os, name, wrap(getattr(os, name)))
    code = run(line)
    Path("points").write_text(str(next(counter)))
    os._exit(code)


def run_with_a_read_error(line, point):
    """That one of the calls that read the site's folders fails."""
    counter, here = itertools.count(), os.getcwd()

    def wrap(call):
        def perhaps_fail(file, *arguments, **options):
            path = os.readlink(f"/proc/self/fd/{file}") if isinstance(file, int) else str(file)
            if path.startswith((here, SITE)) and next(counter) == point:
                raise OSError(errno.EIO, os.strerror(errno.EIO))
            return call(file, *arguments, **options)

        return perhaps_fail

    for name in READS:
        setattr(os, name, wrap(getattr(os, name)))
    io.open = wrap(io.open)
    code = run(line)
    Path("points").write_text(str(next(counter)))
    os._exit(code)


def points_of(line, runner=run_until):
    """Runs it once."""
    assert exit_code(start_process(runner, line, -1)) == 0
    count = int(Path("points").read_text())
    width = -(-count // POINTS_MAX)
    rng = random.Random(line)
    return [rng.randrange(low, min(low + width, count)) for low in range(0, count, width)]


@pytest.mark.parametrize("command", COMMANDS)
def test_a_killed_command_that_is_run_again_ends_as_one_run_does(fresh_site, command):
    line = COMMANDS[command]
    fresh_site()
    points, expected = points_of(line), outcome()
    for point in points:
        fresh_site()
        assert exit_code(start_process(run_until, line, point)) == KILLED
        run(line)
        assert outcome() == expected, point


@pytest.mark.parametrize("command", ["append", "overwrite", "withdraw", "delete", "delete a save"])
def test_a_command_that_meets_a_read_error_fails_or_is_right(fresh_site, command):
    line = COMMANDS[command]
    fresh_site()
    points, expected = points_of(line, run_with_a_read_error), outcome()
    for point in points:
        fresh_site()
        if exit_code(start_process(run_with_a_read_error, line, point)):
            run(line)
        assert outcome() == expected, point


@pytest.mark.parametrize("finisher", ["start", "command"])
@pytest.mark.parametrize("command", ["append", "overwrite", "withdraw", "delete", "revoke"])
def test_what_follows_a_killed_command_finishes_and_logs_it_once(fresh_site, command, finisher):
    def finish():
        if finisher == "command":
            # It writes to the store, which also sweeps away an import that never got far.
            assert run(f"import other first.csv {COLUMNS} --dtype x=float64") == 0
        else:
            site, config = steward(), load_site_config(Path(SITE, "site.toml"))
            recover_policy(config.state, site.catalogue, site.audit)
            recover_records(config, site.catalogue, site.audit, site.store)
        return outcome(), sorted(each.event for each in steward().audit.entries())

    line = COMMANDS[command]
    fresh_site()
    undone = finish()
    fresh_site()
    points, done = points_of(line), finish()
    found = []
    for point in points:
        fresh_site()
        assert exit_code(start_process(run_until, line, point)) == KILLED
        found.append(finish())
        assert found[-1] in (undone, done), point
    assert found[-1] == done


def test_an_init_that_is_killed_at_any_point_can_be_run_again(tmp_path, monkeypatch):
    def init():
        with pytest.raises(SystemExit) as ended:
            cli.main(["site", "init", SITE, "--name", SITE, "--listen", "127.0.0.1:1"])
        os._exit(ended.value.code)

    def init_until(point):
        counter = itertools.count()

        def wrap(call):
            def then_perhaps_die(*arguments, **options):
                result = call(*arguments, **options)
                return os._exit(KILLED) if next(counter) == point else result

            return then_perhaps_die

        for name in (*CHANGES, "open"):
            setattr(os, name, wrap(getattr(os, name)))
        init()

    for point in itertools.count():
        (folder := tmp_path / str(point)).mkdir()
        monkeypatch.chdir(folder)
        if exit_code(start_process(init_until, point)) != KILLED:
            break
        assert Path(SITE, "site.toml").exists() or exit_code(start_process(init)) == 0, point
        assert Path(SITE, "credentials", "request.pem").read_text() and run("datasets") == 0
    assert point > 10
