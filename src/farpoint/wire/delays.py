"""How long a connection's bytes wait in the network's queues, measured one way.

The two ends' clocks differ by an unknown amount. That drops out when each delay is compared with
the shortest that the connection has shown.
"""

import math

from farpoint.wire.frames import Echo, Stamp
from farpoint.wire.limits import CLOCK_DRIFT_MAX, KIB

_ECHO_BYTES_MIN = 32 * KIB
_ECHO_S_MIN = 0.02


class DelayMeter:
    def __init__(self) -> None:
        self.received_bytes = 0
        """Since the last stamp. The connection's reader adds to it."""
        self.least_s = math.inf
        """The shortest delay, with the clocks' difference in it."""
        self._stamped_at = self._echoed_at = -math.inf
        self._unechoed_bytes = 0

    def read(self, stamp: Stamp, now: float) -> tuple[float, int]:
        """The time that the stamp spent in queues, and the bytes that came since the last."""
        delay_s = now - stamp.sent_at
        self.least_s = min(self.least_s + (now - self._stamped_at) * CLOCK_DRIFT_MAX, delay_s)
        size_bytes, self.received_bytes, self._stamped_at = self.received_bytes, 0, now
        return delay_s - self.least_s, size_bytes

    def echo(self, queue_s: float, size_bytes: int, now: float) -> Echo | None:
        """What to tell a sender that asked, if enough has come to be worth a frame."""
        self._unechoed_bytes += size_bytes
        if self._unechoed_bytes < _ECHO_BYTES_MIN or now - self._echoed_at < _ECHO_S_MIN:
            return None
        size_bytes, self._unechoed_bytes, self._echoed_at = self._unechoed_bytes, 0, now
        return Echo(queue_s, size_bytes)
