"""Pairs a session's receives with the parcels from other sites, in whichever order they come.

A parcel that comes before its receive is charged to the site's memory. A session may have as many
as it has room for, and its credit's worth more, since credit lets any sender run that far ahead.
When its own objects grow into that room, the latest parcels give way. Those for which the site has
no room yet are its `Overflow`.

What is kept about a transfer, beside its value, is a note. Notes are weighed now and then, and a
session whose notes pass its quota by far is ended.
"""

import itertools
import sys
from collections import deque
from collections.abc import Callable

import msgspec
from msgspec.structs import replace

from farpoint import errors
from farpoint.site.executor.heap import Cell, Heap
from farpoint.site.executor.overflow import Overflow
from farpoint.site.executor.program import Intake
from farpoint.site.memory.reservations import RoomQueue
from farpoint.site.policy.labels import OPEN
from farpoint.wire import compression, tensors
from farpoint.wire.frames import NO_BYTES, Parcel
from farpoint.wire.instructions import Cancel
from farpoint.wire.limits import CREDIT_BYTES, MESSAGE_OVERHEAD_BYTES, OBJECTS_MAX
from farpoint.wire.replies import Failure

_SPARE_NOTES_BYTES = 2 * CREDIT_BYTES
"""Beyond the quota, so that a small one refuses nothing that a sender's credit allows."""
_WEIGHINGS = 8
"""Notes are weighed when new ones have taken one part in so many of their limit."""
_MARK_BYTES = 128

Report = Callable[[type[errors.FarpointError], str, None], Failure]
"""Tells the client of a failure, and gives it with its origin."""


class _Awaited(msgspec.Struct, gc=False):
    cell: Cell
    intake: Intake
    filled_bytes: int = 0


