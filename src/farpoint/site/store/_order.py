"""Keeps a save or delete that was held up from undoing one that came after it.

A write carries a stamp: a reading of the site's clock that its client had heard before sending it.
It goes ahead only if the name's last write reached the site before that. A client that is still
waiting then asks again with a fresh stamp. One that has died or given up cannot, however late its
bytes arrive. Every attempt also says when its call began, and is refused if the last write's began
later. No delay on the way changes that time.

The notes need no syncing, and go with the site's run. No request outlives that, but a call that had
not yet reached the site can. It is refused if the name may have been written in an earlier run.
"""

import contextlib
import math
import os
import struct
from collections.abc import Callable
from pathlib import Path
from typing import NamedTuple

from farpoint.errors import OperationFailed
from farpoint.site.durable import make_directory
from farpoint.site.store._copies import key_of

_NOTE = struct.Struct("dd")
_SIMULTANEOUS_S = 0.5
"""A client's idea of the site's clock is behind by the link's delay."""


class Timing(NamedTuple):
    """A write was sent between `stamp` and `received_at`, by the site's clock."""

    stamp: float
    received_at: float
    began_at: float
    """The client's call began no earlier. Its first attempt may have been long ago."""


class StaleStamp(Exception):
    """Nothing was changed, and the write may be tried again with a fresh stamp."""


class WriteOrder:
    """Its callers hold the dataset's manifest lock. A steward's writes have no timing, and pass."""

    def __init__(self, run_dir: Path) -> None:
        self._folder = run_dir / "written"
        self._start = run_dir / "began"

    def note_start(self, at: float) -> None:
        """The time is that of an empty file, for which even a full disk has room."""
        self._start.touch(0o600)
        os.utime(self._start, (at, at))

    def check(self, name: str, timing: Timing | None, was_written: Callable[[], object]) -> None:
        if timing is None:
            return
        last_began_at, last_received_at = self._last(name)
        # First, since a client that has heard little may also be far out in its idea of the time.
        if last_received_at > timing.stamp:
            raise StaleStamp
        if last_began_at > timing.began_at + _SIMULTANEOUS_S:
            raise OperationFailed(
                f"another session saved or deleted {name!r} while this request waited, so it "
                "changed nothing: repeat it to replace that work, or use a name of its own"
            )
        if self._started_at() > timing.began_at + _SIMULTANEOUS_S and was_written():
            raise OperationFailed(
                f"the site restarted while this request waited, and another session may have saved "
                f"or deleted {name!r} before that, so it changed nothing: repeat it"
            )

    def note(self, name: str, timing: Timing | None) -> None:
        if timing is not None:
            make_directory(self._folder, self._folder.parents[1])
            staged = self._folder / f"{key_of(name)}.new"
            # Or writes that each began a little before the last could go back any distance.
            began_at = max(min(timing.received_at, timing.began_at), self._last(name)[0])
            staged.write_bytes(_NOTE.pack(began_at, timing.received_at))
            staged.replace(self._folder / key_of(name))

    def _started_at(self) -> float:
        with contextlib.suppress(FileNotFoundError):
            return self._start.stat().st_mtime
        return -math.inf

    def _last(self, name: str) -> tuple[float, float]:
        """When the latest call to write it began, and when its last write was received."""
        path = self._folder / key_of(name)
        return _NOTE.unpack(path.read_bytes()) if path.exists() else (-math.inf, -math.inf)
