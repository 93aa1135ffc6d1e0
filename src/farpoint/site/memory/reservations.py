"""How sessions share the site's memory: who gets room now, who waits, and who is refused.

A session reserves what it needs as it goes while that leaves a quarter of the site free, and room
for a whole step like its own. Beyond that:

- It claims room for a whole step at once, so that sessions never hold half a step each and wait
  for one another. It gives the claim back when its use is down again or level, or it idles.
- Claims are served in order of arrival. Small ones pass the queue, unless they are all that is in
  its way. One that would not fit even after all the steps under way holds up nobody.
- That one is refused once nothing has come free for a while, and one at a time, since a refusal
  may free what the next needs. It first waits for the work that others have issued by then, which
  may be the end of a step that only seems level.
"""

import math
import sys
from collections.abc import Callable

import numpy as np

from farpoint.site.memory.ledger import Ledger
from farpoint.wire.limits import MIB, TICK_S

PATIENCE_S = 10.0
"""At a site where nobody works. Dropped pointers are freed within half of it."""
BUSY_PATIENCE_S = 25.0
"""While others work, since what they hold may belong to a long step."""
_DROP_S = PATIENCE_S / 2
_REFUSAL_GAP_S = 2 * TICK_S
REFUSAL_STANDS_S = 5.0
"""A refused session's next operations do not each wait again."""
_STEP_BYTES_MAX = 8 * MIB
_UNKNOWN_GROWTH = 16
"""A session that passes its known peak claims this many times what it needs so far."""
_PEAK_MEMORY_S = 60.0
_LEVEL_S = 1.0
_PLACE_KEPT_S = 3.0
"""Each tick confirms a place in the queue, so that a stopped executor holds up nobody for long."""


class NoRoomYet(BaseException):
    """The session is in the queue. The instruction changed nothing, and is to be tried again.

    It is no failure, so it passes the handlers that turn an `Exception` into poison.
    """


