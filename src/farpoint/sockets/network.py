"""Dialling and listening. No other code does either."""

import contextlib
import errno
import logging
import re
import resource
import socket
import ssl
import threading
import time
import weakref
from collections import Counter, deque
from collections.abc import Callable, Mapping
from typing import Any

from farpoint import errors
from farpoint.config import Address
from farpoint.sockets.loop import READ, Loop
from farpoint.sockets.secure import TlsConnection, Workspace
from farpoint.trust import tls
from farpoint.wire.network import Connection, Handler
from farpoint.wire.replies import Failure

_LISTEN_BACKLOG = 4096
_ACCEPTS_A_ROUND_MAX = 16
_ACCEPT_PAUSE_S = 1.0
_HANDSHAKES_MAX, _DESCRIPTORS_A_HANDSHAKE = 2048, 4
"""A handshake is given up once so many later connections have come. Strangers need no certificate
to begin one, so they get only one in so many of the process's descriptors."""
_SWEEP_S = 1.0
_REJECTION = re.compile("ALERT_.*(CERTIFICATE|UNKNOWN_CA|ACCESS_DENIED|DECRYPT_ERROR)")
"""In TLS 1.3 a site judges a certificate after its caller's handshake is over, and says so thus."""

_Candidate = tuple[socket.AddressFamily, socket.SocketKind, int, str, Any]
"""What `getaddrinfo` gives."""

_log = logging.getLogger(__name__)


