"""Open bugs of the store."""

import os
import signal

import pytest

from farpoint.site import locks
from tests.steward.helpers import steward_in
from tests.store.helpers import start_process


@pytest.mark.timeout(60)
@pytest.mark.xfail(strict=True, reason="a waiter can only resume or kill a holder that it can see")
def test_the_stop_switch_passes_a_frozen_holder_in_another_container(tmp_path, monkeypatch):
    # From another container, no process shows.
    monkeypatch.setattr(locks.psutil, "pids", list)
    steward_in(tmp_path).catalogue.settle()
    processes = [start_process(steward_in(tmp_path).catalogue.update, _stop)]
    try:
        os.waitpid(processes[0].pid, os.WUNTRACED)
        processes.append(waiter := start_process(lambda: steward_in(tmp_path).stop_releases(True)))
        waiter.join(5)
        assert waiter.exitcode == 0
    finally:
        for each in processes:
            each.kill()
            each.join()


def _stop(_):
    os.kill(os.getpid(), signal.SIGSTOP)
