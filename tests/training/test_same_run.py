"""Scripts that a checkpoint must tell apart, or must repeat without a difference."""

import argparse
import functools
import os
import runpy
import types

import pytest
import torch
import torch.nn.functional as F
from torch import nn
from torch.optim.optimizer import register_optimizer_step_post_hook

import farpoint as fp
from farpoint.training import terms
from farpoint.training.state import update_group
from tests.training import one_machine
from tests.training.one_machine import OneMachine, assert_same, loss, network
from tests.training.test_going_back import keeping
from tests.training.test_resuming import plain
from tests.training.test_scripts import weight_of

SITE = "site-00"


@pytest.fixture
def saved(make_trainer, tmp_path):
    return functools.partial(make_trainer, checkpoint=tmp_path / "run", sites=[SITE])


@pytest.fixture(scope="module")
def outcomes(cluster):
    fields = one_machine.scans_of(SITE)
    cluster.add_dataset(SITE, "trainer-outcomes", fields | {"deaths": 1 - fields["labels"]})
    cluster.grant(SITE, "trainer-outcomes", release="aggregates")
    return "trainer-outcomes"


def on_a_field(make, target, steps=12):
    def chosen(model, batch):
        return F.cross_entropy(model(batch["scans"]), batch[config.target])

    config = types.SimpleNamespace(target="labels")
    (trainer := make(loss=chosen)).fit(1)
    config.target = "deaths"
    trainer.fit(2)
    config.target = target
    trainer.fit(9)
    config.target = "deaths"
    trainer.fit(steps)
    return trainer.losses


def test_a_run_on_another_field_is_refused(saved, outcomes):
    make = functools.partial(saved, dataset=outcomes)
    on_a_field(make, "labels", 10)
    with pytest.raises(fp.SetupError, match="step 3"):
        on_a_field(make, "deaths")
    assert on_a_field(make, "labels") == on_a_field(
        functools.partial(make, checkpoint=None), "labels"
    )


def test_marks_leave_a_plain_loss_skipped(saved, outcomes):
    (trainer := saved(dataset=outcomes)).fit(40)
    assert trainer._federation._shared_step.skips


def test_a_run_that_began_without_marks_goes_on_without(saved, outcomes, monkeypatch):
    make = functools.partial(saved, dataset=outcomes)
    with monkeypatch.context() as patch:
        patch.setattr(terms, "marks_fields", lambda _: False)
        first = on_a_field(make, "labels", 10)
    assert first.items() < on_a_field(make, "labels").items()


@pytest.mark.parametrize("is_buffer", [False, True])
def test_a_run_that_gives_its_model_another_tensor_is_refused(session, saved, is_buffer):
    def script(value, steps, **settings):
        def optimizer(model):
            models.append(model)
            return one_machine.adamw(model)

        (model := network()).register_buffer("scale", torch.ones(2))
        models, scaled = [], lambda model, batch: loss(model, batch) * model.scale.mean()
        (trainer := saved(model, loss=scaled, optimizer=optimizer, **settings)).fit(2)
        given = torch.full((2,), value, device=session.sites[SITE].device)
        if is_buffer:
            models[-1].scale = given
        else:
            models[-1][4].bias.data = given
        trainer.fit(steps)
        return trainer.losses

    script(2.0, 4)
    with pytest.raises(fp.SetupError, match="put into the model"):
        script(3.0, 4)
    assert script(2.0, 6) == script(2.0, 6, checkpoint=None)


class Damped(torch.optim.SGD):
    def __init__(self, parameters, damping):
        super().__init__(parameters, 1.0)
        self.damping = damping

    def step(self):
        for each in self.param_groups[0]["params"]:
            each.grad.mul_(self.damping)
        super().step()


def test_a_run_with_another_outer_optimizer_of_its_own_is_refused(saved):
    def script(damping):
        saved(outer_optimizer=lambda parameters: Damped(parameters, damping)).fit(2)

    script(0.5)
    script(0.5)
    with pytest.raises(fp.SetupError, match="damping"):
        script(0.7)


