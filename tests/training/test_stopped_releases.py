"""A steward's stop raises. It is never taken for a fact about a tensor."""

import contextlib
import functools

import pytest
import torch
from torch import nn

import farpoint as fp
from farpoint.site.policy.steward import Steward
from farpoint.training import conditions, consensus, federation, kept, named, refusals
from tests.training import one_machine
from tests.training.one_machine import loss

SITE = "site-00"
pytestmark = pytest.mark.timeout(120)


@pytest.fixture(scope="module")
def cluster():
    with fp.LocalCluster(sites=1, rtt_ms=0) as own:
        yield own


@pytest.fixture(scope="module")
def wards(cluster):
    one_machine.add_wards(cluster)
    return "ward"


@pytest.fixture
def stopped(cluster):
    @contextlib.contextmanager
    def stopping():
        steward.stop_releases(True)
        try:
            yield
        finally:
            steward.stop_releases(False)

    steward = Steward(cluster.config(SITE))
    return stopping


@pytest.fixture
def stopped_in(stopped):
    """Releases are stopped for just as long as that function runs."""

    @contextlib.contextmanager
    def stopping(owner, name):
        with pytest.MonkeyPatch.context() as patch:
            patch.setattr(owner, name, stopped()(getattr(owner, name)))
            yield

    return stopping


def refused():
    return pytest.raises(fp.ReleaseRefused, match="stopped all releases")


@pytest.fixture
def mean(session, wards):
    """A value that may leave, unless releases are stopped."""
    return session.sites[SITE].dataset(wards)["scans"].square().mean()


def smoothed(totals):
    def smoothing(model, batch):
        value = loss(model, batch)
        totals["sum"] = totals.get("sum", 1) + value.detach()
        return value / totals["sum"]

    return smoothing


def test_a_checkpoint_keeps_a_running_total(make_trainer, tmp_path, stopped_in):
    def make(name):
        return make_trainer(loss=smoothed({}), checkpoint=tmp_path / name)

    (first := make("run")).fit(2)
    with stopped_in(kept, "for_checkpoint"), refused():
        first.fit(4)
    (resumed := make("run")).fit(6)
    (unbroken := make("whole")).fit(6)
    assert resumed.losses == unbroken.losses


def test_a_tensor_that_could_not_be_compared_is_not_taken_for_equal(
    make_trainer, tmp_path, stopped_in, mean
):
    def make(scale):
        held = {}
        trainer = make_trainer(loss=lambda *x: loss(*x) * held[0], checkpoint=tmp_path / "run")
        held[0] = mean * scale
        return trainer

    make(2).fit(2)
    other = make(3)
    with stopped_in(kept, "differs"), refused():
        other.fit(4)
    with pytest.raises(fp.SetupError, match="tensor at a site"):
        other.fit(4)


@pytest.mark.parametrize("user", ["loss", "where"])
def test_no_trainer_is_made_from_values_that_a_stop_hides(
    make_trainer, tmp_path, stopped, stopped_in, mean, user
):
    given = {"loss": lambda *x: loss(*x) * mean, "where": lambda data: data["labels"] < 9 * mean}
    make = functools.partial(make_trainer, checkpoint=tmp_path / "run", **{user: given[user]})
    with stopped() if user == "loss" else stopped_in(conditions.Condition, "record"), refused():
        make()
    make().fit(2)
    make().fit(4)


def test_evaluate_undoes_a_write_that_it_could_not_look_for(make_trainer, stopped_in, mean):
    def metric(model, batch):
        mean.data.mul_(2)
        return loss(model, batch)

    before = mean.item()
    trainer = make_trainer(loss=lambda *x: loss(*x) * mean)
    with stopped_in(named.FirstWrites, "undo"):
        trainer.evaluate(metric)
    assert mean.item() == before


def test_a_model_lacks_no_tensor(make_trainer, stopped_in):
    def noting(model, batch):
        model.last = (value := loss(model, batch)).detach()
        return value

    (trainer := make_trainer(loss=noting)).fit(2)
    with stopped_in(consensus, "leaving"), refused():
        trainer.model()
    assert trainer.model().last.is_cpu


def test_nan_that_could_not_be_looked_for_reaches_no_checkpoint(
    session, make_trainer, tmp_path, stopped, monkeypatch
):
    def spoiling(model, batch):
        value = loss(model, batch)
        model.total.add_(value.detach() * torch.nan)
        return value

    def asking(tensor, ask=federation._has_no_nan):
        session.synchronize()
        with stopped():
            (answer := ask(tensor)).exception()
        return answer

    monkeypatch.setattr(federation, "_has_no_nan", asking)
    (model := nn.Linear(12, 2)).register_buffer("total", torch.zeros(()))
    with refused():
        make_trainer(model, loss=spoiling, checkpoint=tmp_path / "run").fit(2)
    assert not (tmp_path / "run").exists()


def test_a_report_that_met_a_stop_does_not_meet_it_again(make_trainer, tmp_path, stopped):
    def script(name, stop_at=None):
        def report(event):
            with stopped() if event.step == stop_at else contextlib.nullcontext():
                seen.append(totals["sum"].item())

        totals, seen = {}, []
        trainer = make_trainer(loss=smoothed(totals), checkpoint=tmp_path / name)
        trainer.fit(2, report)
        trainer.fit(5, report)
        return trainer.losses, seen

    with refused():
        script("run", stop_at=3)
    assert script("run") == script("whole")


def test_a_failed_release_is_told_from_a_failed_tensor(mean):
    failed = mean.expand(2)[torch.tensor([9], device=mean.device)]
    assert not refusals.is_passing(fp.fetch(failed).exception(), failed)
    assert refusals.is_passing(fp.OperationFailed("the disk of the audit log is full"), mean)
