"""Runs Python's cycle collector when a pointer may be in a reference cycle that nothing reaches.

A full collection holds the interpreter for 0.1 s or more. Finding each storage from a running
frame or a module shows that none is needed, and along the paths of last time that takes 1 ms.
With very many pointers the search is the slower, so collections are regular, and made cheap.
"""

import gc
import importlib
import itertools
import logging
import operator
import sys
import threading
import time
from collections.abc import Callable, Iterable
from types import FunctionType
from typing import Any

from farpoint.client.transport.storage import Storage
from farpoint.client.transport.stream import Stream
from farpoint.client.transport.untracking import Untracker
from farpoint.wire.limits import COLLECT_S

_ROUND_S = COLLECT_S / 4
"""A storage that is not found in two rounds running brings a collection."""
_COSTLY_ROUND_S = COLLECT_S / 2
"""While every other round collects, whether or not anything was dropped."""
_SOON_S = 0.3
"""The second comes this soon if a storage has left its path. In a process that has loaded many
libraries, the search and the collection take 1.4 s, and promise 4 needs that time."""
_LAST_ROUND_S_MAX = 10.0
_OBJECTS_MAX = 1_000_000
"""A search off the known paths gives up here, which leaves time for the collection."""
_SKIPS_MAX = 16
_MANY_STORAGES = 50_000
"""Searching for so many each round costs about as much as collecting every other round."""
_NEVER = 1 << 30
_TURN_TRIES_MAX, _TURN_WAIT_S = 200, 0.01

_TOOLS = sys._current_frames, Storage, FunctionType, operator.attrgetter("place.stream", "id")

_log = logging.getLogger(__name__)

Key = tuple[Stream, int]


def _load_search() -> Any:
    """None if it was not built, or cannot read this interpreter's frames."""
    # 3.11.0 leaves a frame on its thread's stack while it frees the variables.
    if not (3, 11, 1) <= sys.version_info < (3, 14):
        return None
    try:
        native = importlib.import_module("farpoint.client.transport._alive")
    except ImportError:
        return None
    can_read_frames = (lambda probe: native.first_variable() == id(probe))(object())
    return native.search if can_read_frames else None


_search = _load_search()
CAN_SEARCH = _search is not None


def collect_all() -> None:
    """What `gc.freeze` has set aside is thawed, since a dead cycle may pass through it.

    `gc.collect` does nothing while another thread's collection is freeing a tensor or running a
    finalizer, so this waits for its turn.
    """
    gc.unfreeze()
    for _ in range(_TURN_TRIES_MAX):
        before = gc.get_stats()[-1]["collections"]
        gc.collect()
        if gc.get_stats()[-1]["collections"] != before:
            return
        time.sleep(_TURN_WAIT_S)


