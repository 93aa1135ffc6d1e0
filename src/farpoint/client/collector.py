"""Runs Python's cycle collector often enough that pointers in reference cycles are freed."""

import gc
import threading
import time
from collections.abc import Callable

from farpoint.wire.limits import COLLECT_S

_BUSY_CPU_SHARE_MAX = 0.02


class Collector:
    """One for the process, since a full collection holds the interpreter for up to 0.2 s.

    It collects every `COLLECT_S` while the sessions are idle or their live objects are growing.
    While they are busy at a steady size, it spends a bounded share of the time.
    """

    def __init__(self, census: Callable[[], tuple[int, int]]) -> None:
        """`census` gives the number of live objects, and a number that changes with any work."""
        self._census = census
        threading.Thread(target=self._run, name="farpoint-collector", daemon=True).start()

    def _run(self) -> None:
        collected_at = cost_s = 0.0
        most_live = last_activity = 0
        while True:
            time.sleep(COLLECT_S)
            live, activity = self._census()
            is_idle, last_activity = activity == last_activity, activity
            is_cheap = cost_s < (time.monotonic() - collected_at) * _BUSY_CPU_SHARE_MAX
            if live and (is_idle or is_cheap or live > most_live):
                began_s = time.thread_time()
                gc.collect()
                cost_s, collected_at = time.thread_time() - began_s, time.monotonic()
                most_live = self._census()[0] if is_idle else max(most_live, live)
