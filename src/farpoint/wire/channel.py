"""Messages delivered once and in order, across any number of connections.

Messages travel as numbered chunks, kept until acknowledged. The chunks of different flows may be
interleaved.
"""

from collections import deque
from collections.abc import Callable

from farpoint.errors import ProtocolError
from farpoint.wire.frames import NO_BYTES, Ack, Chunk, framed, framed_lead
from farpoint.wire.limits import MIB
from farpoint.wire.network import Connection
from farpoint.wire.window import ACKS_A_WINDOW, Window

_PART_BYTES_MIN = 256
"""What a short chunk counts for against a message's limit."""
_PINNED_MAX = 3
_UNASKED_BYTES_MAX = MIB
"""A session waits for the delivery of what it has sent, so even a wide window asks this often."""

_Piece = tuple[bytes, memoryview, int, bool]
"""Bytes of a message in two parts, its flow, and whether they are its end."""


class Channel:
    def __init__(
        self,
        message_bytes_max: int,
        delivered: Callable[[], None] = lambda: None,
        cleared: Callable[[], None] = lambda: None,
        unfinished_bytes_max: int | None = None,
        window: Window | None = None,
    ) -> None:
        """`delivered` is called for each sent message, in order, once the other end has it all.

        `cleared` is called when chunks that had to wait have all been written. All flows'
        unfinished messages together may have `unfinished_bytes_max`, by default as many as one.
        """
        self._cleared = cleared
        self.received = 0
        self._message_bytes_max = message_bytes_max
        self._unfinished_bytes_max = unfinished_bytes_max or message_bytes_max
        self._delivered = delivered
        self._connection: Connection | None = None
        self._waiting: deque[_Piece] = deque()
        self._flying: deque[_Piece] = deque()
        self._flying_bytes = 0
        self._acknowledged = self.acknowledged_bytes = 0
        self._acknowledged_at_attach = 0
        self._window = window or Window()
        self._parts: dict[int, list[bytes | memoryview]] = {}
        self._parts_bytes: dict[int, int] = {}
        self.unfinished_bytes = 0
        self._unasked_bytes = self._asked_for = 0
        self._owes_ack = False
        self.is_clogged = False
        """Set it to have the next connection start from the least window."""

    @property
    def room_bytes(self) -> int:
        """The length of a chunk, or none while one is waiting to be written."""
        return 0 if self._waiting else self._window.chunk_bytes

    @property
    def is_all_acknowledged(self) -> bool:
        return not self._flying

    @property
    def written_bytes(self) -> int:
        """Of all chunks so far, each counted once."""
        return self.acknowledged_bytes + self._flying_bytes

    def attach(self, connection: Connection, ack: int, now: float) -> None:
        """Carry on over a new connection, from the first chunk that the other end lacks."""
        self._connection = None
        self.acknowledge(ack, now)
        was_fruitless = bool(self._flying) and self._acknowledged == self._acknowledged_at_attach
        self._window.restart(now, was_fruitless=was_fruitless or self.is_clogged)
        self.is_clogged = False
        self._acknowledged_at_attach = self._acknowledged
        self._waiting.extendleft(reversed(self._flying))
        self._flying.clear()
        self._flying_bytes = self._asked_for = 0
        self._connection = connection
        self._write(now)

    def detach(self) -> None:
        self._connection = None

    def send(
        self,
        message: bytes | memoryview,
        now: float,
        lead: bytes = b"",
        flow: int = 0,
        is_last: bool = True,
    ) -> None:
        """Send `lead` and `message` as one. Unless `is_last`, the flow's next bytes continue it."""
        self._waiting.append((lead, memoryview(message), flow, is_last))
        self._write(now)

    def acknowledge(self, ack: int, now: float) -> None:
        if ack > self._acknowledged + len(self._flying):
            raise ProtocolError("a chunk was acknowledged before it was sent")
        carried_bytes = 0
        while self._acknowledged < ack:
            lead, payload, _, is_last = self._flying.popleft()
            self._acknowledged += 1
            self._flying_bytes -= len(lead) + len(payload)
            carried_bytes += len(lead) + len(payload)
            if is_last:
                self._delivered()
        if carried_bytes:
            self.acknowledged_bytes += carried_bytes
            self._window.carried(carried_bytes, now)
        if self._waiting:
            self._write(now)
            if not self._waiting:
                self._cleared()

    def receive(self, chunk: Chunk, now: float) -> bytes | memoryview | None:
        """The message that this chunk completes, if any."""
        if chunk.number != self.received:
            raise ProtocolError(f"chunk {chunk.number} came when {self.received} was due")
        payload = chunk.payload
        counted_bytes = len(payload) if chunk.is_last else max(len(payload), _PART_BYTES_MIN)
        message_bytes = self._parts_bytes.get(chunk.flow, 0) + counted_bytes
        is_crowded = self.unfinished_bytes + counted_bytes > self._unfinished_bytes_max
        if message_bytes > self._message_bytes_max or is_crowded:
            raise ProtocolError(f"a message passes the limit of {self._message_bytes_max} bytes")
        self.received += 1
        self._owes_ack |= chunk.wants_ack
        if chunk.ack != self._acknowledged:
            self.acknowledge(chunk.ack, now)
        if not chunk.is_last:
            # A short one is copied, so that it keeps no large buffer alive.
            is_short = _PINNED_MAX * len(payload) < memoryview(payload.obj).nbytes
            self._parts.setdefault(chunk.flow, []).append(bytes(payload) if is_short else payload)
            self._parts_bytes[chunk.flow] = message_bytes
            self.unfinished_bytes += counted_bytes
            return None
        if (parts := self._parts.pop(chunk.flow, None)) is None:
            return payload
        self.unfinished_bytes -= self._parts_bytes.pop(chunk.flow)
        return b"".join([*parts, payload])

    def renewal_waited(self, wait_s: float) -> None:
        self._window.renewal_waited(wait_s, self._flying_bytes)

    def answer(self) -> None:
        """Acknowledge now, if the other end has asked for that."""
        if self._owes_ack and self._connection:
            self._owes_ack = False
            self._connection.write(framed(Ack(self.received)))

    def _write(self, now: float) -> None:
        connection, window, waiting = self._connection, self._window, self._waiting
        if connection is None:
            return
        if now >= window.period_end:
            window.begin_period(now, is_idle=not self._flying)
        while waiting:
            is_full = self._flying_bytes >= window.size_bytes
            window.was_full |= is_full
            # A window that has shrunk may be full with no answer due. One more chunk asks for it.
            if is_full and self._asked_for > self._acknowledged:
                return
            lead, payload, flow, is_last = piece = waiting.popleft()
            size_bytes = len(lead) + len(payload)
            if size_bytes > window.chunk_bytes:
                if len(lead) >= window.chunk_bytes:
                    lead, payload = b"", memoryview(lead + payload)
                cut = window.chunk_bytes - len(lead)
                waiting.appendleft((b"", payload[cut:], flow, is_last))
                lead, payload, flow, is_last = piece = lead, payload[:cut], flow, False
                size_bytes = len(lead) + len(payload)
            number = self._acknowledged + len(self._flying)
            self._flying.append(piece)
            self._flying_bytes += size_bytes
            self._unasked_bytes += size_bytes
            is_enough = self._unasked_bytes * ACKS_A_WINDOW >= window.size_bytes
            is_due = is_enough and window.is_busy(self._flying_bytes)
            if wants_ack := is_full or is_due or self._unasked_bytes >= _UNASKED_BYTES_MAX:
                self._unasked_bytes, self._asked_for = 0, number + 1
            self._owes_ack = False
            chunk = Chunk(number, self.received, is_last, wants_ack, flow, NO_BYTES)
            connection.write(b"".join((framed_lead(chunk, size_bytes), lead, payload)))
