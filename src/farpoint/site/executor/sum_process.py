"""An executor's end of the process that is forked for one sum. No record comes through it.

Its methods block, so they are called on another thread, one at a time.
The executor's own thread calls `start_clock` and `cancel`.
"""

import contextlib
import mmap
import os
import socket
import time
from collections.abc import Callable, Sequence
from pathlib import Path
from typing import ClassVar, TypeVar

from torch import Tensor

from farpoint import errors, linux
from farpoint.site import children
from farpoint.site.durable import opened
from farpoint.site.executor.excerpts import Excerpt
from farpoint.site.executor.record_function import storage_bytes
from farpoint.site.executor.sum_messages import (
    Done,
    Failed,
    Go,
    Link,
    Order,
    Ready,
    Started,
    starts_of,
)
from farpoint.site.store.reader import StoredView
from farpoint.wire import tensors
from farpoint.wire.layout import Layout

T = TypeVar("T")
Captured = tuple[Tensor | StoredView, Excerpt]

_door: socket.socket | None = None


def use(door: socket.socket) -> None:
    """For each pipe that is sent here, the door has a sum's process forked."""
    global _door
    _door = door


class SumProcess:
    used_s: ClassVar[float] = 0.0
    """The processor time of all this executor's past sums, padding included."""

    def __init__(self, lock: Path) -> None:
        """The process takes the lock for a private sum. If it dies, the lock is held until `close`,
        so that no other sum begins before that is counted."""
        lock.parent.mkdir(0o700, exist_ok=True)
        self._held = contextlib.ExitStack()
        self.lock = self._held.enter_context(opened(lock, os.O_RDWR | os.O_CREAT))
        self._pid: int | None = None
        self._is_cancelled = False
        self._clock: tuple[float, int] | None = None
        """Since when it has computed, and on how many threads."""
        self._reported_s: float | None = None
        ours, self._far_end = socket.socketpair()
        self._link = Link(ours)
        self._held.callback(self._link.close)
        self._held.enter_context(self._far_end)

    def begin(self, order: Order, captured: Sequence[Captured]) -> None:
        """Returns once the function has been tried on made-up records."""
        assert _door is not None
        try:
            with self._far_end:
                socket.send_fds(_door, [b"\0"], [self._far_end.fileno()])
            with open(linux.memfd_create("farpoint-captured"), "r+b") as file:
                _write(file.fileno(), captured)
                self._pid = self._receive(Started).pid
                socket.send_fds(self._link.pipe, [b"\0"], [file.fileno(), self.lock])
            self._link.send(order)
            self._receive(Ready)
        except (EOFError, ConnectionError):
            raise errors.OperationFailed("the site could not start the sum's process") from None

    @property
    def is_computing(self) -> bool:
        return self._clock is not None and self._reported_s is None

    def start_clock(self, threads: int) -> None:
        self._clock = time.monotonic(), threads

    def finish(self, output: Layout, on_death: Callable[[], None]) -> Tensor:
        try:
            self._link.send(Go())
            self._reported_s = self._receive(Done).used_s
            result = tensors.allocate(output)
            self._link.connection.recv_bytes_into(tensors.memory(result))
        except (EOFError, OSError):
            if not self._is_cancelled:
                on_death()
            raise errors.OperationFailed("the sum's process died") from None
        return result

    def cancel(self) -> None:
        """The process ends, as it does when the executor exits.

        One that has not finished is charged by the clock, since its own time would tell of records.
        """
        if self._clock:
            (began_at, threads), self._clock = self._clock, None
            SumProcess.used_s += self._reported_s or (time.monotonic() - began_at) * threads
        self._is_cancelled = True
        self._link.pipe.shutdown(socket.SHUT_RDWR)

    def close(self) -> None:
        self._held.close()

    def _receive(self, kind: type[T]) -> T:
        watchdog = children.Watchdog()
        while not self._link.connection.poll(children.LOOK_S):
            if self._pid:
                watchdog.look(self._pid, with_children=True)
        message = self._link.receive()
        if isinstance(message, Failed):
            raise message.error()
        assert isinstance(message, kind)
        return message


def _write(file: int, captured: Sequence[Captured]) -> None:
    *starts, size_bytes = starts_of([excerpt.layout for _, excerpt in captured])
    os.ftruncate(file, max(size_bytes, 1))
    memory = memoryview(mmap.mmap(file, 0))
    for start, (value, excerpt) in zip(starts, captured, strict=True):
        for part in excerpt.parts:
            place = memory[start + part.place :][: part.stop - part.start]
            if isinstance(value, StoredView):
                value.reader.read(value.offset + part.start, place)
            else:
                place[:] = tensors.memory(storage_bytes(value))[part.start : part.stop]
