"""Coded changes, overlap, an outer optimizer and local parameters, in the Trainer.

The `modes` of the other files also cover two of their combinations.
"""

import pytest
import safetensors.torch
import torch
from torch import nn, optim

import farpoint as fp
from tests.training import one_machine
from tests.training.one_machine import OneMachine, assert_same, cosine, scans_of
from tests.training.test_averager import wide
from tests.training.test_checkpoints import FIRST_RELEASE, kept  # noqa: F401
from tests.training.test_site_loss import played
from tests.training.test_trainer import Irregular


def nesterov(parameters):
    return optim.SGD(parameters, lr=0.7, momentum=0.9, nesterov=True)


def adam(rate=0.01):
    return lambda parameters: optim.Adam(parameters, lr=rate)


@pytest.mark.parametrize(
    "settings",
    [
        {"average_bits": 8},
        {"average_bits": 4, "average_every": 4, "weighting": "equal"},
        {"average_bits": 1, "sites": ["site-01"]},
        {"average_bits": 1, "overlap_rounds": True, "sites": ["site-00", "site-02"]},
        {"overlap_rounds": True, "average_every": 4},
        {"outer_optimizer": nesterov, "average_every": 2},
        {"outer_optimizer": adam(), "average_bits": 1, "keep_local": ["head.bias", "conv"]},
        {"keep_local": ["head"]},
    ],
    ids=lambda each: "-".join(each),
)
def test_each_equals_one_machine_at_any_step(make_trainer, settings):
    trainer, expected = make_trainer(Irregular(), **settings), OneMachine(Irregular(), **settings)
    for steps in (1, 4, 7, 12):
        trainer.fit(steps)
        assert_same(trainer, expected.fit(steps))


def test_each_site_is_evaluated_with_what_it_kept(make_trainer):
    trainer = make_trainer(average_every=2, average_bits=4, keep_local=nn.BatchNorm1d)
    expected = OneMachine(average_every=2, average_bits=4, keep_local=["1"])
    for steps in (4, 5):
        trainer.fit(steps)
        assert_same(trainer, expected.fit(steps))
        for site, value in trainer.evaluate().items():
            own = expected.model(site)
            assert value == one_machine.loss(own, scans_of(site)).item()
            torch.testing.assert_close(
                trainer.model(site).state_dict(), own.state_dict(), rtol=0, atol=0
            )
    assert not torch.equal(trainer.model("site-00")[1].bias, trainer.model("site-01")[1].bias)
    with pytest.raises(ValueError, match="give one of"):
        trainer.model("site-09")


def test_all_may_be_kept_local(make_trainer):
    trainer = make_trainer(keep_local=[nn.Module], average_bits=1, outer_optimizer=nesterov)
    trainer.fit(3)
    assert (
        trainer.losses[3]["site-01"]
        == (OneMachine(sites=["site-01"], average_every=9).fit(3).losses[3]["site-01"])
    )


EVERYTHING = {"average_every": 4, "average_bits": 1, "overlap_rounds": True}
EVERYTHING |= {"outer_optimizer": adam(), "keep_local": ["1"]}


def test_local_parameters_resume_at_their_own_sites(make_trainer, kept):  # noqa: F811
    for steps in (4, 7, 8, 13):
        trainer = make_trainer(**kept, **EVERYTHING)
        trainer.fit(steps)
    assert_same(trainer, OneMachine(**EVERYTHING).fit(13))


def test_resuming_at_other_sites_with_a_mean_on_its_way(make_trainer, kept):  # noqa: F811
    make_trainer(sites=["site-01", "site-02"], **kept, **EVERYTHING).fit(11)
    trainer = make_trainer(sites=["site-00", "site-02"], **kept, **EVERYTHING)
    trainer.fit(20)
    expected = OneMachine(sites=["site-01", "site-02"], **EVERYTHING).fit(11)
    expected.drop("site-01")
    expected.take_back("site-00")
    assert_same(trainer, expected.fit(20))