class TlsNetwork:
    """Dials the sites of a profile or a site's configuration, and no other address."""

    now: Callable[[], float] = staticmethod(time.monotonic)

    def __init__(
        self, loop: Loop, context: ssl.SSLContext, addresses: Mapping[str, Address]
    ) -> None:
        self._loop = loop
        self._context = context
        self._addresses = addresses
        self._workspace = Workspace()
        self._dials: Counter[str] = Counter()
        self._answered: deque[weakref.ref[TlsConnection]] = deque()

    def later(self, delay_s: float, action: Callable[[], None]) -> None:
        self._loop.later(delay_s, action)

    def dial(self, site: str, handler: Handler) -> Connection:
        dial = _Dial(self._loop, self._workspace, handler)
        address, turn = self._addresses.get(site), self._dials[site]
        if address:
            self._dials[site] += 1
        self._loop.later(0, lambda: dial.start(self._context, site, address, turn))
        return dial

    def answer(self, sock: socket.socket, context: ssl.SSLContext, handler: Handler) -> None:
        """Serve a connection that a listener has accepted."""
        _tune(sock)
        connection = TlsConnection(self._loop, self._workspace, handler)
        connection.shake_hands(sock, context, None)
        if not self._answered:
            self._loop.later(_SWEEP_S, self._end_late_handshakes)
        self._answered.append(weakref.ref(connection))
        descriptors = resource.getrlimit(resource.RLIMIT_NOFILE)[0]
        most = min(_HANDSHAKES_MAX, max(descriptors // _DESCRIPTORS_A_HANDSHAKE, 1))
        if len(self._answered) > most and (oldest := self._answered.popleft()()):
            oldest.end_if_insecure()

    def _end_late_handshakes(self) -> None:
        """One timer serves them all, since one each would keep every connection of a flood."""
        while self._answered:
            if (oldest := self._answered[0]()) and oldest.secure_by > self.now():
                self._loop.later(_SWEEP_S, self._end_late_handshakes)
                return
            self._answered.popleft()
            if oldest:
                oldest.end_if_insecure()


class _Dial(TlsConnection):
    """Tries each of a name's addresses in turn, until one answers."""

    _site_identity: tls.Identity | None = None

    def start(self, context: ssl.SSLContext, site: str, address: Address | None, turn: int) -> None:
        """Each `turn` begins at the next address, since one that drops packets gives no error."""
        if address is None:
            message = f"{site} is not among its peers: ask the steward to add it under [peers]"
            self._lose(Failure.of(errors.SiteUnreachable, message))
            return
        self._context, self._site, self._address = context, site, address
        self._turn, self._was_refused = turn, False
        self._candidates = _resolve(address, socket.AI_NUMERICHOST)
        if self._candidates:
            self._try_next()
        else:
            threading.Thread(target=self._look_up, name="farpoint-dns", daemon=True).start()

    def _look_up(self) -> None:
        found = _resolve(self._address, 0)
        first = self._turn % max(len(found), 1)
        self._candidates = found[first:] + found[:first]
        self._loop.post(self._try_next)

    def _try_next(self) -> None:
        while self._candidates and self._handler:
            try:
                sock = _connecting(self._candidates.pop(0))
            except OSError as error:
                self._was_refused |= error.errno == errno.ECONNREFUSED
            else:
                # The first write waits for the connection, or reports why there is none.
                self.shake_hands(sock, self._context, tls.server_hostname(self._site))
                return
        cure = "check the address, or ask its steward to start the site"
        message = f"{self._where} refused the connection: {cure}"
        self._lose(Failure.of(errors.SiteUnreachable, message) if self._was_refused else None)

    def _take(self, data: bytes) -> None:
        """The connection ends with the site's certificate. The next dial then says why."""
        if self._is_secure and self._tls:
            self._site_identity = self._site_identity or self.identity()
            if self._site_identity.has_expired:
                self._lose(None)
        super()._take(data)

    def _broke(self, error: OSError) -> None:
        if isinstance(error, ssl.SSLCertVerificationError):
            message = f"{self._where} {tls.why_distrusted(error)}"
            self._lose(Failure.of(errors.AccessDenied, message))
        elif self._is_secure and _REJECTION.search(getattr(error, "reason", None) or ""):
            message = (
                f"{self._where} rejects this end's certificate: check that it is current and "
                "comes from the consortium's authority"
            )
            self._lose(Failure.of(errors.AccessDenied, message))
        elif self._is_secure or isinstance(error, ssl.SSLError):
            self._lose(None)
        else:
            self._was_refused |= error.errno == errno.ECONNREFUSED
            self._detach()
            self._try_next()

    @property
    def _where(self) -> str:
        return f"{self._site} at {self._address.host}:{self._address.port}"


class Listener:
    def __init__(
        self, loop: Loop, sock: socket.socket, accepted: Callable[[socket.socket], None]
    ) -> None:
        """`sock` is bound already."""
        self._loop = loop
        self._socket = sock
        self._accepted = accepted
        sock.setblocking(False)
        sock.listen(_LISTEN_BACKLOG)
        self._resume()

    def ready(self, events: int) -> None:
        for _ in range(_ACCEPTS_A_ROUND_MAX):
            try:
                sock, _ = self._socket.accept()
            except (BlockingIOError, ConnectionAbortedError):
                return
            except OSError:
                # Out of descriptors or memory. The port stays readable, and would spin the loop.
                _log.exception("a connection could not be accepted")
                self._loop.forget(self._socket.fileno())
                self._loop.later(_ACCEPT_PAUSE_S, self._resume)
                return
            self._accepted(sock)

    def abort(self) -> None:
        self._loop.forget(self._socket.fileno())
        self._socket.close()

    def _resume(self) -> None:
        if self._socket.fileno() >= 0:
            self._loop.watch(self._socket.fileno(), READ, self)


def bind(address: Address) -> list[socket.socket]:
    """A socket for each of the host's addresses. They refuse dials until they listen."""
    found = socket.getaddrinfo(
        address.host, address.port, type=socket.SOCK_STREAM, flags=socket.AI_PASSIVE
    )
    sockets, missing = [], OSError()
    for family, kind, protocol, _, place in dict.fromkeys(found):
        try:
            sock = socket.socket(family, kind, protocol)
            sock.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
            if family == socket.AF_INET6:
                sock.setsockopt(socket.IPPROTO_IPV6, socket.IPV6_V6ONLY, 1)
            sock.bind(place)
            sockets.append(sock)
        except OSError as error:
            # A name such as localhost may have an IPv6 address where the machine has none.
            if error.errno not in (errno.EAFNOSUPPORT, errno.EADDRNOTAVAIL):
                raise
            missing = error
    if not sockets:
        raise missing
    return sockets


def _resolve(address: Address, flags: int) -> list[_Candidate]:
    try:
        host = address.host.encode("ascii" if address.host.isascii() else "idna")
        return [*socket.getaddrinfo(host, address.port, type=socket.SOCK_STREAM, flags=flags)]
    except (OSError, UnicodeError):
        return []


def _connecting(candidate: _Candidate) -> socket.socket:
    family, kind, protocol, _, place = candidate
    sock = socket.socket(family, kind, protocol)
    sock.setblocking(False)
    _tune(sock)
    if (code := sock.connect_ex(place)) not in (0, errno.EINPROGRESS):
        sock.close()
        raise OSError(code, errno.errorcode.get(code))
    return sock


def _tune(sock: socket.socket) -> None:
    with contextlib.suppress(OSError):
        sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        # BBR paces bursts, which delays each averaged gradient. Cubic may not be on offer.
        sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, b"cubic")
