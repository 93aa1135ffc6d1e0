import contextlib
import os
import random
import shutil
import signal
import sqlite3
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor

import pytest

from farpoint.errors import OperationFailed
from farpoint.site.catalogue import Embedded
from farpoint.site.policy import audit as audit_module
from tests.steward.helpers import FOLDERS, audit_in, back_up, released, restore
from tests.store.helpers import exit_code, start_process


def edit(folder, script):
    with contextlib.closing(sqlite3.connect(folder / "state" / "audit.sqlite")) as connection:
        connection.executescript(script)


def sums(folder):
    return [(entry.count, entry.size_bytes) for entry in audit_in(folder).entries()]


@pytest.fixture
def log(tmp_path):
    log = audit_in(tmp_path)
    for size_bytes in range(5):
        log.record("release", "ada", ["chest"], size_bytes=size_bytes, destination="south")
    return log


def test_entries_say_who_what_how_much_and_where(log):
    entry = list(log.entries())[3]
    assert (entry.researcher, entry.datasets) == ("ada", ("chest",))
    assert (entry.event, entry.size_bytes, entry.destination) == ("release", 3, "south")
    assert (log.verify().entries, log.verify().problem) == (5, None)


@pytest.mark.parametrize(
    ("script", "problem"),
    [
        ("UPDATE entries SET entry = replace(entry, 'ada', 'bob') WHERE number = 2", "2 was chan"),
        ("UPDATE entries SET entry = x'ff' WHERE number = 5", "5 was changed"),
        ("DELETE FROM entries WHERE number = 3", "3 to 3 were removed"),
        ("DELETE FROM entries WHERE number = 1", "1 to 1 were removed"),
        ("DELETE FROM entries WHERE number > 3", "4 to 5 were removed"),
        ("DELETE FROM entries", "1 to 5 were removed"),
    ],
)
def test_tampering_shows_and_later_entries_do_not_hide_it(log, tmp_path, script, problem):
    edit(tmp_path, script)
    assert problem in log.verify().problem
    for _ in range(6):
        log.record("open", "ada", [])
    assert problem in log.verify().problem


def test_a_head_kept_elsewhere_exposes_a_cut_that_took_every_catalogue_too(log, tmp_path):
    head = log.verify().head
    log.record("open", "ada", [])
    assert log.verify(head).problem is None
    edit(tmp_path, "DELETE FROM entries WHERE number > 3")
    for name in FOLDERS:
        shutil.rmtree(tmp_path / name / "catalogue")
    assert "cut or rewritten" in audit_in(tmp_path).verify(head).problem


def test_a_head_left_behind_by_a_crash_is_no_alarm_and_the_totals_catch_up(log, tmp_path):
    catalogues = [tmp_path / name / "catalogue" for name in FOLDERS]
    back_up(catalogues, "old")
    log.record("release", "ada", ["chest"], size_bytes=100)
    restore(catalogues, ["old"] * 3)
    log = audit_in(tmp_path)
    log.record("open", "ada", [])
    assert (log.verify().entries, log.verify().problem) == (7, None)
    restore([tmp_path / "state"], ["empty"])
    assert released(audit_in(tmp_path)) == (6, 110)


@pytest.mark.parametrize("age", ["old", "empty"])
def test_a_log_that_comes_back_old_fails_until_accepted_and_shows_all_that_left(log, tmp_path, age):
    back_up([tmp_path / "state"], "old")
    log.record("release", "bob", ["head"], size_bytes=7, count=3)
    restore([tmp_path / "state"], [age])
    log = audit_in(tmp_path)
    assert "to 6 were removed" in log.verify().problem
    for _ in range(2):
        assert released(log) == (8, 17)
        log.record("open", "ada", [])
    bobs = [(each.datasets, each.count) for each in log.entries() if each.researcher == "bob"]
    assert bobs == [(("head",), 3)]
    assert "to 6 were removed" in log.verify().problem
    log.accept_losses()
    assert (log.verify().problem, log.verify().accepted_losses) == (None, 1)
    edit(tmp_path, "UPDATE entries SET entry = replace(entry, 'bob', 'ada')")
    assert "was changed" in log.verify().problem


@pytest.mark.parametrize("is_of_an_earlier_release", [False, True])
@pytest.mark.parametrize("first", [1, 5])
def test_an_accepted_loss_covers_no_other_entries(log, tmp_path, first, is_of_an_earlier_release):
    back_up([tmp_path / "state"], "old")
    log.record("open", "bob", [])
    restore([tmp_path / "state"], ["old"])
    (log := audit_in(tmp_path)).record("open", "ada", [])
    log.accept_losses()
    if is_of_an_earlier_release:
        catalogue = Embedded(tmp_path / name for name in FOLDERS)
        unbound = dict.fromkeys(catalogue.scan("audit/accepted/"), b"true")
        catalogue.update(lambda transaction: transaction.changes.update(unbound))
        log.recover()
    assert log.verify().problem is None
    edit(tmp_path, f"DELETE FROM entries WHERE number BETWEEN {first} AND 5")
    for _ in range(2):
        assert "were removed" in log.verify().problem
        log.accept_losses()


@pytest.mark.parametrize("seed", range(5))
def test_at_every_moment_the_disk_shows_at_least_what_has_left(tmp_path, seed):
    rng, log, reader = random.Random(seed), audit_in(tmp_path), audit_in(tmp_path)
    count = size_bytes = 0
    for _ in range(300):
        size = rng.choice([0, 4, 4, 4, 1000])
        place, stream = rng.choice(["researcher", "south"]), rng.choice("st")
        log.tally("release", "ada", ["chest"], size_bytes=size, destination=place, stream=stream)
        count, size_bytes = count + 1, size_bytes + size
        match rng.randrange(60):
            case 0:
                log.flush()
            case 1:
                log.end_stream("s")
            case 2:
                log = audit_in(tmp_path)
                log.recover()
        shown = released(reader)
        assert shown[0] >= count and shown[1] >= size_bytes
    assert reader.verify().problem is None


