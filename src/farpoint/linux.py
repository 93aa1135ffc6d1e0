"""System calls that `os` lacks before 3.13, or when built against old headers, as conda's is."""

import ctypes
import os
import time

_MFD_CLOEXEC = 1
_SYS_PIDFD_OPEN = 434

_TimerSetting = ctypes.c_long * 4
_libc = ctypes.CDLL(None, use_errno=True)


def memfd_create(name: str) -> int:
    return _checked(_libc.memfd_create(name.encode(), _MFD_CLOEXEC))


def pidfd_open(pid: int) -> int:
    # The C library has had a wrapper only since glibc 2.36.
    return _checked(_libc.syscall(*map(ctypes.c_long, (_SYS_PIDFD_OPEN, pid, 0))))


class Alarm:
    """One thread waits for it, and another can put it off without waking the first."""

    def __init__(self) -> None:
        self._descriptor = _checked(_libc.timerfd_create(time.CLOCK_MONOTONIC, os.O_CLOEXEC))

    def ring_every(self, period_s: float, *, after_s: float) -> None:
        period, after = divmod(int(period_s * 1e9), 10**9), divmod(int(after_s * 1e9), 10**9)
        _checked(_libc.timerfd_settime(self._descriptor, 0, _TimerSetting(*period, *after), None))

    def wait(self) -> None:
        os.read(self._descriptor, 8)


def _checked(descriptor: int) -> int:
    if descriptor < 0:
        number = ctypes.get_errno()
        raise OSError(number, os.strerror(number))
    return descriptor
