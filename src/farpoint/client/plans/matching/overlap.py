"""Reorders a site's instructions so that large transfers travel while it computes.

The lead is what a site computes before its first transfer, such as a backward pass. It keeps its
order. Three kinds of later work move into it, each with the instructions that it needs:

- A send of round 0, as soon as the lead has made what it is copied from.
- A send of round 1, such as a share's mean, once the arrivals that it reads have most likely come.
- Whatever else reads arrivals, such as a parameter's update, on the same terms.

Speeds are unknown, so the lead after the first send is taken to last as long as the link needs for
all sends, and time is counted in bytes. On a faster link the arrivals are there earlier. On a
slower one the site waits for them, but with later sends queued, so the link has work.

Sites cannot deadlock. One that waits within its lead for a ticket of round n has made its sends of
rounds up to n with lower tickets, so a chain of waits leads to ever lower tickets or rounds.

After a site's last send, the rest goes in the order in which its arrivals were sent.
"""

import itertools
from collections import deque
from collections.abc import Container, Iterable, Mapping, Sequence

from farpoint.client.plans.matching.trace import NO_DEFINITION, Outline
from farpoint.client.transport.stream import Definition
from farpoint.wire import frames
from farpoint.wire import instructions as ins
from farpoint.wire.limits import MIB
from farpoint.wire.signature import Signature

SENT_BYTES_MIN = 2 * MIB
"""With less, larger blocks at the site are worth more than an early start."""
LAG_BYTES = 8 * MIB
"""A link of 1 Gbit/s carries this much in about the delay between two continents."""
AHEAD_BYTES_MAX = 24 * MIB
"""Of one round. Both rounds together stay within a site's credit, and so does what comes early."""
_PACKING = {"cat", "clone", "zeros_like"}
_NONE = -1

_decode_signature: frames.Decoder[Signature] = frames.Decoder(Signature)


class _Sends:
    """A site's sends of one round, in the order of their tickets."""

    def __init__(self, indices: Iterable[int], ahead_bytes_max: int) -> None:
        self.waiting, self._ahead_bytes_max = deque(indices), ahead_bytes_max
        self._recent: deque[tuple[int, int, float]] = deque()
        self._recent_bytes, self._settled_below = 0, _NONE

    def note(self, ticket: int, size_bytes: int, gone_at: float) -> None:
        self._recent.append((ticket, size_bytes, gone_at))
        self._recent_bytes += size_bytes

    def settled_below(self, now: float) -> int:
        """All with lower tickets are made, and so the peers' like sends have most likely come."""
        recent = self._recent
        while recent and (
            recent[0][2] + LAG_BYTES <= now or self._recent_bytes > self._ahead_bytes_max
        ):
            self._settled_below, size_bytes, _ = recent.popleft()
            self._recent_bytes -= size_bytes
        return self._settled_below


