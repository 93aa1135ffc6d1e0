"""Hooks and other functions that a model holds, and that name the model itself."""

import functools
import sys

import pytest
import torch
from torch import nn

import farpoint as fp
from tests.training import one_machine
from tests.training.one_machine import OneMachine, assert_same, loss, network

GIVEN = None


class Scaled(nn.Module):
    def __init__(self):
        super().__init__()
        self.body, self.scale = network(), nn.Parameter(torch.tensor(1.0))

    def forward(self, scans):
        return self.body(scans)


def in_a_hook():
    model = Scaled()
    model.body.register_forward_hook(lambda *given: given[2] * model.scale)
    return model


def in_a_default():
    model = Scaled()
    model.body.register_forward_hook(lambda *given, scale=model.scale: given[2] * scale)
    return model


def in_an_attribute():
    model = Scaled()
    model.forward = lambda scans: model.body(scans) * model.scale
    return model


def through_a_function():
    def scaled(values):
        return values * model.scale

    model = Scaled()
    model.body.register_forward_hook(lambda *given: scaled(given[2]))
    return model


def in_a_wrapped_method():
    inner = (model := network())[0].forward
    model[0].forward = functools.wraps(inner)(lambda scans: inner(scans).tanh())
    return model


def in_a_gradient_s_hook():
    for each in (model := network()).parameters():
        each.register_hook(lambda gradient, own=each: gradient + own.detach().mean())
    return model


def by_its_mode():
    model = network()
    model[4].register_forward_hook(lambda *given: given[2] * (2 if model.training else 1))
    return model


class Collecting(Scaled):
    def __init__(self):
        super().__init__()
        self.found = []
        self.body[0].register_forward_hook(lambda *given: self.found.append(given[2].mean()))

    def forward(self, scans):
        values = self.body(scans) * (1 + sum(self.found))
        self.found.clear()
        return values


MODELS = [
    *(in_a_hook, in_a_default, in_an_attribute, through_a_function),
    *(in_a_wrapped_method, in_a_gradient_s_hook, by_its_mode, Collecting),
]


@pytest.mark.parametrize("make", MODELS)
def test_a_function_that_names_the_model_follows_each_copy(make_trainer, tmp_path, make):
    expected = OneMachine()
    for site in expected.sites:
        expected.sites[site] = (model := make()), one_machine.adamw(model), None
    for steps in (2, 8):
        (trainer := make_trainer(given := make(), checkpoint=tmp_path / "run")).fit(steps)
    assert_same(trainer, expected.fit(8))
    assert all(each.grad is None for each in given.parameters())
    (fresh := make()).load_state_dict(trainer.model().state_dict())
    batch = one_machine.scans_of("site-01")
    value = loss(fresh.eval(), batch).item()
    assert loss(trainer.model(), batch).item() == value == trainer.evaluate()["site-01"]


def as_a_global(model, monkeypatch):
    monkeypatch.setattr(sys.modules[__name__], "GIVEN", model)
    return lambda *given: given[2] * GIVEN.scale


def in_a_list(model, _):
    parameters = list(model.parameters())
    return lambda *given: given[2] * parameters[0]


def in_an_optimizer(model, _):
    optimizer = torch.optim.SGD(model.parameters())
    return lambda *_: optimizer.step()


def by_another_name(model, _):
    model.found = found = []
    return lambda *given: found.append(given[2])


@pytest.mark.parametrize("make_hook", [as_a_global, in_a_list, in_an_optimizer, by_another_name])
def test_one_that_cannot_follow_is_refused(session, make_trainer, monkeypatch, make_hook):
    model = Scaled()
    model.body.register_forward_hook(make_hook(model, monkeypatch))
    for use in (make_trainer, lambda model: fp.replicate(model, session.sites)):
        with pytest.raises(ValueError, match="stay with the given model"):
            use(model)


class Recorder:
    def __init__(self):
        self.found = []

    def __call__(self, layer, inputs, output):
        self.found.append(output)


def record(found, layer, inputs, output):
    found.append(output)


@pytest.mark.parametrize(
    "hook_of", [lambda x: x, lambda x: x.__call__, lambda x: functools.partial(record, x.found)]
)
def test_a_loss_that_reads_what_a_copied_hook_collects_is_refused(make_trainer, hook_of):
    recorder, model = Recorder(), network()
    model[0].register_forward_hook(hook_of(recorder))
    with pytest.raises(ValueError, match="copied with the model"):
        make_trainer(model, loss=lambda *x: loss(*x) + sum(x.mean() for x in recorder.found))


def test_hooks_still_share_the_script_s_variables(make_trainer, monkeypatch):
    def hook(layer, inputs, output):
        nonlocal calls
        calls += 1
        found.append(output.mean() * model.scale * settings["weight"])
        return layer.GIVEN * output

    calls, found, model = 0, [], Scaled()
    model.settings = settings = {"weight": 0.5}
    monkeypatch.setattr(sys.modules[__name__], "GIVEN", model)
    model.body.GIVEN = 2
    model.body.register_forward_hook(hook)
    (trainer := make_trainer(model, loss=lambda *x: loss(*x) + found.pop())).fit(2)
    assert calls == 6 and trainer.model().scale != 1


