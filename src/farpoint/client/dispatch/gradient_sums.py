"""Gives the sum of a tensor's gradients the strides that it has on the CPU.

There autograd adds to the first in place if nothing else holds it. For a subclass it never does.
The two sums differ only in the strides of axes of length 1, but later kernels choose by those.
"""

from typing import Any

import torch

from farpoint.client import engine, pytorch
from farpoint.client.dispatch import calls
from farpoint.client.pointer import Pointer, point_at
from farpoint.wire.layout import Layout


def add(kind: Any, called: Any, types: Any, args: tuple[Any, ...], kwargs: Any) -> Any:
    """The handler of `add.Tensor`."""
    run = calls.handler_for(torch.ops.aten.add.Tensor)
    if not _can_differ(*args):
        return run(kind, called, types, args, kwargs)
    # With no overload it teaches nothing, so such a call is never repeated natively.
    total = run(kind, None, types, args, kwargs)
    is_plain = not (torch.is_grad_enabled() or pytorch.count_dispatch_modes())
    if is_plain and engine.is_adding_gradients() and pytorch.is_held_only_by_its_caller(args[0]):
        return point_at(total._location[0], args[0]._location[1])
    return total


def _can_differ(first: Any, second: Any) -> bool:
    if type(first) is not Pointer or type(second) is not Pointer:
        return False
    one, other = first._location[1], second._location[1]
    if 1 not in one.shape or (one.shape, one.dtype) != (other.shape, other.dtype):
        return False
    is_usual = one == other == Layout.contiguous(one.dtype, one.shape)
    return one.is_dense and not (is_usual or one.is_signed)
