"""The fields that a session has opened, and how their checked bytes reach its kernels.

A field starts on disk, and its cell has no tensor. A call gets what it needs of it in one of four
ways. Only the last waits for the disk inside a turn.

1. The field enters the site's cache, and from then on its cell is like any other.
2. A gather's rows are read straight into its result.
3. The span of a view is read into the session's memory.
4. A view that is too large for that is paged in while the kernel runs.
"""

import contextlib
import dataclasses
import functools
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import Future
from typing import Any

import torch

from farpoint import errors
from farpoint.site.executor.bands import Bands, bands_of
from farpoint.site.executor.definitions import Runnable
from farpoint.site.executor.disk_reads import Gather, Read, Stretches, gather_of
from farpoint.site.executor.heap import Cell, Heap, fits
from farpoint.site.executor.host import Host
from farpoint.site.executor.lending import RULE_ELEMENTS_MAX, lent_cell, running_as, stand_in
from farpoint.site.executor.workspace import Results
from farpoint.site.kernels.kernels import Kernel
from farpoint.site.kernels.results import ALIGNMENT_BYTES
from farpoint.site.store.reader import (
    PAGING_BYTES_MIN,
    FieldReader,
    Group,
    Reader,
    StoredView,
    can_page,
)
from farpoint.wire import instructions as ins
from farpoint.wire import tensors
from farpoint.wire.layout import Layout
from farpoint.wire.limits import MIB

_SPAN_BYTES_MAX = 512 * MIB
_AHEAD_BYTES_MAX = 256 * MIB
_AHEAD_READS_MAX = 12
_ADMITTED_SHARE = 0.5
"""A large field enters the cache once reading it piecemeal has cost this share of its size."""
_RETRY_S = 1.0


class Reading(BaseException):
    """The disk is at work. Nothing was changed, so the instruction is tried again once it is done.

    It is no failure, so it passes the handlers that turn an `Exception` into poison.
    """

    def __init__(self, is_done: Callable[[], bool]) -> None:
        self.is_done = is_done


@dataclasses.dataclass
class _Admission:
    """A group's way into the cache."""

    group: Group
    spent_bytes: int = 0
    retry_at: float | None = None
    loading: Future[dict[FieldReader, torch.Tensor]] | None = None


