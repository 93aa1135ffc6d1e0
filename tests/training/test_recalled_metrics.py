"""A checkpoint answers only for the metric that was measured, and leaves it as that call did."""

import collections
import functools
import operator
import random
from fractions import Fraction

import numpy as np
import pandas
import pytest
import torch

import farpoint as fp
from farpoint.training import fingerprint, looks
from tests.training.one_machine import loss


def curve(make_trainer, checkpoint, metric, epochs=3):
    trainer = make_trainer(checkpoint=checkpoint, sites=["site-00"])
    return [trainer.fit(epoch + 1) or trainer.evaluate(metric) for epoch in range(epochs)]


def by_keys(number):
    table = {"a": 1, "b": number}
    return lambda *given: loss(*given) * table["a"] / sum(table[x] for x in table)


def by_a_helper(number):
    def total(weights):
        return sum(weights.get(name) for name in sorted(weights))

    config = {"weights": {"a": 1, "b": number}}
    return lambda *given: loss(*given) * config["weights"]["a"] / total(config["weights"])


def by_keywords(number):
    options = {"min": 0, "max": number / 9}
    return lambda *given: loss(*given).clamp(**options) + options["min"]


def by_a_new_key(number):
    table = dict.fromkeys("abc"[:number], 1)
    return lambda *given: loss(*given) * table["a"] / sum(table[x] for x in table)


def holding(make, use):
    def metric_of(number):
        value = make(number)
        return lambda *given: loss(*given) * use(value)

    return metric_of


EDITS = {
    "keys": by_keys,
    "helper": by_a_helper,
    "keywords": by_keywords,
    "new key": by_a_new_key,
    "slice": holding(slice, lambda x: sum([1, 2, 3][x])),
    "fraction": holding(Fraction, float),
    "getter": holding(operator.itemgetter, lambda x: x([1, 2, 3])),
    "deque": holding(lambda n: collections.deque([n]), sum),
    "series": holding(lambda n: pandas.Series([n]), lambda x: float(x.sum())),
}
GENERATORS = {
    "torch": holding(
        lambda n: torch.Generator().manual_seed(n), lambda x: torch.rand((), generator=x)
    ),
    "numpy": holding(np.random.default_rng, lambda x: x.random()),
    "legacy": holding(np.random.RandomState, lambda x: x.rand()),
    "random": holding(random.Random, lambda x: x.random()),
}


@pytest.mark.parametrize("name", EDITS | GENERATORS)
def test_a_metric_resumes_unless_it_was_edited(make_trainer, tmp_path, name):
    make, saved = (EDITS | GENERATORS)[name], functools.partial(curve, make_trainer, tmp_path / "a")
    saved(make(1), 2)
    with pytest.raises(fp.SetupError, match="evaluate was called at step 1"):
        saved(make(2))
    assert saved(make(1)) == curve(make_trainer, None, make(1))


@pytest.mark.parametrize("name", ["numpy", "legacy", "random"])
def test_an_unseeded_generator_goes_on_with_the_checkpoint_s_draws(make_trainer, tmp_path, name):
    first = curve(make_trainer, tmp_path / "run", GENERATORS[name](None))
    assert curve(make_trainer, tmp_path / "run", GENERATORS[name](None), 4)[:3] == first


def test_a_checkpoint_that_compared_less_still_answers(make_trainer, tmp_path, monkeypatch):
    def earlier(given, code_of=looks.code_of):
        return {k: x for k, x in code_of(given).items() if not k.startswith(fingerprint.FURTHER)}

    with monkeypatch.context() as patch:
        patch.setattr(looks, "code_of", earlier)
        first = curve(make_trainer, tmp_path / "run", by_keys(2))
    assert curve(make_trainer, tmp_path / "run", by_keys(2)) == first


def test_a_longer_run_resumes_if_its_metric_loops_over_the_batch(make_trainer, tmp_path):
    def script(epochs, checkpoint):
        def metric(model, batch):
            return loss(model, batch) * config["scale"] * sum(1 for _ in batch)

        config = {"scale": 2, "epochs": epochs}
        return curve(make_trainer, checkpoint, metric, epochs)

    script(2, tmp_path / "run")
    assert script(3, tmp_path / "run") == script(3, None)


def test_a_metric_may_move_its_criterion_to_the_site(make_trainer, tmp_path):
    def script(epochs, checkpoint):
        def metric(model, batch):
            return criterion.to(batch["scans"].device)(model(batch["scans"]), batch["labels"])

        criterion = Weighted()
        return curve(make_trainer, checkpoint, metric, epochs)

    class Weighted(torch.nn.Module):
        def __init__(self):
            super().__init__()
            self.register_buffer("weight", torch.tensor([1.0, 3.0]))

        def forward(self, scores, labels):
            return torch.nn.functional.cross_entropy(scores, labels, self.weight)

    script(2, tmp_path / "run")
    assert script(3, tmp_path / "run") == script(3, None)
