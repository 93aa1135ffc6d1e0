"""Gradients that outlast a step, and losses that step an optimizer of their own."""

import functools

import pytest
import torch

import farpoint as fp
from tests.training.one_machine import OneMachine, assert_same
from tests.training.test_going_back import keeping


class Centred:
    """Each copy of the model has a centre, which steps on the gradients of earlier calls."""

    def __init__(self, make, every=1):
        self.make, self.every, self.calls, self.own = make, every, 0, {}

    def __call__(self, model, batch):
        found = model(batch["scans"])
        key = id(model) if found.is_cpu else str(found.device)
        if key not in self.own:
            centre = torch.ones(2, device=found.device, requires_grad=True)
            self.own[key] = centre, self.make([centre], lr=0.1)
        centre, optimizer = self.own[key]
        self.calls += 1
        if self.calls % self.every == 0:
            optimizer.step()
            optimizer.zero_grad()
        return (found - centre).square().mean()


def plainly_centred(session, make):
    """One that a plan could skip."""

    def centred(model, batch):
        centre, optimizer = own[batch["scans"].device]
        optimizer.step()
        optimizer.zero_grad()
        return (model(batch["scans"]) - centre).square().mean()

    devices = [each.device for each in session.sites.values()]
    centres = [torch.ones(2, device=each, requires_grad=True) for each in devices]
    own = {each.device: (each, make([each], lr=0.1)) for each in centres}
    return centred, [each for _, each in own.values()]


MAKERS = [torch.optim.SGD, torch.optim.Adam]


@pytest.mark.parametrize("every", [1, 4])
@pytest.mark.parametrize("make", MAKERS)
def test_an_inner_optimizer_survives_evaluations_and_resuming(make_trainer, tmp_path, make, every):
    for steps in (3, 9, 14):
        trainer = make_trainer(loss=Centred(make, every), checkpoint=tmp_path / "run")
        trainer.fit(steps)
        trainer.evaluate()
    trainer.fit(18)
    assert_same(trainer, OneMachine(loss=Centred(make, every)).fit(18))


@pytest.mark.parametrize("make", MAKERS)
def test_a_plain_loss_with_an_inner_optimizer_resumes(session, make_trainer, tmp_path, make):
    for steps in (12, 13, 30):
        given = plainly_centred(session, make)[0]
        (trainer := make_trainer(loss=given, checkpoint=tmp_path / "run")).fit(steps)
    assert_same(trainer, OneMachine(loss=Centred(make)).fit(30))


@pytest.mark.parametrize("make", MAKERS)
def test_a_sweep_over_an_inner_optimizer_s_later_rate_is_refused(
    session, make_trainer, tmp_path, make
):
    def script(rate):
        given, optimizers = plainly_centred(session, make)
        trainer = make_trainer(loss=given, checkpoint=tmp_path / "run")
        trainer.fit(12)
        for each in optimizers:
            each.param_groups[0]["lr"] = rate
        trainer.fit(16)

    script(0.01)
    script(0.01)
    with pytest.raises(fp.SetupError, match="step 13"):
        script(0.02)


class Accumulating(torch.optim.SGD):
    """It steps on the sum of three gradients."""

    def __init__(self, model):
        super().__init__(model.parameters(), 0.1)
        self.calls = 0

    def step(self):
        self.calls += 1
        if self.calls % 3 == 0:
            super().step()

    def zero_grad(self):
        if self.calls % 3 == 0:
            super().zero_grad()


@pytest.mark.parametrize("settings", [{}, {"average_every": 2}, {"average_bits": 8}, {"delay": 1}])
def test_an_optimizer_that_keeps_gradients_resumes(make_trainer, tmp_path, settings):
    make = functools.partial(make_trainer, optimizer=lambda model: Accumulating(model), **settings)
    for steps in (2, 4, 8, 12):
        (resumed := make(checkpoint=tmp_path / "run")).fit(steps)
        resumed.evaluate()
    (unbroken := make()).fit(12)
    assert resumed.losses == unbroken.losses


def test_gradients_that_a_report_leaves_are_no_part_of_the_next_step(make_trainer, tmp_path):
    def script(steps):
        def report(_):
            for weight in (each.param_groups[0]["params"][0] for each in optimizers[-3:]):
                weight.square().sum().backward()

        optimizers = []
        trainer = make_trainer(optimizer=keeping(optimizers), checkpoint=tmp_path / "run")
        trainer.fit(steps, report)
        return trainer

    script(2)
    assert_same(script(5), OneMachine().fit(5))


def test_a_teacher_that_gets_no_gradients_leaves_the_loss_skipped(session, make_trainer):
    def distilling(model, batch):
        with torch.no_grad():
            taught = teachers[batch["scans"].device](batch["scans"])
        return (model(batch["scans"]) - taught).square().mean()

    sites = {each.device: each for each in session.sites.values()}
    teachers = fp.replicate(torch.nn.Linear(12, 2), sites)
    (trainer := make_trainer(loss=distilling)).fit(40)
    assert trainer._federation._shared_step.skips
