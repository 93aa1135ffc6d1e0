"""Turns a registered plan into a program: the same instructions, with frees and fused runs."""

import functools
import itertools
import operator
from collections.abc import Hashable, Iterator, Mapping, Sequence
from dataclasses import dataclass, field

from farpoint.errors import ProtocolError
from farpoint.site.compiler import Runner, compile_block
from farpoint.site.executor.definitions import Defined, Runnable
from farpoint.site.executor.heap import NOTHING, Frame, Heap, fits
from farpoint.site.executor.workspace import Workspace
from farpoint.site.kernels.block import Block, Step, exactly
from farpoint.site.policy.labels import BlockRule
from farpoint.wire import instructions as ins
from farpoint.wire.frames import encode
from farpoint.wire.layout import Layout
from farpoint.wire.limits import KIB, MIB, PLAN_INSTRUCTIONS_MAX
from farpoint.wire.tensors import allocate, interned, memory, packed

_BLOCK_STEPS_MIN = 2
_BLOCK_STEPS_MAX = 4096
_BLOCK_BYTES_MAX = 256 * MIB
"""A block cannot be interrupted, so this bounds how long it keeps other sessions waiting."""
_SMALL_STEPS, _SMALL_BYTES = 16, MIB
"""Work this small is not worth a block of its own, and results this small may be made early."""
_SPREAD_SENDS_MAX = 16
"""Credit is checked between pieces, so a session may pass it by this many of them."""
_KEPT_UPLOADS_MAX, _KEPT_BYTES_MAX = 8, 4 * KIB
_COMPILED_MAX = 512
_APART_MAX = 4
_INSTRUCTION_BYTES = 512


@dataclass(frozen=True, slots=True)
class Compiled:
    runner: Runner
    rule: BlockRule


@dataclass(slots=True, eq=False)
class Fused:
    """A run of calls. Whenever it cannot run as one, its instructions run one by one."""

    block: Block
    calls: list[ins.Call]
    definitions: Mapping[int, Defined]
    one_by_one: list["Item"]
    held_count: int
    """The plan's. Lower slots name the same cells at most replays."""
    bound_count: int
    """Lower slots name the session's own objects, whose memory a block must not reuse."""
    written: frozenset[int]
    freed_inputs: list[int]
    output_layouts: list[Layout]
    random: bool
    workspaces: list[Workspace]
    input_layouts: list[Layout | None] | None = None
    compiled: Compiled | None = None
    """For inputs with `input_layouts`."""
    parts: list["Item"] | None = None
    """What runs in its place, once its labels have needed a value that it computes."""
    apart: dict[tuple[int, ...], list["Item"]] = field(default_factory=dict)
    """What runs in its place while these of its inputs are on disk."""


@dataclass(slots=True)
class Spread:
    """Consecutive sends of one value."""

    sends: list[ins.Send]
    layout: Layout
    description: bytes
    """The encoded layout in which it travels."""

    @classmethod
    def of(cls, send: ins.Send) -> "Spread":
        return cls([send], interned(send.layout), encode(packed(send.layout)))


@dataclass(slots=True)
class Intake:
    """A receive, with its layout encoded as its parcels must give it."""

    result: int
    layout: Layout
    description: bytes
    source: str
    ticket: int

    @classmethod
    def of(cls, receive: ins.Receive) -> "Intake":
        layout, source = interned(receive.layout), receive.source
        return cls(receive.result, layout, encode(layout), source, receive.ticket)


Item = ins.Instruction | Fused | Spread | Intake


class Landing:
    """Where one of a replay's uploads goes. A small one keeps its tensor for the next replay."""

    def __init__(self, slot: int, layout: Layout, may_keep: bool) -> None:
        self.slot, self.layout = slot, layout
        is_kept = may_keep and layout == packed(layout) and layout.span_bytes <= _KEPT_BYTES_MAX
        self.tensor = allocate(layout) if is_kept else NOTHING
        self.memory = memory(self.tensor) if is_kept else None


