"""Watches what a function's Python issues, and can run that Python again with nothing computed.

Python reaches a site only through instructions, and learns only what it reads. So a digest of the
one and a record of the other stand for any state that it keeps. A dry call sends nothing, and its
reads are answered from the record. What it makes or writes is hollow until it is filled.

Only the sections that the function marks are watched, since a mean's route changes from run to run.
A plan may skip a call only after one with the same guards has been watched, and counts as that one.

An aside, such as a report, may also do work of its own. Only what it does with the tensors that
calls have made or written is watched, and only that is dry when it is run again.
"""

import contextlib
import threading
import weakref
from collections.abc import Callable, Hashable, Iterator, Mapping, Sequence
from typing import Any, TypeAlias, TypeVar

from torch import Tensor

from farpoint import errors
from farpoint.client.accounts import Account, CutShort, Kept, bytes_in
from farpoint.client.devices import place_of
from farpoint.client.plans import Plan
from farpoint.client.pointer import Pointer, location_of, point_at
from farpoint.client.record_function import Function, record
from farpoint.client.site_streams import nowhere
from farpoint.client.transport import issue
from farpoint.client.transport.courier import dry_threads
from farpoint.client.transport.storage import Place, Storage, empty_caches
from farpoint.client.watched_calls import Aside, AsideSection, WatchedCall
from farpoint.wire import tensors
from farpoint.wire.layout import Layout
from farpoint.wire.replies import Failure

T = TypeVar("T")

_KEYS_MAX = 1024
_FOREIGN_MAX = 5000
"""An interval ends after this many instructions in a row that are none of its business."""


class Interval:
    """Watches an aside that has no block, as between two fits, on the thread that begins it.

    It slows that thread, so it ends early if the thread turns to other work, such as a plan. What
    comes after that is not on record, and raises if it is dry.
    """

    def __init__(self, aside: Aside, refusal: str) -> None:
        """`refusal` is the error if a dry aside does what it cannot repeat."""
        self.end_any()
        self._section: AsideSection | None = AsideSection(aside, "aside", True)
        self._foreign, self._refusal = 0, refusal
        aside.checks_reads = True
        if issue.current_capture() is not None or (aside.is_dry and not aside.has_record):
            return
        # A live one must not keep the run's tensors alive.
        tap = _Tap(lambda: self) if aside.is_dry else _Tap(weakref.ref(self))
        issue.set_capture(threading.get_ident(), tap)
        aside.witness._unhide(aside)

    @staticmethod
    def end_any() -> None:
        """That of this thread."""
        if (capture := issue.current_capture()) is not None:
            capture.makes_way()

    def end(self) -> None:
        if (section := self._section) is not None:
            self._section, aside = None, section.call
            aside.account.digest = aside.hash.intdigest()
            aside.witness._hide(aside)

    def see(self, section: AsideSection, issued: Sequence[issue.Issued]) -> None:
        events = section.call.account.events
        try:
            section.take(*issued)
        except CutShort:
            self.end()
            raise errors.SetupError(self._refusal) from None
        self._foreign = 0 if section.call.account.events > events else self._foreign + 1
        if self._foreign > _FOREIGN_MAX:
            self.end()


class _Tap(issue.Relay):
    """An interval's capture. It removes itself once that has ended."""

    def __init__(self, interval: Callable[[], Interval | None]) -> None:
        super().__init__(None)
        self._interval = interval

    @property
    def section(self) -> AsideSection | None:
        return interval._section if (interval := self._interval()) else None

    def withholds(self, storages: Sequence[Storage]) -> bool:
        return (section := self.section) is not None and section.withholds(storages)

    def take(self, *issued: issue.Issued) -> None:
        if (interval := self._interval()) and (section := interval._section) is not None:
            return interval.see(section, issued)
        self.makes_way()
        super().take(*issued)

    def makes_way(self) -> bool:
        if interval := self._interval():
            interval.end()
        if issue.current_capture() is self:
            issue.set_capture(threading.get_ident(), None)
        return True


