"""Finds the runs of a plan's calls that can go as blocks, and splits or compiles such a run."""

import functools
import itertools
from collections.abc import Hashable, Iterator, Mapping, Sequence

from farpoint.site.compiler import compile_block
from farpoint.site.executor.definitions import Defined, Runnable
from farpoint.site.executor.heap import fits
from farpoint.site.executor.program import Compiled, Fused, Item
from farpoint.site.kernels.block import Block, Step, exactly
from farpoint.site.policy.labels import BlockRule
from farpoint.wire import instructions as ins
from farpoint.wire.layout import Layout
from farpoint.wire.limits import MIB

_BLOCK_STEPS_MIN = 2
_BLOCK_STEPS_MAX = 4096
_BLOCK_BYTES_MAX = 256 * MIB
"""A block cannot be interrupted, so this bounds how long it keeps other sessions waiting."""
_SMALL_STEPS, _SMALL_BYTES = 16, MIB
"""Work this small is not worth a block of its own, and results this small may be made early."""
_COMPILED_MAX = 512
_APART_MAX = 4


def fuse_runs(
    body: Sequence[ins.PlanInstruction],
    definitions: Mapping[int, Defined],
    dying: Mapping[int, list[int]],
    held_count: int,
    bound_count: int,
) -> list[Item]:
    """`dying` has the slots to free after each index."""
    program: list[Item] = []
    for run in _runs(body, definitions):
        one_by_one: list[Item] = [item for at in run for item in (body[at], *dying.get(at, ()))]
        if len(run) < _BLOCK_STEPS_MIN:
            program += one_by_one
        else:
            program.append(_fuse(one_by_one, definitions, held_count, bound_count))
    return program


def _is_fusable(item: ins.PlanInstruction, definitions: Mapping[int, Defined]) -> bool:
    if not isinstance(item, ins.Call):
        return False
    defined = definitions[item.definition]
    if not isinstance(defined, Runnable):
        return False
    kernel = defined.kernel
    return (
        kernel.results is not None
        and not kernel.operation.draws_depend_on_values
        and len(item.results) == len(kernel.results)
        and len(item.operands) == len(item.offsets) == len(kernel.operands)
        and len(item.scalars) == len(kernel.scalar_kinds)
        and all(type(offset) is int for offset in item.offsets)
        and all(
            type(scalar) is kind or (isinstance(scalar, ins.Input) and scalar.plus == 0)
            for scalar, kind in zip(item.scalars, kernel.scalar_kinds, strict=True)
        )
        and _indices_of(item, definitions).isdisjoint(_changed_by(item, definitions))
    )


def hoisted(
    body: Sequence[ins.PlanInstruction], definitions: Mapping[int, Defined]
) -> list[ins.PlanInstruction]:
    """Moves a small item ahead of the run that it would split, if it owes that run nothing."""
    ordered: list[ins.PlanInstruction] = []
    run: list[ins.PlanInstruction] = []
    changed: set[int] = set()
    for item in body:
        if _is_fusable(item, definitions):
            run.append(item)
            changed.update(_changed_by(item, definitions))
            continue
        if not _is_small_and_pure(item, definitions) or not changed.isdisjoint(ins.ids_named(item)):
            ordered += run
            run, changed = [], set()
        ordered.append(item)
    return ordered + run


def _is_small_and_pure(item: ins.PlanInstruction, definitions: Mapping[int, Defined]) -> bool:
    if isinstance(item, ins.Upload):
        return item.layout.span_bytes <= _SMALL_BYTES
    defined = definitions[item.definition] if isinstance(item, ins.Call) else None
    return (
        isinstance(defined, Runnable)
        and not (defined.written or defined.random)
        and defined.kernel.result_bytes <= _SMALL_BYTES
    )


def _runs(
    body: Sequence[ins.PlanInstruction], definitions: Mapping[int, Defined]
) -> Iterator[range]:
    """Splits the body. The first read of an arrival starts a run, so earlier work need not wait.

    So does a gather from what the run has changed: a block is labelled before it runs, and a
    gather's label depends on its operands' values. So does a write to a gather's index, since a
    block that fails is labelled again.
    """
    changed: set[int] = set()
    indices: set[int] = set()
    start = size_bytes = 0
    unread: set[int] = set()
    for index, item in enumerate(body):
        is_fusable = _is_fusable(item, definitions)
        is_full = size_bytes > _BLOCK_BYTES_MAX or index - start >= _BLOCK_STEPS_MAX
        is_small = size_bytes <= _SMALL_BYTES and index - start < _SMALL_STEPS
        would_wait = not unread.isdisjoint(ins.ids_named(item))
        is_gather = is_fusable and _runnable(item, definitions).rule.reads_values
        needs_values = is_gather and not changed.isdisjoint(ins.ids_named(item))
        needs_values |= is_fusable and not indices.isdisjoint(_changed_by(item, definitions))
        if not is_fusable or is_full or needs_values or (would_wait and not is_small):
            yield range(start, index)
            start, size_bytes, changed, indices = index, 0, set(), set()
        unread.difference_update(ins.ids_named(item))
        if isinstance(item, ins.Receive):
            unread.add(item.result)
        if is_fusable:
            changed.update(_changed_by(item, definitions))
            indices.update(_indices_of(item, definitions))
            size_bytes += _runnable(item, definitions).kernel.result_bytes
        else:
            yield range(index, index + 1)
            start = index + 1
    yield range(start, len(body))


