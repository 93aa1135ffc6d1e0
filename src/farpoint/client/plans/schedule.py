"""Orders one site's instructions so that every value leaves as soon as it is ready.

A send's round is the length of the longest chain of transfers that it depends on. A site makes
all its sends of rounds up to n before it reads an arrival of round n, so the sites cannot
deadlock, and no send waits behind an arrival that it does not need. All else keeps its order.
"""

from collections import defaultdict

from farpoint.client.plans.trace import Event, effects_of
from farpoint.wire import instructions as ins


def by_site(events: list[Event], site_count: int) -> list[list[Event]]:
    """Each site's events: its receives, with tickets rising, and then the rest."""
    needs, rounds = _dependencies(events)
    ordered = []
    for site in range(site_count):
        own = [index for index, event in enumerate(events) if event.site == site]
        ordered.append([events[index] for index in _Order(events, needs, rounds, own).result])
    return ordered


def _dependencies(events: list[Event]) -> tuple[list[set[int]], list[int]]:
    """For each event: the earlier ones at its site that it must follow, and its round."""
    needs: list[set[int]] = []
    rounds: list[int] = []
    writer: dict[int, int] = {}
    readers: dict[int, list[int]] = defaultdict(list)
    sent_in: dict[int, int] = {}
    for index, event in enumerate(events):
        read, written = _accesses(event)
        earlier = {writer[slot] for slot in (*read, *written) if slot in writer}
        for slot in written:
            earlier.update(readers.pop(slot, ()))
            writer[slot] = index
        for slot in read:
            readers[slot].append(index)
        needs.append(earlier)
        rounds.append(max((rounds[each] for each in earlier), default=0))
        if isinstance(event.instruction, ins.Send):
            sent_in[event.instruction.ticket] = rounds[index]
        elif isinstance(event.instruction, ins.Receive):
            rounds[index] = sent_in[event.instruction.ticket] + 1
    return needs, rounds


def _accesses(event: Event) -> tuple[list[int], list[int]]:
    """The slots read and written. A site's generator counts as a slot, with a negative number."""
    generator = -1 - event.site
    match event.instruction:
        case ins.Call(operands=operands, results=results):
            assert event.definition
            written, is_random = effects_of(event.definition)
            return operands, [*results, *(operands[i] for i in written), *[generator] * is_random]
        case ins.Send(operand=slot):
            return [slot], []
        case ins.Upload(result=slot) | ins.Receive(result=slot):
            return [], [slot]
        case ins.SaveGenerator(result=slot):
            return [generator], [slot]
        case ins.LoadGenerator(operand=slot):
            return [slot], [generator]
    raise AssertionError("a recording holds no other instruction")


class _Order:
    def __init__(
        self, events: list[Event], needs: list[set[int]], rounds: list[int], own: list[int]
    ) -> None:
        self.result = [index for index in own if isinstance(events[index].instruction, ins.Receive)]
        self._needs = needs
        self._placed = set(self.result)
        sends = [index for index in own if isinstance(events[index].instruction, ins.Send)]
        self._followers: dict[int, list[int]] = defaultdict(list)
        """By event: the sends of the value that it writes. A send needs nothing else."""
        for send in sends:
            for earlier in needs[send]:
                self._followers[earlier].append(send)
        waiting = sorted(sends, key=lambda send: (rounds[send], send), reverse=True)
        for send in sends:
            if not needs[send]:
                self._place(send)
        for index in own:
            if index not in self._placed:
                while waiting and rounds[waiting[-1]] < rounds[index]:
                    self._place_with_ancestors(waiting.pop())
                self._place(index)

    def _place_with_ancestors(self, index: int) -> None:
        missing, pending = set(), [index]
        while pending:
            if (each := pending.pop()) not in missing and each not in self._placed:
                missing.add(each)
                pending += self._needs[each]
        for each in sorted(missing):
            self._place(each)

    def _place(self, index: int) -> None:
        if index not in self._placed:
            self._placed.add(index)
            self.result.append(index)
            for send in self._followers.get(index, ()):
                self._place(send)
