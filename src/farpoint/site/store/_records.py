"""The lasting ids of an import's records, and the row numbers that they have at any time."""

import bisect
import itertools
from collections.abc import Iterable, Sequence

import msgspec


class Batch(msgspec.Struct, frozen=True):
    """The ids that one import or append added."""

    token: str
    """Random, so that it tells batches apart even if a restored site gives their ids out again."""
    start: int
    stop: int
    is_named: bool
    """Whether the steward's map has its records."""


class Records(msgspec.Struct, frozen=True):
    """Ids count from 0 in the order of import, and never change. Rows are in that order too."""

    added: int = 0
    withdrawals: tuple[tuple[int, ...], ...] = ()
    """The ids that each withdrawal took, oldest first."""
    batches: tuple[Batch, ...] = ()
    """Oldest first. Records that an earlier release added are in none."""

    def with_batch(self, token: str, count: int, is_named: bool) -> "Records":
        batch = Batch(token, self.added, self.added + count, is_named)
        return Records(batch.stop, self.withdrawals, (*self.batches, batch))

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

    def ids_shared_with(self, other: "Records") -> int:
        """Ids below this are the same records in both. A restored site gives ids out again."""
        ours, theirs = ([each for each in found.batches if each.start] for found in (self, other))
        pairs = (pair for pair in itertools.zip_longest(ours, theirs) if pair[0] != pair[1])
        return min(self.added, other.added, *(each.start for each in next(pairs, ()) if each))

    def joined(self, other: "Records") -> "Records":
        """With the other's withdrawals too. Its own keep their places, since labels count them."""
        if other.withdrawals[: len(self.withdrawals)] == self.withdrawals:
            return Records(self.added, other.withdrawals, self.batches)
        return self.without(itertools.chain(*other.withdrawals))

    def without(self, ids: Iterable[int]) -> "Records":
        """After one more withdrawal, unless none of them is left."""
        new = tuple(sorted(set(ids).difference(*self.withdrawals)))
        return Records(self.added, (*self.withdrawals, new), self.batches) if new else self

    def after(self, withdrawals: int) -> "Records":
        """As if there had been only that many."""
        return Records(self.added, self.withdrawals[:withdrawals], self.batches)

    def ids_withdrawn_since(self, withdrawals: int) -> list[int]:
        return sorted(id_ for ids in self.withdrawals[withdrawals:] for id_ in ids)

    def rows_withdrawn_since(self, withdrawals: int) -> list[int]:
        """What later withdrawals took, by the row numbers from after that many."""
        return self.after(withdrawals).rows_of(self.ids_withdrawn_since(withdrawals))
