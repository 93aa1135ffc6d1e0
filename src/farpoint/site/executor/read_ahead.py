"""Looks along a session's queued instructions for reads of datasets, and starts them early.

What it finds is only a guess. A read is used if its bytes are exactly those that a call asks for.
"""

import contextlib
from collections import deque
from collections.abc import Callable, Iterable, Mapping, Sequence

import msgspec

from farpoint.site.executor.definitions import Defined, Runnable
from farpoint.site.executor.heap import Cell, Heap
from farpoint.site.executor.host import Host
from farpoint.site.executor.opened_datasets import OpenedDatasets
from farpoint.site.executor.plans import Plan
from farpoint.site.executor.program import Fused
from farpoint.wire import frames, tensors
from farpoint.wire import instructions as ins
from farpoint.wire.layout import Layout
from farpoint.wire.limits import MIB

_INDEX_BYTES_MAX = MIB
_INDEX_TYPES = ("int64", "int32")
_UPLOADS_MAX = _PLANS_MAX = 64
_INSTRUCTIONS_AHEAD_MAX = 20_000
_PATIENCE_S = 5.0

_decode: frames.Decoder[list[ins.Instruction]] = frames.Decoder(list[ins.Instruction])
_Uploaded = tuple[Layout, bytes]


class ReadAhead:
    """It works only while a session is reading large fields, since it decodes each batch again."""

    def __init__(
        self,
        host: Host,
        datasets: OpenedDatasets,
        heap: Heap,
        definitions: Mapping[int, Defined],
        plans: Mapping[int, Plan],
    ) -> None:
        self._now, self._datasets, self._heap = host.now, datasets, heap
        self._definitions, self._plans = definitions, plans
        self._followed_at: float | None = None
        self._position = 0
        """Of the first of `_items`, after which come the batches."""
        self._items: deque[ins.Instruction] = deque()
        self._batches: deque[msgspec.Raw] = deque()
        self._uploads: dict[int, _Uploaded] = {}
        """Indices that the session may not have reached, by id."""
        self._held: dict[int, tuple[int, ...]] = {}
        self._reads: dict[tuple[Plan, tuple[int, ...]], list[ins.Call | ins.Upload]] = {}

    def follow(
        self,
        position: int,
        batch_position: int,
        batch: Sequence[ins.Instruction],
        queued: Iterable[msgspec.Raw],
    ) -> None:
        """The session is reading for the instruction at `position`, in that batch."""
        if self._followed_at is None:
            self._position = batch_position
            self._items.extend(batch)
            self._batches.extend(queued)
        self._followed_at = self._now()
        self._advance(position)

    def add(self, batch: msgspec.Raw, position: int) -> None:
        if self._followed_at is not None:
            self._batches.append(batch)
            self._advance(position)

    def tick(self, now: float) -> None:
        if self._followed_at is not None and now - self._followed_at > _PATIENCE_S:
            self.stop()

    def stop(self) -> None:
        self._followed_at = None
        for each in (self._items, self._batches, self._uploads, self._held, self._reads):
            each.clear()
        self._datasets.forget_before(None)

    def _advance(self, running: int) -> None:
        self._datasets.forget_before(running)
        while self._position < running or (
            self._datasets.may_read_ahead and self._position < running + _INSTRUCTIONS_AHEAD_MAX
        ):
            if not self._items:
                if not self._batches:
                    return
                self._items.extend(_decode(self._batches.popleft()))
                continue
            item = self._items[0]
            if self._position >= running:
                if type(item) in (ins.Define, ins.Forget, ins.Register):
                    return
                # A call that is malformed will fail when its turn comes.
                with contextlib.suppress(Exception):
                    self._look_at(item)
            elif type(item) is ins.Replay:
                self._held.pop(item.plan, None)
            self._items.popleft()
            self._position += 1

    def _look_at(self, item: ins.Instruction) -> None:
        if type(item) is ins.Call:
            cells, on_disk = self._heap.cells, self._heap.on_disk
            for key in item.operands:
                if cells.get(key) in on_disk:
                    self._start(item, self._definitions, self._uploads, cells.get)
                    return
        elif type(item) is ins.Upload and _may_be_index(item.layout, item.data):
            self._uploads[item.result] = item.layout, item.data
            if len(self._uploads) > _UPLOADS_MAX:
                del self._uploads[next(iter(self._uploads))]
        elif type(item) is ins.Replay:
            self._look_into(item, self._plans[item.plan])

    def _look_into(self, replay: ins.Replay, plan: Plan) -> None:
        if replay.held is not None:
            self._held[replay.plan] = replay.held
        keys, cells = (*self._held.get(replay.plan, plan.held), *replay.passed), self._heap.cells
        slots = [slot for slot, key in enumerate(keys) if cells.get(key) in self._heap.on_disk]
        if not slots:
            return
        uploads = {
            slot: self._uploads[key] for slot, key in enumerate(keys) if key in self._uploads
        }
        for landing, data in zip(plan.uploads, replay.uploads, strict=True):
            uploads[landing.slot] = landing.layout, data

        def resolve(number: int | float | ins.Input) -> int | float:
            return (
                replay.values[number.index] + number.plus
                if isinstance(number, ins.Input)
                else number
            )

        for item in self._reads_in(plan, tuple(slots)):
            if isinstance(item, ins.Upload):
                uploads[item.result] = item.layout, item.data
                continue
            offsets = [int(resolve(offset)) for offset in item.offsets]
            call = ins.Call(
                item.definition, item.operands, [*offsets], [*map(resolve, item.scalars)], []
            )
            with contextlib.suppress(LookupError):
                self._start(call, plan.definitions, uploads, lambda slot: cells.get(keys[slot]))

    def _reads_in(self, plan: Plan, slots: tuple[int, ...]) -> list[ins.Call | ins.Upload]:
        """The plan's calls that read those slots, and its own uploads."""
        if (plan, slots) not in self._reads:
            if len(self._reads) >= _PLANS_MAX:
                self._reads.clear()
            runs = (item.calls if isinstance(item, Fused) else [item] for item in plan.program)
            self._reads[plan, slots] = [
                item
                for run in runs
                for item in run
                if isinstance(item, ins.Upload)
                or (isinstance(item, ins.Call) and not set(slots).isdisjoint(item.operands))
            ]
        return self._reads[plan, slots]

    def _start(
        self,
        call: ins.Call,
        definitions: Mapping[int, Defined],
        uploads: Mapping[int, _Uploaded],
        find: Callable[[int], Cell | None],
    ) -> None:
        def operand(key: int) -> Cell | None:
            if key in uploads and _may_be_index(*uploads[key]):
                layout, data = uploads[key]
                return Cell(tensors.from_bytes(layout, data), layout, size_bytes=len(data))
            with contextlib.suppress(IndexError):
                if (cell := find(key)) and cell.layout:
                    return cell
            return None

        if isinstance(defined := definitions[call.definition], Runnable):
            cells = list(map(operand, call.operands))
            self._datasets.read_ahead(defined.kernel, call, cells, self._position)


def _may_be_index(layout: Layout, data: bytes) -> bool:
    is_whole = layout.is_dense and layout.span_bytes == len(data)
    return layout.dtype in _INDEX_TYPES and is_whole and len(data) <= _INDEX_BYTES_MAX
