"""Each family of recipes is used where it should be, and gives PyTorch's bits on awkward data."""

import itertools

import pytest
import torch

from farpoint.site.compiler import compile_block, maps, proof, tape
from tests.compiler import blocks
from tests.compiler.every_float import differences
from tests.compiler.test_equal_bits import assert_faithful, threads, used_outputs  # noqa: F401

pytestmark = pytest.mark.skipif(
    not tape.BUILT or "AVX" not in torch.backends.cpu.get_cpu_capability(),
    reason="the recipes describe PyTorch's builds for x86",
)
has_own_product = pytest.mark.skipif(not tape.HAS_OWN_PRODUCT, reason="MKL is the faster here")


def opcodes(function):
    """Checks the function's block, and gives each step's last opcode, or None for a kernel."""
    traced, count = blocks.trace(function), torch.get_num_threads()
    runner = compile_block(traced.block, traced.layouts, count)
    assert_faithful(runner, traced.block, traced.fresh_inputs(), [], used_outputs(traced.block))
    found = (proof.proven(step.kernel, step.offsets, count) for step in traced.block.steps)
    return [recipe and recipe.instructions[-1].opcode for recipe in found]


@pytest.fixture(autouse=True)
def seeded():
    torch.manual_seed(0)


def test_square_roots_beside_zeros_are_mkls():
    values = torch.arange(0, 0x7F800000, 509, dtype=torch.int32).view(torch.float32)
    values[::3], values[1::7] = 0.0, -0.0
    if opcodes(lambda: [values.sqrt()]) != ["sqrt"]:
        pytest.skip("this PyTorch has no MKL")
    assert differences("sqrt", values) == 0


@pytest.mark.parametrize("function", ["exp", "tanh"])
def test_our_routines_are_mkls_on_floats_of_every_size_and_in_runs_of_every_length(function):
    if not maps.has_own(function):
        pytest.skip("MKL has other code here, so ours is not used")
    values = torch.arange(-(2**31), 2**31, 509).to(torch.int32).view(torch.float32)
    assert differences(function, values) == 0
    assert differences(function, values[torch.randint(len(values), (1 << 20,))]) == 0
    assert not any(differences(function, 3 * torch.randn(length)) for length in range(1, 3000))


def test_an_unknown_mkl_keeps_its_own_routines(monkeypatch):
    monkeypatch.setattr(maps, "fingerprint", lambda function: "unknown")
    values = torch.randn(1237)
    assert opcodes(lambda: [values.tanh(), values.exp()]) == ["vml", "vml"]


@pytest.mark.parametrize("dtype", [torch.float32, torch.float64, torch.bfloat16])
def test_every_simple_broadcast_is_native(dtype, threads):  # noqa: F811
    images = torch.randn(3, 5, 70, 67, dtype=dtype)
    kept = [(), (0,), (1,), (3,), (0, 1), (1, 2), (2, 3), (1, 2, 3)]
    parts = [
        torch.randn([size if axis in axes else 1 for axis, size in enumerate(images.shape)])
        for axes in kept
    ]
    parts = [part.to(dtype) for part in parts] + [images[:, :, :, :1], images[0, :, :1, :1]]
    found = opcodes(lambda: [(part + images * part - 0.3) / part for part in parts])
    assert found == ["mul", "add", "sub", "div"] * len(parts)


def test_a_chain_does_not_read_a_broadcast_row_before_it_is_written(threads):  # noqa: F811
    data = torch.randn(300, 256)
    assert None not in opcodes(lambda: [(data.mul_(2) + data[-1]) * data.add_(1)[:, :1]])


@has_own_product
@pytest.mark.parametrize(
    "shape", [(32, 32, 32), (12, 250, 52), (524, 400, 36), (260, 7, 300), (17, 331, 17), (5, 2, 13)]
)
def test_products_in_every_order_are_ours(shape):
    rows, inner, columns = shape
    lefts = (torch.randn(rows, inner), torch.randn(inner, rows).t())
    rights = (torch.randn(inner, columns), torch.randn(columns, inner).t())
    bias, count = torch.randn(columns), torch.get_num_threads()
    torch.set_num_threads(1)
    try:
        for left, right in itertools.product(lefts, rights):
            found = opcodes(lambda a=left, b=right: [a @ b, torch.addmm(bias, a, b)])
            assert found == ["multiply"] * 2
    finally:
        torch.set_num_threads(count)


