"""A forward and a backward pass go through one loop over tiles, with their kernels' bits."""

import collections

import pytest
import torch
from torch.nn import functional

from farpoint.site.compiler import Declined, TiledRunner, stretches, tape
from farpoint.site.compiler.tile_loop import sums_agree
from farpoint.site.compiler.tile_steps import tile_step
from tests.compiler import blocks
from tests.compiler.random_stretches import check_step, part_of
from tests.compiler.test_equal_bits import threads  # noqa: F401

pytestmark = pytest.mark.skipif(
    not tape.BUILT or "AVX" not in torch.backends.cpu.get_cpu_capability(),
    reason="the loop adds in the order of PyTorch's kernels for AVX",
)


def test_random_training_steps(threads):  # noqa: F811
    seeds = range(100 * threads, 100 * threads + 12)
    counts = sum((check_step(seed, threads) for seed in seeds), collections.Counter())
    assert counts["in stretches"] > counts["calls"] / 3


@pytest.mark.parametrize(
    "elements", [16_384, 16_391, 32_768, 32_769, 65_536 + 8 * 5 + 3, 3 * 131_072 + 1000, 1 << 21]
)
def test_sums_have_pytorchs_order(elements, threads):  # noqa: F811
    data = torch.empty(elements)
    steps = blocks.trace(lambda: [data.sum(), data.mean()]).block.steps
    assert all(tile_step(step.kernel, threads) for step in steps)
    assert sums_agree(steps, threads)


@pytest.mark.parametrize("batches", [1, 3])
def test_sums_for_each_channel_have_pytorchs_order(batches):
    data, count = torch.empty(batches, 12, 64, 96), torch.get_num_threads()
    steps = blocks.trace(lambda: [data.sum((0, 2, 3), True), data.mean((2, 3))]).block.steps
    assert all(tile_step(step.kernel, 1) for step in steps)
    assert sums_agree(steps, count)


def gated_runner(image, count, loss=lambda x, y: (x - y).square().mean()):
    gains = torch.rand(12, 2).requires_grad_()

    def step():
        x = image
        for a, b in gains:
            x = torch.sigmoid(a * x + b) * x + torch.relu(image - x)
        return torch.autograd.grad(loss(x, image), gains)

    traced = blocks.trace(step)
    (stretch,) = stretches(traced.block.steps, count)
    part = part_of(traced.block, stretch)
    assert part.inputs == traced.block.inputs
    return TiledRunner(part, traced.layouts, count), traced.inputs


@pytest.mark.parametrize("loss", [functional.mse_loss, lambda x, y: (x - y).abs().mean()])
def test_the_usual_losses_keep_both_passes_in_one_loop(loss):
    image = torch.rand(1024, 1024)
    assert gated_runner(image, torch.get_num_threads(), loss)[0].peak_bytes < 3 * image.nbytes


def test_no_intermediate_is_stored_whole(threads):  # noqa: F811
    image = torch.rand(1024, 1024)
    assert gated_runner(image, threads)[0].peak_bytes < image.nbytes


@pytest.mark.parametrize("at", [0, 40_000, -1])
def test_a_nan_leaves_everything_to_the_kernels(at, threads):  # noqa: F811
    image = torch.rand(100_000)
    image[at] = torch.nan
    runner, inputs = gated_runner(image, threads)
    with pytest.raises(Declined), torch.inference_mode():
        runner.bind(inputs, [], ())(())
