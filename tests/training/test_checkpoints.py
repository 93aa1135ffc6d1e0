import os
import random
import shutil
import subprocess
import sys
from pathlib import Path

import pytest
import safetensors.torch
import torch
import torch.nn.functional as F
from torch import optim
from torch.optim import lr_scheduler

import farpoint as fp
from tests.training.conftest import as_a_new_process
from tests.training.one_machine import OneMachine, add_wards, assert_same, cosine, loss, network
from tests.training.test_trainer import Irregular, modes

RESUME = """
import sys, safetensors.torch, torch, farpoint as fp
from tests.training.one_machine import *
profile, dataset, checkpoint, out = sys.argv[1:]
with fp.connect(profile) as session:
    trainer = fp.Trainer(session, network(), dataset, loss=loss, optimizer=adamw, scheduler=cosine,
                         batch_size=BATCH, checkpoint=checkpoint)
    assert trainer.step == 7
    trainer.fit(15)
    safetensors.torch.save_file(trainer.model().state_dict(), out)
"""


@pytest.fixture(params=["researcher", "sites"])
def kept(request, tmp_path):
    name = tmp_path / "new" / "run" if request.param == "researcher" else f"run.{tmp_path.name}"
    return {"checkpoint": name, "checkpoint_at": request.param}


def saves(session, name):
    found = [site.datasets() for site in session.sites.values()]
    return [[save for save in own if save.startswith(name + "@")] for own in found]


@modes
def test_resuming_gives_the_same_bits(make_trainer, kept, mode):
    settings = {"scheduler": cosine, **mode}
    for first, last in ((0, 2), (2, 7), (7, 12), (12, 16)):
        trainer = make_trainer(checkpoint_every=5, **kept, **settings)
        assert trainer.step == first
        trainer.fit(last)
    assert_same(trainer, OneMachine(**settings).fit(16))


def test_a_new_process_resumes(cluster, wards, make_trainer, tmp_path):
    make_trainer(scheduler=cosine, checkpoint=tmp_path / "run").fit(7)
    arguments = [cluster.profile(), wards, tmp_path / "run", tmp_path / "out"]
    root = Path(__file__).parents[2]
    subprocess.run([sys.executable, "-c", RESUME, *arguments], check=True, cwd=root)
    wanted = OneMachine(scheduler=cosine).fit(15).model().state_dict()
    got = safetensors.torch.load_file(tmp_path / "out")
    torch.testing.assert_close(got, dict(wanted), rtol=0, atol=0)


@pytest.mark.parametrize(
    ("kind", "scheduler"),
    [
        (optim.NAdam, lambda opt: lr_scheduler.MultiStepLR(opt, [2, 6, 6])),
        (optim.ASGD, lambda opt: lr_scheduler.LambdaLR(opt, lambda step: 0.9**step)),
        (optim.Adagrad, None),
        (optim.RAdam, lambda opt: lr_scheduler.OneCycleLR(opt, 0.1, 20)),
        (
            optim.RMSprop,
            lambda opt: lr_scheduler.SequentialLR(
                opt, [lr_scheduler.LinearLR(opt), lr_scheduler.ExponentialLR(opt, 0.9)], [5]
            ),
        ),
    ],
)
def test_other_optimizers_and_schedules_resume(make_trainer, tmp_path, kind, scheduler):
    settings = {"optimizer": lambda model: kind(model.parameters()), "scheduler": scheduler}
    make_trainer(Irregular(), checkpoint=tmp_path / "run", **settings).fit(4)
    trainer = make_trainer(Irregular(), checkpoint=tmp_path / "run", **settings)
    trainer.fit(9)
    assert_same(trainer, OneMachine(Irregular(), **settings).fit(9))