@pytest.mark.skipif(not tape.routine("sgemm_"), reason="this PyTorch has no MKL")
@pytest.mark.parametrize(
    "shape", [(1, 64, 128), (1, 128, 10), (128, 1, 64), (1, 1, 7), (1, 577, 3)]
)
def test_the_products_of_one_record_call_mkl_as_pytorch_does(shape, threads):  # noqa: F811
    rows, inner, columns = shape
    lefts = (torch.randn(rows, inner), torch.randn(inner, rows + 3)[:, :rows].t())
    rights = (torch.randn(inner, columns + 3)[:, :columns], torch.randn(columns, inner).t())
    bias = torch.randn(columns)
    for left, right in itertools.product(lefts, rights):
        found = opcodes(lambda a=left, b=right: [a @ b, torch.addmm(bias, a, b)])
        assert found == ["gemm"] * 2


@pytest.mark.parametrize("odd", [0.0, -0.0, 1e-30, 3e38, float("inf"), float("nan")])
def test_large_and_batched_products_of_odd_values(odd, threads):  # noqa: F811
    left, right = torch.randn(4, 136, 256), -torch.rand(4, 200, 256).mT * 1e-20
    left[0, 5], left[1, :, 7], right[0, :, 3] = odd, odd, odd
    bias = torch.full((200,), -0.0)
    opcodes(lambda: [left.bmm(right).neg(), torch.addmm(bias, left[0], right[0]).neg()])


@pytest.mark.parametrize("columns", range(2, 8))
def test_log_softmax_of_short_rows(columns):
    scores, gradient = torch.randn(2, 250, columns) * torch.logspace(-3, 3, 250)[:, None]
    scores[7, 0] = -torch.inf
    backward = torch.ops.aten._log_softmax_backward_data
    found = opcodes(lambda: [out := scores.log_softmax(1), backward(gradient, out, 1, out.dtype)])
    assert found == ["log_softmax", "log_softmax_backward"]


def awkward(*shape):
    """Few distinct values, so that many are equal."""
    choices = torch.tensor([0.0, -0.0, 1, 1, -1, 0.3, -torch.inf, -torch.inf, torch.inf, torch.nan])
    return choices[torch.randint(len(choices), shape)]


