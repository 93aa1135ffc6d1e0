"""What a runner promises beside equal bits, and the cases that random programs once found."""

import dataclasses
import os
import shutil
import subprocess
import sys
import sysconfig
import threading
from pathlib import Path

import msgspec
import pytest
import torch

from farpoint.site.compiler import (
    StepFailed,
    compile_block,
    maps,
    memory,
    proof,
    release_scratch,
    tape,
)
from farpoint.site.compiler.runner import RUNS_BY_KERNELS
from farpoint.site.kernels.block import Block, Step
from farpoint.site.kernels.kernels import prepare
from farpoint.wire.layout import Layout
from farpoint.wire.signature import Operand, Signature
from tests.compiler import blocks, workloads
from tests.compiler.test_equal_bits import assert_faithful

needs_tape = pytest.mark.skipif(not tape.BUILT, reason="the native module is not built")


def compiled(function):
    traced = blocks.trace(function, as_input=lambda: True)
    return traced, compile_block(traced.block, traced.layouts, threads=1)


def check(function):
    traced, runner = compiled(function)
    nothing = [None] * len(traced.block.outputs)
    assert_faithful(runner, traced.block, traced.fresh_inputs(), traced.values, nothing)
    return runner


def run(runner, traced, inputs=None, values=None):
    with torch.inference_mode():
        nothing = [None] * len(traced.block.outputs)
        return runner.run(inputs or traced.fresh_inputs(), nothing, values or traced.values)


@pytest.fixture
def fresh_proofs():
    caches = (
        proof._proven,
        proof._proven_primitive,
        proof._guesses,
        proof._agrees,
        proof._formula_agrees,
    )
    for cache in caches:
        cache.cache_clear()
    yield
    for cache in caches:
        cache.cache_clear()


@needs_tape
@pytest.mark.skipif(
    not torch.backends.mkl.is_available() or "AVX" not in torch.backends.cpu.get_cpu_capability(),
    reason="the recipes describe PyTorch's builds for x86",
)
@pytest.mark.parametrize("name", ["reference", "adamw"])
def test_no_call_of_the_reference_step_needs_a_kernel(name):
    traced, runner = compiled(getattr(workloads, name)())
    assert runner.native_steps == len(traced.block.steps)


def test_blocks_run_without_the_native_module(monkeypatch, fresh_proofs):
    monkeypatch.setattr(tape, "BUILT", False)
    assert check(workloads.adamw()).native_steps == 0


def test_blocks_run_without_the_routines_of_pytorch(monkeypatch, fresh_proofs):
    monkeypatch.setattr(tape, "routine", lambda name: 0)
    monkeypatch.setattr(tape, "HAS_OWN_PRODUCT", False)
    weights = torch.randn(8, 8)
    assert check(lambda: [torch.tanh(weights @ weights)]).native_steps == 0


@needs_tape
def test_a_wrong_recipe_is_not_used(monkeypatch, fresh_proofs):
    wrong = ("sigmoid_backward", ("grad_output", "output"), 0)
    monkeypatch.setitem(maps._FORMULAS, "tanh_backward", wrong)
    x, y = torch.randn(2, 64)
    assert check(lambda: [torch.ops.aten.tanh_backward(x, y)]).native_steps == 0


def test_kernels_that_fuse_no_multiplication_keep_their_steps():
    tests = str(Path(__file__).with_name("test_equal_bits.py"))
    command = [
        sys.executable,
        "-m",
        "pytest",
        "-q",
        f"{tests}::test_random_blocks_of_small_tensors",
    ]
    environment = os.environ | {"ATEN_CPU_CAPABILITY": "default"}
    result = subprocess.run(command, env=environment, capture_output=True, text=True)
    assert result.returncode == 0, result.stdout


@pytest.mark.parametrize("length", [1, 7, 64])
def test_lerp_at_weight_one_keeps_the_sign_of_zero(length):
    start, end = torch.full((length,), -1.0), torch.full((length,), -0.0)
    check(lambda: [start.lerp(end, 1.0)])


def test_a_broadcast_operand_is_rounded_as_the_kernel_rounds_it():
    gradient, outputs = torch.randn(2, 64, generator=torch.Generator().manual_seed(0))
    check(lambda: [torch.ops.aten.tanh_backward(gradient, y.expand(64)) for y in outputs])


def test_a_nan_in_one_tile_does_not_apply_a_write_twice():
    data = torch.ones(5 * tape.TILE_ELEMENTS)
    data[2 * tape.TILE_ELEMENTS + 1] = float("inf")
    check(lambda: [data.add_(1).sub(data * 2).add_(data).mul(3)])


@needs_tape
@pytest.mark.parametrize("elements", [64, 70_001])
def test_data_that_keeps_its_nans_goes_to_the_kernels_for_a_while(elements, monkeypatch):
    data, state = torch.randn(elements), torch.randn(elements)
    traced, runner = compiled(lambda: [(data * 0.5).tanh() + state.mul_(0.9), (state - data).neg()])
    inputs, outputs = traced.fresh_inputs(), [torch.empty(elements), None]
    bound, tapes_run, run_tape = runner.bind(inputs, outputs, [0]), [], tape.Tape.run
    monkeypatch.setattr(tape.Tape, "run", lambda *given: tapes_run.append(turn) or run_tape(*given))
    for turn in range(RUNS_BY_KERNELS + 4):
        inputs[0] = torch.randn(elements)
        inputs[0][7] = torch.nan if turn in (1, 2, 3) else 0
        copies = [tensor.clone() for tensor in inputs]
        expected = blocks.one_by_one(traced.block, copies, traced.values)
        with torch.inference_mode():
            ((at, new),) = bound(traced.values)
        assert at == 1
        assert blocks.bits([outputs[0], new, *inputs]) == blocks.bits([*expected, *copies])
    assert set(tapes_run) == {0, 1, RUNS_BY_KERNELS + 2, RUNS_BY_KERNELS + 3}


