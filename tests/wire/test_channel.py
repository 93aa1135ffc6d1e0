import random

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from farpoint.errors import ProtocolError
from farpoint.wire import channel, frames
from farpoint.wire.limits import CHUNK_BYTES, FRAME_BYTES_MAX, MIB


class Side:
    """A channel, and its end of the current connection."""

    def __init__(self):
        self.sent, self.messages, self.confirmed = [], [], 0
        self.channel = channel.Channel(MIB, self._delivered)
        self.hang_up()

    def hang_up(self):
        self.written = bytearray()
        self._reader = frames.FrameReader(frames.decode_site_frame, FRAME_BYTES_MAX)
        self.channel.detach()

    def write(self, data):
        self.written += data

    def send(self, size_bytes, now):
        source = random.Random(len(self.sent))
        self.sent.append(message := source.randbytes(size_bytes))
        cut = source.choice([0, 100, 2 * CHUNK_BYTES])
        self.channel.send(message[cut:], now, message[:cut])

    def read(self, other, size_bytes, now):
        data, other.written[:size_bytes] = bytes(other.written[:size_bytes]), b""
        for frame in self._reader.feed(data):
            if isinstance(frame, frames.Ack):
                self.channel.acknowledge(frame.ack, now)
            elif (message := self.channel.receive(frame, now)) is not None:
                self.messages.append(bytes(message))
        self.channel.answer()

    def beat(self):
        self.write(frames.framed(frames.Ack(self.channel.received)))

    def _delivered(self):
        self.confirmed += 1


def reconnect(sides, now):
    for side in sides:
        side.hang_up()
    for side, other in (sides, sides[::-1]):
        side.channel.attach(side, other.channel.received, now)


sizes = st.one_of(
    st.integers(0, 100),
    st.integers(0, 8 * CHUNK_BYTES),
    st.sampled_from([CHUNK_BYTES - 1, CHUNK_BYTES, CHUNK_BYTES + 1, 2 * CHUNK_BYTES]),
)
kinds = st.sampled_from(["send", "send", "read", "read", "beat", "wait", "reconnect"])


@settings(derandomize=True, deadline=None, database=None, max_examples=300)
@given(st.lists(st.tuples(kinds, st.booleans(), sizes), max_size=40))
def test_messages_arrive_once_and_in_order_and_are_confirmed_only_then(events):
    sides, now = [Side(), Side()], 0.0
    reconnect(sides, now)
    for kind, which, size_bytes in events:
        side, other = sides[which], sides[not which]
        if kind == "send":
            side.send(size_bytes, now)
        elif kind == "read":
            side.read(other, size_bytes, now)
        elif kind == "beat":
            side.beat()
        elif kind == "wait":
            now += 0.3
        else:
            reconnect(sides, now)
        assert other.messages == side.sent[: len(other.messages)]
        assert side.confirmed <= len(other.messages)
    for _ in range(100):
        for side, other in (sides, sides[::-1]):
            side.read(other, len(other.written), now)
            side.beat()
    for side, other in (sides, sides[::-1]):
        assert (other.messages, side.confirmed) == (side.sent, len(side.sent))


def test_little_is_written_ahead_of_the_first_acknowledgement():
    sides = [Side(), Side()]
    reconnect(sides, 0.0)
    sides[0].send(MIB, 0.0)
    assert 0 < len(sides[0].written) < 5 * CHUNK_BYTES


def test_chunks_grow_on_a_fast_link_and_start_short_on_the_next_connection():
    sender, receiver = sides = [Side(), Side()]
    reconnect(sides, 0.0)

    def chunks_of_next_message():
        before = receiver.channel.received
        sender.send(2 * CHUNK_BYTES, 0.0)
        receiver.read(sender, len(sender.written), 0.0)
        receiver.beat()
        sender.read(receiver, len(receiver.written), 0.0)
        return receiver.channel.received - before

    assert [chunks_of_next_message() for _ in range(4)] == [2, 2, 1, 1]
    reconnect(sides, 0.0)
    assert chunks_of_next_message() == 2
    assert receiver.messages == sender.sent


@pytest.mark.parametrize(("round_trip_s", "least", "most"), [(0.04, 2, 2.5), (0.25, 0.7, 0.9)])
def test_the_window_opens_as_far_as_the_first_acknowledgements_prove(round_trip_s, least, most):
    sender, receiver = sides = [Side(), Side()]
    reconnect(sides, 0.0)
    for _ in range(8):
        sender.send(MIB, 0.0)
    receiver.read(sender, len(sender.written), round_trip_s / 2)
    sender.read(receiver, len(receiver.written), round_trip_s)
    assert least * MIB < len(sender.written) < most * MIB


