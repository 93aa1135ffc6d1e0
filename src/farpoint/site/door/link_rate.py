"""Finds the rate that keeps one direction of a site's link full, with almost no queue.

Nobody configures the link's speed. It is what the link carries while a long queue stands before
it. The rate then stays a little under that, rises while there is no queue, and falls when a short
one appears. A short queue may be jitter, so it can lower the rate only a little, and that least
rate creeps up until a long queue confirms it.

A delay does not say whose queue it is. It is the other end's if this link has lately carried far
more without one, and other traffic's if sending less does not shorten it.

Delays are callers' word. A rate that rests on one caller's word holds back only that caller. If the
link is really full, the others soon meet its queue too.
"""

import math
import statistics
from collections import Counter

from farpoint.wire.limits import KIB

_PERIOD_S = 0.1
"""Longer than a round trip, so that each change shows before the next."""
_QUEUED_READINGS_MIN, _QUEUED_PERIOD_S_MAX = 3, 1.0
"""On a link so thin that readings are rare, a period with a long queue waits for more."""
_SHORT_QUEUE_S, _LONG_QUEUE_S = 0.003, 0.02
_SHORT_QUEUE_BYTES = 12 * KIB
"""A turn and a half, which on a thin link takes longer than that."""
_UNDELAYED_PART = 0.3
"""A queue counts if all but this part of the bytes met it."""
_DRAIN_S, _DRAIN_GAIN_MIN = 0.5, 0.5
_GAIN_MIN = 0.94
_FALL = 0.6
"""What a short queue leaves of the rate above its least."""
_RISE, _RISE_GROWTH, _RISE_MAX = 0.005, 1.4, 0.25
_PROBE_PERIODS, _PROBE_REST_PERIODS = 100, 100
_CONFIRMING_GAIN_MAX, _PROBE_GAIN_MAX = 1.25, 4.0
_SAMPLES_MAX, _DOUBTED_SAMPLES = 16, 2
_MEDIAN_PART_MIN = 0.96
"""Of the mean. Under a long delay bytes come in bursts, and most periods carry far less."""
_CHANGE_MIN = 2.0
"""Rates that differ by this factor are not those of one link."""
_UNLIMITED_MARGIN = 1.4
"""A capacity that no limit rests on is forgotten sooner. Busy cores look like a full link."""
_BYTES_S_MIN = 64 * KIB
_BURST_BYTES = 256 * KIB
"""A thin link may let this much pass at once."""
_LOAD_S, _PROOF_S = 1.0, 30.0
_UNNEEDED_S = 10.0
"""A rate that has held nobody back for this long is lifted."""
_STUBBORN_PERIODS, _SHORTER = 30, 0.8
_STUBBORN_CUT = 0.01
"""For each period in which the queue is no shorter, in case the capacity was put too high."""
_STANDING_DOWN_S = 20.0
"""For this long after a queue that would not drain, TCP competes with the other traffic."""
_WITNESS_BYTES_MIN = 4 * KIB
_AGREED_S, _AGREED_GAIN_MIN = 1.0, 0.8

_Reading = tuple[float, int, str]
"""A time in queues, the bytes that it holds for, and who says so."""


class _LongQueue:
    """One spell in which the link is full."""

    def __init__(self) -> None:
        self.stubborn_periods = 0
        """Since it last became shorter."""
        self.cut = 0.0
        self._bytes_s: list[float] = []
        self._longest_s = 0.0
        self._was_always_busy = False

    @property
    def samples(self) -> list[float]:
        """What the link carried. It may have idled in the first period, and in the last."""
        return self._bytes_s[1 : None if self._was_always_busy else -1]

    def add(self, queue_s: float, bytes_s: float, elapsed_s: float, is_limited: bool) -> None:
        self._was_always_busy = queue_s >= elapsed_s
        # Later ones may measure the limit, if the queue is other traffic's.
        if len(self._bytes_s) < _SAMPLES_MAX:
            self._bytes_s.append(bytes_s)
        if queue_s >= _SHORTER * self._longest_s:
            self.stubborn_periods += is_limited
            self.cut += is_limited * _STUBBORN_CUT
            self._longest_s = max(self._longest_s, queue_s)
        else:
            self.stubborn_periods, self._longest_s = 0, queue_s


class _Probe:
    """Raises the least rate, faster and faster, in case the capacity was put too low."""

    def __init__(self) -> None:
        self._periods = 0
        """In which the rate held somebody back. It is negative during a rest."""

    @property
    def gain(self) -> float:
        return min(_GAIN_MIN + (max(self._periods, 0) / _PROBE_PERIODS) ** 2, _PROBE_GAIN_MAX)

    def advance(self) -> None:
        self._periods += 1

    def meet_long_queue(self) -> None:
        if self._periods > 0:
            is_confirmed = 1 <= self.gain < _CONFIRMING_GAIN_MAX
            self._periods = -_PROBE_REST_PERIODS * is_confirmed


