"""Poisons a session's values once the steward has withdrawn or deleted records that they hold."""

import contextlib
import functools
import math
from collections.abc import Callable, Iterable, Mapping

from farpoint.errors import ObjectLost
from farpoint.site.executor.heap import Cell, Heap
from farpoint.site.executor.host import Host
from farpoint.site.policy.grants import STALE_SECONDS_MAX
from farpoint.site.policy.labels import Label, holds_any
from farpoint.site.policy.withdrawals import Withdrawals, lost
from farpoint.site.store.reader import Stored
from farpoint.wire.replies import Failure

LOST = Failure.of(ObjectLost, str(lost("this value")))


class WithdrawnValues:
    def __init__(self, host: Host, heap: Heap) -> None:
        self._host, self._heap = host, heap
        self._seen: dict[str, tuple[str | None, int] | None] = {}
        """For each import that values come from: its version and withdrawals at the last sweep."""
        self._saved: dict[object, tuple[Label, Callable[[], None]]] = {}
        """The fields that hold records, of saves whose files are open, with what erases each."""
        self._is_due, self._swept = False, 0
        self._looked_at = -math.inf

    def watch(self, label: Label) -> None:
        """For each value that a dataset, a save or a token gives. It may be out of date already."""
        if label.sources and not self._seen:
            self._host.note_swept(0)
        for source in label.sources:
            opened = source.version, source.withdrawals
            if self._seen.setdefault(source.dataset, opened) != opened:
                self._is_due = True

    def watch_save(self, stored: Stored, labels: Mapping[str, Label]) -> dict[str, Label]:
        """It gives the fields that a withdrawal could take while it leaves the others."""
        found = {
            field: label
            for field, label in labels.items()
            if stored.owner and any(holds_any(label, each.dataset, None) for each in label.sources)
        }
        for field, label in found.items():
            reader, key = stored.readers[field], object()
            self._saved[key] = label, reader.eraser()
            reader.when_closed(functools.partial(self._saved.pop, key, None))
        return found

    def look(self, others: Iterable[Cell], *, is_running: bool = False) -> None:
        """It sweeps only between kernels. `others` are cells that have no id."""
        if not self._seen:
            return
        if (now := self._host.now()) - self._looked_at < STALE_SECONDS_MAX and not self._is_due:
            return
        self._looked_at, store = now, self._host.store
        generation = self._host.catalogue.generation
        entries = {dataset: store.entry(dataset) for dataset in self._seen}
        found = {
            dataset: (entry.version, len(entry.records.withdrawals)) if entry else None
            for dataset, entry in entries.items()
        }
        if self._is_due or found != self._seen:
            if is_running:
                self._is_due = True
                return
            withdrawals = Withdrawals(store)
            for cell in (*self._heap.cells.values(), *others):
                if cell.layout and withdrawals.takes(cell.label):
                    self._heap.poison(cell, LOST)
            for key, (label, erase) in self._saved.copy().items():
                if withdrawals.takes(label):
                    # The file goes with its last pointer in any case.
                    with contextlib.suppress(OSError):
                        erase()
                    self._saved.pop(key, None)
            self._seen, self._is_due = found, False
        self._swept = generation

    def report(self) -> None:
        """Call it once the files of the values that were swept have been let go too."""
        if self._seen:
            self._host.note_swept(self._swept)
