"""Lets a writer leave behind a disk that does not answer.

A call to a disk cannot be cancelled, so it runs in a thread, and may still change the mirror long
after its writer has gone on. Until it returns, the mirror is marked and no writer touches it.

Marks are read locks on single bytes of the mirror's directory. They need no disk, do not affect
the writers' `flock`, and end with their process.
"""

import contextlib
import errno
import fcntl
import os
import threading
from collections.abc import Callable, Iterator, Sequence
from pathlib import Path
from queue import Empty, SimpleQueue
from typing import TypeVar

from farpoint.site.byte_locks import first_locked, set_lock
from farpoint.site.durable import opened

T = TypeVar("T")
PATIENCE_S = 1.0
"""How long a call may take before it is left behind for a change that cannot wait."""
_WAITS = 10
STALLED, OVERTAKING, STOPPING = 0, 1, 2
_LINGER_S = 0.1
"""A commit makes several calls for each mirror, and starting a thread costs more than most."""

_Inbox = SimpleQueue[tuple[Callable[[], BaseException | None], SimpleQueue[BaseException | None]]]
_idle: list[_Inbox] = []
os.register_at_fork(after_in_child=_idle.clear)


def stalled_error() -> OSError:
    return OSError(errno.ETIMEDOUT, "the disk does not answer")


@contextlib.contextmanager
def marking(directory: Path, mark: int) -> Iterator[None]:
    with opened(directory) as descriptor:
        set_lock(descriptor, fcntl.F_RDLCK, mark)
        try:
            yield
        finally:
            set_lock(descriptor, fcntl.F_UNLCK, mark)


def is_marked(descriptor: int, mark: int) -> bool:
    return first_locked(descriptor, mark) is not None


def call(
    directory: Path, work: Callable[[], None], must_go_on: Callable[[], bool], marks: bool = True
) -> None:
    """Do work on the mirror in this directory. Raises `OSError` if it is left behind."""
    outcomes: SimpleQueue[BaseException | None] = SimpleQueue()
    mark = contextlib.ExitStack()
    if marks:
        mark.enter_context(marking(directory, STALLED))

    def run() -> BaseException | None:
        try:
            with mark:
                work()
        except BaseException as error:
            return error
        return None

    try:
        _idle_or_new_thread().put((run, outcomes))
    except RuntimeError:
        # While a kernel's memory is limited, an executor may have no room for another stack.
        outcomes.put(run())
    while True:
        try:
            failure = _awaited(outcomes)
            break
        except Empty:
            if must_go_on():
                raise stalled_error() from None
    if failure:
        raise failure


def silent(folders: Sequence[Path], read: Callable[[Path], None]) -> set[Path]:
    """Those in which that call takes far longer than in another. An error is an answer too."""
    answers: SimpleQueue[Path] = SimpleQueue()

    def ask(folder: Path) -> None:
        with contextlib.suppress(Exception):
            read(folder)
        answers.put(folder)

    for folder in folders:
        threading.Thread(target=ask, args=(folder,), daemon=True).start()
    waiting = set(folders) - {answers.get()}
    with contextlib.suppress(Empty):
        while waiting:
            waiting.remove(_awaited(answers))
    return waiting


def _awaited(answers: SimpleQueue[T]) -> T:
    """In several waits, so that a pause of this whole process uses up only one."""
    wait_s = PATIENCE_S and PATIENCE_S / _WAITS
    for _ in range(_WAITS - 1):
        with contextlib.suppress(Empty):
            return answers.get(timeout=wait_s)
    return answers.get(timeout=wait_s)


def _idle_or_new_thread() -> _Inbox:
    try:
        return _idle.pop()
    except IndexError:
        inbox: _Inbox = SimpleQueue()
        threading.Thread(target=_serve, args=(inbox,), name="catalogue", daemon=True).start()
        return inbox


def _serve(inbox: _Inbox) -> None:
    """Not a `ThreadPoolExecutor`, whose threads would keep a command from exiting."""
    while True:
        try:
            run, outcomes = inbox.get(timeout=_LINGER_S)
        except Empty:
            # If it is not listed, a caller has just taken it.
            with contextlib.suppress(ValueError):
                _idle.remove(inbox)
                return
        else:
            outcome = run()
            _idle.append(inbox)
            outcomes.put(outcome)
