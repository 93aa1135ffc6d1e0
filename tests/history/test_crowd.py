"""A short run of Trainers at crowded sites, and forgeries of its history that must be caught."""

import copy

import pytest

from tests.history.crowd import check, run
from tests.history.history import Fault


@pytest.fixture(scope="module")
def history(tmp_path_factory):
    folder, job_names = tmp_path_factory.mktemp("crowd"), ["stateful", "4-bit", "convolutional"]
    return run.run(folder, 0, 15, "crashes", clients=0, seats=2, job_names=job_names)


def first(history, op):
    return next(call for call in history.calls if call.op == op and call.ok)


def other_loss(history):
    first(history, "StepDone").value["losses"]["site-00"] += 1e-7


def other_model(history):
    first(history, "model").value["digest"] = "0"


def other_sum(history):
    first(history, "sum").value = "0"


def older_checkpoint(history):
    resumed, fitted = copy.copy(first(history, "resume")), first(history, "fit")
    resumed.args, resumed.value = fitted.args, fitted.value - 1
    history.calls.append(resumed)


def loss_without_a_fault(history):
    history.faults.clear()
    first(history, "sum").error = "ObjectLost"


def long_silence(history):
    first(history, "finish").end += 60


def orphan(history):
    history.faults.append(Fault("orphans", ["site-00"], 0, 0))


FORGERIES = {
    other_loss: "right_training",
    other_model: "right_training",
    other_sum: "right_sums",
    older_checkpoint: "lasting_checkpoints",
    loss_without_a_fault: "justified_errors",
    long_silence: "nothing_hangs",
    orphan: "no_orphans",
}


def test_no_promise_is_broken(history):
    assert [each for checker in check.checkers(history) for each in checker.violations()] == []
    assert {"kill_executor", "kill_client", "flip", "reset"} <= {f.kind for f in history.faults}


@pytest.mark.parametrize(("forge", "rule"), FORGERIES.items())
def test_a_forgery_is_caught(history, forge, rule):
    forge(forged := copy.deepcopy(history))
    _, checker = check.checkers(forged)
    assert next(getattr(checker, rule)(), None)
