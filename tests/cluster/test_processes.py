"""A tree's processor time, read while its members come and go."""

import sys

import psutil
import pytest

from farpoint.cluster.processes import ProcessGroup

PATIENCE_S, CHILD_S = 60, 0.5
PARENT = f"""
import os, signal, time
if not (child := os.fork()):
    while time.process_time() < {CHILD_S}:
        pass
    print(os.getpid(), flush=True)
    signal.pause()
os.wait()
print("reaped", flush=True)
signal.pause()
"""


@pytest.mark.parametrize("first", ["parent", "child"])
def test_a_member_that_is_reaped_during_a_reading_counts_once(tmp_path, monkeypatch, first):
    """The child is read first once process ids have wrapped around."""
    group = ProcessGroup([sys.executable, "-c", PARENT], tmp_path / "log")
    try:
        child, cpu_times = (
            psutil.Process(int(group.read_line(PATIENCE_S))),
            psutil.Process.cpu_times,
        )
        pids = [group.pid, child.pid] if first == "parent" else [child.pid, group.pid]

        def read_and_reap(member):
            times = cpu_times(member)
            if child.is_running():
                child.kill()
                assert group.read_line(PATIENCE_S) == b"reaped\n"
            return times

        monkeypatch.setattr(psutil, "pids", lambda: pids)
        monkeypatch.setattr(psutil.Process, "cpu_times", read_and_reap)
        found_s = group.cpu_seconds()
        assert found_s == pytest.approx(sum(cpu_times(psutil.Process(group.pid))[:4]), abs=0.1)
    finally:
        monkeypatch.undo()
        group.kill()
