import sys

import pytest
import torch

import farpoint as fp


def test_a_consulted_function_is_asked_before_each_replay(device):
    x, usual = torch.ones(2, device=device), sys.getrecursionlimit()
    scaled = fp.plan(lambda: x * fp.consult(sys.getrecursionlimit))
    try:
        for limit in (2000, 2000, 2000, 3000, 3000, 3000, 2000):
            sys.setrecursionlimit(limit)
            assert scaled().tolist() == [limit, limit]
    finally:
        sys.setrecursionlimit(usual)
    assert (scaled.recordings, scaled.replays) == (4, 3)


def test_consulting_with_a_pointer_runs_op_by_op(device):
    x = torch.ones(2, device=device)
    scaled = fp.plan(lambda: x * fp.consult(len, x))
    with pytest.warns(fp.PlanWarning, match="plain values"):
        for _ in range(4):
            assert scaled().tolist() == [2, 2]
