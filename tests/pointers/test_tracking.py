"""Autograd's version counters, inference tensors and dispatch modes see what they do on the CPU."""

import functools

import pytest
import torch
import torch.nn.functional as F
from torch import nn
from torch.utils import checkpoint
from torch.utils._python_dispatch import TorchDispatchMode
from torch.utils.flop_counter import FlopCounterMode

import farpoint as fp

LIST_WRITES = {
    "number": lambda x: torch._foreach_mul_([x, x], 2),
    "list": lambda x: torch._foreach_add_([x], [x + 1], alpha=2),
    "unary": lambda x: torch._foreach_neg_([x]),
    "copy": lambda x: torch._foreach_copy_([x], [x + 1]),
    "zero": lambda x: torch._foreach_zero_([x]),
    "split": lambda x: torch.split_with_sizes_copy(x + 1, [3], out=[x]),
    "unbind": lambda x: torch.unbind_copy(x[None] + 1, out=[x]),
}
ON_FACADES = {
    "dropout": F.dropout,
    "attention": lambda x: F.scaled_dot_product_attention(*[x[None, None]] * 3),
    "cell": lambda x: nn.GRUCell(4, 4).to(x.device)(x),
    "prod": lambda x: x.prod(0),
    "smallest": lambda x: x.prod(0).min() - 9,
}


@pytest.mark.parametrize("name", LIST_WRITES)
@pytest.mark.parametrize("mode", [torch.enable_grad, torch.inference_mode])
def test_a_write_to_a_list_raises_each_version(matches, name, mode):
    def program(device):
        x = torch.randn(3).to(device)
        with mode():
            for _ in range(3):
                LIST_WRITES[name](x)
        return x, x._version

    matches(program)


@pytest.mark.parametrize("name", LIST_WRITES)
def test_a_list_write_refuses_an_inference_tensor_outside_that_mode(device, name):
    for where in ("cpu", device):
        with torch.inference_mode():
            x = torch.ones(3, device=where)
            LIST_WRITES[name](x)
        with pytest.raises(RuntimeError, match="Inplace update to inference tensor"):
            LIST_WRITES[name](x)


def test_a_view_follows_a_list_write_to_its_base(matches):
    def program(device):
        leaf = torch.randn(3).to(device).requires_grad_()
        base = leaf * 1
        view = base[1:]
        torch._foreach_mul_([base], 2)
        return torch.autograd.grad(view.sum(), leaf)

    matches(program)


@pytest.mark.parametrize("wrap", [lambda step: step, fp.plan], ids=["op by op", "plan"])
def test_a_backward_pass_refuses_weights_that_a_foreach_step_has_changed(device, wrap):
    weight = nn.Parameter(torch.ones(3, device=device))
    weight.grad = torch.ones(3, device=device)
    optimizer = torch.optim.SGD([weight], foreach=True)
    step = wrap(lambda: optimizer.step())
    for _ in range(5):
        loss = weight.square().sum()
        step()
        with pytest.raises(RuntimeError, match="modified by an inplace operation"):
            loss.backward()


def test_a_view_of_an_inference_tensor_is_one_in_any_mode(matches):
    def program(device):
        with torch.inference_mode():
            base = torch.randn(3, 4).to(device)
        views = base.t(), base[1], base.detach(), base.data, base.reshape(-1), base.split(2)[1]
        return views, [view.is_inference() for view in views]

    matches(program)


@pytest.mark.parametrize("name", ON_FACADES)
def test_a_mode_sees_the_calls_of_a_composite(matches, name):
    class Counter(TorchDispatchMode):
        def __init__(self):
            super().__init__()
            self.count = 0

        def __torch_dispatch__(self, func, types, args=(), kwargs=None):
            self.count += func.__name__.startswith(("bernoulli", "_scaled_dot", "addmm", "prod"))
            return func(*args, **kwargs or {})

    def program(device):
        x = torch.randn(4, 4).to(device).requires_grad_()
        torch.manual_seed(1)
        with Counter() as outer, FlopCounterMode(display=False) as flops, Counter() as inner:
            result = ON_FACADES[name](x)
            result.square().sum().backward()
        return result, x.grad, flops.get_total_flops(), outer.count > 0, inner.count > 0

    matches(program)


def test_a_second_derivative_that_a_mode_would_spoil_is_refused(device):
    x = torch.randn(3, 3).to(device).requires_grad_()
    with FlopCounterMode(display=False), pytest.raises(fp.OperationFailed, match="outside the"):
        torch.autograd.grad(torch.ormqr(x, x[0], x).sum(), x, create_graph=True)


def test_selective_checkpointing_of_dropout_and_attention(matches):
    def program(device):
        layer = nn.TransformerEncoderLayer(8, 2, 16).to(device)
        x = torch.randn(3, 2, 8).to(device).requires_grad_()
        kept = [torch.ops.aten.addmm.default]
        contexts = functools.partial(checkpoint.create_selective_checkpoint_contexts, kept)
        torch.manual_seed(1)
        result = checkpoint.checkpoint(layer, x, use_reentrant=False, context_fn=contexts)
        return result, torch.autograd.grad(result.square().sum(), [x, *layer.parameters()])

    matches(program)
