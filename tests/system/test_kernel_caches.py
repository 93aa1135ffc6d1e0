"""The kernels that oneDNN and PyTorch keep take little beside a small quota."""

import contextlib
import subprocess
import sys

import psutil
import pytest
import torch
from torch.nn import functional

from farpoint.wire.limits import MIB
from tests.system.test_memory_quota import OVERHEAD_BYTES, SITE, growth_of

_MANY_SHAPES = """
import psutil, torch
torch.set_num_threads(1)
weight, sizes = torch.ones(16, 16, 3, 3), []
for shape in range(1200):
    torch.conv2d(torch.ones(2, 16, 20 + shape % 40, 20 + shape // 40), weight)
    memory = psutil.Process().memory_info()
    sizes.append(memory.rss - memory.shared)
print(max(sizes) - sizes[0])
"""


def test_convolutions_of_many_shapes_leave_little_behind(make_cluster):
    """They run in an executor's environment, since a site would spend minutes on their trials."""
    cluster = make_cluster(sites=1, rtt_ms=0, session_memory_bytes=8 * MIB)
    with contextlib.closing(cluster.connect()) as session:
        assert torch.ones(1, device=session.sites[SITE].device).item() == 1
        environment = psutil.Process(cluster.executor_pids(SITE)[0]).environ()
    grown_bytes = subprocess.check_output([sys.executable, "-c", _MANY_SHAPES], env=environment)
    assert int(grown_bytes) < 40 * MIB


@pytest.mark.timeout(900)
def test_convolutions_of_many_shapes_stay_within_the_quota(make_cluster):
    cluster = make_cluster(sites=1, rtt_ms=0, session_memory_bytes=8 * MIB)
    with contextlib.closing(cluster.connect()) as session:
        weight = torch.ones(16, 16, 3, 3, device=session.sites[SITE].device)
        weight.sum().item()
        with growth_of(cluster) as peak:
            for shape in range(1200):
                image = weight.new_ones(2, 16, 20 + shape % 40, 20 + shape // 40)
                functional.conv2d(image, weight).sum().item()
    assert peak[0] < 8 * MIB + OVERHEAD_BYTES
