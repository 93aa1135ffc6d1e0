"""Starts helper processes, which import what their parent would, and ends those that stop."""

import contextlib
import os
import subprocess
import sys
from collections import Counter
from collections.abc import Mapping, Sequence
from pathlib import Path

import psutil

LOOK_S = 1.0
_STOPPED_LOOKS = 8


def start_module(
    module: str,
    descriptors: Sequence[int],
    environment: Mapping[str, str] = {},
    folder: Path | None = None,
) -> "subprocess.Popen[bytes]":
    """The module inherits the descriptors, and finds their numbers in its arguments."""
    inherited = {
        "PYTHONPATH": os.pathsep.join(map(os.path.abspath, sys.path)),
        # NumPy would start a thread for each core, and nothing here uses them.
        "OPENBLAS_NUM_THREADS": "1",
    }
    return subprocess.Popen(
        [sys.executable, "-P", "-m", module, *map(str, descriptors)],
        stdin=subprocess.DEVNULL,
        pass_fds=descriptors,
        cwd=folder,
        env={**os.environ, **inherited, **environment},
    )


def _children(pid: int) -> list[psutil.Process]:
    """psutil would read every process of the machine."""
    listed = Path(f"/proc/{pid}/task/{pid}/children")
    return (
        [psutil.Process(int(each)) for each in listed.read_text().split()]
        if listed.exists()
        else []
    )


class Watchdog:
    """Kills a process that is found stopped several times running, so a site's pause kills none."""

    def __init__(self) -> None:
        self._looks: Counter[psutil.Process] = Counter()

    def look(self, pid: int, *, with_children: bool = False) -> None:
        earlier, self._looks = self._looks, Counter()
        with contextlib.suppress(psutil.Error, OSError):
            parent = psutil.Process(pid)
            for process in (parent, *(_children(pid) if with_children else ())):
                if process.status() in (psutil.STATUS_STOPPED, psutil.STATUS_TRACING_STOP):
                    self._looks[process] = earlier[process] + 1
                    if self._looks[process] >= _STOPPED_LOOKS:
                        process.kill()
