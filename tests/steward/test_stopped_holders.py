"""A process that is stopped inside one of the site's locks holds nobody up for long."""

import contextlib
import ctypes
import fcntl
import os
import signal
import sqlite3
import subprocess
import sys
import threading
import time

import psutil
import pytest
import torch

from farpoint.errors import OperationFailed
from farpoint.site import locks
from farpoint.site.durable import opened
from tests.steward.helpers import FOLDERS, back_up, restore, steward_in
from tests.store.helpers import exit_code, start_process

PTRACE_TRACEME = 0
STOPS_ITSELF = "import signal; signal.raise_signal(signal.SIGSTOP)"
ACTS = {
    "catalogue": ("/catalogue/", lambda steward, name: steward.block(name)),
    "audit log": ("/catalogue/", lambda steward, name: steward.audit.record("open", name, [])),
    "dataset": (
        "/datasets/",
        lambda steward, name: steward.store.save(
            "d", {"x": torch.ones(2)}, owner="ada", overwrite=True
        ),
    ),
}


@pytest.mark.parametrize("lock", ACTS)
def test_both_the_holder_and_the_waiter_finish(tmp_path, lock):
    place, act = ACTS[lock]

    def stop_inside():
        def stopping(descriptor, fsync=os.fsync):
            if place in os.readlink(f"/proc/self/fd/{descriptor}"):
                os.fsync = fsync
                os.kill(os.getpid(), signal.SIGSTOP)
            fsync(descriptor)

        steward = steward_in(tmp_path)
        os.fsync = stopping
        act(steward, "first")

    def stop_outside():
        os.kill(os.getpid(), signal.SIGSTOP)

    assert exit_code(start_process(lambda: act(steward_in(tmp_path), "earlier"))) == 0
    holder, bystander = processes = [start_process(stop_inside), start_process(stop_outside)]
    try:
        for each in processes:
            os.waitpid(each.pid, os.WUNTRACED)
        processes.append(waiter := start_process(lambda: act(steward_in(tmp_path), "second")))
        for each in (waiter, holder):
            each.join(20)
        assert (waiter.exitcode, holder.exitcode, bystander.exitcode) == (0, 0, None)
    finally:
        for each in processes:
            each.kill()
            each.join()


def hold_sqlites_lock(folder):
    connection = sqlite3.connect(folder / "state" / "audit.sqlite")
    connection.executescript("PRAGMA locking_mode = EXCLUSIVE; BEGIN EXCLUSIVE")
    os.kill(os.getpid(), signal.SIGSTOP)


def stop_under_a_debugger(folder):
    def stop(_):
        assert ctypes.CDLL(None).ptrace(PTRACE_TRACEME, 0, None, None) == 0
        os.kill(os.getpid(), signal.SIGSTOP)

    steward_in(folder).catalogue.update(stop)


@pytest.mark.parametrize("hold", [hold_sqlites_lock, stop_under_a_debugger])
def test_the_stop_switch_passes_other_stopped_holders(tmp_path, monkeypatch, hold):
    monkeypatch.setattr(locks, "TRACED_S_MAX", 0)
    assert exit_code(start_process(lambda: steward_in(tmp_path).block("earlier"))) == 0
    processes = [start_process(hold, tmp_path)]
    try:
        assert os.WIFSTOPPED(os.waitpid(processes[0].pid, os.WUNTRACED)[1])
        processes.append(waiter := start_process(lambda: steward_in(tmp_path).stop_releases(True)))
        waiter.join(20)
        assert waiter.exitcode == 0
    finally:
        for each in processes:
            each.kill()
            each.join()


