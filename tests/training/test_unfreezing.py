"""A parameter that is unfrozen during a run trains, and is averaged, from then on."""

import pytest
import torch
from torch import nn

import farpoint as fp
from tests.training import one_machine
from tests.training.one_machine import OneMachine, assert_same, network
from tests.training.test_checkpoints import kept

__all__ = ["kept"]


class Gradual(nn.Module):
    """Its first layer trains in the steps from 5 to `last`."""

    def __init__(self, last=1000):
        super().__init__()
        self.layers, self.calls, self.last = network(), 0, last
        self.layers[0].requires_grad_(False)

    def forward(self, scans):
        self.calls += self.training
        self.layers[0].requires_grad_(5 <= self.calls <= self.last)
        return self.layers(scans)


@pytest.mark.parametrize(
    "settings",
    [
        {},
        {"delay": 2},
        {"max_grad_norm": 0.1},
        {"average_every": 3},
        {"average_every": 3, "average_bits": 4, "keep_local": ["layers.0"]},
    ],
    ids=str,
)
def test_it_equals_one_machine_also_when_resumed_and_looked_at(make_trainer, kept, settings):
    def report(event):
        if event.step in (3, 9):
            trainer.model()

    for last in (10, 17):
        trainer = make_trainer(Gradual(), **settings, **kept)
        trainer.fit(last, report)
        assert_same(trainer, OneMachine(Gradual(), **settings).fit(last))
    assert not torch.equal(trainer.model().layers[0].weight, network()[0].weight)


def test_one_that_is_frozen_again_within_a_round_is_still_averaged(make_trainer, kept):
    make_trainer(Gradual(last=5), average_every=8, **kept).fit(7)
    trainer = make_trainer(Gradual(last=5), average_every=8, **kept)
    trainer.fit(8)
    expected = OneMachine(Gradual(last=5), average_every=8).fit(7)
    mean = expected.mean([model.layers[0].weight for model, *_ in expected.sites.values()])
    assert torch.equal(trainer.model().layers[0].weight, mean)


@pytest.mark.parametrize("settings", [{"average_bits": 8}, {"overlap_rounds": True}], ids=str)
def test_means_with_a_fixed_layout_say_so(make_trainer, settings):
    with pytest.raises(fp.OperationFailed, match=r"layers\.0\.bias was unfrozen"):
        make_trainer(Gradual(), **settings).fit(6)


def test_parameters_that_are_added_to_the_optimizer_are_refused(make_trainer):
    def optimizer(model):
        made.append((torch.optim.SGD(model[4].parameters(), 0.1), model))
        return made[-1][0]

    made = []
    trainer = make_trainer(optimizer=optimizer)
    trainer.fit(2)
    for own, model in made:
        own.add_param_group({"params": model[0].parameters()})
    with pytest.raises(fp.OperationFailed, match="optimizer's parameters have changed"):
        trainer.fit(4)
    assert trainer.step == 2 and trainer.model()


def test_an_averager_takes_it_in_and_remembers_that(session, wards):
    def step(averager):
        for model, site in zip(models, sites, strict=True):
            one_machine.loss(model, site.dataset(wards)).backward()
            torch.optim.SGD(model.parameters(), 0.1).step()
            model.zero_grad()
        averager.step()

    sites = list(session.sites.values())
    models = fp.replicate(Gradual(last=5), sites)
    averager, coded = fp.Averager(models, every=8), fp.Averager(models, every=8, bits=8)
    for _ in range(5):
        step(averager)
    with pytest.raises(ValueError, match="was unfrozen"):
        coded.step()
    step(averager)
    resumed = fp.Averager(models, every=8)
    resumed.load_state_dict(averager.state_dict())
    step(resumed)
    step(resumed)
    first, *others = [model.layers[0].weight.cpu() for model in models]
    assert all(torch.equal(first, each) for each in others)
    assert not torch.equal(first, network()[0].weight)
