"""Keeps the processes of a site's last run from outliving its next start.

They end when they see that their door has gone, but one that is stopped sees nothing. Resumed after
a restart, it would carry on beside the new run, which has no note of its saves, its locks or the
records that it holds. So each has a share in a lock, and a start goes on only once that is free.
"""

import contextlib
import fcntl
import logging
import os
import time
from pathlib import Path

import psutil

from farpoint.errors import SetupError
from farpoint.site.byte_locks import first_locked, set_lock
from farpoint.site.durable import opened

_FILE = "processes.lock"
_GRACE_S = 2.0
"""Those that run write their last counts to the audit log meanwhile."""
_WAIT_S_MAX = 30.0
_POLL_S = 0.05

_log = logging.getLogger(__name__)


def enlist(run_dir: Path) -> None:
    """For this process and all that it forks. Check afterwards that the door is still there."""
    set_lock(os.open(run_dir / _FILE, os.O_RDWR | os.O_CREAT, 0o600), fcntl.F_RDLCK, 0)


def end_all(run_dir: Path) -> None:
    """For a door that has claimed the state folder, and has not yet emptied the run folder."""
    began_at = time.monotonic()
    with contextlib.suppress(FileNotFoundError), opened(run_dir / _FILE) as descriptor:
        while first_locked(descriptor, 0) is not None:
            if (waited_s := time.monotonic() - began_at) > _GRACE_S:
                _kill_holders(os.fstat(descriptor))
            if waited_s > _WAIT_S_MAX:
                raise SetupError(
                    "a process of the site's last run could not be ended: end whatever has "
                    f"{run_dir / _FILE} open, and start again"
                )
            time.sleep(_POLL_S)


def _kill_holders(file: os.stat_result) -> None:
    """A program that only has the file open, as a backup may, is left alone."""
    if Path("/proc/self").resolve().name != str(os.getpid()):
        # It shows another namespace, whose numbers mean other processes here.
        return
    for pid in psutil.pids():
        with contextlib.suppress(psutil.Error, OSError):
            process = psutil.Process(pid)
            for about in Path(f"/proc/{pid}/fdinfo").iterdir():
                is_locked = "OFDLCK" in about.read_text()
                if is_locked and os.path.samestat(os.stat(f"/proc/{pid}/fd/{about.name}"), file):
                    process.kill()
                    _log.warning("killed process %d, which was left from the last run", pid)
                    break