def _changed_by(call: ins.PlanInstruction, definitions: Mapping[int, Defined]) -> list[int]:
    assert isinstance(call, ins.Call)
    return call.results + [call.operands[at] for at in _runnable(call, definitions).written]


def _indices_of(call: ins.PlanInstruction, definitions: Mapping[int, Defined]) -> set[int]:
    assert isinstance(call, ins.Call)
    return {call.operands[at] for at in _runnable(call, definitions).rule.indices}


def _runnable(call: ins.PlanInstruction, definitions: Mapping[int, Defined]) -> Runnable:
    assert isinstance(call, ins.Call)
    defined = definitions[call.definition]
    assert isinstance(defined, Runnable)
    return defined


def _fuse(
    one_by_one: list[Item], definitions: Mapping[int, Defined], held_count: int, bound_count: int
) -> Fused:
    calls = [item for item in one_by_one if isinstance(item, ins.Call)]
    freed = {item for item in one_by_one if isinstance(item, int)}
    steps = []
    made: dict[int, Layout] = {}
    inputs: dict[int, bool] = {}
    for call in calls:
        kernel = _runnable(call, definitions).kernel
        offsets = tuple(offset for offset in call.offsets if isinstance(offset, int))
        steps.append(
            Step(kernel, tuple(call.operands), offsets, tuple(call.scalars), tuple(call.results))
        )
        for index, slot in enumerate(call.operands):
            if slot not in made:
                inputs[slot] = inputs.get(slot, False) or index in kernel.written
        made.update(zip(call.results, kernel.results or (), strict=True))
    outputs = {slot: layout for slot, layout in made.items() if slot not in freed}
    written = tuple(slot for slot, is_written in inputs.items() if is_written)
    # A block that fails is labelled again, from its indices' values.
    indices = {slot for call in calls for slot in _indices_of(call, definitions)}
    spent = tuple(slot for slot in inputs if slot in freed and slot not in indices)
    spent = tuple(slot for slot in spent if slot >= bound_count)
    workspaces = {_runnable(call, definitions).workspace for call in calls}
    return Fused(
        block=Block(tuple(steps), tuple(inputs), written, tuple(outputs), spent),
        calls=calls,
        definitions=definitions,
        one_by_one=one_by_one,
        held_count=held_count,
        bound_count=bound_count,
        written=frozenset(written),
        freed_inputs=[slot for slot in freed if slot not in made],
        output_layouts=list(outputs.values()),
        random=any(step.kernel.operation.random for step in steps),
        workspaces=[each for each in workspaces if each],
    )


def split(fused: Fused, step: int) -> list[Item]:
    """The same work in two blocks, so that this step's operands are inputs of the second."""
    at = next(at for at, item in enumerate(fused.one_by_one) if item is fused.calls[step])
    return _split_at(fused, [at])


def apart_from(fused: Fused, slots: tuple[int, ...]) -> list[Item]:
    """The same work, with each call that reads one of these slots on its own."""
    if slots not in fused.apart:
        if len(fused.apart) >= _APART_MAX:
            fused.apart.clear()
        calls = ((at, each) for at, each in enumerate(fused.one_by_one) if type(each) is ins.Call)
        reads = [at for at, call in calls if not set(slots).isdisjoint(call.operands)]
        fused.apart[slots] = _split_at(fused, [edge for at in reads for edge in (at, at + 1)])
    return fused.apart[slots]


def _split_at(fused: Fused, edges: Sequence[int]) -> list[Item]:
    parts: list[Item] = []
    for start, stop in itertools.pairwise([0, *edges, None]):
        items = fused.one_by_one[start:stop]
        is_long = sum(isinstance(item, ins.Call) for item in items) >= _BLOCK_STEPS_MIN
        parts += (
            [_fuse(items, fused.definitions, fused.held_count, fused.bound_count)]
            if is_long
            else items
        )
    return parts


def compile_for(block: Block, layouts: tuple[Layout, ...], threads: int) -> Compiled | None:
    """None if an operand lies outside its storage, which running one by one will report."""
    constants = exactly(scalar for step in block.steps for scalar in step.scalars)
    return _compile(block, layouts, threads, constants)


@functools.lru_cache(maxsize=_COMPILED_MAX)
def _compile(
    block: Block, layouts: tuple[Layout, ...], threads: int, _: Hashable
) -> Compiled | None:
    input_sizes = [layout.span_bytes for layout in layouts]
    sizes = dict(zip(block.inputs, input_sizes, strict=True))
    for step in block.steps:
        for slot, layout, offset in zip(
            step.operands, step.kernel.operands, step.offsets, strict=True
        ):
            if not fits(layout, offset, sizes[slot]):
                return None
        results = (layout.span_bytes for layout in step.kernel.results or ())
        sizes.update(zip(step.results, results, strict=True))
    return Compiled(compile_block(block, layouts, threads), BlockRule(block, input_sizes))
