"""Streams that a parcel has failed to reach for a whole lease.

A session sends only its credit's worth at a time. If each such part waited a lease of its own, a
large transfer to a silent site would hold up the healthy sender for minutes. So until that site
answers again, later parcels for those streams wait only for a dial or two.
"""

import math
from dataclasses import dataclass, field
from typing import Generic, TypeVar

from farpoint.wire.limits import LEASE_S, MIB
from farpoint.wire.replies import Failure

T = TypeVar("T")
GRACE_S = 2.0
_KEPT_S = 2 * LEASE_S
_STREAMS_MAX = 4096
_BACKLOG_BYTES_MIN, _BACKLOG_GAP_S = 2 * MIB, 1.0
"""A parcel that follows a failed backlog this closely is the rest of it, and gets no grace."""


@dataclass
class Silence(Generic[T]):
    """One site's."""

    failure: Failure
    streams: set[str] = field(default_factory=set)
    held: list[T] = field(default_factory=list)
    """Parcels for those streams, during their grace."""
    _failed_at: float = -math.inf
    _failed_bytes: int = 0

    def add(self, streams: set[str]) -> None:
        """A client may invent streams, so earlier ones give way."""
        self.streams = streams if len(self.streams) > _STREAMS_MAX else self.streams | streams

    def note_failure(self, size_bytes: int, now: float) -> None:
        is_continued = now - self._failed_at < _BACKLOG_GAP_S
        self._failed_bytes = size_bytes + is_continued * self._failed_bytes
        self._failed_at = now

    def is_failing_a_backlog(self, now: float) -> bool:
        is_backlog = self._failed_bytes >= _BACKLOG_BYTES_MIN
        return is_backlog and now - self._failed_at < _BACKLOG_GAP_S

    def is_stale(self, now: float) -> bool:
        return now - self._failed_at > _KEPT_S