def test_a_site_that_adds_up_a_share_dies_and_returns(make_cluster):
    cluster = make_cluster(sites=3, rtt_ms=4)
    one_machine.add_wards(cluster)
    settings = EVERYTHING | {"keep_local": ["2.bias"]}
    with cluster.connect() as session:
        trainer = fp.Trainer(
            session,
            wide(),
            "ward",
            loss=one_machine.loss,
            optimizer=one_machine.adamw,
            batch_size=one_machine.BATCH,
            scheduler=cosine,
            on_site_loss="continue",
            **settings,
        )
        trainer.fit(14)
        cluster.kill("site-01")
        trainer.fit(26)
        cluster.restart("site-01")
        while len(trainer.sites) < 3:
            trainer.fit(trainer.step + 5)
        trainer.fit(trainer.step + 10)
        assert [type(event) for event in trainer.events] == [fp.SiteLost, fp.SiteReturned]
        assert_same(trainer, played(trainer, model=wide(), **settings))


def test_a_report_that_evaluates_changes_nothing(make_trainer):
    def report(event):
        if event.step in (6, 7, 8, 12):
            trainer.evaluate()
            seen[event.step] = trainer.model().state_dict()

    trainer, seen, expected = make_trainer(**EVERYTHING), {}, OneMachine(**EVERYTHING)
    trainer.fit(17, report)
    for step, got in seen.items():
        torch.testing.assert_close(got, expected.fit(step).model().state_dict(), rtol=0, atol=0)
    assert len(seen) == 4
    assert_same(trainer, expected.fit(17))


@pytest.mark.parametrize("overlap", [False, True])
def test_an_outer_step_that_overflows_ruins_nothing(make_trainer, overlap):
    settings = {"outer_optimizer": adam(torch.inf), "average_every": 3, "overlap_rounds": overlap}
    trainer = make_trainer(**settings)
    with pytest.raises(fp.OperationFailed, match=f"step {6 if overlap else 3}: the update made"):
        trainer.fit(20)
    assert_same(trainer, OneMachine(**settings).fit(5 if overlap else 2))


@pytest.mark.parametrize(
    "change",
    [
        {"average_bits": 4},
        {"overlap_rounds": False},
        {"outer_optimizer": None},
        {"outer_optimizer": adam(0.02)},
        {"keep_local": ["0"]},
    ],
    ids=lambda change: next(iter(change)),
)
def test_a_checkpoint_of_other_settings_is_refused(make_trainer, tmp_path, change):
    make_trainer(checkpoint=tmp_path / "run", **EVERYTHING).fit(1)
    with pytest.raises(fp.SetupError, match=f"differs in {next(iter(change))}"):
        make_trainer(checkpoint=tmp_path / "run", **EVERYTHING | change)


def test_a_checkpoint_of_the_first_release_had_exact_means(session, make_trainer):

    for name, site in session.sites.items():
        fields = safetensors.torch.load_file(FIRST_RELEASE / f"{name}.safetensors")
        site.save("first-exact@7-0123abcd", fields)
    saved = {"checkpoint": "first-exact", "checkpoint_at": "sites"}
    with pytest.raises(fp.SetupError, match="differs in average_bits: None, not 4"):
        make_trainer(scheduler=cosine, average_every=3, average_bits=4, **saved)


@pytest.mark.parametrize(
    ("settings", "message"),
    [
        ({"average_bits": 16}, "average_bits is 16: give 8, 4 or 1"),
        ({"overlap_rounds": "yes"}, "True or False"),
        ({"average_bits": 1, "delay": 2}, "give overlap_rounds=True"),
        ({"outer_optimizer": optim.SGD}, "must be a function"),
        ({"keep_local": ["heads"]}, "matches no parameter"),
        ({"keep_local": [nn.BatchNorm2d]}, "matches no parameter"),
        ({"keep_local": [3]}, "give names"),
        ({"keep_local": None}, "give names"),
    ],
)
def test_mistakes(make_trainer, settings, message):
    with pytest.raises((TypeError, ValueError), match=message):
        make_trainer(**settings)
