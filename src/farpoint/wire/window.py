"""How much a channel may have on its way.

It is what the link has shown that it carries in half a second, so that a renewal written next
waits little, however thin the link. After a pause it is back at its floor, which is 256 KiB on a
link that has proved fast enough for that, and otherwise what the link last carried in that time.
Acknowledgements that come in bunches overstate that, so renewals that do wait set a ceiling too.
"""

from farpoint.wire.limits import CHUNK_BYTES, FRAME_BYTES_MAX, KIB, MIB

ACKS_A_WINDOW = 4
_BYTES_MIN = 256 * KIB
WINDOW_BYTES_MAX = 32 * MIB
_THIN_BYTES = 4 * KIB
"""The least window and chunk, as after a connection that got nothing through."""
UNPROVEN_BYTES = 32 * KIB
"""A new stream's floor. TCP's own window starts smaller still."""
_STARVED_S = 1.0
"""A window that is full and twice too wide for this long lowers its floor."""
_PERIOD_S = 0.5
_FORECAST_MAX = 8
"""How far a period's start is trusted for the whole of it. A thin link may let a burst pass."""
_UNFILLED_KEPT = 0.75
"""What a window keeps after a period in which it was never full, and so did not test the link."""
_CHUNK_GROWTH_MAX = 3
_CEILING_GROWTH = 1.25
"""After a renewal that was on time. It compounds, so that a fast link soon has none."""

assert _CHUNK_GROWTH_MAX * CHUNK_BYTES + KIB < FRAME_BYTES_MAX, "a chunk fits in a frame"


class Window:
    def __init__(self, floor_bytes: int = WINDOW_BYTES_MAX) -> None:
        self._floor_bytes = min(floor_bytes, _BYTES_MIN)
        self._ceiling_bytes, self._growth = WINDOW_BYTES_MAX, 1.0
        self._resize(self._floor_bytes)
        self._starved_s = 0.0
        self.period_end = 0.0
        """The channel begins another before it writes after this time."""
        self.was_full = False
        """In this period. The channel sets it."""
        self._period_start = 0.0
        self._period_bytes = 0
        self._began_idle = True

    def is_busy(self, flying_bytes: int) -> bool:
        """Whether the next beat's acknowledgement may come too late.

        After a pause the window is at its floor, and only an acknowledgement opens it.
        """
        parts = ACKS_A_WINDOW if self.size_bytes <= self._floor_bytes else 2
        return flying_bytes * parts >= self.size_bytes

    def restart(self, now: float, *, was_fruitless: bool) -> None:
        """For a new connection."""
        if was_fruitless:
            # The link may be too thin to carry a whole chunk before renewals are late.
            self._floor_bytes = _THIN_BYTES
        self._period_bytes, self.period_end = 0, now
        self._resize(self._floor_bytes)

    def begin_period(self, now: float, *, is_idle: bool) -> None:
        periods = max((now - self._period_start) / _PERIOD_S, 1)
        carried_bytes = int(self._period_bytes / periods)
        is_starved = self.was_full and not is_idle and 2 * carried_bytes < self.size_bytes
        self._starved_s = (self._starved_s + periods * _PERIOD_S) * is_starved
        if self._starved_s >= _STARVED_S:
            self._floor_bytes = min(self._floor_bytes, max(carried_bytes, _THIN_BYTES))
        recent_bytes = carried_bytes if periods < 2 else 0
        kept_bytes = int(self.size_bytes * _UNFILLED_KEPT) if periods < 2 else 0
        self._resize(max(recent_bytes, 0 if self.was_full else kept_bytes, self._floor_bytes))
        self._period_start, self.period_end, self._period_bytes = now, now + _PERIOD_S, 0
        self._began_idle, self.was_full = is_idle, False

    def carried(self, size_bytes: int, now: float) -> None:
        """This much more has been acknowledged."""
        self._period_bytes += size_bytes
        expected_bytes, elapsed_s = self._period_bytes, now - self._period_start
        if self._began_idle and self._period_start < now < self.period_end:
            # All of it was also sent in this period, so the link is at least this fast.
            expected_bytes = int(expected_bytes * min(_PERIOD_S / elapsed_s, _FORECAST_MAX))
        if (spare_bytes := self._floor_bytes) < _BYTES_MIN:
            expected_bytes = int(expected_bytes / max(elapsed_s / _PERIOD_S, 1))
            self._floor_bytes = min(max(self._floor_bytes, expected_bytes), _BYTES_MIN)
            spare_bytes = _THIN_BYTES
        self._resize(max(self.size_bytes, spare_bytes + expected_bytes))

    def renewal_waited(self, wait_s: float, flying_bytes: int) -> None:
        """For at least that long, as a beat shows."""
        if wait_s > 1.5 * _PERIOD_S and flying_bytes > _THIN_BYTES:
            fitting_bytes = max(int(flying_bytes * _PERIOD_S / wait_s), _THIN_BYTES)
            self._ceiling_bytes, self._growth = min(self._ceiling_bytes, fitting_bytes), 1.0
            self._resize(self.size_bytes)
        elif wait_s > _PERIOD_S / 2:
            self._growth = 1.0
        elif self._ceiling_bytes < WINDOW_BYTES_MAX:
            self._growth *= _CEILING_GROWTH
            self._ceiling_bytes = min(int(self._ceiling_bytes * self._growth), WINDOW_BYTES_MAX)

    def _resize(self, size_bytes: int) -> None:
        self.size_bytes = min(size_bytes, self._ceiling_bytes)
        # Each chunk costs a fixed time at both ends, so a fast link gets longer ones.
        long_bytes = min(self.size_bytes // ACKS_A_WINDOW, _CHUNK_GROWTH_MAX * CHUNK_BYTES)
        if (floor_bytes := min(self._floor_bytes, self._ceiling_bytes)) < _BYTES_MIN:
            self.chunk_bytes = max(floor_bytes // ACKS_A_WINDOW, min(_THIN_BYTES, CHUNK_BYTES))
        else:
            self.chunk_bytes = max(long_bytes, CHUNK_BYTES)
