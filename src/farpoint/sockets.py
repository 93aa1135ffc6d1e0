"""Real connections: mutual TLS over TCP, on an asyncio loop. All dialling happens here."""

import asyncio
import contextlib
import errno
import socket
import ssl
import time
from collections.abc import Callable, Mapping
from typing import cast

from farpoint import errors
from farpoint.config import Address
from farpoint.trust import tls
from farpoint.wire.network import Connection, Handler
from farpoint.wire.replies import Failure

HANDSHAKE_TIMEOUT_S = 20.0
SHUTDOWN_TIMEOUT_S = 2.0


class TlsConnection(asyncio.Protocol):
    def __init__(self, handler: Handler) -> None:
        self.dialling: asyncio.Task[None] | None = None
        self._handler: Handler | None = handler
        self._transport: asyncio.Transport | None = None

    def identity(self) -> tls.Identity:
        assert self._transport
        return tls.peer_identity(self._transport.get_extra_info("ssl_object"))

    def write(self, data: bytes | bytearray) -> None:
        if self._transport and not self._transport.is_closing():
            self._transport.write(data)

    def close(self) -> None:
        self._handler = None
        if self._transport:
            self._transport.close()
        elif self.dialling:
            self.dialling.cancel()

    def lose(self, failure: Failure | None) -> None:
        handler, self._handler, self._transport = self._handler, None, None
        if handler:
            handler.closed(self, failure)

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._transport = cast(asyncio.Transport, transport)
        if self._handler is None:
            self._transport.abort()
            return
        _tune(transport.get_extra_info("socket"))
        self._handler.opened(self)

    def data_received(self, data: bytes) -> None:
        try:
            if self._handler:
                self._handler.received(self, data)
        except OSError as error:
            # The loop would take it for a broken connection, and go on without the message.
            raise RuntimeError(f"a handler raised {error!r}") from error

    def connection_lost(self, exc: Exception | None) -> None:
        self.lose(None)


def _tune(sock: socket.socket) -> None:
    # BBR paces bursts, which delays each averaged gradient. Cubic may not be on offer.
    with contextlib.suppress(OSError, AttributeError):
        sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, b"cubic")


class TlsNetwork:
    """Dials the sites of a profile or a site's configuration, and no other address."""

    now: Callable[[], float] = staticmethod(time.monotonic)

    def __init__(self, context: ssl.SSLContext, addresses: Mapping[str, Address]) -> None:
        self._context = context
        self._addresses = addresses

    def dial(self, site: str, handler: Handler) -> Connection:
        connection = TlsConnection(handler)
        connection.dialling = asyncio.ensure_future(self._connect(site, connection))
        return connection

    async def _connect(self, site: str, connection: TlsConnection) -> None:
        address = self._addresses.get(site)
        if address is None:
            message = f"{site} is not among its peers: ask the steward to add it under [peers]"
            connection.lose(Failure.of(errors.SiteUnreachable, message))
            return
        try:
            await asyncio.get_running_loop().create_connection(
                lambda: connection,
                address.host,
                address.port,
                ssl=self._context,
                server_hostname=tls.server_hostname(site),
                ssl_handshake_timeout=HANDSHAKE_TIMEOUT_S,
                ssl_shutdown_timeout=SHUTDOWN_TIMEOUT_S,
            )
        except OSError as error:
            connection.lose(_final_failure(f"{site} at {address.host}:{address.port}", error))
        finally:
            connection.dialling = None


def _final_failure(where: str, error: OSError) -> Failure | None:
    if isinstance(error, ssl.SSLCertVerificationError):
        return Failure.of(errors.AccessDenied, f"{where} {tls.why_distrusted(error)}")
    # A name with several addresses gives one error that quotes them all.
    if f"[Errno {errno.ECONNREFUSED}]" in str(error):
        cure = "check the address, or ask its steward to start the site"
        return Failure.of(errors.SiteUnreachable, f"{where} refused the connection: {cure}")
    return None
