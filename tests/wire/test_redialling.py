"""A caller stops hurrying once it is back, since its handshakes alone can fill a thin link."""

from unittest import mock

from farpoint.wire import frames
from farpoint.wire.caller import Caller
from farpoint.wire.limits import LEASE_S, TICK_S


class Line:
    """A network on which nothing happens but what the test does."""

    def __init__(self):
        self.time, self.dials = 0.0, []
        self.caller = Caller(self, "a", mock.Mock())
        self.caller.tick()
        self.open()
        self.beat(LEASE_S)

    def now(self):
        return self.time

    def dial(self, site, handler):
        self.dials.append(mock.Mock())
        return self.dials[-1]

    def open(self):
        self.connection = self.dials[-1]
        self.caller.opened(self.connection)

    def beat(self, lease_left_s):
        beat = frames.Beat(self.time, 0, lease_left_s, "run", 1.0)
        self.caller.received(self.connection, frames.framed(beat))

    def dials_until(self, end):
        before = len(self.dials)
        while self.time < end:
            self.time += TICK_S
            self.caller.tick()
        assert not self.caller.is_ended
        return len(self.dials) - before


def test_a_late_beat_on_a_new_connection_ends_the_hurry():
    line = Line()
    line.dials_until(22)
    assert line.dials_until(23) == 2
    line.open()
    assert line.dials_until(26.5) == 1
    line.beat(LEASE_S - 1)
    line.caller.reconnect()
    assert line.dials_until(29) == 0


def test_the_hurry_ends_with_the_lease_that_it_could_save_and_comes_back_for_the_next():
    line = Line()
    line.dials_until(25)
    line.open()
    line.caller.received(line.connection, b"")
    assert line.dials_until(30) >= 4
    assert line.dials_until(45) <= 5
    line.dials_until(47)
    assert line.dials_until(52) == 10
