"""Formulas whose kernels round differently in their vector loop and its tail, and powers."""

import pytest
import torch
from torch.nn import functional

from farpoint.site.compiler import compile_block, tape
from tests.compiler import blocks
from tests.compiler.test_equal_bits import assert_faithful, threads, used_outputs  # noqa: F401
from tests.compiler.test_recipes import opcodes

pytestmark = pytest.mark.skipif(
    not tape.BUILT or "AVX" not in torch.backends.cpu.get_cpu_capability(),
    reason="these formulas call SLEEF's routines for AVX",
)

# No thread's share is a whole number of vectors.
ELEMENTS = 65_536 + 1003
FUNCTIONS = {
    "sigmoid": torch.sigmoid,
    "silu": functional.silu,
    "silu_backward": lambda x: torch.ops.aten.silu_backward(x, x),
}


@pytest.fixture(autouse=True)
def seeded():
    torch.manual_seed(0)


@pytest.mark.parametrize("name", FUNCTIONS)
def test_tails_fall_where_the_kernels_threads_put_them(name, threads):  # noqa: F811
    """Every element is one that the vector loop and its tail round differently."""
    values, function = torch.randn(4096), FUNCTIONS[name]
    telling = values[function(values) != torch.cat([*map(function, values.split(4))])]
    for elements in (1, 31, 33, 2049, ELEMENTS, 3 * 32_768 + 1, 3 * 2048 * 11 + 96, 200_003):
        data = telling.repeat(elements // len(telling) + 1)[:elements].clone()
        assert opcodes(lambda x=data: [function(x * 1.0) + 0.0]) == ["mul", name, "add"]


def test_slices_are_left_to_the_kernel_whose_rows_each_have_a_tail():
    data = torch.randn(64, 90)
    assert opcodes(lambda: [data[:, :45].sigmoid()]) == [None]


def test_a_nan_in_one_tile_of_a_share_leaves_the_others_done(threads):  # noqa: F811
    data = torch.randn(ELEMENTS)
    data[ELEMENTS // 3 + 5] = data[-1] = torch.inf
    found = opcodes(lambda: [(data.mul_(2) - data).add_(1).sigmoid_().add_(data.sigmoid_())])
    assert found == ["mul", "sub", "add", "sigmoid", "sigmoid", "add"]


@pytest.mark.parametrize("power", [1, 2, 3, 1.0, 2.0, 3.0, 0.5, -1, 1.7, 0.0, torch.nan])
def test_only_a_power_that_is_a_product_is_native(power):
    data = torch.rand(ELEMENTS)
    traced = blocks.trace(lambda: [data.pow(power)])
    runner = compile_block(traced.block, traced.layouts, torch.get_num_threads())
    assert runner.native_steps == (power in (1, 2, 3))
    assert_faithful(runner, traced.block, traced.fresh_inputs(), [], used_outputs(traced.block))


@pytest.mark.parametrize("function", [torch.sigmoid, functional.silu])
def test_a_chain_runs_in_its_outputs_memory(function, threads):  # noqa: F811
    state = torch.randn(ELEMENTS)

    def chain():
        value = state
        for _ in range(5):
            value = function(value * 0.5) + state
        return [value]

    assert None not in opcodes(chain)
    traced = blocks.trace(chain)
    assert compile_block(traced.block, traced.layouts, threads).peak_bytes == 0
