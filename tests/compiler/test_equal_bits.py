"""A compiled block gives the bits, and the failures, of its calls run one by one."""

from types import SimpleNamespace

import pytest
import torch

from farpoint.site.compiler import StepFailed, compile_block, release_scratch
from farpoint.site.kernels.block import Block
from farpoint.wire.tensors import layout_of
from tests.compiler import blocks, workloads
from tests.compiler.random_blocks import LARGE_SHAPES, SMALL_SHAPES, Program

SEEDS_A_TEST = 10


@pytest.fixture(params=[1, 3], ids="{}-threads".format)
def threads(request):
    before = torch.get_num_threads()
    torch.set_num_threads(request.param)
    yield request.param
    torch.set_num_threads(before)


def outcome(run, block, inputs):
    torch.manual_seed(5)
    try:
        with torch.inference_mode():
            outputs = run(inputs)
    except StepFailed as failure:
        step, cause = block.steps[failure.index], failure.__cause__
        left = dict(zip(block.inputs, inputs, strict=True)) | failure.live
        needed = {slot for later in block.steps[failure.index :] for slot in later.operands}
        lost = {*block.spent} - needed | {step.operands[at] for at in step.kernel.written}
        slots = sorted(left.keys() - lost)
        tensors = [*map(left.get, slots), torch.get_rng_state()]
        return failure.index, type(cause), str(cause), slots, blocks.bits(tensors)
    assert all(tensor.data_ptr() % 64 == 0 for tensor in outputs)
    kept = [x for slot, x in zip(block.inputs, inputs, strict=True) if slot not in block.spent]
    assert len({tensor.data_ptr() for tensor in (*outputs, *kept)}) == len(outputs) + len(kept)
    return blocks.bits([*outputs, *kept, torch.get_rng_state()])


def assert_faithful(runner, block, inputs, values, outputs):
    copies = [tensor.clone() for tensor in inputs]
    expected = outcome(lambda x: blocks.one_by_one(block, x, values), block, copies)
    is_same = outcome(lambda x: runner.run(x, outputs, values), block, inputs) == expected
    assert is_same


def used_outputs(block):
    """Tensors to overwrite, holding what a result must never show."""
    layouts = {
        slot: layout
        for step in block.steps
        for slot, layout in zip(step.results, step.kernel.results, strict=True)
    }
    return [blocks.filled(layouts[slot], 0xAB) for slot in block.outputs]


def check_program(seed, shapes, threads):
    program = Program(seed, shapes)
    traced = program.trace(calls=40)
    block, nothing = traced.block, [None] * len(traced.block.outputs)
    runner = compile_block(block, traced.layouts, threads)
    assert_faithful(runner, block, traced.fresh_inputs(), traced.values, nothing)
    assert_faithful(runner, block, *program.spoiled(traced), nothing)
    if seed % 2:
        release_scratch()
    assert_faithful(runner, block, traced.fresh_inputs(), traced.values, used_outputs(block))
    check_bound_twice(runner, traced)
    for values in (traced.values, program.spoiled(traced)[1]):
        check_second_part(traced, program.random.randrange(len(block.steps)), values, threads)


def check_bound_twice(runner, traced):
    """If the first run meets NaNs, the second leaves everything to the kernels."""
    block, inputs, outputs = traced.block, traced.fresh_inputs(), used_outputs(traced.block)
    bound = runner.bind(inputs, outputs, range(0, len(inputs), 2))

    def run(inputs, _, values):
        new = dict(bound(values))
        return [new.get(at, old) for at, old in enumerate(outputs)]

    for _ in range(2):
        assert_faithful(SimpleNamespace(run=run), block, inputs, traced.values, outputs)


def check_second_part(traced, cut, values, threads):
    """As a plan's next block, whose inputs are results that may be spent."""
    whole = traced.block
    early = {slot for step in whole.steps[:cut] for slot in step.results}
    used = {slot for step in whole.steps[cut:] for slot in step.operands}
    first = Block(whole.steps[:cut], whole.inputs, whole.written, tuple(sorted(early & used)))
    inputs = traced.fresh_inputs()
    inputs += blocks.one_by_one(first, inputs, traced.values)
    slots, spent = whole.inputs + first.outputs, {*first.outputs} - {*whole.outputs}
    outputs = tuple(slot for slot in whole.outputs if slot not in early)
    block = Block(whole.steps[cut:], slots, slots, outputs, tuple(spent))
    runner = compile_block(block, tuple(map(layout_of, inputs)), threads)
    assert_faithful(runner, block, inputs, values, used_outputs(block))


@pytest.mark.parametrize("batch", range(8))
def test_random_blocks_of_small_tensors(batch):
    for seed in range(batch * SEEDS_A_TEST, (batch + 1) * SEEDS_A_TEST):
        check_program(seed, SMALL_SHAPES, threads=1)


@pytest.mark.parametrize("batch", range(2))
def test_random_blocks_that_are_tiled(batch, threads):
    for seed in range(batch * SEEDS_A_TEST, (batch + 1) * SEEDS_A_TEST):
        check_program(seed, LARGE_SHAPES, threads)


@pytest.mark.parametrize("name", ["reference", "adamw", "cnn", "transformer"])
def test_training_steps_replayed_on_their_own_results(name, threads):
    torch.manual_seed(0)
    traced = blocks.trace(getattr(workloads, name)(), as_input=lambda: True)
    runner = compile_block(traced.block, traced.layouts, threads)
    inputs, outputs = traced.fresh_inputs(), used_outputs(traced.block)
    for _ in range(3):
        assert_faithful(runner, traced.block, inputs, traced.values, outputs)
