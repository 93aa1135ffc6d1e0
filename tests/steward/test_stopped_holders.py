"""A process that is stopped inside one of the site's locks holds nobody up for long."""

import ctypes
import os
import signal
import sqlite3
import subprocess
import time

import psutil
import pytest
import torch

from farpoint.site import locks
from farpoint.site.durable import opened
from tests.steward.helpers import steward_in
from tests.store.helpers import exit_code, start_process

PTRACE_TRACEME = 0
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
def test_another_program_that_holds_a_lock_gets_no_signal(tmp_path, monkeypatch):
    with opened(tmp_path) as descriptor, locks.file_lock(descriptor):
        other = subprocess.Popen(["sh", "-c", "kill -STOP $$"], pass_fds=[descriptor])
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
