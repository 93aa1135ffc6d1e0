"""Runs Python's cycle collector often enough that pointers in reference cycles are freed."""

import gc
import threading
import time
from collections.abc import Callable

from farpoint.wire.limits import COLLECT_S


class Collector:
    """One for the process, since a full collection holds the interpreter for up to 0.2 s.

    Nothing short of a collection shows that a cycle is garbage, so a busy client gets one too.
    """

    def __init__(self, has_pointers: Callable[[], bool]) -> None:
        self._has_pointers = has_pointers
        threading.Thread(target=self._run, name="farpoint-collector", daemon=True).start()

    def _run(self) -> None:
        while True:
            time.sleep(COLLECT_S)
            if self._has_pointers():
                gc.collect()
