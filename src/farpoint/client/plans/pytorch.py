"""The private PyTorch names that plans rely on."""

import functools
import operator
from collections.abc import Callable, Hashable, Iterator
from typing import Any

import torch
from torch.autograd import forward_ad
from torch.nn.modules import module as _module
from torch.nn.utils import parametrize
from torch.optim import optimizer as _optimizer
from torch.utils._device import DeviceContext
from torch.utils.hooks import RemovableHandle

from farpoint.client.device import node_hooks
from farpoint.client.plans.exact import frozen
from farpoint.wire import switches

use_count: Callable[[torch.Tensor], int] = vars(torch._C.TensorBase)["_use_count"]
is_transforming: Callable[[], bool] = torch._C._are_functorch_transforms_active
base_of = operator.attrgetter("_base")
plain_access: Any = torch._C.DisableTorchFunction
"""Within it, reading a pointer's `grad` skips the search for an override, which it never has."""
redispatch: Any = getattr(torch.overrides, "redispatch_function", None)
"""Calls a function with the current mode still active inside it. Not in every release."""

_DEVICE_TYPE = "privateuseone"
"""PyTorch's own name for it, which works before the first `connect` too."""
_function_modes: Callable[[], list[Any]] = torch.overrides._get_current_function_mode_stack
_function_mode_count: Callable[[], int] = torch._C._len_torch_function_stack
_saved_tensor_hooks: Any = vars(torch._C._autograd)["_top_saved_tensors_default_hooks"]
_SWITCHES: tuple[Any, ...] = (
    torch.is_grad_enabled,
    torch.is_inference_mode_enabled,
    torch.is_anomaly_enabled,
    torch._C._get_flash_sdp_enabled,
    torch._C._get_math_sdp_enabled,
    torch._C._get_math_sdp_allow_fp16_bf16_reduction,
    functools.partial(getattr, torch.backends.mha, "_is_fastpath_enabled"),
    torch.is_autocast_cache_enabled,
    # There is no getter for the depth. Both run in one C loop, so Ctrl-C cannot part them.
    torch.autocast_increment_nesting,
    torch.autocast_decrement_nesting,
)

HOOK_COUNTER = (RemovableHandle, "next_id")
"""An attribute that rises whenever a hook is registered on anything."""
POINTER_ATTRIBUTES = frozenset({"_location", "_is_param"})
HOOK_TABLES = frozenset(name for name in vars(torch.nn.Module()) if "_hooks" in name)
GLOBAL_HOOK_TABLES = [
    table
    for source in (_module, _optimizer)
    for name, table in vars(source).items()
    if name.startswith("_global_") and isinstance(table, dict)
]


def version_of(tensor: torch.Tensor) -> Hashable:
    """Something that changes when a tensor is written, as far as anything local can tell."""
    if not tensor.is_inference():
        return int(tensor._version)
    return frozen(tensor) if tensor.is_cpu else None


def numerics() -> Hashable:
    """The switches that change what an operation computes."""
    return (
        torch.get_default_dtype(),
        torch.is_autocast_enabled(_DEVICE_TYPE) and torch.get_autocast_dtype(_DEVICE_TYPE),
        torch.is_autocast_enabled("cpu") and torch.get_autocast_dtype("cpu"),
        switches.snapshot(),
    )


def ambient() -> Hashable:
    """The switches that change which operations a function issues."""
    devices = [mode.device for mode in _function_modes()] if _function_mode_count() else ()
    return *map(operator.call, _SWITCHES), numerics(), node_hooks.numbers(), *devices


def is_intercepted() -> bool:
    """Whether a mode, a transform, a hook or a cache around the call must see each operation.

    With torch functions switched off, it is a recording that would not see them.
    """
    return bool(
        (_function_mode_count() and any(type(m) is not DeviceContext for m in _function_modes()))
        or torch._C._is_torch_function_all_disabled()
        or torch._C._len_torch_dispatch_stack()
        or is_transforming()
        or _saved_tensor_hooks(True)
        or forward_ad._current_level >= 0
        or parametrize._cache_enabled
    )


def leave_modes(kind: type) -> None:
    """PyTorch pushes and pops modes in Python, so Ctrl-C can leave one too many or too few."""
    while _function_mode_count() and type(_function_modes()[-1]) is kind:
        torch._C._pop_torch_function_stack()


def is_spent(tensor: torch.Tensor) -> bool:
    """Whether a backward pass has released part of the graph behind a tensor."""
    for node in _nodes(tensor.grad_fn):
        try:
            for name in filter(lambda name: name.startswith("_raw_saved_"), dir(node)):
                raw = getattr(node, name)
                # Unpacking what a hook still holds could run checkpointed code.
                if not any(each.unpack_hook for each in (raw if type(raw) is tuple else [raw])):
                    is_custom = isinstance(node, torch.autograd.function.FunctionCtx)
                    getattr(node, "saved_tensors" if is_custom else name.removeprefix("_raw"))
        except RuntimeError:
            return True
    return False


def _nodes(root: Any) -> Iterator[Any]:
    seen, pending = {root, None}, [root]
    while pending:
        node = pending.pop()
        yield node
        for following, _ in node.next_functions:
            if following not in seen:
                seen.add(following)
                pending.append(following)