def test_a_run_with_another_global_hook_is_refused(saved):
    def script(factor):
        def shrink(optimizer, *_):
            weight_of(optimizer).mul_(factor)

        with register_optimizer_step_post_hook(shrink):
            saved().fit(2)

    script(0.5)
    with pytest.raises(fp.SetupError, match="step 1"):
        script(0.7)


def test_a_look_that_is_left_out_gives_its_answer_to_no_other(saved):
    def script():
        optimizers = []
        (trainer := saved(optimizer=keeping(optimizers))).fit(2)
        if not trainer.is_catching_up:
            trainer.evaluate()
        weight_of(optimizers[-1]).mul_(0.5)
        answer = trainer.evaluate()
        trainer.fit(4)
        return answer

    assert script() == script()


def test_nor_if_the_edit_is_left_out_with_it(saved):
    def script():
        optimizers = []
        (trainer := saved(optimizer=keeping(optimizers))).fit(2)
        if not trainer.is_catching_up:
            trainer.evaluate()
            weight_of(optimizers[-1]).mul_(0.5)
        answer = trainer.evaluate()
        trainer.fit(4)
        return answer

    assert script() == script()


@pytest.mark.parametrize("in_a_report", [False, True])
def test_a_private_script_edits_once(make_cluster, tmp_path, in_a_report):
    def script():
        def edit(event=None):
            if not event or event.step == 2:
                weight_of(optimizers[-1]).mul_(0.5)
                answers.append(trainer.evaluate(bound=99))

        torch.manual_seed(0)
        optimizers, answers = [], []
        trainer = fp.Trainer(
            *(session, nn.Linear(12, 2), "twins"),
            loss=loss,
            optimizer=keeping(optimizers),
            privacy=fp.Privacy(epsilon=4, passes=2, clip=1),
            checkpoint=tmp_path / "run",
        )
        trainer.fit(2, edit if in_a_report else None)
        if not in_a_report:
            edit()
        return answers, plain(trainer.model())

    cluster, fields = make_cluster(sites=1, rtt_ms=0), one_machine.scans_of(SITE)
    cluster.add_dataset(SITE, "twins", fields | {"deaths": 1 - fields["labels"]})
    cluster.grant(SITE, "twins")
    with cluster.connect() as session:
        assert script() == script() == script()


def pooling():
    values = []
    return lambda *given: values.append(value := loss(*given)) or value


def by_device():
    values = {}

    def metric(model, batch):
        values[str(batch["scans"].device)] = (value := loss(model, batch))
        return value

    return metric


class Total(nn.Module):
    def __init__(self):
        super().__init__()
        self.total = torch.zeros(())

    def forward(self, model, batch):
        self.total += 1
        return loss(model, batch) * self.total


@pytest.mark.parametrize("make", [pooling, by_device, Total, one_machine.Counting])
def test_a_metric_with_state_gets_no_saved_answer(saved, make):
    def script(**settings):
        trainer, metric = saved(**settings), make()
        return [trainer.fit(steps) or trainer.evaluate(metric) for steps in (1, 2, 3)]

    first = script()
    with pytest.raises(fp.SetupError, match="would not call"):
        script()
    if make is not Total:
        assert script(check_code=False)[:2] == first[:2]


def by_a_law(number):
    law = torch.distributions.Normal(0.0, float(number))
    return lambda *given: law.log_prob(loss(*given))


def by_options(number):
    options = argparse.Namespace(max=number / 9)
    return lambda *given: loss(*given).clamp(**vars(options))


@pytest.mark.parametrize("make", [by_a_law, by_options, "environment", "autocast"])
def test_a_metric_under_other_conditions_gets_no_saved_answer(saved, monkeypatch, make):
    def script(number):
        monkeypatch.setenv("METRIC_SCALE", str(number if make == "environment" else 0))
        (trainer := saved()).fit(1)
        with torch.autocast("cpu", enabled=make == "autocast" and number == 2):
            trainer.evaluate(make(number) if callable(make) else scaled)
        trainer.fit(2)

    def scaled(model, batch):
        return loss(model, batch) * float(os.environ["METRIC_SCALE"])

    script(1)
    script(1)
    with pytest.raises(fp.SetupError, match="evaluate was called at step 1"):
        script(2)


