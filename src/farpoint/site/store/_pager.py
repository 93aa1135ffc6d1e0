"""Lets one kernel run over more of a field than fits in memory, and still on checked bytes only.

The kernel gets an empty range of addresses. When it touches a page, Linux's userfaultfd holds it
until a thread here has read and checked that part and copied it in. The oldest parts are dropped.
The kernel is PyTorch's own on the whole operand, so its result has the bits that it has anywhere.

Those threads need Python's lock. So only code that lets go of it, as every PyTorch operation does,
may touch the memory: a `memoryview` of it or `tolist` would wait for ever.
"""

import functools
import mmap
import os
import queue
import select
import threading
from collections import deque
from collections.abc import Callable
from concurrent.futures import Future, ThreadPoolExecutor

import numpy as np

from farpoint import linux
from farpoint.errors import QuotaExceeded
from farpoint.site.store._blocks import BLOCK_BYTES_MAX
from farpoint.site.store._chunks import new_buffer
from farpoint.wire.limits import MIB

PAGING_BYTES_MIN = 4 * MIB
PASSES_MAX = 32
"""As many as a sum down the columns takes over a page, 128 bytes at a time."""
_LOADS_MAX = PASSES_MAX * 3 // 2
"""Of one piece. Reading ahead wastes some."""
_READERS = 6
_LOAD_BYTES_MAX = 4 * MIB
_SEQUENTIAL_BYTES_MAX = 256 * MIB
"""A kernel that reads straight through will not be back soon, so little of that is kept."""
_AHEAD_BYTES_MAX = 32 * MIB
_ROWS_AHEAD = 12
_RECENT_MAX = 64
_START_S = 5.0

_Load = tuple[range, Future[None]]


@functools.cache
def _refusal() -> str | None:
    memory = mmap.mmap(-1, mmap.PAGESIZE, mmap.MAP_PRIVATE)
    try:
        linux.PageFaults(_address_of(memory), mmap.PAGESIZE).close()
    except OSError as error:
        return str(error.strerror)
    return None


def can_page() -> bool:
    return _refusal() is None


def require_paging() -> None:
    """For an operand that fits in no memory."""
    if refusal := _refusal():
        raise QuotaExceeded(
            "the operand does not fit in the session's quota, and cannot be paged in because the "
            f"site's machine refuses the system call userfaultfd ({refusal}): work on it in "
            "slices, or ask the steward to allow that call. It needs Linux 5.11, and Docker's "
            "default seccomp profile refuses it"
        )


def paging_bytes(rows: int) -> int:
    return max(2 * rows * BLOCK_BYTES_MAX, 4 * _SEQUENTIAL_BYTES_MAX)


def _address_of(memory: mmap.mmap | memoryview) -> int:
    return np.frombuffer(memory, np.uint8).ctypes.data


