"""Carries parcels to other sites, over one leased stream for each."""

from collections import deque
from collections.abc import Callable
from dataclasses import dataclass

from farpoint import errors
from farpoint.site.orders import Destination, Transfer
from farpoint.wire import frames
from farpoint.wire.caller import Caller
from farpoint.wire.network import Network
from farpoint.wire.replies import Failure

_IDLE_S = 120.0


@dataclass(slots=True)
class Delivery:
    """A transfer's parcel on its way to one of its destinations."""

    source: str
    destination: Destination
    parcel: bytes | memoryview
    counted_bytes: int
    """What it counts for against its session's credit."""


Outcome = Callable[[Delivery, Failure | str], None]
"""Takes why a parcel was not delivered, or else the incarnation of the site that has it."""


class _Link:
    def __init__(self, network: Network, site: str, peers: "Peers") -> None:
        self.site = site
        self.undelivered: deque[Delivery] = deque()
        self.used_at = network.now()
        self.caller = Caller(network, site, self)
        self._peers = peers

    def connected(self) -> None:
        """Nothing urgent travels between sites."""

    def message(self, data: bytes | memoryview) -> None:
        raise errors.ProtocolError("a peer sent a message against the flow of its link")

    def delivered(self) -> None:
        assert self.caller.incarnation
        self._peers.settle(self.undelivered.popleft(), self.caller.incarnation)

    def ended(self, failure: Failure) -> None:
        self._peers.lose(self, failure)


class Peers:
    def __init__(self, network: Network, site_name: str, settle: Outcome) -> None:
        """`settle` is called once for each delivery, when it is made or cannot be."""
        self.settle = settle
        self._network = network
        self._site_name = site_name
        self._links: dict[str, _Link] = {}

    @property
    def undelivered(self) -> int:
        return sum(len(link.undelivered) for link in self._links.values())

    def send(self, transfer: Transfer) -> None:
        first, *others = transfer.destinations
        source, counted_bytes = transfer.stream, len(transfer.parcel)
        self._deliver(Delivery(source, first, transfer.parcel, counted_bytes))
        if others:
            parcel = frames.decode_parcel(transfer.parcel)
            for other in others:
                parcel.stream, parcel.ticket = other.stream, other.ticket
                self._deliver(Delivery(source, other, frames.encode(parcel), counted_bytes))

    def tick(self) -> None:
        for link in list(self._links.values()):
            if not link.undelivered and self._network.now() - link.used_at > _IDLE_S:
                link.caller.end(Failure.of(errors.SiteUnreachable, "the link is idle"))
            else:
                link.caller.tick()

    def lose(self, link: _Link, failure: Failure) -> None:
        del self._links[link.site]
        # A peer that has restarted is up, and may hold new sessions. A repeated parcel is dropped.
        is_retried = failure.kind == errors.ObjectLost.__name__ and link.caller.incarnation
        message = f"{self._site_name} cannot send a tensor to {link.site}: {failure.message}"
        for delivery in link.undelivered:
            if is_retried:
                self._deliver(delivery)
            else:
                origin = f"{delivery.source}/ticket {delivery.destination.ticket}"
                self.settle(delivery, Failure.of(errors.SiteUnreachable, message, origin))

    def _deliver(self, delivery: Delivery) -> None:
        site = delivery.destination.site
        link = self._links.get(site)
        if link is None:
            link = self._links[site] = _Link(self._network, site, self)
            link.caller.tick()
        link.used_at = self._network.now()
        link.undelivered.append(delivery)
        link.caller.send(delivery.parcel)
