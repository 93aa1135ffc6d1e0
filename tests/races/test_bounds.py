"""Whatever a caller or a peer sends, a site keeps little of it and goes on serving."""

import itertools
import time

import pytest
import torch

from farpoint import errors
from farpoint.site.door import envelopes, holdings, parking
from farpoint.site.executor import definitions
from farpoint.trust.tls import Identity
from farpoint.wire import frames, limits
from farpoint.wire import instructions as ins
from farpoint.wire.layout import Layout
from farpoint.wire.limits import KIB, MIB
from farpoint.wire.replies import Failure
from farpoint.wire.signature import Operand, Signature
from farpoint.wire.weight import check_weight
from tests.simulation.raw import RawConnection, RawStream, chunk, hello
from tests.simulation.scenes import ones, upload
from tests.simulation.world import World


def greeted(world, name, stream="0" * 32):
    raw = RawConnection(world, "a", name)
    raw.say(hello(stream))
    return raw


def lie_about_a_queue(world, raw):
    raw.say(frames.Stamp(world.now, False))
    for _ in range(80):
        late = frames.framed(frames.Stamp(world.now - 0.1, False))
        raw.connection.write(frames.framed(frames.Ack(0)) * 200 + late)
        world.run(0.02)


def posted(researcher, failure=None):
    parcel = frames.Parcel(researcher, "a" * 32, "b" * 32, 0, b"", failure, 0, 0, frames.NO_BYTES)
    return envelopes.lead(parcel, 0, 1e9)


@pytest.mark.parametrize("name", ["eve", "b"])
def test_a_want_past_the_credit_is_refused(world, name):
    raw = greeted(world, name)
    raw.say(frames.Want(0, "", 2**62))
    assert raw.refusal.kind == "ProtocolError"


def test_many_wants_are_granted_in_few_frames_when_the_limit_is_lifted(world):
    peer, sessions = greeted(world, "b"), [greeted(world, "eve", each * 32) for each in "12"]
    lie_about_a_queue(world, peer)
    peer.say(*(frames.Want(flow, "", limits.BACKLOG_BYTES_MAX) for flow in range(500)))
    assert world.sites["a"].door.link.allowance_for("b")
    sessions[0].say(frames.Close())
    world.run(1)
    grants = [frame.size_bytes for frame in peer.frames if isinstance(frame, frames.Grant)]
    assert sum(grants) == 500 * limits.BACKLOG_BYTES_MAX and len(grants) < 600


