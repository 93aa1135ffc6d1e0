"""A finished checkpoint is never returned for another program, however slight the difference."""

import argparse
import functools
import random

import pytest
import torch
import torch.nn.functional as F
from torch import nn

import farpoint as fp
from tests.training.one_machine import loss, network


def penalty(model):
    return sum(each.square().sum() for each in model.parameters())


def penalised(amount):
    return lambda model, batch: loss(model, batch) + amount * penalty(model)


def configured(amount, steps=10):
    settings = argparse.Namespace(amount=amount, steps=steps)
    return lambda model, batch: loss(model, batch) + settings.amount * penalty(model)


def rarely_doubled(chance):
    return lambda model, batch: loss(model, batch) * (2 if random.random() < chance else 1)


def at_a_site_only(weight, model, batch):
    assert not batch["scans"].is_cpu
    scores = model(batch["scans"])
    weights = torch.ones(scores.shape[1], device=scores.device) + weight.to(scores.device)
    return F.cross_entropy(scores * weights, batch["labels"])


def with_epsilon(epsilon):
    model = network()
    return nn.Sequential(nn.LayerNorm(12, eps=epsilon), model)


@pytest.mark.parametrize(
    ("name", "one", "other", "message"),
    [
        ("loss", penalised(1e-9), penalised(1e-8), "loss.amount: 1e-09, not 1e-08"),
        ("loss", configured(1e-9), configured(1e-8), "loss.settings.amount"),
        ("loss", rarely_doubled(0.001), rarely_doubled(0.002), "loss.chance"),
        (
            "loss",
            lambda model, batch: loss(model, batch) + 1e-9 * penalty(model),
            lambda model, batch: loss(model, batch) - 1e-9 * penalty(model),
            "its code",
        ),
        (
            "loss",
            functools.partial(at_a_site_only, torch.tensor(1.0)),
            functools.partial(at_a_site_only, torch.tensor(2.0)),
            r"loss.args\[0\]",
        ),
        ("model", with_epsilon(1e-9), with_epsilon(1e-8), r"model\.0\.eps"),
    ],
)
def test_it_is_refused_by_name(make_trainer, tmp_path, name, one, other, message):
    make = functools.partial(make_trainer, checkpoint=tmp_path / "run")
    make(**{name: one}).fit(2)
    with pytest.raises(fp.SetupError, match=message):
        make(**{name: other})
    assert make(**{name: one}).step == make(**{name: other}, check_code=False).step == 2


def test_settings_that_the_loss_does_not_name_and_its_own_logs_may_differ(make_trainer, tmp_path):
    def logged(model, batch):
        sizes.append(len(batch["scans"]))
        return inner(model, batch)

    sizes = []
    for steps in (2, 4):
        inner = configured(0.1, steps)
        trainer = make_trainer(loss=logged, checkpoint=tmp_path / "run")
        assert trainer.step == steps - 2
        trainer.fit(steps)
