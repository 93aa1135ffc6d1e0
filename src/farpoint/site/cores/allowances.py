"""The door's part: it pays each researcher an equal share of the cores, into their executors."""

import heapq
import math
import statistics
from collections import defaultdict
from collections.abc import Iterable
from dataclasses import dataclass, field

from farpoint.site.cores.rates import RecentRate
from farpoint.site.cores.table import IDLE, OPENING_S, WAITING, CoreTable

_MARGIN = 1.25
"""A step costs more at a crowded site than alone, since it finds the caches cold."""
_SAVED_S = 2.0
"""A share of this much time can be saved up, as while a mean is on its way."""
_UNSERVED_PART = 0.6
"""Executors that want a core and still save up show that the cores are short. Payments stop when
their median has saved this part of its limit, since at the limit the queue would lose its order."""
_SLOWEST_PART, _SLOWEST_SHARES = 0.05, 4
"""A full site has nothing spare for the slowest, so that part of the researchers get that many
shares. All others keep 87% of theirs."""
_WORKING_PART = 0.25
"""One who has lately used less of their share is not held up by the cores, however slow."""
_REFUNDS_S_MAX, _REFUNDS_GROWTH = 1.5, 0.1
"""What a researcher may have refunded of unusual costs. It grows back by a part of the share."""
_ELAPSED_S_MAX = 1.0
_LEAST_USE = 1e-6
_REMEMBERED_S = 60.0
"""A researcher who comes back sooner finds their refunds as they left them."""


@dataclass(slots=True)
class _Refunds:
    left_s: float = _REFUNDS_S_MAX
    seen_at: float = 0.0


@dataclass(slots=True)
class _Payee:
    """An executor, as of the last payment."""

    used_s: float = 0.0
    refunded_s: float = 0.0
    use: RecentRate = field(default_factory=RecentRate)


class Allowances:
    def __init__(self, table: CoreTable, cores: int) -> None:
        self._table, self._cores = table, cores
        self._paid_at = -math.inf
        self._payees: dict[int, _Payee] = {}
        self._refunds: defaultdict[str, _Refunds] = defaultdict(_Refunds)

    def open(self, slot: int) -> None:
        self._table.open(slot)
        self._payees[slot] = _Payee()

    def close(self, slot: int) -> None:
        self._table.close(slot)
        del self._payees[slot]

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
        self._note_use(now)
        shares = dict.fromkeys(slots_of, share)
        for name in self._slowest(slots_of, share, now):
            shares[name] = min(share * _SLOWEST_SHARES, max(share, 1))
        self._set_limits(slots_of, shares, now)
        busy = {slot for slot in self._payees if table.state[slot] != IDLE}
        paid_for_s = elapsed_s * self._affordable_part(busy)
        for name, slots in slots_of.items():
            refunds = self._refunds[name]
            growth_s = share * paid_for_s * _REFUNDS_GROWTH
            refunds.left_s = min(refunds.left_s + growth_s, _REFUNDS_S_MAX)
            refunds.seen_at = now
            self._offer_refunds(slots, refunds)
            self._divide(slots, shares[name] * paid_for_s, shares[name], now)
        for slot in busy:
            if table.state[slot] == WAITING:
                table.update_rank(slot, now)

    def _affordable_part(self, busy: set[int]) -> float:
        """If the cores cannot give what is promised, everybody is paid less."""
        if len(busy) <= self._cores:
            return 1
        saved = statistics.median_high(map(self._table.saved_part, busy))
        return min(max(1 - saved / _UNSERVED_PART, 0), 1)

    def _note_use(self, now: float) -> None:
        for slot, payee in self._payees.items():
            earlier_s, payee.used_s = payee.used_s, self._table.used_s[slot]
            payee.use.add(payee.used_s - earlier_s, now)

    def _use(self, slots: set[int], now: float) -> float:
        return sum([self._payees[slot].use.per_s(now) for slot in slots])

    def _slowest(self, slots_of: dict[str, set[int]], share: float, now: float) -> list[str]:
        """As they speed up others take their places, so the lowest rates rise together."""
        table = self._table
        working = (
            name
            for name, slots in slots_of.items()
            if self._use(slots, now) > share * _WORKING_PART or min(map(table.balance_s, slots)) < 0
        )
        count = int(len(slots_of) * _SLOWEST_PART)
        return heapq.nsmallest(count, working, key=lambda name: table.pace(min(slots_of[name])))

    def _set_limits(
        self, slots_of: dict[str, set[int]], shares: dict[str, float], now: float
    ) -> None:
        """A researcher's executors divide what one may save by their use, and sum their steps."""
        table = self._table
        limits_s: defaultdict[int, float] = defaultdict(float)
        other_steps_per_s: defaultdict[int, float] = defaultdict(float)
        for name, slots in slots_of.items():
            saved_s = shares[name] * _SAVED_S
            if len(slots) == 1:
                limits_s[min(slots)] += saved_s
                continue
            uses = {slot: self._payees[slot].use.per_s(now) + _LEAST_USE for slot in slots}
            use, steps_per_s = sum(uses.values()), sum(table.steps_per_s[slot] for slot in slots)
            for slot in slots:
                limits_s[slot] += saved_s * uses[slot] / use
                other_steps_per_s[slot] += max(steps_per_s - table.steps_per_s[slot], 0)
        for slot, limit_s in limits_s.items():
            limit_s = table.saved_s_max[slot] = max(limit_s, OPENING_S)
            table.other_steps_per_s[slot] = other_steps_per_s[slot]
            table.allowed_s[slot] = min(table.allowed_s[slot], table.charged_s[slot] + limit_s)

    def _offer_refunds(self, slots: set[int], refunds: _Refunds) -> None:
        table = self._table
        for slot in slots:
            payee = self._payees[slot]
            earlier_s, payee.refunded_s = payee.refunded_s, table.refunded_s[slot]
            refunds.left_s -= payee.refunded_s - earlier_s
        for slot in slots:
            table.refunded_s_max[slot] = table.refunded_s[slot] + refunds.left_s / len(slots)

    def _divide(self, slots: set[int], income_s: float, share: float, now: float) -> None:
        """Half goes equally, so that a light session is not held up by a heavy one. The rest goes
        to whichever has waited longest, so that long steps do not all begin together."""
        if len(slots) > 1:
            income_s -= sum([self._give(slot, income_s / 2 / len(slots)) for slot in slots])
            # One session's time on a spare core counts towards the others' share.
            if self._use(slots, now) > share:
                return
        for slot in sorted(slots, key=self._table.started_at.__getitem__):
            income_s -= self._give(slot, income_s)

    def _give(self, slot: int, most_s: float) -> float:
        """As much as the executor may save."""
        table = self._table
        paid_s = max(min(table.saved_s_max[slot] - table.balance_s(slot), most_s), 0)
        table.allowed_s[slot] += paid_s
        return paid_s