def test_releases_during_a_slow_flush_are_covered_before_and_after_it(tmp_path, monkeypatch):
    log, reader, fsync = audit_in(tmp_path), audit_in(tmp_path), os.fsync
    kind = audit_module.EventKind("release", ("ada", (), ""))
    for _ in range(20):
        log.tally("release", "ada", [], size_bytes=1)
    left = [20]
    assert released(reader)[0] >= 20

    def release_meanwhile(descriptor):
        while log.try_tally(kind, 1):
            left[0] += 1
        assert released(reader)[0] >= left[0]
        fsync(descriptor)

    monkeypatch.setattr(os, "fsync", release_meanwhile)
    for _ in range(3):
        log.flush()
    log.flush(closing=True)
    assert left[0] > 20
    log.flush(closing=True)
    assert released(reader) == (left[0], left[0])


def test_a_steady_stream_of_releases_stops_needing_the_disk(tmp_path):
    log, kind = audit_in(tmp_path), audit_module.EventKind("release", ("ada", (), ""))
    for _ in range(1000):
        log.tally("release", "ada", [], size_bytes=4)
    assert log.verify().entries < 20
    for _ in range(2):
        for _ in range(1000):
            log.tally("release", "ada", [], size_bytes=4)
        log.flush()
    for _ in range(3):
        assert all(log.try_tally(kind, 4) for _ in range(1500))
        log.flush()


def test_the_first_of_a_tally_survives_a_kill(tmp_path):
    def release_and_die():
        audit_in(tmp_path).tally("release", "ada", ["chest"], size_bytes=4, stream="s")
        os.kill(os.getpid(), signal.SIGKILL)

    assert exit_code(start_process(release_and_die)) == -signal.SIGKILL
    assert sums(tmp_path) == [(1, 4)]


def test_repeats_are_summed_until_flushed_and_an_idle_allowance_closes(tmp_path, monkeypatch):
    log = audit_in(tmp_path)
    for stream in "ssssst":
        log.tally("release", "ada", ["chest"], size_bytes=4, stream=stream)
    assert sums(tmp_path) == [(1, 4), (1, 4), (1, 4), (4, 16)]
    monkeypatch.setattr(audit_module, "IDLE_S", 0)
    log.flush()
    log.flush()
    assert sums(tmp_path) == [(1, 4), (1, 4), (1, 4), (3, 12)]


@pytest.mark.parametrize(("idle_s", "waits_a_round"), [(60, 0), (0, 1)], ids=["steady", "pausing"])
def test_rounds_of_one_size_stop_waiting_for_the_disk(tmp_path, monkeypatch, idle_s, waits_a_round):
    monkeypatch.setattr(audit_module, "IDLE_S", idle_s)
    log, kind = audit_in(tmp_path), audit_module.EventKind("release", ("ada", ("chest",), "s"))
    waits = []
    for _ in range(6):
        waits.append(0)
        for _ in range(33):
            if not log.try_tally(kind, 4):
                log.write(kind, 4)
                waits[-1] += 1
        log.flush()
    assert waits[1:] == [waits_a_round] * 5
    log.end_stream("s")
    assert [sum(column) for column in zip(*sums(tmp_path), strict=True)] == [6 * 33, 6 * 33 * 4]


def test_past_the_limit_tallies_are_written_and_not_kept(tmp_path, monkeypatch):
    monkeypatch.setattr(audit_module, "TALLIES_MAX", 2)
    log = audit_in(tmp_path)
    for stream in "abcc":
        log.tally("refusal", "ada", [], stream=stream)
    assert len(sums(tmp_path)) == 4
    log.flush()
    for stream in "cc":
        log.tally("refusal", "ada", [], stream=stream)
    assert len(sums(tmp_path)) == 5


def test_a_failed_flush_loses_nothing_and_stops_further_releases(tmp_path):
    log = audit_in(tmp_path)
    for _ in range(4):
        log.tally("release", "ada", [], size_bytes=4)
    edit(tmp_path, "CREATE TRIGGER no BEFORE INSERT ON entries BEGIN SELECT RAISE(FAIL, 'x'); END")
    with pytest.raises(OperationFailed):
        log.flush()
    with pytest.raises(OperationFailed):
        log.tally("release", "ada", [], size_bytes=4)
    edit(tmp_path, "DROP TRIGGER no")
    log.flush()
    assert sums(tmp_path) == [(1, 4), (1, 4), (2, 8)]


def test_30_processes_with_threads_make_one_chain(tmp_path):
    def executor(stream):
        log = audit_in(tmp_path)

        def work(step):
            log.tally("release", "ada", [], size_bytes=3, stream=stream)
            if step % 50 == 0:
                log.flush()

        with ThreadPoolExecutor(3) as threads:
            list(threads.map(work, range(200)))
        log.flush(closing=True)

    processes = [start_process(executor, str(index)) for index in range(30)]
    assert {exit_code(process) for process in processes} == {0}
    assert [sum(column) for column in zip(*sums(tmp_path), strict=True)] == [6000, 18_000]
    assert audit_in(tmp_path).verify().problem is None


def test_the_log_the_grants_and_the_command_line_load_no_pytorch():
    code = (
        "import sys, farpoint.cli, farpoint.site.policy.steward; sys.exit('torch' in sys.modules)"
    )
    assert subprocess.run([sys.executable, "-c", code], check=False).returncode == 0
