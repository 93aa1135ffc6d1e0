"""Sites die and return. Afterwards, the reported events are played on one machine."""

import contextlib
import itertools

import pytest
import torch

import farpoint as fp
from farpoint.training import checkpoints, run, saving, snapshots
from tests.training import one_machine
from tests.training.one_machine import OneMachine, assert_same, cosine
from tests.training.test_trainer import modes

LOSSES = (fp.ObjectLost, fp.SiteUnreachable, fp.LeaseExpired)


@pytest.fixture(scope="module")
def fragile():
    with fp.LocalCluster(sites=3, rtt_ms=[4, 10, 20]) as cluster:
        one_machine.add_wards(cluster)
        yield cluster


@pytest.fixture
def sites(fragile):
    yield fragile
    fragile.heal()
    for site in fragile.site_names:
        if not fragile.pids(site):
            fragile.restart(site)


@pytest.fixture
def as_if_large(monkeypatch):
    monkeypatch.setattr(run, "ONE_COPY_BYTES_MIN", 0)
    monkeypatch.setattr(saving, "PORTION_BYTES_MIN", 50)


@pytest.fixture(params=["small", "large"])
def either_size(request):
    if request.param == "large":
        request.getfixturevalue("as_if_large")


def trainer_on(session, **settings):
    given = {"loss": one_machine.loss, "optimizer": one_machine.adamw, "scheduler": cosine}
    given |= {"batch_size": one_machine.BATCH} | settings
    return fp.Trainer(session, one_machine.network(), "ward", **given)


def once_at(step, action):
    due = [action]

    def report(event):
        if isinstance(event, fp.StepDone) and event.step >= step and due:
            due.pop()()

    return report


def played(trainer, **settings):
    expected = OneMachine(scheduler=cosine, **settings)
    for event in trainer.events:
        expected.fit(event.step)
        (expected.drop if isinstance(event, fp.SiteLost) else expected.take_back)(event.site)
    return expected.fit(trainer.step)


@pytest.mark.parametrize("where", ["researcher", "sites"])
def test_by_default_a_loss_raises_and_the_checkpoint_resumes(sites, tmp_path, where):
    name = tmp_path / "run" if where == "researcher" else "run"
    kept = {"checkpoint": name, "checkpoint_at": where, "checkpoint_every": 10}
    with sites.connect() as session:
        with pytest.raises(LOSSES, match="site-01"):
            trainer_on(session, **kept).fit(60, once_at(11, lambda: sites.kill("site-01")))
        sites.restart("site-01")
        session.reopen("site-01")
        trainer = trainer_on(session, **kept)
        assert trainer.step in (10, 20)
        trainer.fit(30)
        assert_same(trainer, OneMachine(scheduler=cosine).fit(30))


@modes
def test_training_goes_on_without_a_site_and_takes_it_back(sites, mode, caplog, either_size):
    with sites.connect() as session:
        trainer, seen = trainer_on(session, on_site_loss="continue", **mode), []
        trainer.fit(60, once_at(12, lambda: sites.kill("site-00")))
        (lost,) = trainer.events
        assert (type(lost), lost.site) == (fp.SiteLost, "site-00")
        assert lost.step >= 9 and lost.step % mode.get("average_every", 1) == 0
        assert trainer.sites == list(trainer.evaluate()) == ["site-01", "site-02"]
        assert_same(trainer, played(trainer, **mode))
        sites.restart("site-00")
        while len(trainer.sites) < 3:
            trainer.fit(trainer.step + 10, seen.append)
        trainer.fit(trainer.step + 10)
        assert trainer.events[1] in seen and trainer.events[1].site == "site-00"
        assert list(trainer.losses) == list(range(1, trainer.step + 1))
        assert_same(trainer, played(trainer, **mode))
    assert "lost site-00" in caplog.text and "site-00 is back" in caplog.text


def test_a_site_that_restarts_during_a_fit_returns_during_it(sites, tmp_path, either_size):
    settings = {"on_site_loss": "continue", "checkpoint": tmp_path / "run", "checkpoint_every": 7}
    with sites.connect() as session:
        trainer = trainer_on(session, **settings)
        restart = once_at(10, lambda: sites.restart("site-02"))

        def until_it_is_back(event):
            restart(event)
            if isinstance(event, fp.SiteReturned):
                raise StopIteration

        with pytest.raises(StopIteration):
            trainer.fit(10_000, until_it_is_back)
        trainer.fit(trainer.step + 10)
        assert [type(event) for event in trainer.events] == [fp.SiteLost, fp.SiteReturned]
        expected = played(trainer)
        assert_same(trainer, expected)
        resumed = trainer_on(session, **settings)
        resumed.fit(trainer.step + 5)
        assert_same(resumed, expected.fit(trainer.step + 5))


