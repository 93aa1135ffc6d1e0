"""Orders one site's instructions so that every value leaves as soon as it is ready.

A send's round is the length of the longest chain of transfers that it depends on. A site makes
all its sends of rounds up to n before it reads an arrival of round n, so the sites cannot
deadlock, and no send waits behind an arrival that it does not need. All else keeps its order,
unless the transfers are large: see `overlap`.
"""

from collections import defaultdict
from collections.abc import Iterator, Sequence
from typing import NamedTuple

from farpoint.client.plans.matching.overlap import Overlap, with_ancestors
from farpoint.client.plans.matching.trace import NO_DEFINITION, Outline, effects_of
from farpoint.wire import instructions as ins

_GENERATOR = -1
"""It counts as a slot."""


class Placement(NamedTuple):
    """Where a site's sends and receives stand among all those of a segment."""

    tickets: tuple[int, ...] = ()
    """Counted from the segment's first."""
    rounds: tuple[int, ...] = ()
    """Empty if the instructions keep their order, which they do at all the sites or at none."""


class Dependencies:
    def __init__(self, outline: Outline) -> None:
        self._outline = outline
        self.needs: list[tuple[int, ...]] = []
        """For each instruction, the earlier ones that it must follow."""
        self.transfers: dict[int, bool] = {}
        """By index: whether it is a send, and not a receive."""
        writer: dict[int, int] = {}
        readers: dict[int, list[int]] = defaultdict(list)
        for index, (read, written) in enumerate(self._accesses(outline)):
            earlier = {writer[slot] for slot in read if slot in writer}
            # A call may write several views of one slot, and must not follow itself.
            for slot in set(written):
                if slot in writer:
                    earlier.add(writer[slot])
                if slot in readers:
                    earlier.update(readers.pop(slot))
                writer[slot] = index
            for slot in read:
                readers[slot].append(index)
            self.needs.append(tuple(earlier))

    def rounds(
        self, result: list[int], sent_in: dict[int, int], tickets: Sequence[int]
    ) -> Iterator[int]:
        """Fills `result`, and pauses with each transfer's ticket before it takes that transfer."""
        own = dict(zip(self.transfers, tickets, strict=True))
        for index, earlier in enumerate(self.needs):
            result.append(max(map(result.__getitem__, earlier)) if earlier else 0)
            if index in own:
                yield own[index]
                if self.transfers[index]:
                    sent_in[own[index]] = result[index]
                else:
                    result[index] = sent_in[own[index]] + 1

    def order(self, placement: Placement) -> list[int]:
        """The indices of its receives, with tickets rising, and then of the rest."""
        rounds: list[int] = []
        arrivals = zip(placement.tickets, placement.rounds, strict=True)
        list(self.rounds(rounds, {ticket: at - 1 for ticket, at in arrivals}, placement.tickets))
        tickets = dict(zip(self.transfers, placement.tickets, strict=True))
        overlap = Overlap(self._outline, self.needs, rounds, tickets)
        return overlap.improved(_Order(self, rounds).result)

    def _accesses(self, outline: Outline) -> Iterator[tuple[list[int], list[int]]]:
        """The slots that each instruction reads and writes."""
        effects = {number: effects_of(each) for number, each in outline.definitions.items()}
        others = iter(outline.others)
        for index, (key, read, _, _, written) in enumerate(
            outline.walk(outline.slots.tolist(), [])
        ):
            if key != NO_DEFINITION:
                changed, is_random = effects[key]
                if changed or is_random:
                    written += [read[at] for at in changed] + [_GENERATOR] * is_random
            elif isinstance(other := next(others), ins.Send | ins.Receive):
                self.transfers[index] = isinstance(other, ins.Send)
            elif isinstance(other, ins.SaveGenerator):
                read.append(_GENERATOR)
            elif isinstance(other, ins.LoadGenerator):
                written.append(_GENERATOR)
            yield read, written


def placements(
    sites: Sequence[Dependencies], tickets: Sequence[tuple[int, ...]]
) -> list[Placement]:
    """Tickets rise along every stream, so taking the transfers in that order finds all rounds."""
    sent_in: dict[int, int] = {}
    rounds: list[list[int]] = [[] for _ in sites]
    turns = []
    for site, own, result in zip(sites, tickets, rounds, strict=True):
        progress = site.rounds(result, sent_in, own)
        next(progress, None)
        pairs = zip(own, site.transfers.values(), strict=True)
        turns += [((ticket, not is_send), progress) for ticket, is_send in pairs]
    for _, progress in sorted(turns, key=lambda turn: turn[0]):
        next(progress, None)
    return [
        Placement(own, tuple(result[index] for index in site.transfers))
        for site, own, result in zip(sites, tickets, rounds, strict=True)
    ]


class _Order:
    def __init__(self, site: Dependencies, rounds: list[int]) -> None:
        self.result = [index for index, is_send in site.transfers.items() if not is_send]
        self._needs = needs = site.needs
        self._placed = set(self.result)
        sends = [index for index, is_send in site.transfers.items() if is_send]
        self._followers: dict[int, list[int]] = defaultdict(list)
        """By instruction: the sends of the value that it writes. A send needs nothing else."""
        for send in sends:
            for earlier in needs[send]:
                self._followers[earlier].append(send)
        waiting = sorted(sends, key=lambda send: (rounds[send], send), reverse=True)
        for send in sends:
            if not needs[send]:
                self._place(send)
        for index in range(len(needs)):
            if index not in self._placed:
                while waiting and rounds[waiting[-1]] < rounds[index]:
                    self._place_with_ancestors(waiting.pop())
                self._place(index)

    def _place_with_ancestors(self, index: int) -> None:
        for each in with_ancestors([index], self._needs, self._placed):
            self._place(each)

    def _place(self, index: int) -> None:
        if index not in self._placed:
            self._placed.add(index)
            self.result.append(index)
            for send in self._followers.get(index, ()):
                self._place(send)
