"""The answering end of a leased stream.

A lease runs from when its last renewal was written: the site's own stamp, and the age that the
caller knew it to have. So a beat that sat in a buffer shortens nothing, and a renewal that did
extends nothing. A broken connection is not expiry.
"""

from collections.abc import Callable

from farpoint.errors import ProtocolError
from farpoint.site.door import envelopes
from farpoint.site.door.site_link import Inflows, SiteLink
from farpoint.trust.tls import Identity
from farpoint.wire import frames
from farpoint.wire.activity import Activity
from farpoint.wire.limits import BEAT_S, COMMAND_BYTES_MAX, FLOWS_MAX, LEASE_S, TICK_S
from farpoint.wire.multiplexer import Multiplexer
from farpoint.wire.network import Connection
from farpoint.wire.replies import Failure

_LIMITS = {"researcher": (COMMAND_BYTES_MAX, 1), "site": (envelopes.BYTES_MAX, FLOWS_MAX)}
"""By the caller's role: the bytes of a message, and the flows."""


class Lease:
    def __init__(self, incarnation: str, link: SiteLink, caller: Identity) -> None:
        message_bytes_max, flows_max = _LIMITS[caller.role]
        now = self.began_at = link.now()
        self.expires_at = now + LEASE_S
        self.flows = Multiplexer(message_bytes_max, link.now, caller.name, flows_max)
        self.flows.gauge = self._link = link
        self.inflows = Inflows(self._write, caller.name, flows_max)
        self.connection: Connection | None = None
        self.attempt = 0
        self.activity: Callable[[], Activity | None] = lambda: None
        self._link_sharers = 1.0
        self._incarnation = incarnation
        self._beaten_at = now
        self._holds: dict[int, Callable[[], bool]] = {}

    def attach(self, connection: Connection, opening: frames.Opening, now: float) -> None:
        self.connection, self.attempt = connection, opening.attempt
        self._beat(now)
        self.flows.attach(connection, opening.ack)

    def detach(self) -> None:
        self.connection = None
        self.flows.detach()
        self.inflows.clear()

    def renew(self, renewal: frames.Renew, now: float) -> None:
        if not renewal.stamp <= self._beaten_at:
            raise ProtocolError("a renewal echoes a stamp that the site never gave")
        written_at = min(renewal.stamp + renewal.age_s, now)
        self.expires_at = max(self.expires_at, written_at + LEASE_S)
        self.flows.channel.acknowledge(renewal.ack, now)

    def hold(self, flow: int, is_needed: Callable[[], bool], now: float) -> None:
        """Ask the caller to pause one of its flows, for as long as that is needed."""
        if flow not in self._holds and len(self._holds) < FLOWS_MAX:
            self._holds[flow] = is_needed
            self._beat(now)

    def review_holds(self, now: float) -> None:
        if over := [flow for flow, is_needed in self._holds.items() if not is_needed()]:
            for flow in over:
                del self._holds[flow]
            self._beat(now)

    def tick(self, now: float, link_sharers: int) -> None:
        self._link_sharers = link_sharers * self._link.thinness
        self.review_holds(now)
        if now - self._beaten_at >= BEAT_S - TICK_S / 2:
            self._beat(now)

    def _beat(self, now: float) -> None:
        if self.connection:
            self._beaten_at = now
            ack, left_s = self.flows.channel.received, self.expires_at - now
            beat = frames.Beat(now, ack, left_s, self._incarnation, self._link_sharers)
            beat.activity = self.activity()
            beat.allowance_bytes = self._link.allowance_for(self.flows.party)
            beat.is_link_scarce = self._link.is_scarce
            beat.held_flows = tuple(self._holds)
            self._write(beat)

    def _write(self, frame: frames.SiteFrame) -> None:
        if self.connection:
            self.connection.write(frames.framed(frame))


def refuse(connection: Connection, failure: Failure) -> None:
    connection.write(frames.framed(frames.Refusal(failure)))
    connection.close()
