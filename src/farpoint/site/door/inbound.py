"""What each peer's links to this site may hold between them."""

from farpoint.config import SiteConfig
from farpoint.errors import AccessDenied, QuotaExceeded
from farpoint.wire.limits import CREDIT_BYTES
from farpoint.wire.multiplexer import Multiplexer

_LINKS_A_PEER_MAX = 256
"""A peer has some 50 at most, and those that it had before a restart last for a lease."""


class Inbound:
    def __init__(self, config: SiteConfig) -> None:
        self._name = config.name
        self._links: dict[str, set[Multiplexer]] = {peer: set() for peer in config.peers}
        self._unfinished_bytes_max = max(config.memory_bytes // 2, CREDIT_BYTES)

    def admit(self, link: Multiplexer) -> None:
        if (links := self._links.get(link.party)) is None:
            raise AccessDenied(
                f"{link.party} is not among its peers: ask {self._name}'s steward to add it "
                "under [peers]"
            )
        if len(links) >= _LINKS_A_PEER_MAX:
            raise QuotaExceeded(f"{link.party} has its limit of {_LINKS_A_PEER_MAX} links")
        links.add(link)

    def forget(self, link: Multiplexer) -> None:
        self._links[link.party].discard(link)

    def check(self, peer: str) -> None:
        """Call it when a message of the peer's has grown."""
        size_bytes = sum(link.channel.unfinished_bytes for link in self._links[peer])
        if size_bytes > self._unfinished_bytes_max:
            raise QuotaExceeded(
                f"{peer}'s unfinished parcels pass the limit of {self._unfinished_bytes_max} bytes"
            )
