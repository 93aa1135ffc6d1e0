"""Pairs a session's receives with the parcels from other sites, in whichever order they come."""

from collections import deque
from typing import NamedTuple

from msgspec.structs import replace

from farpoint import errors
from farpoint.site.heap import Cell, Heap
from farpoint.site.labels import UPLOADED
from farpoint.wire import tensors
from farpoint.wire.frames import Parcel
from farpoint.wire.instructions import Cancel
from farpoint.wire.layout import Layout
from farpoint.wire.limits import MESSAGE_BYTES_MAX, OBJECTS_MAX
from farpoint.wire.replies import Failure


class _Awaited(NamedTuple):
    cell: Cell
    layout: Layout
    source: str


class Arrivals:
    def __init__(self, heap: Heap) -> None:
        self._heap = heap
        self._last_ticket = -1
        self._awaited: dict[int, _Awaited] = {}
        """In the order of their tickets."""
        self._early: dict[int, Parcel] = {}
        self._early_bytes = 0
        self._cancelled: dict[int, Failure] = {}
        self._lost_sources: dict[str, Failure] = {}
        self._marks: deque[tuple[int, int]] = deque()

    def __len__(self) -> int:
        return self.pending + len(self._lost_sources)

    @property
    def pending(self) -> int:
        """Receives, parcels, cancellations and marks that wait for their counterparts."""
        return len(self._awaited) + len(self._early) + len(self._cancelled) + len(self._marks)

    def expect(self, cell: Cell, layout: Layout, source: str, ticket: int) -> None:
        """A cell that is poisoned already takes nothing, but its ticket is used up."""
        if ticket <= self._last_ticket or not layout.is_dense:
            raise errors.ProtocolError("a receive needs a dense layout and a rising ticket")
        self._last_ticket = ticket
        parcel, failure = self._early.pop(ticket, None), self._cancelled.pop(ticket, None)
        self._early_bytes -= len(parcel.data or b"") if parcel else 0
        if cell.failure:
            return
        cell.ticket = ticket
        self._awaited[ticket] = _Awaited(cell, layout, source)
        if parcel:
            self.arrive(parcel)
        elif failure := failure or self._lost_sources.get(source):
            self._fail(ticket, failure)

    def arrive(self, parcel: Parcel) -> None:
        ticket = parcel.ticket
        if ticket > self._last_ticket:
            self._keep_early(parcel)
        elif (awaited := self._awaited.get(ticket)) is None:
            return
        elif parcel.failure:
            self._fail(ticket, parcel.failure)
        elif parcel.data is None or (parcel.source, parcel.layout, len(parcel.data)) != (
            awaited.source,
            awaited.layout,
            awaited.layout.span_bytes,
        ):
            message = "a transfer does not match its receive"
            self._fail(ticket, Failure.of(errors.OperationFailed, message))
        else:
            cell, layout, _ = self._awaited.pop(ticket)
            # The cell loses its ticket if it is freed or given another value first.
            if cell.ticket == ticket:
                cell.tensor, cell.layout = tensors.from_bytes(layout, parcel.data), layout
                cell.label, cell.size_bytes, cell.ticket = UPLOADED, layout.span_bytes, None

    def cancel(self, cancel: Cancel) -> None:
        if len(self) > OBJECTS_MAX:
            raise errors.ProtocolError("too many transfers are cancelled ahead of the stream")
        if cancel.ticket is None:
            self._lost_sources[cancel.source] = cancel.failure
            for ticket in [t for t, item in self._awaited.items() if item.source == cancel.source]:
                self._fail(ticket, cancel.failure)
        elif cancel.ticket > self._last_ticket:
            self._cancelled[cancel.ticket] = cancel.failure
        elif cancel.ticket in self._awaited:
            self._fail(cancel.ticket, cancel.failure)

    def mark(self, request: int) -> None:
        self._marks.append((self._last_ticket, request))

    def has_marks(self) -> bool:
        return bool(self._marks)

    def completed_marks(self) -> list[int]:
        """The requests whose earlier receives are all over."""
        completed = []
        while self._marks and next(iter(self._awaited), float("inf")) > self._marks[0][0]:
            completed.append(self._marks.popleft()[1])
        return completed

    def _fail(self, ticket: int, failure: Failure) -> None:
        cell = self._awaited.pop(ticket).cell
        if cell.ticket == ticket:
            self._heap.poison(cell, failure)

    def _keep_early(self, parcel: Parcel) -> None:
        if parcel.ticket in self._early:
            return
        if len(self._early) >= OBJECTS_MAX:
            raise errors.ProtocolError("too many tensors were sent ahead of their receives")
        if self._early_bytes + len(parcel.data or b"") > MESSAGE_BYTES_MAX:
            message = "too many bytes were sent ahead of their receives"
            parcel = replace(parcel, data=None, failure=Failure.of(errors.QuotaExceeded, message))
        self._early[parcel.ticket] = parcel
        self._early_bytes += len(parcel.data or b"")