class RoomQueue:
    """One executor's side of the ledger."""

    def __init__(self, ledger: Ledger, slot: int, now: Callable[[], float]) -> None:
        self.ledger, self.now = ledger, now
        self.waiting: Reservation | None = None
        self.step_bytes = min(_STEP_BYTES_MAX, ledger.limit_bytes // 4096)
        """Room is reserved this far ahead, so that most operations need not read the ledger."""
        self.small_bytes = min(4 * _STEP_BYTES_MAX, ledger.limit_bytes // 256)
        self.slot = slot
        self._reserved, self._returnable = map(np.asarray, (ledger.reserved, ledger.returnable))
        self._tickets, self._shortfalls = map(np.asarray, (ledger.tickets, ledger.shortfalls))
        self._confirmed_ms, self._cached = map(np.asarray, (ledger.confirmed_ms, ledger.cached))
        self._worked_ms, self._backlog_ms = map(np.asarray, (ledger.worked_ms, ledger.backlog_ms))
        self._stops_small = np.asarray(ledger.stops_small)

    @property
    def attainable_bytes(self) -> int:
        """What will be free when the steps under way are over."""
        return self.ledger.limit_bytes - int(self._reserved.sum() - self._returnable.sum())

    @property
    def is_contended(self) -> bool:
        return bool(self._shortfalls.any())

    @property
    def length(self) -> int:
        """How many sessions are seen to wait, in all executors."""
        return int(np.count_nonzero(self._shortfalls))

    def may_keep(self, size_bytes: int) -> bool:
        """Whether the site has room for all that is kept for reuse, if this much is kept here."""
        self.ledger.cached[self.slot] = size_bytes
        # With slack, since an executor gives memory back only at its next tick.
        return self.attainable_bytes * 3 // 4 >= int(self._cached.sum())

    def change(self, delta_bytes: int, returnable_bytes: int = 0, spare_bytes: int = 0) -> bool:
        """Reserve or give back memory. False if the site would have less than `spare_bytes`."""
        ledger, slot = self.ledger, self.slot
        ledger.reserved[slot] += delta_bytes
        if delta_bytes > 0 and int(self._reserved.sum()) + spare_bytes > ledger.limit_bytes:
            ledger.reserved[slot] -= delta_bytes
            return False
        ledger.returnable[slot] += returnable_bytes
        return True

    def take_at_once(self, size_bytes: int, spare_bytes: int = 0) -> bool:
        """For bytes that are here already and cannot wait. They may overdraw others' claims."""
        self.ledger.reserved[self.slot] += size_bytes
        if self.attainable_bytes < spare_bytes:
            self.ledger.reserved[self.slot] -= size_bytes
            return False
        return True

    def is_anyone_ahead(self, ticket: int, attainable_bytes: int) -> bool:
        if not self.is_contended:
            return False
        will_fit = (self._shortfalls > 0) & (self._shortfalls <= attainable_bytes)
        is_fresh = self._confirmed_ms[will_fit] > (self.now() - _PLACE_KEPT_S) * 1000
        return bool((is_fresh & (self._tickets[will_fit] < ticket)).any())

    def must_small_step_wait(self, ticket: int) -> bool:
        if not self._stops_small.any():
            return False
        slots = np.flatnonzero(self._stops_small)
        is_fresh = self._confirmed_ms[slots] > (self.now() - _PLACE_KEPT_S) * 1000
        return bool(
            (is_fresh & (self._shortfalls[slots] > 0) & (self._tickets[slots] < ticket)).any()
        )

    def would_small_steps_free(self, size_bytes: int) -> bool:
        """Whether that much would be free without them. One in a long kernel does not count."""
        is_quick = ~self._works_on_backlog_from(self.now() - _LEVEL_S)
        is_small = self._returnable <= self.small_bytes + self.step_bytes
        kept_bytes = int(self._reserved.sum() - self._returnable[is_small & is_quick].sum())
        return kept_bytes + size_bytes <= self.ledger.limit_bytes

    def could_backlogs_free(self, size_bytes: int, issued_before: float) -> bool:
        """Whether other sessions that are working on such instructions hold that much."""
        is_working = self._works_on_backlog_from(issued_before)
        is_working[self.slot] = False
        return int((self._reserved - self._returnable)[is_working].sum()) >= size_bytes

    def _works_on_backlog_from(self, issued_before: float) -> "np.typing.NDArray[np.bool_]":
        is_fresh = self._worked_ms > (self.now() - _PLACE_KEPT_S) * 1000
        return np.logical_and(is_fresh, self._backlog_ms < issued_before * 1000)

    def note_work(self, backlog_since: float) -> None:
        self.ledger.backlog_ms[self.slot] = int(min(backlog_since * 1000, sys.maxsize))
        self.ledger.worked_ms[self.slot] = int(self.now() * 1000)

    def may_refuse(self, stuck_since: float) -> bool:
        """If so, it counts as done."""
        ledger, now = self.ledger, self.now()
        if now - stuck_since < PATIENCE_S:
            return False
        is_still = now - np.max(ledger.worked_ms) / 1000 > _DROP_S
        if not is_still and now - stuck_since < BUSY_PATIENCE_S:
            return False
        if now - np.max(ledger.refused_ms) / 1000 < _REFUSAL_GAP_S:
            return False
        ledger.refused_ms[self.slot] = int(now * 1000)
        return True

    def serve(self) -> None:
        """Give the session its room, or its refusal, if it waits and that is due."""
        if reservation := self.waiting:
            if reservation.shortfall_bytes > (attainable_bytes := self.attainable_bytes):
                reservation.consider_refusal(attainable_bytes)
            else:
                reservation.try_again()

    def join(self, reservation: "Reservation") -> None:
        """Or confirm its place."""
        ledger, slot, self.waiting = self.ledger, self.slot, reservation
        ledger.tickets[slot] = reservation.ticket
        ledger.confirmed_ms[slot] = int(self.now() * 1000)
        ledger.shortfalls[slot] = max(reservation.shortfall_bytes, 1)

    def leave(self) -> None:
        self.waiting = None
        self.ledger.shortfalls[self.slot] = self.ledger.stops_small[self.slot] = 0


class Reservation:
    """One session's part of the site's memory."""

    def __init__(self, queue: RoomQueue, used_bytes: Callable[[], int]) -> None:
        self.size_bytes = 0
        self.high_bytes = 0
        """About the most that the session has needed in this step. Up to there it need not ask."""
        self.floor_bytes = -1
        """With its use this low the step is over, and it must ask again: others are waiting."""
        self.is_waiting = False
        self.ticket = 0
        self._queue, self._used_bytes = queue, used_bytes
        self._base_bytes = 0
        """What the session held when the step began. The rest is returnable."""
        self._is_claim = self._has_run = self._has_worked_this_tick = False
        self._began_at = self._rose_at = self._peak_at = self._stuck_since = 0.0
        self._seen_high_bytes = self._peak_bytes = 0
        self._asked_bytes = self._allowed_bytes = self._least_lacking_bytes = 0
        self._released_high_bytes = 0
        self._refused_at = self._hoped_at = -math.inf

    @property
    def recent_high_bytes(self) -> int:
        """Since the last tick."""
        return max(self.high_bytes, self._released_high_bytes)

    @property
    def shortfall_bytes(self) -> int:
        return self._used_bytes() + self._asked_bytes - self._base_bytes

    @property
    def is_small(self) -> bool:
        growth_bytes = max(self.shortfall_bytes, self._peak_bytes - self._base_bytes)
        return growth_bytes <= self._queue.small_bytes

    def ask(self, size_bytes: int, allowed_bytes: int, *, is_optional: bool = False) -> bool:
        """Room for that much more, within the session's quota. False if none can come.

        It raises `NoRoomYet` if the session must wait. With `is_optional` it does so only for room
        that the steps under way will free.
        """
        queue, used_bytes = self._queue, self._used_bytes()
        if used_bytes <= self.floor_bytes:
            self.release()
        if used_bytes + size_bytes <= self.size_bytes:
            self._rise_to(used_bytes + size_bytes)
            return True
        self._asked_bytes, self._allowed_bytes, now = size_bytes, allowed_bytes, queue.now()
        if not self._is_claim:
            # One whose claim was too small keeps its place, since it holds half a step.
            self.ticket = int(now * 1e6)
        if self._grow(used_bytes + size_bytes):
            return True
        self.release()
        if self._claim():
            return True
        lacking_bytes = self.shortfall_bytes - queue.attainable_bytes
        is_hopeless = used_bytes + size_bytes > queue.ledger.limit_bytes
        is_refused = is_optional or is_hopeless or now - self._refused_at < REFUSAL_STANDS_S
        if lacking_bytes > 0 and is_refused:
            return False
        self.is_waiting, self._stuck_since, self._least_lacking_bytes = True, now, lacking_bytes
        queue.join(self)
        raise NoRoomYet

    def try_again(self) -> None:
        queue = self._queue
        if self._claim():
            self._stop_waiting()
        elif not queue.ledger.stops_small[queue.slot]:
            self._stuck_since = queue.now()

    def consider_refusal(self, attainable_bytes: int) -> None:
        queue, lacking_bytes = self._queue, self.shortfall_bytes - attainable_bytes
        queue.ledger.stops_small[queue.slot] = False
        if lacking_bytes < self._least_lacking_bytes - queue.small_bytes:
            self._least_lacking_bytes, self._stuck_since = lacking_bytes, queue.now()
        elif queue.could_backlogs_free(
            lacking_bytes, self._stuck_since + BUSY_PATIENCE_S - _DROP_S
        ):
            self._hoped_at = queue.now()
        elif queue.now() - self._hoped_at >= _DROP_S and queue.may_refuse(self._stuck_since):
            self._refused_at = queue.now()
            self._stop_waiting()

    def absorb(self, size_bytes: int) -> None:
        """Take over bytes that the ledger has already, and that the session now counts as used.

        They are a part of what it asks for, if it is waiting.
        """
        self.size_bytes += size_bytes
        self._base_bytes += size_bytes
        self.high_bytes += size_bytes
        if self.is_waiting:
            self._asked_bytes = max(self._asked_bytes - size_bytes, 0)

    def end_turn(self) -> None:
        self._has_run = self._has_worked_this_tick = True
        if self.size_bytes - self._base_bytes <= self._queue.small_bytes:
            return
        if self.high_bytes > self._seen_high_bytes:
            self._seen_high_bytes, self._rose_at = self.high_bytes, self._queue.now()
        if not self._queue.is_contended:
            self.floor_bytes = -1
            return
        self.floor_bytes = self._base_bytes + (self.high_bytes - self._base_bytes) // 32
        if not self._is_claim or self._used_bytes() <= self.floor_bytes:
            self.release()

    def tick(self, busy_bytes: int | None, backlog_since: float) -> None:
        """`busy_bytes` is for a session in a kernel or on the disk: what it asked for last."""
        is_working = self._has_worked_this_tick or busy_bytes is not None
        self._has_worked_this_tick = False
        if is_working:
            self._queue.note_work(backlog_since)
        # A backward pass takes about twice as long as the growth before it.
        level_at = self._rose_at + _LEVEL_S + 3 * (self._rose_at - self._began_at)
        is_in_step = is_working and self._queue.now() < level_at
        is_unused = not self._has_run and busy_bytes is None
        if not (self._is_claim and (is_in_step or is_unused)):
            self.release(busy_bytes or 0)
        if self.is_waiting:
            self._queue.join(self)
        self._released_high_bytes = 0

    def release(self, busy_bytes: int = 0) -> None:
        """End the step, and keep only what is in use."""
        now, self._released_high_bytes = self._queue.now(), self.recent_high_bytes
        if self.high_bytes >= self._peak_bytes or now - self._peak_at > _PEAK_MEMORY_S:
            self._peak_bytes, self._peak_at = self.high_bytes, now
        used_bytes = min(self._used_bytes(), self.size_bytes)
        self.high_bytes = min(used_bytes + busy_bytes, self.size_bytes)
        self._resize(self.high_bytes, used_bytes)
        self._is_claim, self.floor_bytes = False, -1

    def close(self) -> None:
        self._stop_waiting()
        self.release()

    def _grow(self, needed_bytes: int) -> bool:
        """Within the step. A claim that was too small may take whatever is free."""
        queue, spare_bytes = self._queue, 0
        wanted_bytes = min(needed_bytes + queue.step_bytes, self._allowed_bytes)
        if not self._is_claim:
            if queue.is_contended and queue.is_anyone_ahead(self.ticket, queue.attainable_bytes):
                return False
            spare_bytes = max(
                queue.ledger.limit_bytes // 4, self._expected_peak_bytes(needed_bytes)
            )
        if not self._resize(wanted_bytes, self._base_bytes, spare_bytes):
            return False
        self._rise_to(needed_bytes)
        return True

    def _claim(self) -> bool:
        queue, used_bytes = self._queue, self._used_bytes()
        needed_bytes, attainable_bytes = used_bytes + self._asked_bytes, queue.attainable_bytes
        wanted_bytes = needed_bytes + queue.step_bytes
        if is_small := self.is_small:
            must_wait = queue.must_small_step_wait(self.ticket)
        else:
            must_wait = queue.is_anyone_ahead(self.ticket, attainable_bytes)
            wanted_bytes = self._expected_peak_bytes(needed_bytes)
        if must_wait:
            queue.ledger.stops_small[queue.slot] = False
            return False
        # A sixteenth of the site is left to small steps, and to tensors from other sites.
        most_bytes = self._base_bytes + attainable_bytes - queue.ledger.limit_bytes // 16
        wanted_bytes = max(min(wanted_bytes, most_bytes, self._allowed_bytes), needed_bytes)
        if not self._resize(wanted_bytes, used_bytes):
            lacking_bytes = wanted_bytes - self.size_bytes
            queue.ledger.stops_small[queue.slot] = queue.would_small_steps_free(lacking_bytes)
            return False
        self._rise_to(needed_bytes)
        self._seen_high_bytes = self.high_bytes
        self._began_at = self._rose_at = queue.now()
        self._is_claim, self._has_run = not is_small or self.is_waiting, False
        return True

    def _expected_peak_bytes(self, needed_bytes: int) -> int:
        if needed_bytes > self._peak_bytes:
            return min(_UNKNOWN_GROWTH * needed_bytes, self._allowed_bytes)
        margin_bytes = (self._peak_bytes - self._base_bytes) // 16
        return min(self._peak_bytes + margin_bytes, self._allowed_bytes)

    def _rise_to(self, needed_bytes: int) -> None:
        ahead_bytes = min(needed_bytes + self._queue.step_bytes, self.size_bytes)
        self.high_bytes = max(self.high_bytes, ahead_bytes)

    def _resize(self, size_bytes: int, base_bytes: int, spare_bytes: int = 0) -> bool:
        returnable_bytes = (size_bytes - base_bytes) - (self.size_bytes - self._base_bytes)
        if not self._queue.change(size_bytes - self.size_bytes, returnable_bytes, spare_bytes):
            return False
        self.size_bytes, self._base_bytes = size_bytes, base_bytes
        return True

    def _stop_waiting(self) -> None:
        if self.is_waiting:
            self.is_waiting = False
            self._queue.leave()
