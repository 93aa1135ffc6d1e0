"""Tells the files that a commit of this site's left from those that somebody is copying in.

A start believes the site's own changes wherever it finds them. Afterwards, only a commit that was
cut short can leave a store ahead of the catalogue, and each commit leaves a note here first. Any
other such file may be the first to arrive of a backup, and the rest may take hours.

The notes need no syncing, since a start follows a power cut. Nor need they succeed: without one, a
dataset whose commit was cut short waits for the next start.
"""

import contextlib
import os
from collections.abc import Iterator
from pathlib import Path

from farpoint.site.durable import make_directory

_STARTED = "started"


class Changes:
    """Its callers hold the dataset's manifest lock."""

    def __init__(self, run_dir: Path) -> None:
        self._folder = run_dir / "changing"

    @contextlib.contextmanager
    def starting(self) -> Iterator[None]:
        self.end(_STARTED)
        yield
        self.begin(_STARTED)

    def begin(self, key: str) -> None:
        with contextlib.suppress(OSError):
            make_directory(self._folder, self._folder.parents[1])
            (self._folder / key).touch(0o600)

    def end(self, key: str) -> None:
        if os.path.exists(path := self._folder / key):
            with contextlib.suppress(OSError):
                path.unlink()

    def are_expected(self, key: str) -> bool:
        return os.path.exists(self._folder / key) or not os.path.exists(self._folder / _STARTED)
