"""The one way in which instructions enter a session's streams."""

import contextlib
import threading
from collections.abc import Callable, Hashable, Iterator, Sequence
from typing import Protocol

import torch

from farpoint import errors
from farpoint.client.transport.courier import Courier
from farpoint.client.transport.holding import Hold
from farpoint.client.transport.storage import Place, Storage
from farpoint.client.transport.stream import Note, Waiter
from farpoint.wire import instructions as ins
from farpoint.wire import limits, tensors
from farpoint.wire.layout import Layout
from farpoint.wire.replies import Answer

PLAIN = Note()


Sink = Callable[[Place, ins.Instruction, Note, Sequence[Storage]], None]
Issued = tuple[Place, ins.Instruction, Note, Sequence[Storage]]
"""The storages are those that the instruction names: its operands, then its results."""


class Capture(dict[Courier, Hold]):
    """Takes what one thread issues. `repeats` queues calls itself for the sessions in its table."""

    def take(self, *issued: Issued) -> None:
        """They are for one session, and must be queued all or none."""
        raise NotImplementedError

    def uploaded(self, tensor: torch.Tensor, storage: Storage) -> None:
        """The uploads that created `storage` carried this tensor's value."""

    def withholds(self, storages: Sequence[Storage]) -> bool:
        """Whether an instruction that names these is never sent, and so needs no living site."""
        return False

    def makes_way(self) -> bool:
        """Whether it has left the thread, so that a plan can have that."""
        return False


captures: dict[int, Capture] = {}
"""By the id of the thread."""


class Relay(Capture):
    """Sees every instruction, and passes it on to the capture around it, or to its stream."""

    def __init__(self, outer: Capture | None) -> None:
        self.outer = outer

    def take(self, *issued: Issued) -> None:
        _submit_to(self.outer, issued)

    def uploaded(self, tensor: torch.Tensor, storage: Storage) -> None:
        if self.outer is not None:
            self.outer.uploaded(tensor, storage)


class Watcher(Protocol):
    """Follows one call's Python for a `Witness`."""

    def mark(self, label: str | None, is_digested: bool) -> None: ...

    def admits_skip(self, scope: object, key: Hashable) -> bool:
        """Whether it knows what a call with these guards issues."""


watchers: dict[int, Watcher] = {}
"""By the id of the thread."""


def current_watcher() -> Watcher | None:
    return watchers.get(threading.get_ident()) if watchers else None


def set_capture(thread: int, capture: Capture | None) -> None:
    if capture is None:
        captures.pop(thread, None)
    else:
        captures[thread] = capture


class _Diversion(Capture):
    def __init__(self, sink: Sink) -> None:
        self._sink = sink

    def take(self, *issued: Issued) -> None:
        for each in issued:
            self._sink(*each)


@contextlib.contextmanager
def diverted(sink: Sink) -> Iterator[None]:
    """Inside, what this thread issues goes to `sink`, and to no stream and no plan."""
    thread = threading.get_ident()
    outer = captures.get(thread)
    try:
        captures[thread] = _Diversion(sink)
        yield
    finally:
        if outer is None:
            del captures[thread]
        else:
            captures[thread] = outer


def current_capture() -> Capture | None:
    return captures.get(threading.get_ident()) if captures else None


def receiving_capture() -> Capture | None:
    """The one that has what this thread issues in the end."""
    capture = current_capture()
    return capture.outer if isinstance(capture, Relay) else capture


def diversion_id() -> int | None:
    """It tells the `diverted` block that this thread is in, if any, from those around it."""
    capture = receiving_capture()
    return id(capture) if isinstance(capture, _Diversion) else None


def issue(
    place: Place, instruction: ins.Instruction, note: Note, storages: Sequence[Storage]
) -> None:
    courier, stream, _ = place
    capture = current_capture() if captures else None
    if not (stream.failure and capture is not None and capture.withholds(storages)):
        courier.reserve(stream, note)
    if capture is not None:
        capture.take((place, instruction, note, storages))
    else:
        courier.submit(((stream, instruction, note),))


