"""An executor's part: it asks before each turn, and hands its core on when it stops.

- One that is within its allowance goes first, and of those the one that has saved up most. When
  work has just reached it, it starts at once, beside whoever is running.
- One that is past its allowance runs only on a core that is spare. The fewest steps a second go
  first, and the time is free.
- A turn cannot be cut short. One that overruns holds up nobody who is within their allowance.
"""

from collections.abc import Callable

import numpy as np

from farpoint.site.cores.rates import RecentRate
from farpoint.site.cores.table import IDLE, RUNNING, WAITING, CoreTable
from farpoint.wire.limits import TICK_S

TURN_S = 0.01
_OVERRUN_S = 0.05
_CONFIRMED_S = 3 * TICK_S
"""An entry that is older counts for nothing, so a stopped executor holds up nobody for long."""
_OVERDRAFT_S = 2.0
"""So much of an unusual cost, such as a compilation, is paid off over the following turns. Paying
at once would stall its session for that time multiplied by the researchers to a core."""
_USUAL_WEIGHT = 0.2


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
        self.patience_s = 0.0
        """When to ask again, if there is work and nobody has woken this executor."""
        self._table, self._slot, self._now, self._wake = table, slot, now, wake
        # A few more than the cores, which would otherwise idle at each handover.
        self._places = cores + cores // 4
        self._state = IDLE
        self._turn_ends_at = 0.0
        self._owed_s, self._usual_s = 0.0, TURN_S
        self._steps = RecentRate()

    def may_run(self) -> bool:
        table, slot, now = self._table, self._slot, self._now()
        if self._state == RUNNING and now < self._turn_ends_at:
            return True
        is_handed_a_core = self._state == WAITING and table.state[slot] == RUNNING
        is_owed = table.charged_s[slot] < table.allowed_s[slot]
        if not (is_handed_a_core or (self._state == IDLE and is_owed)):
            self._publish(WAITING, now)
            self.patience_s = TICK_S
            if self._count(IDLE) < table.slots - self._places and not self._hand_out(now):
                return False
        if not is_owed:
            table.charged_s[slot], self._owed_s = table.allowed_s[slot], 0.0
        table.started_at[slot], self._turn_ends_at = now, now + TURN_S
        self._publish(RUNNING, now)
        if self._count(WAITING) and self._count(RUNNING) < self._places:
            self._hand_out(now)
        self.patience_s = 0.0
        return True

    def rest(self) -> None:
        """There is nothing to do."""
        if self._state != IDLE:
            self._state = self._table.state[self._slot] = IDLE
            self.patience_s = 0.0
            if self._count(WAITING):
                self._hand_out(self._now())

    def charge(self, cpu_s: float, steps: float) -> None:
        self._steps.add(steps, self._now())
        self._owed_s += cpu_s
        instalment_s = 2 * min(cpu_s, max(self._usual_s, TURN_S))
        paid_s = max(min(self._owed_s, instalment_s), self._owed_s - _OVERDRAFT_S)
        self._owed_s -= paid_s
        self._usual_s += (min(cpu_s, 2 * instalment_s) - self._usual_s) * _USUAL_WEIGHT
        self._table.charged_s[self._slot] += paid_s

    def tick(self, *, is_computing: bool) -> None:
        """One that sleeps in a kernel, as on a disk, lets its entry lapse."""
        table, slot, now = self._table, self._slot, self._now()
        table.steps_per_s[slot] = self._steps.per_s(now)
        if self._state == IDLE:
            table.state[slot] = IDLE
        elif is_computing:
            table.confirmed_at[slot] = now

    def _publish(self, state: int, now: float) -> None:
        table, slot = self._table, self._slot
        if state == WAITING:
            table.steps_per_s[slot] = self._steps.per_s(now)
        table.confirmed_at[slot] = now
        self._state = table.state[slot] = state

    def _count(self, state: int) -> int:
        return self._table.state[: self._table.slots].tobytes().count(state)

    def _hand_out(self, now: float) -> bool:
        """Start the waiting executors that have a place. Gives whether this is one of them."""
        table, count = self._table, self._table.slots
        states = table.states[:count] * (table.confirmed_at[:count] > now - _CONFIRMED_S)
        running, waiting = (states == RUNNING).nonzero()[0], (states == WAITING).nonzero()[0]
        in_time = int((table.started_at[running] > now - _OVERRUN_S).sum())
        saved = (table.allowed_s[waiting] - table.charged_s[waiting]) / table.saved_s_max[waiting]
        pace = table.steps_per_s[waiting] + table.other_steps_per_s[waiting]
        is_chosen = False
        for ahead, at in enumerate(np.where(saved > 0, -saved, pace).argsort()[: self._places]):
            slot = int(waiting[at])
            if ahead + (in_time if saved[at] > 0 else len(running)) >= self._places:
                if slot == self._slot and saved[at] > 0:
                    # Nobody says when a turn begins to overrun.
                    self.patience_s = _OVERRUN_S / 2
            elif slot == self._slot:
                is_chosen = True
            else:
                table.started_at[slot], table.state[slot] = now, RUNNING
                self._wake(slot)
        return is_chosen
