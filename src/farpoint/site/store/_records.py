"""The lasting ids of an import's records, and the row numbers that they have at any time."""

import bisect
from collections.abc import Iterable, Sequence

import msgspec


class Records(msgspec.Struct, frozen=True):
    """Ids count from 0 in the order of import, and are never reused. Rows are in that order too."""

    added: int = 0
    withdrawals: tuple[tuple[int, ...], ...] = ()
    """The ids that each withdrawal took, oldest first."""

    @property
    def withdrawn(self) -> list[int]:
        return sorted(id_ for ids in self.withdrawals for id_ in ids if id_ < self.added)

    @property
    def count(self) -> int:
        return self.added - len(self.withdrawn)

    def ranges(self) -> list[tuple[int, int]]:
        """The start and stop of each stretch of ids that remain."""
        gone = self.withdrawn
        pairs = zip([0, *(id_ + 1 for id_ in gone)], [*gone, self.added], strict=True)
        return [(start, stop) for start, stop in pairs if start < stop]

    def ids_of(self, rows: Iterable[int]) -> list[int]:
        rows_before = [id_ - earlier for earlier, id_ in enumerate(self.withdrawn)]
        return [row + bisect.bisect_right(rows_before, row) for row in rows]

    def rows_of(self, ids: Sequence[int]) -> list[int]:
        """For ids that remain."""
        gone = self.withdrawn
        return [id_ - bisect.bisect_left(gone, id_) for id_ in ids if id_ < self.added]

    def rows_withdrawn_since(self, withdrawals: int) -> list[int]:
        """What later withdrawals took, by the row numbers from after that many."""
        later = sorted(id_ for ids in self.withdrawals[withdrawals:] for id_ in ids)
        return Records(self.added, self.withdrawals[:withdrawals]).rows_of(later)
