"""The answering end of a leased stream.

A lease runs from the site's own stamp that the caller last echoed, so no clocks are compared and
a renewal that sat in a buffer extends nothing. A broken connection is not expiry.
"""

from collections.abc import Callable

from farpoint.errors import ProtocolError
from farpoint.wire import frames
from farpoint.wire.activity import Activity
from farpoint.wire.channel import Channel
from farpoint.wire.limits import BEAT_S, LEASE_S, TICK_S
from farpoint.wire.network import Connection
from farpoint.wire.replies import Failure


class Lease:
    def __init__(
        self, incarnation: str, now: float, message_bytes_max: int, delivered: Callable[[], None]
    ) -> None:
        self.expires_at = now + LEASE_S
        self.channel = Channel(message_bytes_max, delivered)
        self.connection: Connection | None = None
        self.attempt = 0
        self.activity: Callable[[], Activity | None] = lambda: None
        self._link_sharers = 1
        self._incarnation = incarnation
        self._beaten_at = now

    def attach(self, connection: Connection, opening: frames.Opening, now: float) -> None:
        self.connection, self.attempt = connection, opening.attempt
        self._beat(now)
        self.channel.attach(connection, opening.ack, now)

    def detach(self) -> None:
        self.connection = None
        self.channel.detach()

    def renew(self, renewal: frames.Renew, now: float) -> None:
        if not renewal.stamp <= self._beaten_at:
            raise ProtocolError("a renewal echoes a stamp that the site never gave")
        self.expires_at = max(self.expires_at, renewal.stamp + LEASE_S)
        self.channel.acknowledge(renewal.ack, now)

    def tick(self, now: float, link_sharers: int) -> None:
        self._link_sharers = link_sharers
        if now - self._beaten_at >= BEAT_S - TICK_S / 2:
            self._beat(now)

    def _beat(self, now: float) -> None:
        if self.connection:
            self._beaten_at = now
            ack, left_s = self.channel.received, self.expires_at - now
            beat = frames.Beat(
                now, ack, left_s, self._incarnation, self._link_sharers, self.activity()
            )
            self.connection.write(frames.framed(beat))


def refuse(connection: Connection, failure: Failure) -> None:
    connection.write(frames.framed(frames.Refusal(failure)))
    connection.close()
