"""Takes a sum's steps in turns, between which the executor's other sessions run."""

import hashlib
import itertools
import threading
import time
from collections.abc import Callable, Iterator, Sequence

from farpoint.site.kernels.internals import trim_tensor_memory
from farpoint.site.policy.privacy import padding

TURN_S = 0.005
_FILLER = bytes(16 << 10)
"""Hashing this much lets Python's other threads run, as a kernel does."""


def take_turn(steps: Iterator[object], now: Callable[[], float]) -> bool:
    """As many steps as fit. Gives whether they are finished."""
    began_at = now()
    return all(now() - began_at < TURN_S for _ in steps)


def schedule(part_s: Sequence[float], records: int) -> Iterator[tuple[int, float]]:
    """Each turn's number of steps and their expected time, if a record has a step for each part."""
    count, expected_s = 0, 0.0
    for step_s in itertools.chain.from_iterable(itertools.repeat(part_s, records)):
        count, expected_s = count + 1, expected_s + step_s
        if expected_s >= TURN_S:
            yield count, expected_s
            count, expected_s = 0, 0.0
    if count:
        yield count, expected_s


class PaddedTurn:
    """A fixed number of steps in a fixed amount of processor time, whatever the records hold.

    It computes through the time that is left, since others could tell if it slept or ended early.
    Time off the core does not count, so no load on the site can bring the steps' own time to light.
    """

    def __init__(self, allowed_s: float, on_overrun: Callable[[], None]) -> None:
        self._allowed_s = allowed_s
        self._on_overrun = on_overrun
        self._clock = time.pthread_getcpuclockid(threading.get_ident())
        self._lock = threading.Lock()
        self._watched_since_s: float | None = None

    def take(self, steps: Iterator[object], count: int) -> None:
        trim_tensor_memory()  # What others left must not count against this turn.
        began_s = self._watched_since_s = self._processor_s()
        for _ in itertools.islice(steps, count):
            pass
        # Memory kept for reuse would let a later kernel run faster, or pass its quota.
        trim_tensor_memory()
        taken_s = self._processor_s() - began_s
        self._settle(is_late=taken_s > self._allowed_s)
        until_s = began_s + padding.padded_s(self._allowed_s, taken_s)
        while self._processor_s() < until_s:
            hashlib.sha256(_FILLER)

    def check(self) -> None:
        """For another thread. An overrun shows as it begins, and its kernel may never end."""
        now_s, since_s = self._processor_s(), self._watched_since_s
        if since_s is not None and now_s - since_s > self._allowed_s:
            self._settle(is_late=True)

    def _settle(self, is_late: bool) -> None:
        with self._lock:
            if is_late and self._watched_since_s is not None:
                self._on_overrun()
            self._watched_since_s = None

    def _processor_s(self) -> float:
        return time.clock_gettime(self._clock)
