"""Parcels that arrive before their session does."""

from collections import deque

from msgspec.structs import replace

from farpoint import errors
from farpoint.wire import frames
from farpoint.wire.limits import LEASE_S, MESSAGE_BYTES_MAX, TICK_S
from farpoint.wire.replies import Failure

_WAIT_S = LEASE_S + 4 * TICK_S
"""A client gives up on opening a stream after one lease, so no parcel is wanted later."""
_PARCELS_MAX = 1_000_000
_PARCEL_OVERHEAD_BYTES = 256

_Key = tuple[str, str]
"""The researcher and the stream."""


class Parking:
    def __init__(self, site_name: str) -> None:
        self.size_bytes = 0
        self._site_name = site_name
        self._parcels: dict[_Key, list[bytes | memoryview]] = {}
        self._deadlines: deque[tuple[float, _Key]] = deque()

    def park(self, parcel: frames.Parcel, encoded: bytes | memoryview, now: float) -> None:
        key = (parcel.researcher, parcel.stream)
        if self.size_bytes + len(encoded) > MESSAGE_BYTES_MAX:
            if self.size_bytes > MESSAGE_BYTES_MAX + _PARCELS_MAX * _PARCEL_OVERHEAD_BYTES:
                return
            message = f"{self._site_name} has no room for tensors sent ahead of their sessions"
            failure = Failure.of(errors.QuotaExceeded, message)
            encoded = frames.encode(replace(parcel, data=None, failure=failure))
        if key not in self._parcels:
            self._deadlines.append((now + _WAIT_S, key))
        self._parcels.setdefault(key, []).append(encoded)
        self.size_bytes += len(encoded)

    def take(self, researcher: str, stream: str) -> list[bytes | memoryview]:
        parcels = self._parcels.pop((researcher, stream), [])
        self.size_bytes -= sum(map(len, parcels))
        return parcels

    def tick(self, now: float) -> None:
        while self._deadlines and self._deadlines[0][0] <= now:
            self.take(*self._deadlines.popleft()[1])
