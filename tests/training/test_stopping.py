"""Training runs ahead of its reports and checks, and still stops exactly where they say."""

import pytest
import torch
from torch import nn

import farpoint as fp
from farpoint.training import issued, snapshots
from tests.training import one_machine
from tests.training.one_machine import OneMachine, assert_same, cosine, scans_of
from tests.training.test_trainer import modes


@pytest.fixture(params=[0.05, 1000], ids=["many restore points", "one restore point"])
def restore_points(request, monkeypatch):
    monkeypatch.setattr(snapshots, "RESTORE_POINT_EVERY_S", request.param)


def stop_at(step):
    def report(event):
        if event.step == step:
            raise StopIteration

    return report


@modes
def test_raising_leaves_that_step_s_model_and_checkpoint(
    make_trainer, tmp_path, mode, restore_points
):
    settings = {"scheduler": cosine, **mode}
    trainer = make_trainer(checkpoint=tmp_path / "run", checkpoint_every=23, **settings)
    with pytest.raises(StopIteration):
        trainer.fit(1000, stop_at(20))
    assert (trainer.step, max(trainer.losses)) == (20, 20)
    assert_same(trainer, expected := OneMachine(**settings).fit(20))
    resumed = make_trainer(checkpoint=tmp_path / "run", **settings)
    assert resumed.step == 20
    resumed.fit(24)
    assert_same(resumed, expected.fit(24))


@modes
def test_losses_that_travel_together_are_reported_one_by_one(make_trainer, monkeypatch, mode):
    def report(event):
        seen[event.step] = event.losses
        stop_at(23)(event)

    monkeypatch.setattr(issued.Pace, "steps_together", 11)
    trainer, seen = make_trainer(**mode), {}
    with pytest.raises(StopIteration):
        trainer.fit(100, report)
    assert seen == OneMachine(**mode).fit(23).losses
    trainer.fit(50)
    assert_same(trainer, OneMachine(**mode).fit(50))


def test_stopping_a_run_that_would_outlive_a_site(make_trainer):
    trainer = make_trainer(on_site_loss="continue")
    with pytest.raises(StopIteration):
        trainer.fit(1000, stop_at(9))
    assert_same(trainer, OneMachine().fit(9))


def test_a_report_sees_the_model_of_its_own_step(make_trainer, restore_points):
    def report(event):
        steps.append(event.step)
        if event.step in (6, 12, 15):
            seen[event.step] = trainer.model().state_dict()

    trainer, steps, seen, expected = make_trainer(), [], {}, OneMachine()
    trainer.fit(18, report)
    assert steps == list(range(1, 19))
    for step in (6, 12, 15):
        torch.testing.assert_close(
            seen[step], expected.fit(step).model().state_dict(), rtol=0, atol=0
        )
    assert_same(trainer, expected.fit(18))


def test_a_report_cannot_call_fit(make_trainer):
    trainer = make_trainer()
    with pytest.raises(fp.OperationFailed, match="its own report"):
        trainer.fit(3, lambda _: trainer.fit(9))
    assert trainer.step == 1


@pytest.fixture(scope="session")
def spoiled(cluster):
    """A NaN in the record that site-02 meets in step 3, and a zero in the one for step 4."""
    source = torch.Generator().manual_seed(one_machine.seed_of("0/site-02/epoch/0"))
    order = torch.randperm(70, generator=source)
    for site in cluster.site_names:
        for name, position, value in (("trainer-nan", 40, torch.nan), ("trainer-zero", 50, 0)):
            fields = scans_of(site)
            if site == "site-02":
                fields["scans"][order[position]] = value
            cluster.add_dataset(site, name, fields)
            cluster.grant(site, name, release="aggregates")


@modes
def test_a_nan_is_traced_to_its_site_and_ruins_nothing(
    make_trainer, spoiled, tmp_path, mode, restore_points
):
    path = tmp_path / "run"
    trainer = make_trainer(dataset="trainer-nan", checkpoint=path, **mode)
    trainer.fit(1)
    good = path.read_bytes()
    with pytest.raises(fp.OperationFailed, match="in step 3: the gradient at site-02 holds NaN"):
        trainer.fit(50)
    assert_same(trainer, OneMachine(**mode).fit(2))
    assert path.read_bytes() == good


@modes
@pytest.mark.parametrize("steps", [4, 30])
def test_so_is_a_bad_gradient_of_a_finite_loss(make_trainer, spoiled, tmp_path, mode, steps):
    def loss(model, batch):
        return model(batch["scans"]).square().sum(1).sqrt().mean()

    settings = {"checkpoint": tmp_path / "run", "checkpoint_every": 2, "loss": loss, **mode}
    model = nn.Linear(12, 2, bias=False)
    with pytest.raises(fp.OperationFailed, match="in step 4: the gradient at site-02"):
        make_trainer(model, "trainer-zero", **settings).fit(steps)
    resumed = make_trainer(model, "trainer-zero", **settings)
    assert resumed.step == 2 and resumed.model().weight.isfinite().all()


def test_an_update_that_overflows_is_blamed_on_no_site(make_trainer):
    trainer = make_trainer(
        nn.Linear(12, 1),
        loss=lambda model, batch: 1e30 * model(batch["scans"]).mean(),
        optimizer=lambda model: torch.optim.SGD(model.parameters(), 1e30),
    )
    with pytest.raises(fp.OperationFailed, match="in step 1: the update made"):
        trainer.fit(5)
    assert trainer.step == 0 and trainer.model().weight.isfinite().all()


def test_a_loss_of_nan_that_harms_no_weight_is_no_error(make_trainer):
    def loss(model, batch):
        return one_machine.loss(model, batch) + torch.nan

    trainer = make_trainer(loss=loss)
    trainer.fit(5)
    expected = OneMachine().fit(5).model().state_dict()
    torch.testing.assert_close(trainer.model().state_dict(), expected, rtol=0, atol=0)


def test_nan_in_a_buffer_of_the_model_s_own_reaches_no_checkpoint(make_trainer, tmp_path):
    def loss(model, batch):
        model.count.add_(1)
        model.centre.add_(0 / (model.count - 4))
        model.least.clamp_(min=0)
        model.missing.mul_(2)
        return one_machine.loss(model, batch)

    model = one_machine.network()
    for name, value in {
        "count": 0.0,
        "centre": 0.0,
        "least": torch.inf,
        "missing": torch.nan,
    }.items():
        model.register_buffer(name, torch.tensor(value))
    given = {"loss": loss, "checkpoint": tmp_path / "run", "checkpoint_every": 2}
    with pytest.raises(fp.OperationFailed, match=r"step 4.*buffer"):
        make_trainer(model, **given).fit(6)
    assert make_trainer(model, **given).step == 2


def test_a_watch_draws_from_the_script_s_generators(session, make_trainer):
    def watch(_):
        torch.rand(3, device=session.sites["site-00"].device)

    (trainer := make_trainer()).fit(300, watch=watch)
    (unwatched := make_trainer()).fit(300)
    assert trainer.losses == unwatched.losses
