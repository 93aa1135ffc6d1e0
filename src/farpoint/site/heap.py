"""A session's objects at a site, and the memory that they are charged."""

import torch

from farpoint import errors
from farpoint.site.labels import OPEN, Label
from farpoint.site.ledger import Ledger
from farpoint.wire import tensors
from farpoint.wire.layout import Layout
from farpoint.wire.limits import MIB
from farpoint.wire.replies import Failure

_RESERVE_BYTES = 8 * MIB
"""A session takes the site's memory in steps of this size, or less at a small site."""
_RESERVE_STEPS_MIN = 4096
_VIEWS_MAX = 8
_NOTHING = torch.empty(0)


class Cell:
    """One storage. It is ready if it has a layout, poisoned if it has a failure, else awaited.

    `tensor` has that layout, starts at the start of the storage, and spans all of it.
    """

    __slots__ = (
        "charged_bytes",
        "failure",
        "label",
        "layout",
        "size_bytes",
        "tensor",
        "ticket",
        "views",
        "writable",
    )

    def __init__(self) -> None:
        self.tensor = _NOTHING
        self.layout: Layout | None = None
        self.label: Label = OPEN
        self.failure: Failure | None = None
        self.size_bytes = self.charged_bytes = 0
        self.writable = True
        self.ticket: int | None = None
        self.views: dict[Layout, torch.Tensor] | None = None

    def view(self, layout: Layout, offset: object) -> torch.Tensor:
        if offset == 0:
            if layout is self.layout:
                return self.tensor
            if self.views and (known := self.views.get(layout)) is not None:
                return known
        if not isinstance(offset, int) or not fits(layout, offset, self.size_bytes):
            raise errors.OperationFailed("a view lies outside its storage")
        view = tensors.view(self.tensor, layout, offset if layout.elements else 0)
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
        self._asked_bytes = 0
        self._site_name = site_name
        self._ledger = ledger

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
        cell = self.blank(frame, key, layout.span_bytes)
        cell.tensor, cell.layout, cell.label = tensor, layout, label
        cell.size_bytes = cell.charged_bytes
        return cell

    def put_mapped(self, key: int, tensor: torch.Tensor, label: Label) -> Cell:
        """A dataset's field, which all sessions share: read-only, and charged to none."""
        cell = self.blank(self.cells, key)
        cell.layout = layout = tensors.layout_of(tensor)
        cell.tensor, cell.label, cell.size_bytes = tensor, label, layout.span_bytes
        cell.writable = False
        return cell

    def poison(self, cell: Cell, failure: Failure) -> None:
        self.empty(cell)
        cell.failure = failure

    def empty(self, cell: Cell) -> None:
        self.size_bytes -= cell.charged_bytes
        Cell.__init__(cell)

    def free(self, frame: Frame, key: int) -> None:
        """Freeing twice, or what was never made, does nothing."""
        cell = frame.pop(key, None)
        if cell is not None:
            self.size_bytes -= cell.charged_bytes
            cell.charged_bytes = 0
            cell.tensor, cell.layout, cell.views, cell.ticket = _NOTHING, None, None, None

    def clear(self) -> None:
        for key in list(self.cells):
            self.free(self.cells, key)
        self.size_bytes = self.other_bytes = 0
        self.give_back_room()
