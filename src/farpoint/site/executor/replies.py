"""What a session has for the door: replies, parcels and its books."""

from collections.abc import Callable, Iterator

import msgspec

from farpoint.site import orders
from farpoint.site.executor.host import Host
from farpoint.wire import compression, frames
from farpoint.wire.layout import Layout
from farpoint.wire.limits import CREDIT_BYTES, MESSAGE_OVERHEAD_BYTES, VALUE_PIECE_BYTES
from farpoint.wire.replies import Answer, Credit, Done, Failure, Piece, Reply

_PROGRESS_S = 0.05
"""How often a busy session with nothing else to say reports its position."""
_PEAK_S = 15.0
"""The most that a session has held counts against its spare room for one to two such periods."""
_decode_layout: frames.Decoder[Layout] = frames.Decoder(Layout)


class Replies:
    def __init__(self, host: Host, begin: orders.Begin) -> None:
        self.undrained_bytes = 0
        """Handed to the door, and not known to have left it."""
        self.credit_bytes = self._told_credit_bytes = 0
        """The session's part of its researcher's, once the door has named it."""
        self.compresses_until = float("-inf")
        self._host = host
        self._stream, self._researcher = begin.stream, begin.researcher
        self._pending: list[msgspec.Raw] = []
        self._pending_bytes = 0
        self._books = (0, 0, 0, 0)
        self._reported_at = self._period_began_at = 0.0
        self._peaks_bytes = [0, 0]

    def add(self, reply: Reply) -> None:
        """Encodes it now, so that a fetched value is that of its place in the order."""
        self._pending.append(frames.raw(reply))
        self._pending_bytes += len(self._pending[-1])

    def value(self, request: int, data: memoryview) -> Iterator[Callable[[], bool]]:
        """Answer a fetch. The stream waits meanwhile, so nothing can change the bytes."""
        while len(data) > VALUE_PIECE_BYTES:
            self.add(Piece(request, data[:VALUE_PIECE_BYTES]))
            data = data[VALUE_PIECE_BYTES:]
            yield self._has_room
        self.add(Answer(request, data=[data]))

    def transfer(
        self,
        destinations: list[orders.Destination],
        description: bytes,
        value: memoryview | Failure,
    ) -> Iterator[Callable[[], bool]]:
        """The door gets each piece once, however many sites it goes to."""
        data, failure = (frames.NO_BYTES, value) if isinstance(value, Failure) else (value, None)
        first, stream = destinations[0], self._stream
        parcel = frames.Parcel(
            self._researcher,
            first.stream,
            stream,
            first.ticket,
            description,
            failure,
            0,
            0,
            frames.NO_BYTES,
        )
        transfer = orders.Transfer(stream, destinations, frames.NO_BYTES)
        for start in range(0, len(data) or 1, VALUE_PIECE_BYTES):
            if start:
                yield self._has_room
            parcel.start, piece = start, data[start : start + VALUE_PIECE_BYTES]
            parcel.planes = 0
            if self._host.now() < self.compresses_until:
                planes = _decode_layout(description).item_bytes
                if compressed := compression.compress(piece, planes):
                    parcel.planes, piece = planes, memoryview(compressed)
            lead = frames.lead(parcel, len(piece))
            size_bytes = len(lead) + len(piece) + MESSAGE_OVERHEAD_BYTES
            self.undrained_bytes += size_bytes * len(destinations)
            self._host.report(transfer, lead, piece)

    def room(self) -> Iterator[Callable[[], bool]]:
        """Waits while the door holds too much that it could not yet deliver."""
        while not self._has_room():
            yield self._has_room

    def flush(
        self, consumed_bytes: int, position: int, objects: int, size_bytes: int, *, force: bool
    ) -> None:
        books, now = (consumed_bytes, position, objects, size_bytes), self._host.now()
        spare_bytes = self._spare_bytes(size_bytes, now)
        is_due = force or now - self._reported_at >= _PROGRESS_S
        if self.credit_bytes != self._told_credit_bytes:
            self._told_credit_bytes = self.credit_bytes
            self.add(Credit(self._told_credit_bytes))
        if not self._pending and not (is_due and books != self._books):
            return
        if position != self._books[1]:
            # First, so that a client that has its answer also has its credit.
            self._pending.insert(0, frames.raw(Done(position, spare_bytes)))
        replies = memoryview(frames.encode(self._pending)) if self._pending else None
        self._pending, self._pending_bytes = [], 0
        self._books, self._reported_at = books, now
        self.undrained_bytes += len(replies) + MESSAGE_OVERHEAD_BYTES if replies else 0
        self._host.report(orders.Output(self._stream, replies, *books))

    def _spare_bytes(self, size_bytes: int, now: float) -> int:
        peaks = self._peaks_bytes
        if now - self._period_began_at >= _PEAK_S:
            peaks[:], self._period_began_at = (peaks[1], 0), now
        peaks[1] = max(peaks[1], size_bytes)
        return max(self._host.config.session_memory_bytes - max(peaks), 0)

    def _has_room(self) -> bool:
        credit_bytes = min(self.credit_bytes or CREDIT_BYTES, CREDIT_BYTES)
        return self.undrained_bytes + self._pending_bytes <= credit_bytes
