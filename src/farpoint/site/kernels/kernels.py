"""Turns a signature from a client into a checked call of one PyTorch kernel.

A call normally takes the careful path, which compares the results with the signature. A kernel
whose layouts depend on the signature alone, and whose results needed no correction, moves to a
generated function that only calls it. Both zero new memory, unless the kernel is known to fill it.
"""

import contextlib
import functools
import math
from collections.abc import Sequence
from typing import Any, ClassVar

import msgspec
import torch
from torch import Tensor

from farpoint.errors import OperationFailed
from farpoint.site.kernels import argument_checks
from farpoint.site.kernels import arguments as kernel_arguments
from farpoint.site.kernels import quirks as kernel_quirks
from farpoint.site.kernels import results as kernel_results
from farpoint.site.kernels import trials as kernel_trials
from farpoint.site.kernels.argument_checks.arguments import Arguments
from farpoint.site.kernels.calls import INTEGER_MAX, CallSource, Run
from farpoint.site.kernels.internals import zeroed_allocations
from farpoint.wire import allow_list, switches
from farpoint.wire.layout import Layout
from farpoint.wire.operations import lookup
from farpoint.wire.signature import Operand, Scalar, Signature
from farpoint.wire.tensors import flatten, interned, layout_of

SMALL_SIGNATURE_BYTES_MAX = 1024
KERNELS_CACHED_MAX = 16_384
LARGE_KERNELS_CACHED_MAX = 128
CALLS_BEFORE_SPECIALISING = 32
"""Specialising costs as much as some tens of careful calls, and many signatures are used once."""

_decode = msgspec.msgpack.Decoder(Signature).decode


def prepare(encoded_signature: bytes) -> "Kernel":
    """The kernel for a signature: the same object for the same bytes, while it stays cached."""
    is_small = len(encoded_signature) <= SMALL_SIGNATURE_BYTES_MAX
    return (_build_small if is_small else _build_large)(encoded_signature)


def _build(encoded_signature: bytes) -> "Kernel":
    try:
        signature = _decode(encoded_signature)
    except (msgspec.DecodeError, UnicodeDecodeError) as error:
        raise OperationFailed(f"the signature is malformed: {error}") from None
    return Kernel(signature)


_build_small = functools.lru_cache(KERNELS_CACHED_MAX)(_build)
_build_large = functools.lru_cache(LARGE_KERNELS_CACHED_MAX)(_build)


def _take_rows(table: Tensor, indices: list[Tensor]) -> Tensor:
    """`index_select` copies whole rows, not elements, but takes no negative ones."""
    with contextlib.suppress(IndexError, RuntimeError):
        return torch.index_select(table, 0, indices[0])
    return table[indices[0]]


def _safe_softmax(scores: Tensor, dim: int, dtype: torch.dtype | None = None) -> Tensor:
    """It differs from `softmax` only in rows where that gives NaNs, and takes twice as long."""
    result = torch.softmax(scores, dim, dtype)
    if math.isnan(result.sum()):
        result = torch.ops.aten._safe_softmax(scores, dim, dtype)
    return result


def _filled(value: object, tensors: Sequence[object], scalars: Sequence[object]) -> object:
    """Not a closure: one that calls itself is a cycle, and would keep the tensors alive."""
    if type(value) is Operand:
        return tensors[value.index]
    if type(value) is Scalar:
        return scalars[value.index]
    return [_filled(item, tensors, scalars) for item in value] if type(value) is list else value


def freeze() -> None:
    """From now on, calls leave every kernel of this process as it is.

    A kernel's forms differ in speed and on invalid operands. So one that changed after a private
    record's calls would tell later records which calls had succeeded.
    """
    Kernel.is_frozen = True


