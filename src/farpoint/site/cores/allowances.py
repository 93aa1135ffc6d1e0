"""The door's part: it pays each researcher an equal share of the cores, into their executors."""

import heapq
import math
from collections import defaultdict
from collections.abc import Iterable
from dataclasses import dataclass

from farpoint.site.cores.table import IDLE, WAITING, CoreTable

_MARGIN = 1.25
"""A step costs more at a crowded site than alone, since it finds the caches cold."""
_SAVED_S = 2.0
"""A share of this much time can be saved up, as while a mean is on its way."""
_OPENING_S = 0.02
"""A new executor's first turns need not wait for a payment."""
_UNSERVED_S = 0.5
"""Payments shrink once the queue is owed this much of each core, and stop at three times that."""
_SLOWEST_PART = 0.05
"""So many of the researchers are paid twice, since a full site has nothing spare for them."""
_REFUNDED_PART, _REFUNDS_S_MAX, _REFUNDS_GROWTH = 0.75, 0.75, 0.1
"""First steps, compiling and evaluations cost tenths of a second, which on a share of a busy site
would be a stall of many seconds. So most of an unusual cost is refunded, up to a limit that grows
back by a part of the share."""
_ELAPSED_S_MAX = 1.0
_REMEMBERED_S = 60.0
"""A researcher who comes back sooner finds their refunds as they left them."""


@dataclass(slots=True)
class _Refunds:
    left_s: float = _REFUNDS_S_MAX
    seen_at: float = 0.0


class Allowances:
    def __init__(self, table: CoreTable, cores: int) -> None:
        self._table, self._cores = table, cores
        self._paid_at = -math.inf
        self._charged_s: dict[int, float] = {}
        self._unusual_s: dict[int, float] = {}
        """Both by slot, as of the last payment."""
        self._refunds: defaultdict[str, _Refunds] = defaultdict(_Refunds)

    def open(self, slot: int) -> None:
        self._table.open(slot, _OPENING_S)
        self._charged_s[slot] = self._unusual_s[slot] = 0.0

    def close(self, slot: int) -> None:
        self._table.close(slot)
        del self._charged_s[slot], self._unusual_s[slot]

    def pay(self, sessions: Iterable[tuple[str, int]], now: float) -> None:
        """Call it at each tick, with every session's researcher and slot."""
        table = self._table
        elapsed_s, self._paid_at = min(now - self._paid_at, _ELAPSED_S_MAX), now
        slots_of: defaultdict[str, set[int]] = defaultdict(set)
        for researcher, slot in sessions:
            slots_of[researcher].add(slot)
        for name in [n for n, each in self._refunds.items() if now - each.seen_at > _REMEMBERED_S]:
            del self._refunds[name]
        if not slots_of:
            return
        share = self._cores / len(slots_of)
        share = min(share * _MARGIN, max(share, 1))
        self._set_limits(slots_of.values(), share * _SAVED_S)
        waiting = {slot for slot in self._charged_s if table.state[slot] == WAITING}
        # The cores may not give what is promised, as when the door needs one. All then get less.
        unserved_s = sum(max(table.balance_s(slot), 0) for slot in waiting) / self._cores
        income_s = share * elapsed_s * min(max((3 - unserved_s / _UNSERVED_S) / 2, 0), 1)
        slowest = heapq.nsmallest(
            int(len(slots_of) * _SLOWEST_PART),
            (name for name, slots in slots_of.items() if not waiting.isdisjoint(slots)),
            key=lambda name: table.pace(min(slots_of[name])),
        )
        for name, slots in slots_of.items():
            refunds = self._refunds[name]
            refunds.left_s = min(refunds.left_s + income_s * _REFUNDS_GROWTH, _REFUNDS_S_MAX)
            refunds.seen_at = now
            self._refund(slots, refunds)
            self._divide(slots, income_s * (1 + (name in slowest)))
        for slot in waiting:
            table.update_rank(slot)

    def _set_limits(self, groups: Iterable[set[int]], saved_s: float) -> None:
        """A researcher's active executors divide what one may save, and add up their steps."""
        table = self._table
        active = {
            slot
            for slot, earlier_s in self._charged_s.items()
            if table.state[slot] != IDLE or table.charged_s[slot] != earlier_s
        }
        limits_s: defaultdict[int, float] = defaultdict(float)
        other_steps_per_s: defaultdict[int, float] = defaultdict(float)
        for slots in groups:
            part_s = saved_s / max(len(slots & active), 1)
            steps_per_s = sum([table.steps_per_s[slot] for slot in slots])
            for slot in slots:
                limits_s[slot] += part_s
                other_steps_per_s[slot] += max(steps_per_s - table.steps_per_s[slot], 0)
        for slot, limit_s in limits_s.items():
            table.saved_s_max[slot] = limit_s
            table.other_steps_per_s[slot] = other_steps_per_s[slot]
            charged_s = self._charged_s[slot] = table.charged_s[slot]
            table.allowed_s[slot] = min(table.allowed_s[slot], charged_s + limit_s)

    def _refund(self, slots: set[int], refunds: _Refunds) -> None:
        for slot in slots:
            earlier_s, self._unusual_s[slot] = self._unusual_s[slot], self._table.unusual_s[slot]
            if (unusual_s := self._unusual_s[slot] - earlier_s) > 0:
                paid_s = min(unusual_s * _REFUNDED_PART, refunds.left_s, self._room_s(slot))
                self._table.allowed_s[slot] += paid_s
                refunds.left_s -= paid_s

    def _divide(self, slots: set[int], income_s: float) -> None:
        """Equally, except that what one has no room for goes to the others."""
        for earlier, (room_s, slot) in enumerate(sorted((self._room_s(s), s) for s in slots)):
            paid_s = min(room_s, income_s / (len(slots) - earlier))
            self._table.allowed_s[slot] += paid_s
            income_s -= paid_s

    def _room_s(self, slot: int) -> float:
        return max(self._table.saved_s_max[slot] - self._table.balance_s(slot), 0)
