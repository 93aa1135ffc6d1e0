"""One proxied TCP connection: two flows, each a delay line with back-pressure."""

import collections
import contextlib
import socket
import struct
import time
from collections.abc import Callable

from farpoint.cluster.emulator.commands import Route
from farpoint.cluster.emulator.loop import READ, WRITE, Loop
from farpoint.cluster.emulator.pacing import CHUNK_BYTES_MAX, LOOKAHEAD_S, Pacer, Wires

# Like a TCP window: 1 Gbit/s needs 5 MB at a one-way delay of 40 ms.
IN_FLIGHT_BYTES_MAX = 8 * 1024 * 1024
# What a dying socket received before its reset gets this long to be read and passed on.
RESET_GRACE_S = 0.002

_LINGER_NOT = struct.pack("ii", 1, 0)
_TIMESPEC = struct.Struct("ll")
_STAMP_BYTES = socket.CMSG_SPACE(_TIMESPEC.size)
_scratch = memoryview(bytearray(CHUNK_BYTES_MAX))


class Flow:
    """The bytes on their way from `source` to `sink`. An empty chunk is the end of the stream."""

    def __init__(
        self,
        connection: "Connection",
        source: socket.socket,
        sink: socket.socket,
        pacer: Pacer | None,
        opens_at: float,
    ) -> None:
        self.source = source
        self.blocked = False
        self.finished = False
        self.last_due = 0.0
        self.admitted_at = opens_at
        """Bytes that came while the flow took no input count as sent when it took it again."""
        self._connection = connection
        self._loop = connection.loop
        self._delay_s = connection.delay_s
        self._sink = sink
        self._pacer = pacer
        self._buffer = _scratch[: pacer.chunk_bytes] if pacer else _scratch
        self._chunks: collections.deque[tuple[float, bytes | memoryview]] = collections.deque()
        self._bytes = 0
        self._ended = False
        self._resting = True
        self._alarm_set = False
        self._loop.call_at(opens_at, self._wake)

    @property
    def wants_input(self) -> bool:
        return not (self._ended or self._resting or self._bytes >= IN_FLIGHT_BYTES_MAX)

    def read(self) -> None:
        try:
            size, stamps, _, _ = self.source.recvmsg_into([self._buffer], _STAMP_BYTES)
        except BlockingIOError:
            return
        except OSError:
            self._ended = True
            self._connection.fail()
            return
        # The delay runs from the kernel's stamp of the last byte, however late we come to read it.
        age_s = 0.0
        if stamps:
            seconds, nanoseconds = _TIMESPEC.unpack(stamps[0][2])
            age_s = max(time.time() - seconds - nanoseconds * 1e-9, 0.0)
        now = time.monotonic()
        passed = max(now - age_s, self.admitted_at)
        if self._pacer is not None:
            passed = self._pacer.book(size, passed)
            if passed > now + LOOKAHEAD_S:
                self._resting = True
                self._loop.call_at(passed - LOOKAHEAD_S, self._wake)
        self.last_due = due = max(passed + self._delay_s, self.last_due)
        self._chunks.append((due, self._buffer[:size].tobytes()))
        self._bytes += size
        self._ended = size == 0
        if not self.wants_input:
            self._connection.rewatch()
        if not (self._alarm_set or self.blocked):
            self._alarm_set = True
            self._loop.call_at(due, self._ring)

    def unblock(self) -> None:
        self.blocked = False
        self._deliver()
        self._connection.rewatch()

    def resend(self, due: float) -> None:
        """After a cut, what was on its way sets out again."""
        self._chunks = collections.deque((max(due, old), data) for old, data in self._chunks)
        self.last_due = max(due, self.last_due)
        if not self.blocked:
            self._deliver()

    def deliver_a_part(self) -> None:
        if self._chunks:
            data = self._chunks[0][1]
            with contextlib.suppress(OSError):
                self._sink.send(data[: len(data) // 2])

    def _wake(self) -> None:
        self._resting = False
        self._connection.rewatch()

    def _ring(self) -> None:
        self._alarm_set = False
        self._deliver()

    def _deliver(self) -> None:
        if not self._connection.passing:
            return
        chunks, now = self._chunks, time.monotonic()
        was_full = self._bytes >= IN_FLIGHT_BYTES_MAX
        try:
            while chunks and chunks[0][0] <= now:
                due, data = chunks[0]
                if not data:
                    chunks.clear()
                    self._sink.shutdown(socket.SHUT_WR)
                    self.finished = True
                    self._connection.close_if_finished()
                    return
                sent = self._sink.send(data)
                self._bytes -= sent
                if sent == len(data):
                    chunks.popleft()
                else:
                    chunks[0] = (due, memoryview(data)[sent:])
        except BlockingIOError:
            self.blocked = True
        except OSError:
            chunks.clear()
            self._ended = True
            self._connection.fail()
        if self.blocked or was_full:
            self._connection.rewatch()
        if chunks and not (self._alarm_set or self.blocked):
            self._alarm_set = True
            self._loop.call_at(chunks[0][0], self._ring)


class Connection:
    def __init__(
        self,
        loop: Loop,
        route: Route,
        wires: Wires | None,
        dialler: socket.socket,
        site: socket.socket,
        on_close: Callable[["Connection"], None],
    ) -> None:
        self.loop = loop
        self.delay_s = route.rtt_s / 2
        self.passing = True
        self._on_close = on_close
        self._failed = False
        # The kernel has already answered the dial, so the handshake's time is charged here.
        dialled_at = time.monotonic() + route.rtt_s
        up_pacer = Pacer(wires, route.source, route.site) if wires else None
        down_pacer = Pacer(wires, route.site, route.source) if wires else None
        up = Flow(self, dialler, site, up_pacer, opens_at=dialled_at)
        down = Flow(self, site, dialler, down_pacer, opens_at=dialled_at + self.delay_s)
        self._flows = (up, down)
        self._ends = (_End(self, up, down), _End(self, down, up))

    def rewatch(self) -> None:
        for end in self._ends:
            end.rewatch()

    def cut(self) -> None:
        """Neither read nor write: buffers fill, and nothing is lost."""
        self.passing = False
        self.rewatch()

    def heal(self) -> None:
        self.passing = True
        for flow in self._flows:
            flow.resend(time.monotonic() + self.delay_s)
        if self._failed:
            self._pass_reset_on()
        self.rewatch()

    def fail(self) -> None:
        """One end has gone. The other hears of it after the delay, behind what was sent."""
        if not self._failed:
            self._failed = True
            self._pass_reset_on()
        self.rewatch()

    def reset(self) -> None:
        """Break both ends now, inside a chunk if one is on its way."""
        for flow in self._flows:
            if self.passing:
                flow.deliver_a_part()
        self._abort()

    def close_if_finished(self) -> None:
        if all(flow.finished for flow in self._flows):
            self._close()

    def _pass_reset_on(self) -> None:
        due = max(time.monotonic() + self.delay_s, *(flow.last_due for flow in self._flows))
        self.loop.call_at(due + RESET_GRACE_S, self._abort_unless_cut)

    def _abort_unless_cut(self) -> None:
        if self.passing:
            self._abort()

    def _abort(self) -> None:
        for flow in self._flows:
            flow.source.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, _LINGER_NOT)
        self._close()

    def _close(self) -> None:
        self.cut()
        for flow in self._flows:
            flow.source.close()
        self._on_close(self)


class _End:
    """One socket of a connection: the source of one flow and the sink of the other."""

    def __init__(self, connection: Connection, incoming: Flow, outgoing: Flow) -> None:
        self._connection = connection
        self._incoming = incoming
        self._outgoing = outgoing
        self._fd = incoming.source.fileno()
        self._events = 0

    def rewatch(self) -> None:
        events = READ * self._incoming.wants_input | WRITE * self._outgoing.blocked
        events *= self._connection.passing
        if events == self._events:
            return
        if events & ~self._events & READ:
            self._incoming.admitted_at = time.monotonic()
        self._events = events
        if events:
            self._connection.loop.watch(self._fd, events, self._ready)
        else:
            # Not an empty mask: epoll would still report a hang-up, again and again.
            self._connection.loop.forget(self._fd)

    def _ready(self, events: int) -> None:
        if self._events & READ and events != WRITE:
            self._incoming.read()
        if self._events & WRITE and events != READ:
            self._outgoing.unblock()
