import copy

import pytest
import torch
from torch import nn, optim
from torch.optim import lr_scheduler

import farpoint as fp
from tests.training import one_machine
from tests.training.one_machine import OneMachine, assert_same, cosine, network, scans_of

MODES = {
    "every step": {},
    "every third": {"average_every": 3},
    "delayed": {"delay": 3},
    "coded gradients": {"average_bits": 4},
    "in 1 bit": {"average_every": 3, "average_bits": 1},
    "every choice": {
        "average_every": 3,
        "average_bits": 4,
        "overlap_rounds": True,
        "outer_optimizer": lambda parameters: optim.NAdam(parameters, lr=0.01),
    },
}
modes = pytest.mark.parametrize("mode", MODES.values(), ids=MODES)


class Irregular(nn.Module):
    """Tied, frozen and unused weights, a constant buffer and a channels-last convolution."""

    def __init__(self):
        super().__init__()
        with torch.random.fork_rng():
            torch.default_generator.manual_seed(3)
            self.conv = nn.Conv2d(3, 3, 2, padding=1).to(memory_format=torch.channels_last)
            self.frozen, self.unused = nn.Linear(27, 6).requires_grad_(False), nn.Linear(2, 2)
            self.one, self.twin, self.head = nn.Linear(6, 6), nn.Linear(6, 6), nn.Linear(6, 2)
            self.register_buffer("scale", torch.rand(6))
        self.twin.weight = self.one.weight

    def forward(self, scans):
        hidden = self.frozen(self.conv(scans.view(-1, 3, 2, 2)).flatten(1)) * self.scale
        return self.head(self.twin(self.one(hidden).tanh()))


@modes
def test_training_equals_one_machine(make_trainer, mode):
    trainer = make_trainer(scheduler=cosine, seed=5, **mode)
    trainer.fit(20)
    assert list(trainer.losses) == list(range(1, 21))
    assert_same(trainer, OneMachine(scheduler=cosine, seed=5, **mode).fit(20))


@modes
def test_steps_are_replayed(make_trainer, mode):
    trainer = make_trainer(scheduler=cosine, **mode)
    trainer.fit(30)
    plans = [each for each in vars(trainer._federation).values() if hasattr(each, "replays")]
    assert sum(plan.recordings for plan in plans) <= 10
    assert sum(plan.replays for plan in plans) >= 20


@modes
def test_the_python_of_plain_steps_is_skipped(make_trainer, mode):
    trainer = make_trainer(scheduler=cosine, **mode)
    trainer.fit(30)
    plans = [each for each in vars(trainer._federation).values() if hasattr(each, "skips")]
    assert sum(plan.skips for plan in plans) >= 15, [plan.why_not_skipped for plan in plans]


@modes
def test_tied_frozen_and_unused_weights(make_trainer, mode):
    trainer = make_trainer(Irregular(), **mode)
    trainer.fit(10)
    assert_same(trainer, OneMachine(Irregular(), **mode).fit(10))
    model = trainer.model()
    assert model.twin.weight is model.one.weight
    assert torch.equal(model.frozen.weight, Irregular().frozen.weight)
    assert torch.equal(model.scale, Irregular().scale)


@pytest.mark.parametrize(
    "settings",
    [
        {"weighting": "equal"},
        {"max_grad_norm": 0.1},
        {"micro_batch_size": 6},
        {"micro_batch_size": 6, "average_every": 2},
        {"sites": ["site-01"]},
        {"sites": ["site-01"], "delay": 2},
        {"sites": ["site-00", "site-02"]},
    ],
    ids=str,
)
def test_settings(make_trainer, settings):
    trainer = make_trainer(Irregular(), **settings)
    trainer.fit(8)
    assert_same(trainer, OneMachine(Irregular(), **settings).fit(8))


@modes
def test_looking_at_the_model_changes_nothing(make_trainer, mode):
    def noisy(model, batch):
        scans = batch["scans"] + torch.randn_like(batch["scans"])
        return one_machine.loss(model, {**batch, "scans": scans})

    trainer = make_trainer(**mode)
    trainer.fit(7)
    trainer.evaluate(noisy)
    trainer.model()
    trainer.fit(12)
    trainer.fit(5)
    assert_same(trainer, OneMachine(**mode).fit(12))


def test_evaluation_covers_every_record_of_each_site(make_trainer):
    def metrics(model, batch):
        is_right = model(batch["scans"]).argmax(1) == batch["labels"]
        return {"accuracy": is_right.float().mean(), "loss": one_machine.loss(model, batch)}

    trainer = make_trainer()
    trainer.fit(10)
    expected = OneMachine().fit(10)
    got, losses = trainer.evaluate(metrics), trainer.evaluate()
    local = trainer.evaluate(local_statistics=True)
    assert list(got) == list(one_machine.RECORDS)
    for site, (own, *_) in expected.sites.items():
        wanted = {k: v.item() for k, v in metrics(expected.model(), scans_of(site)).items()}
        assert got[site] == pytest.approx(wanted, rel=1e-5)
        assert losses[site] == got[site]["loss"]
        own_loss = one_machine.loss(own.eval(), scans_of(site)).item()
        assert local[site] == pytest.approx(own_loss, rel=1e-5) != losses[site]


def test_a_metric_for_each_record_is_refused_and_training_goes_on(make_trainer):
    trainer = make_trainer()
    with pytest.raises(fp.ReleaseRefused):
        trainer.evaluate(lambda model, batch: model(batch["scans"]))
    trainer.fit(3)
    assert_same(trainer, OneMachine().fit(3))


def test_frozen_batch_norm_stays_frozen(make_trainer):
    model = network()
    model[1].eval().running_mean.uniform_()
    trainer = make_trainer(model)
    trainer.fit(4)
    assert torch.equal(trainer.model()[1].running_mean, model[1].running_mean)


