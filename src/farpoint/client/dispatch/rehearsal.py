"""Runs a call on stand-ins, to learn the layouts that the site's kernel will give.

Strides decide later bits, and a meta kernel's can differ from the real kernel's. So the real CPU
kernel runs on constants whenever that is affordable. Only a large call goes to PyTorch's fake
tensors, whose first use imports Dynamo. The site checks the outcome either way.
"""

import contextlib
import itertools
import math
from typing import Any

import torch

from farpoint.client import engine, pytorch
from farpoint.client.dispatch import convolutions
from farpoint.wire import allow_list, tensors
from farpoint.wire.layout import Layout
from farpoint.wire.limits import MIB
from farpoint.wire.operations import Operation

REAL_RUN_BYTES_MAX = 64 * MIB
"""For operands and results together."""
_UNUSUAL_RUN_BYTES_MAX = 4096 * MIB
_SMALL_ELEMENTS_MAX = 1 << 27
_WORK_A_BYTE_MAX = 128
"""Arithmetic steps for each byte that a real run is allowed: seconds at worst."""
_LAYERS = allow_list.LAYERS | allow_list.LOSSES | allow_list.REARRANGING
_PAIRING = allow_list.LINEAR_ALGEBRA | allow_list.INDEXING | {"convolution"}
_SIZES = frozenset(
    """
    bins col input_sizes m n num_samples num_weights output_size pad repeats row size steps
    window_length
    """.split()  # noqa: SIM905
)
_CPU = torch.device("cpu")
_KERNEL_ERRORS = (RuntimeError, IndexError, ValueError, TypeError, OverflowError, MemoryError)
"""What PyTorch makes of C++ exceptions. Any other, such as a signal handler's, must get through."""

Outcome = tuple[list[torch.Tensor], Any]
"""The operands as the call left them, and what it returned."""


def rehearse(
    operation: Operation, given: dict[str, Any], operands: tuple[Layout, ...], is_threaded: bool
) -> Outcome:
    """`is_threaded` says whether the site's kernels have more than one thread."""
    threads = torch.get_num_threads()
    with pytorch.plain_dispatch(), pytorch.no_function_modes():
        if not operation.packet.startswith("convolution") or (threads > 1) == is_threaded:
            return _rehearse(operation, given, operands)
        # A convolution picks its backend, and so its layout, by whether there are several threads.
        try:
            torch.set_num_threads(2 if is_threaded else 1)
            return _rehearse(operation, given, operands)
        finally:
            torch.set_num_threads(threads)


def _rehearse(operation: Operation, given: dict[str, Any], operands: tuple[Layout, ...]) -> Outcome:
    operand_bytes = sum(layout.span_bytes for layout in operands)
    shapes = [layout.shape for layout in operands]
    is_small = operand_bytes <= REAL_RUN_BYTES_MAX and _looks_small(operation, given, shapes)
    if is_small and _work(operation, given, shapes) <= _WORK_A_BYTE_MAX * REAL_RUN_BYTES_MAX:
        try:
            return _run_on_constants(operation, given, operands)
        except _KERNEL_ERRORS as error:
            # If only the constants were at fault, the site is the one to judge the values.
            with contextlib.suppress(Exception):
                return _run_on_fakes(operation, given, operands)
            raise error from None
    try:
        guess = _run_on_fakes(operation, given, operands)
    except pytorch.no_fake_kernel_errors():
        return _run_on_constants(operation, given, operands)
    produced = [output for output in tensors.flatten(guess[1]) if output is not None]
    result_bytes = sum(output.numel() * output.element_size() for output in produced)
    bytes_max = _real_run_bytes_max(operation, operands)
    work = _work(operation, given, shapes + [tuple(output.shape) for output in produced])
    is_quick = work <= _WORK_A_BYTE_MAX * bytes_max
    if operand_bytes + result_bytes <= bytes_max and is_quick:
        with contextlib.suppress(*_KERNEL_ERRORS):
            return _run_on_constants(operation, given, operands)
    return guess


def _real_run_bytes_max(operation: Operation, operands: tuple[Layout, ...]) -> int:
    """Fake kernels often get a layer's strides wrong when its operands are channels last."""
    is_unusual = operation.packet in _LAYERS and any(
        len(layout.shape) > 3 and layout != Layout.contiguous(layout.dtype, layout.shape)
        for layout in operands
    )
    return _UNUSUAL_RUN_BYTES_MAX if is_unusual else REAL_RUN_BYTES_MAX


