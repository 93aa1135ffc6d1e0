"""Messages delivered once and in order, across any number of connections.

Messages travel as numbered chunks, kept until acknowledged. Only about half a second's worth is
ever on its way, so that a renewal written next waits little, however thin the link.
"""

from collections import deque
from collections.abc import Callable

from farpoint.errors import ProtocolError
from farpoint.wire.frames import Ack, Chunk, framed
from farpoint.wire.limits import CHUNK_BYTES, FRAME_BYTES_MAX, KIB, MIB
from farpoint.wire.network import Connection

_WINDOW_BYTES_MIN = 256 * KIB
_WINDOW_BYTES_MAX = 32 * MIB
_THIN_WINDOW_BYTES = 4 * KIB
"""The window and the chunk after a connection that got nothing through."""
_PART_BYTES_MIN = 256
"""What a short chunk counts for against a message's limit."""
_WINDOW_S = 0.5
_ACKS_A_WINDOW = 4
_CHUNK_GROWTH_MAX = 3

assert _CHUNK_GROWTH_MAX * CHUNK_BYTES + KIB < FRAME_BYTES_MAX, "a chunk fits in a frame"

_Piece = tuple[memoryview, bool]
"""A chunk's payload or the unsent rest of a message, and whether it ends its message."""


class Channel:
    def __init__(self, message_bytes_max: int, delivered: Callable[[], None] | None = None) -> None:
        """`delivered` is called for each sent message, in order, once the other end has it all."""
        self.received = 0
        self._message_bytes_max = message_bytes_max
        self._delivered = delivered
        self._connection: Connection | None = None
        self._waiting: deque[_Piece] = deque()
        self._flying: deque[_Piece] = deque()
        self._flying_bytes = 0
        self._acknowledged = 0
        self._acknowledged_at_attach = 0
        self._window_bytes = self._floor_bytes = _WINDOW_BYTES_MIN
        self._period_end = 0.0
        self._period_bytes = 0
        self._parts: list[bytes | memoryview] = []
        self._parts_bytes = 0
        self._unasked_bytes = 0
        self._owes_ack = False

    def attach(self, connection: Connection, ack: int, now: float) -> None:
        """Carry on over a new connection, from the first chunk that the other end lacks."""
        self._connection = None
        self.acknowledge(ack, now)
        if self._flying and self._acknowledged == self._acknowledged_at_attach:
            # The link may be too thin to carry a whole chunk before renewals are late.
            self._floor_bytes = _THIN_WINDOW_BYTES
        self._acknowledged_at_attach = self._acknowledged
        self._waiting.extendleft(reversed(self._flying))
        self._flying.clear()
        self._flying_bytes = self._period_bytes = 0
        self._window_bytes = self._floor_bytes
        self._connection = connection
        self._write(now)

    def detach(self) -> None:
        self._connection = None

    def send(self, message: bytes | memoryview, now: float) -> None:
        self._waiting.append((memoryview(message), True))
        self._write(now)

    def acknowledge(self, ack: int, now: float) -> None:
        if ack > self._acknowledged + len(self._flying):
            raise ProtocolError("a chunk was acknowledged before it was sent")
        while self._acknowledged < ack:
            payload, is_last = self._flying.popleft()
            self._acknowledged += 1
            self._flying_bytes -= len(payload)
            self._period_bytes += len(payload)
            if is_last and self._delivered:
                self._delivered()
        if self._waiting:
            self._write(now)

    def receive(self, chunk: Chunk, now: float) -> bytes | memoryview | None:
        """The message that this chunk completes, if any."""
        if chunk.number != self.received:
            raise ProtocolError(f"chunk {chunk.number} came when {self.received} was due")
        self._parts_bytes += max(len(chunk.payload), 0 if chunk.is_last else _PART_BYTES_MIN)
        if self._parts_bytes > self._message_bytes_max:
            raise ProtocolError(f"a message passes the limit of {self._message_bytes_max} bytes")
        self.received += 1
        self._owes_ack |= chunk.wants_ack
        self.acknowledge(chunk.ack, now)
        if not chunk.is_last:
            # A short one is copied, so that it keeps no large buffer alive.
            is_short = len(chunk.payload) < CHUNK_BYTES
            self._parts.append(bytes(chunk.payload) if is_short else chunk.payload)
            return None
        parts, self._parts, self._parts_bytes = self._parts, [], 0
        return b"".join([*parts, chunk.payload]) if parts else chunk.payload

    def answer(self) -> None:
        """Acknowledge now, if the other end has asked for that."""
        if self._owes_ack and self._connection:
            self._owes_ack = False
            self._connection.write(framed(Ack(self.received)))

    def _write(self, now: float) -> None:
        if self._connection is None:
            return
        if self._floor_bytes < _WINDOW_BYTES_MIN:
            self._floor_bytes = min(max(self._floor_bytes, self._period_bytes), _WINDOW_BYTES_MIN)
        floor_bytes = self._floor_bytes
        if now >= self._period_end:
            recent_bytes = self._period_bytes if now < self._period_end + _WINDOW_S else 0
            self._window_bytes = max(recent_bytes, floor_bytes)
            self._period_end, self._period_bytes = now + _WINDOW_S, 0
        window_bytes = min(
            max(self._window_bytes, floor_bytes + self._period_bytes), _WINDOW_BYTES_MAX
        )
        # Each chunk costs a fixed time at both ends, so a fast link gets longer ones.
        long_bytes = min(window_bytes // _ACKS_A_WINDOW, _CHUNK_GROWTH_MAX * CHUNK_BYTES)
        chunk_bytes = min(max(long_bytes, CHUNK_BYTES), floor_bytes)
        while self._waiting and self._flying_bytes < window_bytes:
            payload, is_last = piece = self._waiting.popleft()
            if len(payload) > chunk_bytes:
                self._waiting.appendleft((payload[chunk_bytes:], is_last))
                payload, is_last = piece = payload[:chunk_bytes], False
            number = self._acknowledged + len(self._flying)
            self._unasked_bytes += len(payload)
            if wants_ack := self._unasked_bytes >= window_bytes // _ACKS_A_WINDOW:
                self._unasked_bytes = 0
            self._flying.append(piece)
            self._flying_bytes += len(payload)
            self._owes_ack = False
            self._connection.write(
                framed(Chunk(number, self.received, is_last, payload, wants_ack))
            )
