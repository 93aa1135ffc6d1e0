"""A report takes nothing back. Where training must go back, it does so as documented."""

import collections
import itertools
import os
from concurrent.futures import Future

import pytest
import torch

import farpoint as fp
from farpoint.training import issued, snapshots, timeline
from tests.training import one_machine
from tests.training.one_machine import Counting, OneMachine, assert_same, cosine
from tests.training.test_site_loss import as_if_large, either_size, fragile, sites, trainer_on

__all__ = ["as_if_large", "either_size", "fragile", "sites"]


def test_each_step_s_python_runs_once_whatever_a_report_does(make_trainer):
    def loss(model, batch):
        os.write(writer, b"x")
        return one_machine.loss(model, batch)

    def report(event):
        trainer.model()
        if event.step == 6:
            raise StopIteration

    reader, writer = os.pipe()
    trainer = make_trainer(loss=loss)
    with pytest.raises(StopIteration):
        trainer.fit(20, report)
    os.close(writer)
    with open(reader, "rb") as calls:
        assert len(calls.read()) == 6 * 3
    assert_same(trainer, OneMachine().fit(6))


def test_watch_waits_for_nothing_and_may_not_look(make_trainer):
    trainer, seen = make_trainer(), []
    trainer.fit(5, watch=seen.append)
    assert [each.step for each in seen] == [1, 2, 3, 4, 5]
    with pytest.raises(fp.OperationFailed, match="give that function as `report`"):
        trainer.fit(9, watch=lambda _: trainer.model())
    assert_same(trainer, OneMachine().fit(trainer.step))


@pytest.mark.parametrize("error", [KeyboardInterrupt, OSError])
def test_a_step_that_is_cut_short_is_never_built_on(make_trainer, tmp_path, error):
    def make(fails):
        def loss(model, batch):
            if next(calls) == 13 and fails():
                raise error
            return one_machine.loss(model, batch)

        calls = itertools.count()
        return make_trainer(loss=loss, checkpoint=tmp_path / "run", check_code=False)

    (trainer := make(lambda: True)).fit(2)
    with pytest.raises(error):
        trainer.fit(20)
    with pytest.raises(fp.OperationFailed, match="cut short"):
        trainer.model()
    resumed = make(lambda: False)
    assert resumed.step == 2
    resumed.fit(8)
    assert_same(resumed, OneMachine().fit(8))


def keeping(optimizers):
    def optimizer(model):
        optimizers.append(one_machine.adamw(model))
        return optimizers[-1]

    return optimizer


def test_a_rate_that_the_script_sets_between_fits_holds(make_trainer, tmp_path):
    def run(name, report):
        optimizers = []
        trainer = make_trainer(optimizer=keeping(optimizers), checkpoint=tmp_path / name)
        trainer.fit(3)
        for each in optimizers:
            each.param_groups[0]["lr"] = 0.001
        trainer.fit(20, report and (lambda event: event.step == 6 and trainer.model()))
        return trainer.losses

    assert run("looked at", True) == run("left alone", None)


def test_a_nan_that_cannot_be_traced_leaves_the_model_that_it_names(make_trainer):
    def loss(model, batch):
        call = next(calls)
        return one_machine.loss(model, batch) * (torch.nan if call == 12 else 1)

    calls = itertools.count()
    (trainer := make_trainer(loss=loss)).fit(2)
    with pytest.raises(fp.OperationFailed, match=r"came out otherwise.*that of step 2"):
        trainer.fit(6)
    assert_same(trainer, OneMachine().fit(2))


class Mean(Counting):
    """It also keeps two running means at each site: one it writes to, and one it replaces."""

    def __init__(self, site_of):
        super().__init__()
        self.site_of, self.written, self.replaced = site_of, {}, {}

    def __call__(self, model, batch):
        value, site = super().__call__(model, batch), self.site_of(model, batch)
        self.written.setdefault(site, torch.ones_like(value)).lerp_(value.detach(), 0.3)
        self.replaced[site] = 0.5 * self.replaced.get(site, 1) + value.detach()
        return value / (self.written[site] + self.replaced[site])


