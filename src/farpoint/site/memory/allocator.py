"""Keeps freed memory for reuse while sessions need it, and gives it back when they do not."""

import ctypes
import os
import resource
from collections import deque
from types import ModuleType

from farpoint.wire.limits import GIB, MIB

_M_TRIM_THRESHOLD, _M_MMAP_THRESHOLD, _M_ARENA_MAX = -1, -3, -8
_HEAP_BLOCK_BYTES_MAX = 32 * MIB
"""glibc's limit. Larger blocks are mapped, and unmapped when freed."""
_SLACK_BYTES = 4 * MIB
_RECENT_TICKS = 2
_TRIM_EVERY_S = 2.0
_AGE_EVERY_S = 0.75
_WORKSPACE_BYTES = 4 * GIB

_libc = ctypes.CDLL(None)


class Allocator:
    """Without this, glibc returns each freed 4 MB tensor, and the next one faults it all in."""

    def __init__(self, *, has_kernel_threads: bool = False) -> None:
        """Kernels' threads each need an arena: MKL allocates in every call, under its lock."""
        self._recent_bytes: deque[int] = deque(maxlen=_RECENT_TICKS)
        self._untrimmed_bytes = 0
        self._trimmed_at = 0.0
        self._aged_at, self._level_bytes = 0.0, 0
        self._tensors: ModuleType | None = None
        if hasattr(_libc, "malloc_trim"):
            _libc.mallopt(_M_MMAP_THRESHOLD, _HEAP_BLOCK_BYTES_MAX)
            _libc.mallopt(_M_TRIM_THRESHOLD, GIB)
            # Only the main arena is trimmed in full.
            if not has_kernel_threads:
                _libc.mallopt(_M_ARENA_MAX, 1)
            else:
                # Imported here, so that the door never loads PyTorch.
                from farpoint.site.kernels import internals as kernel_internals

                kernel_internals.adopt_tensor_memory()
                self._tensors = kernel_internals.tensor_memory

    def tick(self, needed_bytes: int) -> None:
        """`needed_bytes` is the most that sessions held since the last tick."""
        self._recent_bytes.append(needed_bytes)
        self._untrimmed_bytes = max(self._untrimmed_bytes, needed_bytes)
        recent_bytes = max(self._recent_bytes)
        if self._untrimmed_bytes - recent_bytes > 3 * _SLACK_BYTES:
            self.trim()
            self._untrimmed_bytes = recent_bytes

    def trim_now_and_then(self, now: float) -> None:
        """For a process that keeps no count of what it holds."""
        if now - self._trimmed_at >= _TRIM_EVERY_S:
            self._trimmed_at = now
            self.trim()

    def age(self, now: float) -> None:
        """Gives back what dropped tensors have left, where new ones took other memory.

        No count shows that. Large tensors' pages go when they have been unused for a period.
        Smaller ones' have no age, so they go when the process has grown, as it does not in a
        repeated step.
        """
        if self._tensors is None or now - self._aged_at < _AGE_EVERY_S:
            return
        self._aged_at, resident_bytes = now, _private_bytes()
        if resident_bytes > self._level_bytes + 3 * _SLACK_BYTES:
            self._level_bytes = resident_bytes
            self._tensors.trim_tiny()
            _libc.malloc_trim(0)
        self._level_bytes = min(self._level_bytes, resident_bytes)
        self._tensors.age()

    def trim(self) -> None:
        if self._tensors:
            self._tensors.trim()
        if hasattr(_libc, "malloc_trim"):
            _libc.malloc_trim(0)


class GrowthLimit:
    """Makes an allocation fail, in place of the OOM killer, when a kernel takes far too much."""

    def __init__(self, quota_bytes: int) -> None:
        self._standing_bytes = quota_bytes + _WORKSPACE_BYTES

    def renew(self) -> None:
        """Until the next call, let this process grow by one session's quota and some workspace."""
        _limit_data(_data_bytes() + self._standing_bytes)


def _limit_data(size_bytes: int) -> None:
    hard = resource.getrlimit(resource.RLIMIT_DATA)[1]
    resource.setrlimit(
        resource.RLIMIT_DATA, (size_bytes if hard < 0 else min(size_bytes, hard), hard)
    )


def _data_bytes() -> int:
    return _sizes_bytes()[5]


def _private_bytes() -> int:
    _, resident_bytes, shared_bytes, *_ = _sizes_bytes()
    return resident_bytes - shared_bytes


def _sizes_bytes() -> list[int]:
    """psutil takes 14 system calls for these, and they are read at every tick."""
    descriptor = os.open("/proc/self/statm", os.O_RDONLY)
    try:
        return [int(pages) * resource.getpagesize() for pages in os.read(descriptor, 256).split()]
    finally:
        os.close(descriptor)
