"""A large checkpoint comes in portions while training goes on. Here a portion is a few values."""

import os
import threading

import pytest
import torch

import farpoint as fp
from farpoint.training import checkpoints, saving
from tests.training import one_machine
from tests.training.one_machine import OneMachine, assert_same, cosine
from tests.training.test_stopping import stop_at
from tests.training.test_trainer import modes


@pytest.fixture(autouse=True)
def small_portions(monkeypatch):
    monkeypatch.setattr(saving, "PORTION_BYTES_MIN", 50)


def step_in(path):
    return checkpoints.OnDisk(path).read().step if path.exists() else None


def failing_in(step, error):
    """A schedule that raises while that step is issued."""

    def factor(number):
        if number == step and errors:
            raise errors.pop()
        return 1.0

    errors = [error]
    return lambda optimizer: torch.optim.lr_scheduler.LambdaLR(optimizer, factor)


@modes
def test_one_that_was_written_during_later_steps_resumes_to_the_same_bits(
    make_trainer, tmp_path, monkeypatch, mode
):
    def keep_a_copy(keeper, values):
        write(keeper, values)
        if not early.exists():
            os.link(path, early)

    path, early, write = tmp_path / "run", tmp_path / "early", checkpoints.OnDisk.write
    monkeypatch.setattr(checkpoints.OnDisk, "write", keep_a_copy)
    settings = {"scheduler": cosine, **mode}
    make_trainer(checkpoint=path, checkpoint_every=11, **settings).fit(20)
    assert (step_in(early), step_in(path)) == (11, 20)
    resumed = make_trainer(checkpoint=early, **settings)
    resumed.fit(16)
    assert_same(resumed, OneMachine(**settings).fit(16))


def test_training_goes_on_while_the_disk_is_slow(make_trainer, tmp_path, monkeypatch):
    def report(event):
        if event.step == 38:
            assert step_in(tmp_path / "run") is None
            is_late.set()

    is_late, sync = threading.Event(), os.fsync
    trainer = make_trainer(checkpoint=tmp_path / "run", checkpoint_every=20)
    monkeypatch.setattr(os, "fsync", lambda file: is_late.wait(30) and sync(file))
    trainer.fit(39, report)
    assert is_late.is_set() and step_in(tmp_path / "run") == 39


def test_every_site_sends_a_share_of_what_is_common(session, make_trainer, tmp_path, monkeypatch):
    def counted(tensor):
        if tensor.dtype == torch.float32 and tensor.device in fetched:
            fetched[tensor.device] += tensor.numel()
        return fetch(tensor)

    fetched, fetch = {site.device: 0 for site in session.sites.values()}, fp.fetch
    trainer = make_trainer(checkpoint=tmp_path / "run")
    monkeypatch.setattr(fp, "fetch", counted)
    trainer.fit(1)
    common = 3 * sum(each.numel() for each in one_machine.network().parameters())
    assert all(common / 4 < count < common / 2 for count in fetched.values())


def test_a_failed_write_is_raised_and_leaves_the_last(make_trainer, tmp_path, monkeypatch):
    def fail(descriptor):
        raise OSError(28, "No space left on device")

    trainer = make_trainer(checkpoint=tmp_path / "run", checkpoint_every=10)
    trainer.fit(2)
    with monkeypatch.context() as patch, pytest.raises(OSError, match="No space"):
        patch.setattr(os, "fsync", fail)
        trainer.fit(1000)
    assert trainer.step <= 20 and os.listdir(tmp_path) == ["run"]
    assert step_in(tmp_path / "run") == 2
    trainer.fit(25)
    assert step_in(tmp_path / "run") == 25
    assert_same(trainer, OneMachine().fit(25))


def test_stopping_writes_the_step_of_the_report(make_trainer, tmp_path):
    with pytest.raises(StopIteration):
        make_trainer(checkpoint=tmp_path / "run", checkpoint_every=20).fit(100, stop_at(21))
    resumed = make_trainer(checkpoint=tmp_path / "run")
    assert resumed.step == 21
    resumed.fit(22)
    assert_same(resumed, OneMachine().fit(22))


@pytest.mark.parametrize(("error", "kept"), [(ValueError, 20), (KeyboardInterrupt, 2)])
def test_an_error_waits_for_the_one_under_way_and_ctrl_c_does_not(
    make_trainer, tmp_path, error, kept
):
    path = tmp_path / "run"
    trainer = make_trainer(checkpoint=path, checkpoint_every=20, scheduler=failing_in(22, error))
    trainer.fit(2)
    with pytest.raises(error):
        trainer.fit(100)
    assert os.listdir(tmp_path) == ["run"] and step_in(path) == kept


def test_a_private_run_s_spending_is_on_disk_before_each_pass(make_trainer, tmp_path):
    def report(event):
        notes = checkpoints.OnDisk(path).read().notes
        costs.append((notes["spending"]["training_cost"], trainer.spending.training_cost))

    path, costs, privacy = tmp_path / "run", [], fp.Privacy(epsilon=1, passes=3, clip=1)
    trainer = make_trainer(
        torch.nn.Linear(12, 2), checkpoint=path, privacy=privacy, batch_size=None
    )
    trainer.fit(report=report)
    assert len(set(costs)) == 3 and all(saved == spent for saved, spent in costs)
