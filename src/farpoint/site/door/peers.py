"""Carries parcels to other sites, over leased streams that sessions share.

Sessions with parcels of about one size share a link, so that no small parcel waits in TCP's buffers
behind a large one. A lone session's bulk is paced, since bursts into a full line lose packets.
Pacing delays a small parcel by much of a round trip, and Linux cannot switch it off, so a link that
goes back to small parcels takes a fresh connection.
"""

import bisect
import math
from collections import Counter, deque
from collections.abc import Callable, Mapping
from dataclasses import dataclass, field

import msgspec

from farpoint import errors
from farpoint.site.door import envelopes
from farpoint.site.door.bursts import Bursts
from farpoint.site.door.pacer import PERIOD_S, Pacer
from farpoint.site.door.silences import GRACE_S, Silence
from farpoint.site.door.site_link import SiteLink
from farpoint.site.orders import Destination, Transfer
from farpoint.wire import frames
from farpoint.wire.caller import Caller
from farpoint.wire.limits import KIB, LEASE_S, MESSAGE_OVERHEAD_BYTES, TICK_S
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
_LOSSES_REMEMBERED = 256


class Delivery(msgspec.Struct, gc=False):
    """A transfer's parcel on its way to one of its destinations."""

    source: str
    researcher: str
    destination: Destination
    lead: bytes
    data: memoryview
    """With its lead, the encoded parcel. All destinations share the bytes."""
    counted_bytes: int
    """What it counts for against its session's credit. A recall counts for nothing."""
    is_first: bool
    """Of its value's parcels."""
    queued_at: float


Outcome = Callable[[Delivery, Failure | str], None]
"""Takes why a parcel was not delivered, or else the incarnation of the site that has it."""


@dataclass
class _Sender:
    """What is known of one session's destinations."""

    researcher: str
    latest: dict[str, tuple[str, float]] = field(default_factory=dict)
    """By site: the stream that its last parcel was for, and when that was taken."""
    lost: dict[str, Failure] = field(default_factory=dict)
    """By stream: those that its client has given up."""


class _SessionFlow:
    """One session's parcels on one link."""

    def __init__(self, link: "_Link", share: Share) -> None:
        self.link = link
        self.size_class = 0
        self.undelivered: deque[Delivery] = deque()
        self.used_at = link.used_at
        self.outflow = link.caller.flows.open(self._delivered, share)

    def take_back(self) -> list[Delivery]:
        """The parcels of which nothing has been sent."""
        return [self.undelivered.pop() for _ in range(self.outflow.drop_unstarted())][::-1]

    def _delivered(self) -> None:
        assert self.link.caller.incarnation
        self.link.peers.delivered(self.undelivered.popleft(), self.link.caller.incarnation)


