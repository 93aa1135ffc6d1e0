"""Carries parcels to other sites, over one leased stream for each."""

from collections import deque
from collections.abc import Callable

from farpoint import errors
from farpoint.site.orders import Transfer
from farpoint.wire.caller import Caller
from farpoint.wire.network import Network
from farpoint.wire.replies import Failure

_IDLE_S = 120.0

Outcome = Callable[[Transfer, Failure | str], None]
"""Takes why a transfer was not delivered, or else the incarnation of the site that has it."""


class _Link:
    def __init__(self, network: Network, site: str, peers: "Peers") -> None:
        self.site = site
        self.undelivered: deque[Transfer] = deque()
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
        """`settle` is called once for each transfer, when it is delivered or cannot be."""
        self.settle = settle
        self._network = network
        self._site_name = site_name
        self._links: dict[str, _Link] = {}

    @property
    def undelivered(self) -> int:
        return sum(len(link.undelivered) for link in self._links.values())

    def send(self, transfer: Transfer) -> None:
        link = self._links.get(transfer.site)
        if link is None:
            link = self._links[transfer.site] = _Link(self._network, transfer.site, self)
            link.caller.tick()
        link.used_at = self._network.now()
        link.undelivered.append(transfer)
        link.caller.send(transfer.parcel)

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
        for transfer in link.undelivered:
            if is_retried:
                self.send(transfer)
            else:
                origin = f"{transfer.stream}/ticket {transfer.ticket}"
                self.settle(transfer, Failure.of(errors.SiteUnreachable, message, origin))
