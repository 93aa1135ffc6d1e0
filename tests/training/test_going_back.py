"""Steps that are taken again come out whole and as they did, or training raises."""

import contextlib
import os

import pytest
import torch

import farpoint as fp
from farpoint.training import issued, timeline
from tests.training import one_machine
from tests.training.one_machine import OneMachine, assert_same

SWITCH = "FARPOINT_TEST_SWITCH"
"""The Trainer cannot see the environment, and so does not set it back."""


@pytest.fixture(autouse=True)
def ahead_of_reports(monkeypatch):
    """Every run is then some steps ahead when it reports, however slow the machine."""
    monkeypatch.setattr(issued.Issued, "has_arrived", False)
    monkeypatch.setenv(SWITCH, "")


def switched(model, batch):
    return one_machine.loss(model, batch) * (2 if os.environ[SWITCH] else 1)


@pytest.mark.parametrize("error", [KeyboardInterrupt, OSError])
@pytest.mark.parametrize("is_caught", [False, True])
def test_a_way_back_that_is_cut_short_is_never_built_on(
    session, make_trainer, tmp_path, error, is_caught
):
    def loss(model, batch):
        if str(batch["scans"].device) == os.environ[SWITCH]:
            os.environ[SWITCH] = ""
            raise error
        return one_machine.loss(model, batch)

    def report(event):
        if event.step == 6:
            os.environ[SWITCH] = str(session.sites["site-01"].device)
            with contextlib.suppress(error) if is_caught else contextlib.nullcontext():
                trainer.model()

    trainer = make_trainer(loss=loss, checkpoint=tmp_path / "run")
    trainer.fit(2)
    with pytest.raises(fp.OperationFailed if is_caught else error):
        trainer.fit(20, report)
    with pytest.raises(fp.OperationFailed, match="cut short"):
        trainer.model()
    resumed = make_trainer(loss=loss, checkpoint=tmp_path / "run")
    assert resumed.step == 2
    resumed.fit(8)
    assert_same(resumed, OneMachine().fit(8))


@pytest.mark.parametrize("action", ["look", "stop"])
def test_a_step_that_comes_out_otherwise_raises_and_is_not_saved(make_trainer, tmp_path, action):
    def report(event):
        if event.step == 6:
            os.environ[SWITCH] = "on"
            if action == "stop":
                raise StopIteration
            trainer.model()

    trainer = make_trainer(loss=switched, checkpoint=tmp_path / "run")
    trainer.fit(2)
    for use in (lambda: trainer.fit(20, report), trainer.model):
        with pytest.raises(fp.OperationFailed, match="step 3 came out otherwise"):
            use()
    os.environ[SWITCH] = ""
    assert make_trainer(loss=switched, checkpoint=tmp_path / "run").step == 2


def keeping(optimizers):
    def optimizer(model):
        optimizers.append(one_machine.adamw(model))
        return optimizers[-1]

    return optimizer


def test_so_does_one_whose_last_update_differs(make_trainer):
    optimizers = []
    trainer = make_trainer(optimizer=keeping(optimizers))
    for each in optimizers:
        each.param_groups[0]["lr"] = 0.5
    with pytest.raises(fp.OperationFailed, match="step 2 came out otherwise"):
        trainer.fit(20, lambda event: event.step == 1 and trainer.model())


def test_a_rate_that_the_script_sets_between_fits_holds(make_trainer, tmp_path):
    def run(name, report):
        optimizers = []
        trainer = make_trainer(optimizer=keeping(optimizers), checkpoint=tmp_path / name)
        trainer.fit(3)
        for each in optimizers:
            each.param_groups[0]["lr"] = 0.001
        trainer.fit(20, report and (lambda event: event.step == 6 and trainer.model()))
        return trainer.losses

    assert run("looked at", True) == run("left alone", None)


def test_so_does_tracing_a_nan(make_trainer):
    def loss(model, batch):
        os.environ[SWITCH] += "x"
        calls = len(os.environ[SWITCH])
        return one_machine.loss(model, batch) * (torch.nan if calls == 4 else calls)

    trainer = make_trainer(loss=loss, sites=["site-00"])
    with pytest.raises(fp.OperationFailed, match="step 1 came out otherwise"):
        trainer.fit(6)


def test_a_second_fault_in_the_recovery_from_a_withdrawal_is_outlived(
    cluster, make_trainer, monkeypatch
):
    def failing(*arguments):
        monkeypatch.setattr(timeline, "Federation", federation)
        raise fp.QuotaExceeded("the site is full")

    one_machine.add_wards(cluster, name := "trainer-twice-struck")
    trainer, federation = make_trainer(dataset=name), timeline.Federation
    trainer.fit(3)
    cluster.withdraw("site-01", name, [4])
    monkeypatch.setattr(timeline, "Federation", failing)
    for _ in range(2):
        with pytest.raises(fp.ObjectLost, match="withdr"):
            trainer.fit(1000)
    trainer.fit(6)
    assert list(trainer.losses) == list(range(1, 7))
