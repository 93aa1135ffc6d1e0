"""A short run of Trainers at crowded sites, and forgeries of its history that must be caught."""

import copy

from tests.history.crowd import check, run
from tests.history.history import Fault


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


def test_no_promise_is_broken_and_every_forgery_is_caught(tmp_path):
    job_names = ["stateful", "4-bit", "convolutional"]
    history = run.run(tmp_path, 0, 15, "crashes", clients=0, seats=2, job_names=job_names)
    assert [each for checker in check.checkers(history) for each in checker.violations()] == []
    assert {"kill_executor", "kill_client", "flip", "reset"} <= {f.kind for f in history.faults}
    for forge, rule in FORGERIES.items():
        forge(forged := copy.deepcopy(history))
        _, checker = check.checkers(forged)
        assert next(getattr(checker, rule)(), None), forge.__name__
