"""Shares a site's full line equally among its paced links.

Left to TCP, some get a third of what others do, and are slow to take up what those leave. A mean
waits for the slowest. So while the line has a queue, each link is held to an equal part of what
the line has been seen to carry: less if the queue is long, and more if it is short. This only
ever lowers TCP's own rate, so it takes nothing from other traffic.
"""

import math
import statistics
from collections import deque
from collections.abc import Sequence

from farpoint.wire.limits import KIB
from farpoint.wire.network import Flow

PERIOD_S = 0.02
_BUSY_BYTES = 64 * KIB
_QUEUE_S_MIN = 0.01
"""A shorter one may be jitter, or delayed acknowledgements."""
_QUEUE_S = 0.03
"""The aim: enough to keep the line full, and less than most routers hold."""
_QUEUE_PACKETS = 5
"""From each link. It is the aim on a line so thin that they take longer."""
_CORRECTION_S = 0.1
_GAIN_MIN = 0.85
_BYTES_S_MIN = 128 * KIB
"""Linux fixes the wait after a packet as it leaves, so a tiny limit would outlast its cause."""
_RATE_S = 0.3
"""The time over which a rate is measured."""
_FORGETTING_S = 5.0
_YIELDED_MAX = 0.25
"""Giving up this much of its best rate shows that the queue is other traffic's."""
_STANDING_DOWN_S = 20.0


class Pacer:
    def __init__(self) -> None:
        self._line_bytes_s = self._best_bytes_s = 0.0
        self._carried_bytes = 0
        self._history: deque[tuple[float, int]] = deque()
        self._stands_down_until = -math.inf

    def limit(self, flows: Sequence[Flow], now: float) -> float:
        """Bytes a second for each link. Call it once a period while any has something to send."""
        busy = [flow for flow in flows if flow.backlog_bytes >= _BUSY_BYTES]
        # The median, since one peer's thin line is no reason to slow the rest.
        queue_s = statistics.median_low([flow.queue_s for flow in busy]) if len(busy) > 1 else 0
        if self._line_bytes_s:
            packets_s = sum(flow.packet_bytes for flow in busy) / self._line_bytes_s
            queue_s -= max(_QUEUE_PACKETS * packets_s - _QUEUE_S, 0)
        self._measure(sum(flow.carried_bytes for flow in flows), now, is_full=queue_s > _QUEUE_S)
        self._best_bytes_s = max(self._best_bytes_s, self._line_bytes_s)
        if self._line_bytes_s < (1 - _YIELDED_MAX) * self._best_bytes_s:
            self._stands_down_until = now + _STANDING_DOWN_S
        if now < self._stands_down_until:
            self._best_bytes_s = self._line_bytes_s
            return math.inf
        if queue_s < _QUEUE_S_MIN or not self._line_bytes_s:
            return math.inf
        gain = max(1 + (_QUEUE_S - queue_s) / _CORRECTION_S, _GAIN_MIN)
        return max(gain * self._line_bytes_s / len(busy), _BYTES_S_MIN)

    def rest(self) -> None:
        """Nothing is left to send. The line's rate is kept for the next time."""
        self._history.clear()

    def _measure(self, carried_bytes: int, now: float, *, is_full: bool) -> None:
        history = self._history
        if is_full and history:
            # Only then does a lower rate say something about the line, and not about the senders.
            self._line_bytes_s *= math.exp((history[-1][0] - now) / _FORGETTING_S)
        self._carried_bytes += carried_bytes
        history.append((now, self._carried_bytes))
        while len(history) > 1 and now - history[1][0] >= _RATE_S:
            history.popleft()
        then, earlier_bytes = history[0]
        if now - then >= _RATE_S:
            bytes_s = (self._carried_bytes - earlier_bytes) / (now - then)
            self._line_bytes_s = max(self._line_bytes_s, bytes_s)
