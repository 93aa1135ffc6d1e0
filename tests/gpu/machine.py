"""What the tests compute on: this machine's GPU, or the CPU standing in for one."""

import contextlib
import os
import sys
from unittest import mock

import pytest
import torch

import farpoint as fp

HAS_GPU = torch.cuda.is_available()
PLAIN = torch.device("cuda" if HAS_GPU else "cpu")
needs_gpu = pytest.mark.skipif(not HAS_GPU, reason="needs a GPU")

_IN_THE_FORK_SERVER = """
import sys
if "multiprocessing.forkserver" in " ".join(sys.orig_argv):
    from tests.gpu import stand_in
    {}
"""


@contextlib.contextmanager
def gpu_cluster(folder, change="pass", **settings):
    """`change` is a statement that each site runs before it forks executors."""
    change += "" if HAS_GPU else "; stand_in.install()"
    (folder / "sitecustomize.py").write_text(_IN_THE_FORK_SERVER.format(change))
    with (
        mock.patch.dict(os.environ, PYTHONPATH=":".join([str(folder), *sys.path])),
        fp.LocalCluster(rtt_ms=0, device="cuda", **settings) as cluster,
    ):
        yield cluster