def test_an_early_look_knows_what_the_optimizer_s_maker_froze(make_trainer, tmp_path):
    def freezing(model):
        model[0].bias.requires_grad_(False)
        return one_machine.adamw(model)

    given = {"optimizer": freezing, "average_bits": 4, "overlap_rounds": True}
    (first := make_trainer(checkpoint=tmp_path / "run", **given)).fit(3)
    assert_same(first, OneMachine(**given).fit(3))
    assert plain(make_trainer(checkpoint=tmp_path / "run", **given).model()) == plain(first.model())


def test_a_saved_dataset_trains_until_it_is_replaced(session, saved):
    site = session.sites[SITE]
    fields = {name: each.to(site.device) for name, each in one_machine.scans_of(SITE).items()}
    site.save("trainer-own", fields)
    try:
        for steps in (3, 7):
            (trainer := saved(dataset="trainer-own")).fit(steps)
        assert_same(trainer, OneMachine(sites=[SITE]).fit(7))
        site.save(
            "trainer-own", {name: each.flip(0) for name, each in fields.items()}, overwrite=True
        )
        with pytest.raises(fp.SetupError, match="imported again"):
            saved(dataset="trainer-own")
    finally:
        site.delete("trainer-own")


@pytest.mark.parametrize("is_written", [False, True])
def test_a_newcomer_leaves_the_script_s_base_rate_alone(saved, is_written):
    def script(steps, sites):
        def optimizer(model):
            made.append(torch.optim.SGD(model.parameters(), base))
            return made[-1]

        def report(event):
            for each in made:
                each.param_groups[0]["lr"] = base / (1 + event.step)

        base, made = torch.tensor(0.25).mul_(0.5) if is_written else torch.tensor(0.125), []
        saved(optimizer=optimizer, scheduler=None, sites=sites).fit(steps, report)
        return base.item()

    assert script(2, [SITE]) == script(4, [SITE, "site-01"]) == 0.125


def test_going_back_writes_only_to_a_rate_that_is_edited_in_place():
    table, base, edited = torch.ones(2).mul_(2), torch.tensor(2.0), torch.tensor(4.0).mul_(0.5)
    group = {"entry": table[0], "base": base, "edited": edited}
    update_group(group, {name: torch.tensor(3.0) for name in group})
    assert [each.item() for each in group.values()] == [3, 3, 3]
    assert (table[0], base, edited) == (2, 2, 3)


TWO_LOOKS = """
trainer.fit(1)
asks and trainer.is_catching_up
answers.append(config.update(scale=5) or trainer.evaluate())
answers.append(config.update(scale=1) or trainer.evaluate())
trainer.fit(2)
"""


@pytest.mark.parametrize("asks", [False, True])
def test_a_comment_changes_no_answer(saved, tmp_path, asks):
    def script(name, text):
        (path := tmp_path / name).write_text(text)
        config, answers = {"scale": 1}, []
        trainer = saved(loss=lambda *given: loss(*given) * config["scale"])
        runpy.run_path(
            path, {"trainer": trainer, "config": config, "answers": answers, "asks": asks}
        )
        return answers

    first = script("first.py", TWO_LOOKS)
    assert first[0] != first[1] and script("second.py", "# A comment.\n" + TWO_LOOKS) == first


def test_a_run_that_began_blind_to_global_hooks_goes_on_so(saved, monkeypatch):
    with monkeypatch.context() as patch:
        patch.setattr(terms, "marks_fields", lambda _: False)
        saved().fit(2)
    with register_optimizer_step_post_hook(lambda *_: None):
        (resumed := saved()).fit(4)
    assert_same(resumed, OneMachine(sites=[SITE]).fit(4))
