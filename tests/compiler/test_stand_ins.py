"""A native step stands in only for a call whose own rounding it shares."""

import msgspec
import pytest
import torch

from farpoint.site.compiler import recipes, tape
from farpoint.site.compiler.tile_steps import tile_step
from farpoint.site.kernels.kernels import prepare
from farpoint.wire.signature import Switches
from tests.compiler import blocks

pytestmark = pytest.mark.skipif(not tape.BUILT, reason="there are no native steps")


def kernel_of(function, *tensors):
    return blocks.trace(lambda: [function(*tensors)]).block.steps[0].kernel


@pytest.mark.parametrize("switches", [Switches(matmul="bf16"), Switches(matmul="tf32")])
def test_a_product_under_a_reduced_precision_keeps_its_kernel(switches):
    kernel = kernel_of(torch.mm, torch.ones(64, 16), torch.ones(16, 32))
    signature = msgspec.structs.replace(kernel.signature, switches=switches)
    assert not recipes.guesses(prepare(msgspec.msgpack.encode(signature)))


def test_one_number_is_not_spread_if_the_kernel_may_scale_it_apart():
    one, large = torch.ones(()), torch.ones(151, 161)
    assert not tile_step(kernel_of(lambda a, b: torch.rsub(a, b, alpha=0.3), one, large), 1)
    assert tile_step(kernel_of(torch.mul, one, large), 1)
