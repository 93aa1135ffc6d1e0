"""Starts a helper process that imports what its parent would."""

import os
import subprocess
import sys
from collections.abc import Mapping, Sequence
from pathlib import Path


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
