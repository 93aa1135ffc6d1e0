"""A process that is stopped inside one of the site's locks holds nobody up for long."""

import os
import signal

import pytest
import torch

from tests.steward.helpers import steward_in
from tests.store.helpers import exit_code, start_process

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
