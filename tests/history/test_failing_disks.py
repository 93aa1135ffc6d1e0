"""The fault run, with flipped bytes, with full, slow and absent disks, and with backups."""

from tests.history import run
from tests.history.check import Checker


def test_failing_disks_cost_no_right_answer_and_no_save(tmp_path):
    history = run.run(tmp_path, 1, 25, "disks", clients=2, sites=2)
    checker = Checker(history)
    assert checker.violations() == []
    assert {"flip", "full_disk", "slow_disk"} <= {fault.kind for fault in history.faults}
    assert checker.judged["values"] and checker.judged["acknowledged writes"]


def test_mishaps_with_one_store_cost_no_right_answer_and_no_save(tmp_path):
    history = run.run(tmp_path, 1, 15, "mishaps", clients=2, sites=2)
    checker = Checker(history)
    assert checker.violations() == []
    assert {"copy_in_a_backup", "unmount", "spoil_file"} <= {each.kind for each in history.faults}
    assert checker.judged["values"] and checker.judged["acknowledged writes"]
