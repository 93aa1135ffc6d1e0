"""Finds the runs of a plan's calls that can go as blocks, and splits or compiles such a run."""

import functools
import itertools
from collections.abc import Hashable, Iterable, Iterator, Mapping, Sequence
from typing import Any, NamedTuple, cast

import torch

from farpoint.site.compiler import Declined, TiledRunner, compile_block, stretches, tile_step
from farpoint.site.executor.definitions import Defined, Runnable
from farpoint.site.executor.heap import fits
from farpoint.site.executor.program import Compiled, Fused, Intake, Item, reads_and_results
from farpoint.site.kernels.block import Block, Step, exactly
from farpoint.site.kernels.kernels import Kernel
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


class _Uses(NamedTuple):
    """What one of a plan's instructions does to its slots."""

    item: Item
    read: Sequence[int]
    results: Sequence[int]
    fusable: Runnable | None = None
    """The definition of a call that may join a block. Only then are the next two filled in."""
    changed: Sequence[int] = ()
    indices: Sequence[int] = ()

    @classmethod
    def of(cls, item: Item, definitions: Mapping[int, Defined]) -> "_Uses":
        if not isinstance(item, ins.Call):
            return cls(item, *reads_and_results(item))
        defined, operands, results = definitions[item.definition], item.operands, item.results
        if isinstance(defined, Runnable) and _is_regular(item, defined.kernel):
            changed = results + [operands[at] for at in defined.written]
            indices = [operands[at] for at in defined.rule.indices]
            if not indices or set(indices).isdisjoint(changed):
                return cls(item, operands, results, defined, changed, indices)
        return cls(item, operands, results)


def _is_regular(call: ins.Call, kernel: Kernel) -> bool:
    if (
        kernel.results is None
        or kernel.operation.draws_depend_on_values
        or len(call.results) != len(kernel.results)
        or not len(call.operands) == len(call.offsets) == len(kernel.operands)
        or len(call.scalars) != len(kernel.scalar_kinds)
        or ins.Input in map(type, call.offsets)
    ):
        return False
    return not call.scalars or all(
        type(scalar) is kind or (isinstance(scalar, ins.Input) and scalar.plus == 0)
        for scalar, kind in zip(call.scalars, kernel.scalar_kinds, strict=True)
    )


def _hoisted(body: Sequence[_Uses], definitions: Mapping[int, Defined]) -> list[_Uses]:
    """Moves a small item ahead of the run that it would split, if it owes that run nothing."""
    ordered: list[_Uses] = []
    run: list[_Uses] = []
    changed: set[int] = set()
    for uses in body:
        if uses.fusable or type(uses.item) is int:
            run.append(uses)
            changed.update(uses.changed)
            continue
        if not _is_small_and_pure(uses.item, definitions) or not changed.isdisjoint(uses.read):
            ordered += run
            run, changed = [], set()
        ordered.append(uses)
    return ordered + run


def _is_small_and_pure(item: Item, definitions: Mapping[int, Defined]) -> bool:
    if isinstance(item, ins.Upload):
        return item.layout.span_bytes <= _SMALL_BYTES
    defined = definitions[item.definition] if isinstance(item, ins.Call) else None
    return (
        isinstance(defined, Runnable)
        and not (defined.written or defined.random)
        and defined.kernel.result_bytes <= _SMALL_BYTES
    )


def fuse_runs(
    items: Sequence[Item], definitions: Mapping[int, Defined], held_count: int, bound_count: int
) -> list[Item]:
    """The same items, with each run of calls and their frees as one."""
    ordered = _hoisted([_Uses.of(item, definitions) for item in items], definitions)
    items = [uses.item for uses in ordered]
    places = [at for at, item in enumerate(items) if type(item) is not int]
    body = [ordered[at] for at in places]
    starts, tiled, start = [], set(), 0
    for stretch in (*_stretches(body), range(len(body), len(body))):
        starts += [start + run.start for run in _runs(body[start : stretch.start]) if run]
        if stretch:
            starts.append(stretch.start)
            tiled.add(stretch.start)
        start = stretch.stop
    edges = [0, *(places[start] for start in starts[1:]), len(items)]
    program: list[Item] = []
    for start, (first, end) in zip(starts or [0], itertools.pairwise(edges), strict=True):
        program += _fused([*items[first:end]], definitions, held_count, bound_count, start in tiled)
    return program


def _stretches(body: Sequence[_Uses]) -> Iterable[range]:
    """The runs that are worth a loop over tiles. Their labels must need no values."""
    threads = torch.get_num_threads()
    if not any(uses.fusable and tile_step(uses.fusable.kernel, threads) for uses in body):
        return ()
    steps = [
        _step(cast(ins.Call, uses.item), uses.fusable.kernel)
        if uses.fusable and not uses.fusable.rule.reads_values
        else None
        for uses in body
    ]
    return stretches(steps, threads)