@dataclass(slots=True, eq=False)
class Plan:
    held_count: int
    passed_count: int
    uploads: list[Landing]
    definitions: dict[int, Defined]
    program: list[Item]
    call_by_call: list[Item]
    """The same without blocks."""
    peak_bytes: int
    """The most that a replay of that adds to the heap."""
    length: int
    values_min: int
    value_indices: list[int]
    value_kinds: list[type]
    size_bytes: int
    outputs: frozenset[int]
    """The bound slots that it creates."""
    may_compile: bool = False
    replayed_at: int | None = None
    """The session's count of replays."""
    held: tuple[int, ...] = ()
    held_set: frozenset[int] = frozenset()

    def frame(self, replay: ins.Replay, heap: Heap) -> Frame:
        """The cells for the bound slots. An id that is new gets an empty one, to be an output.

        The next replay gets the same frame, so this one must leave only the held slots in it.
        """
        if replay.held is not None and replay.held != self.held:
            if not self._renew_outputs(replay.held, replay.replaced, heap.cells):
                heap.prepared.pop(self, None)
            self.held, self.held_set = replay.held, frozenset(replay.held)
        heap.free(heap.cells, *replay.replaced)
        self._check(replay)
        cells = heap.cells
        frame: Frame | None = heap.prepared.get(self)
        if frame is None:
            frame = heap.prepared[self] = {}
            for slot, key in enumerate(self.held):
                cell = frame[slot] = cells.get(key) or heap.new_cell(key)
                cell.is_held = True
        for slot, key in enumerate(replay.passed, self.held_count):
            frame[slot] = cells.get(key) or heap.new_cell(key)
        return frame

    def _renew_outputs(self, held: tuple[int, ...], replaced: list[int], cells: Frame) -> bool:
        """Moves dropped outputs' cells to the new ids, if no other held id has changed."""
        if not replaced or not len(held) == len(set(held)) == len(self.held):
            return False
        changed = list(itertools.compress(range(len(held)), map(operator.ne, held, self.held)))
        old, new = ({ids[slot] for slot in changed} for ids in (self.held, held))
        is_renewal = self.outputs.issuperset(changed) and old.issubset(replaced)
        if not (is_renewal and cells.keys() >= old and cells.keys().isdisjoint(new)):
            return False
        for slot in changed:
            cells[held[slot]] = cells.pop(self.held[slot])
        return True

    def _check(self, replay: ins.Replay) -> None:
        """Two slots with one storage would let a write dodge the labels."""
        passed, values = replay.passed, replay.values
        if not (
            len(self.held) == len(self.held_set) == self.held_count
            and len(passed) == self.passed_count
            and (not passed or len(set(passed) - self.held_set) == len(passed))
            and len(replay.uploads) == len(self.uploads)
            and len(values) >= self.values_min
            and (not values or [type(values[at]) for at in self.value_indices] == self.value_kinds)
        ):
            raise ProtocolError("a replay does not match its plan")


def build_plan(register: ins.Register, known: Mapping[int, Defined]) -> Plan:
    body = register.instructions
    if len(body) > PLAN_INSTRUCTIONS_MAX:
        raise ProtocolError(f"a plan passes the limit of {PLAN_INSTRUCTIONS_MAX} instructions")
    calls = [item for item in body if isinstance(item, ins.Call)]
    if any(call.definition not in known for call in calls):
        raise ProtocolError("a plan calls a signature that is not defined")
    definitions = {call.definition: known[call.definition] for call in calls}
    bound = register.held + register.passed
    # Checked before it is rearranged, which relies on each slot being created once.
    _last_uses(body, bound, len(register.uploads))
    body = _hoisted(body, definitions)
    last_use = _last_uses(body, bound, len(register.uploads))
    outputs = frozenset(slot for item in body for slot in _results(item) if slot < bound)
    spent = {slot for slot in register.spent if register.held <= slot < bound} - outputs
    dying: dict[int, list[int]] = {}
    for slot, index in last_use.items():
        if slot >= bound or slot in spent:
            dying.setdefault(index, []).append(slot)
    program: list[Item] = []
    for run in _runs(body, definitions):
        one_by_one: list[Item] = [item for at in run for item in (body[at], *dying.get(at, ()))]
        if len(run) < _BLOCK_STEPS_MIN:
            program += one_by_one
        else:
            program.append(_fuse(one_by_one, definitions, register.held, bound))
    uploaded_bytes = sum(len(item.data) for item in body if isinstance(item, ins.Upload))
    uploads = [
        Landing(bound + index, interned(layout), index < _KEPT_UPLOADS_MAX)
        for index, layout in enumerate(register.uploads)
    ]
    uploaded_bytes += sum(landing.tensor.nbytes for landing in uploads)
    kinds = _value_kinds(body, definitions)
    program = _with_transfers(program)
    runs = (item.one_by_one if isinstance(item, Fused) else [item] for item in program)
    call_by_call = list(itertools.chain.from_iterable(runs))
    return Plan(
        held_count=register.held,
        passed_count=register.passed,
        uploads=uploads,
        definitions=definitions,
        program=program,
        call_by_call=call_by_call,
        peak_bytes=_peak_bytes(call_by_call, definitions, uploads),
        length=len(body),
        values_min=max(kinds, default=-1) + 1,
        outputs=outputs,
        value_indices=list(kinds),
        value_kinds=list(kinds.values()),
        size_bytes=_INSTRUCTION_BYTES * (len(body) + len(uploads) + 1) + uploaded_bytes,
    )


