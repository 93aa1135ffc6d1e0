"""PyTorch's own loops, run on a chain's tiles, give the bits of their kernels."""

import pytest
import torch
from torch.nn import functional

from farpoint.site.compiler import StepFailed, compile_block, loans, stages, tape
from farpoint.wire import allow_list
from farpoint.wire.operations import allowed_names, lookup
from tests.compiler import blocks
from tests.compiler.test_equal_bits import assert_faithful, threads, used_outputs  # noqa: F401
from tests.compiler.test_recipes import opcodes

pytestmark = pytest.mark.skipif(not tape.can_borrow(), reason="this build lends no loops")

# No thread's share is a whole number of vectors.
ELEMENTS = loans.ELEMENTS_MIN + 1003
MASKS = ("condition", "mask")


@pytest.fixture(autouse=True)
def seeded():
    torch.manual_seed(0)


def awkward(dtype):
    values = (2 * torch.randn(ELEMENTS)).to(dtype)
    special = torch.tensor([0.0, -0.0, 1, -1, torch.inf, -torch.inf, 1e-40, 3e38]).to(dtype)
    values[torch.randint(ELEMENTS, (400,))] = special.repeat(50)
    return values


def arguments_for(operation, dtype):
    given = {}
    for parameter in operation.parameters:
        if "Tensor" in parameter.type:
            given[parameter.name] = (
                awkward(dtype) > 0 if parameter.name in MASKS else awkward(dtype)
            )
        elif not parameter.has_default or parameter.type == "Optional[number]":
            given[parameter.name] = {"int": 2, "bool": False}.get(parameter.type, 0.7 * len(given))
    return given


@pytest.mark.parametrize(
    ("dtype", "count"), [(torch.float32, 3), (torch.bfloat16, 1), (torch.float16, 2)], ids=str
)
def test_every_elementwise_operation_in_a_chain(dtype, count):
    operations = [lookup(name) for name in allowed_names()]
    before, lent = torch.get_num_threads(), set()
    torch.set_num_threads(count)
    try:
        for operation in operations:
            has_out = any(parameter.is_out for parameter in operation.parameters)
            if has_out or operation.packet not in allow_list.ELEMENTWISE:
                continue
            if operation.packet.startswith(("special_", "igamma", "polygamma")):
                continue  # They are slow, and their loops are like the others.
            given = arguments_for(operation, dtype)
            try:
                result = operation.overload(**given)
            except (RuntimeError, TypeError):
                continue
            if isinstance(result, torch.Tensor) and not result.is_complex():
                found = opcodes(lambda f=operation.overload, x=given: [f(**x).double() * 2])
                lent.update([operation.packet] if str(found[0]).startswith("lent") else [])
    finally:
        torch.set_num_threads(before)
    assert lent >= {"sigmoid", "silu", "silu_", "elu", "clamp", "where", "gt", "hardtanh"}


def test_tails_fall_where_the_kernels_threads_put_them(threads):  # noqa: F811
    """Every element is one that the vector loop and its tail round differently."""
    values = torch.randn(4096)
    in_tails = torch.cat([part.sigmoid() for part in values.split(4)])
    telling = values[values.sigmoid() != in_tails]
    if not len(telling):
        pytest.skip("both round alike here")
    for elements in (ELEMENTS, 3 * 32_768 + 1, 3 * 2048 * 11 + 96, 200_003):
        data = telling.repeat(elements // len(telling) + 1)[:elements].clone()
        assert opcodes(lambda x=data: [(x * 1.0).sigmoid() + 0.0]) == ["mul", "lent", "add"]


def test_a_nan_in_one_tile_of_a_share_leaves_the_others_done(threads):  # noqa: F811
    data = torch.randn(ELEMENTS)
    data[ELEMENTS // 3 + 5] = data[-1] = torch.inf
    found = opcodes(lambda: [(data.mul_(2) - data).add_(1).sigmoid_().add_(data.sigmoid_())])
    assert found == ["mul", "sub", "add", "lent_in_place", "lent_in_place", "add"]


def test_numbers_that_change_the_kernels_mind():
    data = torch.rand(ELEMENTS)
    traced = blocks.trace(lambda: [data.neg().abs().pow(1.7).clamp_min(0.2) + data], lambda: True)
    runner = compile_block(traced.block, traced.layouts, torch.get_num_threads())
    assert runner.native_steps == 5
    for power in (1.7, 2.0, 3.0, 0.5, -0.5, -1.0, 1.0, 0.0, -0.0, torch.nan):
        for least in (0.2, 0.0, -0.0, torch.nan, 1e39):
            outputs = used_outputs(traced.block)
            assert_faithful(runner, traced.block, traced.fresh_inputs(), [power, least], outputs)


@pytest.mark.parametrize("as_inputs", [False, True])
@pytest.mark.parametrize("number", [0.0, torch.nan])
def test_numbers_that_differ_only_in_sign_get_loops_of_their_own(number, as_inputs):
    data = torch.randn(ELEMENTS)
    traced = blocks.trace(
        lambda: [data.neg().copysign(number) - data.abs().copysign(-number)], lambda: as_inputs
    )
    runner = compile_block(traced.block, traced.layouts, torch.get_num_threads())
    assert runner.native_steps == 5
    for values in (traced.values, traced.values[::-1]):
        outputs = used_outputs(traced.block)
        assert_faithful(runner, traced.block, traced.fresh_inputs(), values, outputs)


def test_a_number_that_the_kernel_refuses_fails_its_own_step():
    data = torch.rand(ELEMENTS)
    traced = blocks.trace(lambda: [data.neg().clamp_min(0.2).neg()], lambda: True)
    runner = compile_block(traced.block, traced.layouts, torch.get_num_threads())
    with pytest.raises(StepFailed) as failure, torch.inference_mode():
        runner.run(traced.fresh_inputs(), [None], [1e39])
    assert failure.value.index == 1
    assert [*map(torch.equal, failure.value.live.values(), [-data])] == [True]


def test_a_kernel_that_reads_an_operand_before_its_loop_does_not_lend():
    data, value = torch.randn(ELEMENTS), torch.tensor(3.0)
    mask = data > 0
    assert opcodes(lambda: [data.masked_fill_(mask, value), data.fill_(value)])[0] is None


def test_more_loans_than_one_stage_holds():
    def chain():
        value = torch.randn(ELEMENTS)
        for number in range(3 * stages.LOANS_MAX):
            value = functional.elu(value, 0.9 + number / 1000)
        return [value]

    assert opcodes(chain)[1:] == ["lent"] * 3 * stages.LOANS_MAX


def test_an_error_in_a_loop_still_reaches_python():
    numbers = torch.arange(ELEMENTS)
    with pytest.raises(RuntimeError, match="ZeroDivisionError"):
        numbers % numbers
    assert opcodes(lambda: [(numbers % (numbers + 1)).float() * 2])[:2] == [None, None]


@pytest.mark.parametrize("function", [torch.sigmoid, functional.gelu, functional.silu])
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
