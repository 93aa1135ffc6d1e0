"""Carries parcels to other sites, over leased streams that sessions share.

Sessions with parcels of about one size share a link, so that no small parcel waits in TCP's buffers
behind a large one. A lone session's bulk is paced, since bursts into a full line lose packets.
Pacing delays a small parcel by much of a round trip, and Linux cannot switch it off, so a link that
goes back to small parcels takes a fresh connection.
"""

import bisect
import math
from collections import deque
from collections.abc import Callable, Mapping

import msgspec

from farpoint import errors
from farpoint.site.door.bursts import Bursts
from farpoint.site.door.pacer import PERIOD_S, Pacer
from farpoint.site.door.site_link import SiteLink
from farpoint.site.orders import Destination, Transfer
from farpoint.wire import frames
from farpoint.wire.caller import Caller
from farpoint.wire.limits import KIB, TICK_S
from farpoint.wire.multiplexer import Share
from farpoint.wire.network import Network, Throttle
from farpoint.wire.replies import Failure

_IDLE_S = 120.0
_EXTRA_IDLE_S = 10.0
"""For the links to a site other than the first."""
_FLOW_IDLE_S = 3.0
_SIZE_CLASSES_BYTES = (16 * KIB, 256 * KIB)
_SESSIONS_A_LINK = (256, 16, 4)
"""For each class of size. TCP's window bounds what one connection carries, unless a link does."""
_LINKS_A_CLASS_MAX = 16
_SAMPLES_SMOOTHED = 8
_LIGHT_TICKS_MAX = 8


class Delivery(msgspec.Struct, gc=False):
    """A transfer's parcel on its way to one of its destinations."""

    source: str
    researcher: str
    destination: Destination
    lead: bytes
    data: memoryview
    """With its lead, the encoded parcel. All destinations share the bytes."""
    counted_bytes: int
    """What it counts for against its session's credit."""
    is_first: bool
    """Of its value's parcels."""


Outcome = Callable[[Delivery, Failure | str], None]
"""Takes why a parcel was not delivered, or else the incarnation of the site that has it."""


class _SessionFlow:
    """One session's parcels on one link."""

    def __init__(self, link: "_Link", share: Share, size_class: int) -> None:
        self.link = link
        self.size_class = size_class
        self.undelivered: deque[Delivery] = deque()
        self.used_at = link.used_at
        self.outflow = link.caller.flows.open(self._delivered, share)

    def take_back(self) -> list[Delivery]:
        """The parcels of which nothing has been sent."""
        return [self.undelivered.pop() for _ in range(self.outflow.drop_unstarted())][::-1]

    def _delivered(self) -> None:
        assert self.link.caller.incarnation
        self.link.peers.settle(self.undelivered.popleft(), self.link.caller.incarnation)


class _Link:
    def __init__(self, network: Network, site: str, peers: "Peers") -> None:
        self.site = site
        self.peers = peers
        self.flows: dict[str, _SessionFlow] = {}
        """By session. An idle one is kept a while, since it holds what the session owes."""
        self.used_at = network.now()
        self.caller = Caller(network, site, self, name=peers.site_name)
        self.is_paced = False
        self.throttle: Throttle | None = None
        self._light_ticks = 0
        """Those since the last bulk in which the link was used."""

    @property
    def undelivered(self) -> int:
        return sum(len(flow.undelivered) for flow in self.flows.values())

    @property
    def is_scarce(self) -> bool:
        """Whether either site's link to the world is."""
        return self.peers.site_link.is_scarce or self.caller.is_link_scarce

    def pace(self) -> None:
        self.is_paced, self._light_ticks = True, 0
        self.throttle = self.throttle or self.caller.pace()

    def tick(self, now: float) -> None:
        for source, flow in list(self.flows.items()):
            if not flow.undelivered and now - flow.used_at > _FLOW_IDLE_S:
                self.caller.flows.close(self.flows.pop(source).outflow)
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

    def ended(self, failure: Failure) -> None:
        self.peers.lose(self, failure)


class Sharers:
    """How many sessions have parcels on their way at a time, as a power of two.

    It is slow to change, since a change can make clients record their plans again.
    """

    def __init__(self) -> None:
        self.count = 1
        self._mean = 0.0

    def sample(self, senders: int, newcomers: int) -> None:
        """Newcomers count before they send, or all would route their first means through here."""
        self._mean = max(self._mean + (senders - self._mean) / _SAMPLES_SMOOTHED, newcomers)
        while self._mean > 1.6 * self.count:
            self.count *= 2
        while self._mean < 0.4 * self.count and self.count > 1:
            self.count //= 2


