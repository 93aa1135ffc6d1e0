"""An endpoint that speaks TLS."""

import socket
import ssl
import time

from farpoint.sockets.endpoint import READ_BYTES, Buffer, Endpoint
from farpoint.sockets.loop import Loop
from farpoint.trust import tls
from farpoint.wire.limits import KIB
from farpoint.wire.network import Handler
from farpoint.wire.window import WINDOW_BYTES_MAX

_HANDSHAKE_TIMEOUT_S = 20.0
_RECORD_BYTES_MAX = 16 * KIB
_SEALED_BYTES = 32 * KIB
"""Short writes are joined up to this size, and encrypted together."""
_RECORDS_MAX = 1 << 24
"""RFC 8446, section 5.5, allows an AES-GCM key 2**24.5. Python cannot ask for a new key, so the
connection ends, and its stream goes on over the next."""


class Workspace:
    """Buffers that all of a loop's connections use in turn, each leaving them empty.

    So they stay in the cache, and an idle connection holds none.
    """

    def __init__(self) -> None:
        self.incoming, self.outgoing = ssl.MemoryBIO(), ssl.MemoryBIO()
        self.received = memoryview(bytearray(READ_BYTES))


class TlsConnection(Endpoint):
    held_bytes_max = _SEALED_BYTES
    queued_bytes_max = WINDOW_BYTES_MAX * 5 // 4
    queued_writes_max = 16_384

    def __init__(self, loop: Loop, workspace: Workspace, handler: Handler) -> None:
        super().__init__(loop, handler)
        self._workspace = workspace
        self._tls: ssl.SSLObject | None = None
        self._sealed: Buffer = b""
        """Encrypted, and not yet taken by the socket."""
        self._is_secure = self._is_announced = False
        self._sealed_records = 0
        self.secure_by = time.monotonic() + _HANDSHAKE_TIMEOUT_S
        """When whoever answered it gives up its handshake. A caller times its own dials."""

    def identity(self) -> tls.Identity:
        assert self._tls
        return tls.peer_identity(self._tls)

    def shake_hands(self, sock: socket.socket, context: ssl.SSLContext, host: str | None) -> None:
        """`host` is the name that the other end must prove. A server gives none."""
        incoming, outgoing = self._workspace.incoming, self._workspace.outgoing
        self.attach(sock)
        self._tls = context.wrap_bio(incoming, outgoing, host is None, host)
        self._sealed = b""
        self._decrypt(b"")

    def close(self) -> None:
        if self._is_secure:
            super().close()
        else:
            self.abort()

    def end_if_insecure(self) -> None:
        if not self._is_secure:
            self._lose(None)

    def _receive(self, sock: socket.socket) -> bytes:
        buffer = self._workspace.received
        if size_bytes := sock.recv_into(buffer):
            return self._decrypt(buffer[:size_bytes])
        raise ConnectionAbortedError

    def _decrypt(self, ciphertext: Buffer) -> bytes:
        assert self._tls
        incoming, outgoing, read = (
            self._workspace.incoming,
            self._workspace.outgoing,
            self._tls.read,
        )
        records = []
        try:
            incoming.write(ciphertext)
            if not self._is_secure:
                self._tls.do_handshake()
                self._is_secure = True
            # OpenSSL takes one record at a time, and keeps an unfinished one itself.
            while incoming.pending:
                records.append(record := read(_RECORD_BYTES_MAX))
                if not record:
                    raise ConnectionAbortedError
        except ssl.SSLWantReadError:
            pass
        except BaseException:
            incoming.read()
            raise
        finally:
            if outgoing.pending:
                self._sealed = b"".join((self._sealed, outgoing.read()))
                self._send()
        return b"".join(records)

    def _take(self, data: bytes) -> None:
        if not self._is_announced and self._is_secure and self._handler:
            self._is_announced = True
            self._handler.opened(self)
        # With no data, part of a record has come. On a thin link a whole one takes seconds.
        if self._handler and self._is_secure:
            self._handler.received(self, data)

    def _detach(self) -> None:
        super()._detach()
        self._tls, self._sealed = None, b""

    def _drain(self, sock: socket.socket) -> None:
        queue = self._queue
        while self._sealed or queue:
            sealed = self._sealed = self._sealed or self._encrypt()
            sent_bytes = sock.send(sealed)
            if sent_bytes < len(sealed):
                self._sealed = memoryview(sealed)[sent_bytes:]
                raise BlockingIOError
            self._sealed = b""

    def _encrypt(self) -> bytes:
        assert self._tls
        queue = self._queue
        data = queue.popleft()
        if queue and len(data) < _SEALED_BYTES:
            data = bytearray(data)
            while queue and len(data) + len(queue[0]) <= _SEALED_BYTES:
                data += queue.popleft()
        self._queued_bytes -= len(data)
        self._sealed_records += -(-len(data) // _RECORD_BYTES_MAX)
        if self._sealed_records > _RECORDS_MAX:
            raise ConnectionAbortedError
        try:
            self._tls.write(data)
        finally:
            sealed = self._workspace.outgoing.read()
        return sealed