@pytest.mark.parametrize("mode", [{}, {"average_every": 3}, {"delay": 2}], ids=str)
def test_a_loss_with_state_equals_its_program_through_a_lost_site_and_a_resumption(
    sites, tmp_path, mode, either_size
):
    def watch(event):
        if event.step == 8 and sites.pids("site-01"):
            sites.kill("site-01")

    def make(session, **more):
        loss = Mean(lambda _, batch: batch["scans"].device)
        given = {"on_site_loss": "continue", "checkpoint": tmp_path / "run", **mode}
        return trainer_on(session, loss=loss, **given, **more)

    with sites.connect() as session:
        (trainer := make(session)).fit(40, watch=watch)
    (lost,) = trainer.events
    expected = OneMachine(scheduler=cosine, loss=Mean(lambda model, _: model), **mode)
    expected.fit(lost.step).drop(lost.site)
    expected.loss.calls += lost.extra_calls
    with sites.connect() as session:
        (resumed := make(session, sites=["site-00", "site-02"])).fit(45)
        assert resumed.events == [lost]
        assert_same(resumed, expected.fit(45))


@pytest.mark.parametrize("where", ["researcher", "sites"])
def test_a_newcomer_outlives_the_sites_whose_checkpoint_it_catches_up_with(sites, tmp_path, where):
    name = tmp_path / "run" if where == "researcher" else tmp_path.name
    given = {"checkpoint": name, "checkpoint_at": where, "on_site_loss": "continue"}
    expected = OneMachine(scheduler=cosine, sites=["site-01", "site-02"]).fit(4)
    expected.take_back("site-00")
    for site in ("site-01", "site-02"):
        expected.drop(site)
    with sites.connect() as session:
        trainer_on(session, sites=["site-01", "site-02"], **given).fit(4)
        trainer = trainer_on(session, sites=["site-00", "site-01"], **given)
        session.synchronize()
        sites.kill("site-01")
        trainer.fit(7)
        assert trainer.sites == ["site-00"]
        assert_same(trainer, expected.fit(7))
        (again := trainer_on(session, sites=["site-00"], **given)).fit(9)
        assert_same(again, expected.fit(9))


def test_edits_between_fits_outlive_a_site_that_died_meanwhile(sites, either_size):
    def lower(optimizers):
        for each in optimizers:
            each.param_groups[0]["lr"] /= 10

    optimizers, theirs = [], []
    with sites.connect() as session:
        given = {"optimizer": keeping(optimizers), "scheduler": None, "on_site_loss": "continue"}
        (trainer := trainer_on(session, **given)).fit(4)
        lower(optimizers)
        sites.kill("site-01")
        trainer.fit(9)
        (expected := OneMachine(optimizer=keeping(theirs)).fit(4)).drop("site-01")
        lower(theirs)
        assert len(optimizers) == 3
        assert_same(trainer, expected.fit(9))


def test_so_do_those_of_an_outer_optimizer(sites):
    def outer_into(made):
        return lambda weights: made.append(torch.optim.SGD(weights, 0.7, 0.5)) or made[-1]

    def lower(optimizers):
        for each in optimizers:
            each.param_groups[0]["lr"] /= 10

    optimizers, theirs = [], []
    with sites.connect() as session:
        given = {"average_every": 2, "scheduler": None, "on_site_loss": "continue"}
        (trainer := trainer_on(session, outer_optimizer=outer_into(optimizers), **given)).fit(4)
        lower(optimizers)
        sites.kill("site-01")
        trainer.fit(8)
        expected = OneMachine(average_every=2, outer_optimizer=outer_into(theirs)).fit(4)
        expected.drop("site-01")
        lower(theirs)
        assert_same(trainer, expected.fit(8))