def test_resuming_at_other_sites(make_trainer, kept):
    make_trainer(sites=["site-01", "site-02"], **kept).fit(4)
    trainer = make_trainer(sites=["site-00", "site-02"], **kept)
    trainer.fit(8)
    expected = OneMachine(sites=["site-01", "site-02"]).fit(4)
    expected.drop("site-01")
    expected.take_back("site-00")
    assert_same(trainer, expected.fit(8))


@pytest.mark.parametrize(
    "change",
    [{"seed": 1}, {"model": Irregular()}, {"delay": 1}, {"scheduler": cosine}],
    ids=lambda change: next(iter(change)),
)
def test_another_run_s_checkpoint_is_refused(make_trainer, kept, change):
    make_trainer(**kept).fit(1)
    with pytest.raises(fp.SetupError, match=f"differs in {next(iter(change))}"):
        make_trainer(**kept, **change)
    assert make_trainer(**kept).step == 1


@pytest.mark.parametrize(
    "damage",
    [
        lambda data: data[:-1],
        lambda data: data[:-2000] + bytes([data[-2000] ^ 1]) + data[-1999:],
        lambda data: b"",
        lambda data: b"my notes",
    ],
)
def test_a_damaged_file_is_refused_and_left_alone(make_trainer, tmp_path, damage):
    path = tmp_path / "run"
    make_trainer(checkpoint=path).fit(1)
    path.write_bytes(damaged := damage(path.read_bytes()))
    with pytest.raises(fp.SetupError, match="damaged or is no checkpoint"):
        make_trainer(checkpoint=path)
    assert path.read_bytes() == damaged


def test_a_full_disk_leaves_the_last_checkpoint(make_trainer, tmp_path, monkeypatch):
    def fail(descriptor):
        raise OSError(28, "No space left on device")

    trainer = make_trainer(checkpoint=tmp_path / "run")
    trainer.fit(2)
    with monkeypatch.context() as patch, pytest.raises(OSError, match="No space"):
        patch.setattr(os, "fsync", fail)
        trainer.fit(4)
    assert os.listdir(tmp_path) == ["run"]
    assert make_trainer(checkpoint=tmp_path / "run").step == 2
    trainer.fit(4)
    assert make_trainer(checkpoint=tmp_path / "run").step == 4


@pytest.mark.parametrize("whole", [0, 2])
def test_a_write_that_reached_only_some_sites_is_passed_over(
    session, make_trainer, tmp_path, monkeypatch, whole
):
    def fail(*_):
        raise fp.OperationFailed("the disk failed")

    kept = {"checkpoint": tmp_path.name, "checkpoint_at": "sites"}
    trainer = make_trainer(**kept)
    trainer.fit(whole)
    with monkeypatch.context() as patch, pytest.raises(fp.OperationFailed, match="disk"):
        patch.setattr(session.sites["site-01"], "save", fail)
        trainer.fit(4)
    assert list(map(len, saves(session, tmp_path.name))) == [2, 1, 2]
    trainer = make_trainer(**kept)
    assert trainer.step == whole
    trainer.fit(6)
    assert_same(trainer, OneMachine().fit(6))
    assert list(map(len, saves(session, tmp_path.name))) == [1, 1, 1]


def test_a_site_that_lost_its_part_is_noticed(session, make_trainer, tmp_path):
    kept = {"checkpoint": tmp_path.name, "checkpoint_at": "sites"}
    make_trainer(**kept).fit(2)
    session.sites["site-01"].delete(saves(session, tmp_path.name)[1][0])
    with pytest.raises(fp.SetupError, match="lost their part"):
        make_trainer(**kept)
    assert make_trainer(sites=["site-00", "site-02"], **kept).step == 2


FIRST_RELEASE = Path(__file__).parent / "release_0_1_0"
"""Written by release 0.1.0 after 7 steps: one file, and each site's part of another run."""


