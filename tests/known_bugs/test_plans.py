"""Where a plan still differs from its operations sent one by one."""

import contextlib

import pytest
import torch

import farpoint as fp
from farpoint.wire.limits import MIB
from tests.plans.twins import WARM_CALLS


@pytest.mark.timeout(120)
@pytest.mark.xfail(raises=fp.QuotaExceeded, reason="a snapshot keeps a dropped tensor for 0.7 s")
def test_all_of_the_quota_is_free_once_a_captured_tensor_is_dropped(make_cluster):
    cluster = make_cluster(sites=1, rtt_ms=0, session_memory_bytes=16 * MIB)
    with contextlib.closing(cluster.connect()) as session:
        device = session.sites["site-00"].device
        volumes = [torch.ones(4 * MIB, dtype=torch.uint8, device=device)]
        step = fp.plan(lambda: volumes[0][0] + 1)
        assert [step().item() for _ in range(WARM_CALLS)] == [2] * WARM_CALLS
        volumes.clear()
        assert torch.ones(14 * MIB, dtype=torch.uint8, device=device)[0].item() == 1
