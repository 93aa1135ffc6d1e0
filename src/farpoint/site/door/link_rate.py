"""Finds the rate that keeps one direction of a site's link full, with almost no queue.

Nobody configures the link's speed. It is what the link carries while a long queue stands before
it. The rate then stays a little under that, rises while there is no queue, and falls when a short
one appears. A short queue may be jitter, so it can lower the rate only a little.
"""

import math

from farpoint.wire.limits import KIB

PERIOD_S = 0.1
"""Longer than a round trip, so that each change shows before the next."""
_SHORT_QUEUE_S = 0.003
_LONG_QUEUE_S = 0.02
_UNDELAYED_PART = 0.3
"""A queue counts if all but this part of the bytes met it. Less is a sender's own bottleneck."""
_LONG_PERIODS_MIN = 3
"""So that the link was full for one whole period at least."""
_DRAIN_S = 0.5
_DRAIN_GAIN_MIN = 0.5
_GAIN_MIN = 0.92
_FALL = 0.6
"""What a short queue leaves of the rate above its least."""
_SAMPLES_MAX = 16
_CHANGE_MIN = 2.0
"""A sample that differs by this factor shows that the link has changed."""
_RISE, _RISE_GROWTH, _RISE_MAX = 0.005, 1.4, 0.25
_BYTES_S_MIN = 64 * KIB
_LOAD_S = 1.0
_UNNEEDED_S = 10.0
"""A rate that has held nobody back for this long is lifted."""
_STUBBORN_S = 4.0
"""A long queue that outlasts this much draining is other traffic's, which would take all."""
_STANDING_DOWN_S = 20.0


class LinkRate:
    def __init__(self) -> None:
        self.bytes_s = math.inf
        self.capacity_bytes_s: float | None = None
        """None until the link has been full."""
        self.load_bytes_s = 0.0
        """What it has carried in the last second or so."""
        self.has_held_back = False
        """In this period. The scheduler sets it."""
        self._readings: list[tuple[float, int]] = []
        self._period_start = self._needed_at = self._stands_down_until = -math.inf
        self._long_bytes_s: list[float] = []
        """What it carried in each period of the present long queue."""
        self._long_since = 0.0
        self._samples = 0
        self._rise = _RISE

    def observe(self, queue_s: float, size_bytes: int, now: float) -> None:
        """So many bytes have crossed the link, and waited this long."""
        self.advance(now)
        self._readings.append((queue_s, size_bytes))

    def advance(self, now: float) -> None:
        if (elapsed_s := now - self._period_start) < PERIOD_S:
            return
        readings, self._readings, self._period_start = self._readings, [], now
        carried_bytes = sum(size_bytes for _, size_bytes in readings)
        bytes_s = carried_bytes / elapsed_s
        self.load_bytes_s += (bytes_s - self.load_bytes_s) * min(elapsed_s / _LOAD_S, 1)
        if self.capacity_bytes_s:
            self.capacity_bytes_s = max(self.capacity_bytes_s, self.load_bytes_s)
        queue_s = _queue_s(readings, carried_bytes)
        if self.has_held_back:
            self._needed_at = now
        if queue_s >= _LONG_QUEUE_S and now >= self._stands_down_until:
            self._drain(queue_s, bytes_s, now)
        else:
            self._cruise(queue_s, now)
        self.has_held_back = False

    def _drain(self, queue_s: float, bytes_s: float, now: float) -> None:
        if not self._long_bytes_s:
            self._long_since = now
        self._long_bytes_s.append(bytes_s)
        self._rise = _RISE
        if now - self._long_since > _STUBBORN_S:
            self.bytes_s, self._stands_down_until = math.inf, now + _STANDING_DOWN_S
        elif len(self._long_bytes_s) >= _LONG_PERIODS_MIN:
            # The link may have idled in the first period, and in the last.
            self._measure_capacity(self._long_bytes_s[-2])
            assert self.capacity_bytes_s
            gain = max(min(1 - queue_s / _DRAIN_S, _GAIN_MIN), _DRAIN_GAIN_MIN)
            self.bytes_s, self._needed_at = gain * self.capacity_bytes_s, now
        else:
            self._fall()

    def _measure_capacity(self, bytes_s: float) -> None:
        """A mean of the recent full periods, since each alone is off by a tenth."""
        known = self.capacity_bytes_s or max(bytes_s, _BYTES_S_MIN)
        is_alike = 1 / _CHANGE_MIN < bytes_s / known < _CHANGE_MIN
        self._samples = min(self._samples + 1, _SAMPLES_MAX) if is_alike else 1
        self.capacity_bytes_s = max(known + (bytes_s - known) / self._samples, _BYTES_S_MIN)

    def _cruise(self, queue_s: float, now: float) -> None:
        self._long_bytes_s.clear()
        if self.capacity_bytes_s is None or now - self._needed_at > _UNNEEDED_S:
            self.bytes_s = math.inf
        elif queue_s >= _SHORT_QUEUE_S:
            self._fall()
        elif self.has_held_back:
            if self.bytes_s > self.capacity_bytes_s:
                self._rise = min(self._rise * _RISE_GROWTH, _RISE_MAX)
            self.bytes_s = max(self.bytes_s * (1 + self._rise), _GAIN_MIN * self.capacity_bytes_s)

    def _fall(self) -> None:
        if self.capacity_bytes_s:
            self._rise = _RISE
            least = _GAIN_MIN * self.capacity_bytes_s
            self.bytes_s = least + _FALL * max(self.bytes_s - least, 0)


def _queue_s(readings: list[tuple[float, int]], carried_bytes: int) -> float:
    undelayed_bytes = _UNDELAYED_PART * carried_bytes
    for queue_s, size_bytes in sorted(readings):
        undelayed_bytes -= size_bytes
        if undelayed_bytes < 0:
            return queue_s
    return 0.0