class Peers:
    def __init__(
        self, network: Network, site_name: str, site_link: SiteLink, settle: Outcome
    ) -> None:
        """`settle` is called once for each delivery, when it is made or cannot be."""
        self.settle = settle
        self._network = network
        self.site_link = site_link
        self.site_name = site_name
        self._flows: dict[tuple[str, str], _SessionFlow] = {}
        """By session and site: the flow that took the last parcel."""
        self._links: dict[str, list[_Link]] = {}
        self._blocked: Mapping[str, Failure] = {}
        self._bursts = Bursts()
        self._pacer = Pacer()
        self._is_pacing = False
        self.sharers = Sharers()

    @property
    def undelivered(self) -> int:
        return sum(link.undelivered for link in self._every_link())

    def send(self, transfer: Transfer, researcher: str) -> None:
        source, counted_bytes = transfer.stream, len(transfer.parcel)
        size_bytes = counted_bytes * len(transfer.destinations)
        is_bulk = self._bursts.add(source, size_bytes, self._network.now())
        is_paced = is_bulk and not self.site_link.is_contended
        parcel = frames.decode_parcel(transfer.parcel)
        data, parcel.data, is_first = parcel.data, frames.NO_BYTES, not parcel.start
        for to in transfer.destinations:
            parcel.stream, parcel.ticket = to.stream, to.ticket
            lead = frames.lead(parcel, len(data))
            delivery = Delivery(source, researcher, to, lead, data, counted_bytes, is_first)
            self._deliver(delivery, is_paced)

    def sources_on_scarce_links(self) -> set[str]:
        """The sessions that have lately sent over a scarce link, this site's or a peer's."""
        return {source for (source, _), flow in self._flows.items() if flow.link.is_scarce}

    def drop(self, source: str) -> None:
        """The session has ended, so its client has cancelled what it was still to receive."""
        for link in self._every_link():
            if flow := link.flows.get(source):
                flow.take_back()

    def block(self, refusals: Mapping[str, Failure]) -> None:
        """These sites get no parcel that has not begun to leave."""
        self._blocked = refusals
        for link in self._every_link():
            for flow in link.flows.values() if link.site in refusals else ():
                for delivery in flow.take_back():
                    self._deliver(delivery, is_paced=False)

    def tick(self, newcomers: int) -> None:
        every, now = self._every_link(), self._network.now()
        self._flows = {
            key: flow
            for key, flow in self._flows.items()
            if flow.undelivered or now - flow.used_at <= _FLOW_IDLE_S
        }
        senders = {source for (source, _), flow in self._flows.items() if flow.undelivered}
        self.sharers.sample(len(senders), newcomers)
        self._bursts.tick(now)
        for link in every:
            idle_s = _IDLE_S if link is self._links[link.site][0] else _EXTRA_IDLE_S
            if not link.flows and now - link.used_at > idle_s:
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
        lost: list[Delivery] = []
        for source, flow in link.flows.items():
            lost += flow.undelivered
            # The link and its caller are a cycle, and a quiet door's collector may never run.
            flow.undelivered.clear()
            if self._flows.get((source, link.site)) is flow:
                del self._flows[source, link.site]
        for delivery in lost:
            if is_retried:
                self._deliver(delivery, link.is_paced)
            else:
                self._fail(
                    delivery, Failure.of(errors.SiteUnreachable, message).also(errors.ObjectLost)
                )

    def _every_link(self) -> list[_Link]:
        return [link for links in self._links.values() for link in links]

    def _fail(self, delivery: Delivery, failure: Failure) -> None:
        origin = f"{delivery.source}/ticket {delivery.destination.ticket}"
        self.settle(delivery, msgspec.structs.replace(failure, origin=origin))

    def _deliver(self, delivery: Delivery, is_paced: bool) -> None:
        if refusal := self._blocked.get(delivery.destination.site):
            self._fail(delivery, Failure.of(errors.AccessDenied, refusal.message))
            return
        flow = self._flow_for(delivery)
        flow.used_at = flow.link.used_at = self._network.now()
        flow.undelivered.append(delivery)
        if is_paced:
            flow.link.pace()
            if not self._is_pacing:
                self._share_line()
        flow.outflow.send(delivery.data, delivery.lead)

    def _share_line(self) -> None:
        paced = [link for link in self._every_link() if link.is_paced]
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

    def _flow_for(self, delivery: Delivery) -> _SessionFlow:
        """A session's parcels stay in order, but for a value that outgrows its link.

        That one takes another link once all before it are on the wire.
        """
        source, site = key = delivery.source, delivery.destination.site
        size_class = bisect.bisect_left(_SIZE_CLASSES_BYTES, len(delivery.data))
        if (flow := self._flows.get(key)) and (
            size_class <= flow.size_class or not delivery.is_first or flow.outflow.waiting_bytes
        ):
            return flow
        link = self._link_for(source, site, size_class)
        if (flow := link.flows.get(source)) is None:
            share = self.site_link.user(delivery.researcher).outgoing
            flow = link.flows[source] = _SessionFlow(link, share, size_class)
        flow.size_class, self._flows[key] = size_class, flow
        return flow

    def _link_for(self, source: str, site: str, size_class: int) -> _Link:
        links = self._links.setdefault(site, [])
        alike, unused = [], []
        for link in links:
            classes = {flow.size_class for other, flow in link.flows.items() if other != source}
            if classes == {size_class}:
                alike.append(link)
            elif not classes:
                unused.append(link)
        for link in alike:
            if link.is_scarce or len(link.flows) < _SESSIONS_A_LINK[size_class]:
                return link
        if len(alike) >= _LINKS_A_CLASS_MAX:
            return min(alike, key=lambda link: len(link.flows))
        if unused:
            return max(unused, key=lambda link: source in link.flows)
        links.append(link := _Link(self._network, site, self))
        link.caller.flows.gauge = self.site_link
        link.caller.tick()
        return link
