"""The rate against a model of a link with one queue, which always has more to carry."""

import random
import statistics

import pytest

from farpoint.site.door.link_rate import LinkRate

LINE_BYTES_S = 12.5e6
STEP_S = 0.005


class Line:
    def __init__(self):
        self.rate, self.now, self.queued_bytes = LinkRate(), 0.0, 0.0
        self.rate.is_applied = True
        self._source = random.Random(0)

    def run(self, seconds, bytes_s=LINE_BYTES_S, jitter_s=0.0):
        """The part of the line that was used, and the mean queue."""
        parts, queues_s = [], []
        for _ in range(int(seconds / STEP_S)):
            self.now += STEP_S
            # With no limit, the senders' windows bound the queue.
            self.queued_bytes += min(self.rate.bytes_s * STEP_S, 0.3 * bytes_s - self.queued_bytes)
            carried_bytes = min(self.queued_bytes, bytes_s * STEP_S)
            self.queued_bytes -= carried_bytes
            parts.append(carried_bytes / STEP_S / bytes_s)
            queues_s.append(self.queued_bytes / bytes_s)
            delay_s = queues_s[-1] + jitter_s * self._source.uniform(0.5, 1)
            self.rate.has_held_back = True
            self.rate.observe(delay_s, int(carried_bytes), self.now)
        return statistics.fmean(parts), statistics.fmean(queues_s)


@pytest.mark.parametrize("jitter_s", [0, 0.012])
@pytest.mark.parametrize("first_seems", [0.35, 0.7, 1, 1.3])
def test_the_link_is_kept_full_with_a_short_queue_whatever_it_first_seemed(first_seems, jitter_s):
    line = Line()
    line.run(3, first_seems * LINE_BYTES_S, jitter_s)
    line.run(15, jitter_s=jitter_s)
    part, queue_s = line.run(40, jitter_s=jitter_s)
    assert part > 0.93 and queue_s < 0.006


@pytest.mark.parametrize(("others_queue_s", "is_own"), [(0.0, False), (0.4, True)])
def test_a_queue_that_only_one_of_two_peers_meets_is_that_peers(others_queue_s, is_own):
    rate = LinkRate()
    for tick in range(1, 1000):
        rate.observe(0.4, 1000, tick / 100, "thin")
        if tick % 100 == 50:
            rate.observe(others_queue_s, 100_000, tick / 100, "other")
    assert rate.capacity_bytes_s
    assert rate.own_capacity_bytes_s == (rate.capacity_bytes_s if is_own else None)