@pytest.mark.parametrize("first_lost", [["site-02"], ["site-01", "site-02"]])
def test_a_site_that_has_just_returned_outlives_the_one_that_it_copied(
    sites, either_size, first_lost
):
    def report(event):
        if isinstance(event, fp.SiteReturned) and sites.pids("site-00"):
            sites.kill("site-00")

    mode = {"average_every": 3, "average_bits": 4}
    with sites.connect() as session:
        trainer = trainer_on(session, on_site_loss="continue", **mode)
        trainer.fit(6)
        for site in first_lost:
            sites.restart(site)
        trainer.fit(18, report)
        assert trainer.sites == ["site-01", "site-02"]
        assert_same(trainer, played(trainer, **mode))


def test_short_fits_that_start_in_mid_round_take_a_site_back(sites):
    with sites.connect() as session:
        trainer = trainer_on(session, on_site_loss="continue", average_every=3)
        sites.kill("site-02")
        trainer.fit(4)
        sites.restart("site-02")
        while len(trainer.sites) < 3:
            assert trainer.step < 100
            trainer.fit(trainer.step + 3)
        assert_same(trainer, played(trainer, average_every=3))


def test_two_sites_die_together_and_then_the_last(sites, either_size):
    with pytest.raises(LOSSES), sites.connect() as session:
        trainer = trainer_on(session, on_site_loss="continue")
        trainer.fit(30, once_at(8, lambda: [sites.kill(s) for s in ("site-00", "site-02")]))
        assert trainer.sites == ["site-01"]
        assert_same(trainer, played(trainer))
        sites.kill("site-01")
        trainer.fit(40)
    assert {event.site for event in trainer.events} == {"site-00", "site-02"}
    assert 30 in trainer.losses and 31 not in trainer.losses


def test_a_site_that_dies_between_two_copies_costs_no_step(sites, as_if_large, monkeypatch):
    def frozen_after_a_crash(state):
        if trainer.step == 5 and sites.pids("site-00"):
            sites.kill("site-00")
            assert fp.fetch(state["generator"]).exception()
        return frozen(state)

    with sites.connect() as session:
        trainer, frozen = trainer_on(session, on_site_loss="continue"), snapshots.frozen
        monkeypatch.setattr(snapshots, "frozen", frozen_after_a_crash)
        trainer.fit(10)
        assert [(event.site, event.step) for event in trainer.events] == [("site-00", 5)]
        assert_same(trainer, played(trainer))


def test_ctrl_c_between_two_copies_loses_nothing(sites, as_if_large, monkeypatch):
    def interrupted(state):
        raise KeyboardInterrupt

    with sites.connect() as session:
        trainer = trainer_on(session, on_site_loss="continue")
        trainer.fit(4)
        with monkeypatch.context() as patch, pytest.raises(KeyboardInterrupt):
            patch.setattr(snapshots, "frozen", interrupted)
            trainer.fit(10)
        trainer.fit(10, once_at(6, lambda: sites.kill("site-01")))
        assert [event.step for event in trainer.events] == [5]
        assert_same(trainer, played(trainer))


def test_a_checkpoint_that_a_lost_site_cut_short_is_written_anew(sites, as_if_large, tmp_path):
    def report(event):
        kill(event)
        if (tmp_path / "run").exists():
            raise StopIteration

    kill = once_at(41, lambda: sites.kill("site-01"))
    settings = {"on_site_loss": "continue", "checkpoint": tmp_path / "run", "checkpoint_every": 40}
    with sites.connect() as session, pytest.raises(StopIteration):
        (trainer := trainer_on(session, **settings)).fit(79, report)
    assert len(trainer.events) == 1


def test_a_large_model_fits_in_the_room_for_one_copy():
    """The model and its optimizer take 3 times its size, as does a copy, and a step about 4."""
    model = torch.nn.Sequential(
        *[torch.nn.Linear(a, b) for a, b in [(12, 512), *[(512, 512)] * 16, (512, 2)]]
    )
    quota_bytes = 12 * sum(each.nbytes for each in model.parameters())
    with fp.LocalCluster(sites=2, session_memory_bytes=quota_bytes) as cluster:
        one_machine.add_wards(cluster)
        with cluster.connect() as session:
            given = {"loss": one_machine.loss, "optimizer": one_machine.adamw}
            trainer = fp.Trainer(session, model, "ward", **given, on_site_loss="continue")
            trainer.fit(8, once_at(6, lambda: cluster.kill("site-01")))
            assert (trainer.step, trainer.sites) == (8, ["site-00"])


