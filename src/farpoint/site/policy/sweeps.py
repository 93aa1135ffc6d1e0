"""Lets an erasure wait until every session has let go of the records.

An executor that holds values from imports keeps a lock on one byte of a file in the run folder.
The byte says up to which generation of the catalogue it has swept them.
"""

import contextlib
import fcntl
import os
import time
from pathlib import Path

from farpoint.errors import OperationFailed
from farpoint.site.byte_locks import first_locked, set_lock
from farpoint.site.durable import inode_of, opened
from farpoint.site.locks import resuming_holders
from farpoint.site.memory.ledger import SLOTS
from farpoint.wire.limits import LEASE_S

WAIT_S_MAX = LEASE_S + 4
"""By then the door has ended an executor that does not run."""
_FILE = "swept"
_POLL_S = 0.02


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


def await_sweeps(run_dir: Path, generation: int) -> None:
    deadline = time.monotonic() + WAIT_S_MAX
    with (
        contextlib.suppress(FileNotFoundError),
        opened(run_dir / _FILE) as descriptor,
        resuming_holders(inode_of(descriptor)),
    ):
        while first_locked(descriptor, 0, generation * SLOTS) is not None:
            if time.monotonic() > deadline:
                raise OperationFailed(
                    "the records are out of use, but a session in a long kernel may still have "
                    "them in memory: run this again, or first block its researcher"
                )
            time.sleep(_POLL_S)