class Overlap:
    def __init__(
        self,
        outline: Outline,
        needs: Sequence[tuple[int, ...]],
        rounds: Sequence[int],
        tickets: Mapping[int, int],
    ) -> None:
        """`tickets` are by the index of each send and receive."""
        self._outline, self._needs, self._rounds, self._tickets = outline, needs, rounds, tickets
        transfers = (each for each in outline.others if isinstance(each, ins.Send | ins.Receive))
        self._sent_bytes = {
            index: each.layout.elements * each.layout.item_bytes
            for index, each in zip(tickets, transfers, strict=True)
            if isinstance(each, ins.Send)
        }
        self._placed = dict.fromkeys(each for each in tickets if each not in self._sent_bytes)
        """In their new order, which begins with the receives."""
        self._link_free_at = 0.0
        self._all_sends = _Sends((), 2 * AHEAD_BYTES_MAX)
        """A site that adds nothing up cannot tell when means come, so it reads them late."""
        self._last_lead: list[int] = []
        """For each instruction, the last of the lead that it needs, directly or not."""
        self._last_ticket: list[int] = []
        """And the last arrival."""

    def improved(self, order: list[int]) -> list[int]:
        """`order` makes all sends of a round before it reads an arrival of that round."""
        if sum(self._sent_bytes.values()) < SENT_BYTES_MIN:
            return order
        lead_end = self._lead_end()
        self._trace_needs(lead_end)
        self._interleave(order, lead_end)
        rest = deque(index for index in order if index not in self._placed)
        unsent = self._sent_bytes.keys() - self._placed.keys()
        while rest and (unsent or self._last_ticket[rest[0]] == _NONE):
            unsent.discard(rest[0])
            self._placed[rest.popleft()] = None
        for _, group in itertools.groupby(self._readers(rest), self._last_ticket.__getitem__):
            self._place(group)
        self._place(rest)
        return list(self._placed)

    def _lead_end(self) -> int:
        """The copies that pack the first piece are no part of the lead."""
        definitions, keys = self._outline.definitions, self._outline.rows[:, 0].tolist()
        end = 0
        for index in range(min(self._sent_bytes)):
            if index in self._tickets:
                continue
            if self._rounds[index]:
                break
            if keys[index] == NO_DEFINITION or not _packs(definitions[keys[index]]):
                end = index + 1
        return end

    def _trace_needs(self, lead_end: int) -> None:
        leads, tickets = self._last_lead, self._last_ticket
        for index, earlier in enumerate(self._needs):
            if index in self._tickets and index not in self._sent_bytes:
                leads.append(_NONE)
                tickets.append(self._tickets[index])
            else:
                last_lead = max(map(leads.__getitem__, earlier), default=_NONE)
                leads.append(index if index < lead_end else last_lead)
                tickets.append(max(map(tickets.__getitem__, earlier), default=_NONE))

    def _interleave(self, order: list[int], lead_end: int) -> None:
        """Follows `order` until the last send of round 0 is made."""
        rounds, sends, placed = self._rounds, self._sent_bytes, self._placed
        firsts, seconds = (
            _Sends([each for each in sends if rounds[each] == n], AHEAD_BYTES_MAX) for n in (0, 1)
        )
        readers = deque(self._readers(each for each in order if rounds[each] <= 2))
        unread = deque(each for each in readers if rounds[each] == 1)
        ahead = _Sends((), AHEAD_BYTES_MAX)
        lead, start = _NONE, self._last_lead[min(sends)]
        pace_bytes = sum(sends.values()) / max(lead_end - start, 1)
        for index in order:
            if not firsts.waiting:
                return
            placed[index] = None
            if index < lead_end and index not in self._tickets:
                lead = index
            now = pace_bytes * max(lead - start, 0)
            while firsts.waiting and (
                firsts.waiting[0] in placed
                or self._last_lead[firsts.waiting[0]] <= lead < lead_end - 1
            ):
                ahead.note(self._tickets[firsts.waiting[0]], sends[firsts.waiting[0]], 0)
                self._send_next(firsts, now)
                # Whatever they need of the lead, or a peer that stalls would be flooded.
                while unread and self._last_ticket[unread[0]] < ahead.settled_below(0):
                    # The peer may wait for one of these before it sends that arrival.
                    ticket = self._last_ticket[unread[0]]
                    while seconds.waiting and self._tickets[seconds.waiting[0]] < ticket:
                        self._send_next(seconds, now)
                    self._place([unread.popleft()])
            below = firsts.settled_below(now)
            while self._is_due(seconds.waiting, lead, below):
                self._send_next(seconds, now)
            below = min(
                below,
                seconds.settled_below(now) if seconds.waiting else self._all_sends.settled_below(0),
            )
            due = []
            while self._is_due(readers, lead, below):
                due.append(readers.popleft())
            self._place(due)

    def _send_next(self, sends: _Sends, now: float) -> None:
        self._place([send := sends.waiting.popleft()])
        self._link_free_at = max(self._link_free_at, now) + self._sent_bytes[send]
        sends.note(self._tickets[send], self._sent_bytes[send], self._link_free_at)
        self._all_sends.note(self._tickets[send], self._sent_bytes[send], self._link_free_at)

    def _is_due(self, waiting: deque[int], lead: int, below: int) -> bool:
        """Whether the first needs no more of the lead, and only arrivals below that ticket."""
        return bool(waiting) and (
            self._last_lead[waiting[0]] <= lead and self._last_ticket[waiting[0]] < below
        )

    def _readers(self, indices: Iterable[int]) -> list[int]:
        """Those that need an arrival, in the order of the last that each needs."""
        tickets = self._last_ticket
        readers = (each for each in indices if tickets[each] != _NONE and each not in self._tickets)
        return sorted(readers, key=tickets.__getitem__)

    def _place(self, indices: Iterable[int]) -> None:
        self._placed |= dict.fromkeys(with_ancestors(indices, self._needs, self._placed))


def _packs(definition: Definition) -> bool:
    return _decode_signature(definition.signature).operation.partition(".")[0] in _PACKING


def with_ancestors(
    indices: Iterable[int], needs: Sequence[tuple[int, ...]], placed: Container[int]
) -> list[int]:
    """These instructions and all that they need, but for those that are placed, in their order."""
    missing, pending = set(), list(indices)
    while pending:
        if (each := pending.pop()) not in missing and each not in placed:
            missing.add(each)
            pending += needs[each]
    return sorted(missing)
