"""Reads every copy of every dataset again and again, slowly, to find what has rotted.

One scrubber at a time has the turn. It writes down how far it got, for the one that takes over if
its process dies.
"""

import contextlib
import fcntl
import logging
import os
import time
from collections.abc import Iterator
from pathlib import Path
from typing import NoReturn

import msgspec

from farpoint.errors import FarpointError
from farpoint.site.durable import opened
from farpoint.site.store._arrivals import Arrivals, Purge
from farpoint.site.store._store import Store

REST_S = 3600.0
"""Before the first pass of a run, and between passes."""
_REST_PER_WORK = 9
_RETRY_S = 60.0
_SWEEP_S = 2.0

_log = logging.getLogger(__name__)


class _Progress(msgspec.Struct):
    due_at: float
    key: str = ""
    step: int = 0


class Scrubber:
    def __init__(self, store: Store, run_dir: Path, purge: Purge = lambda _: None) -> None:
        self._store = store
        self._arrivals = Arrivals(store, purge)
        self._path = run_dir / "scrub"

    def run(self) -> NoReturn:
        while True:
            try:
                with opened(self._path.with_suffix(".lock"), os.O_RDWR | os.O_CREAT) as turn:
                    fcntl.flock(turn, fcntl.LOCK_EX)
                    for rest_s in self.steps():
                        self.rest(rest_s)
            except (OSError, FarpointError):
                _log.exception("the store could not be scrubbed")
                time.sleep(_RETRY_S)

    def rest(self, rest_s: float) -> None:
        """Meanwhile it erases the records that a dead executor leaves, or a backup brings back."""
        ends_at = time.monotonic() + rest_s
        while (left_s := ends_at - time.monotonic()) > 0:
            self._store.sweep()
            # A disk that fails is reported to those who need it.
            with contextlib.suppress(OSError, FarpointError):
                self._arrivals.look()
            with contextlib.suppress(OSError, FarpointError):
                self._store.spread_catalogue()
            time.sleep(min(left_s, _SWEEP_S))

    def steps(self) -> Iterator[float]:
        """Finish one pass. Each item is a time to rest."""
        if not self._path.exists():
            # A folder that came back empty should not wait an hour for its copies.
            self._store.restore()
            self._note(_Progress(time.monotonic() + REST_S))
        progress = msgspec.json.decode(self._path.read_bytes(), type=_Progress)
        yield max(progress.due_at - time.monotonic(), 0)
        began = time.monotonic()
        for key, step in self._store.scrub(progress.key, progress.step):
            self._note(_Progress(progress.due_at, key, step + 1))
            yield (time.monotonic() - began) * _REST_PER_WORK
            began = time.monotonic()
        self._note(_Progress(time.monotonic() + REST_S))
        _log.info("store scrubbed")

    def _note(self, progress: _Progress) -> None:
        staged = self._path.with_suffix(".new")
        staged.write_bytes(msgspec.json.encode(progress))
        staged.replace(self._path)
