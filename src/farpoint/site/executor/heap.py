"""A session's objects at a site, and the memory that they are charged."""

from typing import Any

import msgspec
import torch

from farpoint import errors
from farpoint.site.memory.ledger import Ledger
from farpoint.site.policy.labels import OPEN, Label
from farpoint.wire import tensors
from farpoint.wire.layout import Layout
from farpoint.wire.limits import MIB
from farpoint.wire.replies import Failure

_RESERVE_BYTES = 8 * MIB
"""A session takes the site's memory in steps of this size, or less at a small site."""
_RESERVE_STEPS_MIN = 4096
_VIEWS_MAX = 8
_OBJECT_BYTES = 600
"""About what Python and PyTorch keep for a tensor, beside its elements."""
NOTHING = torch.empty(0)


class Cell(msgspec.Struct, eq=False, gc=False):
    """One storage. It is ready if it has a layout, poisoned if it has a failure, else awaited.

    `tensor` has that layout, starts at the start of the storage, and spans all of it. Once a cell
    is ready, only the heap may change it.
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
            self.views[layout] = view
        return view


def fits(layout: Layout, offset: int, size_bytes: int) -> bool:
    span_bytes = layout.span_bytes
    is_aligned = offset >= 0 and offset % layout.item_bytes == 0
    return is_aligned and (span_bytes == 0 or offset + span_bytes <= size_bytes)


Frame = dict[int, Cell]
"""Cells by id, or in a replay by slot."""


class Heap:
    """Every change to a cell's charge goes through here, so the books cannot drift."""

    def __init__(self, site_name: str, ledger: Ledger, quota_bytes: int) -> None:
        self.cells: Frame = {}
        self.size_bytes = 0
        self.other_bytes = 0
        """Charged to the quota, but not objects: plans' instructions."""
        self.shared_bytes = 0
        """Unexpired shares. They may outlive the session, so the site's ledger has them apart."""
        self.quota_bytes = quota_bytes
        self.reserved_bytes = 0
        self.prepared: dict[object, Any] = {}
        """What replays have looked up. It is emptied whenever any of it could be out of date."""
        self.relabellings = 0
        """How often a bound cell has got another label."""
        self._asked_bytes = 0
        self._site_name = site_name
        self._ledger = ledger

    @property
    def footprint_bytes(self) -> int:
        """About how much of the process's memory the session may be using."""
        return self.reserved_bytes + _OBJECT_BYTES * len(self.cells)

    def has_room(self, size_bytes: int) -> bool:
        """Whether that much is reserved already."""
        return self.size_bytes + self.other_bytes + size_bytes <= self.reserved_bytes

    def make_room(self, size_bytes: int) -> None:
        """Raises unless the session may allocate this much more."""
        self._asked_bytes = size_bytes
        needed = self.size_bytes + self.other_bytes + size_bytes
        if needed <= self.reserved_bytes:
            return
        allowed = self.quota_bytes - self.shared_bytes
        if needed > allowed:
            raise errors.QuotaExceeded(
                f"{size_bytes} more bytes would pass the session's quota of {self.quota_bytes} "
                f"at {self._site_name}: drop pointers, or use smaller tensors"
            )
        step_bytes = min(_RESERVE_BYTES, self._ledger.limit_bytes // _RESERVE_STEPS_MIN)
        for wanted in (min(needed + step_bytes, allowed), needed):
            if self._ledger.change(wanted - self.reserved_bytes):
                self.reserved_bytes = wanted
                return
        raise errors.QuotaExceeded(
            f"{size_bytes} more bytes would pass the quota of {self._ledger.limit_bytes} that all "
            f"sessions at {self._site_name} share: drop pointers, or try again later"
        )

    def give_back_room(self, *, is_busy: bool = False) -> None:
        """A session that is in a kernel, or on the disk, keeps the room that it last asked for."""
        used = self.size_bytes + self.other_bytes + (self._asked_bytes if is_busy else 0)
        if used < self.reserved_bytes:
            self._ledger.change(used - self.reserved_bytes)
            self.reserved_bytes = used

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

    def put_mapped(self, key: int, tensor: torch.Tensor, label: Label) -> Cell:
        """A dataset's field, which all sessions share: read-only, and charged to none."""
        cell = self.blank(self.cells, key)
        cell.layout = layout = tensors.layout_of(tensor)
        cell.tensor, cell.label, cell.size_bytes = tensor, label, layout.span_bytes
        cell.writable = False
        return cell

    def poison(self, cell: Cell, failure: Failure) -> None:
        """The label stays, since a kernel that is reading the cell may yet fail and quote it."""
        label = cell.label
        self.empty(cell)
        cell.failure, cell.label = failure, label

    def empty(self, cell: Cell) -> None:
        if cell.is_bound:
            self.prepared.clear()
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

    def clear(self) -> None:
        self.free(self.cells, *self.cells)
        self.prepared.clear()
        self.size_bytes = self.other_bytes = 0
        self.give_back_room()
