"""Takes a dataset back from a session whose grant has ended, and tells its researcher once."""

from farpoint.errors import AccessDenied
from farpoint.site import compiler
from farpoint.site.executor.heap import Cell, Frame, Heap
from farpoint.site.kernels.internals import (
    free_mkl_buffers,
    trim_tensor_memory,
    zero_all_allocations,
)
from farpoint.site.policy.gate import Gate
from farpoint.site.policy.labels import Label, Source
from farpoint.wire.replies import Failure


def _hide_freed_memory() -> None:
    """What records leave in it must not show in the result of a kernel that writes too little."""
    zero_all_allocations()
    compiler.release_scratch()
    trim_tensor_memory()


class Revocations:
    def __init__(self, gate: Gate, heap: Heap) -> None:
        self._gate = gate
        self._heap = heap
        self.has_watched = False
        self._opened: dict[int, Cell] = {}
        self._unannounced: dict[frozenset[Source], Label] = {}
        self._summed: dict[Source, Label] = {}
        self._held: set[Source] = set()
        self._gone: set[Source] = set()
        """Imports that were gone when their grant ended. Their values go as withdrawn ones."""
        self._ended: dict[Source, Failure] = {}

    def watch(self, key: int, cell: Cell) -> Cell:
        """For each cell that a dataset, a save or a token gives."""
        if cell.label.sources:
            self._opened[key], self.has_watched = cell, True
            self._unannounced[cell.label.sources] = cell.label
            self.remember(cell.label)
        return cell

    def watch_sums(self, source: Source, label: Label) -> None:
        """For each dataset that is opened for sums, which gives no cell."""
        self._summed[source] = label

    def remember(self, label: Label) -> None:
        """For each value that comes from protected data and from no other value."""
        self._held |= label.sources

    def tick(self) -> None:
        for key, cell in list(self._opened.items()):
            if cell.layout is None:
                del self._opened[key]
            elif denial := self._gate.revoked(cell.label):
                self._heap.poison(cell, Failure.of(type(denial), str(denial)))
                _hide_freed_memory()
        for source in list(self._held):
            if denial := self._gate.ended(source):
                self._held.remove(source)
                self._ended[source] = Failure.of(type(denial), str(denial))
                self._poison_ended(self._heap.cells)
                _hide_freed_memory()
            elif source not in self._gone and not self._gate.has_grant(source):
                self._gone.add(source)
                _hide_freed_memory()

    def begin_turn(self, replay_frame: Frame) -> None:
        """A tick misses the values of a replay, and the results of a kernel that is running."""
        if self._ended:
            self._poison_ended(self._heap.cells)
            self._poison_ended(replay_frame)
            self._ended.clear()
            _hide_freed_memory()
            free_mkl_buffers()

    def _poison_ended(self, frame: Frame) -> None:
        """Copies must go too, since failures could read them."""
        ended = {(each.dataset, each.version): failure for each, failure in self._ended.items()}
        for cell in frame.values():
            for source in cell.label.sources:
                if cell.layout and (failure := ended.get((source.dataset, source.version))):
                    self._heap.poison(cell, failure)

    def announce(self) -> AccessDenied | None:
        """The error for a grant that has ended since the last call, if the session needs it."""
        found = None
        for sources, label in list(self._unannounced.items()):
            if denial := self._gate.revoked(label):
                del self._unannounced[sources]
                # The pointers of a deleted dataset raise `ObjectLost` when they are used.
                needs = (sources & cell.label.sources for cell in self._heap.cells.values())
                if isinstance(denial, AccessDenied) and any(needs):
                    found = denial
        for source in [each for each in self._summed if not self._gate.has_grant(each)]:
            if isinstance(denial := self._gate.revoked(self._summed.pop(source)), AccessDenied):
                found = denial
        return found
