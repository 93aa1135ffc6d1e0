"""Autocast for pointers, with the CPU's lists of operations, and so with the CPU's bits.

Sites and the CPU are one machine here: `torch.autocast` for either device type switches both.
"""

import functools
import threading
from typing import Any

import torch

from farpoint import errors
from farpoint.client import patching, pytorch
from farpoint.client.devices import DEVICE_TYPE
from farpoint.client.dispatch import special

_ONE_MACHINE = ("cpu", DEVICE_TYPE)
_LOWERED = frozenset(
    """
    _addmm_activation _convolution _native_multi_head_attention addbmm addmm baddbmm bmm conv1d
    conv2d conv3d conv_tbc conv_transpose1d conv_transpose2d conv_transpose3d linalg_vecdot linear
    matmul mkldnn_rnn_layer mm prelu scaled_dot_product_attention
    """.split()  # noqa: SIM905
)
_PROMOTED = frozenset({"cat", "index_copy", "stack"})
"""Every other operation that the CPU casts runs in float32."""
_CAST_INSIDE = """
    _trilinear affine_grid_generator linalg_matrix_exp linalg_pinv.atol_rtol_tensor
    _transformer_encoder_layer_fwd
""".split()  # noqa: SIM905
"""On the CPU, autocast reaches the calls inside these kernels. At a site it cannot."""

Entry = tuple[torch.Tensor, torch.Tensor]
"""A weight and its cast."""


_casts: dict[int, Entry] = {}
"""By the `id` of the weight. It is cast once, so its uses' gradients add up in low precision.

Threads share them, as on the CPU."""


class _Used(threading.local):
    """A thread drops only the casts that it used, so that one with other weights keeps its bits."""

    def __init__(self) -> None:
        self.ids: set[int] = set()


_used = _Used()


def cached_casts() -> set[int]:
    """The `id` of each weight whose cast this thread has used in its region."""
    return _used.ids


def _is_eligible(value: Any) -> bool:
    return (
        isinstance(value, torch.Tensor)
        and value.is_floating_point()
        and value.dtype is not torch.float64
    )


def _is_weight(value: torch.Tensor) -> bool:
    """A leaf that is no view. On the CPU a move gives the same tensor, so it changes neither."""
    if value.dtype is not torch.float32 or not value.requires_grad or pytorch.is_view(value):
        return False
    if value.is_leaf:
        return id(value) not in special.moved_views
    leaf = pytorch.leaf_copied_to(value)
    return leaf is not None and leaf.device != value.device and _is_weight(leaf)


def forget(weight: torch.Tensor) -> None:
    """Before a move. The CPU's cache cannot drop one entry, and its references forbid a move."""
    _casts.pop(id(weight), None)
    if weight.is_cpu:
        pytorch.clear_cpu_casts()


def _cast(value: Any, dtype: torch.dtype) -> Any:
    if type(value) is list:
        return [_cast(item, dtype) for item in value]
    if not _is_eligible(value) or value.dtype is dtype:
        return value
    is_cached = torch.is_autocast_cache_enabled() and not torch.is_inference_mode_enabled()
    if not (is_cached and _is_weight(value)):
        return value.to(dtype)
    _used.ids.add(id(value))
    entry = _casts.get(id(value))
    if entry is None or entry[1].dtype is not dtype:
        # A later use may need the gradient, even if this one does not.
        with torch.enable_grad():
            entry = _casts[id(value)] = (value, value.to(dtype))
    return entry[1]


def _cast_inputs(original: Any, value: Any, device_type: str, dtype: torch.dtype) -> Any:
    own_type = value.device.type if isinstance(value, torch.Tensor) else None
    is_either = own_type in _ONE_MACHINE and device_type in _ONE_MACHINE
    return original(value, own_type if is_either else device_type, dtype)


def _dtype_for(packet: str, args: tuple[Any, ...]) -> torch.dtype:
    lower = torch.get_autocast_dtype("cpu")
    if packet not in _PROMOTED:
        return lower if packet in _LOWERED else torch.float32
    leaves = [leaf for value in args for leaf in (value if type(value) is list else [value])]
    dtypes = {leaf.dtype for leaf in leaves if _is_eligible(leaf)}
    return lower if dtypes <= {lower} else torch.float32


def _run_cast(overload: Any, *args: Any, **kwargs: Any) -> Any:
    dtype = _dtype_for(overload.overloadpacket.__name__, args)
    with pytorch.no_function_modes():
        # Last first, as the CPU's wrapper does: the order of the graph's nodes orders later sums.
        options = {name: _cast(kwargs[name], dtype) for name in reversed(kwargs)}
        return overload(*[_cast(value, dtype) for value in reversed(args)][::-1], **options)


@functools.lru_cache(maxsize=1)
def _cover_custom_rules(kernel_count: int) -> None:
    """It looks again only when kernels have been registered since."""
    pytorch.cover_custom_autocast_rules(
        functools.partial(pytorch.run_uncast, pytorch.run_autocast_rule)
    )


def _refuse(overload: Any, *args: Any, **kwargs: Any) -> Any:
    if not _is_eligible(args[0]):
        return pytorch.run_uncast(overload, *args, **kwargs)
    raise errors.OperationFailed(
        f"{overload.__name__} cannot run under autocast at a site: call it inside "
        '`torch.autocast("cpu", enabled=False)`. For a transformer layer, '
        "`torch.backends.mha.set_fastpath_enabled(False)` also avoids it"
    )


def _link_switches() -> None:
    """`torch.autocast` works through these functions."""
    set_enabled = torch.set_autocast_enabled

    def set_both(*args: Any) -> None:
        if len(args) == 2 and args[0] in _ONE_MACHINE:
            if args[1]:
                _cover_custom_rules(pytorch.count_kernels())
            set_enabled("cpu", args[1])
            set_enabled(DEVICE_TYPE, args[1])
        else:
            set_enabled(*args)

    def clear_both() -> None:
        while _used.ids:
            _casts.pop(_used.ids.pop(), None)
        pytorch.clear_cpu_casts()

    def on_the_cpu(function: Any) -> Any:
        return lambda device_type, *args: function(
            "cpu" if device_type == DEVICE_TYPE else device_type, *args
        )

    for name, replacement in {
        "set_autocast_enabled": set_both,
        "set_autocast_cpu_enabled": lambda enabled: set_both("cpu", enabled),
        "clear_autocast_cache": clear_both,
        "get_autocast_dtype": on_the_cpu(torch.get_autocast_dtype),
        "set_autocast_dtype": on_the_cpu(torch.set_autocast_dtype),
    }.items():
        patching.replace_builtin(name, replacement)
    set_enabled(DEVICE_TYPE, torch.is_autocast_enabled("cpu"))


def register_kernels() -> None:
    pytorch.register_fallthrough(pytorch.AUTOCAST_KEY)
    for overload in pytorch.overloads_cast_on_the_cpu():
        kernel = functools.partial(pytorch.run_uncast, _run_cast, overload)
        pytorch.register_kernel(pytorch.AUTOCAST_KEY, overload, kernel)
    for overload in map(pytorch.overload_named, _CAST_INSIDE):
        pytorch.register_kernel(
            pytorch.AUTOCAST_KEY, overload, functools.partial(_refuse, overload)
        )
    for function in pytorch.input_casts():
        patching.redefine(function, _cast_inputs)
    _link_switches()
