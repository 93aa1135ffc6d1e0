"""The sessions that this process has open, and the closing of those that it can no longer use."""

import atexit
import multiprocessing.util
import os
import threading
import weakref
from collections.abc import Sequence
from dataclasses import dataclass

from farpoint import errors
from farpoint.client.pointer import Pointer, handlers
from farpoint.client.site_streams import SiteStreams
from farpoint.client.transport import futures, loop
from farpoint.client.transport.collector import Collector, collect_all
from farpoint.client.transport.courier import Courier
from farpoint.client.transport.stream import Stream
from farpoint.client.transport.untracking import Untracker
from farpoint.wire.replies import Failure

_CLOSE_TIMEOUT_S = 2.0
_UNUSED_ROUNDS = 2
"""A request is briefly in neither the queue nor its stream, so one look is not enough."""
_COLLECT_EVERY_ROUNDS = 20
"""A session in a reference cycle needs a collection, and only pointers bring one otherwise."""
_ABANDONED = Failure.of(
    errors.ObjectLost,
    "the session was closed, since the program held neither it nor any site, device or pointer of "
    "it: keep what `fp.connect` returns",
)


class Handle:
    """Held by a session and by each of its sites, and so alive while the user holds any of them."""


@dataclass(eq=False)
class _Entry:
    handle: weakref.ref[Handle]
    sites: Sequence[SiteStreams]
    unused_rounds: int = 0


_entries: dict[Courier, _Entry] = {}
_inherited: list[Courier] = []
"""A parent's sessions, kept so that a forked child never finalizes their sockets."""
_collector: Collector | None = None
lock = threading.Lock()


def add(courier: Courier, handle: Handle, sites: Sequence[SiteStreams]) -> None:
    _entries[courier] = _Entry(weakref.ref(handle), sites)


def is_open(courier: Courier) -> bool:
    return courier in _entries


def close(courier: Courier) -> None:
    if _entries.pop(courier, None):
        courier.close(_CLOSE_TIMEOUT_S)


def start_collector() -> None:
    global _collector
    with lock:
        if _collector is None:
            _collector = Collector(_streams, Untracker(Pointer)).start(close_abandoned)
            # A worker of `multiprocessing` ends without running what `atexit` holds.
            if multiprocessing.parent_process():
                multiprocessing.util.Finalize(None, _close_all, exitpriority=0)


def close_abandoned() -> None:
    """Called once a round."""
    is_collection_due = False
    for courier, entry in list(_entries.items()):
        if any(site.is_in_use for site in entry.sites) or courier.queue:
            entry.unused_rounds = 0
            continue
        entry.unused_rounds += 1
        if entry.handle() is not None:
            is_due = entry.unused_rounds % _COLLECT_EVERY_ROUNDS == 0
            is_collection_due |= is_due and bool(courier.streams)
        elif entry.unused_rounds >= _UNUSED_ROUNDS:
            # It waits for the sites, and the collector's rounds must not.
            threading.Thread(target=_abandon, args=[courier], name="farpoint-close").start()
    if is_collection_due:
        collect_all()


def _abandon(courier: Courier) -> None:
    if entry := _entries.pop(courier, None):
        courier.close(_CLOSE_TIMEOUT_S, _ABANDONED)
        for site in entry.sites:
            site.forget()


def _streams() -> list[Stream]:
    return [stream for courier in list(_entries) for stream in list(courier.streams.values())]


def _close_all() -> None:
    try:
        for courier in list(_entries):
            futures.wait_for_callbacks(courier)
    finally:
        for courier in list(_entries):
            close(courier)
    # Another thread may have begun to close one.
    loop.stop_all()
    if _collector:
        _collector.stop()


def _disown_after_fork() -> None:
    global _collector, lock
    _collector, lock = None, threading.Lock()
    failure = Failure.of(
        errors.ObjectLost, "a session belongs to the process that opened it: connect in this one"
    )
    while _entries:
        courier = _entries.popitem()[0]
        _inherited.append(courier)
        courier.disown(failure)


atexit.register(handlers.clear)  # so that a late finalizer's operation is refused
atexit.register(_close_all)
os.register_at_fork(after_in_child=_disown_after_fork)
