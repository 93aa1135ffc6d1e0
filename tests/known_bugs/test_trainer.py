"""Where the Trainer still goes on with another run than its own."""

import contextlib

import pytest

import farpoint as fp
from tests.training import one_machine
from tests.training.conftest import make_trainer
from tests.training.test_going_back import keeping

__all__ = ["make_trainer"]
pytestmark = pytest.mark.timeout(120)


@pytest.fixture(scope="module")
def wards(cluster):
    one_machine.add_wards(cluster, name := "known-bugs-wards")
    return name


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="nothing shows that it is missing")
@pytest.mark.parametrize("reset", ["counter", "optimizer", "after fit"])
def test_a_loop_that_begins_at_its_second_epoch_keeps_its_edit(make_trainer, tmp_path, reset):
    def script(epochs, name):
        loss, optimizers = one_machine.Counting(), []
        trainer = make_trainer(loss=loss, optimizer=keeping(optimizers), checkpoint=tmp_path / name)
        for epoch in range(trainer.step // 2, epochs):
            loss.calls *= reset != "counter"
            for each in optimizers if reset == "optimizer" else ():
                each.state.clear()
            trainer.fit(2 * epoch + 2)
            for each in optimizers if reset == "after fit" else ():
                each.param_groups[0]["lr"] /= 2
        return trainer.losses

    script(1, "run")
    with contextlib.suppress(fp.SetupError):
        assert script(2, "run") == script(2, "whole")
