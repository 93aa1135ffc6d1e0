"""Looks for a convolution or an LSTM that passes its proof and differs on other data.

python -m tests.compiler.random_layers --seconds 60 --threads 3
"""

import random

import torch
from torch import nn

from farpoint.site.compiler import compile_block, proof
from tests.compiler import blocks
from tests.compiler.random_products import search
from tests.compiler.test_equal_bits import outcome, used_outputs

CHANNELS = (1, 1, 2, 3, 4, 8, 13, 16, 24, 32, 50)
ODD_VALUES = (0.0, -0.0, 1e-40, 3e38, torch.inf, torch.nan)


def convolution(chance):
    """One of the ordinary class, which needs no trial in another process."""
    axes, groups = chance.choice((1, 2, 2, 2, 3)), chance.choice((1, 1, 1, 2, 16))
    taps = chance.choice((1, 1, 2, 3, 3, 3 if axes == 3 else 5))
    stride, padding = chance.randint(1, min(taps, 2)), chance.randint(0, (taps - 1) // 2)
    inputs, outputs = (groups * chance.choice(CHANNELS[: 11 if groups < 16 else 3]) for _ in "io")
    options = {"groups": groups, "bias": chance.random() < 0.5}
    kind = "Conv" if chance.random() < 0.75 else "ConvTranspose"
    if kind == "ConvTranspose":
        options["output_padding"] = chance.randrange(stride)
    layer = getattr(nn, f"{kind}{axes}d")(inputs, outputs, taps, stride, padding, **options)
    sizes = [chance.randint(taps + 1, (60, 20, 8)[axes - 1]) for _ in range(axes)]
    data = torch.randn(chance.choice((1, 2, 5, 11, 17)), inputs, *sizes)
    if axes > 1 and chance.random() < 0.25:
        data = data.movedim(1, -1).contiguous().movedim(-1, 1)
    return layer, data[..., 1:] if chance.random() < 0.2 else data


def lstm(chance):
    features, hidden = chance.choices(CHANNELS, k=2)
    layer = nn.LSTM(features, hidden, bidirectional=chance.random() < 0.3)
    return layer, torch.randn(chance.randint(1, 30), chance.randint(1, 20), features)


def examine(seed, threads):
    """For each of the layer's steps if it has a recipe, and if all gave the kernels' bits."""
    chance = random.Random(seed)
    torch.manual_seed(seed)
    layer, data = (convolution if seed % 6 else lstm)(chance)
    tensors = [*layer.parameters(), *[data.requires_grad_()] * (chance.random() < 0.8)]

    def step():
        made = layer(data if tensors[-1] is data else data.detach())
        made = made if seed % 6 else made[0] + made[1][chance.randrange(2)][0, :, :1]
        loss = made.sum() if chance.random() < 0.2 else (made * torch.randn(made.shape)).sum()
        return [made, *torch.autograd.grad(loss, tensors)]

    traced = blocks.trace(step)
    block, is_same = traced.block, True
    runner = compile_block(block, traced.layouts, threads)
    for share in (0, 0.002, 1):
        inputs = traced.fresh_inputs()
        for tensor in inputs:
            odd = torch.tensor(ODD_VALUES[: 2 if share == 1 else None])
            odd = odd[torch.randint(len(odd), tensor.shape)]
            tensor.copy_(torch.where(torch.rand(tensor.shape) < share, odd, tensor))
        copies = [tensor.clone() for tensor in inputs]
        expected = outcome(lambda x: blocks.one_by_one(block, x, []), block, copies)
        ours = outcome(lambda x: runner.run(x, used_outputs(block), []), block, inputs)
        is_same &= ours == expected
    own = (each for each in block.steps if proof.has_primitive(each.kernel))
    return [bool(proof.proven(each.kernel, each.offsets, threads)) for each in own], is_same


if __name__ == "__main__":
    search(examine, __doc__)