def test_the_step_with_a_bad_target_is_named():
    traced, runner = compiled(workloads.reference())
    inputs = traced.fresh_inputs()
    next(tensor for tensor in inputs if tensor.dtype == torch.int64)[7] = 4
    with pytest.raises(StepFailed) as failure:
        run(runner, traced, inputs)
    assert traced.block.steps[failure.value.index].kernel.operation.packet == "nll_loss_forward"


def test_a_scalar_too_large_for_the_type_fails():
    x = torch.ones(4)
    traced, runner = compiled(lambda: [x.neg().add(x, alpha=2.0)])
    with pytest.raises(StepFailed) as failure:
        run(runner, traced, values=[1e39])
    assert failure.value.index == 1


def test_too_few_values_are_refused():
    x = torch.ones(4)
    traced, runner = compiled(lambda: [x * 2.0 + 3.0])
    with pytest.raises(ValueError, match="do not match"):
        run(runner, traced, values=[2.0])


@pytest.mark.parametrize(
    ("operation", "names", "shapes", "claimed"),
    [
        ("add.Tensor", ("self", "other"), [(70_000,), (1, 1)], (70_000,)),
        ("mul.Tensor", ("self", "other"), [(4,), (4,)], (400,)),
        ("mm.default", ("self", "mat2"), [(4, 4), (4, 4)], (400, 4)),
        ("clone.default", ("self",), [(4,)], (400,)),
    ],
)
def test_a_signature_with_a_false_result_fails(operation, names, shapes, claimed):
    layouts = tuple(Layout.contiguous("float32", shape) for shape in shapes)
    arguments = {name: Operand(index) for index, name in enumerate(names)}
    signature = Signature(operation, arguments, layouts, (Layout.contiguous("float32", claimed),))
    slots = tuple(range(len(shapes)))
    step = Step(prepare(msgspec.msgpack.encode(signature)), slots, (0,) * len(slots), (), (9,))
    runner = compile_block(Block((step,), slots, (), (9,)), layouts, threads=1)
    with pytest.raises(StepFailed), torch.inference_mode():
        runner.run([torch.ones(shape) for shape in shapes], [None], [])


def test_nothing_that_an_earlier_run_left_in_scratch_is_seen():
    secret, x = torch.full((4096,), 7.0), torch.ones(3)
    check(lambda: [((secret * 1) + (secret * 1)).amax()])

    def curious():
        small = x + 1
        return [torch.empty(4096) + 0, torch.slice_scatter(small[1:], x[:1], end=1)]

    traced, runner = compiled(curious)
    assert not run(runner, traced)[0].any()
    check(curious)


@pytest.mark.parametrize("name", ["arithmetic_chain", "tanh_chain", "sigmoid_chain"])
def test_a_long_chain_needs_no_more_memory_than_a_plain_program(name):
    runner = check(getattr(workloads, name)(links=10, side=1024))
    assert runner.peak_bytes <= 3 * 4 * 1024**2


@needs_tape
def test_a_spent_input_holds_a_chain_and_becomes_its_output():
    value, state = torch.randn(300, 256), torch.randn(300, 256)
    traced = blocks.trace(lambda: [(value * 0.5).relu() + state])
    block = dataclasses.replace(traced.block, spent=traced.block.inputs[:1])
    runner, inputs = compile_block(block, traced.layouts, threads=1), traced.fresh_inputs()
    (output,) = run(runner, traced, inputs)
    assert output is inputs[0] and torch.equal(output, (value * 0.5).relu() + state)
    assert runner.peak_bytes == 0 and torch.equal(inputs[1], state)


@needs_tape
def test_scratch_is_given_back_but_not_during_a_run():
    traced, runner = compiled(workloads.tanh_chain(links=10, side=512))
    expected = blocks.bits(run(runner, traced))
    is_over = threading.Event()

    def keep_releasing():
        while not is_over.wait(0.0001):
            release_scratch()

    thread = threading.Thread(target=keep_releasing)
    thread.start()
    try:
        assert all(blocks.bits(run(runner, traced)) == expected for _ in range(30))
    finally:
        is_over.set()
        thread.join()
    run(runner, traced)
    assert memory.arena._storage.nbytes() > 0
    release_scratch()
    assert memory.arena._storage.nbytes() == 0


def test_compiling_draws_nothing_from_the_default_generator(fresh_proofs):
    traced = blocks.trace(workloads.reference())
    state = torch.get_rng_state()
    compile_block(traced.block, traced.layouts, threads=1)
    assert torch.equal(torch.get_rng_state(), state)


@pytest.mark.skipif(
    not (shutil.which("cc") and Path(sysconfig.get_path("include"), "Python.h").exists()),
    reason="no C compiler or no Python headers",
)
def test_the_native_module_is_built_where_it_can_be():
    assert tape.BUILT, "run `make install`"
