"""Autograd marks a missing derivative as zero, and then skips the arithmetic with it."""

import math

import pytest
import torch
from torch.autograd import forward_ad

import farpoint as fp

VALUES = torch.tensor([[0.5, -0.0, math.inf], [-2.0, 0.0, 3.0]])


def tangent_of(function):
    def tangent(x):
        with forward_ad.dual_level():
            return forward_ad.unpack_dual(function(forward_ad.make_dual(x, -x), x)).tangent

    return tangent


def second_derivative_of_abs(x):
    x = x.detach().requires_grad_()
    (first,) = torch.autograd.grad((x.t().abs() * 2).sum(), x, create_graph=True)
    return torch.autograd.grad(first, x, x.detach())[0] * x.detach()


PROGRAMS = {
    "product": tangent_of(lambda dual, x: dual * x),
    "quotient": tangent_of(lambda dual, x: dual / x.exp()),
    "sum": tangent_of(lambda dual, x: dual + x),
    "matrix product": tangent_of(lambda dual, x: dual @ x.t()),
    "joined": tangent_of(lambda dual, x: torch.cat([dual, x]) * 2),
    "in place": tangent_of(lambda dual, x: x.clone().mul_(dual)),
    "hessian": lambda x: torch.func.hessian(lambda y: y.sin().sum())(x[1].clone()),
    "second derivative": second_derivative_of_abs,
    "views": lambda x: torch._efficientzerotensor(3, 2, device=x.device).t().unbind()[1] * x,
}


@pytest.mark.filterwarnings("ignore::farpoint.PlanWarning", "ignore:.*torch.jit.script")
@pytest.mark.parametrize("wrap", [lambda function: function, fp.plan], ids=["op by op", "plan"])
@pytest.mark.parametrize("name", PROGRAMS)
def test_signs_of_zero_and_infinities_are_the_cpus(device, name, wrap):
    program, expected = wrap(PROGRAMS[name]), PROGRAMS[name](VALUES).clone().view(torch.int32)
    for _ in range(5):
        assert torch.equal(program(VALUES.to(device)).cpu().view(torch.int32), expected)


@pytest.mark.filterwarnings("ignore::farpoint.PlanWarning")
@pytest.mark.parametrize("kind", [torch.tensor, float])
def test_a_plan_that_uses_a_local_value_under_a_transform(device, kind):
    step = fp.plan(lambda x, factor: torch.func.grad(lambda y: (y * (factor + 1)).sum())(x))
    x = torch.ones(2, device=device)
    for n in range(6):
        assert step(x, kind(float(n))).tolist() == [n + 1] * 2
