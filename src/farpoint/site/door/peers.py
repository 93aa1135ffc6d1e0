"""Carries parcels to other sites, over leased streams that a few sessions share.

A link that carries bulk is paced, since bursts into a full line lose packets. Pacing delays a small
parcel by much of a round trip, and Linux cannot switch it off, so a link that goes back to small
parcels takes a fresh connection.
"""

import math
from collections import deque
from collections.abc import Callable, Mapping

import msgspec

from farpoint import errors
from farpoint.site.door.bursts import Bursts
from farpoint.site.door.pacer import PERIOD_S, Pacer
from farpoint.site.orders import Destination, Transfer
from farpoint.wire import frames
from farpoint.wire.caller import Caller
from farpoint.wire.limits import TICK_S
from farpoint.wire.network import Network, Throttle
from farpoint.wire.replies import Failure

_IDLE_S = 120.0
_EXTRA_IDLE_S = 10.0
"""For the links to a site other than the first."""
_SESSIONS_A_LINK = 1
"""A full network gives each connection an equal share, so connections must follow sessions."""
_LINKS_A_SITE_MAX = 64
_SAMPLES_SMOOTHED = 8
_LIGHT_TICKS_MAX = 8


class Delivery(msgspec.Struct, gc=False):
    """A transfer's parcel on its way to one of its destinations."""

    source: str
    destination: Destination
    lead: bytes
    data: memoryview
    """With its lead, the encoded parcel. All destinations share the bytes."""
    counted_bytes: int
    """What it counts for against its session's credit."""


Outcome = Callable[[Delivery, Failure | str], None]
"""Takes why a parcel was not delivered, or else the incarnation of the site that has it."""


class _Link:
    def __init__(self, network: Network, site: str, peers: "Peers") -> None:
        self.site = site
        self.undelivered: deque[Delivery] = deque()
        self.sources: dict[str, int] = {}
        """How many of the undelivered parcels each session has."""
        self.used_at = network.now()
        self.caller = Caller(network, site, self, name=peers.site_name)
        self.is_paced = False
        self.throttle: Throttle | None = None
        self._light_ticks = 0
        """Those since the last bulk in which the link was used."""
        self._peers = peers

    def pace(self) -> None:
        self.is_paced, self._light_ticks = True, 0
        self.throttle = self.throttle or self.caller.pace()

    def tick(self, now: float) -> None:
        if self.is_paced and now - self.used_at <= TICK_S:
            self._light_ticks += 1
            if self._light_ticks > _LIGHT_TICKS_MAX:
                if self.throttle:
                    self.throttle.limit(math.inf)
                self.is_paced, self.throttle = False, None
                self.caller.reconnect()
        self.caller.tick()

    def connected(self) -> None:
        self.throttle = self.caller.pace() if self.is_paced else None

    def message(self, data: bytes | memoryview) -> None:
        raise errors.ProtocolError("a peer sent a message against the flow of its link")

    def delivered(self) -> None:
        assert self.caller.incarnation
        delivery = self.undelivered.popleft()
        self.sources[delivery.source] -= 1
        if not self.sources[delivery.source]:
            del self.sources[delivery.source]
        self._peers.settle(delivery, self.caller.incarnation)

    def ended(self, failure: Failure) -> None:
        self._peers.lose(self, failure)


class Sharers:
    """How many sessions have parcels on their way at a time, as a power of two.

    It is slow to change, since a change can make clients record their plans again.
    """

    def __init__(self) -> None:
        self.count = 1
        self._mean = 0.0

    def sample(self, senders: int) -> None:
        self._mean += (senders - self._mean) / _SAMPLES_SMOOTHED
        while self._mean > 1.6 * self.count:
            self.count *= 2
        while self._mean < 0.4 * self.count and self.count > 1:
            self.count //= 2