class Pager:
    """When the kernel is done, call `check` before using its result, and then `close`."""

    def __init__(
        self,
        read: Callable[[int, memoryview], None],
        size_bytes: int,
        row_bytes: int,
        budget_bytes: int,
        threads: int,
    ) -> None:
        """`read` fills a buffer from an offset."""
        self._read, self._size_bytes, self._row_bytes = read, size_bytes, row_bytes
        rows = -(-size_bytes // row_bytes)
        self._last_offsets: deque[int] = deque(maxlen=threads)
        # A reduction over axis 0 walks down the columns, and needs a piece of every row at once.
        # Each of its threads has columns of its own.
        piece_bytes = min(
            budget_bytes // max(3 * rows * threads // 2, 64 * threads), BLOCK_BYTES_MAX
        )
        self._piece_bytes = max(1 << piece_bytes.bit_length() >> 1, mmap.PAGESIZE)
        pieces = -(-size_bytes // self._piece_bytes)
        self._budget = budget_bytes // self._piece_bytes
        self._sequential_max = min(_SEQUENTIAL_BYTES_MAX // self._piece_bytes, self._budget // 4)
        self._is_loaded = bytearray(pieces)
        self._times_loaded = np.zeros(pieces, np.uint8)
        self._loads: dict[bool, deque[_Load]] = {False: deque(), True: deque()}
        """Oldest first, by whether they were sequential."""
        self._counts = {False: 0, True: 0}
        self._streaks: deque[tuple[int, int]] = deque(maxlen=_RECENT_MAX)
        """The first and last piece of each stretch that has lately been read straight through."""
        self._was_sequential = False
        self._error: BaseException | None = None
        self._buffers: queue.SimpleQueue[memoryview] = queue.SimpleQueue()
        self.memory = mmap.mmap(-1, pieces * self._piece_bytes, mmap.MAP_PRIVATE, mmap.PROT_READ)
        self._address = _address_of(self.memory)
        self._faults = linux.PageFaults(self._address, len(self.memory))
        self._stop = os.eventfd(0)
        # Threads and buffers now, since the process may not be allowed to grow during the kernel.
        self._readers, started = ThreadPoolExecutor(_READERS, "pager"), threading.Barrier(_READERS)
        for _ in range(_READERS):
            self._buffers.put(new_buffer(_LOAD_BYTES_MAX))
            self._readers.submit(started.wait, _START_S)
        self._thread = threading.Thread(target=self._serve, name="faults", daemon=True)
        self._thread.start()

    def check(self) -> None:
        """Raises if the kernel was given zeros for a part that could not be read."""
        if self._error:
            raise type(self._error)(*self._error.args)

    def begin_next_kernel(self) -> None:
        """Each may load a piece as often as the first."""
        self._times_loaded.fill(0)

    def close(self) -> None:
        os.eventfd_write(self._stop, 1)
        self._thread.join()
        self._readers.shutdown(cancel_futures=True)
        os.close(self._stop)
        self._faults.close()
        self.memory.madvise(mmap.MADV_DONTNEED)

    def _serve(self) -> None:
        events = select.poll()
        for descriptor in (self._faults.descriptor, self._stop):
            events.register(descriptor, select.POLLIN)
        try:
            while all(descriptor != self._stop for descriptor, _ in events.poll()):
                for address in self._faults.waiting():
                    self._on_fault(address - self._address)
        except BaseException as error:
            self._give_up(error)

    def _on_fault(self, offset: int) -> None:
        piece = offset // self._piece_bytes
        moves = (divmod(offset - at + mmap.PAGESIZE, self._row_bytes) for at in self._last_offsets)
        is_column = any(0 < rows <= _ROWS_AHEAD and by <= 2 * mmap.PAGESIZE for rows, by in moves)
        self._last_offsets.append(offset)
        # Reading straight through faults at steps that can be a row apart too.
        is_in_streak = piece > 0 and self._is_loaded[piece - 1] and self._was_sequential
        if is_column and not is_in_streak and self._row_bytes > 2 * self._piece_bytes:
            end = min(offset + _ROWS_AHEAD * self._row_bytes, self._size_bytes)
            for each in (
                piece,
                *(at // self._piece_bytes for at in range(offset, end, self._row_bytes)),
            ):
                if not self._is_loaded[each]:
                    self._begin(range(each, each + 1), is_sequential=False)
        else:
            self._load_from(piece)

    def _load_from(self, piece: int) -> None:
        ahead = self._streak_to(piece)
        self._was_sequential = ahead > 1
        most = min(_AHEAD_BYTES_MAX // self._piece_bytes, self._sequential_max // 3)
        end = min(piece + 1 + min(ahead, most), len(self._is_loaded))
        step = max(min(_LOAD_BYTES_MAX // self._piece_bytes, most // 5), 1)
        while (first := self._is_loaded.find(0, piece, end)) >= 0:
            # Whole steps only, or each fault would add one small load to the end of the streak.
            stop = min(first + min(step, ahead + 1), len(self._is_loaded))
            if (loaded := self._is_loaded.find(1, first, stop)) >= 0:
                stop = loaded
            self._begin(range(first, stop), is_sequential=ahead > 1)
            piece = stop

    def _streak_to(self, piece: int) -> int:
        """How many pieces before this one the kernel has just read in order."""
        for first, last in self._streaks:
            if last < piece <= 2 * last - first + 2 and self._is_loaded[piece - 1]:
                self._streaks.remove((first, last))
                self._streaks.append((first, piece))
                return piece - first
        self._streaks.append((piece, piece))
        return 0

    def _begin(self, pieces: range, is_sequential: bool) -> None:
        times = self._times_loaded[pieces.start : pieces.stop]
        times += 1
        if times.max() > _LOADS_MAX:
            raise QuotaExceeded(
                "the operand does not fit in the session's quota, and this operation reads it in "
                "an order that needs the same parts from the disk again and again: work on "
                "slices of the records and combine the results, or reduce one axis at a time"
            )
        loads, limit = self._loads[is_sequential], self._sequential_max
        if not is_sequential:
            limit = self._budget - limit
        self._counts[is_sequential] += len(pieces)
        while loads and self._counts[is_sequential] > limit:
            old, future = loads.popleft()
            future.result()
            self._is_loaded[old.start : old.stop] = bytes(len(old))
            self._counts[is_sequential] -= len(old)
            self.memory.madvise(mmap.MADV_DONTNEED, *self._region(old))
        self._is_loaded[pieces.start : pieces.stop] = b"\1" * len(pieces)
        loads.append((pieces, self._readers.submit(self._load, pieces)))

    def _region(self, pieces: range) -> tuple[int, int]:
        return pieces.start * self._piece_bytes, len(pieces) * self._piece_bytes

    def _load(self, pieces: range) -> None:
        offset, size_bytes = self._region(pieces)
        buffer = self._buffers.get()
        try:
            used_bytes = min(size_bytes, self._size_bytes - offset)
            self._read(offset, buffer[:used_bytes])
            buffer[used_bytes:size_bytes] = bytes(size_bytes - used_bytes)
            self._faults.fill(self._address + offset, _address_of(buffer), size_bytes)
        except BaseException as error:
            self._give_up(error)
        finally:
            self._buffers.put(buffer)

    def _give_up(self, error: BaseException) -> None:
        """A kernel cannot be stopped, so it runs to its end on zeros, which take no memory."""
        self._error = self._error or error.with_traceback(None)
        self._faults.release()