def _step(call: ins.Call, kernel: Kernel) -> Step:
    offsets = cast(tuple[int, ...], tuple(call.offsets))
    return Step(kernel, tuple(call.operands), offsets, tuple(call.scalars), tuple(call.results))


def _runs(body: Sequence[_Uses]) -> Iterator[range]:
    """Splits the body. The first read of an arrival starts a run, so earlier work need not wait.

    So does a gather from what the run has changed: a block is labelled before it runs, and a
    gather's label depends on its operands' values. So does a write to a gather's index, since a
    block that fails is labelled again.
    """
    changed: set[int] = set()
    indices: set[int] = set()
    start = size_bytes = 0
    unread: set[int] = set()
    for index, uses in enumerate(body):
        defined = uses.fusable
        is_full = size_bytes > _BLOCK_BYTES_MAX or index - start >= _BLOCK_STEPS_MAX
        is_small = size_bytes <= _SMALL_BYTES and index - start < _SMALL_STEPS
        would_wait = not unread.isdisjoint(uses.read)
        needs_values = defined and defined.rule.reads_values and not changed.isdisjoint(uses.read)
        needs_values = needs_values or not indices.isdisjoint(uses.changed)
        if not defined or is_full or needs_values or (would_wait and not is_small):
            yield range(start, index)
            start, size_bytes, changed, indices = index, 0, set(), set()
        unread.difference_update(uses.read)
        if defined:
            changed.update(uses.changed)
            indices.update(uses.indices)
            size_bytes += defined.kernel.result_bytes
            continue
        if isinstance(uses.item, Intake):
            unread.update(uses.results)
        yield range(index, index + 1)
        start = index + 1
    yield range(start, len(body))


def _fused(
    items: list[Item],
    definitions: Mapping[int, Defined],
    held_count: int,
    bound_count: int,
    is_tiled: bool = False,
) -> list[Item]:
    """A run's calls and frees as one item, if it is long enough."""
    calls = [item for item in items if type(item) is ins.Call]
    if len(calls) < _BLOCK_STEPS_MIN:
        return items
    freed = {item for item in items if type(item) is int}
    used: dict[int, Any] = {call.definition: definitions[call.definition] for call in calls}
    steps = []
    made: dict[int, Layout] = {}
    inputs: dict[int, None] = {}
    targets: set[int] = set()
    # A block that fails is labelled again, from its indices' values.
    indices: set[int] = set()
    for call in calls:
        defined, operands = used[call.definition], call.operands
        steps.append(_step(call, defined.kernel))
        for slot in operands:
            if slot not in made:
                inputs[slot] = None
        for at in defined.written:
            targets.add(operands[at])
        for at in defined.rule.indices:
            indices.add(operands[at])
        for at, slot in enumerate(call.results):
            made[slot] = defined.kernel.results[at]
    outputs = {slot: layout for slot, layout in made.items() if slot not in freed}
    written = tuple(slot for slot in inputs if slot in targets)
    spendable = freed - indices
    spent = tuple(slot for slot in inputs if slot >= bound_count and slot in spendable)
    fused = Fused(
        block=Block(tuple(steps), tuple(inputs), written, tuple(outputs), spent),
        calls=calls,
        definitions=definitions,
        one_by_one=items,
        held_count=held_count,
        bound_count=bound_count,
        written=frozenset(written),
        freed_inputs=[slot for slot in freed if slot not in made],
        output_layouts=list(outputs.values()),
        random=any(each.random for each in used.values()),
        workspaces=list({each.workspace for each in used.values() if each.workspace}),
        is_tiled=is_tiled,
    )
    return [fused]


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
    # The parts of a tiled block may be too large for any other.
    fuse = fuse_runs if fused.is_tiled else _fused
    for start, stop in itertools.pairwise([0, *edges, None]):
        items = fused.one_by_one[start:stop]
        parts += fuse(items, fused.definitions, fused.held_count, fused.bound_count)
    return parts


def compile_for(
    block: Block, layouts: tuple[Layout, ...], threads: int, is_tiled: bool = False
) -> Compiled | None:
    """None if it must run one by one, which reports an operand that lies outside its storage."""
    constants = exactly(scalar for step in block.steps for scalar in step.scalars)
    return _compile(block, layouts, threads, is_tiled, constants)


@functools.lru_cache(maxsize=_COMPILED_MAX)
def _compile(
    block: Block, layouts: tuple[Layout, ...], threads: int, is_tiled: bool, _: Hashable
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
    try:
        runner = (TiledRunner if is_tiled else compile_block)(block, layouts, threads)
    except Declined:
        return None
    return Compiled(runner, BlockRule(block, input_sizes))
