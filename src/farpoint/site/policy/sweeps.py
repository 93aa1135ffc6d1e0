"""Lets an erasure wait until every session has let go of the records.

An executor that holds values from imports keeps a lock on one byte of a file in the run folder.
The byte says up to which generation of the catalogue it has swept them. A sum's process keeps
locks in a file of its dataset's: a byte for each record, in a region for that version.
"""

import contextlib
import fcntl
import hashlib
import os
import time
from collections.abc import Sequence
from pathlib import Path

from farpoint.errors import OperationFailed
from farpoint.site.byte_locks import first_locked, set_lock
from farpoint.site.durable import inode_of, opened
from farpoint.site.locks import resuming_holders
from farpoint.site.memory.ledger import SLOTS
from farpoint.site.store import Description, Entry
from farpoint.wire.limits import LEASE_S

WAIT_S_MAX = LEASE_S + 4
"""By then the door has ended an executor that does not run."""
_FILE = "swept"
_POLL_S = 0.02
_REGION_BYTES = 1 << 38


class SweepMark:
    """An executor's. It goes with the process."""

    def __init__(self, run_dir: Path, slot: int) -> None:
        self._descriptor = os.open(run_dir / _FILE, os.O_RDWR | os.O_CREAT, 0o600)
        self._slot, self._byte = slot, -1

    def move_to(self, generation: int) -> None:
        if (byte := generation * SLOTS + self._slot) != self._byte:
            set_lock(self._descriptor, fcntl.F_WRLCK, byte)
            if self._byte >= 0:
                set_lock(self._descriptor, fcntl.F_UNLCK, self._byte)
            self._byte = byte


def mark_sum(run_dir: Path, dataset: Description) -> None:
    """Before any record is read. The mark goes with the process."""
    descriptor = os.open(_sums_path(run_dir, dataset.name), os.O_RDWR | os.O_CREAT, 0o600)
    # Only the holder of a write lock is resumed if it is stopped. Nobody waits for this one.
    set_lock(descriptor, fcntl.F_WRLCK, os.getpid())
    for start, stop in dataset.records.ranges():
        set_lock(descriptor, fcntl.F_RDLCK, _region(dataset.version) + start, stop - start)


def await_sums(run_dir: Path, name: str, entry: Entry | None) -> None:
    """Those over records that the dataset no longer has."""
    spans = [(_REGION_BYTES, 0)]
    if entry and entry.version:
        start = _region(entry.version)
        spans = [(_REGION_BYTES, start - _REGION_BYTES), (start + _REGION_BYTES, 0)]
        spans += [(start + each, 1) for each in entry.records.withdrawn]
    _await_unlocked(_sums_path(run_dir, name), spans)


def await_sweeps(run_dir: Path, generation: int) -> None:
    _await_unlocked(run_dir / _FILE, [(0, generation * SLOTS)])


def _sums_path(run_dir: Path, name: str) -> Path:
    return run_dir / f"summed-{hashlib.sha256(name.encode(errors='surrogatepass')).hexdigest()}"


def _region(version: str) -> int:
    return (int(version[-6:], 16) + 2) * _REGION_BYTES


def _await_unlocked(path: Path, spans: Sequence[tuple[int, int]]) -> None:
    deadline = time.monotonic() + WAIT_S_MAX
    with (
        contextlib.suppress(FileNotFoundError),
        opened(path) as descriptor,
        resuming_holders(inode_of(descriptor)),
    ):
        while any(first_locked(descriptor, *each) is not None for each in spans):
            if time.monotonic() > deadline:
                raise OperationFailed(
                    "the records are out of use, but a session in a long kernel may still have "
                    "them in memory: run this again, or first block its researcher"
                )
            time.sleep(_POLL_S)
