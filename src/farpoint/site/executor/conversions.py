"""Calls that copy their whole operand, for a session that has no room for the copy.

PyTorch sums an int16 tensor by copying it to int64 first. A reduction gives the same bits on any
memory that reads as that copy does, so the copy is paged in. A cast or a gather of a dataset's
field, such as `scans.float()` or `scans[cohort]`, becomes a field of its own, made as it is read.
"""

import contextlib
import dataclasses
from collections.abc import Callable, Iterator, Sequence
from contextlib import AbstractContextManager
from typing import NamedTuple

import torch

from farpoint.site.executor.definitions import Runnable
from farpoint.site.executor.disk_reads import gather_of
from farpoint.site.executor.heap import NOTHING, Cell, Frame, Heap
from farpoint.site.executor.lending import RULE_ELEMENTS_MAX, lent_cell, running_as, stand_in
from farpoint.site.executor.opened_datasets import OpenedDatasets
from farpoint.site.executor.workspace import Results
from farpoint.site.kernels.kernels import Kernel
from farpoint.site.kernels.results import copy_as
from farpoint.site.store.derived import ConvertedReader, MemoryReader, RowsReader
from farpoint.site.store.reader import Reader, StoredView
from farpoint.wire import instructions as ins
from farpoint.wire import tensors
from farpoint.wire.layout import Layout

_TO_RESULT_TYPE = ("sum", "nansum", "prod", "mean", "norm", "linalg_vector_norm", "any", "all")
_TO_CONTIGUOUS = ("max", "min", "aminmax", "argmax", "argmin")
_DEPTH_MAX = 4
"""Of readers that read through each other, which are charged as one."""
_START_BYTES = 8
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
        kernel, workspace = defined.kernel, defined.workspace
        if not (kernel.results and cells and _is_large_and_plain(kernel.operands[0])):
            return None
        if kernel.result_bytes > self._heap.quota_bytes and not cells[0].writable:
            reader = self._derived(kernel, call, cells, kernel.results[0])
            return self._as_field(frame, defined, call, cells, reader) if reader else None
        has_asked = workspace and workspace.least_bytes >= kernel.operands[0].elements
        copy = has_asked and len(cells) == 1 and _copy_inside(kernel, kernel.results[0])
        if copy and _runs_alike(kernel.operands[0], copy.layout):
            return self._reduction(defined, call, cells, copy)
        return None

    def _derived(
        self, kernel: Kernel, call: ins.Call, cells: list[Cell], result: Layout
    ) -> Reader | None:
        """A reader of the call's result."""
        source = self._source(kernel, call, cells[0])
        if source.reader.depth >= _DEPTH_MAX or not result.is_dense or result.is_signed:
            return None
        if kernel.operation.packet == "_to_copy":
            return ConvertedReader(source, result) if _runs_alike(source.layout, result) else None
        gather = gather_of(kernel, call.scalars)
        if not (gather and gather.is_end_to_end) or self._heap.on_disk.keys() & cells[1:]:
            return None
        size_bytes = _START_BYTES * result.elements // gather.part.elements
        if size_bytes > self._heap.quota_bytes // 8:
            return None
        self._heap.make_room(size_bytes)
        indices = [cells[at].view(kernel.operands[at], call.offsets[at]) for at in gather.indices]
        starts = gather.stretches(source.reader, source.layout, source.offset, indices).starts
        return RowsReader(source.reader, starts, result)

    @contextlib.contextmanager
    def _as_field(
        self, frame: Frame, defined: Runnable, call: ins.Call, cells: list[Cell], reader: Reader
    ) -> Iterator[_Lending]:
        """The call only works out the label. Its result then gets the reader."""
        running, lent = _lending(defined, cells, lambda *_: [NOTHING])
        running.kernel.result_bytes = reader.held_bytes
        yield running, lent
        (key,) = call.results
        label = frame[key].label
        self._heap.read_through(self._heap.blank(frame, key, reader.held_bytes), reader, label)

    @contextlib.contextmanager
    def _reduction(
        self, defined: Runnable, call: ins.Call, cells: list[Cell], copy: _Copy
    ) -> Iterator[_Lending]:
        reader = ConvertedReader(self._source(defined.kernel, call, cells[0]), *copy)
        with contextlib.ExitStack() as stack:
            paged, check = self._datasets.page(StoredView(reader, copy.layout), 1, stack)

            def run(_: object, scalars: Sequence[int | float]) -> Results:
                try:
                    return _reduce(defined.kernel, paged, scalars)
                finally:
                    check()

            yield _lending(defined, cells, run)

    def _source(self, kernel: Kernel, call: ins.Call, cell: Cell) -> StoredView:
        view = self._datasets.view(cell, kernel.operands[0], call.offsets[0])
        if isinstance(view, StoredView):
            return view
        reader = MemoryReader(cell.tensor, cell.size_bytes)
        return StoredView(reader, kernel.operands[0], int(view.storage_offset()) * view.itemsize)


def _lending(defined: Runnable, cells: list[Cell], run: Callable[..., Results]) -> _Lending:
    running = dataclasses.replace(running_as(defined, run), workspace=None)
    return running, [lent_cell(cells[0], stand_in(defined.kernel.operands[0])), *cells[1:]]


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
    # The norm of complex numbers is real, so its type is not its copy's.
    if packet not in _TO_RESULT_TYPE or ("norm" in packet and "complex" in operand.dtype):
        return None
    if dtype in _HALVES:
        # These add in float32. A sum that rounds to its type first makes two copies.
        if packet != "mean" and (packet, dtype) != ("sum", operand.dtype):
            return None
        dtype = "float32"
    return _Copy(_dense_like(operand, dtype))


def _is_large_and_plain(layout: Layout) -> bool:
    """An expanded operand is left out, since nothing bounds the size of its copy."""
    most = layout.span_bytes // layout.item_bytes
    return RULE_ELEMENTS_MAX < layout.elements <= most and not layout.is_signed


def _runs_alike(source: Layout, copy: Layout) -> bool:
    """With another outermost axis, each piece of the copy would read all of the source."""
    if source.shape != copy.shape:
        return False
    axes = [axis for axis, size in enumerate(source.shape) if size > 1]
    return max(axes, key=source.stride.__getitem__) == max(axes, key=copy.stride.__getitem__)


def _dense_like(layout: Layout, dtype: str) -> Layout:
    """The order of its memory decides the order of a sum's additions."""
    shaped = torch.empty_strided(layout.shape, layout.stride, device="meta")
    return Layout(dtype, layout.shape, torch.empty_like(shaped).stride())