def _peak_bytes(
    items: list[Item], definitions: Mapping[int, Defined], uploads: list[Landing]
) -> int:
    sizes = {each.slot: each.layout.span_bytes for each in uploads}
    peak_bytes = live_bytes = sum(sizes.values())
    for item in items:
        if isinstance(item, int):
            live_bytes -= sizes.pop(item, 0)
        elif isinstance(item, Intake | ins.Upload):
            sizes[item.result] = item.layout.span_bytes
            live_bytes += item.layout.span_bytes
        elif isinstance(item, ins.Call) and isinstance(
            it := definitions[item.definition], Runnable
        ):
            for slot, layout in zip(item.results, it.kernel.results or (), strict=False):
                sizes[slot] = layout.span_bytes
            live_bytes += it.kernel.result_bytes
        peak_bytes = max(peak_bytes, live_bytes)
    return peak_bytes


def _with_transfers(program: list[Item]) -> list[Item]:
    joined: list[Item] = []
    for item in program:
        last = joined[-1] if joined else None
        if isinstance(item, ins.Receive):
            joined.append(Intake.of(item))
        elif not isinstance(item, ins.Send):
            joined.append(item)
        elif isinstance(last, Spread) and _may_join(last.sends, item):
            last.sends.append(item)
        else:
            joined.append(Spread.of(item))
    return joined


def _may_join(sends: list[ins.Send], send: ins.Send) -> bool:
    """Only a value that is sent straight from its storage, since the gate is asked for each."""
    first = sends[0]
    is_same = (first.operand, first.offset, first.layout) == (
        send.operand,
        send.offset,
        send.layout,
    )
    return is_same and send.layout == packed(send.layout) and len(sends) < _SPREAD_SENDS_MAX


def _results(item: ins.PlanInstruction) -> Sequence[int]:
    if isinstance(item, ins.Call):
        return item.results
    return [item.result] if isinstance(item, ins.Upload | ins.Receive | ins.SaveGenerator) else []


def _last_uses(body: Sequence[ins.PlanInstruction], bound: int, uploads: int) -> dict[int, int]:
    """The index at which each slot is last named."""
    last_use = dict.fromkeys(range(bound, bound + uploads), 0)
    for index, item in enumerate(body):
        named, results = ins.ids_named(item), _results(item)
        for slot in named[: len(named) - len(results)]:
            if slot not in last_use and not 0 <= slot < bound:
                raise ProtocolError("a plan reads a slot before it is created")
            last_use[slot] = index
        for slot in results:
            if slot in last_use or slot < 0:
                raise ProtocolError("a plan creates a slot that is already in use")
            last_use[slot] = index
    return last_use


def _value_kinds(
    body: Sequence[ins.PlanInstruction], definitions: Mapping[int, Defined]
) -> dict[int, type]:
    kinds: dict[int, type] = {}
    for item in body:
        uses: list[tuple[object, type]] = []
        if isinstance(item, ins.Send):
            uses.append((item.offset, int))
        elif isinstance(item, ins.Call):
            uses += [(offset, int) for offset in item.offsets]
            if isinstance(defined := definitions[item.definition], Runnable):
                uses += zip(item.scalars, defined.kernel.scalar_kinds, strict=False)
        for use, kind in uses:
            if isinstance(use, ins.Input) and kinds.setdefault(use.index, kind) is not kind:
                raise ProtocolError("a plan uses one value as an integer and as a float")
    return kinds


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


def _hoisted(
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
