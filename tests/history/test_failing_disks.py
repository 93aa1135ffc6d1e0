"""The fault run, with flipped bytes and with full and slow disks."""

from tests.history import run
from tests.history.check import Checker


def test_failing_disks_cost_no_right_answer_and_no_save(tmp_path):
    history = run.run(tmp_path, 1, 25, "disks", clients=2, sites=2)
    checker = Checker(history)
    assert checker.violations() == []
    assert {"flip", "full_disk", "slow_disk"} <= {fault.kind for fault in history.faults}
    assert checker.judged["values"] and checker.judged["acknowledged writes"]
