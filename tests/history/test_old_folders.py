"""Sites whose folders come back old or empty, under load, keep every promise."""

from tests.history import run
from tests.history.check import Checker


def test_old_and_empty_folders_lose_no_save_and_undo_no_stewards_act(tmp_path):
    history = run.run(tmp_path, seed=1, seconds=20, schedule="old-folders", clients=2, sites=2)
    assert Checker(history).violations() == []
    assert any(fault.kind == "crash" for fault in history.faults)