class Peers:
    def __init__(self, network: Network, site_name: str, settle: Outcome) -> None:
        """`settle` is called once for each delivery, when it is made or cannot be."""
        self.settle = settle
        self._network = network
        self.site_name = site_name
        self._links: dict[str, list[_Link]] = {}
        self.blocked: Mapping[str, Failure] = {}
        """Sites that get no new parcels, each with the refusal."""
        self._bursts = Bursts()
        self._pacer = Pacer()
        self._is_pacing = False
        self.sharers = Sharers()

    @property
    def undelivered(self) -> int:
        return sum(len(link.undelivered) for links in self._links.values() for link in links)

    def send(self, transfer: Transfer) -> None:
        first, *others = transfer.destinations
        source, counted_bytes = transfer.stream, len(transfer.parcel)
        size_bytes = counted_bytes * len(transfer.destinations)
        is_bulk = self._bursts.add(source, size_bytes, self._network.now())
        self._deliver(Delivery(source, first, b"", transfer.parcel, counted_bytes), is_bulk)
        if others:
            parcel = frames.decode_parcel(transfer.parcel)
            data, parcel.data = parcel.data, frames.NO_BYTES
            for other in others:
                parcel.stream, parcel.ticket = other.stream, other.ticket
                lead = frames.lead(parcel, len(data))
                self._deliver(Delivery(source, other, lead, data, counted_bytes), is_bulk)

    def tick(self) -> None:
        every = [link for links in self._links.values() for link in links]
        self.sharers.sample(len({source for link in every for source in link.sources}))
        now = self._network.now()
        self._bursts.tick(now)
        for link in every:
            idle_s = _IDLE_S if link is self._links[link.site][0] else _EXTRA_IDLE_S
            if not link.undelivered and now - link.used_at > idle_s:
                link.caller.end(Failure.of(errors.SiteUnreachable, "the link is idle"))
            else:
                link.tick(now)

    def lose(self, link: _Link, failure: Failure) -> None:
        self._links[link.site].remove(link)
        if not self._links[link.site]:
            del self._links[link.site]
        # A peer that has restarted is up, and may hold new sessions. A repeated parcel is dropped.
        is_retried = failure.kind == errors.ObjectLost.__name__ and link.caller.incarnation
        message = f"{self.site_name} cannot send a tensor to {link.site}: {failure.message}"
        for delivery in link.undelivered:
            if is_retried:
                self._deliver(delivery, link.is_paced)
            else:
                self._fail(
                    delivery, Failure.of(errors.SiteUnreachable, message).also(errors.ObjectLost)
                )
        # The link and its caller are a cycle, and a quiet door's collector may never run.
        link.undelivered.clear()

    def _fail(self, delivery: Delivery, failure: Failure) -> None:
        origin = f"{delivery.source}/ticket {delivery.destination.ticket}"
        self.settle(delivery, msgspec.structs.replace(failure, origin=origin))

    def _deliver(self, delivery: Delivery, is_bulk: bool) -> None:
        if refusal := self.blocked.get(delivery.destination.site):
            self._fail(delivery, Failure.of(errors.AccessDenied, refusal.message))
            return
        link = self._link_for(delivery.source, delivery.destination.site)
        link.used_at = self._network.now()
        link.undelivered.append(delivery)
        link.sources[delivery.source] = link.sources.get(delivery.source, 0) + 1
        if is_bulk:
            link.pace()
            if not self._is_pacing:
                self._share_line()
        link.caller.send(delivery.data, delivery.lead)

    def _share_line(self) -> None:
        paced = [link for links in self._links.values() for link in links if link.is_paced]
        throttles = [link.throttle for link in paced if link.throttle]
        self._is_pacing = any(link.undelivered for link in paced)
        if self._is_pacing:
            self._network.later(PERIOD_S, self._share_line)
            bytes_s = self._pacer.limit([each.flow() for each in throttles], self._network.now())
        else:
            self._pacer.rest()
            bytes_s = math.inf
        for throttle in throttles:
            throttle.limit(bytes_s)

    def _link_for(self, source: str, site: str) -> _Link:
        """A session changes links only with nothing on its way, so its parcels stay in order."""
        links = self._links.setdefault(site, [])
        for link in links:
            if source in link.sources:
                return link
        for link in links:
            if len(link.sources) < _SESSIONS_A_LINK:
                return link
        if len(links) >= _LINKS_A_SITE_MAX:
            return min(links, key=lambda link: len(link.sources))
        links.append(link := _Link(self._network, site, self))
        link.caller.tick()
        return link
