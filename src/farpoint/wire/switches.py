"""PyTorch's process-wide switches that change what a kernel computes.

A signature carries those that the client had set when it issued the call, and the site sets them
around the kernel. `Switches` has every one in `ATen/Context.h` that a dense CPU kernel reads,
and those that decide a CUDA kernel's precision. A GPU site never lets cuDNN choose by timing.
"""

import functools
import math
from collections.abc import Callable
from typing import Any

import torch

from farpoint.wire.operations import Operation
from farpoint.wire.signature import Switches

_C: Any = torch._C
_DEFAULT = Switches()
_SUBNORMAL = math.ulp(0.0)
_PRECISIONS = ("matmul", "conv", "rnn")
_precision: Callable[[str], str] = functools.partial(_C._get_fp32_precision_getter, "mkldnn")


def flushes_denormals() -> bool:
    """PyTorch has no getter, but the switch is the processor's, and so is Python's too."""
    return not _SUBNORMAL


def snapshot() -> tuple[Any, ...]:
    """The fields of `Switches`, as they are on this thread."""
    is_deterministic = _C._get_deterministic_algorithms()
    return (
        flushes_denormals(),
        _C._get_mkldnn_enabled(),
        _C._get_mkldnn_deterministic(),
        _C._get_nnpack_enabled(),
        _C._get_cpu_allow_fp16_reduced_precision_reduction(),
        is_deterministic,
        is_deterministic and _C._get_deterministic_algorithms_warn_only(),
        not is_deterministic or _C._get_deterministic_fill_uninitialized_memory(),
        _precision("matmul"),
        _precision("conv"),
        _precision("rnn"),
        _C._get_cudnn_enabled(),
        _C._get_fp32_precision_getter("cuda", "matmul"),
        _C._get_fp32_precision_getter("cuda", "conv"),
        _C._get_cublas_allow_fp16_reduced_precision_reduction(),
        _C._get_cublas_allow_bf16_reduced_precision_reduction(),
        _C._get_cublas_allow_fp16_accumulation(),
    )


def heeds_only_the_processor(operation: Operation) -> bool:
    """Of the elementwise kernels, only `gelu`'s choose between libraries."""
    return operation.elementwise and not operation.packet.startswith("gelu")


def now_for(operation: Operation) -> Switches | None:
    """None stands for PyTorch's defaults."""
    values = (flushes_denormals(),) if heeds_only_the_processor(operation) else snapshot()
    switches = Switches(*values)
    return None if switches == _DEFAULT else switches


def applying(switches: Switches | None, function: Callable[..., Any]) -> Callable[..., Any]:
    """For a process that otherwise keeps the defaults, and runs kernels on one thread."""
    if switches is None:
        return function

    def switched(*args: Any, **kwargs: Any) -> Any:
        try:
            _set(switches)
            return function(*args, **kwargs)
        finally:
            _set(_DEFAULT)

    return switched


def _set(switches: Switches) -> None:
    _C.set_flush_denormal(switches.flushes_denormals)
    _C._set_mkldnn_enabled(switches.onednn)
    _C._set_mkldnn_deterministic(switches.onednn_deterministic)
    _C._set_nnpack_enabled(switches.nnpack)
    _C._set_cpu_allow_fp16_reduced_precision_reduction(switches.reduces_in_float16)
    _C._set_deterministic_algorithms(switches.deterministic, warn_only=switches.only_warns)
    _C._set_deterministic_fill_uninitialized_memory(switches.fills_empty)
    for kind in _PRECISIONS:
        _C._set_fp32_precision_setter("mkldnn", kind, getattr(switches, kind))
    _C._set_cudnn_enabled(switches.cudnn)
    _C._set_fp32_precision_setter("cuda", "matmul", switches.cuda_matmul)
    _C._set_fp32_precision_setter("cuda", "conv", switches.cuda_conv)
    _C._set_cublas_allow_fp16_reduced_precision_reduction(*switches.cuda_float16_reduction)
    _C._set_cublas_allow_bf16_reduced_precision_reduction(*switches.cuda_bfloat16_reduction)
    _C._set_cublas_allow_fp16_accumulation(switches.cuda_float16_accumulation)