@pytest.mark.timeout(120)
@pytest.mark.parametrize("end", ["the holder ends", "the command is killed"])
def test_releases_stop_while_the_switch_waits_for_a_holder_out_of_reach(tmp_path, monkeypatch, end):
    def stop(_):
        os.kill(os.getpid(), signal.SIGSTOP)

    # From another container, no process shows.
    monkeypatch.setattr(locks.psutil, "pids", list)
    monkeypatch.setattr(locks, "HURRIED_STILL_S_MAX", 1000)
    (steward := steward_in(tmp_path)).catalogue.settle()
    processes = [holder := start_process(steward.catalogue.update, stop)]
    try:
        os.waitpid(holder.pid, os.WUNTRACED)
        assert not steward.grants.releases_stopped()
        processes.append(waiter := start_process(lambda: steward_in(tmp_path).stop_releases(True)))
        while not steward.grants.releases_stopped():
            time.sleep(0.01)
        (holder if end == "the holder ends" else waiter).kill()
        waiter.join()
    finally:
        for each in processes:
            each.kill()
            each.join()
    is_logged = "stop-releases" in [each.event for each in steward.audit.entries()]
    assert steward.grants.releases_stopped() == is_logged == (end == "the holder ends")


def looking_for_holders(monkeypatch, descriptor, byte=None):
    """Returns once a waiter would have looked for them three times."""

    def pids(real=psutil.pids):
        looks.append(None)
        return real()

    looks = []
    monkeypatch.setattr(locks.psutil, "pids", pids)
    monkeypatch.setattr(locks, "PATIENCE_S", 0.01)
    monkeypatch.setattr(locks, "TRACED_S_MAX", 0)
    with locks.resuming_holders(locks.inode_of(descriptor), byte):
        while len(looks) < 4:
            time.sleep(0.01)


@pytest.mark.timeout(120)
@pytest.mark.parametrize(
    "program",
    [["sh", "-c", "kill -STOP $$"], [sys.executable, "-c", STOPS_ITSELF]],
    ids=["shell", "python"],
)
def test_another_program_that_holds_a_lock_gets_no_signal(tmp_path, monkeypatch, program):
    with opened(tmp_path) as descriptor, locks.file_lock(descriptor):
        other = subprocess.Popen(program, pass_fds=[descriptor])
        try:
            os.waitpid(other.pid, os.WUNTRACED)
            looking_for_holders(monkeypatch, descriptor)
            assert psutil.Process(other.pid).status() == psutil.STATUS_STOPPED
        finally:
            other.kill()
            other.wait()


@pytest.mark.timeout(120)
def test_a_debugged_process_is_killed_only_for_the_lock_that_it_holds(tmp_path, monkeypatch):
    def hold():
        with opened(tmp_path / "lock", os.O_RDWR) as own, locks.byte_lock(own, 17):
            assert ctypes.CDLL(None).ptrace(PTRACE_TRACEME, 0, None, None) == 0
            os.kill(os.getpid(), signal.SIGSTOP)

    (tmp_path / "lock").touch()
    holder = start_process(hold)
    try:
        os.waitpid(holder.pid, os.WUNTRACED)
        with opened(tmp_path / "lock", os.O_RDWR) as descriptor:
            looking_for_holders(monkeypatch, descriptor, 7)
            assert holder.is_alive()
            with locks.byte_lock(descriptor, 17):
                assert exit_code(holder) == -signal.SIGKILL
    finally:
        holder.kill()
        holder.join()


@contextlib.contextmanager
def frozen_in(monkeypatch, place, act):
    """A process that no waiter can see stops at its first sync there. It goes on afterwards."""

    def stop_inside():
        def stopping(descriptor, fsync=os.fsync):
            if place in os.readlink(f"/proc/self/fd/{descriptor}"):
                os.fsync = fsync
                os.kill(os.getpid(), signal.SIGSTOP)
            fsync(descriptor)

        os.fsync = stopping
        act()

    monkeypatch.setattr(locks.psutil, "pids", list)
    holder = start_process(stop_inside)
    try:
        assert os.WIFSTOPPED(os.waitpid(holder.pid, os.WUNTRACED)[1])
        yield holder
    finally:
        os.kill(holder.pid, signal.SIGCONT)
        holder.join()


def in_a_process(function):
    """SQLite's connections must not reach a forked child."""
    assert exit_code(start_process(function)) == 0


