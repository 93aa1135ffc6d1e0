"""The pacer against a model of a line with one queue, and links with fixed TCP windows."""

import math
import statistics

import pytest

from farpoint.site.door.pacer import PERIOD_S, Pacer
from farpoint.wire.limits import MIB
from farpoint.wire.network import Flow

ROUND_TRIP_S = 0.04
LINE_BYTES_S = 125e6


def rates_on_a_line(pacer, line_bytes_s, began=0.0):
    """Each link's rate in the last of 6 s, as a part of an equal share."""
    windows = [line_bytes_s * ROUND_TRIP_S / 15 * share for share in [2, 4, 6] * 5]
    queue_s, limit, history = 0.0, math.inf, []
    for period in range(300):
        sent = [min(window / (ROUND_TRIP_S + queue_s), limit) for window in windows]
        load = sum(sent) / line_bytes_s
        queue_s = max(queue_s + (load - 1) * PERIOD_S, 0)
        history.append([rate / max(load, 1) for rate in sent])
        flows = [Flow(int(rate * PERIOD_S), MIB, queue_s) for rate in history[-1]]
        limit = pacer.limit(flows, began + period * PERIOD_S)
    return [statistics.fmean(own) * 15 / line_bytes_s for own in zip(*history[-50:], strict=True)]


@pytest.mark.parametrize("later", [0.8, 1, 10])
def test_unequal_windows_get_equal_shares_of_the_whole_line(later):
    pacer = Pacer()
    assert min(rates_on_a_line(pacer, LINE_BYTES_S)) > 0.97
    pacer.rest()
    assert min(rates_on_a_line(pacer, later * LINE_BYTES_S, began=60)) > 0.97


@pytest.mark.parametrize("queues_s", [[0.2], [0, 0.2], [0.002, 0.005, 0.2]])
def test_a_queue_that_the_links_do_not_share_limits_none(queues_s):
    pacer, flows = Pacer(), [Flow(MIB, MIB, queue_s) for queue_s in queues_s]
    assert {pacer.limit(flows, period * PERIOD_S) for period in range(100)} == {math.inf}


@pytest.mark.parametrize("dip_s", [0.2, 0.028])
def test_other_traffic_s_queue_does_not_starve_the_links(dip_s):
    pacer, limit, rates = Pacer(), math.inf, []
    for period in range(3000):
        rates.append(min(limit, 1e7))
        queue_s = 0.2 if period % 50 else dip_s
        limit = pacer.limit([Flow(int(rates[-1] * PERIOD_S), MIB, queue_s)] * 3, period * PERIOD_S)
    assert statistics.fmean(rates[-1500:]) > 0.95e7


def test_links_that_are_stuck_keep_a_limit_that_lets_them_start_again():
    pacer = Pacer()
    rates_on_a_line(pacer, LINE_BYTES_S)
    stuck = [Flow(0, MIB, 0.2)] * 3
    assert min(pacer.limit(stuck, 6 + period * PERIOD_S) for period in range(5000)) > 100_000


@pytest.mark.parametrize(("packet_bytes", "is_held"), [(1500, True), (60_000, False)])
def test_a_few_packets_from_each_link_are_no_queue(packet_bytes, is_held):
    pacer, flows = Pacer(), [Flow(16_000, MIB, 0.06, packet_bytes)] * 15
    limits = [pacer.limit(flows, period * PERIOD_S) for period in range(50)]
    assert (limits[-1] < 16_000 / PERIOD_S) == is_held