@pytest.mark.parametrize("bytes_per_s", [30_000, 1_000_000, 10_000_000])
@pytest.mark.parametrize("round_trip_s", [0.002, 0.08])
def test_a_full_link_holds_about_half_a_second_and_is_never_idle(bytes_per_s, round_trip_s):
    sender, receiver = sides = [Side(), Side()]
    reconnect(sides, 0.0)
    message, answers, step_s, queued = bytes(MIB), [], 0.002, []
    for _ in range(bytes_per_s * 5 // MIB + 2):
        sender.channel.send(message, 0.0)
    for step in range(1, 2000):
        now = step * step_s
        receiver.read(sender, int(bytes_per_s * step_s), now)
        answers.append(len(receiver.written) - sum(answers))
        if step > round_trip_s / step_s:
            sender.read(receiver, answers.pop(0), now)
        queued.append(len(sender.written))
    assert max(queued) < 0.6 * bytes_per_s + 8 * CHUNK_BYTES
    assert min(queued[100:]) > 0


def test_a_window_that_shrinks_below_what_is_on_its_way_does_not_wait_for_a_beat():
    sender, receiver = sides = [Side(), Side()]
    reconnect(sides, 0.0)

    def exchange(now):
        for _ in range(10):
            receiver.read(sender, len(sender.written), now)
            sender.read(receiver, len(receiver.written), now)

    for size_bytes, now in [(MIB, 0.0)] * 4 + [(MIB * 3 // 4, 0.1), (MIB, 5.0)]:
        sender.send(size_bytes, now)
        exchange(now + 0.01)
    assert receiver.messages == sender.sent


@pytest.mark.parametrize("size_bytes", [15_000, 30_000, 60_000, 110_000])
@pytest.mark.parametrize("round_trip_s", [0.02, 0.04, 0.08, 0.16])
def test_a_message_for_each_one_way_delay_never_waits_for_the_window(size_bytes, round_trip_s):
    sender, receiver = sides = [Side(), Side()]
    reconnect(sides, 0.0)
    source, message, now, beat_at = random.Random(0), bytes(size_bytes), 3.0, 0.0
    for _ in range(2000):
        sender.channel.send(message, now)
        now += round_trip_s / 2 + source.uniform(0.001, 0.002)
        answered_bytes = len(receiver.written)
        receiver.read(sender, len(sender.written), now)
        assert receiver.messages.pop() == message
        sender.read(receiver, answered_bytes, now)
        if now >= beat_at:
            receiver.beat()
            beat_at = now + source.uniform(0.45, 0.55) - round_trip_s / 4


def test_a_window_that_a_trickle_does_not_fill_closes_within_seconds():
    sender, receiver = sides = [Side(), Side()]
    reconnect(sides, 0.0)
    for now, size_bytes in [(0.0, MIB)] * 32 + [(tenth / 10, 100) for tenth in range(100)]:
        sender.channel.send(bytes(size_bytes), now)
        for _ in range(4):
            receiver.read(sender, len(sender.written), now)
            receiver.beat()
            sender.read(receiver, len(receiver.written), now)
    sender.send(MIB, 10.0)
    assert len(sender.written) < 6 * CHUNK_BYTES


def test_a_message_of_endless_empty_chunks_is_refused():
    receiver = channel.Channel(MIB)
    with pytest.raises(ProtocolError, match="limit"):
        for number in range(MIB):
            receiver.receive(frames.Chunk(number, 0, False, False, 0, memoryview(b"")), 0.0)


def test_the_window_shrinks_after_a_fruitless_connection_and_grows_back():
    sender, receiver = sides = [Side(), Side()]
    reconnect(sides, 0.0)
    sender.send(MIB, 0.0)
    reconnect(sides, 0.0)
    assert len(sender.written) < CHUNK_BYTES // 8
    for _ in range(12):
        receiver.read(sender, len(sender.written), 0.0)
        sender.read(receiver, len(receiver.written), 0.0)
    assert receiver.messages == sender.sent
    receiver.beat()
    sender.read(receiver, len(receiver.written), 0.0)
    sender.send(MIB, 100.0)
    assert len(sender.written) > 4 * CHUNK_BYTES


def test_a_message_past_the_limit_is_refused_before_its_end():
    sides = [Side(), Side()]
    reconnect(sides, 0.0)
    sides[0].send(4 * MIB, 0.0)
    read_bytes = 0
    with pytest.raises(ProtocolError, match="limit"):
        for _ in range(100):
            read_bytes += min(len(sides[0].written), CHUNK_BYTES)
            sides[1].read(sides[0], CHUNK_BYTES, 0.0)
            sides[0].read(sides[1], CHUNK_BYTES, 0.0)
    assert MIB < read_bytes <= MIB + FRAME_BYTES_MAX