class Arrivals:
    def __init__(
        self, heap: Heap, site_name: str, queue: RoomQueue, overflow: Overflow, report: Report
    ) -> None:
        self._overflow = overflow
        self._report = report
        self._next_ticket = -1
        """Of the receive that is being given room."""
        self._handed_bytes = 0
        """Its parcels that the ledger has. They count towards that room, and not as early."""
        self._peak_bytes = 0
        self._heap = heap
        self._queue = queue
        heap.before_growth = self._give_way
        self._site_name = site_name
        self._early_bytes = self._reserved_bytes = 0
        """Apart from the objects' books, so that an early parcel fails no other operation."""
        self._last_ticket = -1
        self._awaited: dict[int, _Awaited] = {}
        """In the order of their tickets."""
        self._early: dict[int, list[Parcel]] = {}
        self._cancelled: dict[int, Failure] = {}
        self._lost_sources: dict[str, Failure] = {}
        self._felt_losses: dict[str, Failure] = {}
        self._marks: deque[tuple[int, int]] = deque()
        self._notes_bytes_max = heap.quota_bytes + _SPARE_NOTES_BYTES
        self._unweighed_bytes = 0

    def __len__(self) -> int:
        return self.pending + len(self._lost_sources)

    @property
    def pending(self) -> int:
        """Receives, parcels, cancellations and marks that wait for their counterparts."""
        return len(self._awaited) + len(self._early) + len(self._cancelled) + len(self._marks)

    @property
    def _overflow_bytes(self) -> int:
        return max(self._early_bytes - self._reserved_bytes, 0)

    def take_peak_bytes(self) -> int:
        """The most that early parcels have taken since the last call."""
        peak_bytes, self._peak_bytes = self._peak_bytes, self._early_bytes
        return peak_bytes

    def begin_receive(self, ticket: int) -> int:
        """Charge its early parcels to the heap, until `expect`. Gives their size."""
        if ticket != self._next_ticket:
            self._next_ticket = ticket
            self._hand_over_all()
        return self._handed_bytes

    def expect(self, cell: Cell, intake: Intake, ticket: int) -> None:
        """A cell that is poisoned already takes nothing, but its ticket is used up."""
        if ticket <= self._last_ticket or not intake.layout.is_dense:
            raise errors.ProtocolError("a receive needs a dense layout and a rising ticket")
        self._last_ticket = ticket
        parcels, failure = self._early.pop(ticket, []), self._cancelled.pop(ticket, None)
        self._early_bytes -= _size_of(parcels) - self._take_back()
        self._overflow.update(self._overflow_bytes)
        if cell.failure:
            return
        cell.ticket = ticket
        self._awaited[ticket] = _Awaited(cell, intake)
        self._note(_weight_of_receive(intake))
        parcels.reverse()
        while parcels:
            # Each is freed as it is copied, so that the value is never held twice.
            self.arrive(parcels.pop())
        failure = failure or self._lost_sources.get(intake.source)
        if failure and ticket in self._awaited:
            self._fail(ticket, failure)
        if ticket in self._awaited:
            self._overflow.release(intake.source, self._overflow_bytes)

    def arrive(self, parcel: Parcel) -> None:
        ticket = parcel.ticket
        if ticket > self._last_ticket:
            self._keep_early(parcel)
            self._note(_weight_of_header(parcel))
        elif (awaited := self._awaited.get(ticket)) is None:
            return
        elif parcel.failure:
            self._fail(ticket, parcel.failure)
            self._note(_weight_of_header(parcel))
        elif parcel.start == awaited.filled_bytes:
            # Any other piece is a repeat, or follows one whose loss will cancel the receive.
            self._fill(awaited, parcel)

    def cancel(self, cancel: Cancel) -> None:
        if len(self) > OBJECTS_MAX:
            raise errors.ProtocolError("too many transfers are cancelled ahead of the stream")
        self._note(_weight_of_failure(cancel.failure))
        if cancel.ticket is None:
            self._lost_sources[cancel.source] = cancel.failure
            for ticket, awaited in list(self._awaited.items()):
                if awaited.intake.source == cancel.source:
                    self._fail(ticket, cancel.failure)
        elif cancel.ticket > self._last_ticket:
            self._cancelled[cancel.ticket] = cancel.failure
        elif cancel.ticket in self._awaited:
            self._fail(cancel.ticket, cancel.failure)

    def tick(self, *, is_still: bool) -> None:
        """`is_still` is for a session that neither runs nor waits its turn for room."""
        if self._overflow_bytes:
            gives_up = self._overflow.gives_up(is_still=is_still)
            if self._reserve(self._early_bytes, is_last_chance=gives_up):
                self._hand_over_all()
            elif gives_up:
                self._refuse_latest(self._reserved_bytes, "the site's")
        self._give_back_room()
        self._overflow.update(self._overflow_bytes)

    def clear(self) -> None:
        for kept in (self._awaited, self._early, self._cancelled, self._lost_sources, self._marks):
            kept.clear()
        self._early_bytes = self._handed_bytes = 0
        self._give_back_room()

    def mark(self, request: int) -> None:
        self._marks.append((self._last_ticket, request))
        self._note(_MARK_BYTES)

    def take_felt_losses(self) -> list[Failure]:
        """Those that have cancelled a receive since the last call. The client cannot tell which."""
        felt, self._felt_losses = self._felt_losses, {}
        return list(felt.values())

    def has_marks(self) -> bool:
        return bool(self._marks)

    def completed_marks(self) -> list[int]:
        """The requests whose earlier receives are all over."""
        completed = []
        while self._marks and next(iter(self._awaited), float("inf")) > self._marks[0][0]:
            completed.append(self._marks.popleft()[1])
        return completed

    def _note(self, size_bytes: int) -> None:
        self._unweighed_bytes += size_bytes
        if self._unweighed_bytes * _WEIGHINGS < self._notes_bytes_max:
            return
        self._unweighed_bytes = 0
        failures = itertools.chain(self._cancelled.values(), self._lost_sources.values())
        notes_bytes = (
            sum(_weight_of_receive(each.intake) for each in self._awaited.values())
            + sum(map(_weight_of_header, itertools.chain(*self._early.values())))
            + sum(map(_weight_of_failure, failures))
            + _MARK_BYTES * len(self._marks)
        )
        # The errors of failed receives are charged to their cells, and cannot be refused there.
        if notes_bytes + max(-self._heap.quota_left_bytes, 0) > self._notes_bytes_max:
            raise errors.QuotaExceeded("its unfinished and failed transfers pass its memory quota")

    def _fill(self, awaited: _Awaited, parcel: Parcel) -> None:
        cell, intake, data = awaited.cell, awaited.intake, parcel.data
        layout = intake.layout
        self._overflow.note_progress()
        if parcel.planes:
            try:
                data = compression.decompress(data, parcel.planes)
            except errors.ProtocolError as error:
                self._fail(parcel.ticket, Failure.of(errors.OperationFailed, str(error)))
                return
        end = awaited.filled_bytes = parcel.start + len(data)
        is_expected = parcel.source == intake.source and parcel.layout == intake.description
        if not is_expected or end > layout.span_bytes:
            message = "a transfer does not match its receive"
            self._fail(parcel.ticket, Failure.of(errors.OperationFailed, message))
            return
        is_whole = end == layout.span_bytes
        if is_whole:
            del self._awaited[parcel.ticket]
        # The cell loses its ticket if it is freed or given another value first.
        if cell.ticket == parcel.ticket:
            if parcel.start == 0:
                cell.tensor = tensors.allocate(layout)
            tensors.memory(cell.tensor)[parcel.start : end] = data
            if is_whole:
                cell.layout, cell.label, cell.size_bytes, cell.ticket = layout, OPEN, end, None

    def _fail(self, ticket: int, failure: Failure) -> None:
        awaited = self._awaited.pop(ticket)
        cell, source = awaited.cell, awaited.intake.source
        if failure.origin and failure is self._lost_sources.get(source):
            self._felt_losses[source] = failure
        # One with no origin arose on the way, so the sender has not reported it.
        if not failure.origin:
            failure = self._report(type(failure.error()), failure.message, None)
        if cell.ticket == ticket:
            self._heap.put_failure({ticket: cell}, ticket, failure)

    def _keep_early(self, parcel: Parcel) -> None:
        kept = self._early.get(parcel.ticket, [])
        if kept and (kept[-1].failure or kept[-1].start >= parcel.start):
            return
        if len(self._early) >= OBJECTS_MAX:
            raise errors.ProtocolError("too many tensors were sent ahead of their receives")
        size_bytes = len(parcel.data)
        room_bytes = max(self._heap.quota_left_bytes, -self._handed_bytes) + CREDIT_BYTES
        if (early_bytes := self._early_bytes + size_bytes) > room_bytes:
            self._refuse(parcel, "the session's")
            return
        had_overflow = bool(self._overflow_bytes)
        has_room = not size_bytes or self._reserve(early_bytes)
        if not (has_room or self._overflow.admits(early_bytes - self._reserved_bytes)):
            has_room = self._reserve(early_bytes, is_last_chance=True)
            if not has_room:
                self._refuse(parcel, "the site's")
                return
        # A copy, so that it keeps no larger buffer alive than it is charged for.
        data = memoryview(bytes(parcel.data))
        self._early.setdefault(parcel.ticket, kept).append(replace(parcel, data=data))
        self._early_bytes = early_bytes
        self._peak_bytes = max(self._peak_bytes, early_bytes)
        if not has_room:
            self._hold(parcel.source)
        elif had_overflow:
            self._hand_over_all()
        elif parcel.ticket == self._next_ticket:
            self._hand_over(size_bytes)

    def _hold(self, source: str) -> None:
        """Unless it owes a value that has its room, without which the session may not go on."""
        owing = (each.intake.source for each in self._awaited.values())
        if not self._overflow.holds(source) and source not in owing:
            self._overflow.hold(source, self._overflow_bytes)

    def _hand_over_all(self) -> None:
        """As far as the ledger has them."""
        size_bytes = _size_of(self._early.get(self._next_ticket, [])) - self._handed_bytes
        self._hand_over(min(size_bytes, self._reserved_bytes))

    def _hand_over(self, size_bytes: int) -> None:
        self._early_bytes -= size_bytes
        self._reserved_bytes -= size_bytes
        self._handed_bytes += size_bytes
        self._heap.other_bytes += size_bytes
        self._heap.reservation.absorb(size_bytes)

    def _take_back(self) -> int:
        size_bytes, self._handed_bytes = self._handed_bytes, 0
        self._heap.other_bytes -= size_bytes
        return size_bytes

    def _give_back_room(self) -> None:
        spare_bytes = max(self._reserved_bytes - self._early_bytes, 0)
        self._queue.change(-spare_bytes)
        self._reserved_bytes -= spare_bytes

    def _reserve(self, size_bytes: int, *, is_last_chance: bool = False) -> bool:
        """Parcels that can wait leave room for neighbours' small steps."""
        if size_bytes <= self._reserved_bytes:
            return True
        spare_bytes = 0 if is_last_chance else self._queue.small_bytes
        for wanted_bytes in (size_bytes + self._queue.step_bytes, size_bytes):
            if self._queue.take_at_once(wanted_bytes - self._reserved_bytes, spare_bytes):
                self._reserved_bytes = wanted_bytes
                return True
        return False

    def _give_way(self, quota_left_bytes: int) -> None:
        if self._early_bytes > (most_bytes := quota_left_bytes + CREDIT_BYTES):
            self._refuse_latest(most_bytes, "the session's")
            self._give_back_room()

    def _refuse_latest(self, most_bytes: int, whose: str) -> None:
        for ticket in sorted(self._early, reverse=True):
            if self._early_bytes <= most_bytes:
                break
            if ticket != self._next_ticket and _size_of(self._early[ticket]):
                self._refuse(self._early[ticket][0], whose)

    def _refuse(self, parcel: Parcel, whose: str) -> None:
        if parcel.ticket == self._next_ticket:
            self._early_bytes += self._take_back()
        self._early_bytes -= _size_of(self._early.get(parcel.ticket, []))
        failure = Failure.of(
            errors.QuotaExceeded,
            f"tensors sent ahead of their use would pass {whose} memory quota at "
            f"{self._site_name}: drop pointers, or use smaller tensors",
        )
        self._early[parcel.ticket] = [replace(parcel, data=NO_BYTES, failure=failure)]


def _weight_of_receive(intake: Intake) -> int:
    return MESSAGE_OVERHEAD_BYTES + sys.getsizeof(intake.source) + len(intake.description)


def _weight_of_header(parcel: Parcel) -> int:
    size_bytes = MESSAGE_OVERHEAD_BYTES + sys.getsizeof(parcel.source) + len(parcel.layout)
    return size_bytes + (_weight_of_failure(parcel.failure) if parcel.failure else 0)


def _weight_of_failure(failure: Failure) -> int:
    texts = (failure.kind, failure.message, failure.origin, *failure.other_kinds)
    return MESSAGE_OVERHEAD_BYTES + sum(map(sys.getsizeof, texts))


def _size_of(parcels: list[Parcel]) -> int:
    return sum(len(parcel.data) for parcel in parcels)
