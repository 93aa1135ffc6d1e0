"""A process that is stopped inside one of the site's locks holds nobody up for long."""

import ctypes
import os
import signal
import sqlite3

import pytest
import torch

from farpoint.site import locks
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
