"""A registered plan: its program, and the frame of cells that a replay runs in."""

import itertools
import operator
from collections.abc import Mapping, Sequence
from dataclasses import dataclass

from farpoint.errors import ProtocolError
from farpoint.site.executor.definitions import Defined, Runnable
from farpoint.site.executor.fusing import fuse_runs
from farpoint.site.executor.heap import NOTHING, Frame, Heap
from farpoint.site.executor.program import Fused, Intake, Item, reads_and_results, with_transfers
from farpoint.site.executor.workspace import Workspace
from farpoint.wire import instructions as ins
from farpoint.wire.layout import Layout
from farpoint.wire.limits import PLAN_INSTRUCTIONS_MAX
from farpoint.wire.plan_costs import KEPT_UPLOAD_BYTES_MAX, charge_bytes
from farpoint.wire.tensors import allocate, interned, memory, packed

_KEPT_UPLOADS_MAX = 8


class Landing:
    """Where one of a replay's uploads goes. A small one keeps its tensor for the next replay."""

    def __init__(self, slot: int, layout: Layout, may_keep: bool) -> None:
        self.slot, self.layout = slot, layout
        is_small = layout.span_bytes <= KEPT_UPLOAD_BYTES_MAX
        is_kept = may_keep and is_small and layout == packed(layout)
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
    fused_from: int
    """The index in that of the first item that the program may have in a block."""
    peak_bytes: int
    """The most that a replay of that adds to the heap."""
    workspaces: list[Workspace]
    length: int
    values_min: int
    value_indices: list[int]
    value_kinds: list[type]
    size_bytes: int
    outputs: frozenset[int]
    """The bound slots that it creates."""
    replayed_at: int | None = None
    """The session's count of replays."""
    held: tuple[int, ...] = ()
    held_set: frozenset[int] = frozenset()
    renewed: list[bool] | None = None
    """Which held ids changed at the last renewal. They are outputs."""

    def fuse_from(self, start: int) -> None:
        items, counts = self.call_by_call, (self.held_count, self.held_count + self.passed_count)
        self.program = items[:start] + fuse_runs(items[start:], self.definitions, *counts)
        self.fused_from = start
        # Small items may have moved ahead of a run.
        runs = (item.one_by_one if isinstance(item, Fused) else [item] for item in self.program)
        if (moved := [*itertools.chain.from_iterable(runs)]) != items:
            peak_bytes = _peak_bytes(moved, self.definitions, self.uploads)
            self.peak_bytes = max(self.peak_bytes, peak_bytes)

    def frame(self, replay: ins.Replay, heap: Heap) -> Frame:
        """The cells for the bound slots. An id that is new gets an empty one, to be an output.

        The next replay gets the same frame, so this one must leave only the held slots in it.
        """
        if replay.held is not None and replay.held != self.held:
            held_set = frozenset(replay.held)
            if not self._renew_outputs(replay, held_set, heap.cells):
                heap.prepared.pop(self, None)
            self.held, self.held_set = replay.held, held_set
        if replay.replaced:
            heap.free(heap.cells, *heap.cells.keys() & replay.replaced)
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

    def _renew_outputs(self, replay: ins.Replay, held_set: frozenset[int], cells: Frame) -> bool:
        """Moves dropped outputs' cells to the new ids, if no other held id has changed."""
        held = replay.held or ()
        if not replay.replaced or not len(held) == len(held_set) == len(self.held):
            return False
        is_changed = list(map(operator.ne, held, self.held))
        if is_changed != self.renewed:
            if not self.outputs.issuperset(itertools.compress(itertools.count(), is_changed)):
                return False
            self.renewed = is_changed
        old, new = ([*itertools.compress(ids, is_changed)] for ids in (self.held, held))
        gone = set(old)
        if gone.issubset(replay.replaced) and cells.keys() >= gone and cells.keys().isdisjoint(new):
            cells.update(zip(new, map(cells.pop, old), strict=True))
            return True
        return False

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
    last_use, outputs = _last_uses(body, bound, len(register.uploads))
    spent = {slot for slot in register.spent if register.held <= slot < bound} - outputs
    dying: dict[int, list[int]] = {}
    for slot, index in last_use.items():
        if slot >= bound or slot in spent:
            dying.setdefault(index, []).append(slot)
    call_by_call = with_transfers(
        [each for at, item in enumerate(body) for each in (item, *dying.get(at, ()))]
    )
    uploaded_bytes = sum(len(item.data) for item in body if isinstance(item, ins.Upload))
    uploads = [
        Landing(bound + index, interned(layout), index < _KEPT_UPLOADS_MAX)
        for index, layout in enumerate(register.uploads)
    ]
    uploaded_bytes += sum(landing.tensor.nbytes for landing in uploads)
    lengths = (len(c.operands) + len(c.offsets) + len(c.scalars) + len(c.results) for c in calls)
    kinds = _value_kinds(body, definitions)
    runnables = (each for each in definitions.values() if isinstance(each, Runnable))
    return Plan(
        held_count=register.held,
        passed_count=register.passed,
        uploads=uploads,
        definitions=definitions,
        program=call_by_call,
        call_by_call=call_by_call,
        fused_from=len(call_by_call),
        peak_bytes=_peak_bytes(call_by_call, definitions, uploads),
        workspaces=[it.workspace for it in runnables if it.workspace],
        length=len(body),
        values_min=max(kinds, default=-1) + 1,
        outputs=outputs,
        value_indices=list(kinds),
        value_kinds=list(kinds.values()),
        size_bytes=charge_bytes(len(body) + len(uploads), register.held, lengths) + uploaded_bytes,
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


def _last_uses(
    body: Sequence[ins.PlanInstruction], bound: int, uploads: int
) -> tuple[dict[int, int], frozenset[int]]:
    """The index at which each slot is last named, and the bound slots that are created."""
    last_use, outputs = dict.fromkeys(range(bound, bound + uploads), 0), []
    for index, item in enumerate(body):
        read, results = reads_and_results(item)
        for slot in read:
            if slot not in last_use and not 0 <= slot < bound:
                raise ProtocolError("a plan reads a slot before it is created")
            last_use[slot] = index
        for slot in results:
            if slot in last_use or slot < 0:
                raise ProtocolError("a plan creates a slot that is already in use")
            last_use[slot] = index
            if slot < bound:
                outputs.append(slot)
    return last_use, frozenset(outputs)


def _value_kinds(
    body: Sequence[ins.PlanInstruction], definitions: Mapping[int, Defined]
) -> dict[int, type]:
    kinds: dict[int, type] = {}
    for item in body:
        uses: list[tuple[object, type]] = []
        if isinstance(item, ins.Send):
            uses.append((item.offset, int))
        elif isinstance(item, ins.Call) and ins.Input in map(type, item.offsets + item.scalars):
            uses += [(offset, int) for offset in item.offsets]
            if isinstance(defined := definitions[item.definition], Runnable):
                uses += zip(item.scalars, defined.kernel.scalar_kinds, strict=False)
        for use, kind in uses:
            if isinstance(use, ins.Input) and kinds.setdefault(use.index, kind) is not kind:
                raise ProtocolError("a plan uses one value as an integer and as a float")
    return kinds
