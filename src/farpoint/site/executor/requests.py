"""Answers a session's requests: fetches, datasets and shares. All of them pass the gate."""

import functools
import heapq
from collections.abc import Callable
from typing import Any, TypeVar

import torch

from farpoint import errors
from farpoint.site.executor.heap import Cell, Frame, Heap
from farpoint.site.executor.host import Host
from farpoint.site.executor.interpreter import Interpreter
from farpoint.site.executor.revocations import Revocations
from farpoint.site.executor.sums import Sums
from farpoint.site.executor.waiting import Waiting
from farpoint.site.executor.withdrawn_values import LOST, WithdrawnValues
from farpoint.site.memory.share_folder import charge_of
from farpoint.site.memory.shares import Snapshot
from farpoint.site.orders import Begin
from farpoint.site.policy.gate import Gate
from farpoint.site.policy.labels import Label, census
from farpoint.site.policy.privacy.admission import SumGate
from farpoint.site.policy.privacy.records import Records
from farpoint.site.store import StaleStamp, Timing
from farpoint.site.store.reader import StoredView
from farpoint.wire import instructions as ins
from farpoint.wire import limits, tensors
from farpoint.wire.layout import Layout
from farpoint.wire.replies import Answer, DatasetInfo, Failure, Usage

T = TypeVar("T")
StoreRequest = ins.DatasetRequest | ins.Share | ins.Adopt


class ShapesUndecided(BaseException):
    """The gate needs the disk to decide on a call's shapes. The call has changed nothing."""

    def __init__(self, label: Label) -> None:
        self.label = label


_View = torch.Tensor | StoredView


def _counted(view: _View, label: Label, layout: Layout) -> Label:
    """The label with its classes counted, which a copy of a part no longer allows. It may read."""
    if not (whole := census.left_behind(label.form, layout)):
        return label
    storage = StoredView(view.reader, whole).copy(whole) if isinstance(view, StoredView) else view
    return census.taken(label, whole.span_bytes, layout, storage)