@pytest.mark.parametrize("killed_in", [2, 4])
def test_a_replaced_tensor_goes_back_although_steps_issue_other_operations(sites, killed_in):
    def averaging(site_of, before=lambda: None):
        def loss(model, batch):
            before()
            value, site = one_machine.loss(model, batch), site_of(model, batch)
            for _ in range(len(calls)):
                value = value * 1
            calls.append(None)
            means[site] = 0.5 * means.get(site, 1) + value.detach()
            return value / means[site]

        calls, means = [], {}
        return loss

    def kill():
        if next(numbers) == 3 * killed_in - 1:
            sites.kill("site-01")

    numbers = itertools.count(1)
    with sites.connect() as session:
        loss = averaging(lambda _, batch: batch["scans"].device, kill)
        (trainer := trainer_on(session, loss=loss, on_site_loss="continue")).fit(8)
        (lost,) = trainer.events
        expected = OneMachine(scheduler=cosine, loss=averaging(lambda model, _: model))
        expected.fit(lost.step).drop(lost.site)
        assert_same(trainer, expected.fit(8))


def test_a_report_that_a_lost_site_cuts_short_is_called_again(sites):
    def report(event):
        if isinstance(event, fp.StepDone):
            if event.step == 4 and sites.pids("site-01"):
                sites.kill("site-01")
            trainer.evaluate()
            finished.append(event.step)

    finished = []
    with sites.connect() as session:
        (trainer := trainer_on(session, on_site_loss="continue")).fit(6, report)
    assert finished == [1, 2, 3, 4, 5, 6]


@pytest.mark.parametrize("look", ["evaluate", "read"])
def test_and_on_resuming_it_is_cut_short_at_the_same_place(sites, tmp_path, look):
    def script(session, steps, **more):
        def report(event):
            if isinstance(event, fp.StepDone):
                if event.step == 4 and sites.pids("site-01"):
                    sites.kill("site-01")
                if look == "evaluate":
                    trainer.evaluate()
                elif "site-01" in trainer.sites:
                    optimizers[-2].param_groups[0]["params"][0].sum().item()
                finished.append(event.step)

        optimizers, finished = [], []
        given = {"on_site_loss": "continue", "checkpoint": tmp_path / "run", **more}
        trainer = trainer_on(session, optimizer=keeping(optimizers), **given)
        trainer.fit(steps, report)
        return finished

    with sites.connect() as session:
        assert script(session, 6) == [1, 2, 3, 4, 5, 6]
        assert script(session, 7, sites=["site-00", "site-02"]) == [1, 2, 3, 4, 5, 6, 7]


def test_a_returned_site_gets_what_the_run_kept_and_an_error_names_the_rest(sites):
    def scaled(model, batch):
        return one_machine.loss(model, batch) * scales[batch["scans"].device]

    with sites.connect() as session:
        kept = Mean(lambda _, batch: batch["scans"].device)
        (trainer := trainer_on(session, loss=kept, on_site_loss="continue")).fit(3)
        sites.restart("site-01")

        def take_back(trainer):
            while len(trainer.events) < 2:
                trainer.fit(trainer.step + 3)
            trainer.fit(trainer.step + 3)

        take_back(trainer)
        assert len(trainer.sites) == 3
        scales = {x.device: torch.ones((), device=x.device) for x in session.sites.values()}
        (trainer := trainer_on(session, loss=scaled, on_site_loss="continue")).fit(3)
        sites.restart("site-01")
        with pytest.raises(fp.ObjectLost, match=r"loss\.scales"):
            take_back(trainer)


def test_a_run_without_room_for_a_copy_does_not_go_back_past_its_fit(
    cluster, make_trainer, monkeypatch
):
    def refused(snapshot):
        (proof := Future()).set_exception(fp.QuotaExceeded("the site is full"))
        return snapshots.Unconfirmed(snapshot, [proof])

    one_machine.add_wards(cluster, name := "trainer-without-room")
    (trainer := make_trainer(dataset=name)).fit(3)
    monkeypatch.setattr(snapshots.Unconfirmed, "of", refused)
    cluster.withdraw("site-01", name, [4])
    with pytest.raises(fp.ObjectLost, match="no room for a copy"):
        trainer.fit(1000)


