"""A dataset whose records a researcher can sum over, and cannot point at."""

import threading
from collections.abc import Callable, Sequence
from typing import Any

import numpy as np
import torch
from torch import Tensor

from farpoint import errors
from farpoint.client import generators
from farpoint.client.pointer import point_at
from farpoint.client.record_function import Function, record
from farpoint.client.transport import issue
from farpoint.client.transport.storage import Place, Storage
from farpoint.client.transport.stream import Note
from farpoint.wire import instructions as ins
from farpoint.wire import passes
from farpoint.wire.layout import Layout
from farpoint.wire.replies import Budget, DatasetInfo
from farpoint.wire.tensors import DTYPES, interned


class PrivateDataset:
    """What `site.private(name)` gives. It keeps the rows that the dataset had then."""

    def __init__(self, place: Place, name: str, revision: str | None) -> None:
        self.name = name
        self._place = place
        self._handle = handle = Storage(place, 0)
        (self._info,) = self._ask(
            lambda number: ins.OpenPrivate(number, name, handle.id, revision), handle
        )
        self._layouts = {
            field: interned(Layout.contiguous(layout.dtype, layout.shape[1:]))
            for field, layout in self._info.fields.items()
        }
        self._count = next(iter(self._info.fields.values())).shape[0]
        self._pass = passes.Pass(self._count)
        self._spent_since = 0.0
        """What this has spent since the site last gave the budget."""
        self._lock = threading.Lock()

    def __repr__(self) -> str:
        return f"PrivateDataset({self.name!r}, {self._count} records at {self._place.stream.site})"

    def __len__(self) -> int:
        return self._count

    def __getitem__(self, field: object) -> Tensor:
        raise errors.AccessDenied(
            f"`site.private({self.name!r})` gives no pointer to records: use its `sum`"
        )

    @property
    def fields(self) -> dict[str, Tensor]:
        """One record's shapes and types, as tensors on the meta device."""
        return {
            field: torch.empty(layout.shape, dtype=DTYPES[layout.dtype], device="meta")
            for field, layout in self._layouts.items()
        }

    def budget(self) -> Budget | None:
        """The budget after every sum issued so far, or None under an aggregates grant."""
        for info in self._ask(ins.Catalogue):
            if info.name == self.name and info.owner is None:
                self._info, self._spent_since = info, 0.0
                return info.budget
        raise errors.AccessDenied(
            f"your grant on {self.name!r} at {self._place.stream.site} has ended. Ask its steward"
        )

    def sum(
        self,
        function: Function,
        rows: Tensor | Sequence[int],
        *,
        clip: float | None = None,
        noise: float,
    ) -> Any:
        """The sum of `function(record)` over the rows, as pointers nested like its results.

        Each record's results are together scaled down to a norm of at most `clip`, and Gaussian
        noise with a deviation of `noise * clip` is added to each element of the sum. The
        function's Python runs once, on a made-up record with no batch axis.
        """
        clip, noise = None if clip is None else float(clip), float(noise)
        numbers = _row_numbers(rows, self._count)
        passes.check_terms(numbers, self._count, clip, noise)
        place = self._place
        recording = record(function, self._layouts, place)
        if recording.is_random:
            generators.before_drawing(place.stream)
        result = Storage(place, recording.vector.span_bytes)
        captured, calls = [item.id for item in recording.captured], recording.calls

        def request(number: int) -> ins.Sum:
            body = (recording.fields, captured, recording.copied, calls, recording.output)
            terms = (numbers.tobytes(), clip, noise)
            return ins.Sum(number, self._handle.id, *body, *terms, result.id)

        size_bytes = numbers.nbytes + issue.PLAIN.size_bytes * len(calls)
        note = Note(recording.definitions, len(calls), size_bytes)
        with self._lock:
            waiter = issue.request(
                place, request, [self._handle, *recording.captured, result], note
            )
            # Waiting only then lets an error come at the call, at no cost to other sums.
            if self._may_be_refused(numbers, noise):
                issue.outcome(place, waiter)
                self.budget()
            if noise:
                self._pass.add(numbers, noise)
        return recording.unpack(point_at(result, recording.vector))

    def _may_be_refused(self, rows: passes.Rows, noise: float) -> bool:
        budget = self._info.budget
        if budget is None:
            return len(rows) < (self._info.min_records or 0)
        if not noise:
            return True
        self._spent_since += self._pass.cost(rows, noise)
        return self._spent_since > budget.remaining

    def _ask(self, make: Callable[[int], ins.Request], *storages: Storage) -> list[DatasetInfo]:
        return issue.outcome(self._place, issue.request(self._place, make, storages)).datasets


def _row_numbers(rows: Tensor | Sequence[int], count: int) -> passes.Rows:
    """Negative rows count from the end, as in indexing."""
    if isinstance(rows, range) and len(rows) > passes.ROWS_MAX:
        raise ValueError(f"a sum takes {passes.ROWS_MAX} rows at most, not {len(rows)}")
    numbers = np.asarray(rows.cpu() if isinstance(rows, Tensor) else rows)
    if numbers.ndim != 1 or (numbers.size and numbers.dtype.kind not in "iu"):
        raise TypeError("the rows must be a list, a range or a one-dimensional tensor of integers")
    if numbers.dtype.kind == "u":
        return np.minimum(numbers.astype(np.uint64), count).astype("<i8")
    numbers = numbers.astype("<i8")
    return np.where(numbers < 0, numbers + count, numbers)
