"""What a script does between its fits, and scripts that begin at `trainer.step`."""

import functools
import gc
import io
import itertools
import os
import types
import weakref

import pytest
import torch
from torch.optim.lr_scheduler import ReduceLROnPlateau

import farpoint as fp
from tests.training import one_machine
from tests.training.one_machine import loss
from tests.training.test_checkpoints import kept
from tests.training.test_going_back import keeping
from tests.training.test_resuming import Crash, assert_survives, outcome

__all__ = ["kept"]


def weight_of(optimizer):
    return optimizer.param_groups[0]["params"][0].detach()


def total_between_fits(make, crash):
    def counted(model, batch):
        value = loss(model, batch)
        totals[value.device] = totals.get(value.device, 0) + value.detach()
        return value

    totals, log = {}, []
    trainer = make(loss=counted)
    for steps in (3, 6, 9, 12):
        trainer.fit(steps)
        crash(steps)
        log.append([each.item() for each in totals.values()])
        trainer.fit(steps)
        log.append(trainer.evaluate())
        for each in totals.values():
            each.mul_(0.5)
    return trainer, log


def weights_between_fits(make, crash):
    def pulled(model, batch):
        weight = model[0].weight
        return loss(model, batch) + (weight - anchors.get(weight.device, 0)).square().sum()

    optimizers, anchors, log = [], {}, []
    trainer = make(loss=pulled, optimizer=keeping(optimizers))
    for steps in (3, 6, 9, 12):
        trainer.fit(steps)
        crash(steps)
        for weight in map(weight_of, optimizers[-3:]):
            anchors[weight.device] = weight.clamp_(-0.2, 0.2).clone()
            log.append(weight.cpu().tolist())
    return trainer, log


@pytest.mark.parametrize("script", [total_between_fits, weights_between_fits])
def test_a_script_uses_the_run_s_tensors_between_fits(make_trainer, kept, script):
    assert_survives(script, make_trainer, kept)


@pytest.mark.parametrize(
    ("first", "again"),
    [
        (lambda x: x.clamp_(-0.2, 0.2), lambda x: x.clamp_(-0.3, 0.3)),
        (lambda x: x.clamp_(-0.2, 0.2), lambda x: None),
        (lambda x: x.sum().item(), lambda x: pytest.fail(f"it read {x.mean().item()}")),
        (torch.Tensor.normal_, torch.Tensor.normal_),
    ],
    ids=["another write", "no write", "another read", "a draw"],
)
def test_another_use_is_refused(make_trainer, tmp_path, first, again):
    def script(use):
        optimizers = []
        trainer = make_trainer(optimizer=keeping(optimizers), checkpoint=tmp_path / "run")
        trainer.fit(2)
        use(weight_of(optimizers[-1]))
        trainer.fit(4)

    script(first)
    with pytest.raises(fp.SetupError, match="the script after step 2"):
        script(again)


def test_after_a_fit_plans_replay_and_the_trainer_can_be_freed(session, make_trainer, tmp_path):
    (trainer := make_trainer(checkpoint=tmp_path / "run")).fit(2)
    value, double = torch.ones(2, device=session.sites["site-00"].device), fp.plan(lambda x: x * 2)
    for _ in range(20):
        double(value)
    assert double.replays
    trainer.fit(3)
    witness = weakref.ref(trainer._run.timeline.witness)
    del trainer
    gc.collect()
    assert witness() is None and value.sum().item() == 2