@pytest.mark.parametrize("table", [set, dict.fromkeys])
def test_a_hook_that_looks_up_its_parameter_is_refused(make_trainer, table):
    slow = table([(model := network())[0].weight])
    for each in model.parameters():
        each.register_hook(lambda gradient, own=each: gradient / 9 if own in slow else gradient)
    with pytest.raises(ValueError, match="as keys"):
        make_trainer(model)


class Penalised(Scaled):
    def __init__(self):
        def hook(layer, inputs, output):
            self.penalty = output.square().mean()
            return output * self.alpha * self.config["beta"] * mask.to(output.device)

        super().__init__()
        self.penalty, self.alpha, self.config = 0.0, 1.0, {"beta": 1.0}
        self.register_buffer("mask", mask := torch.ones(2))
        self.body.register_forward_hook(hook)


def test_a_loss_or_metric_that_reads_the_given_model_behind_a_hook_is_refused(make_trainer):
    def penalised(*given):
        return loss(*given) + model.penalty

    model = Penalised()
    with pytest.raises(ValueError, match="Let loss use"):
        make_trainer(model, loss=penalised)
    with pytest.raises(ValueError, match="Let metric use"):
        make_trainer(model).evaluate(penalised)


@pytest.mark.parametrize(
    "edit",
    [
        lambda x: setattr(x, "alpha", 0.3),
        lambda x: x.config.update(beta=2),
        lambda x: x.mask.zero_(),
    ],
)
def test_an_edit_of_the_given_model_that_a_hook_would_miss_is_refused(make_trainer, edit):
    (trainer := make_trainer(model := Penalised())).fit(1)
    model.load_state_dict(trainer.model().state_dict())
    loss(model.eval(), one_machine.scans_of("site-01"))
    trainer.fit(2)
    edit(model)
    for use in (trainer.evaluate, functools.partial(trainer.fit, 3)):
        with pytest.raises(ValueError, match="has changed"):
            use()
    assert trainer.step == 2


class ByAMethod(Scaled):
    def __init__(self):
        super().__init__()
        self.alpha = 1.0
        self.body.register_forward_hook(lambda *given: self.scaled(given[2]))

    def scaled(self, values):
        return values * self.alpha


def behind_a_method():
    return (model := ByAMethod()), lambda: setattr(model, "alpha", 0.5)


class AlsoAssigned(ByAMethod):
    LIMITS = torch.ones(2)

    def scaled(self, values):
        self.alpha = min(self.alpha, float(self.LIMITS[0]))
        return values * self.alpha


def that_a_method_assigns():
    return (model := AlsoAssigned()), lambda: setattr(model, "alpha", 0.5)


def under_a_variable_key():
    model, key = Scaled(), "first"
    model.masks = {key: torch.ones(())}
    model.scale.register_hook(lambda gradient: gradient * model.masks[key].to(gradient.device))
    return model, lambda: model.masks.update(first=torch.zeros(()))


def on_a_parameter():
    (own := (model := Scaled()).scale).mask = torch.ones(())
    own.register_hook(lambda gradient: gradient * own.mask.to(gradient.device))
    return model, lambda: own.mask.zero_()


class Settings(dict):
    gain = property(lambda self: self["gain"])


def beside_a_named_key():
    def hook(layer, inputs, output):
        return output * model.config.gain + model.config["shift"]

    model = Scaled()
    model.config = Settings(gain=1.0, shift=0.0)
    model.body.register_forward_hook(hook)
    return model, lambda: model.config.update(gain=3.0)


def first_set_later():
    model = Scaled()
    model.body.register_forward_hook(lambda *given: given[2] * getattr(model, "alpha", 1.0))
    return model, lambda: setattr(model, "alpha", 0.5)


@pytest.mark.parametrize(
    "make",
    [
        behind_a_method,
        that_a_method_assigns,
        under_a_variable_key,
        on_a_parameter,
        first_set_later,
        beside_a_named_key,
    ],
)
def test_an_edit_is_refused_however_the_hook_reaches_the_setting(make_trainer, make):
    model, edit = make()
    (trainer := make_trainer(model)).fit(1)
    trainer.fit(2)
    edit()
    with pytest.raises(ValueError, match="has changed"):
        trainer.fit(3)


def test_a_setting_that_no_hook_reads_may_change(make_trainer):
    (trainer := make_trainer(model := Penalised())).fit(1)
    model.config["epoch"] = 2
    trainer.fit(2)
    assert trainer.step == 2


@pytest.mark.parametrize("way", ["appended", "assigned"])
def test_a_script_s_hook_that_logs_into_the_model_is_refused(make_trainer, way):
    def assigned(gradient):
        model.last = gradient.norm()

    def appended(gradient):
        model.norms.append(gradient.norm())

    model = Scaled()
    model.norms, model.last = [], 0.0
    model.scale.register_hook(assigned if way == "assigned" else appended)
    with pytest.raises(ValueError, match="would fill"):
        make_trainer(model)


class Task:
    def __init__(self):
        self.limit = 0.01

    def clip(self, gradient):
        return gradient.clamp(-self.limit, self.limit)

    def loss(self, model, batch):
        return loss(model, batch)


def test_a_hook_and_the_loss_may_share_an_object_of_constants(make_trainer):
    def losses(hook, given_loss):
        (model := network())[0].weight.register_hook(hook)
        (trainer := make_trainer(model, loss=given_loss)).fit(3)
        return trainer.losses

    task = Task()
    assert losses(task.clip, task.loss) == losses(lambda x: x.clamp(-0.01, 0.01), loss)