class Witness:
    """The Trainer's view of the researcher's Python. One thread uses it at a time."""

    Account: TypeAlias = Account
    Aside: TypeAlias = Aside
    CutShort: TypeAlias = CutShort
    Interval: TypeAlias = Interval
    Kept: TypeAlias = Kept

    def __init__(self, room_bytes: int, absence: str) -> None:
        """`absence` is the error for any use of a hollow tensor."""
        self.room_bytes = room_bytes
        """For the values that calls read."""
        self.calls = 0
        self.account = Account()
        """That of the last call, even if it raised."""
        self.labels: list[str] = []
        """Those of the last call's sections."""
        self.is_dry = False
        self._absence = Failure.of(errors.SetupError, absence)
        self._kept: weakref.WeakKeyDictionary[Storage, Kept] = weakref.WeakKeyDictionary()
        self._watched: weakref.WeakKeyDictionary[Any, dict[Hashable, Any]]
        self._watched = weakref.WeakKeyDictionary()
        self._hidden: list[Kept] = []
        self._nowheres: dict[Place, Place] = {}

    def call(
        self, function: Callable[..., T], *args: Any, past: Account | None, may_skip: bool = False
    ) -> T:
        """`past` is for a dry call. `may_skip` says that a plan's guards cover its digest."""
        thread, outer, call = (
            threading.get_ident(),
            issue.current_capture(),
            WatchedCall(self, past),
        )
        call.may_skip = may_skip and (past is None or past.is_whole)
        self.calls += 1
        try:
            issue.watchers[thread] = call
            if isinstance(function, Plan):
                # A plan takes no part inside another capture. It sees for itself that this is dry.
                issue.set_capture(thread, None)
            result = function(*args)
            call.account.is_whole = True
            return result
        finally:
            issue.watchers.pop(thread, None)
            issue.set_capture(thread, outer)
            self._close(call)

    @contextlib.contextmanager
    def dry(self) -> Iterator[None]:
        """Inside, this thread sends nothing. Outside, whatever is hollow raises when it is used."""
        if self.is_dry:
            yield
            return
        thread, outer = threading.get_ident(), issue.current_capture()
        try:
            self.is_dry = True
            dry_threads.add(thread)
            issue.set_capture(thread, _Void())
            self._unhide()
            yield
        finally:
            issue.set_capture(thread, outer)
            dry_threads.discard(thread)
            self.is_dry = False
            self._hide()

    @contextlib.contextmanager
    def watching(self, aside: Aside) -> Iterator[None]:
        thread, outer = threading.get_ident(), issue.current_capture()
        try:
            issue.set_capture(thread, AsideSection(aside, "aside", True))
            self._unhide(aside)
            yield
        finally:
            issue.set_capture(thread, outer)
            aside.account.digest = aside.hash.intdigest()
            self._hide(aside)

    @staticmethod
    @contextlib.contextmanager
    def pausing() -> Iterator[None]:
        """Inside, the aside that this thread is in, if any, is not watched."""
        thread, capture = threading.get_ident(), issue.current_capture()
        section = capture.section if isinstance(capture, _Tap) else capture
        if not isinstance(section, AsideSection):
            if isinstance(capture, _Tap):
                capture.makes_way()
            yield
            return
        aside = section.call
        aside.check_pause()
        try:
            issue.set_capture(thread, section.outer)
            aside.witness._hide(aside)
            yield
            aside.account.pauses += 1
        finally:
            issue.set_capture(thread, capture)
            if section is capture or getattr(capture, "section", None) is section:
                aside.witness._unhide(aside)

    def hollow_out(self, tensor: Tensor) -> None:
        """In a dry block: its value is that of an earlier moment."""
        storage = location_of(tensor)[0]
        self._kept.setdefault(storage, Kept(storage, 0, 0, "", 0)).is_hollow = True

    def kept(self, besides: list[Tensor]) -> list[Kept]:
        """In the order of their first use."""
        known = {location_of(each)[0] for each in besides}
        return [kept for storage, kept in list(self._kept.items()) if storage not in known]

    def kept_of(self, tensor: Tensor) -> Kept | None:
        return self._kept.get(location_of(tensor)[0])

    @staticmethod
    def bytes_of(tensor: Tensor) -> Tensor:
        """All those of its storage."""
        return bytes_in(location_of(tensor)[0])

    @staticmethod
    def is_at_a_site(tensor: Tensor) -> bool:
        return isinstance(tensor, Pointer)

    def replace(self, tensor: Tensor, value: Tensor) -> bool:
        """Give a tensor and all its views the storage of `value`, which must not be used again.

        Unlike `copy_`, that mends a failed or hollow one. False if their storages differ in form.
        """
        (old, *form), (new, *other) = location_of(tensor), location_of(value)
        if (old.size_bytes, form) != (new.size_bytes, other):
            return False
        old.id, new.id, old._life, new._life = new.id, old.id, new._life, old._life
        old.place, new.place = new.place, old.place
        if kept := self._kept.get(old):
            kept._home, kept.is_hollow = old.place, self.is_dry
        # Plans remember ids.
        empty_caches()
        return True

    @staticmethod
    def is_missing(tensor: Tensor) -> bool:
        return location_of(tensor)[0].place.stream.failure is not None

    @staticmethod
    def sum_dry(function: Function, fields: Mapping[str, Tensor]) -> Any:
        """What `PrivateDataset.sum` does in Python, for a dataset with these fields."""
        place = place_of(next(iter(fields.values())).device)
        layouts = {
            name: tensors.interned(Layout.contiguous(location_of(each)[1].dtype, each.shape[1:]))
            for name, each in fields.items()
        }
        recording = record(function, layouts, place)
        vector = recording.vector
        return recording.unpack(point_at(Storage(place, vector.span_bytes), vector))

    def _close(self, call: WatchedCall) -> None:
        account, labels = call.account, call.labels
        account.digest = call.hash.intdigest()
        if call.guards:
            known, key = call.guards
            if not account.events and call.may_skip and key in known:
                (account.digest, account.events), labels = known[key]
            elif account.is_whole and len(known) < _KEYS_MAX:
                known[key] = (account.digest, account.events), labels
        self.account, self.labels = account, labels
        for object_id, kept in call.seen.items():
            if (storage := kept._storage()) and object_id not in call.unmade:
                self._kept.setdefault(storage, kept)

    def _unhide(self, aside: Aside | None = None) -> None:
        if aside and not (aside.is_dry and aside.has_record):
            return
        for kept in self._hidden:
            if kept.is_hollow and (storage := kept._storage()):
                storage.place = kept._home

    def _hide(self, aside: Aside | None = None) -> None:
        if aside and not aside.has_record:
            return
        self._hidden = [each for each in list(self._kept.values()) if each.is_hollow]
        for kept in self._hidden:
            if storage := kept._storage():
                home = kept._home
                if home not in self._nowheres:
                    self._nowheres[home] = nowhere(
                        home.courier, home.stream.site, home.device, self._absence
                    )
                storage.place = self._nowheres[home]


def section(label: str | None, is_digested: bool = True) -> None:
    """Begin a section of a watched call, or with None end it. A plan may still skip that call."""
    if watcher := issue.current_watcher():
        watcher.mark(label, is_digested)


class _Void(issue.Capture):
    def take(self, *issued: issue.Issued) -> None:
        if any(note.waiter for _, _, note, _ in issued):
            raise CutShort
