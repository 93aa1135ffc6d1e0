"""What a session keeps about its transfers is bounded in bytes, whoever sends it."""

import pytest

from farpoint.site.door import envelopes
from farpoint.site.executor import arrivals
from farpoint.wire import frames
from farpoint.wire import instructions as ins
from farpoint.wire.limits import KIB, MESSAGE_CHARACTERS_MAX, MIB
from farpoint.wire.replies import Failure
from tests.simulation.raw import RawConnection, RawStream, hello
from tests.simulation.scenes import ones, upload
from tests.simulation.world import World

LONG = Failure("OperationFailed", "m" * MESSAGE_CHARACTERS_MAX, "origin")
SOURCE, FOUR = "b" * 32, upload(1).layout


@pytest.fixture
def world():
    with World(session_memory_bytes=4 * MIB) as world:
        world.patch(arrivals, "_SPARE_NOTES_BYTES", 256 * KIB)
        yield world


def cancel(raw, source, ticket):
    raw.caller.send(frames.encode(ins.Cancel(source, ticket, LONG)))


def post(world, raw, parcels):
    """Each is a ticket, a start and a failure."""
    world.run(1)
    peer = RawConnection(world, "a", "b")
    peer.say(hello("1" * 32))
    for number, (ticket, start, failure) in enumerate(parcels):
        names = ("bob", raw.caller.id, SOURCE)
        parcel = frames.Parcel(*names, ticket, b"", failure, start, 0, frames.NO_BYTES)
        posted = memoryview(envelopes.lead(parcel, 0, 1e9))
        peer.connection.write(frames.framed(frames.Chunk(number, 0, True, False, 0, posted)))


def cancels_ahead_of_their_receives(world, raw):
    for ticket in range(1000):
        cancel(raw, SOURCE, ticket)


def cancels_of_invented_sources(world, raw):
    for number in range(1000):
        cancel(raw, str(number), None)


def cancels_of_kept_receives(world, raw):
    raw.send(*(ins.Receive(ticket, FOUR, SOURCE, ticket) for ticket in range(3000)))
    world.run(1)
    for ticket in range(3000):
        cancel(raw, SOURCE, ticket)


def receives_whose_results_are_freed(world, raw):
    for ticket in range(0, 20_000, 1000):
        pairs = ((ins.Receive(1, FOUR, SOURCE, ticket + at), 1) for at in range(1000))
        raw.send(*(each for pair in pairs for each in pair))


def marks_behind_a_receive(world, raw):
    raw.send(ins.Receive(1, FOUR, SOURCE, 0), *map(ins.Mark, range(50_000)))


def failed_parcels_ahead_of_their_receives(world, raw):
    post(world, raw, ((ticket, 0, LONG) for ticket in range(1000)))


def empty_pieces_of_one_value(world, raw):
    post(world, raw, ((0, start, None) for start in range(10_000)))


@pytest.mark.parametrize(
    "fill",
    [
        cancels_ahead_of_their_receives,
        cancels_of_invented_sources,
        cancels_of_kept_receives,
        receives_whose_results_are_freed,
        marks_behind_a_receive,
        failed_parcels_ahead_of_their_receives,
        empty_pieces_of_one_value,
    ],
)
def test_a_session_that_keeps_far_more_than_its_quota_about_transfers_ends(world, fill):
    world.observers.clear()
    raw = RawStream(world, "a")
    fill(world, raw)
    assert world.run(20, lambda: raw.failure)
    assert raw.failure.kind == "QuotaExceeded" and "transfers" in raw.failure.message


def test_transfers_that_are_over_count_for_nothing(world):
    ada = world.connect("ada")
    x = ones(ada, "b")
    for _ in range(40):
        assert sum(x.to(ada.device("a")) for _ in range(200)).tolist() == [200] * 4