def test_the_given_model_is_not_changed(make_trainer):
    model = network().eval()
    before = copy.deepcopy(model.state_dict())
    trainer = make_trainer(model)
    trainer.fit(2)
    assert_same(trainer, OneMachine().fit(2))
    assert not model.training
    torch.testing.assert_close(model.state_dict(), before, rtol=0, atol=0)


def test_a_report_may_stop_training_between_steps(make_trainer):
    def stop(event):
        if event.step == 3:
            raise StopIteration

    trainer, seen = make_trainer(), []
    with pytest.raises(StopIteration):
        trainer.fit(400, stop)
    last = trainer.step + 2
    trainer.fit(last, seen.append)
    assert [event.step for event in seen] == list(range(4, last + 1))
    assert_same(trainer, OneMachine().fit(last))


def test_a_step_that_was_cut_short_is_never_built_on(make_trainer):
    def interrupted(model, batch):
        raise KeyboardInterrupt

    trainer = make_trainer(loss=interrupted)
    with pytest.raises(KeyboardInterrupt):
        trainer.fit(1)
    for use in (lambda: trainer.fit(1), trainer.model, trainer.evaluate):
        with pytest.raises(fp.OperationFailed, match="cut short"):
            use()


@modes
@pytest.mark.parametrize(
    ("wrong", "error"),
    [
        (lambda model, batch: model(batch["scans"])[0, 0], fp.ReleaseRefused),
        (
            lambda model, batch: model(batch["scans"])[:, batch["labels"] + 5].sum(),
            fp.OperationFailed,
        ),
    ],
)
def test_a_failed_fit_leaves_the_session_usable(make_trainer, mode, wrong, error):
    with pytest.raises(error):
        make_trainer(Irregular(), loss=wrong, **mode).fit(30)
    trainer = make_trainer(**mode)
    trainer.fit(4)
    assert_same(trainer, OneMachine(**mode).fit(4))


def test_the_progress_bar_shows_steps_and_loss(make_trainer, capsys):
    trainer = make_trainer()
    trainer.fit(2, progress=False)
    assert capsys.readouterr().err == ""
    trainer.fit(4)
    shown = capsys.readouterr().err
    assert "4/4" in shown and "loss" in shown


def test_batches_respect_min_records(cluster, make_trainer):
    for site in cluster.site_names:
        cluster.add_dataset(site, "trainer-strict", scans_of(site))
        cluster.grant(site, "trainer-strict", release="aggregates", min_records=45)
    with pytest.raises(ValueError, match=r"batch_size is 16, but site-00 .* 45 or more"):
        make_trainer(dataset="trainer-strict")
    trainer = make_trainer(dataset="trainer-strict", batch_size=None)
    trainer.fit(5)
    assert_same(trainer, OneMachine(batch_size=45).fit(5))
    assert len(trainer.evaluate()) == 3


def test_datasets_that_cannot_be_trained_on_are_refused_at_once(cluster, make_trainer):
    cluster.add_dataset("site-00", "trainer-plain", scans_of("site-00"))
    cluster.grant("site-00", "trainer-plain")
    cluster.add_dataset("site-00", "trainer-few", scans_of("site-00", 9))
    cluster.grant("site-00", "trainer-few", release="aggregates")
    with pytest.raises(fp.ReleaseRefused, match="allow aggregates"):
        make_trainer(dataset={"site-00": "trainer-plain"})
    with pytest.raises(fp.ReleaseRefused, match="has 9 records"):
        make_trainer(dataset={"site-00": "trainer-few"})
    with pytest.raises(fp.AccessDenied, match="no dataset 'absent'"):
        make_trainer(dataset="absent")


@pytest.mark.parametrize(
    ("settings", "message"),
    [
        ({"average_every": 0}, "average_every is 0"),
        ({"delay": 2, "average_every": 2}, "delay is for averaging at every step"),
        ({"batch_size": 16.0}, "batch_size is 16.0"),
        ({"on_site_loss": "ignore"}, "'raise' or 'continue'"),
        ({"checkpoint_at": "sites"}, "needs a name"),
        ({"sites": ["site-09"]}, "give one or more of"),
        ({"optimizer": optim.AdamW}, "optimizer must be a function"),
        ({"optimizer": lambda _: optim.SGD(network().parameters())}, "another model"),
        ({"scheduler": lambda opt: lr_scheduler.ReduceLROnPlateau(opt)}, "schedule by steps"),
        ({"loss": lambda model, batch: model(batch["scans"])}, "one number"),
    ],
)
def test_bad_settings_name_the_cure(make_trainer, settings, message):
    with pytest.raises((TypeError, ValueError), match=message):
        make_trainer(**settings).fit(1)


def test_a_new_trainer_does_not_raise_a_failure_from_before_reopen(make_cluster):
    cluster = make_cluster(sites=1, rtt_ms=0)
    cluster.add_dataset("site-00", "cohort", {"x": torch.randn(64, 4)})
    cluster.grant("site-00", "cohort", release="aggregates")
    with cluster.connect() as session:
        site = session.sites["site-00"]
        torch.ones(2, device=site.device)[torch.tensor([7], device=site.device)]
        site.datasets()
        session.reopen(site)
        trainer = fp.Trainer(
            session,
            torch.nn.Linear(4, 1),
            "cohort",
            loss=lambda model, batch: model(batch["x"]).square().mean(),
            optimizer=lambda model: torch.optim.SGD(model.parameters(), lr=0.01),
        )
        trainer.fit(10, progress=False)
        assert trainer.step == 10
        with pytest.raises(fp.OperationFailed, match="index"):
            session.synchronize()
