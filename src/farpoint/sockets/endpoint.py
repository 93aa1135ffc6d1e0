"""A stream socket on the loop: writes never block, and the handler gets what is read."""

import contextlib
import itertools
import math
import socket
from collections import deque

from farpoint.sockets.loop import READ, WRITE, Loop
from farpoint.sockets.pacing import TcpThrottle
from farpoint.wire.limits import KIB
from farpoint.wire.network import Handler
from farpoint.wire.replies import Failure

READ_BYTES = 512 * KIB
_BUFFERS_A_SEND_MAX = 256
_LINGER_S = 2.0

Buffer = bytes | bytearray | memoryview


class Endpoint:
    """A `Connection`. Its handler is never called from inside `write` or `close`."""

    held_bytes_max = 512 * KIB
    """More than this is sent at once, while it is in the cache, and not at the round's end."""
    queued_bytes_max = queued_writes_max = math.inf
    """Past either, the other end is not reading, and the connection breaks."""

    def __init__(self, loop: Loop, handler: Handler | None) -> None:
        self._loop = loop
        self._handler = handler
        self._socket: socket.socket | None = None
        self._queue: deque[Buffer] = deque()
        self._held_bytes = self._queued_bytes = 0
        self._is_flush_due = self._is_blocked = self._is_closing = False
        self._send_error: OSError | None = None

    def attach(self, sock: socket.socket) -> None:
        sock.setblocking(False)
        self._socket, self._is_blocked, self._send_error = sock, False, None
        self._loop.watch(sock.fileno(), READ, self)

    def write(self, data: Buffer) -> None:
        """The bytes must not change afterwards."""
        if self._socket is None or self._is_closing or self._send_error:
            return
        self._queue.append(data)
        self._held_bytes += len(data)
        self._queued_bytes += len(data)
        if self._is_blocked:
            is_long = len(self._queue) > self.queued_writes_max
            if is_long or self._queued_bytes > self.queued_bytes_max:
                self._stop_sending(self._socket, ConnectionAbortedError())
                self._loop.later(0, lambda: self._lose(None))
            return
        if self._held_bytes > self.held_bytes_max:
            self._send()
        elif not self._is_flush_due:
            self._is_flush_due = True
            self._loop.flushes.append(self._flush)

    def pace(self) -> TcpThrottle:
        assert self._socket
        return TcpThrottle(self._socket)

    def close(self) -> None:
        """It goes on reading for a while: closing with bytes unread would drop those unsent."""
        self._handler = None
        if self._socket and not self._is_closing:
            self._is_closing = True
            self._loop.later(_LINGER_S, self.abort)
            self._send()

    def abort(self) -> None:
        self._handler = None
        self._detach()

    def ready(self, events: int) -> None:
        if events & WRITE:
            self._send()
        if events == WRITE or self._socket is None:
            return
        try:
            data = self._receive(self._socket)
        except BlockingIOError:
            return
        except OSError as error:
            self._broke(self._send_error or error)
            return
        try:
            self._take(data)
        except BaseException:
            # What the handler had not yet taken is lost, so nothing later may reach it.
            self._lose(None)
            raise

    def _receive(self, sock: socket.socket) -> bytes:
        if data := sock.recv(READ_BYTES):
            return data
        raise ConnectionAbortedError

    def _take(self, data: bytes) -> None:
        if self._handler and data:
            self._handler.received(self, data)

    def _broke(self, error: OSError) -> None:
        self._lose(None)

    def _lose(self, failure: Failure | None) -> None:
        handler = self._handler
        self.abort()
        if handler:
            handler.closed(self, failure)

    def _stop_sending(self, sock: socket.socket, error: OSError) -> None:
        """The next read reports it, after anything that the other end said last."""
        self._send_error = self._send_error or error
        self._queue.clear()
        self._queued_bytes = 0
        # Not every error makes the socket readable, and a gap must end the connection.
        with contextlib.suppress(OSError):
            sock.shutdown(socket.SHUT_RD)

    def _detach(self) -> None:
        self._queue.clear()
        self._queued_bytes = 0
        if sock := self._socket:
            self._socket = None
            self._loop.forget(sock.fileno())
            sock.close()

    def _flush(self) -> None:
        self._is_flush_due = False
        if not self._is_blocked:
            self._send()

    def _send(self) -> None:
        if (sock := self._socket) is None:
            return
        self._held_bytes, is_blocked = 0, False
        try:
            self._drain(sock)
            if self._is_closing:
                sock.shutdown(socket.SHUT_WR)
        except BlockingIOError:
            is_blocked = True
        except OSError as error:
            self._stop_sending(sock, error)
        if is_blocked != self._is_blocked:
            self._is_blocked = is_blocked
            self._loop.watch(sock.fileno(), READ | WRITE if is_blocked else READ, self)

    def _drain(self, sock: socket.socket) -> None:
        """Send all that is queued, or raise."""
        queue = self._queue
        while queue:
            sent_bytes = sock.sendmsg(itertools.islice(queue, _BUFFERS_A_SEND_MAX))
            self._queued_bytes -= sent_bytes
            while queue and sent_bytes >= len(queue[0]):
                sent_bytes -= len(queue.popleft())
            if sent_bytes:
                queue[0] = memoryview(queue[0])[sent_bytes:]
                raise BlockingIOError