def assert_goes_on(trainer, **settings):
    """Nearly, since another processor may have taken the first steps."""
    assert trainer.step == 7
    trainer.fit(12)
    expected = OneMachine(scheduler=cosine, **settings).fit(12)
    assert trainer.losses[12] == pytest.approx(expected.losses[12], rel=1e-4)
    torch.testing.assert_close(trainer.model()[4].weight, expected.model()[4].weight)


def test_a_file_of_the_first_release_resumes(make_trainer, tmp_path, caplog):
    path = shutil.copy(FIRST_RELEASE / "delayed.safetensors", tmp_path)
    settings = {"scheduler": cosine, "delay": 2, "checkpoint": path}
    assert_goes_on(make_trainer(**settings), delay=2)
    (again := make_trainer(**settings)).fit(14)
    expected = OneMachine(scheduler=cosine, delay=2).fit(14)
    assert again.losses[14] == pytest.approx(expected.losses[14], rel=1e-4)
    assert caplog.text.count("this run's code, optimizer's settings and records") == 1


def test_saves_of_the_first_release_resume(session, make_trainer):
    for name, site in session.sites.items():
        fields = safetensors.torch.load_file(FIRST_RELEASE / f"{name}.safetensors")
        site.save("first-release@7-0123abcd", fields)
    kept = {"checkpoint": "first-release", "checkpoint_at": "sites"}
    assert_goes_on(make_trainer(scheduler=cosine, average_every=3, **kept), average_every=3)


def sgd(rate=0.1, **settings):
    return lambda model: optim.SGD(model.parameters(), rate, **settings)


def with_dropout(share):
    model = network()
    model[3].p = share
    return model


def smoothed(amount):
    return lambda model, batch: F.cross_entropy(
        model(batch["scans"]), batch["labels"], label_smoothing=amount
    )


def decaying(factor):
    return lambda optimizer: lr_scheduler.LambdaLR(optimizer, lambda step: factor**step)


def every(steps):
    return lambda optimizer: lr_scheduler.StepLR(optimizer, steps)


@pytest.mark.parametrize(
    ("name", "make", "values", "message"),
    [
        ("optimizer", sgd, (0.1, 0.01), "optimizer settings: {'lr of group 0': '0.1'}"),
        ("optimizer", lambda x: sgd(weight_decay=x), (0, 1e-6), "weight_decay"),
        ("scheduler", every, (10, 20), "scheduler settings: {'step_size"),
        ("scheduler", decaying, (0.9, 0.99), "scheduler.factor"),
        ("model", with_dropout, (0.1, 0.5), "model.3.p"),
        ("loss", smoothed, (0, 0.1), "loss.amount"),
        ("rows", lambda fold: range(fold, 50, 2), (0, 1), "rows"),
    ],
)
def test_a_sweep_never_gets_its_first_run_back(make_trainer, tmp_path, name, make, values, message):
    def trainer(value):
        return make_trainer(checkpoint=tmp_path / "run", **{name: make(value)})

    trainer(values[0]).fit(2)
    with pytest.raises(fp.SetupError, match=message):
        trainer(values[1])
    assert trainer(values[0]).step == 2


def test_another_dataset_of_the_same_size_is_another_run(cluster, make_trainer, kept):
    add_wards(cluster, other := f"trainer-fold-{kept['checkpoint_at']}")
    make_trainer(**kept).fit(1)
    with pytest.raises(fp.SetupError, match="differs in dataset"):
        make_trainer(dataset=other, **kept)


def test_other_initial_weights_and_a_loss_with_its_own_generator_still_resume(make_trainer, kept):
    def noisy(model, batch):
        return loss(model, batch) * (1 + random.SystemRandom().random())

    for number, function in enumerate((loss, noisy)):
        settings = kept | {"checkpoint": f"{kept['checkpoint']}{number}", "loss": function}
        as_a_new_process(1)
        make_trainer(torch.nn.Linear(12, 2), **settings).fit(1)
        as_a_new_process(2)
        assert make_trainer(torch.nn.Linear(12, 2), **settings).step == 1
