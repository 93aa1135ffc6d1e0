import itertools
import random

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from farpoint.errors import ProtocolError
from farpoint.wire import frames
from farpoint.wire import instructions as ins
from farpoint.wire.layout import Layout
from farpoint.wire.limits import FRAME_BYTES_MAX
from farpoint.wire.replies import Answer, Done, Failure, Reply

seeded = settings(derandomize=True, deadline=None, database=None, max_examples=200)
counts = st.integers(0, 2**62)
caller_frames = st.one_of(
    st.builds(frames.Renew, st.floats(allow_nan=False), counts),
    st.builds(
        frames.Chunk, counts, counts, *[st.booleans()] * 2, counts, st.binary().map(memoryview)
    ),
    st.builds(frames.Ack, counts),
    st.builds(frames.Urgent, st.binary(max_size=600)),
    st.builds(frames.Close),
    st.builds(frames.Hello, st.integers(0, 9), st.text().map(frames.raw)),
)


def reader(frame_bytes_max=FRAME_BYTES_MAX):
    return frames.FrameReader(frames.decode_caller_frame, frame_bytes_max)


def feed(data, cuts):
    edges = [0, *sorted(cut % (len(data) + 1) for cut in cuts), len(data)]
    fed, found = reader(), []
    for start, end in itertools.pairwise(edges):
        found += fed.feed(data[start:end])
    return found


@seeded
@given(st.lists(caller_frames), st.lists(counts))
def test_frames_survive_any_splitting(sent, cuts):
    assert feed(b"".join(map(frames.framed, sent)), cuts) == sent


@seeded
@given(st.lists(caller_frames, min_size=1), counts, st.lists(counts))
def test_a_stream_that_breaks_gives_its_whole_frames_and_no_more(sent, end, cuts):
    encoded = [frames.framed(frame) for frame in sent]
    end %= sum(map(len, encoded))
    whole = sum(edge <= end for edge in itertools.accumulate(map(len, encoded)))
    assert feed(b"".join(encoded)[:end], cuts) == sent[:whole]


@seeded
@given(st.integers(101, 2**32 - 1))
def test_an_oversized_frame_is_refused_at_its_header(size):
    fed, header = reader(100), size.to_bytes(4)
    assert [fed.feed(header[at : at + 1]) for at in range(3)] == [[], [], []]
    with pytest.raises(ProtocolError, match="limit of 100"):
        fed.feed(header[3:])


_LAYOUT = Layout.contiguous("float32", (2, 3))
_FAILURE = Failure("ObjectLost", "é", "origin", 7)
_OPENING = frames.Opening("0" * 32, 1, "run", 0, 1)
_CALL = ins.Call(1, [2, 3], [0, ins.Input(0, 4)], [1.5, 2], [4])
SAMPLES = {
    "caller frame": (frames.CallerFrame, frames.Hello(1, frames.raw(_OPENING))),
    "chunk": (frames.CallerFrame, frames.Chunk(1, 2, True, False, 0, memoryview(b"payload"))),
    "beat": (frames.SiteFrame, frames.Beat(1.0, 2, 28.0, "run")),
    "refusal": (frames.SiteFrame, frames.Refusal(_FAILURE)),
    "opening": (frames.Opening, _OPENING),
    "parcel": (
        frames.Parcel,
        frames.Parcel("ada", "s", "t", 1, b"form", _FAILURE, 0, 0, bytes(24)),
    ),
    "command": (ins.Command, ins.Batch(frames.raw([1, _CALL]))),
    "replies": (list[Reply], [Done(1), Answer(2, _FAILURE, [bytes(3)], [_LAYOUT, None], ["x"])]),
    "instructions": (
        list[ins.Instruction],
        [
            5,
            ins.Register(1, 2, 3, [_LAYOUT], [_CALL, ins.Upload(1, _LAYOUT, bytes(4))]),
            ins.Replay(1, (2, 3), [4], [b"x"], [1, 2.0], 9),
            ins.Save(1, "name", {"x": ins.Field(1, 0, _LAYOUT)}, True),
        ],
    ),
}
_HOSTILE = [
    b"\xdd\xff\xff\xff\xff",
    b"\xdf\xff\xff\xff\xff",
    b"\xc6\xff\xff\xff\xff",
    b"\xcf" + b"\xff" * 8,
    b"\xd3\x80" + bytes(7),
    b"\xa2\xff\xfe",
    b"\xd6\xff\x00\x00\x00\x00",
    b"\xc7\x0c\xff" + b"\xff" * 12,
    b"\x91" * 5000,
    b"\x81\x00" * 5000,
]


def mutated(data, rng):
    data = bytearray(data)
    for _ in range(rng.randint(1, 3)):
        at = rng.randrange(len(data) + 1)
        piece = rng.choice([rng.randbytes(1), rng.randbytes(1), b"", rng.choice(_HOSTILE)])
        data[at : at + rng.choice((0, 1, 1, 4))] = piece
    return bytes(data)


@pytest.mark.parametrize("sample", SAMPLES)
def test_damaged_bytes_give_a_value_or_a_protocol_error(sample):
    kind, value = SAMPLES[sample]
    decode, encoded, rng = frames.Decoder(kind), frames.encode(value), random.Random(sample)
    refused = 0
    for _ in range(20_000):
        try:
            decode(mutated(encoded, rng))
        except ProtocolError:
            refused += 1
    assert 0 < refused < 20_000


@seeded
@given(st.binary(), st.lists(counts))
def test_any_bytes_in_a_frame_give_a_frame_or_a_protocol_error(body, cuts):
    try:
        (frame,) = feed(len(body).to_bytes(4) + body, cuts)
    except ProtocolError:
        return
    assert isinstance(frame, frames.CallerFrame)


@seeded
@given(st.binary(max_size=300), counts)
def test_a_lead_and_its_bytes_decode_as_the_whole_value(data, number):
    empty = frames.Chunk(number, 0, True, False, 0, frames.NO_BYTES)
    whole = frames.Chunk(number, 0, True, False, 0, memoryview(data))
    assert reader().feed(frames.framed_lead(empty, len(data)) + data) == [whole]


def test_an_absurd_shape_has_a_contiguous_layout_that_stays_too_large():
    assert Layout.contiguous("uint8", (2, 2**40, 2**40)).span_bytes >= 2**80


@pytest.mark.parametrize("shape", list(itertools.permutations([0, 2**31, 2**62])))
def test_an_empty_layout_whose_elements_pytorch_could_not_count_is_refused(shape):
    with pytest.raises(ProtocolError):
        frames.Decoder(Layout)(frames.encode(["float32", shape, [1, 1, 1]]))


def test_a_frame_that_trickles_in_is_kept_in_few_parts():
    data = bytes(frames.framed(frames.Urgent(bytes(100_000))))
    reader = frames.FrameReader(frames.decode_caller_frame, len(data))
    for at in range(len(data) - 1):
        assert not reader.feed(data[at : at + 1])
    assert len(reader._parts) < 50
    assert reader.feed(data[-1:]) == [frames.Urgent(bytes(100_000))]


def test_a_failures_strings_are_bounded():
    decode = frames.Decoder(Failure)
    assert len(decode(frames.encode(["ObjectLost", "m" * 100_000])).message) < 10_000
    for fields in (["k" * 1000, ""], ["", "", "o" * 1000], ["", "", "", None, [""] * 1000]):
        with pytest.raises(ProtocolError):
            decode(frames.encode(fields))