@pytest.mark.parametrize("liar", ["eve", "b"])
def test_one_callers_stamps_hold_back_nobody_else(world, ada, liar):
    ones(ada), greeted(world, "bob", "1" * 32)
    lie_about_a_queue(world, greeted(world, liar))
    assert world.sites["a"].door.link.incoming.bytes_s < MIB
    began = world.now
    assert torch.ones(MIB // 2).to(ada.device("a")).sum().item() == MIB // 2
    assert world.now - began < 0.5


@pytest.mark.parametrize("flows", [1, 200])
def test_a_peers_unfinished_messages_are_refused_early(flows):
    with World(memory_bytes=32 * MIB) as world:
        links, piece = (
            [greeted(world, "b", each * 32) for each in "12"],
            memoryview(bytes(200 * KIB)),
        )
        for number, link in itertools.product(range(200), links):
            link.connection.write(
                frames.framed(frames.Chunk(number, 0, False, False, number % flows, piece))
            )
        world.run(1)
        assert any(link.refusal for link in links)


def test_parcels_with_no_data_are_bounded_under_any_number_of_names(world):
    world.patch(parking, "_ALL_NOTES_BYTES_MAX", 100 * KIB)
    peer, failure = greeted(world, "b"), Failure("OperationFailed", "m" * 1000)
    messages = [memoryview(posted(f"r{number}", failure)) for number in range(200)]
    peer.say(*(frames.Chunk(at, 0, True, False, 0, each) for at, each in enumerate(messages)))
    assert peer.refusal.kind == "QuotaExceeded"
    assert 0 < world.sites["a"].door.parking.size_bytes < 110 * KIB
    world.run(limits.LEASE_S + 2)


def test_a_parcel_with_a_long_header_is_refused():
    header = ["ada", "s", "t", 0, b"", ["OperationFailed", "m" * MIB], 0, 0, b""]
    with pytest.raises(errors.ProtocolError, match="header"):
        envelopes.unpack(envelopes.Posted(0.0, memoryview(frames.encode(header))))


def test_a_batch_that_would_decode_to_far_more_than_the_quota_ends_its_session():
    with World(session_memory_bytes=8 * MIB) as world:
        raw = RawStream(world, "a")
        raw.send(*[ins.Call(0, [], [], [], [])] * 400_000)
        world.wait(lambda: raw.failure)
        assert raw.failure.kind == "QuotaExceeded" and "decoded" in raw.failure.message


def test_bytes_and_strings_weigh_nothing_whatever_they_hold():
    lists = b"\x90" * MIB
    check_weight(frames.encode([lists, "\x90" * MIB, 1.5, -(2**40), {"a": None}]), KIB)
    with pytest.raises(errors.QuotaExceeded):
        check_weight(frames.encode([lists, [[]] * 100]), KIB)


def test_tiny_commands_cannot_pile_up_behind_a_stream_that_waits(world):
    world.patch(limits, "BACKLOG_BYTES_MAX", 100 * KIB)
    raw, four = greeted(world, "eve"), upload(1).layout
    waits = chunk(0, ins.Receive(1, four, "b" * 32, 0), ins.Fetch(1, 1, 0, four))
    raw.say(waits, *(chunk(number) for number in range(1, 1000)))
    assert raw.refusal.kind == "ProtocolError"


def test_an_oversized_signature_is_refused_and_not_kept():
    before = definitions._define_small.cache_info()
    assert "passes" in definitions.define(bytes(8 * MIB)).reason
    assert "malformed" in definitions.define(bytes(MIB)).reason
    assert definitions._define_small.cache_info() == before


def test_signatures_are_charged_to_the_session_that_keeps_them():
    def wide(count):
        tensors, one = tuple(map(Operand, range(count))), Layout.contiguous("float32", (1,))
        result = Layout.contiguous("float32", (count,))
        return frames.encode(
            Signature("cat.default", {"tensors": tensors}, (one,) * count, (result,))
        )

    with World(session_memory_bytes=MIB) as world:
        world.patch(definitions, "_UNCHARGED_BYTES", 0)
        raw = RawStream(world, "a")
        raw.send(ins.Define(0, wide(100)))
        world.run(1)
        assert not raw.failure
        raw.send(*(ins.Define(count, wide(count)) for count in range(101, 140)))
        world.wait(lambda: raw.failure)
        assert "signatures" in raw.failure.message


@pytest.mark.parametrize("holder", ["ada", "b"])
def test_a_stream_ends_when_its_certificate_expires(world, holder):
    door, now = world.sites["a"].door, time.time()
    role = "site" if holder in world.sites else "researcher"
    door._identify = lambda _: Identity(role, holder, now + 3600)
    raw = greeted(world, holder)
    assert not raw.refusal
    silent = RawConnection(world, "a", holder)
    world.patch(time, "time", lambda: now + 3601)
    world.run(0.5)
    silent.say(hello("1" * 32))
    for each in (raw, silent):
        assert each.refusal.kind == "AccessDenied" and "expired" in each.refusal.message
    assert not door.sessions


def test_a_plan_is_charged_for_the_operands_of_its_calls():
    with World(session_memory_bytes=MIB) as world:
        world.patch(limits, "BACKLOG_BYTES_MAX", 4 * MIB)
        raw, call = RawStream(world, "a"), ins.Call(0, [0] * 50_000, [], [], [])
        raw.send(ins.Define(0, b""), ins.Register(1, 1, 0, [], [call]))
        world.wait(lambda: raw.failure)
        assert "plans pass" in raw.failure.message


def test_a_dialled_peer_cannot_begin_a_message_against_the_flow(world, ada):
    assert ones(ada, "a").to(ada.device("b")).tolist() == [1] * 4
    (link,), peers = world.sites["b"].door._links.values(), world.sites["a"].door.peers
    link.lease.flows.channel.send(bytes(MIB), world.now, is_last=False)
    world.run(1)
    assert not any(each.caller.flows.channel.unfinished_bytes for each in peers._every_link())
    assert ones(ada, "a").to(ada.device("b")).tolist() == [1] * 4


def test_only_the_start_of_an_endings_message_is_remembered(world):
    raw, layout = greeted(world, "eve"), ["x" * 8000, [], []]
    raw.say(chunk(0, [4, 1, layout, b""]))
    assert len(raw.refusal.message) > 8000
    again = greeted(world, "eve")
    assert again.refusal.kind == "ProtocolError" and len(again.refusal.message) < 1000


def unfinished_message(raw):
    piece = memoryview(bytes(200 * KIB))
    raw.say(*(frames.Chunk(number, 0, False, False, 0, piece) for number in range(5)))


def backlog_behind_a_wait(raw):
    four, large = upload(1).layout, Layout.contiguous("uint8", (200 * KIB,))
    waits = chunk(0, ins.Receive(1, four, "b" * 32, 0), ins.Fetch(1, 1, 0, four))
    raw.say(waits, *(chunk(at, ins.Upload(2, large, bytes(200 * KIB))) for at in range(1, 6)))


def unread_answers(raw):
    large = Layout.contiguous("uint8", (200 * KIB,))
    fetches = (ins.Fetch(request, 1, 0, large) for request in range(5))
    raw.say(chunk(0, ins.Upload(1, large, bytes(200 * KIB)), *fetches))


def parcels_for_a_silent_site(raw):
    large = Layout.contiguous("uint8", (200 * KIB,))
    sends = (ins.Send(1, 0, large, "b", "c" * 32, ticket) for ticket in range(5))
    raw.say(chunk(0, ins.Upload(1, large, bytes(200 * KIB)), *sends))


@pytest.mark.parametrize(
    "fill", [unfinished_message, backlog_behind_a_wait, unread_answers, parcels_for_a_silent_site]
)
def test_more_sessions_give_a_researcher_no_more_room_for_messages(fill):
    with World(memory_bytes=7 * MIB) as world:
        world.patch(holdings, "_BYTES_MIN", 0)
        if fill in (unread_answers, parcels_for_a_silent_site):
            # Executors would wait for their share of the credit, and never reach the last bound.
            world.patch(holdings, "credit_bytes", lambda *_: limits.CREDIT_BYTES)
        world.cut("a", "b", 20)
        bystander, sessions = greeted(world, "bob", "f" * 32), []
        fill(bystander)
        for digit in "01234":
            sessions.append(greeted(world, "eve", digit * 32))
            fill(sessions[-1])
        world.run(1)
        refusals = [each.refusal.kind for each in sessions if each.refusal]
        assert (refusals, bystander.refusal) == (["QuotaExceeded"] * 2, None)
        world.run(limits.LEASE_S + 2)


@pytest.mark.parametrize("fill", [unread_answers, parcels_for_a_silent_site])
def test_more_sessions_wait_to_send_what_would_pass_their_researchers_room(fill):
    with World(memory_bytes=7 * MIB) as world:
        world.patch(holdings, "_BYTES_MIN", 0)
        world.cut("a", "b", 20)
        door, bystander, sessions = world.sites["a"].door, greeted(world, "bob", "f" * 32), []

        def held_bytes(name):
            own = [each for each in door.sessions.values() if each.identity.name == name]
            parcels_bytes = door.peers.waiting_bytes()
            return sum(each.waiting_bytes + parcels_bytes[each.stream] for each in own)

        fill(bystander)
        for digit in "01234":
            sessions.append(greeted(world, "eve", digit * 32))
            fill(sessions[-1])
        for _ in range(10):
            world.run(0.1)
            assert held_bytes("eve") <= 7 * MIB // 2
        assert not any(each.refusal for each in (bystander, *sessions))
        world.run(limits.LEASE_S + 2)
