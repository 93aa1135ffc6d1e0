"""Parcels that arrive before their session does.

A researcher's parcels may take one session's quota, and only what the site's ledger has left.
They give way when sessions want that room, since a parcel's own session may never come.
"""

from collections import Counter, deque

from msgspec.structs import replace

from farpoint import errors
from farpoint.config import SiteConfig
from farpoint.site.memory.ledger import Ledger
from farpoint.wire import frames
from farpoint.wire.limits import CREDIT_BYTES, LEASE_S, TICK_S
from farpoint.wire.replies import Failure

_WAIT_S = LEASE_S + 4 * TICK_S
"""A client gives up on opening a stream after one lease, so no parcel is wanted later."""
_REFUSALS_BYTES_MAX = CREDIT_BYTES
"""Room past the quota for failures in place of parcels: far more than credit lets a client ask."""

_Key = tuple[str, str]
"""The researcher and the stream."""


class Parking:
    def __init__(self, config: SiteConfig, ledger: Ledger) -> None:
        """The ledger is only read, since a write to its mapping can wait for the disk."""
        self.size_bytes = 0
        self._config = config
        self._ledger = ledger
        self._researcher_bytes: Counter[str] = Counter()
        self._parcels: dict[_Key, list[bytes]] = {}
        self._deadlines: deque[tuple[float, _Key]] = deque()

    def park(self, parcel: frames.Parcel, encoded: bytes | memoryview, now: float) -> None:
        config, key = self._config, (parcel.researcher, parcel.stream)
        own_room_bytes = config.session_memory_bytes - self._researcher_bytes[parcel.researcher]
        if own_room_bytes < -_REFUSALS_BYTES_MAX:
            return
        if parcel.data and len(parcel.data) > min(own_room_bytes, self._site_room_bytes()):
            encoded = self._refused(parcel)
        if key not in self._parcels:
            self._deadlines.append((now + _WAIT_S, key))
        # A copy, so that it keeps no larger buffer alive than it is charged for.
        self._parcels.setdefault(key, []).append(bytes(encoded))
        self._charge(parcel.researcher, len(encoded))

    def take(self, researcher: str, stream: str) -> list[bytes]:
        parcels = self._parcels.pop((researcher, stream), [])
        self._charge(researcher, -sum(map(len, parcels)))
        return parcels

    def tick(self, now: float) -> None:
        while self._deadlines and self._deadlines[0][0] <= now:
            self.take(*self._deadlines.popleft()[1])
        for (researcher, _), parcels in self._parcels.items():
            if self._site_room_bytes() >= 0:
                break
            for index, encoded in enumerate(parcels):
                if (parcel := frames.decode_parcel(encoded)).data:
                    parcels[index] = self._refused(parcel)
                    self._charge(researcher, len(parcels[index]) - len(encoded))

    def _site_room_bytes(self) -> int:
        return self._config.memory_bytes - self._ledger.kept_bytes - self.size_bytes

    def _refused(self, parcel: frames.Parcel) -> bytes:
        message = (
            "tensors sent ahead of their session would pass a memory quota at "
            f"{self._config.name}: use that site once before sending it this much"
        )
        failure = Failure.of(errors.QuotaExceeded, message)
        return frames.encode(replace(parcel, data=frames.NO_BYTES, failure=failure))

    def _charge(self, researcher: str, size_bytes: int) -> None:
        self.size_bytes += size_bytes
        self._researcher_bytes[researcher] += size_bytes
        if not self._researcher_bytes[researcher]:
            del self._researcher_bytes[researcher]