class _Experience:
    """The bytes of each party that have lately met a long queue, and those that have not."""

    def __init__(self) -> None:
        self._delayed: dict[str, float] = {}
        self._prompt: dict[str, float] = {}

    def add(self, readings: list[_Reading], elapsed_s: float) -> None:
        kept = math.exp(-elapsed_s / _PROOF_S)
        self._delayed, self._prompt = (
            {party: size * kept for party, size in sizes.items() if size >= 1}
            for sizes in (self._delayed, self._prompt)
        )
        for queue_s, size_bytes, party in readings:
            sizes = self._delayed if queue_s >= _LONG_QUEUE_S else self._prompt
            sizes[party] = sizes.get(party, 0) + size_bytes

    def singles_out_one_party(self) -> bool:
        """Whether one often meets a queue that the others, with about as many bytes, do not."""
        party = max(self._delayed, key=self._delayed.__getitem__, default="")
        delayed, prompt = self._delayed.get(party, 0), self._prompt.get(party, 0)
        others_delayed = sum(self._delayed.values()) - delayed
        others_prompt = sum(self._prompt.values()) - prompt
        return prompt < 2 * delayed < 4 * others_prompt and 3 * others_delayed < others_prompt


class LinkRate:
    def __init__(self) -> None:
        self.bytes_s = math.inf
        self.capacity_bytes_s: float | None = None
        """None until the link has been full."""
        self.load_bytes_s = 0.0
        """What it has carried in the last second or so."""
        self.is_applied = False
        """One session alone is left to TCP."""
        self.has_held_back = False
        """In this period. The scheduler sets it."""
        self._readings: list[_Reading] = []
        self._witness = ""
        """Who had most bytes in the last long queue."""
        self._witnesses: dict[str, float] = {}
        """All who have lately had many bytes in one, and when."""
        self._agreed_bytes_s, self._agreed_at = math.inf, -math.inf
        """The most that the link has carried since two callers last met a long queue, and when."""
        self._period_start = self._needed_at = self._stands_down_until = -math.inf
        self._probe, self._experience = _Probe(), _Experience()
        self._long: _LongQueue | None = None
        self._settled_bytes_s, self._settled_samples = 0.0, 0
        """The capacity by the long queues that are over."""
        self._proven_bytes_s = 0.0
        """The most that it has lately carried with no long queue."""
        self._rise = _RISE

    @property
    def own_capacity_bytes_s(self) -> float | None:
        """The capacity, unless it seems to be that of one party's link."""
        return None if self._experience.singles_out_one_party() else self.capacity_bytes_s

    def binds(self, party: str | None) -> bool:
        """Whether the rate holds for the bytes of this researcher's client, or of this site."""
        return (
            self.bytes_s >= _AGREED_GAIN_MIN * self._agreed_bytes_s
            or self._period_start - self._agreed_at < _AGREED_S
            or party == self._witness
        )

    def observe(self, queue_s: float, size_bytes: int, now: float, party: str = "") -> None:
        """So many bytes have crossed the link, and waited this long."""
        self.advance(now)
        self._readings.append((queue_s, size_bytes, party))

    def advance(self, now: float) -> None:
        if (elapsed_s := now - self._period_start) < _PERIOD_S:
            return
        carried_bytes = sum(size_bytes for _, size_bytes, _ in self._readings)
        queue_s, bytes_s = _queue_s(self._readings, carried_bytes), carried_bytes / elapsed_s
        is_long = queue_s >= _LONG_QUEUE_S
        is_sparse = len(self._readings) < _QUEUED_READINGS_MIN and elapsed_s < _QUEUED_PERIOD_S_MAX
        if is_sparse and (is_long or self._long):
            return
        self.load_bytes_s += (bytes_s - self.load_bytes_s) * min(elapsed_s / _LOAD_S, 1)
        self._note_what_is_proven(elapsed_s)
        self._experience.add(self._readings, elapsed_s)
        self._agreed_bytes_s = max(self._agreed_bytes_s, self.load_bytes_s)
        if self.has_held_back:
            self._needed_at = now
            if not self._long:
                self._probe.advance()
        is_elsewhere = not self._long and _CHANGE_MIN * bytes_s < self._proven_bytes_s
        if is_long and not is_elsewhere and now >= self._stands_down_until:
            self._hear_witnesses(now)
            self._drain(queue_s, bytes_s, elapsed_s, now)
        else:
            self._cruise(queue_s, now)
        self._readings, self._period_start, self.has_held_back = [], now, False

    def _note_what_is_proven(self, elapsed_s: float) -> None:
        prompt_bytes = sum(size for queue_s, size, _ in self._readings if queue_s < _LONG_QUEUE_S)
        self._proven_bytes_s = max(
            self._proven_bytes_s * math.exp(-elapsed_s / _PROOF_S),
            (prompt_bytes - _BURST_BYTES) / elapsed_s,
        )

    def _hear_witnesses(self, now: float) -> None:
        delayed_bytes: Counter[str] = Counter()
        for queue_s, size_bytes, party in self._readings:
            delayed_bytes[party] += size_bytes * (queue_s >= _LONG_QUEUE_S)
        self._witnesses = {
            party: at for party, at in self._witnesses.items() if now - at < _AGREED_S
        }
        self._witness = delayed_bytes.most_common(1)[0][0]
        for party, size_bytes in delayed_bytes.items():
            if size_bytes >= _WITNESS_BYTES_MIN:
                self._witnesses[party] = now
        if len(self._witnesses) > 1:
            self._agreed_bytes_s, self._agreed_at = self.load_bytes_s, now

    def _drain(self, queue_s: float, bytes_s: float, elapsed_s: float, now: float) -> None:
        long = self._long = self._long or _LongQueue()
        long.add(queue_s, bytes_s, elapsed_s, self.is_applied and self.bytes_s < math.inf)
        self._rise = _RISE
        if long.stubborn_periods > _STUBBORN_PERIODS:
            self.bytes_s, self._stands_down_until = math.inf, now + _STANDING_DOWN_S
            self.capacity_bytes_s, self._long = self._settled_bytes_s or None, None
        elif long.samples:
            self._probe.meet_long_queue()
            self.capacity_bytes_s = self._estimate(long.samples)[0]
            gain = min(1 - queue_s / _DRAIN_S, _GAIN_MIN) - long.cut
            gain = max(gain, _DRAIN_GAIN_MIN)
            self.bytes_s, self._needed_at = gain * self.capacity_bytes_s, now
        else:
            self._fall()

    def _estimate(self, samples: list[float]) -> tuple[float, int]:
        """The capacity, and the number of samples behind it."""
        # One bunch of echoes raises the mean, and a capacity put too high keeps a queue standing.
        usual = statistics.fmean(samples)
        usual = min(max(statistics.median_low(samples), _MEDIAN_PART_MIN * usual), usual)
        mean, known = max(usual, _BYTES_S_MIN), self._settled_bytes_s
        is_alike = known / _CHANGE_MIN < mean < known * _CHANGE_MIN
        # Echoes come in bunches behind a queue of their own, so an estimate errs upwards.
        known_count = min(self._settled_samples, _SAMPLES_MAX if mean > known else _DOUBTED_SAMPLES)
        count = len(samples) + known_count * is_alike
        return known + (mean - known) * len(samples) / count, min(count, _SAMPLES_MAX)

    def _cruise(self, queue_s: float, now: float) -> None:
        if self._long and self._long.samples:
            self._settled_bytes_s, self._settled_samples = self._estimate(self._long.samples)
        self._long = None
        margin = _CHANGE_MIN if self.bytes_s < math.inf else _UNLIMITED_MARGIN
        if margin * self._settled_bytes_s < self._proven_bytes_s:
            self._settled_bytes_s = 0.0
        elif self._settled_bytes_s:
            self._settled_bytes_s = max(self._settled_bytes_s, self.load_bytes_s)
        self.capacity_bytes_s = capacity_bytes_s = self._settled_bytes_s or None
        if capacity_bytes_s is None or now - self._needed_at > _UNNEEDED_S:
            self.bytes_s = math.inf
        elif queue_s >= max(_SHORT_QUEUE_S, _SHORT_QUEUE_BYTES / capacity_bytes_s):
            self._fall()
        elif self.has_held_back:
            if self.bytes_s > capacity_bytes_s:
                self._rise = min(self._rise * _RISE_GROWTH, _RISE_MAX)
            self.bytes_s = max(self.bytes_s * (1 + self._rise), self._least_bytes_s())

    def _least_bytes_s(self) -> float:
        return self._probe.gain * (self.capacity_bytes_s or 0)

    def _fall(self) -> None:
        if self.capacity_bytes_s:
            self._rise = _RISE
            least = self._least_bytes_s()
            self.bytes_s = least + _FALL * max(self.bytes_s - least, 0)


def _queue_s(readings: list[_Reading], carried_bytes: int) -> float:
    undelayed_bytes = _UNDELAYED_PART * carried_bytes
    for queue_s, size_bytes, _ in sorted(readings):
        undelayed_bytes -= size_bytes
        if undelayed_bytes < 0:
            return queue_s
    return 0.0
