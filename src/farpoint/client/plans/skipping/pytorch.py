"""The private PyTorch names that skipping relies on."""

import abc
import functools
import operator
import sys
from collections.abc import Callable, Hashable
from typing import Any

import torch
from torch.autograd import forward_ad
from torch.backends import opt_einsum
from torch.nn.utils import parametrize
from torch.utils.hooks import RemovableHandle

from farpoint.client.device import autocast, node_hooks
from farpoint.client.pytorch import TENSOR_HOOKS, key_bits_of
from farpoint.wire import switches

_C: Any = torch._C

use_count: Callable[[torch.Tensor], int] = vars(_C.TensorBase)["_use_count"]
plain_access: Any = _C.DisableTorchFunction
"""Within it, reading a pointer's `grad` skips the search for an override, which it never has."""
without_overrides: Any = _C.DisableTorchFunctionSubclass

HOOK_COUNTER = (RemovableHandle, "next_id")
"""An attribute that rises whenever a hook is registered on anything."""
MODULE_TABLES = frozenset(
    name for name, value in vars(torch.nn.Module()).items() if isinstance(value, dict | set)
) - {"_parameters", "_buffers", "_modules"}
"""Every module has them, for hooks and for `state_dict`. Only code that names one reads it."""
FUNCTION_BASE = _C._FunctionBase

_DEVICE_TYPE = "privateuseone"
"""PyTorch's own name for it, which works before the first `connect` too."""
_SWITCHES: tuple[Any, ...] = (
    torch.is_grad_enabled,
    torch.is_inference_mode_enabled,
    torch.get_default_dtype,
    torch.get_num_threads,
    _C._get_flash_sdp_enabled,
    _C._get_math_sdp_enabled,
    _C._get_math_sdp_allow_fp16_bf16_reduction,
    functools.partial(getattr, torch.backends.mha, "_is_fastpath_enabled"),
    functools.partial(operator.attrgetter("enabled", "strategy"), opt_einsum),
    _C._is_view_replay_enabled,
    torch.is_warn_always_enabled,
    torch.is_autocast_cache_enabled,
    functools.partial(torch.is_autocast_enabled, _DEVICE_TYPE),
    functools.partial(torch.is_autocast_enabled, "cpu"),
    functools.partial(torch.get_autocast_dtype, "cpu"),
    # There is no getter for the depth. Both run in one C loop, so Ctrl-C cannot part them.
    torch.autocast_increment_nesting,
    torch.autocast_decrement_nesting,
    torch.library._impls.__len__,
    abc.get_cache_token,
    switches.snapshot,
)
_INTERCEPTORS: tuple[Any, ...] = (
    sys.gettrace,
    _C._len_torch_function_stack,
    _C._len_torch_dispatch_stack,
    _C._are_functorch_transforms_active,
    _C._is_tracing,
    _C._autograd._profiler_enabled,
    functools.partial(_C._autograd._top_saved_tensors_default_hooks, True),
    torch.is_anomaly_enabled,
    node_hooks.are_any_alive,
    autocast.cached_casts,
)


def ambient() -> Hashable:
    """The switches that change which operations a function issues."""
    return tuple(map(operator.call, _SWITCHES))


def is_intercepted() -> bool:
    """Whether a debugger, mode, transform, hook or cache around the call must see it run."""
    return bool(
        any(map(operator.call, _INTERCEPTORS))
        or not _C._is_torch_function_enabled()
        or forward_ad._current_level >= 0
        or parametrize._cache_enabled
    )


def version_of(tensor: torch.Tensor) -> int:
    return 0 if tensor.is_inference() else int(tensor._version)


def kind_of(tensor: torch.Tensor) -> Hashable:
    """What never changes about a tensor, beside its layout, and bears on the calls it allows."""
    # The keys show an inference tensor and a known zero, without letting go of the interpreter.
    return key_bits_of(tensor), tensor._base is None


def has_hooks(tensor: torch.Tensor) -> bool:
    return any(getattr(tensor, name) for name in TENSOR_HOOKS)