class _Link:
    def __init__(self, network: Network, site: str, peers: "Peers") -> None:
        self.site = site
        self.peers = peers
        self.flows: dict[str, _SessionFlow] = {}
        """By session. An idle one is kept a while, since it holds what the session owes."""
        self.used_at = self.began_at = network.now()
        self.caller = Caller(network, site, self, name=peers.site_name, message_bytes_max=0)
        self.is_paced = False
        self.throttle: Throttle | None = None
        self._light_ticks = 0
        """Those since the last bulk in which the link was used."""

    @property
    def undelivered(self) -> int:
        """Parcels, and not recalls."""
        flows = self.flows.values()
        return sum(bool(each.counted_bytes) for flow in flows for each in flow.undelivered)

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
        self.peers.hear_from(self.site)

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
        self._settle = settle
        self._network = network
        self.site_link = site_link
        self.site_name = site_name
        self._flows: dict[tuple[str, str], _SessionFlow] = {}
        """By session and site: the flow that took the last parcel."""
        self._links: dict[str, list[_Link]] = {}
        self._blocked: Mapping[str, Failure] = {}
        self._senders: dict[str, _Sender] = {}
        self._silences: dict[str, Silence[Delivery]] = {}
        self._bursts = Bursts()
        self._pacer = Pacer()
        self._is_pacing = False
        self.sharers = Sharers()

    @property
    def undelivered(self) -> int:
        held = sum(len(silence.held) for silence in self._silences.values())
        return held + sum(link.undelivered for link in self._every_link())

    def waiting_bytes(self) -> Counter[str]:
        """By session. The destinations of one parcel share its bytes."""
        queues = (flow.undelivered for link in self._every_link() for flow in link.flows.values())
        parcels = {id(each.data): each for queue in queues for each in queue}
        sizes: Counter[str] = Counter()
        for delivery in parcels.values():
            sizes[delivery.source] += len(delivery.data)
        return sizes

    def send(self, transfer: Transfer, researcher: str, expires_at: float) -> None:
        """`expires_at` is the end of the sending session's lease."""
        source, now = transfer.stream, self._network.now()
        counted_bytes = len(transfer.parcel) + MESSAGE_OVERHEAD_BYTES
        self._sender(source, researcher)
        is_bulk = self._bursts.add(source, len(transfer.parcel) * len(transfer.destinations), now)
        is_paced = is_bulk and not self.site_link.is_contended
        parcel = frames.decode_parcel(transfer.parcel)
        data, parcel.data, is_first = parcel.data, frames.NO_BYTES, not parcel.start
        for to in transfer.destinations:
            parcel.stream, parcel.ticket = to.stream, to.ticket
            lead = envelopes.lead(parcel, len(data), expires_at)
            delivery = Delivery(source, researcher, to, lead, data, counted_bytes, is_first, now)
            self._deliver(delivery, is_paced)

    def sources_on_scarce_links(self) -> set[str]:
        """The sessions that have lately sent over a scarce link, this site's or a peer's."""
        return {source for (source, _), flow in self._flows.items() if flow.link.is_scarce}

    def drop(self, source: str, expires_at: float) -> None:
        """The session has ended, so its client has cancelled what it was still to receive."""
        if (sender := self._senders.pop(source, None)) is None:
            return
        for link in self._every_link():
            if flow := link.flows.get(source):
                for delivery in flow.take_back():
                    if not delivery.counted_bytes:
                        self._queue(flow, delivery)
        for silence in self._silences.values():
            silence.held = [delivery for delivery in silence.held if delivery.source != source]
        # After its lease, its parcels go by themselves.
        if self._network.now() < expires_at:
            self._recall(source, sender, None)

    def forsake(self, source: str, researcher: str, stream: str, failure: Failure) -> None:
        """The session's client has lost that other stream, so nothing more need go there."""
        sender = self._sender(source, researcher)
        if stream in sender.lost:
            return
        sender.lost[stream] = failure
        if len(sender.lost) > _LOSSES_REMEMBERED:
            del sender.lost[next(iter(sender.lost))]
        for link in self._every_link():
            flow = link.flows.get(source)
            if flow and any(each.destination.stream == stream for each in flow.undelivered):
                for delivery in flow.take_back():
                    self._deliver(delivery, link.is_paced)
        self._recall(source, sender, stream)

    def delivered(self, delivery: Delivery, incarnation: str) -> None:
        if delivery.counted_bytes:
            if sender := self._senders.get(delivery.source):
                to = delivery.destination
                sender.latest[to.site] = to.stream, self._network.now()
            self._settle(delivery, incarnation)

    def hear_from(self, site: str) -> None:
        if silence := self._silences.pop(site, None):
            for link in self._links.get(site, ()):
                link.caller.is_in_a_hurry = False
            for delivery in silence.held:
                self._deliver(delivery, is_paced=False)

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
        for site, silence in list(self._silences.items()):
            self._tend(site, silence, now)

    def lose(self, link: _Link, failure: Failure) -> None:
        self._links[link.site].remove(link)
        if not self._links[link.site]:
            del self._links[link.site]
        has_waited = errors.LeaseExpired.__name__ in (failure.kind, *failure.other_kinds) or (
            link.caller.incarnation is None and self._network.now() - link.began_at >= LEASE_S
        )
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
        failure = Failure.of(errors.SiteUnreachable, message).also(errors.ObjectLost)
        streams = {delivery.destination.stream for delivery in lost if delivery.counted_bytes}
        if has_waited and streams and not is_retried:
            self._silences.setdefault(link.site, Silence(failure)).add(streams)
        for delivery in lost:
            if is_retried:
                self._deliver(delivery, link.is_paced)
            else:
                self._fail(delivery, failure)
        if not has_waited:
            self.hear_from(link.site)

    def _sender(self, source: str, researcher: str) -> _Sender:
        if (sender := self._senders.get(source)) is None:
            sender = self._senders[source] = _Sender(researcher)
        return sender

    def _recall(self, source: str, sender: _Sender, only_stream: str | None) -> None:
        """A recall follows the session's parcels on each link that may still have one."""
        now = self._network.now()
        recent = {
            site: stream for site, (stream, at) in sender.latest.items() if now - at < LEASE_S
        }
        for site, links in list(self._links.items()):
            flows = [flow for link in links if (flow := link.flows.get(source))]
            wanted = {
                (flow, delivery.destination.stream): None
                for flow in flows
                for delivery in flow.undelivered
                if delivery.counted_bytes
            }
            if site in recent and only_stream in (None, recent[site]):
                flow = flows[0] if flows else self._flow_on(links[0], source, sender.researcher)
                wanted[flow, recent[site]] = None
            for flow, stream in wanted:
                if only_stream in (None, stream):
                    lead = frames.encode(envelopes.Recall(sender.researcher, stream, source))
                    to, data = Destination(site, stream, 0), frames.NO_BYTES
                    recall = Delivery(source, sender.researcher, to, lead, data, 0, True, now)
                    self._queue(flow, recall)

    def _tend(self, site: str, silence: Silence[Delivery], now: float) -> None:
        """Keeps a link dialling, so that the silence ends as soon as the site answers."""
        if silence.held and now - silence.held[0].queued_at > GRACE_S:
            held, silence.held = silence.held, []
            for delivery in held:
                self._fail(delivery, silence.failure)
        if silence.is_stale(now) or site in self._blocked:
            self.hear_from(site)
            return
        for link in self._links.get(site) or [self._open_link(site)]:
            link.caller.is_in_a_hurry = True

    def _every_link(self) -> list[_Link]:
        return [link for links in self._links.values() for link in links]

    def _fail(self, delivery: Delivery, failure: Failure) -> None:
        if not delivery.counted_bytes:
            return
        if silence := self._silences.get(delivery.destination.site):
            silence.note_failure(delivery.counted_bytes, self._network.now())
        origin = f"{delivery.source}/ticket {delivery.destination.ticket}"
        self._settle(delivery, msgspec.structs.replace(failure, origin=origin))

    def _deliver(self, delivery: Delivery, is_paced: bool) -> None:
        to, sender = delivery.destination, self._senders.get(delivery.source)
        silence = self._silences.get(to.site)
        if refusal := self._blocked.get(to.site):
            self._fail(delivery, Failure.of(errors.AccessDenied, refusal.message))
        elif delivery.counted_bytes and sender and to.stream in sender.lost:
            self._fail(delivery, sender.lost[to.stream])
        elif silence is None or to.stream not in silence.streams:
            self._queue(self._flow_for(delivery), delivery, is_paced)
        elif silence.is_failing_a_backlog(self._network.now()):
            self._fail(delivery, silence.failure)
        else:
            silence.held.append(delivery)

    def _queue(self, flow: _SessionFlow, delivery: Delivery, is_paced: bool = False) -> None:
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
        self._is_pacing = any(flow.undelivered for link in paced for flow in link.flows.values())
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
        flow = self._flow_on(self._link_for(source, site, size_class), source, delivery.researcher)
        flow.size_class, self._flows[key] = size_class, flow
        return flow

    def _flow_on(self, link: _Link, source: str, researcher: str) -> _SessionFlow:
        if (flow := link.flows.get(source)) is None:
            flow = link.flows[source] = _SessionFlow(link, self.site_link.user(researcher).outgoing)
        return flow

    def _link_for(self, source: str, site: str, size_class: int) -> _Link:
        alike, unused = [], []
        for link in self._links.get(site, ()):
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
        return self._open_link(site)

    def _open_link(self, site: str) -> _Link:
        self._links.setdefault(site, []).append(link := _Link(self._network, site, self))
        link.caller.flows.gauge = self.site_link
        link.caller.tick()
        return link