class OpenedDatasets:
    def __init__(self, host: Host, heap: Heap) -> None:
        self.on_read: Callable[[], None] = lambda: None
        """Called when a call has needed part of a large field, as the next ones then may."""
        self._host, self._heap = host, heap
        self._admissions: dict[Reader, _Admission] = {}
        self._current: dict[Stretches, Read] = {}
        """For the instruction that is running. The session's quota pays for these."""
        self._charged_bytes = 0
        self._ahead: dict[Stretches, tuple[Read, int]] = {}
        """With the position of the instruction that should need each. The site pays for these."""
        self._ahead_bytes = 0
        self._copy: tuple[StoredView, Future[torch.Tensor]] | None = None
        self._span_bytes_max = min(_SPAN_BYTES_MAX, heap.quota_bytes // 8)

    def add(self, groups: dict[Reader, Group]) -> None:
        admissions = {group: _Admission(group) for group in groups.values()}
        self._admissions.update({reader: admissions[group] for reader, group in groups.items()})

    def tick(self, *, is_idle: bool) -> None:
        """Let go of what nothing can read any more."""
        on_disk = self._heap.on_disk
        for cell in [cell for cell in on_disk if cell.layout is None]:
            del on_disk[cell]
        if self._admissions:
            kept = self._admissions.keys() & on_disk.values()
            self._admissions = {each: self._admissions[each] for each in kept}
        if is_idle:
            self.finish()

    def view(self, cell: Cell, layout: Layout, offset: object) -> torch.Tensor | StoredView:
        """For a request that reads it on a disk thread."""
        if (reader := self._heap.on_disk.get(cell)) is None:
            return cell.view(layout, offset)
        return StoredView(reader, layout, _checked(cell, layout, offset))

    def value(self, cell: Cell, layout: Layout, offset: object) -> tuple[torch.Tensor, Layout]:
        """A view's value in memory, with the layout that it has there. Call `finish` afterwards."""
        if cell in self._heap.on_disk and self._copy is None:
            self._admit(cell, layout.span_bytes)
        if isinstance(view := self.view(cell, layout, offset), torch.Tensor):
            return view, layout
        packed = tensors.packed(layout)
        if self._copy is None or self._copy[0] != view:
            self.finish()
            self._charge(packed.span_bytes)
            self._copy = view, self._host.offload(functools.partial(view.copy, packed))
        if not (future := self._copy[1]).done():
            raise Reading(future.done)
        if error := future.exception():
            raise type(error)(*error.args)
        return future.result(), packed

    @contextlib.contextmanager
    def lend(
        self, defined: Runnable, call: ins.Call, cells: list[Cell]
    ) -> Iterator[tuple[Runnable, list[Cell]]]:
        """The definition and operands with which to run a call that has operands on disk."""
        kernel, on_disk = defined.kernel, self._heap.on_disk
        if not len(cells) == len(call.offsets) == len(kernel.operands):
            raise errors.OperationFailed("the call does not match its signature")
        for cell in (cells[at] for at in kernel.written):
            if cell in on_disk and on_disk[cell].depth:
                raise self._heap.over_quota(f"a copy of {cell.size_bytes} bytes to write to")
            if not cell.writable:
                raise errors.AccessDenied("a dataset is read-only: clone the tensor first")
        gather = self._gather_in(kernel, call.scalars)
        for at, cell in enumerate(cells):
            if cell in on_disk:
                _checked(cell, kernel.operands[at], call.offsets[at])
                size_bytes = kernel.operands[at].span_bytes
                self._admit(cell, gather.size_bytes if gather and at == 0 else size_bytes)
        places = [at for at, cell in enumerate(cells) if cell in on_disk]
        try:
            with contextlib.ExitStack() as stack:
                if gather and places == [0]:
                    yield self._lend_rows(defined, gather, call, cells)
                else:
                    yield self._lend_views(defined, call, cells, places, stack)
        except Exception:
            self.finish()
            raise
        self.finish()

    def finish(self) -> None:
        """The running instruction needs its bytes no more."""
        self._current, self._copy = {}, None
        self._discharge()

    @property
    def may_read_ahead(self) -> bool:
        most_bytes = min(_AHEAD_BYTES_MAX, self._heap.quota_bytes // 4)
        return len(self._ahead) < _AHEAD_READS_MAX and self._ahead_bytes < most_bytes // 2

    def read_ahead(
        self,
        kernel: Kernel,
        call: ins.Call,
        cells: Sequence[Cell | None],
        position: int,
    ) -> None:
        """Start on what a later call will need if its operands are then as they are here."""
        gather, offsets = self._gather_in(kernel, call.scalars), call.offsets
        for at, cell in enumerate(cells):
            reader = self._heap.on_disk.get(cell) if cell else None
            if not cell or not reader or self._is_small(reader):
                continue
            layout = kernel.operands[at]
            if gather and at == 0:
                if not all(cells):
                    continue
                stretches = self._rows_of(reader, gather, kernel, offsets, cells)
            elif 0 < layout.span_bytes <= self._span_bytes_max:
                stretches = Stretches.under(reader, layout, _checked(cell, layout, offsets[at]))
            else:
                continue
            size_bytes, room = stretches.size_bytes, self._host.room
            is_new = stretches not in self._ahead and stretches not in self._current
            is_small = size_bytes <= self._span_bytes_max
            if is_new and is_small and room.change(size_bytes, 0, room.ledger.limit_bytes // 4):
                try:
                    self._ahead[stretches] = Read(stretches, self._host.offload), position
                except BaseException:
                    room.change(-size_bytes)
                    raise
                self._ahead_bytes += size_bytes

    def forget_before(self, position: int | None) -> None:
        """Drop what was read ahead for earlier instructions, or for any, and was not needed."""
        for stretches, (_, needed_at) in list(self._ahead.items()):
            if position is None or needed_at < position:
                self._take_ahead(stretches)

    def clear(self) -> None:
        self.finish()
        self._admissions, self.on_read = {}, lambda: None

    def _is_small(self, reader: Reader) -> bool:
        return reader in self._admissions and self._admissions[reader].group.is_small

    def _gather_in(self, kernel: Kernel, scalars: Sequence[object]) -> Gather | None:
        """Not one that would read far more than it keeps, as from a transposed field."""
        gather = gather_of(kernel, scalars)
        if gather and gather.size_bytes > max(self._span_bytes_max, gather.result.span_bytes):
            return None
        return gather

    def _rows_of(
        self,
        reader: Reader,
        gather: Gather,
        kernel: Kernel,
        offsets: Sequence[Any],
        cells: Sequence[Any],
    ) -> Stretches:
        layouts = kernel.operands
        indices = [cells[at].view(layouts[at], offsets[at]) for at in gather.indices]
        offset = _checked(cells[0], layouts[0], offsets[0])
        return gather.stretches(reader, layouts[0], offset, indices)

    def _lend_rows(
        self, defined: Runnable, gather: Gather, call: ins.Call, cells: list[Cell]
    ) -> tuple[Runnable, list[Cell]]:
        reader = self._heap.on_disk[cells[0]]
        (buffer,) = self._read([self._rows_of(reader, gather, defined.kernel, call.offsets, cells)])
        # The buffer becomes the result, which the interpreter charges for.
        self._discharge()
        running = running_as(defined, lambda *_: [gather.result_from(buffer)])
        base = lent_cell(cells[0], stand_in(defined.kernel.operands[0]))
        return dataclasses.replace(running, workspace=None), [base, *cells[1:]]

    def _lend_views(
        self,
        defined: Runnable,
        call: ins.Call,
        cells: list[Cell],
        places: list[int],
        stack: contextlib.ExitStack,
    ) -> tuple[Runnable, list[Cell]]:
        kernel, lent = defined.kernel, list(cells)
        views: Any = {
            at: self.view(cells[at], kernel.operands[at], call.offsets[at]) for at in places
        }
        spans = {
            at: Stretches.under(view.reader, view.layout, view.offset)
            for at, view in views.items()
            if view.layout.elements and not self._is_paged(view)
        }
        for at, buffer in zip(spans, self._read(list(spans.values())), strict=True):
            view = views.pop(at)
            lent[at] = lent_cell(
                cells[at], tensors.view(buffer, view.layout, view.offset % ALIGNMENT_BYTES)
            )
        paged: dict[int, torch.Tensor] = {}
        checks: list[Callable[[], None]] = []
        for at, view in views.items():
            layout = view.layout
            if not layout.elements:
                lent[at] = lent_cell(cells[at], tensors.view(tensors.allocate(layout), layout))
                continue
            paged[at], check = self.page(view, len(views), stack)
            checks.append(check)
            # A rule reads with Python's lock held, so it must never get paged memory.
            is_read = layout.elements <= RULE_ELEMENTS_MAX or defined.rule.may_read(
                at, cells[at].label
            )
            lent[at] = lent_cell(cells[at], paged[at].clone() if is_read else stand_in(layout))
            check()
        if bands := self._bands(kernel, call.scalars) if paged else None:
            buffer = torch.empty(bands.size_bytes, dtype=torch.uint8, device="cpu")

        def run(operands: Sequence[torch.Tensor], scalars: Sequence[int | float]) -> Results:
            try:
                if bands:
                    return bands.run(paged[0], buffer, scalars)
                return kernel.run(
                    [paged.get(at, each) for at, each in enumerate(operands)], scalars
                )
            finally:
                for check in checks:
                    check()

        return running_as(defined, run) if paged else defined, lent

    def page(
        self, view: StoredView, count: int, stack: contextlib.ExitStack
    ) -> tuple[torch.Tensor, Callable[[], None]]:
        """One of `count` paged operands of a call, and what raises if it could not be read."""
        pager, tensor = view.pager(self._paging_budget(view, count, stack))
        stack.callback(pager.close)
        return tensor, pager.check

    def _bands(self, kernel: Kernel, scalars: Sequence[object]) -> Bands | None:
        """They are charged as the paging is. Without room for them, paging alone may do."""
        if bands := bands_of(kernel, scalars, self._heap.quota_left_bytes // 2):
            try:
                self._heap.make_room(bands.size_bytes, is_optional=True)
            except errors.QuotaExceeded:
                return None
            self._charge(bands.size_bytes)
        return bands

    def _is_paged(self, view: StoredView) -> bool:
        """Where paging is refused, a span that fits is read. For any other, `page` says why not."""
        most_bytes = self._span_bytes_max
        if not can_page():
            most_bytes = max(most_bytes, self._heap.quota_left_bytes + self._charged_bytes)
        return view.layout.span_bytes > most_bytes

    def _paging_budget(self, view: StoredView, count: int, stack: contextlib.ExitStack) -> int:
        heap = self._heap
        budget_bytes = min(heap.quota_left_bytes // (2 * count), view.paging_bytes)
        while budget_bytes > PAGING_BYTES_MIN:
            with contextlib.suppress(errors.QuotaExceeded):
                heap.make_room(budget_bytes, is_optional=True)
                break
            budget_bytes //= 2
        budget_bytes = max(budget_bytes, PAGING_BYTES_MIN)
        self._charge(budget_bytes)
        stack.callback(self._discharge)
        return budget_bytes

    def _read(self, wanted: Sequence[Stretches]) -> list[torch.Tensor]:
        if wanted and self._current.keys() != set(wanted):
            self.finish()
            self._charge(sum(each.size_bytes for each in set(wanted)))
            for each in dict.fromkeys(wanted):
                self._current[each] = self._take_ahead(each) or Read(each, self._host.offload)
                if admission := self._admissions.get(each.reader):
                    admission.spent_bytes += each.cost_bytes
            if not all(self._is_small(each.reader) for each in wanted):
                self.on_read()
        for each in wanted:
            if not self._current[each].is_done():
                raise Reading(self._current[each].is_done)
        return [self._current[each].result() for each in wanted]

    def _take_ahead(self, stretches: Stretches) -> Read | None:
        if stretches not in self._ahead:
            return None
        self._ahead_bytes -= stretches.size_bytes
        self._host.room.change(-stretches.size_bytes)
        return self._ahead.pop(stretches)[0]

    def _charge(self, size_bytes: int) -> None:
        self._heap.make_room(size_bytes)
        self._heap.other_bytes += size_bytes
        self._charged_bytes += size_bytes

    def _discharge(self) -> None:
        self._heap.other_bytes -= self._charged_bytes
        self._charged_bytes = 0

    def _admit(self, cell: Cell, size_bytes: int) -> None:
        """Move a field into the cache when that pays. A call that needs much of it waits."""
        admission, now = self._admissions.get(self._heap.on_disk[cell]), self._host.now()
        if not admission or not (group := admission.group).fits:
            return
        worth_bytes = _ADMITTED_SHARE * group.size_bytes
        should_wait = group.is_small or size_bytes >= worth_bytes
        while True:
            if admission.loading is None:
                is_worth = should_wait or admission.spent_bytes >= worth_bytes
                # At its first use, another session may have it there already.
                if admission.retry_at is not None and not (is_worth and now >= admission.retry_at):
                    return
                admission.retry_at = float("inf") if is_worth else now
                admission.spent_bytes = 0
                load = functools.partial(group.load, may_read=is_worth)
                admission.loading = self._host.offload(load)
            if not admission.loading.done():
                if should_wait:
                    raise Reading(admission.loading.done)
                return
            loaded, admission.loading = admission.loading.result(), None
            if loaded:
                self._heap.move_from_disk(loaded)
                return
            if admission.retry_at == float("inf"):
                admission.retry_at = now + _RETRY_S
                return


def _checked(cell: Cell, layout: Layout, offset: object) -> int:
    if type(offset) is not int or not fits(layout, offset, cell.size_bytes):
        raise errors.OperationFailed("a view lies outside its storage")
    return offset if layout.elements else 0
