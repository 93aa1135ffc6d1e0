"""Tells whether a mapped file still holds what was verified."""

import contextlib
import os
import weakref
from pathlib import Path


class Condemned:
    """Copies found damaged in this run, for the sessions that have them mapped.

    The notes are in the run folder, because a failing disk may take no more writes.
    """

    def __init__(self, run_dir: Path) -> None:
        self._folder = run_dir / "condemned"

    def note_of(self, path: Path, status: os.stat_result) -> Path:
        return self._folder / f"{path.stem}-{status.st_dev}-{status.st_ino}-{status.st_mtime_ns}"

    def add(self, path: Path) -> None:
        # Without the file there is nothing to name, and without a run folder nobody to tell.
        with contextlib.suppress(FileNotFoundError):
            self._folder.mkdir(0o700, exist_ok=True)
            self.note_of(path, path.stat()).touch()

    def has(self, path: Path) -> bool:
        try:
            return self.note_of(path, path.stat()).exists()
        except FileNotFoundError:
            return False

    def pardon(self, path: Path) -> None:
        self.note_of(path, path.stat()).unlink(missing_ok=True)


class Watch:
    """Linux changes a file's time before its bytes, so a look after a read covers that read."""

    def __init__(self, descriptor: int, verified: os.stat_result, note: Path) -> None:
        self._descriptor = os.dup(descriptor)
        weakref.finalize(self, os.close, self._descriptor)
        self._verified = verified.st_size, verified.st_mtime_ns
        self._note = str(note)

    def was_written(self) -> bool:
        try:
            status = os.fstat(self._descriptor)
        except OSError:
            return True
        return (status.st_size, status.st_mtime_ns) != self._verified

    def is_condemned(self) -> bool:
        return os.access(self._note, os.F_OK)