def _work(operation: Operation, given: dict[str, Any], shapes: list[tuple[int, ...]]) -> int:
    """A rough bound: few bytes can take long if they are expanded, windowed or paired."""
    reach = 1
    if "kernel_size" in given:
        window = tensors.flatten(given["kernel_size"])
        reach = math.prod(window) if len(window) > 1 else math.prod(window) ** 2
    elif operation.packet.startswith("convolution"):
        reach = math.prod(given["weight"].shape[1:])
    elif operation.packet in allow_list.LINEAR_ALGEBRA or "attention" in operation.packet:
        reach = max(itertools.chain([1], *(shape[-2:] for shape in shapes)))
    return sum(map(math.prod, shapes)) * reach


def _looks_small(
    operation: Operation, given: dict[str, Any], shapes: list[tuple[int, ...]]
) -> bool:
    """Small operands give a large result only by broadcasting, by pairing, or by a stated size."""
    elements: float = sum(map(math.prod, shapes))
    if operation.packet in allow_list.ELEMENTWISE:
        axes = itertools.zip_longest(*map(reversed, shapes), fillvalue=1)
        elements = math.prod(map(max, axes))
    elif operation.packet in _PAIRING and len(shapes) > 1:
        elements *= max(max(shape[:2] + shape[-1:], default=1) for shape in shapes[1:])
    elif operation.packet in allow_list.FIXED_SCALARS:
        elements = abs((given["end"] - given.get("start", 0)) / (given.get("step") or 1))
    for name in _SIZES & given.keys():
        stated = [size for size in tensors.flatten(given[name]) if isinstance(size, int | float)]
        elements = max(elements, 1) * math.prod(max(abs(size), 1) for size in stated)
    return elements <= _SMALL_ELEMENTS_MAX


def _run_on_constants(
    operation: Operation, given: dict[str, Any], operands: tuple[Layout, ...]
) -> Outcome:
    """Zero is always a valid index, and one a valid divisor, pivot or probability."""
    # LAPACK counts pivots from one, and writes outside its buffers for a zero that nobody checked.
    first = int(any("pivots" in name.lower() for name in given))
    try:
        return _run(operation, given, [_constant(layout, integer=first) for layout in operands])
    except _KERNEL_ERRORS:
        return _run(operation, given, [_constant(layout, integer=1) for layout in operands])


def _constant(layout: Layout, integer: int) -> torch.Tensor:
    dtype = tensors.DTYPES[layout.dtype]
    value = 1 if dtype.is_floating_point or dtype.is_complex else integer
    flat = torch.full((layout.span_bytes // layout.item_bytes,), value, dtype=dtype, device=_CPU)
    return tensors.view(flat, layout)


def _run_on_fakes(
    operation: Operation, given: dict[str, Any], operands: tuple[Layout, ...]
) -> Outcome:
    # Fake tensors switch the thread's state in Python, where Ctrl-C could leave it switched.
    with engine.holding_interrupts(), pytorch.fake_tensors():
        return _run(operation, given, [tensors.view(tensors.allocate(it), it) for it in operands])


def _run(operation: Operation, given: dict[str, Any], stand_ins: list[torch.Tensor]) -> Outcome:
    unused = iter(stand_ins)

    def replace(value: Any) -> Any:
        if isinstance(value, torch.Tensor):
            return next(unused)
        if isinstance(value, list | tuple):
            return [replace(item) for item in value]
        return _CPU if isinstance(value, torch.device) else value

    arguments = {name: replace(value) for name, value in given.items()}
    if operation.packet == "native_dropout" and arguments["train"] is not False:
        # It takes no generator, so this repeats how its kernel makes the results.
        mask = torch.empty_like(
            stand_ins[0], dtype=torch.bool, memory_format=torch.contiguous_format
        )
        return stand_ins, (stand_ins[0] * mask, mask)
    is_convolution = operation.packet in ("convolution", "convolution_backward")
    if is_convolution and type(stand_ins[0]) is torch.Tensor:
        results = convolutions.unfilled_results(arguments)
        if results is not None:
            return stand_ins, results
    function = operation.overload
    if operation.random and operation.packet != "native_dropout":
        # The process's own generator must not move, even for a moment: other threads draw from it.
        arguments["generator"] = torch.Generator()
        if all(parameter.name != "generator" for parameter in operation.parameters):
            function = function.overloadpacket
    return stand_ins, pytorch.call_by_name(function, operation.overload, arguments)