@pytest.mark.parametrize("kernel", [(2, 2), (3, 1), (1, 5), (2, 2, 2), (1, 2, 3)])
@pytest.mark.parametrize("shape", [(2, 3, 5, 7), (5, 16, 67, 71)])
def test_max_pooling_picks_among_equals_and_nans_as_pytorch_does(kernel, shape, threads):  # noqa: F811
    images, pool = awkward(*shape), getattr(torch.nn.functional, f"max_pool{len(kernel)}d")
    assert opcodes(lambda: pool(images, kernel, return_indices=True)) == ["max_pool"]
    padding = [size // 2 for size in kernel]
    for options in ((7,), (2, padding), (1, padding, 1, True), (2, 0, 1, True), (1, 0, 1)):
        found = opcodes(lambda each=options: pool(images, kernel, *each, return_indices=True))
        assert found == ["max_pool"]


@pytest.mark.parametrize("has_nans", [False, True])
def test_the_gradient_of_overlapping_pools(has_nans, threads):  # noqa: F811
    images, options = awkward(3, 9, 61, 67), ([3], [2], [1], [2], False)
    pooled, indices = torch.ops.aten.max_pool2d_with_indices(images, *options)
    gradient = awkward(*pooled.shape) if has_nans else torch.randn_like(pooled)
    backward = torch.ops.aten.max_pool2d_with_indices_backward
    traced = blocks.trace(lambda: [backward(gradient, images, *options, indices)])
    assert opcodes(lambda: [backward(gradient, images, *options, indices)]) == ["max_pool_backward"]
    inputs = traced.fresh_inputs()
    inputs[-1][2, 8, 5, 5] = 61 * 67
    runner = compile_block(traced.block, traced.layouts, threads)
    assert_faithful(runner, traced.block, inputs, [], [None])


@pytest.mark.parametrize("slope", [0.01, 0.0, -0.3, 3])
def test_leaky_activations(slope):
    values, gradient = awkward(2, 1001).nan_to_num(2, 3, -3)
    aten, weight = torch.ops.aten, torch.tensor([float(slope)])
    assert (
        opcodes(lambda: [aten.leaky_relu(values, slope), aten._prelu_kernel(values, weight)])
        == ["leaky"] * 2
    )
    backward = aten.leaky_relu_backward
    assert opcodes(lambda: [backward(gradient, values, slope, False)]) == ["leaky_backward"]
    traced = blocks.trace(lambda: [backward(gradient, values, 0.5, True)], lambda: True)
    runner = compile_block(traced.block, traced.layouts, torch.get_num_threads())
    assert runner.native_steps == 1
    assert_faithful(runner, traced.block, traced.fresh_inputs(), [float(slope)], [None])


@pytest.mark.parametrize("number", [1, -5, 2**53 + 1, 2**63 - 1])
def test_a_counter_adds_any_integer(number):
    counter = torch.tensor(2**62 + 3)
    assert opcodes(lambda: [counter.add_(number)]) == ["count"]


@pytest.mark.parametrize("dtype", [torch.float32, torch.int64, torch.bfloat16, torch.uint8])
def test_copies_in_any_order_are_native(dtype):
    data, aten = (
        (awkward(4, 5, 6, 7) if dtype.is_floating_point else torch.randint(99, (4, 5, 6, 7))).to(
            dtype
        ),
        torch.ops.aten,
    )
    part = data[1:, ::2, :, 2:5]

    def copies():
        return [
            *(
                each.contiguous()
                for each in (data.permute(2, 0, 3, 1), part, part[:1].expand(9, -1, -1, -1))
            ),
            torch.cat([part, part.transpose(0, 1)], -2),
            torch.stack([part, part.transpose(0, 1)], 2),
            part.repeat(2, 1, 3, 1, 2),
            aten.select_backward(part, (3, 3, 4, 6, 3), 2, -3),
            aten.slice_backward(part, (3, 3, 20, 3), 2, -17, 2**62, 3),
            data.new_empty(3, 0),
            data.new_zeros(11),
        ]

    assert None not in opcodes(copies)


def test_the_gates_of_a_gru_are_native_although_they_are_slices():
    gates, other = awkward(2, 9, 39).nan_to_num(2, 3, -3)
    reset, _, new = gates.unsafe_chunk(3, 1)
    found = opcodes(lambda: [new.mul_(reset.add_(other[:, :13])) + other[0, 13:26]])
    assert found == ["copy_axes", "copy_axes", "add"]
    gates[4, 30] = torch.nan
    opcodes(lambda: [new.mul_(reset.add_(other[:, :13])).neg()])
    opcodes(lambda: [gates[:, 1:14].add_(reset).neg()])


def test_a_nan_in_a_later_tile_of_a_slice_does_not_apply_a_write_twice():
    data, other = torch.ones(70, 96), torch.ones(96, 70)
    other[5, 60] = torch.nan
    assert None not in opcodes(lambda: [data.sub_(other.t())])


@pytest.mark.parametrize("chance", [0.0, 0.1, 0.9, 1.0])
def test_masks_are_drawn_as_pytorch_draws_them(chance, threads):  # noqa: F811
    def draws():
        masks = [torch.zeros(size, 3).t().bernoulli_(chance) for size in (1, 103, 104, 50_000)]
        return [
            *masks,
            torch.rand(1),
            torch.randn(3),
            masks[2].clone().bernoulli_(chance),
            torch.randn(3),
        ]

    assert opcodes(draws).count("draw_mask") == 5


@pytest.mark.parametrize("has_nans", [False, True])
@pytest.mark.parametrize("length", [5, 300_001])
def test_the_gradients_of_prelu(has_nans, length, threads):  # noqa: F811
    operands = awkward(2, length) if has_nans else awkward(2, length).nan_to_num(2, 3, -3)
    backward, weight = torch.ops.aten._prelu_kernel_backward, torch.tensor([0.3])
    assert opcodes(lambda: backward(*operands, weight)) == ["prelu_backward"]
    gradient, inputs = awkward(3, 2, length).nan_to_num(2, 3, -3)[:, 1], torch.randn(3, length)
    assert opcodes(lambda: backward(gradient, inputs, weight)) == ["prelu_backward"]


def test_bfloat16_rounds_an_integer_as_its_kernel_does():
    x = torch.randn(4096).bfloat16()
    assert None not in opcodes(
        lambda: [x + 257, x - 1001, 1001 - x, x * 257, x / 1001, x.add_(257)]
    )
    opcodes(lambda: [torch.mul(257, x)])


@pytest.mark.parametrize("kind", [int, float])
def test_the_proofs_scalars_tell_every_rounding_apart(kind):
    exact = torch.tensor(proof._SCALARS[kind], dtype=torch.float64)
    single, half = exact.float().double(), exact.bfloat16().double()
    assert (single != exact).any() and (half < single).any() and (half > single).any()


@pytest.mark.parametrize("dtype", [torch.float32, torch.float64, torch.bfloat16])
def test_numbers_that_no_proof_has_tried(dtype):
    numbers = [sign * 7**power + 2 for power in range(19) for sign in (1, -1)]
    compare = torch.ops.aten.threshold_backward
    for number in (*numbers, *(number / 1001 for number in numbers)):
        x = torch.cat([torch.randn(70) * number, torch.tensor([float(number)])]).to(dtype)
        opcodes(lambda x=x, n=number: [x + n, x - n, n - x, x * n, x / n, compare(x, x, n)])
