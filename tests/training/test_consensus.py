"""`evaluate` measures the model that `model()` gives, and copies keep what a model carries."""

import types

import pytest
import torch
from torch import nn

import farpoint as fp
from tests.training import one_machine
from tests.training.one_machine import OneMachine, assert_same, network, scans_of


class Centred(nn.Module):
    """Subtracts a running mean of its input, which differs from site to site."""

    def __init__(self, kind):
        super().__init__()
        self.layers, self.kind = network(), kind
        if kind == "buffer":
            self.register_buffer("centre", torch.zeros(12))
        else:
            is_frozen = kind == "frozen"
            self.centre = nn.Parameter(torch.zeros(12), requires_grad=False) if is_frozen else 0.0

    def forward(self, scans):
        if self.training and self.kind in ("buffer", "frozen"):
            self.centre.lerp_(scans.mean(0), 0.5)
        elif self.training:
            self.centre = scans.mean().item() if self.kind == "number" else scans.mean(0)
        return self.layers(scans - self.centre)


def assert_measures(trainer):
    for site, got in trainer.evaluate().items():
        assert got == pytest.approx(one_machine.loss(trainer.model(site), scans_of(site)).item())


@pytest.mark.parametrize("settings", [{}, {"keep_local": "layers.1"}], ids=str)
@pytest.mark.parametrize("kind", ["buffer", "frozen", "tensor", "number"])
def test_what_is_not_averaged_is_the_first_site_s_everywhere(make_trainer, kind, settings):
    trainer = make_trainer(Centred(kind), **settings)
    trainer.fit(4)
    assert_measures(trainer)
    first = torch.as_tensor(OneMachine(Centred(kind), **settings).fit(4).model().centre)
    assert torch.equal(torch.as_tensor(trainer.model("site-02").centre), first)
    assert trainer.evaluate(local_statistics=True)["site-02"] != trainer.evaluate()["site-02"]


class FrozenLate(nn.Sequential):
    calls = 0

    def forward(self, scans):
        self.calls += 1
        self[0].eval()
        self[1].train(self.training and self.calls <= 3)
        return super().forward(scans)


def test_statistics_that_were_frozen_late_are_averaged_and_others_keep_their_bits(make_trainer):
    torch.manual_seed(0)
    model = FrozenLate(nn.BatchNorm1d(12), nn.BatchNorm1d(12), nn.Linear(12, 2))
    model[0].running_mean.uniform_()
    trainer = make_trainer(model)
    trainer.fit(5)
    assert_measures(trainer)
    expected = OneMachine(model).fit(5).model()
    assert torch.equal(trainer.model()[1].running_mean, expected[1].running_mean)
    assert torch.equal(trainer.model()[0].running_mean, model[0].running_mean)


class Supervised(nn.Module):
    """Keeps its last outputs, as networks with deep supervision do."""

    def __init__(self):
        super().__init__()
        self.layers, self.heads, self.last = network(), [None], types.SimpleNamespace()

    def forward(self, scans):
        self.heads[0] = output = self.layers(scans)
        self.last.outputs = {"doubled": (2 * output,), "plain": output.detach()}
        return output


def test_outputs_that_a_model_keeps_hinder_no_copy(session, make_trainer):
    trainer = make_trainer(Supervised())
    trainer.fit(3)
    assert_measures(trainer)
    assert torch.equal(trainer.model().layers[0].weight, OneMachine().fit(3).model()[0].weight)
    session.synchronize()


class Banked(nn.Module):
    def __init__(self, reads):
        super().__init__()
        self.layers, self.reads = network(), reads
        self.register_buffer("bank", torch.zeros(one_machine.BATCH, 2))

    def forward(self, scans):
        output = self.layers(scans)
        if self.training:
            self.bank.copy_(output.detach())
        return output - self.bank.mean(0) if self.reads else output


def test_a_buffer_that_may_not_leave_matters_only_if_the_metric_reads_it(make_trainer):
    (plain := make_trainer()).fit(2)
    (trainer := make_trainer(Banked(reads=False))).fit(2)
    assert trainer.evaluate() == plain.evaluate()
    (trainer := make_trainer(Banked(reads=True))).fit(2)
    with pytest.raises(fp.OperationFailed, match="site-00"):
        trainer.evaluate()
    assert len(trainer.evaluate(local_statistics=True)) == 3


def halve(parameter):
    parameter.grad.mul_(0.5)


def marked():
    model = network()
    model[0].weight.register_hook(lambda grad: grad * (torch.arange(12, device=grad.device) < 6))
    model[4].weight.register_post_accumulate_grad_hook(halve)
    model[4].bias.rate = 0.5
    return model


def by_marks(model):
    groups = [{"params": [p], "lr": getattr(p, "rate", 0.1)} for p in model.parameters()]
    return torch.optim.SGD(groups)


def test_parameters_keep_their_hooks_and_attributes(make_trainer):
    trainer = make_trainer(marked(), optimizer=by_marks)
    trainer.fit(9)
    expected = OneMachine(optimizer=by_marks)
    for site in expected.sites:
        expected.sites[site] = (model := marked()), by_marks(model), None
    assert_same(trainer, expected.fit(9))
    assert trainer.model()[4].bias.rate == 0.5


def test_a_parameter_of_another_class_is_refused(session):
    class Marked(nn.Parameter):
        pass

    model = network()
    model[0].bias = Marked(torch.zeros(9))
    with pytest.raises(ValueError, match=r"0\.bias is a Marked"):
        fp.replicate(model, session.sites)
