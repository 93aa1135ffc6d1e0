"""Shows that a lock's holder is running, to waiters that cannot see its process.

Beside each lock, the holder keeps a read lock on one byte of a region far out in the same file, and
a thread moves it about. That needs no disk, reaches other containers, and ends with the process.
"""

import contextlib
import fcntl
import os
import threading
import time
from collections.abc import Iterator
from dataclasses import dataclass

from farpoint.site.byte_locks import first_locked, set_lock

_BEAT_S = 0.1
_REGIONS_START, _REGIONS, _REGION_BYTES = 1 << 62, 1 << 40, 1 << 16


@dataclass(eq=False)
class _Pulse:
    descriptor: int
    start: int
    thread: int
    is_still: bool = False

    def move(self, *, ends: bool = False) -> None:
        # Without a pulse, the lock is as safe, and its waiters only give up sooner.
        with contextlib.suppress(OSError):
            set_lock(self.descriptor, fcntl.F_UNLCK, self.start, _REGION_BYTES)
            if not ends:
                byte = self.start + time.monotonic_ns() // 1000 % _REGION_BYTES
                set_lock(self.descriptor, fcntl.F_RDLCK, byte)


class _Heart:
    def __init__(self) -> None:
        self.forget()
        os.register_at_fork(after_in_child=self.forget)

    def forget(self) -> None:
        self.lock = threading.Lock()
        self.pulses: set[_Pulse] = set()
        self._is_beating = False

    def add(self, pulse: _Pulse) -> None:
        with self.lock:
            pulse.move()
            self.pulses.add(pulse)
            if not self._is_beating:
                # An executor may have no room for another stack.
                with contextlib.suppress(RuntimeError):
                    threading.Thread(target=self._beat, name="pulse", daemon=True).start()
                    self._is_beating = True

    def _beat(self) -> None:
        while True:
            time.sleep(_BEAT_S)
            with self.lock:
                if not self.pulses:
                    self._is_beating = False
                    return
                for pulse in self.pulses:
                    if not pulse.is_still:
                        pulse.move()


_heart = _Heart()


@contextlib.contextmanager
def beating(descriptor: int, number: int) -> Iterator[None]:
    """For as long as the caller holds that lock of the file, which must be open for reading."""
    _heart.add(pulse := _Pulse(descriptor, _region(number), threading.get_ident()))
    try:
        yield
    finally:
        with _heart.lock:
            _heart.pulses.discard(pulse)
            pulse.move(ends=True)


def still_own(is_still: bool) -> None:
    """A thread that waits for a holder which does not run is no better to its own waiters."""
    with _heart.lock:
        for pulse in _heart.pulses:
            if pulse.thread == threading.get_ident():
                pulse.is_still = is_still


def feel(descriptor: int, number: int) -> int | None:
    """It differs from call to call while that lock's holder runs, or the lock changes hands."""
    return first_locked(descriptor, _region(number), _REGION_BYTES)


def _region(number: int) -> int:
    return _REGIONS_START + number % _REGIONS * _REGION_BYTES
