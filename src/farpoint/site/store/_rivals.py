"""Finds an import's records through the manifests that have lost to another.

Stores that were apart carry out a withdrawal each in its own way. One may have moved a record's
neighbours to a new segment and erased their block, while the other could not read that block, and
still points to it. If the second wins, the first one's segment has the only copy of those records.
And if a store has lost the segment to which it moved them, one that was away has the only copy.
"""

from collections.abc import Callable, Sequence
from dataclasses import dataclass
from pathlib import Path

from farpoint.errors import ObjectLost
from farpoint.site.store._blocks import Run
from farpoint.site.store._erasure import PathsOf, is_sound, spans_of, split
from farpoint.site.store._manifest import Extent, Manifest
from farpoint.site.store._records import Records


@dataclass(frozen=True)
class Rivals:
    winner: Manifest
    records: Records
    """Those that the winner is to be left with."""
    losers: Sequence[Manifest]
    unread: Sequence[Path]
    """Manifests that may be losers too."""
    read: Callable[[Extent], bytes]
    paths_of: PathsOf

    def lost_runs(self) -> list[Run]:
        """Those of the winner's that cannot be read, and whose records a loser may have elsewhere.

        Records move in runs of one block.
        """
        lost = []
        for each in self.winner.all_extents() if self.losers or self.unread else ():
            is_new = any(each.run.segment not in loser.segments for loser in self.losers)
            if (is_new or self.unread) and each.run.blocks == 1:
                try:
                    self.read(each)
                except ObjectLost:
                    lost.append(each.run)
        return lost

    def borrow(self, field: str, position: int, piece: Extent) -> bytes | None:
        """Raises rather than give up on a file that is about to go, and may yet be readable."""
        size_bytes, unread = piece.end - piece.start, []
        for loser in self.losers:
            _, found = split(self._in_line(loser, field), [(position, position + size_bytes)])
            is_all = sum(each.end - each.start for each in found) == size_bytes
            if is_all and self._has_same_ids(loser, piece, found):
                try:
                    return b"".join(map(self.read, found))
                except ObjectLost:
                    unread += found
        for each in unread:
            if each.run.segment not in self.winner.segments:
                self._require_damaged(each)
        for path in self.unread:
            raise ObjectLost(
                f"some records of {self.winner.description.name!r} are lost, unless the store "
                f"{path.parents[3].name!r} has them, whose file {path.name} cannot be read. The "
                "steward must finish copying it or mend its disk, or remove it to give them up"
            )
        return None

    def _has_same_ids(self, loser: Manifest, piece: Extent, found: Sequence[Extent]) -> bool:
        """A restored site gives ids out again, and an earlier release's appends have no batch."""
        first = loser.description.version
        return (
            piece.run.segment in (first, *loser.segments)
            or all(each.run.segment == first for each in found)
            or all(
                each.batches and each.batches[0].start == 0
                for each in (self.records, loser.description.records)
            )
        )

    def _in_line(self, loser: Manifest, field: str) -> list[Extent]:
        """Its bytes of the records that are left, unless it lacks some before its end."""
        theirs, gone = loser.description.records, set(self.records.withdrawn)
        shared = min(self.records.ids_shared_with(theirs), self.winner.ids_beyond_doubt(loser))
        if not gone.issuperset(each for each in theirs.withdrawn if each < shared):
            return []
        gone.update(range(shared, theirs.added))
        rows = theirs.rows_of(sorted(gone.difference(theirs.withdrawn)))
        record_bytes = loser.description.fields[field].span_bytes // theirs.count
        return split(loser.extents[field], spans_of(rows, record_bytes))[0]

    def _require_damaged(self, extent: Extent) -> None:
        for path in self.paths_of(extent.run.segment):
            if path.exists() and is_sound(path, extent) is not False:
                raise ObjectLost(
                    f"the only copy of some records of {self.winner.description.name!r} is in a "
                    f"store's file {path.name}, which is short or failed to read. The steward "
                    "must finish copying it or mend its disk, or remove it to give them up"
                )
