"""The Trainer under the private grant."""

import contextlib
import itertools

import pytest
import torch
import torch.nn.functional as F
from torch import nn

import farpoint as fp
from farpoint import accounting
from farpoint.training import independence
from farpoint.training import privacy as privacy_module
from farpoint.wire import passes
from tests.private.one_machine import kept_keys, sum_on_one_machine
from tests.training.one_machine import RECORDS, OneMachine, adamw, loss, scans_of, seed_of
from tests.training.test_trainer import modes

PRIVACY = fp.Privacy(epsilon=8, passes=3, clip=0.5)
_numbers = itertools.count()


def network():
    with torch.random.fork_rng():
        torch.default_generator.manual_seed(7)
        layers = [nn.Linear(12, 8), nn.GroupNorm(2, 8), nn.ReLU(), nn.Dropout(0.2), nn.Linear(8, 2)]
        return nn.Sequential(*layers)


def accuracy(model, batch):
    return (model(batch["scans"]).argmax(1) == batch["labels"]).float().mean()


@pytest.fixture(scope="module")
def cluster():
    with fp.LocalCluster(sites=3, rtt_ms=2, keep_noise_keys=True) as cluster:
        yield cluster


@pytest.fixture
def dataset(cluster):
    """With budgets of its own."""
    name = f"ward-{next(_numbers)}"
    for site in RECORDS:
        cluster.add_dataset(site, name, scans_of(site))
        cluster.grant(site, name)
    return name


@pytest.fixture
def session(cluster):
    with cluster.connect() as session:
        yield session


@pytest.fixture
def make_trainer(session, dataset):
    def make(model=None, dataset=dataset, session=session, **settings):
        settings = {"loss": loss, "optimizer": adamw, "privacy": PRIVACY} | settings
        return fp.Trainer(session, model or network(), dataset, **settings)

    return make


def spent(session, dataset):
    return [site.private(dataset).budget().spent_epsilon for site in session.sites.values()]


