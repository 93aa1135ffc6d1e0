"""Divides one direction of a site's link among researchers, and a researcher's among their flows.

Whoever has had less than an equal share goes first. What they leave goes to the researchers with
the fewest steps a second. Bytes are handed out evenly in time, at the rate that the link can carry.
"""

import heapq
import itertools
import math
from typing import Protocol

from farpoint.site.door.link_rate import LinkRate
from farpoint.wire.limits import KIB, MIB
from farpoint.wire.network import Network

_TURN_S = 0.0015
"""Of the link's time. It is how long one turn can delay a small parcel."""
_TURN_BYTES = (8 * KIB, MIB)
_SLACK_S = 0.003
"""A late timer may catch up this much, and a new flow may start this early."""
_SAVED_S = 3.0
"""A researcher who computes between means keeps this much of their unused share."""
_HEAD_START_S = 0.1
"""For a short message, so that it does not wait for a round of its researcher's long ones."""
_TINY_BYTES = 2 * KIB
_OVERDRAFT_S = 0.5
"""A tiny message needs no turn until its researcher is this far past their share."""
_TURNS_AT_ONCE_MAX = 256
"""Then the door sees to its other work."""


class Claim(Protocol):
    """Bytes that wait to be sent, or to be granted."""

    waiting_bytes: int

    @property
    def party(self) -> str | None:
        """Who is at the other end, if their word alone may hold it back."""

    @property
    def ready_bytes(self) -> int:
        """Those of them that could go now."""

    def take(self, bytes_max: int) -> int:
        """Gives how many went. A claim that gives none must ask for a turn again."""


class ResearcherShare:
    def __init__(self, link: "LinkShares") -> None:
        self.claims: list[tuple[float, int, Claim]] = []
        """A heap, with the one that has waited longest first."""
        self.paid_until = -math.inf
        """The time by which an equal share would have carried their bytes."""
        self.speed_class = 0
        """Lower for fewer steps a second."""
        self.surplus_bytes = 0
        self.waiting_since = 0.0
        self._link = link

    @property
    def is_limited(self) -> bool:
        return self._link.bytes_s < math.inf

    def defers(self, claim: Claim) -> bool:
        """Whether the claim must take turns. If so, it is given them."""
        return self._link.defers(self, claim)

    def waited(self, since: float) -> None:
        """Bytes have passed that waited from that time on."""


class LinkShares:
    def __init__(self, network: Network) -> None:
        self.rate = LinkRate()
        self.researchers = 1
        """Those who are using the link."""
        self._network = network
        self._waiting: dict[ResearcherShare, None] = {}
        self._queued: set[Claim] = set()
        self._order = itertools.count()
        self._free_at = 0.0
        self._surplus_bytes = 0
        """That of the last researcher to be given any, so that none can save it up."""
        self._is_timer_set = False

    @property
    def bytes_s(self) -> float:
        return self.rate.bytes_s if self.rate.is_applied else math.inf

    def limits(self, party: str | None) -> bool:
        return self.bytes_s < math.inf and self.rate.binds(party)

    def defers(self, share: ResearcherShare, claim: Claim) -> bool:
        if claim in self._queued:
            return True
        if not self.limits(claim.party):
            return False
        now, size_bytes = self._network.now(), claim.ready_bytes
        if size_bytes <= _TINY_BYTES and share.paid_until < now + _OVERDRAFT_S:
            self._charge(share, size_bytes, now, is_owed=True)
            return False
        if share not in self._waiting:
            self._waiting[share], share.waiting_since = None, now
            share.surplus_bytes = max(share.surplus_bytes, self._surplus_bytes)
        self._queued.add(claim)
        is_short = claim.waiting_bytes <= self._turn_bytes()
        self._line_up(share, claim, now - is_short * _HEAD_START_S)
        if self._free_at <= now + _SLACK_S and share.paid_until <= now:
            self._serve(share, now)
        self._serve_all()
        return True

    def _turn_bytes(self) -> int:
        least, most = _TURN_BYTES
        return int(min(max(self.bytes_s * _TURN_S, least), most))

    def _line_up(self, share: ResearcherShare, claim: Claim, since: float) -> None:
        heapq.heappush(share.claims, (since, next(self._order), claim))

    def _ring(self) -> None:
        self._is_timer_set = False
        self._serve_all()

    def _serve_all(self) -> None:
        now, waiting = self._network.now(), self._waiting
        for _ in range(_TURNS_AT_ONCE_MAX):
            if not waiting or self._free_at > now:
                break
            share = min(waiting, key=lambda each: each.paid_until)
            if share.paid_until > now:
                share = min(waiting, key=lambda each: (each.speed_class, each.surplus_bytes))
            self._serve(share, now)
        if waiting:
            self.rate.has_held_back = True
            if not self._is_timer_set:
                self._is_timer_set = True
                self._network.later(max(self._free_at - now, 0), self._ring)

    def _serve(self, share: ResearcherShare, now: float) -> None:
        claim = heapq.heappop(share.claims)[-1]
        turn_bytes, ready_bytes = self._turn_bytes(), claim.ready_bytes
        is_limited = self.limits(claim.party)
        # A short rest goes in this turn, which saves a frame.
        is_whole = not is_limited or 2 * ready_bytes < 3 * turn_bytes
        size_bytes = claim.take(ready_bytes if is_whole else turn_bytes)
        self._charge(share, size_bytes * is_limited, now, is_owed=share.paid_until <= now)
        share.waited(share.waiting_since)
        if size_bytes and claim.ready_bytes > 0:
            self._line_up(share, claim, now)
        else:
            self._queued.remove(claim)
            if not share.claims:
                del self._waiting[share]

    def _charge(self, share: ResearcherShare, size_bytes: int, now: float, is_owed: bool) -> None:
        link_s = size_bytes / self.bytes_s
        self._free_at = max(self._free_at, now - _SLACK_S) + link_s
        if is_owed:
            share.paid_until = max(share.paid_until, now - _SAVED_S) + link_s * self.researchers
        else:
            self._surplus_bytes = share.surplus_bytes
            share.surplus_bytes += size_bytes
