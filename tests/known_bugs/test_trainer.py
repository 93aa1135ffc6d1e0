"""Where the Trainer still refuses an ordinary script, or goes on with another run than its own."""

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
