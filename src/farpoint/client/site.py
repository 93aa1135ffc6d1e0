"""A site as one session sees it."""

import time
from collections.abc import Callable, Mapping, Sequence
from dataclasses import dataclass

import torch
from msgspec.structs import replace

from farpoint import errors
from farpoint.client import devices, generators
from farpoint.client.open_sessions import Handle
from farpoint.client.pointer import location_of, point_at
from farpoint.client.private import PrivateDataset
from farpoint.client.site_streams import REOPENED, SiteStreams
from farpoint.client.transport import issue
from farpoint.client.transport.storage import Place, Storage
from farpoint.client.transport.stream import Note
from farpoint.wire import instructions as ins
from farpoint.wire import limits
from farpoint.wire.activity import Activity
from farpoint.wire.builds import Build
from farpoint.wire.replies import Answer, DatasetInfo, Usage
from farpoint.wire.tensors import interned

_FIELD_BYTES = 2048


@dataclass(frozen=True)
class _Start:
    """When a save or delete was called, before any upload or dial that may hold it up."""

    at: float
    lead_s: float | None
    """That of the site's clock, if known. It jumps if ours stops, as a paused machine's may."""


@dataclass(frozen=True)
class SiteStatus:
    round_trip_s: float
    datasets: list[DatasetInfo]
    usage: Usage
    """What this session holds there."""
    other_sessions: Usage
    """What the researcher's other sessions held when this one first used the site."""
    build: Build
    """The site's PyTorch and processor, and the native modules that it lacks."""


class Site:
    def __init__(self, streams: SiteStreams, handle: Handle) -> None:
        self.name, self._courier = streams.name, streams.courier
        self._streams, self._handle = streams, handle
        self._last_write = ("", 0.0)
        """Its stream, and the site's clock in its answer."""

    def __repr__(self) -> str:
        return f"Site({self.name!r})"

    @property
    def device(self) -> torch.device:
        device = self._streams.device
        if self._courier.is_stopped and devices.tenant_of(device) is not self._streams:
            self._courier.check_open()
        return device

    def dataset(self, name: str, revision: str | None = None) -> dict[str, torch.Tensor]:
        """A dataset's fields as read-only pointers. Axis 0 is the records.

        A `revision` from `datasets()` gives the records of that time, whatever was appended since.
        """
        revision = None if revision is None else checked_name(revision)
        place, name = self.place(), checked_name(name)
        first_id = self._courier.new_ids(limits.FIELDS_MAX)
        storages: list[Storage] = []

        # On the loop, so that the objects get handles even if Ctrl-C ends the wait.
        def take(answer: Answer) -> None:
            for object_id, layout in enumerate(answer.layouts, first_id):
                storages.append(Storage(place, layout.span_bytes if layout else 0, object_id))

        waiter = issue.request(
            place, lambda number: ins.Open(number, name, first_id, revision), on_answer=take
        )
        answer = issue.outcome(place, waiter)
        return {
            field: point_at(storage, interned(layout))
            for field, storage, layout in zip(answer.names, storages, answer.layouts, strict=True)
            if layout
        }

    def private(self, name: str, revision: str | None = None) -> PrivateDataset:
        """A dataset for sums over its records, which is all that a private grant allows."""
        revision = None if revision is None else checked_name(revision)
        return PrivateDataset(self.place(), checked_name(name), revision)

    def datasets(self) -> dict[str, DatasetInfo]:
        """The datasets that this researcher may open, by name, with their shapes and types."""
        return {info.name: info for info in self._ask(ins.Catalogue).datasets}

    # `overwrite` replaces a save of that name, and has no gain to measure. It is off, so that a
    # slip destroys nothing. Turn it on to save under one name again and again. See
    # journal/write-order.md.
    def save(self, name: str, fields: Mapping[str, torch.Tensor], overwrite: bool = False) -> None:
        """Store tensors as a dataset of this researcher's. Returns once they are on disk."""
        name, start = checked_name(name), self._start()
        if not 0 < len(fields) <= limits.FIELDS_MAX:
            raise errors.OperationFailed(f"a dataset has 1 to {limits.FIELDS_MAX} fields")
        place, storages, described = self.place(), [], {}
        for field, tensor in fields.items():
            storage, layout, offset = location_of(tensor.detach().to(place.device))
            if storage.place is not place:
                raise self._courier.error(storage.place.stream.failure or REOPENED)
            storages.append(storage)
            described[checked_name(field)] = ins.Field(storage.id, offset, layout)
        note = Note(size_bytes=_FIELD_BYTES * len(fields))
        self._write(place, ins.Save(0, name, described, bool(overwrite)), storages, note, start)

    def delete(self, name: str) -> None:
        """Delete a dataset that this researcher saved. Open pointers to it stay valid."""
        name, start = checked_name(name), self._start()
        self._write(self.place(), ins.Delete(0, name), (), issue.PLAIN, start)

    def manual_seed(self, seed: int) -> None:
        """Seed this site's generator, as `torch.manual_seed` would seed a GPU's."""
        generators.seed(self._streams, seed)

    def status(self) -> SiteStatus:
        answer = self._ask(ins.Catalogue)
        began_s = time.perf_counter()
        self._ask(ins.Mark)
        round_trip_s = time.perf_counter() - began_s
        assert answer.usage and answer.other_sessions
        build = self._courier.builds[self.name]
        return SiteStatus(round_trip_s, answer.datasets, answer.usage, answer.other_sessions, build)

    def activity(self) -> Activity:
        """What this researcher's sessions have used here, and what they have waited for.

        The site sends it unasked, so it is up to 2 s old, and only a session's first call waits.
        """
        place = self.place()
        if place.stream.caller.activity is None:
            self._ask(ins.Mark)
        assert place.stream.caller.activity
        return place.stream.caller.activity

    def place(self) -> Place:
        """The current stream, dialled on first use."""
        return self._streams.place()

    def _start(self) -> _Start:
        place = self._streams.current_place()
        is_heard = place is not None and place.stream.caller.stamp
        lead_s = place.stream.caller.clock_lead_s if place and is_heard else None
        return _Start(self._courier.loop.now(), lead_s)

    def _write(
        self,
        place: Place,
        write: ins.Save | ins.Delete,
        storages: Sequence[Storage],
        note: Note,
        start: _Start,
    ) -> None:
        """Only a caller that is still waiting asks again, so no dead one's write can land late."""
        stream = place.stream
        if not stream.caller.stamp:
            issue.outcome(place, issue.request(place, ins.Mark))
        began_at = start.at + (stream.caller.clock_lead_s if start.lead_s is None else start.lead_s)

        def attempt(number: int) -> ins.Request:
            answered_on, answered_at = self._last_write
            stamp = max(stream.caller.stamp, answered_at if answered_on == stream.id else 0.0)
            return replace(write, request=number, stamp=stamp, began_at=began_at)

        while True:
            answer = issue.outcome(place, issue.request(place, attempt, storages, note))
            self._last_write = stream.id, answer.stamp
            if not answer.is_stale:
                return

    def _ask(self, make: Callable[[int], ins.Request]) -> Answer:
        place = self.place()
        return issue.outcome(place, issue.request(place, make))


def checked_name(name: str) -> str:
    if not isinstance(name, str):
        raise TypeError(f"a name must be a str, not {type(name).__name__}")
    if not 0 < len(name) <= limits.NAME_CHARACTERS_MAX or not name.isprintable():
        raise errors.OperationFailed(
            f"{name[:40]!r} is no name: use 1 to {limits.NAME_CHARACTERS_MAX} printable characters"
        )
    return str(name)