def test_a_second_fault_in_the_recovery_from_a_withdrawal_is_outlived(
    cluster, make_trainer, monkeypatch
):
    def failing(*arguments):
        monkeypatch.setattr(timeline, "Federation", federation)
        raise fp.QuotaExceeded("the site is full")

    one_machine.add_wards(cluster, name := "trainer-twice-struck")
    trainer, federation = make_trainer(dataset=name), timeline.Federation
    trainer.fit(3)
    cluster.withdraw("site-01", name, [4])
    monkeypatch.setattr(timeline, "Federation", failing)
    for _ in range(2):
        with pytest.raises(fp.ObjectLost, match="withdr"):
            trainer.fit(1000)
    trainer.fit(6)
    assert list(trainer.losses) == list(range(1, 7))


def test_each_variable_gets_its_own_tensor_back(sites):
    def loss(model, batch):
        value, at = one_machine.loss(model, batch), batch["scans"].device
        for _ in range(len(log) % 5):
            value = value * 1
        zero = value.detach() * 0
        low[at], high[at] = low.get(at, 0) + zero + 1, high.get(at, 0) + zero + 100
        log.append(low[at])
        queues[at].append(low[at] * 1)
        return value

    def report(event):
        if isinstance(event, fp.SiteLost):
            seen.extend(each.item() for each in (low[first], high[first], *queues[first]))
        elif event.step == 10 and sites.pids("site-01"):
            sites.kill("site-01")

    low, high, log, seen = {}, {}, [], []
    queues = collections.defaultdict(lambda: collections.deque(maxlen=4))
    with sites.connect() as session:
        first = session.sites["site-00"].device
        trainer_on(session, loss=loss, average_every=4, on_site_loss="continue").fit(16, report)
    assert seen == [8, 800, 5, 6, 7, 8]


def test_a_withdrawal_in_the_first_round_takes_the_variables_back_too(
    cluster, session, make_trainer, tmp_path
):
    def make(**more):
        def loss(model, batch):
            if os.environ.pop("FARPOINT_TEST_WITHDRAWS", None):
                cluster.withdraw("site-01", name, range(20))
            value = mean(model, batch)
            return value * given[value.device].lerp_(value.detach(), 0.1).clone()

        mean = Mean(lambda _, batch: batch["scans"].device)
        given = {x.device: torch.ones((), device=x.device) for x in session.sites.values()}
        return make_trainer(dataset=name, loss=loss, average_every=3, **more)

    one_machine.add_wards(cluster, name := "trainer-withdrawn-at-once")
    trainer = make(checkpoint=tmp_path / "run")
    os.environ["FARPOINT_TEST_WITHDRAWS"] = "1"
    with pytest.raises(fp.ObjectLost, match="withdr"):
        trainer.fit(6)
    trainer.fit(6)
    (resumed := make(checkpoint=tmp_path / "run")).fit(9)
    (unbroken := make()).fit(9)
    assert resumed.losses == unbroken.losses


def test_so_does_a_site_that_is_lost_in_it(sites):
    def loss(model, batch):
        if next(calls) == 0:
            sites.cut("site-01")
        return one_machine.loss(model, batch)

    def optimizer(model):
        def follow(*_):
            if mean is means[2] and sites.pids("site-01"):
                sites.kill("site-01")
                sites.heal()
            mean["bias"] = 0.5 * mean.get("bias", 0) + model[0].bias.detach()

        means.append(mean := {})
        (made := one_machine.adamw(model)).register_step_post_hook(follow)
        return made

    calls, means = itertools.count(), []
    with sites.connect() as session:
        trainer = trainer_on(session, loss=loss, optimizer=optimizer, on_site_loss="continue")
        trainer.fit(5)
        (trainer := trainer_on(session, optimizer=optimizer, sites=trainer.sites)).fit(5)
        assert len(means) == 5 and means[0]["bias"].tolist() == means[3]["bias"].tolist()