class Kernel:
    """One operation with all but its operands' and scalars' values fixed."""

    is_frozen: ClassVar[bool] = False

    run: Run
    """Gives one new tensor for each of `results`, or every result if that is None. The tensors
    must have the layouts in `operands`. Read this attribute at each call, since it changes."""

    def __init__(self, signature: Signature) -> None:
        self.signature = signature
        self.operation = operation = lookup(signature.operation)
        self._bound = kernel_arguments.bind(operation, signature)
        self.scalar_kinds = kernel_arguments.scalar_kinds(signature)
        self.operands = tuple(map(interned, signature.operands))
        self.written = operation.written(signature.arguments)
        self.results: tuple[Layout, ...] | None = None
        if signature.results is not None:
            self.results = tuple(interned(item) for item in signature.results if item is not None)
        self.result_bytes = sum(layout.span_bytes for layout in self.results or ())
        has_out = any(parameter.is_out for parameter in operation.parameters)
        if operation.shapes_depend_on_values(signature.arguments, self.operands) and (
            has_out or self.results is not None
        ):
            raise OperationFailed(
                f"the shapes that {operation.name} gives depend on values, so they cannot be "
                "stated in advance or through `out=`"
            )
        described = self.arguments(self.operands, self.scalar_kinds)
        self._check_values = argument_checks.check_signature(operation, described)
        self.needs_trial = kernel_trials.is_risky(
            Arguments(operation.packet, described), signature.switches
        )
        self._refusals: dict[int, str | None] = {}
        """By thread count."""
        self.checks_values = self._check_values is not None
        self._may_resize = bool(self.written) and (has_out or not operation.elementwise)
        # An empty operand sends many kernels down an early return that writes nothing.
        has_elements = all(item.elements for item in self.operands)
        self._fills = operation.fills_results and has_elements
        self._is_steady = operation.packet in allow_list.STEADY_LAYOUTS and has_elements
        self._source = CallSource(operation, signature, self._bound)
        function = kernel_quirks.function_for(operation, signature)
        self._call = self._source.caller(switches.applying(signature.switches, function))
        self._calls = 0
        self.run = self._run_carefully

    def __repr__(self) -> str:
        return f"<Kernel {self.operation.name}>"

    def arguments(self, tensors: Sequence[object], scalars: Sequence[object]) -> dict[str, Any]:
        """Every argument of the schema by name, with these objects for the placeholders."""
        return {name: _filled(value, tensors, scalars) for name, value in self._bound.items()}

    def _run_carefully(
        self, tensors: Sequence[Tensor], scalars: Sequence[int | float]
    ) -> Sequence[Tensor | None]:
        name = self.operation.name
        if tuple(map(type, scalars)) != self.scalar_kinds:
            raise OperationFailed(f"the scalars of {name} differ in type from its signature's")
        if self._check_values is not None:
            self._check_values(self.arguments(tensors, scalars))
        if self.needs_trial and tensors[0].is_cpu:
            self.stand_trial(torch.get_num_threads())
        if self._may_resize:
            self._rehearse(tensors, scalars)
        with contextlib.nullcontext() if self._fills else zeroed_allocations:
            returned = self._call(tensors, scalars)
        raw = flatten(returned)
        results = kernel_results.settle(name, raw, self.signature.results, tensors)
        if self.is_frozen:
            return results
        self._calls += 1
        if self._calls == CALLS_BEFORE_SPECIALISING:
            untouched = set(map(id, results)) <= set(map(id, raw))
            self._specialise(tensors, scalars, isinstance(returned, Tensor), untouched)
        return results

    def _specialise(
        self, tensors: Sequence[Tensor], scalars: Sequence[float], single: bool, untouched: bool
    ) -> None:
        # A call with a larger integer proves nothing about the usual ones.
        usual = not any(type(scalar) is int and scalar > INTEGER_MAX for scalar in scalars)
        if (
            usual
            and untouched
            and self.results is not None
            and self._is_steady
            and not self.checks_values
        ):
            function = self._source.fastest_function(tensors, scalars)
            if self._takes_rows():
                function = _take_rows
            elif self.operation.packet == "_safe_softmax" and self._is_contiguous():
                function = _safe_softmax
            function = switches.applying(self.signature.switches, function)
            function = function if self._fills else zeroed_allocations.around(function)
            self.run = self._source.runner(function, self.scalar_kinds, single, self._run_carefully)

    def _takes_rows(self) -> bool:
        """Whether this is `scans[rows]` on contiguous tensors, which starts every step."""
        if self.operation.name != "index.Tensor" or self._bound["indices"] != [Operand(1)]:
            return False
        rows = self.operands[1]
        return (rows.dtype, len(rows.shape)) == ("int64", 1) and self._is_contiguous()

    def _is_contiguous(self) -> bool:
        layouts = (*self.operands, *(self.results or ()))
        return all(layout == Layout.contiguous(layout.dtype, layout.shape) for layout in layouts)

    def stand_trial(self, threads: int) -> None:
        if threads not in self._refusals:
            self._refusals[threads] = kernel_trials.refusal(self.signature, threads)
        if refusal := self._refusals[threads]:
            raise OperationFailed(refusal)

    def _rehearse(self, tensors: Sequence[Tensor], scalars: Sequence[int | float]) -> None:
        """Shows, once and on copies, that the kernel leaves its operands' layouts alone."""
        stand_ins = list(tensors)
        for index in self.written:
            stand_ins[index] = kernel_results.copy_as(tensors[index], self.operands[index])
        with torch.random.fork_rng(devices=[], enabled=self.operation.random, device_type="cpu"):
            self._call(stand_ins, scalars)
        for index in self.written:
            before, after = self.operands[index], layout_of(stand_ins[index])
            if after != before or stand_ins[index].untyped_storage().nbytes() != before.span_bytes:
                raise OperationFailed(
                    f"{self.operation.name} would resize or restride an operand of {before}. "
                    "Use the form of the operation that returns a new tensor"
                )
        self._may_resize = self.is_frozen
