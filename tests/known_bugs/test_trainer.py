"""Where the Trainer still refuses an ordinary script, or goes on with another run than its own."""

import contextlib
import functools

import numpy as np
import pytest
import torch

import farpoint as fp
from farpoint.training import looks
from tests.training import one_machine
from tests.training.conftest import make_trainer

__all__ = ["make_trainer"]
pytestmark = pytest.mark.timeout(120)
refused = pytest.mark.xfail(raises=fp.SetupError, strict=True, reason="it needs is_catching_up")


@pytest.fixture(scope="module")
def wards(cluster):
    one_machine.add_wards(cluster, name := "known-bugs-wards")
    return name


@refused
def test_a_script_reads_a_running_total_between_fits(make_trainer, tmp_path):
    def script():
        def loss(model, batch):
            value = one_machine.loss(model, batch)
            totals[value.device] = totals.get(value.device, 0) + value.detach()
            return value

        totals, log = {}, []
        trainer = make_trainer(loss=loss, checkpoint=tmp_path / "run")
        for steps in (2, 4):
            trainer.fit(steps)
            log.append([each.item() for each in totals.values()])
        return log

    assert script() == script()


@refused
def test_a_script_fetches_more_models_than_its_checkpoint_has_room_for(
    make_trainer, tmp_path, monkeypatch
):
    def script():
        trainer = make_trainer(checkpoint=tmp_path / "run")
        trainer.fit(2)
        best = trainer.model()
        trainer.fit(4)
        return best[0].weight

    monkeypatch.setattr(looks, "ROOM_BYTES_IN_A_FILE", 100)
    assert torch.equal(script(), script())


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="it passes for an unseeded script")
@pytest.mark.parametrize("varied", ["weights", "generator"])
def test_a_sweep_over_what_may_be_unseeded_gets_its_own_run(make_trainer, tmp_path, varied):
    def script(number, **more):
        model = one_machine.network()
        model[0].weight.data *= number if varied == "weights" else 1
        generator = np.random.default_rng(number if varied == "generator" else 0)
        trainer = make_trainer(
            model, loss=lambda *given: one_machine.loss(*given) * generator.random(), **more
        )
        trainer.fit(2)
        return trainer.losses

    script(1, checkpoint=tmp_path / "run")
    with contextlib.suppress(fp.SetupError):
        assert script(2, checkpoint=tmp_path / "run") == script(2)


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="an entry cannot be taken out")
def test_evaluate_leaves_a_cache_that_is_in_use_as_it_was(make_trainer):
    def script(evaluates):
        def loss(model, batch):
            return one_machine.loss(model, batch) * scale(phase)

        scale, phase = functools.cache(lambda _: torch.rand(()).item()), 0
        (trainer := make_trainer(loss=loss)).fit(2)
        phase = 1
        if evaluates:
            trainer.evaluate()
        trainer.fit(4)
        return trainer.losses

    assert script(True) == script(False)


@pytest.mark.xfail(raises=fp.ObjectLost, reason="the mean has no earlier value to go back to")
def test_a_running_mean_outlives_a_withdrawal_in_the_first_round(cluster, make_trainer):
    def loss(model, batch):
        value = one_machine.loss(model, batch)
        means[value.device] = 0.5 * means.get(value.device, 1) + value.detach()
        if len(means) == 1:
            cluster.withdraw("site-01", name, range(20))
        return value / means[value.device]

    one_machine.add_wards(cluster, name := "known-bugs-withdrawn")
    means = {}
    trainer = make_trainer(dataset=name, loss=loss, average_every=3)
    with contextlib.suppress(fp.ObjectLost):
        trainer.fit(6)
    trainer.fit(6)
