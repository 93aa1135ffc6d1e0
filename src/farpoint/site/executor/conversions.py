"""Calls that copy their whole operand, for a session that has no room for the copy.

PyTorch sums an int16 tensor by copying it to int64 first. A reduction gives the same bits on any
memory that reads as that copy does, so the copy is paged in. A cast of a dataset's field, such as
`scans.float()`, becomes a field of its own that is converted as it is read.
"""

import contextlib
import dataclasses
from collections.abc import Callable, Iterator, Sequence
from contextlib import AbstractContextManager
from typing import NamedTuple

import torch

from farpoint.site.executor.definitions import Runnable
from farpoint.site.executor.heap import NOTHING, Cell, Frame, Heap
from farpoint.site.executor.lending import RULE_ELEMENTS_MAX, lent_cell, running_as, stand_in
from farpoint.site.executor.opened_datasets import OpenedDatasets
from farpoint.site.executor.workspace import Results
from farpoint.site.kernels.kernels import Kernel
from farpoint.site.kernels.results import copy_as
from farpoint.site.store.conversion import ConvertedReader, MemoryReader
from farpoint.site.store.reader import StoredView
from farpoint.wire import instructions as ins
from farpoint.wire import tensors
from farpoint.wire.layout import Layout

_TO_RESULT_TYPE = ("sum", "nansum", "prod", "mean", "norm", "linalg_vector_norm", "any", "all")
_TO_CONTIGUOUS = ("max", "min", "aminmax", "argmax", "argmin")
_HALVES = ("float16", "bfloat16")


_Lending = tuple[Runnable, list[Cell]]


class _Copy(NamedTuple):
    layout: Layout
    through: str | None = None


class Conversions:
    def __init__(self, heap: Heap, datasets: OpenedDatasets) -> None:
        self._heap, self._datasets = heap, datasets

    def lend(
        self, frame: Frame, defined: Runnable, call: ins.Call, cells: list[Cell]
    ) -> AbstractContextManager[_Lending] | None:
        """The definition and operands with which a call that the quota refused can run, if any."""
        kernel = defined.kernel
        if not (kernel.results and _has_large_plain_operand(kernel)):
            return None
        (cell,), (result, *_) = cells, kernel.results
        if kernel.operation.packet == "_to_copy":
            # A chain of casts would be charged nothing, however long.
            is_field = not (
                cell.writable or isinstance(self._heap.on_disk.get(cell), ConvertedReader)
            )
            if is_field and result.is_dense and result.span_bytes > self._heap.quota_bytes:
                return self._cast(frame, defined, call, cell, result)
            return None
        has_asked = (
            defined.workspace and defined.workspace.least_bytes >= kernel.operands[0].elements
        )
        if has_asked and (copy := _copy_inside(kernel, result)):
            return self._reduction(defined, call, cell, copy)
        return None

    @contextlib.contextmanager
    def _cast(
        self, frame: Frame, defined: Runnable, call: ins.Call, cell: Cell, result: Layout
    ) -> Iterator[_Lending]:
        """The call only works out the label. Its result then gets the reader."""
        reader = ConvertedReader(self._source(defined.kernel, call, cell), result)
        running, lent = _lending(defined, cell, lambda *_: [NOTHING])
        running.kernel.result_bytes = 0
        yield running, lent
        (key,) = call.results
        self._heap.put_field(key, reader, frame[key].label, frame)

    @contextlib.contextmanager
    def _reduction(
        self, defined: Runnable, call: ins.Call, cell: Cell, copy: _Copy
    ) -> Iterator[_Lending]:
        reader = ConvertedReader(self._source(defined.kernel, call, cell), *copy)
        with contextlib.ExitStack() as stack:
            paged, check = self._datasets.page(StoredView(reader, copy.layout), 1, stack)

            def run(_: object, scalars: Sequence[int | float]) -> Results:
                try:
                    return _reduce(defined.kernel, paged, scalars)
                finally:
                    check()

            yield _lending(defined, cell, run)

    def _source(self, kernel: Kernel, call: ins.Call, cell: Cell) -> StoredView:
        view = self._datasets.view(cell, kernel.operands[0], call.offsets[0])
        if isinstance(view, StoredView):
            return view
        reader = MemoryReader(cell.tensor, cell.size_bytes)
        return StoredView(reader, kernel.operands[0], int(view.storage_offset()) * view.itemsize)


def _lending(defined: Runnable, cell: Cell, run: Callable[..., Results]) -> _Lending:
    running = dataclasses.replace(running_as(defined, run), workspace=None)
    return running, [lent_cell(cell, stand_in(defined.kernel.operands[0]))]


def _reduce(kernel: Kernel, copy: torch.Tensor, scalars: Sequence[int | float]) -> Results:
    arguments = kernel.arguments([copy], scalars)
    if kernel.operation.packet == "count_nonzero":
        returned = copy.sum(arguments["dim"])
    else:
        if arguments.get("dtype") in (torch.float16, torch.bfloat16):
            arguments["dtype"] = copy.dtype
        returned = kernel.operation.overload(arguments.pop("self"), **arguments)
    return list(map(copy_as, tensors.flatten(returned), kernel.results or ()))


def _copy_inside(kernel: Kernel, result: Layout) -> _Copy | None:
    packet, (operand,), dtype = kernel.operation.packet, kernel.operands, result.dtype
    if packet in _TO_CONTIGUOUS and result.elements == 1:
        return _Copy(Layout.contiguous(operand.dtype, operand.shape))
    if packet == "count_nonzero":
        return _Copy(_dense_like(operand, dtype), through="bool")
    if packet not in _TO_RESULT_TYPE:
        return None
    if "complex" in operand.dtype and "norm" in packet:
        dtype = "complex128"
    elif dtype in _HALVES:
        # These add in float32. A sum that rounds to its type first makes two copies.
        if packet != "mean" and (packet, dtype) != ("sum", operand.dtype):
            return None
        dtype = "float32"
    return _Copy(_dense_like(operand, dtype))


def _has_large_plain_operand(kernel: Kernel) -> bool:
    """An expanded one is left out, since nothing bounds the size of its copy."""
    if len(kernel.operands) != 1 or (operand := kernel.operands[0]).is_signed:
        return False
    return RULE_ELEMENTS_MAX < operand.elements <= operand.span_bytes // operand.item_bytes


def _dense_like(layout: Layout, dtype: str) -> Layout:
    """The order of its memory decides the order of a sum's additions."""
    shaped = torch.empty_strided(layout.shape, layout.stride, device="meta")
    return Layout(dtype, layout.shape, torch.empty_like(shaped).stride())