class Collector:
    """One for the process. Its rounds never delay a collection beyond `COLLECT_S` from a drop."""

    def __init__(self, streams: Callable[[], Iterable[Stream]], untracker: Untracker) -> None:
        self.collections = 0
        self._in_a_round = threading.RLock()
        """Reentrant, since a spawned worker stops it twice as it exits."""
        self._streams = streams
        self._untracker = untracker
        self._own_threshold: int | None = None
        """Python's for a full collection, which is set aside while there are many pointers."""
        self._has_just_collected = False
        self._paths = b""
        self._unproven: set[Key] = set()
        self._proven: set[Key] = set()
        self._has_lost_one = False
        self._survivors: set[Key] = set()
        """Storages that brought a collection, outlived it, and still cannot be found."""
        self._maybe_hidden: set[Key] = set()
        """Storages from when there were many, whose pointers may be out of Python's sight."""
        self._skips = self._next_skips = 0
        """Wide searches are left out while they keep failing, as when C code holds a pointer."""

    def start(self, each_second: Callable[[], None]) -> "Collector":
        arguments = (each_second,)
        threading.Thread(None, self._run, "farpoint-collector", arguments, daemon=True).start()
        return self

    def stop(self) -> None:
        """For good. Python ends a daemon thread at exit, which aborts if it is freeing a tensor."""
        self._in_a_round.acquire(timeout=_LAST_ROUND_S_MAX)

    def run_round(self) -> None:
        streams, proven = list(self._streams()), self._proven
        self._proven, self._has_lost_one = set(), False
        count = sum(len(stream.live) for stream in streams)
        if count > (_MANY_STORAGES if self._own_threshold is None else _MANY_STORAGES // 2):
            self._collect_many()
            return
        if was_many := self._own_threshold is not None:
            self._go_back_to_searching()
        unproven: set[Key] = set()
        for stream in streams:
            unproven.update(zip(itertools.repeat(stream), list(stream.live)))
        every = unproven.copy()
        self._maybe_hidden = every if was_many else self._maybe_hidden & every
        self._strike_off_reachable(unproven, 0)
        self._proven, self._has_lost_one = every - unproven, not unproven.isdisjoint(proven)
        overdue, self._unproven = unproven & self._unproven, unproven
        self._survivors &= unproven
        if overdue and not self._are_reachable(overdue):
            may_miss = bool(self._maybe_hidden or self._survivors)
            self._unproven, self._survivors = set(), overdue
            self._collect(may_miss)

    @property
    def round_s(self) -> float:
        """From one round's start to the next. Short rounds leave time to collect a large heap."""
        is_costly = self._survivors or self._own_threshold is not None
        return _COSTLY_ROUND_S if is_costly else _ROUND_S

    def _collect_many(self) -> None:
        if self._own_threshold is None:
            # Python would take the untracked objects for gone, and collect all the more often.
            young, middle, self._own_threshold = gc.get_threshold()
            gc.set_threshold(young, middle, _NEVER)
            self._paths, self._unproven, self._has_just_collected = b"", set(), False
        self._has_just_collected = not self._has_just_collected
        if self._has_just_collected:
            self._untracker.untrack_plain()
            self.collections += 1
            collect_all()

    def _go_back_to_searching(self) -> None:
        young, middle, present = gc.get_threshold()
        if present == _NEVER and self._own_threshold is not None:
            gc.set_threshold(young, middle, self._own_threshold)
        self._own_threshold = None
        self._collect(may_miss=True)

    def _collect(self, may_miss: bool) -> None:
        """Looking for hidden pointers takes longer than the collection, so it needs a reason."""
        if may_miss:
            self._untracker.track_all()
        self.collections += 1
        collect_all()

    def _are_reachable(self, overdue: set[Key]) -> bool:
        if self._skips:
            self._skips -= 1
            return False
        self._unproven -= overdue
        self._strike_off_reachable(overdue, _OBJECTS_MAX)
        self._skips = self._next_skips if overdue else 0
        self._next_skips = min(2 * self._next_skips + 1, _SKIPS_MAX) if overdue else 0
        return not overdue

    def _strike_off_reachable(self, keys: set[Key], objects_max: int) -> None:
        if _search and keys:
            roots = getattr(sys.modules.get("__main__"), "__dict__", None), sys.modules
            try:
                self._paths = _search(keys, roots, self._paths, objects_max, _TOOLS)
            except Exception:  # no memory, or an audit hook that refuses to show the frames
                self._paths = b""

    def _run(self, each_second: Callable[[], None]) -> None:
        due = second = time.monotonic()
        while True:
            # A round's own time adds nothing to the delay, unless the program would hardly run.
            due = max(due + self.round_s, time.monotonic() + self.round_s / 2)
            if self._has_lost_one:
                due = time.monotonic() + _SOON_S
            time.sleep(max(due - time.monotonic(), 0))
            with self._in_a_round:
                _survive(self.run_round)
                if due - second > 1 - _ROUND_S / 2:
                    second = max(second + 1, due - _ROUND_S)
                    _survive(each_second)


def _survive(duty: Callable[[], None]) -> None:
    """A passing lack of memory or threads must not end the collector for good."""
    try:
        duty()
    except Exception:
        _log.exception("the collector of dropped pointers met an error, and will try again")
