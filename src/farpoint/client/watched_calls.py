"""One call, or one aside, as a witness follows it: instruction by instruction."""

import dataclasses
import functools
import threading
import weakref
from array import array
from collections import deque
from collections.abc import Callable, Hashable, Sequence
from typing import Any, Protocol

import xxhash
from torch import Tensor

from farpoint.client.accounts import Account, CutShort, Kept, Reading
from farpoint.client.pointer import location_of
from farpoint.client.record_function import name_and_writes
from farpoint.client.transport import issue
from farpoint.client.transport.storage import Storage
from farpoint.client.transport.stream import Note, Waiter
from farpoint.wire import frames, operations, tensors
from farpoint.wire import instructions as ins
from farpoint.wire.replies import Answer

_HARMLESS = (ins.Open, ins.OpenPrivate, ins.Catalogue, ins.Mark)
"""Requests that a dry call makes in earnest."""
_REPEATABLE = (ins.Call, ins.Measure, ins.Fetch, ins.Send, ins.Receive)


class _Witness(Protocol):
    calls: int
    is_dry: bool
    room_bytes: int
    _kept: weakref.WeakKeyDictionary[Storage, Kept]
    _watched: weakref.WeakKeyDictionary[Any, dict[Hashable, Any]]

    def _hide(self, aside: "Aside | None" = None) -> None: ...

    def _unhide(self, aside: "Aside | None" = None) -> None: ...


class _Section(issue.Relay):
    def __init__(self, call: "WatchedCall", label: str, is_digested: bool) -> None:
        super().__init__(issue.current_capture())
        self.call, self.label, self.is_digested = call, label, is_digested
        self.numbers: dict[int, int] = {}
        self.is_diverted = issue.diversion_id() is not None

    def take(self, *issued: issue.Issued) -> None:
        passed = [sent for each in issued if (sent := self.call.see(self, each))]
        if passed:
            super().take(*passed)


class WatchedCall:
    def __init__(self, witness: _Witness, past: Account | None) -> None:
        self.witness, self.past, self.is_dry = witness, past, witness.is_dry
        self.account = Account(folds_seeds=past is None or past.folds_seeds)
        self.hash = xxhash.xxh3_64()
        self._seed: int | None = None
        self.labels: list[str] = []
        self.seen: dict[int, Kept] = {}
        self.unmade: set[int] = set()
        """The results of a function of one record, which exist nowhere."""
        self.may_skip, self.checks_reads = True, False
        self.guards: tuple[dict[Hashable, Any], Hashable] | None = None
        self._unread = deque(past.readings if past else ())

    def admits_skip(self, scope: object, key: Hashable) -> bool:
        known = self.witness._watched.setdefault(scope, {})
        self.guards = known, key
        return self.may_skip and key in known

    def mark(self, label: str | None, is_digested: bool) -> None:
        self._count()
        thread, inner = threading.get_ident(), issue.current_capture()
        if isinstance(inner, _Section):
            issue.set_capture(thread, inner.outer)
        if label:
            self.labels.append(label)
            issue.set_capture(thread, _Section(self, label, is_digested))

    def see(self, section: _Section, issued: issue.Issued) -> issue.Issued | None:
        """Gives what is to be sent in its place."""
        place, item, note, storages = issued
        if isinstance(item, ins.SaveGenerator | ins.LoadGenerator):
            # The client adds these wherever the thread holds a generator's state.
            if not (self.is_dry and isinstance(item, ins.SaveGenerator)):
                return issued
            # That state may be loaded long after the dry call.
            place.courier.submit(((place.stream, item, note),))
            return None
        seed, self._seed = self._seed, item.seed if isinstance(item, ins.Seed) else None
        if self.account.folds_seeds and seed is not None and seed == self._seed:
            return None if self.is_dry else issued
        self._count()
        numbers = section.numbers
        for storage in storages:
            if storage.id not in numbers:
                numbers[storage.id] = number = len(numbers)
                if storage.id not in self.seen:
                    self.seen[storage.id] = self._met(storage, section.label, number)
        terms: Any = type(item).__name__
        if isinstance(call := item.call if isinstance(item, ins.Measure) else item, ins.Call):
            terms = note.definitions[0].signature, call.offsets, call.scalars
            if section.is_diverted:
                self.unmade.update(call.results)
            else:
                self._note_made(*call.results)
            for at in name_and_writes(note.definitions[0])[1]:
                self._note_written(self.seen[call.operands[at]])
        elif isinstance(item, ins.Upload | ins.Receive):
            terms = item.layout, getattr(item, "data", None)
            self._note_made(item.result)
        elif isinstance(item, ins.Fetch | ins.Send):
            terms = terms, item.layout, item.offset
        elif isinstance(item, ins.Seed):
            terms = item.seed
        if section.is_digested:
            self.hash.update(frames.encode(terms))
            self.hash.update(array("q", [numbers[each.id] for each in storages]))
        if not self.is_dry:
            is_read = isinstance(item, ins.Fetch | ins.Measure)
            return (place, item, self._recording(note), storages) if is_read else issued
        if isinstance(item, _HARMLESS):
            place.courier.submit(((place.stream, item, note),))
        elif note.waiter:
            self._answer(item, note.waiter)
        return None if note.waiter or isinstance(item, ins.Seed) else issued

    def _met(self, storage: Storage, label: str, number: int) -> Kept:
        known = self.witness._kept.get(storage)
        return known or Kept(storage, self.witness.calls, len(self.labels), label, number)

    def _note_made(self, *ids: int) -> None:
        for each in ids:
            self.seen[each].is_made, self.seen[each].is_hollow = True, self.is_dry

    def _note_written(self, kept: Kept) -> None:
        kept.is_written, kept.is_hollow, kept.is_of_aside = True, self.is_dry, False

    def _count(self) -> None:
        if self.past and not self.past.is_whole and self.account.events >= self.past.events:
            raise CutShort
        self.account.events += 1

    def _recording(self, note: Note) -> Note:
        witness, waiter, readings = self.witness, note.waiter, self.account.readings
        assert waiter
        at, digest = len(readings), self.hash.intdigest()
        readings.append(None)

        def keep(answer: Answer) -> None:
            witness.room_bytes -= sum(map(len, answer.data))
            if witness.room_bytes >= 0:
                readings[at] = Reading(
                    answer.failure, b"".join(answer.data), answer.layouts, digest
                )
            waiter.finish(answer)

        return dataclasses.replace(note, waiter=Waiter(keep))

    def _answer(self, request: ins.Instruction, waiter: Waiter) -> None:
        if not isinstance(request, ins.Fetch | ins.Measure):
            return waiter.finish(Answer(0))
        reading = self._unread.popleft() if self._unread else None
        if reading and isinstance(request, ins.Fetch) and not reading.failure:
            is_same = len(reading.data) == tensors.packed(request.layout).span_bytes
            reading = reading if is_same else None
        if reading and self.checks_reads and reading.digest != self.hash.intdigest():
            reading = None
        self.account.readings.append(reading)
        if reading is None:
            raise CutShort
        self.witness.room_bytes -= len(reading.data)
        waiter.finish(Answer(0, reading.failure, [memoryview(reading.data)], reading.layouts))


