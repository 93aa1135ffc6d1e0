"""Notices files that were copied into a store, since an older backup brings erased records back.

It compares the files' sizes and times, which needs no lock. It acts once they have stopped
changing, so that it sees a dataset's files together. It also gives a new disk its copies.
"""

import time
from collections.abc import Callable, Iterable

from farpoint.site.store._manifest import Description
from farpoint.site.store._store import Store

_LOOK_S_MIN = 1.0
_REST_PER_WORK = 100
_RETRY_S = 10.0

Purge = Callable[[Iterable[Description]], None]
"""Erases what these saves hold of records that are gone."""


class Arrivals:
    def __init__(self, store: Store, purge: Purge) -> None:
        self._store, self._purge = store, purge
        self._seen: dict[str, int] = {}
        self._settled: dict[str, int] = {}
        self._filled: dict[str, int] = {}
        self._retry_at: dict[str, float] = {}
        self._due_at = 0.0

    def look(self) -> None:
        if time.monotonic() < self._due_at:
            return
        began = time.thread_time()
        earlier, self._seen = self._seen, self._store.fingerprints()
        rest_s = max((time.thread_time() - began) * _REST_PER_WORK, _LOOK_S_MIN)
        self._due_at = time.monotonic() + rest_s
        for key, found in self._seen.items():
            if earlier.get(key) == found != self._settled.get(key):
                self._erase_again(key)
        for key, found in self._seen.items():
            if earlier.get(key) == found != self._filled.get(key):
                if not self._store.fill(key):
                    return
                self._filled[key] = found

    def _erase_again(self, key: str) -> None:
        if time.monotonic() < self._retry_at.get(key, 0):
            return
        if (found := self._store.erase_again(key, self._purge)) is None:
            self._retry_at[key] = time.monotonic() + _RETRY_S
        else:
            self._settled[key] = found
