"""Parcels that arrive before their session does.

A researcher's parcels may take one session's quota, and only what the site's ledger has left.
They give way when sessions want that room, since a parcel's own session may never come. None
outlasts the lease of the session that sent it by more than a moment.
"""

from collections import Counter
from dataclasses import dataclass, field

from farpoint import errors
from farpoint.config import SiteConfig
from farpoint.site.door.envelopes import Recall, refused
from farpoint.site.memory.ledger import Ledger
from farpoint.wire import frames
from farpoint.wire.limits import CREDIT_BYTES, LEASE_S, MESSAGE_OVERHEAD_BYTES, TICK_S

_SLACK_S = 4 * TICK_S
"""A client gives up on opening a stream after one lease, which began before it asked to send."""
_NOTES_BYTES_MAX = CREDIT_BYTES // 2
"""A researcher's room for parcels with no data: far more than credit lets a client ask for."""
_ALL_NOTES_BYTES_MAX = 3 * _NOTES_BYTES_MAX

_Key = tuple[str, str]
"""The researcher and the stream."""


@dataclass(slots=True)
class _Lot:
    """What waits for one stream."""

    last_deadline: float
    """However long its senders' leases run."""
    deadline: float = 0.0
    parcels: list[bytes] = field(default_factory=list)


class Parking:
    def __init__(self, config: SiteConfig, ledger: Ledger) -> None:
        """The ledger is only read, since a write to its mapping can wait for the disk."""
        self.size_bytes = self._all_notes_bytes = 0
        self._config = config
        self._ledger = ledger
        self._researcher_bytes: Counter[str] = Counter()
        self._notes_bytes: Counter[str] = Counter()
        self._lots: dict[_Key, _Lot] = {}

    def park(
        self, parcel: frames.Parcel, encoded: memoryview, now: float, expires_at: float
    ) -> None:
        """`expires_at` is the end of its sender's lease."""
        researcher = parcel.researcher
        own_room_bytes = self._config.session_memory_bytes - self._researcher_bytes[researcher]
        is_refused = parcel.data and len(parcel.data) > min(own_room_bytes, self._site_room_bytes())
        if is_refused or not parcel.data:
            if self._notes_bytes[researcher] > _NOTES_BYTES_MAX:
                return
            if self._all_notes_bytes > _ALL_NOTES_BYTES_MAX:
                raise errors.QuotaExceeded("too many parcels wait for their sessions")
        # A copy, so that it keeps no larger buffer alive than it is charged for.
        kept = self._refused(parcel) if is_refused else bytes(encoded)
        lot = self._lots.setdefault((researcher, parcel.stream), _Lot(now + LEASE_S + _SLACK_S))
        lot.deadline = max(lot.deadline, min(lot.last_deadline, expires_at + _SLACK_S))
        lot.parcels.append(kept)
        self._charge(kept, 1)

    def take(self, researcher: str, stream: str) -> list[bytes]:
        if (lot := self._lots.pop((researcher, stream), None)) is None:
            return []
        for encoded in lot.parcels:
            self._charge(encoded, -1)
        return lot.parcels

    def recall(self, recall: Recall) -> None:
        if lot := self._lots.get(key := (recall.researcher, recall.stream)):
            lot.parcels = [
                encoded
                for encoded in self.take(*key)
                if frames.decode_parcel(encoded).source != recall.source
            ]
            for encoded in lot.parcels:
                self._lots[key] = lot
                self._charge(encoded, 1)

    def tick(self, now: float) -> list[str]:
        """Gives the streams that came too late. They would wait for their parcels for ever."""
        late = [key for key, lot in self._lots.items() if lot.deadline <= now]
        for key in late:
            self.take(*key)
        for lot in self._lots.values():
            if self._site_room_bytes() >= 0 or self.size_bytes == self._all_notes_bytes:
                break
            for index, encoded in enumerate(lot.parcels):
                if (parcel := frames.decode_parcel(encoded)).data:
                    lot.parcels[index] = self._refused(parcel)
                    self._charge(encoded, -1)
                    self._charge(lot.parcels[index], 1)
        return [stream for _, stream in late]

    def _site_room_bytes(self) -> int:
        return self._config.memory_bytes - self._ledger.kept_bytes - self.size_bytes

    def _refused(self, parcel: frames.Parcel) -> bytes:
        message = (
            "tensors sent ahead of their session would pass a memory quota at "
            f"{self._config.name}: use that site once before sending it this much"
        )
        return refused(parcel, message)

    def _charge(self, encoded: bytes, sign: int) -> None:
        parcel = frames.decode_parcel(encoded)
        size_bytes = sign * (len(encoded) + MESSAGE_OVERHEAD_BYTES)
        self.size_bytes += size_bytes
        _add(self._researcher_bytes, parcel.researcher, size_bytes)
        if not parcel.data:
            self._all_notes_bytes += size_bytes
            _add(self._notes_bytes, parcel.researcher, size_bytes)


def _add(books: Counter[str], researcher: str, size_bytes: int) -> None:
    books[researcher] += size_bytes
    if not books[researcher]:
        del books[researcher]
