"""A link: the port on which one dialler reaches one site, and its connections."""

import socket

from farpoint.cluster.emulator.commands import Route
from farpoint.cluster.emulator.connection import Connection
from farpoint.cluster.emulator.loop import READ, Loop
from farpoint.cluster.emulator.pacing import CHUNK_BYTES_MAX, Wires
from farpoint.cluster.ports import HOST, reserve_port

DIALS_WAITING_MAX = 4096
SO_TIMESTAMPNS = 35  # Linux's number, which the socket module lacks.


class Link:
    def __init__(self, loop: Loop, route: Route, wires: Wires | None) -> None:
        self.route = route
        self.ends = frozenset((route.source, route.site))
        self.connections: set[Connection] = set()
        self._loop = loop
        self._wires = wires
        self._listener = self._prepare(reserve_port())
        self._listening = False
        self._cut = False
        self.port: int = self._listener.getsockname()[1]

    def update(self, site_up: bool, cut: bool) -> None:
        """Behind a cut, dials wait unaccepted. With no listener, the kernel refuses them."""
        listening = site_up or cut
        if listening and not self._listening:
            self._listener.listen(DIALS_WAITING_MAX)
        elif self._listening and not listening:
            self._listener.shutdown(socket.SHUT_RD)
        self._listening = listening
        if site_up and not cut:
            self._loop.watch(self._listener.fileno(), READ, self._accept)
        else:
            self._loop.forget(self._listener.fileno())
        if cut != self._cut:
            self._cut = cut
            for connection in list(self.connections):
                if cut:
                    connection.cut()
                else:
                    connection.heal()

    def _accept(self, _events: int) -> None:
        try:
            dialler, _ = self._listener.accept()
        except (BlockingIOError, ConnectionAbortedError):
            return
        dialler.setblocking(False)
        site = self._prepare(socket.socket())
        # The outcome shows at the first read or write.
        site.connect_ex((HOST, self.route.site_port))
        forget = self.connections.discard
        self.connections.add(Connection(self._loop, self.route, self._wires, dialler, site, forget))

    def _prepare(self, end: socket.socket) -> socket.socket:
        """Set the options, which accepted sockets inherit from their listener."""
        end.setblocking(False)
        end.setsockopt(socket.SOL_SOCKET, SO_TIMESTAMPNS, 1)
        end.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        if self._wires is not None:
            # Left to grow, this buffer would swallow minutes of a thin link's bytes.
            end.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, CHUNK_BYTES_MAX)
        return end