class Requests:
    def __init__(
        self, host: Host, begin: Begin, gate: Gate, heap: Heap, interpreter: Interpreter
    ) -> None:
        self.is_on_disk = False
        """Whether disk work of this session's is under way."""
        self.received_at = 0.0
        """When the door got the batch that is running."""
        self.withdrawn = WithdrawnValues(host, heap)
        self._host = host
        self._researcher = begin.researcher
        self._other_sessions = begin.other_sessions
        self._gate = gate
        self._heap = heap
        self._interpreter = interpreter
        self.revocations = Revocations(gate, heap)
        sum_gate = SumGate(gate, host.catalogue, host.audit, begin.researcher)
        self.sums = Sums(
            host, sum_gate, heap, interpreter, self.revocations, begin.threads, self._on_disk
        )
        self._stream = begin.stream
        self._shares: list[tuple[float, int]] = []

    def release(
        self, frame: Frame, key: int, layout: Layout, offset: object, destination: str
    ) -> Waiting[memoryview]:
        """A value's bytes, if the gate lets it go there. They are valid until the next write."""
        (cell,) = self._interpreter.ready(frame, [key])
        size_bytes = layout.elements * layout.item_bytes
        if size_bytes > limits.VALUE_BYTES_MAX:
            raise errors.QuotaExceeded(f"one value may have {limits.VALUE_BYTES_MAX} bytes at most")
        tensor, layout = self._interpreter.datasets.value(cell, layout, offset)
        if not layout.is_dense:
            self._heap.make_room(size_bytes)
        label = cell.label
        if not self._gate.try_release(label, size_bytes, destination):
            yield from self._on_disk(lambda: self._gate.release(label, size_bytes, destination))
        return tensors.value_bytes(tensor, layout)

    def release_shapes(self, label: Label) -> None:
        if not self._gate.try_release(label, 0, "researcher"):
            raise ShapesUndecided(label)

    def decide_on_shapes(self, label: Label) -> Waiting[Callable[[Label], None]]:
        """What stands for `release_shapes` when the call is made again."""
        try:
            yield from self._on_disk(lambda: self._gate.release(label, 0, "researcher"))
        except errors.FarpointError as error:
            refusal = Failure.of(type(error), str(error))

            def refuse(_: Label) -> None:
                raise refusal.error()

            return refuse
        return lambda _: None

    def end(self) -> None:
        """Put the session's exact sums in the audit log, in place of its allowances."""
        if self.revocations.has_watched or self.sums.has_opened:
            self._host.offload(functools.partial(self._host.audit.end_stream, self._stream))

    def answer(self, request: StoreRequest, objects: int) -> Waiting[Answer]:
        answer = Answer(request.request)
        match request:
            case ins.Save() | ins.Delete():
                answer.is_stale = not (yield from self._write(request))
                answer.stamp = self._host.now()
            case ins.Open():
                answer.names, answer.layouts = yield from self._open(request)
            case ins.OpenPrivate():
                answer.datasets = [(yield from self._open_private(request))]
            case ins.Catalogue():
                answer.datasets = yield from self._on_disk(self._gate.catalogue)
                answer.usage = Usage(objects, self._heap.held_bytes, 1)
                answer.other_sessions = self._other_sessions
            case ins.Share():
                answer.names = [(yield from self._share(request))]
            case ins.Adopt():
                answer.layouts = [(yield from self._adopt(request))]
        return answer

    def tick(self, now: float) -> None:
        """Take back datasets whose grants are gone, and the charge for expired shares."""
        self.revocations.tick()
        self.sums.tick()
        while self._shares and self._shares[0][0] <= now:
            self._heap.shared_bytes -= heapq.heappop(self._shares)[1]

    def _watch(self, key: int, cell: Cell) -> None:
        self.revocations.watch(key, cell)
        self.withdrawn.watch(cell.label)

    def _on_disk(self, work: Callable[[], T]) -> Waiting[T]:
        """The stream waits meanwhile, so operands need no copy."""
        self.is_on_disk = True
        future = self._host.offload(work)
        yield future.done
        self.is_on_disk = False
        try:
            outcome: T = future.result()
        except OSError as error:
            raise errors.OperationFailed(f"the disk failed: {error.strerror}") from None
        finally:
            # Its error's traceback holds this frame, and the cycle would keep the operands.
            del future
        return outcome

    def _views(self, fields: list[ins.Field]) -> list[tuple[_View, Label, int, Layout]]:
        cells = self._interpreter.ready(self._heap.cells, [field.operand for field in fields])
        view = self._interpreter.datasets.view
        return [
            (view(cell, field.layout, field.offset), cell.label, field.offset, field.layout)
            for cell, field in zip(cells, fields, strict=True)
        ]

    def _open(self, request: ins.Open) -> Waiting[tuple[list[str], list[Layout | None]]]:
        stored, labels = yield from self._on_disk(
            lambda: self._gate.open(request.name, request.revision)
        )
        fields = stored.description.fields
        for key, field in enumerate(fields, request.first_result):
            if field in labels:
                self._watch(key, self._heap.put_field(key, stored.readers[field], labels[field]))
            else:
                self._heap.blank(self._heap.cells, key).failure = LOST
        self._interpreter.datasets.add(stored.groups(self.withdrawn.watch_save(stored, labels)))
        return list(fields), list(fields.values())

    def _open_private(self, request: ins.OpenPrivate) -> Waiting[DatasetInfo]:
        opening = functools.partial(self._gate.open_for_sums, request.name, request.revision)
        stored, source, info = yield from self._on_disk(opening)
        records = Records(stored, source)
        self.sums.open(request.result, records)
        self.revocations.watch_sums(source, records.label)
        return info

    def _write(self, write: ins.Save | ins.Delete) -> Waiting[bool]:
        """False if the client must ask again, with a fresh stamp."""
        timing = Timing(write.stamp, self.received_at, write.began_at)
        try:
            if isinstance(write, ins.Save):
                yield from self._save(write, timing)
            else:
                yield from self._on_disk(lambda: self._gate.delete(write.name, timing))
        except StaleStamp:
            return False
        return True

    def _save(self, save: ins.Save, timing: Timing) -> Waiting[None]:
        layouts = [field.layout for field in save.fields.values()]
        repeated = (max(each.elements * each.item_bytes - each.span_bytes, 0) for each in layouts)
        if sum(repeated) > self._heap.quota_bytes:
            raise errors.QuotaExceeded(
                "the expanded views would take more of the disk than the session's quota of "
                f"{self._heap.quota_bytes} bytes: save them before expanding them"
            )
        fields: Any = dict(zip(save.fields, self._views(list(save.fields.values())), strict=True))

        def still_wanted() -> bool:
            self._gate.require_records(label for _, label, _, _ in fields.values())
            return not self._interpreter.is_ended

        def write() -> None:
            counted = {
                name: (view, _counted(view, label, layout), offset, layout)
                for name, (view, label, offset, layout) in fields.items()
            }
            self._gate.save(save.name, counted, save.overwrite, still_wanted, timing)

        yield from self._on_disk(write)

    def _share(self, share: ins.Share) -> Waiting[str]:
        if not 0 < share.lifetime_s <= limits.SHARE_LIFETIME_S_MAX:
            raise errors.OperationFailed("the lifetime is out of range")
        ((tensor, label, offset, layout),) = self._views([share.field])
        to = self._researcher if share.to is None else share.to
        # The gate describes a contiguous copy; an open value may keep its strides.
        kept = tensors.packed(layout)
        if not label.is_open:
            kept = Layout.contiguous(layout.dtype, layout.shape)
        charge_bytes = charge_of(kept.span_bytes)
        self._heap.make_room(charge_bytes)

        def write() -> str:
            packed = self._gate.pack(_counted(tensor, label, layout), offset, layout, to)
            snapshot = Snapshot(to, kept, packed)
            if isinstance(tensor, StoredView):
                value = tensor.copy(kept)
            else:
                value = tensor if kept == layout else tensors.allocate(kept).copy_(tensor)
            expires_at = self._host.now() + share.lifetime_s
            shares = self._host.shares
            token = shares.put(snapshot, tensors.memory(value), expires_at, self._researcher)
            try:
                self._gate.require_records([label])
            except errors.ObjectLost:
                shares.remove(token)
                raise
            return token

        token = yield from self._on_disk(write)
        self._heap.shared_bytes += charge_bytes
        self._heap.reservation.release()
        heapq.heappush(self._shares, (self._host.now() + share.lifetime_s, charge_bytes))
        return token

    def _adopt(self, adopt: ins.Adopt) -> Waiting[Layout]:
        def read() -> tuple[torch.Tensor, Layout, Label]:
            host = self._host
            snapshot, tensor = host.shares.take(adopt.token, self._researcher, host.now())
            return tensor, tensors.interned(snapshot.layout), self._gate.unpack(snapshot.label)

        tensor, layout, label = yield from self._on_disk(read)
        self._heap.make_room(layout.span_bytes)
        self._watch(
            adopt.result, self._heap.put(self._heap.cells, adopt.result, tensor, layout, label)
        )
        return layout