class Aside(WatchedCall):
    """Python between two calls. While it is dry, it may leave out all that is watched."""

    def __init__(
        self,
        witness: _Witness,
        serial: int,
        past: Account | None,
        known: Callable[[], list[Tensor]],
    ) -> None:
        """`known` gives tensors that are told apart by their places, whatever made them."""
        super().__init__(witness, past)
        self.is_dry, self.account.is_whole = past is not None, True
        self.has_record = past is not None and (past.events > 0 or not past.is_whole)
        self._serial = serial
        self._origins = weakref.WeakKeyDictionary[Storage, bytes]()
        """For each storage that its own work has made or written, a digest of that work."""
        self._places = functools.cache(
            lambda: {location_of(each)[0]: str(at) for at, each in enumerate(known())}
        )

    @property
    def differs(self) -> bool:
        """Whether what it has issued so far is neither nothing nor all that it issued before."""
        digest = self.hash.intdigest()
        return bool(self.past and self.account.events and digest != self.past.digest)

    def check_pause(self) -> None:
        past = self.past
        if self.is_dry and past and not past.is_whole and self.account.pauses >= past.pauses:
            raise CutShort

    def pass_by(self, issued: issue.Issued) -> None:
        """Work of its own, such as uploading a mask, counts once a result meets the run's."""
        _, item, note, storages = issued
        terms: Any
        if isinstance(item, ins.Call):
            terms = note.definitions[0].signature, item.offsets, item.scalars
            written = [item.operands[at] for at in name_and_writes(note.definitions[0])[1]]
            changed = {*item.results, *written}
        elif isinstance(item, ins.Upload):
            terms, changed = (item.layout, item.data), {item.result}
        else:
            return
        origins = [self._origins.get(each, b"") for each in storages]
        digest = xxhash.xxh3_64_digest(frames.encode([terms, origins]))
        self._origins.update({each: digest for each in storages if each.id in changed})

    def is_watched(self, storage: Storage) -> bool:
        kept = self.witness._kept.get(storage)
        return kept is not None and (kept.is_made or kept.is_written)

    def see(self, section: _Section, issued: issue.Issued) -> issue.Issued | None:
        _, item, note, storages = issued
        if self.is_dry and (not isinstance(item, _REPEATABLE) or _draws(item, note)):
            raise CutShort
        for storage in storages if self.account.folds_seeds else ():
            self.hash.update(self._origins.get(storage, b""))
        sent = super().see(section, issued)
        for storage in storages:
            # One that is only read is compared at the next checkpoint, if it lives that long.
            kept = self.seen[storage.id]
            if kept.is_made or kept.is_written or self.account.folds_seeds:
                self.witness._kept.setdefault(storage, kept)
        return None if self.is_dry else sent

    def _met(self, storage: Storage, label: str, number: int) -> Kept:
        if kept := self.witness._kept.get(storage):
            self.hash.update(self._places().get(storage, kept.name).encode())
        else:
            kept = Kept(storage, self.witness.calls, -self._serial, label, number)
        kept.is_of_aside |= not (kept.is_made or kept.is_written)
        return kept

    def _note_written(self, kept: Kept) -> None:
        kept.is_written, kept.is_hollow = True, self.is_dry
        self.account.writes |= not kept.name.startswith(f"{self.witness.calls}.{-self._serial}.")


class AsideSection(_Section):
    call: Aside

    def withholds(self, storages: Sequence[Storage]) -> bool:
        aside = self.call
        return aside.is_dry and aside.has_record and any(map(aside.is_watched, storages))

    def take(self, *issued: issue.Issued) -> None:
        if any(self.call.is_watched(storage) for each in issued for storage in each[3]):
            super().take(*issued)
        else:
            for each in issued:
                self.call.pass_by(each)
            issue.Relay.take(self, *issued)


def _draws(item: ins.Instruction, note: Note) -> bool:
    """Leaving it out would leave the script's generator behind."""
    is_call = isinstance(item, ins.Call)
    return is_call and operations.lookup(name_and_writes(note.definitions[0])[0]).random