def _submit(*issued: Issued) -> None:
    _submit_to(current_capture(), issued)


def _submit_to(capture: Capture | None, issued: Sequence[Issued]) -> None:
    if capture is not None:
        capture.take(*issued)
    else:
        issued[0][0].courier.submit([(each[0].stream, each[1], each[2]) for each in issued])


def request(
    place: Place,
    make: Callable[[int], ins.Request],
    storages: Sequence[Storage] = (),
    note: Note = PLAIN,
    on_answer: Callable[[Answer], None] | None = None,
) -> Waiter:
    """Issue the request that `make` builds from its number. `on_answer` runs on the loop."""
    waiter = Waiter(on_answer)
    waiting = Note(note.definitions, note.work, note.size_bytes, waiter)
    issue(place, make(place.courier.new_id()), waiting, storages)
    return waiter


def mark(place: Place, on_answer: Callable[[Answer], None] | None) -> Waiter:
    """Ask when all earlier work is complete. It needs no credit, and a loss is its answer."""
    waiter = Waiter(on_answer)
    instruction, note = ins.Mark(place.courier.new_id()), Note(work=0, waiter=waiter)
    _submit((place, instruction, note, ()))
    return waiter


def outcome(place: Place, waiter: Waiter) -> Answer:
    """Wait for the answer to a request, and raise its failure."""
    answer = place.courier.wait(waiter)
    if answer.failure:
        raise place.courier.error(answer.failure)
    return answer


def upload(place: Place, tensor: torch.Tensor) -> tuple[Storage, Layout]:
    """A new storage with the value that a CPU tensor has now."""
    if tensor.numel() and not (tensor._is_zerotensor() or tensor.data_ptr()):
        raise errors.OperationFailed(
            f"this {type(tensor).__name__} has no memory of its own: move a plain tensor"
        )
    source_layout = tensors.layout_of(tensor)
    layout = tensors.packed(source_layout)
    data = tensors.value_bytes(tensor, source_layout)
    storage = Storage(place, layout.span_bytes)
    piece_bytes = limits.UPLOAD_PIECE_BYTES
    for start in range(0, max(len(data), 1), piece_bytes):
        piece = bytes(data[start : start + piece_bytes])
        note = Note(size_bytes=len(piece) + PLAIN.size_bytes)
        issue(place, ins.Upload(storage.id, layout, piece, start), note, (storage,))
    if (capture := current_capture()) is not None:
        capture.uploaded(tensor, storage)
    return storage, layout


def transfer(source: Storage, layout: Layout, offset: int, place: Place) -> tuple[Storage, Layout]:
    """A new storage at another site, to which the source's site sends the value directly."""
    courier, origin = place.courier, source.place
    if origin.courier is not courier:
        raise errors.OperationFailed("a tensor passes between sessions only through fp.share")
    arriving = tensors.packed(layout)
    note = carrying(arriving)
    courier.reserve(origin.stream, note)
    courier.reserve(place.stream, note)
    storage = Storage(place, arriving.span_bytes)
    with courier.ticket_order:
        ticket = courier.new_id()
        send = ins.Send(source.id, offset, layout, place.stream.site, place.stream.id, ticket)
        receive = ins.Receive(storage.id, arriving, origin.stream.id, ticket)
        _submit((origin, send, note, (source,)), (place, receive, note, (storage,)))
    return storage, arriving


def carrying(layout: Layout) -> Note:
    """The note for a fetch or transfer of a value with a packed layout."""
    if layout.span_bytes > limits.VALUE_BYTES_MAX:
        raise errors.QuotaExceeded(
            f"a tensor of {layout.span_bytes} bytes passes the limit of {limits.VALUE_BYTES_MAX} "
            "for one fetch or transfer: move it in slices"
        )
    return Note(size_bytes=layout.span_bytes + PLAIN.size_bytes)
