import contextlib
import os
import signal
import sqlite3
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor

import pytest

from farpoint.errors import OperationFailed
from farpoint.site.policy import audit as audit_module
from farpoint.site.policy.audit import Audit
from tests.store.helpers import exit_code, start_process


def edit(state, script):
    with contextlib.closing(sqlite3.connect(state / "audit.sqlite")) as connection:
        connection.executescript(script)


def sums(state):
    return [(entry.count, entry.size_bytes) for entry in Audit(state).entries()]


@pytest.fixture
def log(tmp_path):
    log = Audit(tmp_path)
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


def test_a_head_kept_elsewhere_exposes_a_cut_that_took_the_anchor_too(log, tmp_path):
    head = log.verify().head
    log.record("open", "ada", [])
    assert log.verify(head).problem is None
    edit(tmp_path, "DELETE FROM entries WHERE number > 3")
    (tmp_path / "audit.anchor").unlink()
    assert "cut or rewritten" in log.verify(head).problem


def test_an_anchor_left_behind_by_a_crash_is_no_alarm(log, tmp_path):
    anchor = (tmp_path / "audit.anchor").read_bytes()
    log.record("open", "ada", [])
    (tmp_path / "audit.anchor").write_bytes(anchor)
    log.record("open", "ada", [])
    assert (log.verify().entries, log.verify().problem) == (7, None)


def test_the_first_of_a_tally_survives_a_kill(tmp_path):
    def release_and_die():
        Audit(tmp_path).tally("release", "ada", ["chest"], size_bytes=4, stream="s")
        os.kill(os.getpid(), signal.SIGKILL)

    assert exit_code(start_process(release_and_die)) == -signal.SIGKILL
    assert sums(tmp_path) == [(1, 4)]


def test_repeats_are_summed_until_flushed(tmp_path):
    log = Audit(tmp_path)
    for stream in "sssst":
        log.tally("release", "ada", ["chest"], size_bytes=4, stream=stream)
    assert sums(tmp_path) == [(1, 4), (1, 4)]
    log.flush()
    log.flush()
    assert sums(tmp_path) == [(1, 4), (1, 4), (3, 12)]


def test_past_the_limit_tallies_are_written_and_not_kept(tmp_path, monkeypatch):
    monkeypatch.setattr(audit_module, "TALLIES_MAX", 2)
    log = Audit(tmp_path)
    for stream in "abcc":
        log.tally("release", "ada", [], stream=stream)
    assert len(sums(tmp_path)) == 4
    log.flush()
    for stream in "cc":
        log.tally("release", "ada", [], stream=stream)
    assert len(sums(tmp_path)) == 5


def test_a_failed_flush_loses_nothing_and_stops_further_releases(tmp_path):
    log = Audit(tmp_path)
    for _ in range(3):
        log.tally("release", "ada", [], size_bytes=4)
    edit(tmp_path, "CREATE TRIGGER no BEFORE INSERT ON entries BEGIN SELECT RAISE(FAIL, 'x'); END")
    with pytest.raises(OperationFailed):
        log.flush()
    with pytest.raises(OperationFailed):
        log.tally("release", "ada", [], size_bytes=4)
    edit(tmp_path, "DROP TRIGGER no")
    log.flush()
    assert sums(tmp_path) == [(1, 4), (2, 8)]


def test_30_processes_with_threads_make_one_chain(tmp_path):
    def executor(stream):
        log = Audit(tmp_path)

        def work(step):
            log.tally("release", "ada", [], size_bytes=3, stream=stream)
            if step % 50 == 0:
                log.flush()

        with ThreadPoolExecutor(3) as threads:
            list(threads.map(work, range(200)))
        log.flush()

    processes = [start_process(executor, str(index)) for index in range(30)]
    assert {exit_code(process) for process in processes} == {0}
    assert [sum(column) for column in zip(*sums(tmp_path), strict=True)] == [6000, 18_000]
    assert Audit(tmp_path).verify().problem is None


def test_the_log_the_grants_and_the_command_line_load_no_pytorch():
    code = (
        "import sys, farpoint.cli, farpoint.site.policy.steward; sys.exit('torch' in sys.modules)"
    )
    assert subprocess.run([sys.executable, "-c", code], check=False).returncode == 0