@pytest.mark.timeout(120)
@pytest.mark.parametrize("end", ["it goes on", "it is killed"])
@pytest.mark.parametrize("lock", ["catalogue", "audit log"])
def test_the_switches_pass_a_holder_out_of_reach_and_last(tmp_path, monkeypatch, lock, end):
    def prepare():
        steward_in(tmp_path).add_dataset("chest", {"x": torch.ones(20, 2)})
        steward_in(tmp_path).grant("chest", "ada")

    def hold():
        def renew_the_grant(changes):
            changes.changes.update(changes.scan("grants/"))
            os.fsync(os.open(tmp_path / "state" / "audit.lock", os.O_RDONLY))

        steward = steward_in(tmp_path)
        if lock == "catalogue":
            steward.catalogue.update(renew_the_grant)
        else:
            with opened(tmp_path / "state" / "audit.lock") as own, locks.file_lock(own):
                os.fsync(own)

    def switches():
        grants = steward_in(tmp_path).grants
        return grants.list(), grants.blocked(), grants.releases_stopped()

    in_a_process(prepare)
    folders = [tmp_path / name for name in FOLDERS]
    with frozen_in(monkeypatch, "audit.lock", hold) as holder:
        in_a_process(lambda: steward_in(tmp_path).revoke("chest", "ada"))
        in_a_process(lambda: steward_in(tmp_path).block("eve"))
        in_a_process(lambda: steward_in(tmp_path).stop_releases(True))
        assert switches() == ([], ["eve"], True)
        back_up(folders, "held up")
        if end == "it is killed":
            holder.kill()
    assert switches() == ([], ["eve"], True)
    (steward := steward_in(tmp_path)).unblock("eve")
    assert not list(tmp_path.glob("state/catalogue/notice-*"))
    restore(folders[1:], ["held up", "empty"])
    assert switches() == ([], [], True)
    events = [each.event for each in steward.audit.entries()]
    assert events[2:] == ["revoke", "block", "stop-releases", "unblock"]
    assert steward.audit.verify().problem is None


@pytest.mark.timeout(120)
@pytest.mark.parametrize("lock", ACTS)
def test_a_wait_for_a_holder_out_of_reach_ends_in_an_error(tmp_path, monkeypatch, lock):
    def wait():
        with pytest.raises(OperationFailed, match="holds one of the site's locks"):
            steward = steward_in(tmp_path)
            steward.grants.stop_releases(False) if lock == "catalogue" else act(steward, "second")

    place, act = ACTS[lock]
    monkeypatch.setattr(locks, "STILL_S_MAX", 1)
    in_a_process(lambda: act(steward_in(tmp_path), "earlier"))
    with frozen_in(monkeypatch, place, lambda: act(steward_in(tmp_path), "first")) as holder:
        assert {exit_code(each) for each in [start_process(wait) for _ in range(4)]} == {0}
    assert holder.exitcode == 0
    in_a_process(lambda: act(steward_in(tmp_path), "third"))


@pytest.mark.timeout(120)
@pytest.mark.parametrize("has_threads", [True, False])
def test_a_holder_that_runs_is_waited_for_however_long(tmp_path, monkeypatch, has_threads):
    def hold():
        with opened(tmp_path) as own, locks.file_lock(own):
            (tmp_path / "held").touch()
            time.sleep(5)
            (tmp_path / "done").touch()

    monkeypatch.setattr(locks, "STILL_S_MAX", 2)
    monkeypatch.setattr(locks, "_LEFT_THREADS_MAX", 100 * has_threads)
    holder = start_process(hold)
    while not (tmp_path / "held").exists():
        time.sleep(0.01)
    with opened(tmp_path) as descriptor, locks.file_lock(descriptor):
        assert (tmp_path / "done").exists()
    assert exit_code(holder) == 0


@pytest.mark.timeout(120)
def test_a_wait_that_was_given_up_keeps_no_lock(tmp_path, monkeypatch):
    monkeypatch.setattr(locks, "STILL_S_MAX", 0)
    with opened(tmp_path) as other:
        fcntl.flock(other, fcntl.LOCK_EX)
        with opened(tmp_path) as own, pytest.raises(OperationFailed), locks.file_lock(own):
            pass
    for thread in threading.enumerate():
        if thread.name == "lock left":
            thread.join()
    with opened(tmp_path) as other:
        fcntl.flock(other, fcntl.LOCK_EX | fcntl.LOCK_NB)
