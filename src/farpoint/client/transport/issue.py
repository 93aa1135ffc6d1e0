"""The one way in which instructions enter a session's streams."""

import contextlib
import threading
from collections.abc import Callable, Iterator, Sequence
from typing import Protocol

import torch

from farpoint import errors
from farpoint.client.transport.storage import Place, Storage
from farpoint.client.transport.stream import Note, Waiter
from farpoint.wire import instructions as ins
from farpoint.wire import limits, tensors
from farpoint.wire.layout import Layout
from farpoint.wire.replies import Answer

PLAIN = Note()


class Tracer(Protocol):
    """Told of what every thread issues, on that thread."""

    def issued(
        self, place: Place, instruction: ins.Instruction, note: Note, storages: Sequence[Storage]
    ) -> None:
        """`storages` are those that the instruction names: its operands, then its results."""

    def uploaded(self, tensor: torch.Tensor, storage: Storage) -> None:
        """The uploads that created `storage` carried this tensor's value."""

    def consulted(self, answer: object, function: Callable[..., object], *args: object) -> None:
        """Only the thread's own tracer is told of this."""


tracers: dict[int, Tracer] = {}
"""By the id of the thread that is recording a plan."""


Sink = Callable[[Place, ins.Instruction, Note, Sequence[Storage]], None]


class _Diversion:
    def __init__(self, sink: Sink) -> None:
        self.sink = sink

    def issued(self, *args: object) -> None:
        pass

    uploaded = consulted = issued


@contextlib.contextmanager
def diverted(sink: Sink) -> Iterator[None]:
    """Inside, what this thread issues goes to `sink`, and to no stream and no plan."""
    thread = threading.get_ident()
    outer = tracers.get(thread)
    try:
        tracers[thread] = _Diversion(sink)
        yield
    finally:
        if outer:
            tracers[thread] = outer
        else:
            del tracers[thread]


def _sink() -> Sink | None:
    return getattr(tracers.get(threading.get_ident()), "sink", None)


def issue(
    place: Place, instruction: ins.Instruction, note: Note, storages: Sequence[Storage]
) -> None:
    if tracers and (sink := _sink()):
        return sink(place, instruction, note, storages)
    courier, stream, _ = place
    courier.reserve(stream, note)
    courier.submit(((stream, instruction, note),))
    if tracers:
        _tell_tracer(place, instruction, note, storages)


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
    if sink := _sink():
        sink(place, instruction, note, ())
        return waiter
    place.courier.submit(((place.stream, instruction, note),))
    _tell_tracer(place, instruction, note, ())
    return waiter


def _tell_tracer(
    place: Place, instruction: ins.Instruction, note: Note, storages: Sequence[Storage]
) -> None:
    for tracer in list(tracers.values()):
        tracer.issued(place, instruction, note, storages)


def outcome(place: Place, waiter: Waiter) -> Answer:
    """Wait for the answer to a request, and raise its failure."""
    answer = place.courier.wait(waiter)
    if answer.failure:
        raise place.courier.error(answer.failure)
    return answer


def upload(place: Place, tensor: torch.Tensor) -> tuple[Storage, Layout]:
    """A new storage with the value that a CPU tensor has now."""
    source_layout = tensors.layout_of(tensor)
    layout = tensors.packed(source_layout)
    data = tensors.value_bytes(tensor, source_layout)
    storage = Storage(place, layout.span_bytes)
    piece_bytes = limits.PLAN_UPLOAD_BYTES_MAX if tracers else limits.UPLOAD_PIECE_BYTES
    for start in range(0, max(len(data), 1), piece_bytes):
        piece = bytes(data[start : start + piece_bytes])
        note = Note(size_bytes=len(piece) + PLAIN.size_bytes)
        issue(place, ins.Upload(storage.id, layout, piece, start), note, (storage,))
    for tracer in list(tracers.values()):
        tracer.uploaded(tensor, storage)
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
        if sink := _sink():
            sink(origin, send, note, (source,))
            sink(place, receive, note, (storage,))
            return storage, arriving
        courier.submit(((origin.stream, send, note), (place.stream, receive, note)))
    _tell_tracer(origin, send, note, (source,))
    _tell_tracer(place, receive, note, (storage,))
    return storage, arriving


def carrying(layout: Layout) -> Note:
    """The note for a fetch or transfer of a value with a packed layout."""
    if layout.span_bytes > limits.VALUE_BYTES_MAX:
        raise errors.QuotaExceeded(
            f"a tensor of {layout.span_bytes} bytes passes the limit of {limits.VALUE_BYTES_MAX} "
            "for one fetch or transfer: move it in slices"
        )
    return Note(size_bytes=layout.span_bytes + PLAIN.size_bytes)
