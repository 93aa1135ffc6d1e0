"""Linux's TCP pacing, and its account of a connection."""

import contextlib
import socket
import struct

from farpoint.wire.network import Flow

_SO_MAX_PACING_RATE = 47
_RATE = struct.Struct("I")
_BYTES_S_MAX = 2**32 - 2
"""One more would stand for no limit, which does not switch pacing on."""
_INFO = struct.Struct("=16xI4xI40xI48xQ16xII")
"""Of `struct tcp_info`: snd_mss, unacked, rtt, bytes_acked, notsent_bytes and min_rtt."""


class TcpThrottle:
    """A `Throttle`. On a closed socket, or where the system has no pacing, it does nothing."""

    def __init__(self, sock: socket.socket) -> None:
        self._socket = sock
        self._acked_bytes = self._bytes_s = 0
        self.flow()
        self.limit(_BYTES_S_MAX)

    def limit(self, bytes_s: float) -> None:
        if (whole := int(max(min(bytes_s, _BYTES_S_MAX), 1))) != self._bytes_s:
            self._bytes_s = whole
            with contextlib.suppress(OSError):
                self._socket.setsockopt(socket.SOL_SOCKET, _SO_MAX_PACING_RATE, _RATE.pack(whole))

    def flow(self) -> Flow:
        try:
            info = self._socket.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, _INFO.size)
            packet_bytes, packets, rtt_us, acked, unsent_bytes, least_us = _INFO.unpack(info)
        except (OSError, struct.error):
            return Flow(0, 0, 0)
        carried_bytes, self._acked_bytes = acked - self._acked_bytes, acked
        backlog_bytes = packets * packet_bytes + unsent_bytes
        return Flow(carried_bytes, backlog_bytes, (rtt_us - least_us) / 1e6, packet_bytes)
