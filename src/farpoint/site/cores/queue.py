"""An executor's part: it asks before each turn, and hands its core on when it stops.

- One that is within its allowance goes first, and of those the one that has saved up most. A light
  one starts at once, beside whoever is running.
- One that is past its allowance runs only on a core that is spare. The fewest steps a second go
  first, and the time is free.
- A turn cannot be cut short. One that overruns holds up nobody who is within their allowance.
"""

import math
from collections.abc import Callable

from farpoint.site.cores.rates import RecentRate
from farpoint.site.cores.table import IDLE, OPENING_S, RUNNING, WAITING, CoreTable

_HELD_S, _HELD_CPU_S = 0.02, 0.01
"""An executor keeps a core for this long before it asks again, and until it has computed that much.
Where other programs take most of the core, it would otherwise hand over after little work."""
_OVERRUN_S = 0.06
_LAPSED_S = 1.5
"""An executor that has not computed for this long is stopped, or waits for a disk."""
_RECHECK_S = 1.0
"""How often one that is far back in the queue makes sure that the queue is moving."""
_LIGHT_S, _LIGHT_WEIGHT = 0.002, 0.25
"""An executor is light if it has lately computed less than this between two pauses."""
_WARMING_S = 0.0015
"""Half of a turn after a pause is free, up to this. Refilling the caches is a cost of the crowd,
which would otherwise fall mostly on those with short turns."""
_REFUNDED_PART = 0.8
"""Of what goes beyond a step's usual cost. First steps, compiling and evaluations take tenths of a
second, which on a share of a busy site would be a stall of many seconds."""
_USUAL_SPREAD, _USUAL_WEIGHT, _USUAL_RISE_S = 2.0, 0.2, 0.005
"""Up to twice the recent mean is usual. The mean rises slowly, so one dear step is unusual."""


class CoreQueue:
    def __init__(
        self,
        table: CoreTable,
        slot: int,
        cores: int,
        now: Callable[[], float],
        wake: Callable[[int], None],
    ) -> None:
        """`wake` makes the executor in another slot ask again."""
        self._table, self._slot, self._now, self._wake = table, slot, now, wake
        # A few more than the cores, which would otherwise idle at each handover.
        self._places = cores + cores // 4
        self._state = IDLE
        self._asks_again_at = self._held_until_used_s = 0.0
        self.start_afresh()

    def start_afresh(self) -> None:
        """For a session that finds the executor empty, and owes nothing for earlier ones."""
        self._steps = RecentRate()
        self._usual_step_s = self._step_s = self._step_part = 0.0
        self._warming_s = self._burst_s = 0.0
        self._table.charged_s[self._slot] = self._table.allowed_s[self._slot] - OPENING_S

    @property
    def patience_s(self) -> float:
        """When to ask again, if there is work and nobody wakes this executor."""
        return max(self._asks_again_at - self._now(), 0) if self._state == WAITING else 0

    def may_run(self) -> bool:
        table, slot, now = self._table, self._slot, self._now()
        is_handed_a_core = self._state == WAITING and table.state[slot] == RUNNING
        if self._state != IDLE and now < self._asks_again_at and not is_handed_a_core:
            return self._state == RUNNING
        if self._state == RUNNING and table.used_s[slot] < self._held_until_used_s:
            return True
        is_owed = table.balance_s(slot) > 0
        passes_queue = self._state == IDLE and is_owed and self._burst_s < _LIGHT_S
        if not (is_handed_a_core or passes_queue or self._join(now)):
            return False
        if not is_owed:
            table.charged_s[slot] = table.allowed_s[slot]
        if self._state != RUNNING:
            self._warming_s = _WARMING_S
            self._burst_s *= 1 - _LIGHT_WEIGHT
        table.start(slot, now)
        self._state, self._asks_again_at = RUNNING, now + _HELD_S
        self._held_until_used_s = table.used_s[slot] + _HELD_CPU_S
        return True

    def rest(self) -> None:
        """There is nothing to do."""
        self._state = IDLE
        if self._table.state[self._slot] != IDLE:
            self._table.stop(self._slot)
            if WAITING in (states := self._table.states()):
                self._hand_out(states, self._now())

    def charge(self, cpu_s: float, steps: float) -> None:
        self._steps.add(steps, self._now())
        self._burst_s += cpu_s * _LIGHT_WEIGHT
        self._step_s += cpu_s
        self._step_part += steps
        table, slot, usual_s = self._table, self._slot, _USUAL_SPREAD * self._usual_step_s
        free_s, self._warming_s = min(self._warming_s, cpu_s / 2), 0.0
        if (unusual_s := self._step_s - usual_s * max(self._step_part, 1)) > 0:
            left_s = max(table.refunded_s_max[slot] - table.refunded_s[slot], 0)
            refund_s = min(min(unusual_s, cpu_s - free_s) * _REFUNDED_PART, left_s)
            table.refunded_s[slot] += refund_s
            free_s += refund_s
        table.used_s[slot] += cpu_s
        table.charged_s[slot] += cpu_s - free_s
        if self._step_part >= 1:
            step_s = min(self._step_s / self._step_part, usual_s + _USUAL_RISE_S)
            self._usual_step_s += (step_s - self._usual_step_s) * _USUAL_WEIGHT
            self._step_s = self._step_part = 0.0

    def tick(self, *, is_computing: bool) -> None:
        table, slot, now = self._table, self._slot, self._now()
        table.steps_per_s[slot] = self._steps.per_s(now)
        if is_computing:
            table.computed_at[slot] = now

    def _join(self, now: float) -> bool:
        """Take a place in the queue, or keep it. Gives whether that means a core at once."""
        table, slot = self._table, self._slot
        states = table.states()
        if len(states) - states.count(IDLE) + (states[slot] == IDLE) <= self._places:
            return True
        was_waiting = self._state == WAITING
        self._state, self._asks_again_at = WAITING, now + _RECHECK_S
        table.steps_per_s[slot] = self._steps.per_s(now)
        if not was_waiting:
            table.state[slot] = WAITING
        table.update_rank(slot, now)
        if not was_waiting or now - table.handed_out_at > _OVERRUN_S / 2:
            self._hand_out(table.states(), now)
        if states.count(WAITING) <= self._places:
            # Nobody says when a turn begins to overrun, or that the door has paid.
            self._asks_again_at = now + _OVERRUN_S / 2
        return table.state[slot] == RUNNING

    def _hand_out(self, states: bytes, now: float) -> None:
        """Start as many of the waiting executors as there are places for."""
        table, computing, in_time = self._table, 0, 0
        table.handed_out_at, slot = now, -1
        while (slot := states.find(RUNNING, slot + 1)) >= 0:
            computing += now - table.computed_at[slot] < _LAPSED_S
            in_time += now - table.started_at[slot] < _OVERRUN_S
        ranks = list(table.rank[: len(states)])
        while in_time < self._places and (best := min(ranks)) < math.inf:
            if best >= 0 and computing >= self._places:
                return
            slot = ranks.index(best)
            ranks[slot] = table.rank[slot] = math.inf
            if table.state[slot] == WAITING:
                computing, in_time = computing + 1, in_time + 1
                table.start(slot, now)
                if slot != self._slot:
                    self._wake(slot)
