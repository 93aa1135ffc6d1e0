"""Takes a dataset back from a session whose grant has ended, and tells its researcher once."""

from farpoint.errors import AccessDenied
from farpoint.site.executor.heap import Cell, Frame, Heap
from farpoint.site.policy.gate import Gate
from farpoint.site.policy.labels import Label, Source
from farpoint.wire.replies import Failure


class Revocations:
    def __init__(self, gate: Gate, heap: Heap) -> None:
        self._gate = gate
        self._heap = heap
        self.has_watched = False
        self._opened: dict[int, Cell] = {}
        self._unannounced: dict[frozenset[Source], Label] = {}
        self._summed: dict[Source, Label] = {}
        self._datasets: set[str] = set()
        self._narrowed: dict[str, Failure] = {}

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
        self._datasets.update(source.dataset for source in label.sources)

    def tick(self) -> None:
        for key, cell in list(self._opened.items()):
            if cell.layout is None:
                del self._opened[key]
            elif denial := self._gate.revoked(cell.label):
                self._heap.poison(cell, Failure.of(type(denial), str(denial)))
        self._narrowed = {
            dataset: Failure.of(type(denial), str(denial))
            for dataset in self._datasets
            if (denial := self._gate.narrowed(dataset))
        }
        self._poison_narrowed(self._heap.cells)

    def begin_turn(self, replay_frame: Frame) -> None:
        """A tick misses the values of a replay, and the results of a kernel that is running."""
        if self._narrowed:
            self._poison_narrowed(self._heap.cells)
            self._poison_narrowed(replay_frame)
            self._narrowed = {}

    def _poison_narrowed(self, frame: Frame) -> None:
        """Under a private grant even copies must go, since failures could read them."""
        for dataset, failure in self._narrowed.items():
            for cell in frame.values():
                if cell.layout and any(item.dataset == dataset for item in cell.label.sources):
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