def test_evaluate_between_fits_outlives_a_site(sites, tmp_path):
    def script(session, steps, **more):
        given = {"on_site_loss": "continue", "checkpoint": tmp_path / "run", **more}
        (trainer := trainer_on(session, **given)).fit(4)
        if sites.pids("site-01"):
            sites.kill("site-01")
        answer = trainer.evaluate()
        trainer.fit(steps)
        assert_same(trainer, expected.fit(steps))
        return answer

    (expected := OneMachine(scheduler=cosine).fit(4)).drop("site-01")
    with sites.connect() as session:
        assert script(session, 6) == script(session, 8, sites=["site-00", "site-02"])


class Wrapper(torch.optim.Optimizer):
    def __init__(self, model):
        self.base = one_machine.adamw(model)
        super().__init__(self.base.param_groups, self.base.defaults)
        self.param_groups = self.base.param_groups

    def step(self):
        self.base.step()

    def state_dict(self):
        return self.base.state_dict()

    def load_state_dict(self, state):
        self.base.load_state_dict(state)
        self.param_groups = self.base.param_groups


def wrapped(model):
    return Wrapper(model)


def seeding(model, batch):
    torch.manual_seed(5)
    return one_machine.loss(model, batch)


@pytest.mark.parametrize("more", [{"optimizer": wrapped}, {"loss": seeding}], ids=["wrap", "seed"])
def test_a_wrapped_optimizer_and_a_loss_that_seeds_go_back_and_resume(sites, tmp_path, more):
    def report(event):
        if event.step == 5 and sites.pids("site-01"):
            sites.kill("site-01")

    given = {"on_site_loss": "continue", "checkpoint": tmp_path / "run", "average_every": 3, **more}
    with sites.connect() as session:
        (trainer := trainer_on(session, **given)).fit(9, report)
    (lost,) = trainer.events
    expected = OneMachine(
        scheduler=cosine, average_every=3, loss=more.get("loss", one_machine.loss)
    )
    expected.fit(lost.step).drop(lost.site)
    with sites.connect() as session:
        (resumed := trainer_on(session, sites=["site-00", "site-02"], **given)).fit(12)
        assert_same(resumed, expected.fit(12))


def test_a_step_that_ctrl_c_left_on_its_way_is_reported_by_the_next_fit(make_trainer, monkeypatch):
    def interrupted(_):
        monkeypatch.undo()
        raise KeyboardInterrupt

    def report(event):
        seen.append(event.step)
        if event.step == 2:
            monkeypatch.setattr(issued.Issued, "loss_values", interrupted)

    trainer, seen = make_trainer(), []
    with pytest.raises(KeyboardInterrupt):
        trainer.fit(5, report)
    trainer.fit(5, report)
    assert seen == [1, 2, 3, 4, 5]


def test_a_dropped_step_keeps_its_unfreezing_and_each_of_its_models(sites, tmp_path):
    def script(session, **more):
        def loss(model, batch):
            calls[model] += 1
            if calls[model] == 6:
                model[0].requires_grad_(True)
            return one_machine.loss(model, batch)

        def report(event):
            if isinstance(event, fp.StepDone) and event.step == 6:
                seen.extend(trainer.model()[4].weight.tolist() for _ in range(2))
            if event.step == 7 and sites.pids("site-01"):
                sites.kill("site-01")

        calls, seen, model = collections.Counter(), [], one_machine.network()
        model[0].requires_grad_(False)
        given = {"on_site_loss": "continue", "checkpoint": tmp_path / "run", "average_every": 4}
        trainer = fp.Trainer(
            session, model, "ward", loss=loss, optimizer=one_machine.adamw, **given, **more
        )
        trainer.fit(12, report)
        assert not torch.equal(trainer.model()[0].weight, model[0].weight)
        return seen

    with sites.connect() as session:
        first = script(session)
        assert len(first) == 4 and script(session, sites=["site-00", "site-02"]) == first
