"""A session's objects at a site, and the memory that they are charged."""

import sys
from collections import deque
from collections.abc import Callable, Mapping
from typing import Any

import msgspec
import torch

from farpoint import errors
from farpoint.site.executor.failed_ids import FailedIds
from farpoint.site.memory.reservations import Reservation, RoomQueue
from farpoint.site.policy.labels import OPEN, Label
from farpoint.site.store.reader import Reader
from farpoint.wire import plan_costs, tensors
from farpoint.wire.layout import Layout
from farpoint.wire.replies import Failure

_VIEWS_MAX = 8
_CELLS_WITH_VIEWS_MAX = 16_384
_OBJECT_BYTES = 800
"""What Python and PyTorch keep for a tensor beside its elements, with its place in the frame."""
_MESSAGE_BYTES = 200
"""What is left of that for a failed one's message."""
_FREE_OBJECTS = 1024
"""So many count as the session's own overhead, and are charged only their elements."""
NOTHING = torch.empty(0)


class Cell(msgspec.Struct, eq=False, gc=False):
    """One storage. It is ready if it has a layout, poisoned if it has a failure, else awaited.

    `tensor` has that layout, starts at the start of the storage, and spans all of it. Once a cell
    is ready, only the heap may change it. A cell in the heap's `on_disk` is ready with no tensor.
    """

    tensor: torch.Tensor = NOTHING
    layout: Layout | None = None
    label: Label = OPEN
    size_bytes: int = 0
    charged_bytes: int = 0
    failure: Failure | None = None
    writable: bool = True
    ticket: int | None = None
    views: dict[Layout, torch.Tensor] | None = None
    is_held: bool = False
    """Something in the heap's `prepared` may rely on its id naming it."""
    is_bound: bool = False
    """Something there may also rely on its tensor, its layout and its label."""

    def view(self, layout: Layout, offset: object) -> torch.Tensor:
        own = self.layout
        if offset == 0:
            if layout is own:
                return self.tensor
            if self.views and (known := self.views.get(layout)) is not None:
                return known
        if type(offset) is not int or not fits(layout, offset, self.size_bytes):
            raise errors.OperationFailed("a view lies outside its storage")
        start = offset if layout.elements else 0
        if own and own.dtype == layout.dtype and not (own.is_signed or layout.is_signed):
            view = self.tensor.as_strided(layout.shape, layout.stride, start // layout.item_bytes)
        else:
            view = tensors.view(self.tensor, layout, start)
        if offset == 0:
            if self.views is None or len(self.views) >= _VIEWS_MAX:
                self.views = {}
                _cells_with_views.append(self)
                if len(_cells_with_views) > _CELLS_WITH_VIEWS_MAX:
                    _cells_with_views.popleft().views = None
            self.views[layout] = view
        return view


_cells_with_views: deque[Cell] = deque()
"""Cached views are charged to no session, so the process keeps only the latest."""


def fits(layout: Layout, offset: int, size_bytes: int) -> bool:
    span_bytes = layout.span_bytes
    is_aligned = offset >= 0 and offset % layout.item_bytes == 0
    return is_aligned and (span_bytes == 0 or offset + span_bytes <= size_bytes)


Frame = dict[int, Cell]
"""Cells by id, or in a replay by slot."""


class Heap:
    """Every change to a cell's charge goes through here, so the books cannot drift."""

    def __init__(self, site_name: str, queue: RoomQueue, quota_bytes: int) -> None:
        self.cells: Frame = {}
        self.size_bytes = 0
        self.other_bytes = 0
        """Charged, but not objects: plans' instructions, and what is being read from disk."""
        self._plan_bytes = self._plan_allowance_bytes = 0
        self.shared_bytes = 0
        """Unexpired shares. They may outlive the session, so the site's ledger has them apart."""
        self.quota_bytes = quota_bytes
        self.reservation = Reservation(queue, self.used_bytes)
        self.before_growth: Callable[[int], None] = lambda _: None
        """Told what will be left of the quota."""
        self.prepared: dict[object, Any] = {}
        """What replays have looked up. It is emptied whenever any of it could be out of date."""
        self.on_disk: dict[Cell, Reader] = {}
        """Datasets' fields that are not in the cache. `OpenedDatasets` supplies their bytes."""
        self.relabellings = 0
        """How often a bound cell has got another label."""
        self.asked_bytes = 0
        """By the last call of `make_room`. A running kernel may be using it."""
        self.failed_ids = FailedIds(site_name)
        self._site_name = site_name
        self._site_limit_bytes = queue.ledger.limit_bytes

    @property
    def overhead_bytes(self) -> int:
        return _OBJECT_BYTES * max(len(self.cells) - _FREE_OBJECTS, 0)

    @property
    def footprint_bytes(self) -> int:
        """About how much of the process's memory the session has used lately."""
        return max(self.reservation.recent_high_bytes, self.used_bytes())

    @property
    def held_bytes(self) -> int:
        """What the objects are charged."""
        return self.size_bytes + self.overhead_bytes

    @property
    def quota_left_bytes(self) -> int:
        return self._allowed_bytes - self.used_bytes()

    @property
    def _allowed_bytes(self) -> int:
        return self.quota_bytes + self._plan_allowance_bytes - self.shared_bytes

    def charge_plan(self, size_bytes: int) -> None:
        """A negative size is for one that is freed."""
        self.other_bytes += size_bytes
        self._plan_bytes += size_bytes
        allowance_bytes = plan_costs.allowance_bytes(self.quota_bytes)
        self._plan_allowance_bytes = min(self._plan_bytes, allowance_bytes)

    def used_bytes(self) -> int:
        return self.size_bytes + self.other_bytes + self.overhead_bytes

    def has_room(self, size_bytes: int) -> bool:
        """Whether that much is reserved already."""
        return self.used_bytes() + size_bytes <= self.reservation.size_bytes

    def make_room(self, size_bytes: int, *, is_optional: bool = False) -> None:
        """Raises `QuotaExceeded` or `NoRoomYet` unless the session may allocate this much more.

        `is_optional` is for a caller that can do with less, and so should not wait long.
        """
        self.asked_bytes, reservation = size_bytes, self.reservation
        used_bytes = self.size_bytes + self.other_bytes
        if (charged_count := len(self.cells) - _FREE_OBJECTS) > 0:
            used_bytes += _OBJECT_BYTES * charged_count
        # First, since early arrivals and plans that are gone can leave more than that reserved.
        if used_bytes + size_bytes > (allowed_bytes := self._allowed_bytes):
            raise self.over_quota(f"{size_bytes} more bytes")
        if reservation.floor_bytes < used_bytes <= reservation.high_bytes - size_bytes:
            return
        self.before_growth(allowed_bytes - used_bytes - size_bytes)
        if not reservation.ask(size_bytes, allowed_bytes, is_optional=is_optional):
            raise errors.QuotaExceeded(
                f"{size_bytes} more bytes would pass the quota of {self._site_limit_bytes} that "
                f"all sessions at {self._site_name} share, and no room is coming free: drop "
                "pointers, or try again later"
            )

    def over_quota(self, what: str) -> errors.QuotaExceeded:
        return errors.QuotaExceeded(
            f"{what} would pass the session's quota of {self.quota_bytes} at {self._site_name}: "
            "drop pointers, or use smaller tensors"
        )

    def blank(self, frame: Frame, key: int, charged_bytes: int = 0) -> Cell:
        """The cell for a result, emptied of any earlier value and charged this much."""
        cell = frame.get(key)
        if cell is None:
            cell = frame[key] = Cell()
        else:
            self.empty(cell)
        cell.charged_bytes = charged_bytes
        self.size_bytes += charged_bytes
        return cell

    def put(
        self, frame: Frame, key: int, tensor: torch.Tensor, layout: Layout, label: Label
    ) -> Cell:
        size_bytes = layout.span_bytes
        if key not in frame:
            cell = frame[key] = Cell(tensor, layout, label, size_bytes, size_bytes)
            self.size_bytes += size_bytes
            return cell
        cell = self.blank(frame, key, size_bytes)
        cell.tensor, cell.layout, cell.label, cell.size_bytes = tensor, layout, label, size_bytes
        return cell

    def relabel(self, cell: Cell, label: Label) -> None:
        if cell.label is not label:
            cell.label = label
            self.relabellings += cell.is_bound

    def move(self, cell: Cell, tensor: torch.Tensor) -> None:
        """Gives a ready cell another tensor with the same value."""
        if cell.is_bound:
            self.prepared.clear()
        cell.tensor, cell.views = tensor, None

    def put_field(self, key: int, reader: Reader, label: Label) -> Cell:
        """A dataset's field, which all sessions share: read-only, and charged to none."""
        return self.read_through(self.blank(self.cells, key), reader, label)

    def read_through(self, cell: Cell, reader: Reader, label: Label) -> Cell:
        """Makes a blank cell a read-only one on disk."""
        cell.layout = layout = tensors.interned(reader.layout)
        cell.label, cell.size_bytes, cell.writable = label, layout.span_bytes, False
        if layout.elements:
            self.on_disk[cell] = reader
        else:
            cell.tensor = tensors.allocate(layout)
        return cell

    def move_from_disk(self, cached: Mapping[Any, torch.Tensor]) -> None:
        for cell, reader in list(self.on_disk.items()):
            if reader in cached:
                del self.on_disk[cell]
                if cell.layout:
                    self.move(cell, cached[reader])

    def poison(self, cell: Cell, failure: Failure) -> None:
        """The label stays, since a kernel that is reading the cell may yet fail and quote it."""
        label = cell.label
        self.empty(cell)
        cell.failure, cell.label = failure, label

    def put_failure(self, frame: Frame, key: int, failure: Failure) -> None:
        """A long message may be this cell's alone, so the cell pays for it."""
        extra_bytes = len(failure.message) - _MESSAGE_BYTES if self.overhead_bytes else 0
        self.blank(frame, key, max(extra_bytes, 0)).failure = failure

    def shed_failed(self) -> None:
        """Keep only the ids of failed results that pass the quota. Call it between instructions.

        Nothing else is made past the quota, so they are the newest cells.
        """
        excess_bytes, failed = min(-self.quota_left_bytes, self.overhead_bytes), {}
        for key, cell in reversed(self.cells.items()):
            if excess_bytes <= 0 or not cell.failure:
                break
            failed[key] = cell.failure
            excess_bytes -= _OBJECT_BYTES + cell.charged_bytes
        for key in sorted(failed):
            self.failed_ids.add(key, failed[key])
        self.free(self.cells, *failed)

    def new_cell(self, key: int) -> Cell:
        cell = self.cells[key] = Cell(failure=self.failed_ids.get(key))
        return cell

    def empty(self, cell: Cell) -> None:
        if cell.is_bound:
            self.prepared.clear()
        if not cell.writable:
            self.on_disk.pop(cell, None)
        self.size_bytes -= cell.charged_bytes
        cell.tensor, cell.label, cell.writable, cell.is_bound = NOTHING, OPEN, True, False
        cell.layout = cell.failure = cell.ticket = cell.views = None
        cell.size_bytes = cell.charged_bytes = 0

    def free(self, frame: Frame, *keys: int) -> None:
        """Freeing twice, or what was never made, does nothing."""
        for key in keys:
            cell = frame.pop(key, None)
            if cell is not None:
                if cell.is_held:
                    self.prepared.clear()
                self.size_bytes -= cell.charged_bytes
                cell.charged_bytes = 0
                cell.tensor, cell.layout = NOTHING, None
                if cell.views or cell.ticket is not None:
                    cell.views = cell.ticket = None

    def compact(self) -> None:
        """A dict keeps its largest table, and that would outlast the dropped objects."""
        if sys.getsizeof(self.cells) > _OBJECT_BYTES * max(len(self.cells), _FREE_OBJECTS):
            living = list(self.cells.items())
            self.cells.clear()
            self.cells.update(living)

    def clear(self) -> None:
        self.free(self.cells, *self.cells)
        self.prepared.clear()
        self.on_disk.clear()
        self.size_bytes = self.other_bytes = self._plan_bytes = self._plan_allowance_bytes = 0
        self.reservation.close()
