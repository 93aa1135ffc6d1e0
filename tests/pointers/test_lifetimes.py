"""The machinery that imitates the CPU keeps no pointer alive, even with the collector off."""

import gc

import pytest
import torch
from torch import nn
from torch.nn import functional as F


def recurrent(x):
    return nn.GRU(4, 4, dropout=0.5, num_layers=2).to(x.device)(x[0])[0]


def casting(x):
    with torch.autocast("cpu"):
        return x @ x


FUNCTIONS = {
    "dropout": F.dropout,
    "attention": lambda x: F.scaled_dot_product_attention(x, x, x),
    "recurrent": recurrent,
    "product": lambda x: x.prod(1) + x.max(),
    "group norm": lambda x: F.group_norm(x.contiguous(memory_format=torch.channels_last), 2),
    "autocast": casting,
}


@pytest.mark.parametrize("name", FUNCTIONS)
def test_nothing_outlives_a_step(cluster, session, device, name):
    gc.disable()
    try:
        FUNCTIONS[name](torch.randn(2, 4, 4, 4, device=device, requires_grad=True)).sum().backward()
        session.synchronize()
        assert cluster.stats("site-00").objects == 0
    finally:
        gc.enable()