def from_its_step(before=None, after=None, **settings):
    """The functions edit the groups and the loss's weight around each epoch."""

    def script(make, crash):
        def weighted(model, batch):
            return loss(model, batch) * state.weight

        def edit(how, epoch):
            for each in optimizers[-3:] if how else ():
                how(each.param_groups[0], state, epoch)

        optimizers, state = [], types.SimpleNamespace(weight=1.0)
        trainer = make(loss=weighted, optimizer=keeping(optimizers), **settings)
        for epoch in range(trainer.step // 3, 4):
            edit(before, epoch)
            trainer.fit(3 * epoch + 3, lambda event: crash(event.step))
            edit(after, epoch)
        return (trainer,)

    return script


def rate(group, _, epoch):
    group["lr"] = 0.01 / (1 + (epoch + 1) // 2)


def milestones(group, _, epoch):
    if epoch in (1, 2):
        group["lr"] *= 0.1


def raise_weight(_, state, epoch):
    state.weight += epoch**2


def lower_rate(group, *_):
    group["lr"] *= 0.5


def lower_weight(_, state, __):
    state.weight *= 0.9


def own_rate(group, state, epoch):
    state.rate = getattr(state, "rate", 0.01) * (0.5 if epoch else 1)
    group["lr"] = state.rate


EDITS = [rate, own_rate, lower_rate, lower_weight, milestones, raise_weight]


@pytest.mark.parametrize("crash_at", [3, 9])
@pytest.mark.parametrize("when", ["before", "after"])
@pytest.mark.parametrize("edit", EDITS)
def test_a_loop_that_begins_at_its_step_and_edits_is_refused(
    make_trainer, tmp_path, edit, when, crash_at
):
    script = from_its_step(**{when: edit})
    saved = functools.partial(make_trainer, checkpoint=tmp_path / "run")
    with pytest.raises(Crash):
        outcome(script, saved, crash_at)
    with pytest.raises(fp.SetupError, match="an edit could be lost"):
        outcome(script, saved)


@pytest.mark.parametrize("reset", ["counter", "optimizer", None])
def test_a_reset_is_refused_until_the_script_has_caught_up(make_trainer, tmp_path, reset):
    def script(epochs, name, catches_up=False):
        counting, made = one_machine.Counting(), []
        given = {"optimizer": keeping(made)} if reset == "optimizer" else {}
        given |= {"loss": counting} if reset else {}
        trainer = make_trainer(checkpoint=tmp_path / name, **given)
        if catches_up:
            trainer.fit(trainer.step)
        for epoch in range(trainer.step // 2, epochs):
            counting.calls *= reset != "counter"
            for each in made:
                each.state.clear()
            trainer.fit(2 * epoch + 2)
        return trainer.losses

    script(1, "run")
    if reset:
        with pytest.raises(fp.SetupError, match="an edit could be lost"):
            script(2, "run")
    assert script(2, "run", catches_up=bool(reset)) == script(2, "whole")


def test_a_script_that_vouches_sets_each_epoch_s_rate(make_trainer, tmp_path):
    def vouching(**settings):
        trainer = make_trainer(checkpoint=tmp_path / "run", check_code=False, **settings)
        trainer.fit(trainer.step)
        return trainer

    with pytest.raises(Crash):
        outcome(script := from_its_step(rate), vouching, 6)
    assert outcome(script, vouching) == outcome(script, make_trainer)


def test_a_reset_is_compared_also_for_a_script_that_asks_if_it_catches_up(make_trainer, tmp_path):
    def script(resets):
        optimizers = []
        trainer = make_trainer(optimizer=keeping(optimizers), checkpoint=tmp_path / "run")
        trainer.fit(2)
        assert trainer.is_catching_up != resets
        for each in optimizers if resets else ():
            each.state.clear()
        trainer.fit(4)

    script(True)
    with pytest.raises(fp.SetupError, match="optimizer's state"):
        script(False)


@pytest.mark.parametrize("is_early", [False, True])
def test_a_sweep_over_a_mask_is_refused(session, make_trainer, tmp_path, is_early):
    def script(share):
        optimizers, device = [], session.sites["site-02"].device
        trainer = make_trainer(optimizer=keeping(optimizers), checkpoint=tmp_path / "run")
        mask = (torch.linspace(0, 1, 12) > share).to(device if is_early else "cpu")
        trainer.fit(2)
        weight_of(optimizers[-1]).mul_(mask.to(device).float() if not is_early else mask)
        trainer.fit(4)

    script(0.1)
    script(0.1)
    with pytest.raises(fp.SetupError, match=r"script after step 2|tensor at a site"):
        script(0.7)


def plateau(optimizers, _):
    schedules = [ReduceLROnPlateau(each, patience=4, threshold=0.9) for each in optimizers]
    return lambda event: [each.step(event.losses["site-00"]) for each in schedules]


def curve(_, seen):
    return lambda event: seen.append(event.step)


def table(_, seen):
    seen.append(text := io.StringIO())
    return lambda event: print(event.step, file=text)


def hidden_count(optimizers, _):
    calls = itertools.count()
    return lambda _: next(calls) == 5 and [x.param_groups[0].update(lr=0.1) for x in optimizers]


@pytest.mark.parametrize("make_report", [plateau, curve, table, hidden_count])
def test_a_report_is_called_again_also_if_the_script_asks_for_its_step(
    make_trainer, tmp_path, make_report
):
    def script(steps, name):
        optimizers, seen = [], []
        trainer = make_trainer(optimizer=keeping(optimizers), checkpoint=tmp_path / name)
        assert trainer.step < steps
        trainer.fit(steps, make_report(optimizers, seen))
        return trainer.losses, [x if isinstance(x, int) else x.getvalue() for x in seen]

    script(3, "run")
    assert script(9, "run") == script(9, "whole")


def test_a_metric_with_a_cache_and_a_configuration_resumes(make_trainer, tmp_path):
    def script(config):
        def metric(model, batch):
            if (at := str(batch["scans"].device)) not in scales:
                scales[at] = torch.ones(2, device=at)
            return (model(batch["scans"]) * scales[at]).topk(config["top"]).values.mean()

        scales, trainer = {}, make_trainer(checkpoint=tmp_path / "run")
        return [trainer.fit(steps) or trainer.evaluate(metric) for steps in (1, 2, 3)]

    assert script({"top": 1, "id": 1}) == script({"top": 1, "id": 2})


@pytest.mark.parametrize("make", [lambda: {0: 1.0}, lambda: [1.0], lambda: torch.ones(1)])
def test_a_loop_that_edits_under_another_name_is_refused(make_trainer, tmp_path, make):
    def weighted(model, batch, given):
        return loss(model, batch) * float(given[0])

    def script(epochs):
        own = functools.partial(weighted, given=(weights := make()))
        trainer = make_trainer(loss=own, checkpoint=tmp_path / "run")
        for epoch in range(trainer.step // 2, epochs):
            trainer.fit(2 * epoch + 2)
            weights[0] *= 0.5

    script(1)
    with pytest.raises(fp.SetupError, match="an edit could be lost"):
        script(2)


def test_a_metric_that_sums_other_values_gets_no_saved_answer(make_trainer, tmp_path):
    def script(table):
        trainer = make_trainer(checkpoint=tmp_path / "run")
        trainer.fit(2)
        trainer.evaluate(lambda *given: loss(*given) * table["a"] / sum(table.values()))
        trainer.fit(4)

    script({"a": 1, "b": 1})
    script({"a": 1, "b": 1})
    with pytest.raises(fp.SetupError, match="evaluate was called at step 2"):
        script({"a": 1, "b": 3})


class Wrapper(torch.optim.Optimizer):
    """It does not call `Optimizer.__init__`."""

    def __init__(self, model):
        self.inner = one_machine.adamw(model)
        self.step, self.zero_grad = self.inner.step, self.inner.zero_grad
        self.state_dict, self.load_state_dict = self.inner.state_dict, self.inner.load_state_dict

    param_groups = property(lambda self: self.inner.param_groups)
    state = property(lambda self: self.inner.state)
    defaults = property(lambda self: self.inner.defaults)


def test_an_optimizer_without_tables_of_hooks_trains_and_resumes(make_trainer, tmp_path):
    def wrapped(model):
        return Wrapper(model)

    for steps in (2, 4):
        (resumed := make_trainer(optimizer=wrapped, checkpoint=tmp_path / "run")).fit(steps)
    (unbroken := make_trainer(optimizer=wrapped)).fit(4)
    assert resumed.losses == unbroken.losses


@pytest.mark.parametrize("edits", [False, True])
def test_a_loop_that_begins_at_its_step_may_read_settings(make_trainer, tmp_path, edits):
    def script(epochs, name):
        def weighted(model, batch):
            return loss(model, batch) * args.weight * config["weight"]

        args, config = types.SimpleNamespace(weight=0.5, steps=2), {"weight": 0.5, "steps": 2}
        trainer = make_trainer(loss=weighted, checkpoint=tmp_path / name)
        for epoch in range(trainer.step // 2, 0 if edits else epochs):
            trainer.fit(args.steps * epoch + config["steps"])
        for epoch in range(trainer.step // 2, epochs):
            trainer.fit(args.steps * epoch + config["steps"])
            args.weight *= 0.5
        return trainer.losses

    script(1, "run")
    if edits:
        with pytest.raises(fp.SetupError, match="an edit could be lost"):
            script(2, "run")
    else:
        assert script(2, "run") == script(2, "whole")


def test_a_sweep_over_a_late_protected_tensor_is_refused(session, wards, make_trainer, tmp_path):
    def script(scale, name):
        held = {}
        trainer = make_trainer(
            loss=lambda model, batch: one_machine.loss(model, batch) * held[0].square().mean(),
            sites=["site-00"],
            checkpoint=tmp_path / name,
        )
        held[0] = session.sites["site-00"].dataset(wards)["scans"] * scale
        trainer.fit(2)
        return trainer.losses

    assert script(2.0, "run") == script(2.0, "run")
    with pytest.raises(fp.SetupError, match="tensor at a site"):
        script(3.0, "run")


def test_a_loop_that_begins_at_its_step_and_edits_the_environment_is_refused(
    make_trainer, tmp_path, monkeypatch
):
    def weighted(model, batch):
        return one_machine.loss(model, batch) * float(os.environ["LOSS_WEIGHT"])

    def script(epochs, name):
        monkeypatch.setenv("LOSS_WEIGHT", "1")
        trainer = make_trainer(loss=weighted, checkpoint=tmp_path / name)
        for epoch in range(trainer.step // 2, epochs):
            trainer.fit(2 * epoch + 2)
            os.environ["LOSS_WEIGHT"] = str(0.5 ** (epoch + 1))
        return trainer.losses

    script(1, "run")
    with pytest.raises(fp.SetupError, match="edit the environment"):
        script(2, "run")


def test_a_script_that_skips_a_stage_with_an_edit_is_refused(make_trainer, tmp_path):
    def script(steps, name):
        optimizers = []
        trainer = make_trainer(optimizer=keeping(optimizers), checkpoint=tmp_path / name)
        if trainer.step < 2:
            trainer.fit(2)
            for each in optimizers:
                each.param_groups[0]["lr"] = 0.001
        trainer.fit(steps)
        return trainer.losses

    script(2, "run")
    with pytest.raises(fp.SetupError, match="an edit could be lost"):
        script(4, "run")


@pytest.mark.parametrize("has_stage", [False, True])
def test_branches_that_lose_no_edit_resume(make_trainer, tmp_path, has_stage):
    def staged(steps, name):
        trainer = make_trainer(checkpoint=tmp_path / name)
        if trainer.step < 2:
            trainer.fit(2)
        trainer.fit(steps)
        return trainer.losses

    def logging(steps, name):
        optimizers = []
        trainer = make_trainer(optimizer=keeping(optimizers), checkpoint=tmp_path / name)
        if trainer.step:
            print(len(optimizers))
        trainer.fit(steps)
        return trainer.losses

    script = staged if has_stage else logging
    script(2, "run")
    assert script(4, "run") == script(4, "whole")


class Experiment:
    """Its loop leads to the class of the loss, by way of `make`, but not to the loss itself."""

    def __init__(self, make_trainer, keeps_loss):
        self.make_trainer, self.keeps_loss = make_trainer, keeps_loss

    def make(self, checkpoint):
        counting = Swelling()
        self.kept = counting if self.keeps_loss else None
        self.trainer = self.make_trainer(loss=counting, checkpoint=checkpoint)

    def run(self, steps, checkpoint):
        self.make(checkpoint)
        while self.trainer.step < steps:
            self.trainer.fit(self.trainer.step + 2)
        return self.trainer.losses


class Swelling:
    def __init__(self):
        self.calls = 0

    def __call__(self, model, batch):
        self.calls += 1
        return loss(model, batch) * self.calls


@pytest.mark.parametrize("keeps_loss", [False, True])
def test_a_loop_that_cannot_get_at_its_loss_resumes(make_trainer, tmp_path, keeps_loss):
    run = Experiment(make_trainer, keeps_loss).run
    run(2, tmp_path / "run")
    if keeps_loss:
        with pytest.raises(fp.SetupError, match=r"may edit loss\.calls"):
            run(4, tmp_path / "run")
    else:
        assert run(4, tmp_path / "run") == run(4, None)


def test_the_other_arm_of_a_condition_is_no_skipped_stage(make_trainer, tmp_path):
    def script(steps, name, is_verbose=False):
        optimizers = []
        trainer = make_trainer(optimizer=keeping(optimizers), checkpoint=tmp_path / name)
        print(trainer.step)
        if is_verbose:
            trainer.fit(steps, print)
        else:
            trainer.fit(steps)
        return dict(trainer.losses)

    script(2, "run")
    assert script(4, "run") == script(4, "whole")
