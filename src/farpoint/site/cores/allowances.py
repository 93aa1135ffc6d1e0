"""The door's part: it pays each researcher an equal share of the cores, into their executors."""

from collections import defaultdict
from collections.abc import Iterable

import numpy as np

from farpoint.site.cores.table import IDLE, WAITING, CoreTable
from farpoint.wire.limits import TICK_S

_MARGIN = 1.25
"""A step costs more at a crowded site than alone, since it finds the caches cold."""
_SAVED_S = 2.0
"""A share of this much time can be saved up, as while a mean is on its way."""
_OPENING_S = 0.02
"""A new executor's first turns need not wait for a payment."""


class Allowances:
    def __init__(self, table: CoreTable, cores: int) -> None:
        self._table, self._cores = table, cores
        self._charged_s = table.charged_s.copy()
        self._paid_at = float("-inf")

    def open(self, slot: int) -> None:
        table = self._table
        table.slots = max(table.slots, slot + 1)
        table.allowed_s[slot] = table.saved_s_max[slot] = _OPENING_S

    def close(self, slot: int) -> None:
        self._table.clear(slot)

    def pay(self, sessions: Iterable[tuple[str, int]], now: float) -> None:
        """Call it at each tick, with every session's researcher and slot."""
        table, count = self._table, self._table.slots
        elapsed_s, self._paid_at = min(now - self._paid_at, 4 * TICK_S), now
        slots_of: defaultdict[str, set[int]] = defaultdict(set)
        for researcher, slot in sessions:
            slots_of[researcher].add(slot)
        if not slots_of:
            return
        share = self._cores / len(slots_of)
        share = min(share * _MARGIN, max(share, 1))
        charged_s, states = table.charged_s[:count].copy(), table.states[:count]
        is_active = ((charged_s != self._charged_s[:count]) | (states != IDLE)).tolist()
        self._charged_s[:count] = charged_s
        balances_s = table.allowed_s[:count] - charged_s
        # The cores may not give what is promised, as when the door needs one. All then get less.
        unserved_s = float(balances_s[states == WAITING].clip(0).sum())
        income_s = share * elapsed_s * min(max(1.5 - unserved_s / self._cores, 0), 1)
        saved_s_max = [0.0] * count
        for slots in slots_of.values():
            part_s = share * _SAVED_S / max(sum(is_active[slot] for slot in slots), 1)
            for slot in slots:
                saved_s_max[slot] += part_s
        limits_s = np.where(saved_s_max, saved_s_max, _OPENING_S)
        room_s = (limits_s - balances_s).clip(0).tolist()
        for slots in slots_of.values():
            left_s = income_s
            for earlier, slot in enumerate(sorted(slots, key=room_s.__getitem__)):
                paid_s = min(room_s[slot], left_s / (len(slots) - earlier))
                room_s[slot] -= paid_s
                left_s -= paid_s
        self._add_up_steps(slots_of.values())
        table.saved_s_max[:count] = limits_s
        table.allowed_s[:count] = charged_s + limits_s - room_s

    def _add_up_steps(self, groups: Iterable[set[int]]) -> None:
        rates = self._table.steps_per_s[: self._table.slots].tolist()
        others = [0.0] * len(rates)
        for slots in groups:
            total = sum(rates[slot] for slot in slots)
            for slot in slots:
                others[slot] += total - rates[slot]
        self._table.other_steps_per_s[: len(rates)] = others
