"""Follows records that a neighbour's withdrawal has moved since their dataset was opened."""

import bisect
from collections.abc import Callable
from typing import NamedTuple

from farpoint.errors import AccessDenied, ObjectLost
from farpoint.site.store._manifest import Description
from farpoint.site.store.reader import FieldReader, Stored


class _Newer(NamedTuple):
    reader: FieldReader
    rows_gone: list[int]
    """By the row numbers from when the dataset was opened."""


def follow_moves(stored: Stored, reopen: Callable[[], Stored]) -> Stored:
    if stored.owner is None:
        for field, reader in stored.readers.items():
            reader.read_moved = _Follower(stored.description, field, reader, reopen).read
    return stored


class _Follower:
    def __init__(
        self, opened: Description, field: str, reader: FieldReader, reopen: Callable[[], Stored]
    ) -> None:
        self._opened, self._field, self._reopen = opened, field, reopen
        self._extents = reader.extents
        self._record_bytes = reader.layout.span_bytes // opened.records.count
        self._newer: _Newer | None = None

    def read(self, start: int, into: memoryview) -> bool:
        """Says whether the bytes were found elsewhere."""
        self._newer = newer = self._newer or self._look_up()
        if newer is None:
            return False
        first, last = start // self._record_bytes, (start + len(into) - 1) // self._record_bytes
        rows_before = bisect.bisect_left(newer.rows_gone, first)
        if bisect.bisect_right(newer.rows_gone, last) > rows_before:
            return False
        newer.reader.read(start - rows_before * self._record_bytes, into)
        return True

    def _look_up(self) -> _Newer | None:
        try:
            current = self._reopen()
        except (AccessDenied, ObjectLost):
            return None
        if current.version != self._opened.version:
            return None
        reader, withdrawals = current.readers[self._field], len(self._opened.records.withdrawals)
        if reader.extents[: len(self._extents)] == self._extents:
            return None
        return _Newer(reader, current.description.records.rows_withdrawn_since(withdrawals))
