"""System calls that `os` lacks: wholly, before 3.13, or when built against old headers."""

import ctypes
import errno
import fcntl
import os
import platform
import signal
import struct
import time

_MFD_CLOEXEC, _MFD_ALLOW_SEALING = 1, 2
_F_ADD_SEALS, _F_GET_SEALS, _ALL_SEALS = 1033, 1034, 0xF
_PUNCH_HOLE_KEEP_SIZE = 3
_SYS_USERFAULTFD = {"x86_64": 323, "aarch64": 282}
_UFFD_USER_MODE_ONLY, _UFFD_API, _UFFD_MISSING = 1, 0xAA, 1
_UFFDIO_API, _UFFDIO_REGISTER, _UFFDIO_UNREGISTER = 0xC018AA3F, 0xC020AA00, 0x8010AA01
_UFFDIO_COPY = 0xC028AA03
_UFFD_MESSAGE = struct.Struct("16xQ8x")
_SYS_PIDFD_OPEN = 434
_PR_SET_PDEATHSIG = 1

_TimerSetting = ctypes.c_long * 4
_libc = ctypes.CDLL(None, use_errno=True)


def memfd_create(name: str, *, may_seal: bool = False) -> int:
    flags = _MFD_CLOEXEC | (_MFD_ALLOW_SEALING if may_seal else 0)
    return _checked(_libc.memfd_create(name.encode(), flags))


def seal(descriptor: int) -> None:
    """From now on no process can change the memory file's size or content."""
    fcntl.fcntl(descriptor, _F_ADD_SEALS, _ALL_SEALS)


def is_sealed(descriptor: int) -> bool:
    return fcntl.fcntl(descriptor, _F_GET_SEALS) & _ALL_SEALS == _ALL_SEALS


def punch_hole(descriptor: int, offset: int, size_bytes: int) -> None:
    region = ctypes.c_int64(offset), ctypes.c_int64(size_bytes)
    _checked(_libc.fallocate(descriptor, _PUNCH_HOLE_KEEP_SIZE, *region))


def pidfd_open(pid: int) -> int:
    # The C library has had a wrapper only since glibc 2.36.
    return _checked(_libc.syscall(*map(ctypes.c_long, (_SYS_PIDFD_OPEN, pid, 0))))


def die_with_parent(parent: int) -> None:
    """Linux kills this process when the thread that forked it ends, in process `parent`."""
    _checked(_libc.prctl(*map(ctypes.c_ulong, (_PR_SET_PDEATHSIG, signal.SIGKILL))))
    if os.getppid() != parent:
        os.kill(os.getpid(), signal.SIGKILL)


def processor_clock(pid: int) -> int:
    """For `time.clock_gettime`."""
    clock = ctypes.c_int()
    if number := _libc.clock_getcpuclockid(pid, ctypes.byref(clock)):
        raise OSError(number, os.strerror(number))
    return clock.value


class Alarm:
    """One thread waits for it, and another can put it off without waking the first."""

    def __init__(self) -> None:
        self._descriptor = _checked(_libc.timerfd_create(time.CLOCK_MONOTONIC, os.O_CLOEXEC))

    def ring_every(self, period_s: float, *, after_s: float) -> None:
        period, after = divmod(int(period_s * 1e9), 10**9), divmod(int(after_s * 1e9), 10**9)
        _checked(_libc.timerfd_settime(self._descriptor, 0, _TimerSetting(*period, *after), None))

    def wait(self) -> None:
        os.read(self._descriptor, 8)


class PageFaults:
    """Holds any thread that touches an empty page of this range, until the page is filled.

    It needs Linux 5.11, and no privilege.
    """

    def __init__(self, address: int, size_bytes: int) -> None:
        if (number := _SYS_USERFAULTFD.get(platform.machine())) is None:
            raise OSError(errno.ENOSYS, os.strerror(errno.ENOSYS))
        flags = os.O_CLOEXEC | os.O_NONBLOCK | _UFFD_USER_MODE_ONLY
        self.descriptor = _checked(_libc.syscall(*map(ctypes.c_long, (number, flags))))
        self._range = address, size_bytes
        try:
            self._control(_UFFDIO_API, _UFFD_API, 0, 0)
            self._control(_UFFDIO_REGISTER, *self._range, _UFFD_MISSING, 0)
        except OSError:
            self.close()
            raise

    def waiting(self) -> list[int]:
        """The addresses at which threads have been held since the last call."""
        try:
            messages = os.read(self.descriptor, 64 * _UFFD_MESSAGE.size)
        except BlockingIOError:
            return []
        return [address for (address,) in _UFFD_MESSAGE.iter_unpack(messages)]

    def fill(self, address: int, source: int, size_bytes: int) -> None:
        """Copy whole pages in, and wake the threads that wait for them."""
        while size_bytes:
            request = (ctypes.c_int64 * 5)(address, source, size_bytes, 0, 0)
            if _libc.ioctl(self.descriptor, ctypes.c_ulong(_UFFDIO_COPY), request) == 0:
                return
            if ctypes.get_errno() != errno.EAGAIN:
                _checked(-1)
            done = max(request[4], 0)
            address, source, size_bytes = address + done, source + done, size_bytes - done

    def release(self) -> None:
        """Wake every thread. Empty pages read as zeros from now on."""
        self._control(_UFFDIO_UNREGISTER, *self._range)

    def close(self) -> None:
        os.close(self.descriptor)

    def _control(self, request: int, *words: int) -> None:
        arguments = (ctypes.c_uint64 * len(words))(*words)
        _checked(_libc.ioctl(self.descriptor, ctypes.c_ulong(request), arguments))


def _checked(descriptor: int) -> int:
    if descriptor < 0:
        number = ctypes.get_errno()
        raise OSError(number, os.strerror(number))
    return descriptor
