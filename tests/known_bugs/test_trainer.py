"""Where the Trainer still refuses an ordinary script."""

import functools

import pytest

import farpoint as fp
from tests.training import one_machine
from tests.training.conftest import make_trainer
from tests.training.test_resuming import Crash, outcome
from tests.training.test_scripts import from_its_step, rate

__all__ = ["make_trainer"]
pytestmark = pytest.mark.timeout(120)


@pytest.fixture(scope="module")
def wards(cluster):
    one_machine.add_wards(cluster, name := "known-bugs-wards")
    return name


@pytest.mark.xfail(raises=fp.SetupError, strict=True, reason="its edits may build on earlier ones")
def test_a_loop_that_begins_at_its_step_sets_each_epoch_s_rate(make_trainer, tmp_path):
    script, saved = from_its_step(rate), functools.partial(make_trainer, checkpoint=tmp_path / "a")
    with pytest.raises(Crash):
        outcome(script, saved, 6)
    assert outcome(script, saved) == outcome(script, make_trainer)
