"""Finds an import's records through the manifests that have lost to another.

Stores that were apart carry out a withdrawal each in its own way. One may have moved a record's
neighbours to a new segment and erased their block, while the other could not read that block, and
still points to it. If the second wins, the first one's segment has the only copy of those records.
"""

from collections.abc import Callable, Sequence
from dataclasses import dataclass

from farpoint.errors import ObjectLost
from farpoint.site.store._erasure import PathsOf, is_sound, spans_of, split
from farpoint.site.store._manifest import Extent, Manifest
from farpoint.site.store._records import Records


@dataclass(frozen=True)
class Rivals:
    winner: Manifest
    records: Records
    """Those that the winner is to be left with."""
    losers: Sequence[Manifest]
    read: Callable[[Extent], bytes]
    paths_of: PathsOf

    def borrow(self, field: str, position: int, piece: Extent) -> bytes | None:
        """Raises rather than give up on a file that is about to go, and may yet be readable."""
        size_bytes, unread = piece.end - piece.start, []
        for loser in self.losers:
            if not self._has_same_ids(loser, piece.run.segment):
                continue
            _, found = split(self._in_line(loser, field), [(position, position + size_bytes)])
            if sum(each.end - each.start for each in found) == size_bytes:
                try:
                    return b"".join(map(self.read, found))
                except ObjectLost:
                    unread += found
        for each in unread:
            if each.run.segment not in self.winner.segments:
                self._require_damaged(each)
        return None

    def _has_same_ids(self, loser: Manifest, segment: str) -> bool:
        """A restored site gives ids out again, and an earlier release's appends have no batch."""
        if segment in (loser.description.version, *loser.segments):
            return True
        pairs = list(zip(self.records.batches, loser.description.records.batches, strict=False))
        return bool(pairs) and pairs[0][0].start == 0 and all(a == b for a, b in pairs)

    def _in_line(self, loser: Manifest, field: str) -> list[Extent]:
        """Its bytes of the records that are left, unless it lacks some before its end."""
        theirs, gone = loser.description.records, set(self.records.withdrawn)
        if not gone.issuperset(each for each in theirs.withdrawn if each < self.records.added):
            return []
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