class PrivateOneMachine(OneMachine):
    """Three batches a pass, since the largest site has 96 records and `batch_size` is 40."""

    def __init__(self, keys, **settings):
        super().__init__(network(), **settings)
        self.keys = {site: iter(own) for site, own in keys.items()}

    def backward(self, site):
        model, count = self.sites[site][0], RECORDS[site]
        number, position = divmod(self.step, 3)
        source = torch.Generator().manual_seed(seed_of(f"0/{site}/epoch/{number}"))
        order = torch.randperm(count, generator=source)
        rows = order[position * count // 3 : (position + 1) * count // 3]

        def gradients(record):
            value = loss(model, {field: each[None] for field, each in record.items()})
            return torch.autograd.grad(value, list(model.parameters()))

        generator = torch.Generator().set_state(self.generators[site])
        terms = {"clip": 0.5, "noise": accounting.noise_for(8, 3 / 0.9), "generator": generator}
        key = next(self.keys[site])
        sums = sum_on_one_machine(gradients, scans_of(site), rows, key=key, **terms)
        self.generators[site] = generator.get_state()
        for parameter, total in zip(model.parameters(), sums, strict=True):
            parameter.grad = total / len(rows)


@modes
def test_with_the_noise_keys_it_equals_one_machine(cluster, make_trainer, mode):
    earlier = {site: len(kept_keys(cluster, site)) for site in RECORDS}
    trainer = make_trainer(batch_size=40, **mode)
    trainer.fit()
    assert trainer.step == trainer.spending.steps == 9
    keys = {site: kept_keys(cluster, site)[earlier[site] :] for site in RECORDS}
    expected = PrivateOneMachine(keys, **mode).fit(9).model().state_dict()
    torch.testing.assert_close(trainer.model().state_dict(), expected, rtol=0, atol=0)


def test_a_run_says_what_it_will_spend_and_spends_just_that(session, dataset, make_trainer, capsys):
    trainer = make_trainer(batch_size=40)
    assert "at most epsilon 8" in str(trainer.spending) and "steps: 9" in str(trainer.spending)
    with pytest.raises(fp.ReleaseRefused, match="10 steps are more than the budget covers"):
        trainer.fit(10)
    assert spent(session, dataset) == [0] * 3
    trainer.fit(4)
    assert "at most epsilon 8" in capsys.readouterr().err
    trainer.fit()
    for _ in range(PRIVACY.evaluations):
        trainer.evaluate(accuracy)
    assert spent(session, dataset) == pytest.approx([8] * 3) == [trainer.spending.epsilon] * 3
    with pytest.raises(fp.ReleaseRefused, match="made the 4 evaluations"):
        trainer.evaluate(accuracy)
    with pytest.raises(fp.ReleaseRefused, match=r"needs epsilon 0\.5, .* at site-00 allows only"):
        make_trainer(privacy=fp.Privacy(epsilon=0.5, passes=1, clip=1))


def test_a_budget_spent_by_another_run_stops_training_and_keeps_the_model(make_trainer):
    first, second = make_trainer(), make_trainer()
    first.fit(2)
    second.fit(1)
    before = first.model().state_dict()
    with pytest.raises(fp.ReleaseRefused, match="the next pass needs"):
        first.fit()
    torch.testing.assert_close(first.model().state_dict(), before, rtol=0, atol=0)


@pytest.mark.parametrize("where", ["researcher", "sites"])
def test_resuming_after_crashes_never_overspends(cluster, dataset, make_trainer, tmp_path, where):
    def crashing(model, batch):
        is_at_site = batch["scans"].device.type not in ("cpu", "meta")
        if is_at_site and next(calls_left) == 0:
            raise KeyboardInterrupt
        return loss(model, batch)

    privacy = fp.Privacy(epsilon=4, passes=5, clip=1, evaluations=0)
    name = tmp_path / "run" if where == "researcher" else "run"
    settings = {"checkpoint": name, "checkpoint_at": where, "privacy": privacy, "batch_size": 48}
    # The countdown to each crash is no part of the run, and a checkpoint cannot hold it.
    settings["check_code"] = False
    starts = []
    for crash_at in (4, 10, 1000):
        calls_left = itertools.count(crash_at, -1)
        with cluster.connect() as session, contextlib.suppress(KeyboardInterrupt):
            trainer = make_trainer(session=session, loss=crashing, **settings)
            starts.append(trainer.step)
            trainer.fit()
    assert starts == [0, 0, 2] and trainer.step == 10
    assert trainer.spending.noise > accounting.noise_for(4, 5)
    with cluster.connect() as session:
        assert 3.99 < min(spent(session, dataset)) <= max(spent(session, dataset)) <= 4


def test_stopping_between_passes_costs_nothing(session, dataset, make_trainer, tmp_path):
    def stop(event):
        assert event.losses == {}
        if event.step == 2:
            raise StopIteration

    with pytest.raises(StopIteration):
        make_trainer(checkpoint=tmp_path / "run").fit(report=stop)
    trainer = make_trainer(checkpoint=tmp_path / "run")
    assert trainer.step == 2
    assert spent(session, dataset) == pytest.approx([trainer.spending.epsilon] * 3)
    trainer.fit()
    assert trainer.spending.noise == accounting.noise_for(8, 3 / 0.9)
    trainer.evaluate()
    assert make_trainer(checkpoint=tmp_path / "run").spending.evaluations == 1
    with pytest.raises(fp.SetupError, match="differs in privacy"):
        make_trainer(checkpoint=tmp_path / "run", privacy=fp.Privacy(epsilon=8, passes=9, clip=0.5))


def test_evaluating_within_a_pass_is_paid_for(session, dataset, make_trainer):
    trainer = make_trainer(batch_size=48, privacy=fp.Privacy(epsilon=4, passes=3, clip=1))
    trainer.fit(1)
    trainer.evaluate()
    trainer.fit(5)
    with pytest.raises(fp.ReleaseRefused, match="within the last pass"):
        trainer.evaluate()
    trainer.fit()
    assert spent(session, dataset) == pytest.approx([trainer.spending.epsilon] * 3)
    assert trainer.spending.epsilon < 4


def test_a_lost_site_is_outlived_within_the_budget(cluster, session, dataset, make_trainer):
    def kill(event):
        if event.step == 3 and cluster.pids("site-02"):
            cluster.kill("site-02")

    privacy = fp.Privacy(epsilon=4, passes=5, clip=1, evaluations=0)
    trainer = make_trainer(batch_size=48, privacy=privacy, on_site_loss="continue")
    try:
        trainer.fit(report=kill)
    finally:
        cluster.restart("site-02")
    assert (trainer.step, trainer.sites) == (10, ["site-00", "site-01"])
    assert session.sites["site-00"].private(dataset).budget().spent_epsilon <= 4


@pytest.mark.parametrize("error", [KeyboardInterrupt, fp.ObjectLost])
def test_an_interruption_or_a_withdrawal_costs_one_pass(
    cluster, session, dataset, make_trainer, error
):
    def interrupted(model, batch):
        if interrupts:
            raise interrupts.pop()
        return loss(model, batch)

    privacy, interrupts = fp.Privacy(epsilon=4, passes=5, clip=1, evaluations=0), []
    trainer = make_trainer(loss=interrupted, privacy=privacy)
    trainer.fit(2)
    before = trainer.model().state_dict()
    if error is KeyboardInterrupt:
        interrupts.append(error)
    else:
        cluster.withdraw("site-01", dataset, [3])
    with pytest.raises(error):
        trainer.fit()
    torch.testing.assert_close(trainer.model().state_dict(), before, rtol=0, atol=0)
    trainer.fit()
    assert trainer.step == 5 and max(spent(session, dataset)) <= 4


def test_a_private_run_goes_on_after_an_append(cluster, session, dataset, make_trainer, tmp_path):
    settings = {"batch_size": 48, "checkpoint": tmp_path / "run"}
    trainer = make_trainer(**settings)
    trainer.fit(1)
    cluster.append("site-01", dataset, scans_of("site-02", 30))
    trainer.fit(4)
    resumed = make_trainer(**settings)
    resumed.fit()
    assert spent(session, dataset) == pytest.approx([resumed.spending.epsilon] * 3)


def test_it_learns_and_its_evaluation_is_near_the_truth(cluster, make_trainer):
    def measures(model, batch):
        return {
            "accuracy": accuracy(model, batch),
            "classes": F.one_hot(batch["labels"], 2).float().mean(0),
        }

    data = scans_of("site-00", 2000)
    cluster.add_dataset("site-00", "large", data)
    cluster.grant("site-00", "large")
    trainer = make_trainer(
        nn.Linear(12, 2),
        {"site-00": "large"},
        rows=range(1000),
        batch_size=100,
        optimizer=lambda model: torch.optim.SGD(model.parameters(), 1.0),
    )
    trainer.fit()
    held_out = {field: values[1000:] for field, values in data.items()}
    got = trainer.evaluate(measures, rows=range(1000, 2000))["site-00"]
    # The noise's deviations are 0.007 and 0.04.
    for name, value in measures(trainer.model(), held_out).items():
        assert got[name] == pytest.approx(value.tolist(), abs=0.04)
    assert got["accuracy"] > 0.88
    expected = loss(trainer.model(), held_out).item()
    assert trainer.evaluate(rows=range(1000, 2000))["site-00"] == pytest.approx(expected, abs=0.25)
    with pytest.raises(fp.OperationFailed, match="lay outside -1 to 1"):
        trainer.evaluate(lambda model, batch: 100 * accuracy(model, batch))


def class_weighted(model, batch):
    weight = torch.tensor([1.0, 3.0], device=batch["labels"].device)
    return F.cross_entropy(model(batch["scans"]), batch["labels"], weight=weight)


def rare_class_weighted(model, batch):
    weight = torch.tensor([1.0, 1.0, 20.0], device=batch["labels"].device)
    return F.cross_entropy(model(batch["scans"]), batch["labels"], weight=weight)


def cox_of_rare_events(model, batch):
    risk, days, died = model(batch["scans"])[:, 0], batch["scans"][:, 0], batch["scans"][:, 1] > 1
    terms = risk - (risk.exp()[None] * (days[None] >= days[:, None])).sum(1).log()
    return -(terms * died).sum() / died.sum().clamp(min=1)


def cox(model, batch):
    risks = model(batch["scans"])[batch["scans"][:, 0].argsort(), 0]
    return (risks.logcumsumexp(0) - risks).mean()


def batch_dice(model, batch):
    found = model(batch["scans"]).softmax(1)[:, 1]
    return -2 * (found * batch["labels"]).sum() / (found + batch["labels"]).sum()


def summed(model, batch):
    return F.cross_entropy(model(batch["scans"]), batch["labels"], reduction="sum") / 40


def with_a_summed_term(model, batch):
    found = model(batch["scans"])
    return (
        F.cross_entropy(found + torch.randn_like(found) / 99, batch["labels"]) + found.abs().sum()
    )


def with_a_mean_over_a_rare_class(model, batch):
    found, is_rare = model(batch["scans"]), batch["scans"][:, 0] > 2
    return F.cross_entropy(found, batch["labels"]) + (found[:, 0] * is_rare).sum() / is_rare.sum()


def with_a_penalty_for_each_record(model, batch):
    return loss(model, batch) + model[0].weight.square().sum() / len(batch["labels"])


def smoothed_and_noisy(model, batch):
    found = model(batch["scans"])
    value = F.cross_entropy(found + torch.randn_like(found), batch["labels"], label_smoothing=0.1)
    return value + found.square().sum() / len(found) + model[0].weight.square().sum()


def test_a_mean_may_have_smoothed_labels_draws_and_a_penalty(make_trainer):
    assert make_trainer(loss=smoothed_and_noisy).spending.epsilon == 0


def test_a_run_that_began_with_a_summed_loss_goes_on(make_trainer, tmp_path, monkeypatch):
    with monkeypatch.context() as patch:
        patch.setattr(independence, "check_scale", lambda *_: None)
        make_trainer(loss=summed, checkpoint=tmp_path / "run").fit(1)
    (resumed := make_trainer(loss=summed, checkpoint=tmp_path / "run")).fit()
    assert resumed.step == 3


@pytest.mark.parametrize(
    ("settings", "message"),
    [
        ({"loss": summed}, "depends on the number of records"),
        ({"loss": with_a_summed_term}, "depends on the number of records"),
        ({"loss": with_a_penalty_for_each_record}, "depends on the number of records"),
        ({"loss": with_a_mean_over_a_rare_class}, "divides by a sum over the records"),
        (
            {"model": nn.Sequential(nn.Linear(12, 2), nn.BatchNorm1d(2))},
            "'1' is a BatchNorm1d.*GroupNorm",
        ),
        ({"loss": class_weighted}, "across a batch's records"),
        ({"loss": rare_class_weighted, "model": nn.Linear(12, 3)}, "class weights"),
        ({"loss": cox_of_rare_events}, "across a batch's records"),
        ({"loss": cox}, "across a batch's records"),
        ({"loss": batch_dice}, "across a batch's records"),
        ({"where": lambda data: data["labels"] > 0}, "where would reveal"),
        ({"privacy": 8}, "must be an fp.Privacy"),
    ],
)
def test_what_does_not_fit_is_named_before_anything_is_spent(make_trainer, settings, message):
    with pytest.raises((TypeError, ValueError), match=message):
        make_trainer(**settings)


def test_a_loss_may_name_a_pointer(session, make_trainer):
    def scaled(model, batch):
        return F.cross_entropy(model(batch["scans"]) * scales, batch["labels"])

    scales = torch.tensor([1.0, 2.0]).to(session.sites["site-00"].device)
    trainer = make_trainer(loss=scaled, sites=["site-00"])
    trainer.fit()
    assert trainer.step == 3


def test_a_run_whose_sums_would_cost_more_than_its_epsilon_is_refused(make_trainer):
    assert privacy_module.SUM_COST_MIN == passes.SUM_COST_MIN
    with pytest.raises(ValueError, match="spread so thin"):
        make_trainer(privacy=fp.Privacy(epsilon=0.1, passes=200, clip=1), batch_size=2)


def test_so_is_a_pass_for_which_interruptions_have_left_too_little():
    privacy = fp.Privacy(epsilon=0.5, passes=4, clip=1)
    spending = privacy_module.Spending.planned(privacy, accounting.DELTA, 2000)
    with pytest.raises(fp.ReleaseRefused, match="the least that a site charges"):
        for _ in range(100):
            spending = spending.with_pass(0)
            assert spending.noise**-2 >= 2000 * passes.SUM_COST_MIN


def test_a_private_script_that_is_run_again_pays_nothing_twice(
    session, dataset, make_trainer, tmp_path
):
    def script(last):
        def report(event):
            factors.append(factors[-1] * 0.9)

        factors, curve = [1.0], []
        trainer = make_trainer(
            loss=lambda model, batch: loss(model, batch) * factors[-1],
            privacy=fp.Privacy(epsilon=4, passes=4, clip=1, evaluations=4),
            checkpoint=tmp_path / "run",
        )
        for step in range(1, last + 1):
            trainer.fit(step, report)
            curve.append(trainer.evaluate())
        return trainer, curve, factors

    first, begun, _ = script(2)
    weights, paid = first.model().state_dict(), spent(session, dataset)
    again, curve, _ = script(2)
    assert curve == begun and spent(session, dataset) == paid
    torch.testing.assert_close(again.model().state_dict(), weights, rtol=0, atol=0)
    last, curve, factors = script(4)
    assert curve[:2] == begun and len(factors) == 5 and last.spending.evaluations == 4
    assert spent(session, dataset) == pytest.approx([last.spending.epsilon] * 3)
    assert max(spent(session, dataset)) <= 4


def test_frozen_batch_norm_fits(make_trainer):
    trainer = make_trainer(nn.Sequential(nn.Linear(12, 2), nn.BatchNorm1d(2).eval()))
    trainer.fit()
    assert trainer.step == 3


@pytest.mark.parametrize("metric", [batch_dice, lambda model, batch: batch["labels"].sum()])
def test_a_metric_that_is_no_mean_is_refused_for_free(make_trainer, metric):
    trainer = make_trainer()
    with pytest.raises(ValueError, match="not a mean"):
        trainer.evaluate(metric)
    assert trainer.spending.epsilon == 0


@pytest.mark.parametrize(
    "wrong", [{"epsilon": 0}, {"epsilon": float("inf")}, {"passes": 1.5}, {"clip": "1"}], ids=str
)
def test_bad_privacy_settings_are_refused(wrong):
    with pytest.raises(ValueError, match=f"{next(iter(wrong))} is"):
        fp.Privacy(**{"epsilon": 8, "passes": 1, "clip": 1} | wrong)


def test_runs_that_take_turns_spend_no_more_than_they_say(make_trainer, session, dataset):
    privacy = fp.Privacy(epsilon=2, passes=2, clip=1, evaluations=0)
    trainers = [make_trainer(privacy=privacy, batch_size=16, sites=["site-00"]) for _ in range(2)]
    with pytest.raises(fp.ReleaseRefused, match="cut short"):
        for step, each in itertools.product(range(2, 13, 2), trainers):
            each.fit(step)
    spent = session.sites["site-00"].private(dataset).budget().spent
    assert 0 < spent <= 1.001 * sum(each.spending.cost for each in trainers)