def test_a_silent_site_is_left_out_when_its_lease_ends(sites):
    with sites.connect() as session:
        trainer = trainer_on(session, on_site_loss="continue")
        trainer.fit(40, once_at(8, lambda: sites.cut("site-01")))
        assert trainer.sites == ["site-00", "site-02"]
        assert_same(trainer, played(trainer))


@pytest.mark.parametrize("on_site_loss", ["raise", "continue"])
def test_a_site_outside_the_run_is_left_to_the_session(sites, on_site_loss):
    members = ["site-00", "site-01"]
    with sites.connect() as session:
        outside = torch.ones(2).to(session.sites["site-02"].device)
        trainer = trainer_on(session, sites=members, on_site_loss=on_site_loss)
        sites.cut("site-02")
        outside.add_(1)
        sites.kill("site-02")
        sites.heal()
        trainer.fit(10)
        assert_same(trainer, OneMachine(scheduler=cosine, sites=members).fit(10))
        with pytest.raises(LOSSES, match="site-02"):
            session.synchronize()


def test_a_failed_operation_is_not_taken_for_a_lost_site(sites):
    def out_of_range(model, batch):
        return one_machine.loss(model, {**batch, "labels": batch["labels"] + 5})

    with pytest.raises(fp.OperationFailed, match="nll_loss"), sites.connect() as session:
        trainer = trainer_on(session, on_site_loss="continue", loss=out_of_range)
        trainer.fit(5)
    assert trainer.events == []


def test_a_resumed_run_outlives_the_site_that_a_newcomer_is_copying(make_cluster):
    cluster = make_cluster(sites=3, rtt_ms=0)
    first, second, newcomer = cluster.site_names
    for site in cluster.site_names:
        cluster.add_dataset(site, "d", {"x": torch.arange(200.0).view(100, 2) / 200})
        cluster.grant(site, "d", release="aggregates")

    def trainer_at(session, sites):
        torch.manual_seed(0)
        return fp.Trainer(
            *(session, torch.nn.Linear(2, 1), "d"),
            loss=lambda model, batch: model(batch["x"]).square().mean(),
            optimizer=lambda model: torch.optim.SGD(model.parameters(), 0.1),
            sites=sites,
            checkpoint="run",
            checkpoint_at="sites",
            on_site_loss="continue",
        )

    with cluster.connect() as session:
        trainer_at(session, [first, second]).fit(5)
    with contextlib.closing(cluster.connect()) as session:
        cluster.cut(first, newcomer)
        resumed = trainer_at(session, cluster.site_names)
        cluster.kill(first)
        resumed.fit(10)
        assert (resumed.step, resumed.sites) == (10, [second, newcomer])


def with_a_site_back(sites, trainer):
    trainer.fit(4)
    sites.kill("site-01")
    trainer.fit(6)
    sites.restart("site-01")
    while len(trainer.sites) < 3:
        trainer.fit(trainer.step + 2)


def test_a_returned_site_whose_optimizer_lacks_state_is_an_error(sites):
    def warming(model):
        calls, made = itertools.count(1), one_machine.adamw(model)
        made.register_step_pre_hook(lambda *_: made.param_groups[0].update(lr=next(calls) / 999))
        return made

    with sites.connect() as session, pytest.raises(fp.OperationFailed, match="site-01 has other"):
        trainer = trainer_on(session, on_site_loss="continue", optimizer=warming, scheduler=None)
        with_a_site_back(sites, trainer)
        trainer.fit(trainer.step + 2)


def test_a_rate_that_is_a_tensor_stays_the_script_s(sites):
    def optimizer(model):
        made.append(torch.optim.SGD(model.parameters(), rate))
        return made[-1]

    rate, made = torch.tensor(0.1), []
    with sites.connect() as session:
        trainer = trainer_on(session, on_site_loss="continue", optimizer=optimizer, scheduler=None)
        with_a_site_back(sites, trainer)
        assert all(each.param_groups[0]["lr"] is rate for each in made)
        rate.fill_(0.01)
        trainer.fit(trainer.step + 2)


def test_a_site_that_is_lost_while_its_part_is_opened_has_not_lost_it(sites, monkeypatch):
    def listing(keeper, site, saves=checkpoints.AtSites._saves):
        found = saves(keeper, site)
        sites.restart(site)
        return found

    given = {"sites": ["site-01"], "checkpoint": "opened", "checkpoint_at": "sites"}
    with sites.connect() as session:
        trainer_on(session, **given).fit(2)
    with contextlib.closing(sites.connect()) as session, monkeypatch.context() as patch:
        patch.setattr(checkpoints.AtSites, "_saves", listing)
        with pytest.raises(LOSSES) as caught:
            trainer_on(session, **given)
    assert "has lost its part" not in str(caught.value)
    with sites.connect() as session:
        assert trainer_on(session, **given).step == 2
