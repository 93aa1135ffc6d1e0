"""The link emulator between plain sockets. Times are checked from below only: never early."""

import os
import random
import select
import socket
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from farpoint.cluster.emulator import network
from farpoint.cluster.emulator.commands import Route
from farpoint.cluster.emulator.connection import IN_FLIGHT_BYTES_MAX
from farpoint.cluster.ports import HOST, reserve_port
from farpoint.cluster.processes import Lifeline

PATIENCE_S = 60
QUIET_S = 0.2


class Bench:
    """Sites a, b and c, which are listening sockets, each with an emulator process of its own."""

    def __init__(self, log, rtt_s, mbit_s):
        self.rtt_s = rtt_s
        self.lifeline = Lifeline()
        caps = mbit_s if isinstance(mbit_s, dict) else dict.fromkeys("abc", mbit_s)
        self.network = network.Network(caps, self.lifeline, log)
        self.sockets = []
        self.listeners = {site: self.keep(socket.create_server((HOST, 0))) for site in "abc"}
        for site in "abc":
            self.network.site_up(site, os.getpid())

    def keep(self, end):
        end.settimeout(PATIENCE_S)
        self.sockets.append(end)
        return end

    def link(self, source, site):
        route = Route(source, site, self.listeners[site].getsockname()[1], self.rtt_s)
        return HOST, self.network.open([route])[route]

    def dial(self, address):
        return self.keep(socket.create_connection(address))

    def accept(self, site):
        return self.keep(self.listeners[site].accept()[0])

    def pair(self, source="ada", site="a"):
        return self.dial(self.link(source, site)), self.accept(site)

    def close(self):
        self.network.close()
        self.lifeline.close()
        for end in self.sockets:
            end.close()


@pytest.fixture
def make_bench(tmp_path, monkeypatch):
    monkeypatch.setattr(network, "SITES_PER_PROCESS", 1)
    log, benches = tmp_path / "emulator.log", []

    def make(rtt_s=0.0, mbit_s=None):
        benches.append(Bench(log, rtt_s, mbit_s))
        return benches[-1]

    yield make
    for bench in benches:
        bench.close()
    assert log.read_text() == ""


@pytest.fixture
def pool():
    with ThreadPoolExecutor(8) as threads:
        yield threads


def read_all(end):
    return b"".join(iter(lambda: end.recv(1 << 20), b""))


def write_all(end, data):
    end.sendall(data)
    end.shutdown(socket.SHUT_WR)


def is_quiet(*ends):
    poller = select.poll()
    for end in ends:
        poller.register(end, select.POLLIN)
    return not poller.poll(QUIET_S * 1000)


def passes(sender, receiver):
    sender.sendall(b"x")
    return receiver.recv(1) == b"x"


@pytest.mark.parametrize(("rtt_s", "mbit_s"), [(0, None), (0.02, None), (0.02, 1000)])
def test_bytes_arrive_intact_in_both_directions(make_bench, pool, rtt_s, mbit_s):
    ends = make_bench(rtt_s, mbit_s).pair()
    sent = [random.Random(seed).randbytes(3 * IN_FLIGHT_BYTES_MAX) for seed in range(2)]
    for end, data in zip(ends, sent, strict=True):
        pool.submit(write_all, end, data)
    assert list(pool.map(read_all, reversed(ends))) == sent


def test_nothing_arrives_early_and_the_handshake_costs_a_round_trip(make_bench):
    bench = make_bench(rtt_s=0.03)
    address = bench.link("ada", "a")
    dialled = time.monotonic()
    client, server = bench.dial(address), bench.accept("a")
    assert passes(client, server)
    assert time.monotonic() - dialled >= 0.045
    for sender, receiver in [(server, client), (client, server)] * 10:
        sent = time.monotonic()
        assert passes(sender, receiver)
        assert time.monotonic() - sent >= 0.015


@pytest.mark.parametrize("outbound", [False, True])
def test_all_of_a_sites_connections_share_its_cap(make_bench, pool, outbound):
    bench = make_bench(mbit_s=8)
    pairs = [bench.pair("ada", "a"), bench.pair("a", "b")[::-1], bench.pair("a", "c")[::-1]]
    started = time.monotonic()
    reads = []
    for pair in pairs:
        sender, receiver = pair[::-1] if outbound else pair
        pool.submit(write_all, sender, bytes(200_000))
        reads.append(pool.submit(read_all, receiver))
    assert [len(read.result()) for read in reads] == [200_000] * 3
    # Racing bookings may forget a few milliseconds of the 0.6 s.
    assert time.monotonic() - started >= 0.55


@pytest.mark.parametrize("outbound", [False, True])
def test_each_site_has_a_cap_of_its_own(make_bench, pool, outbound):
    bench = make_bench(mbit_s={"a": 0.08, "b": 80, "c": None})
    pairs = [bench.pair("b", "a"), bench.pair("b", "c"), bench.pair("ada", "c")]
    (slow, slow_far), *others = [pair[::-1] if outbound else pair for pair in pairs]
    backlog = slow.send(bytes(1_000_000))
    started = time.monotonic()
    for sender, receiver in others:
        pool.submit(write_all, sender, bytes(3_000_000))
        assert len(read_all(receiver)) == 3_000_000
    assert time.monotonic() - started >= 0.28
    # At a's rate, those bytes would have taken longer than its whole backlog.
    assert len(slow_far.recv(backlog)) < backlog / 2


def test_a_small_flow_does_not_wait_for_a_bulk_one(make_bench):
    bench = make_bench(mbit_s=0.08)
    (bulk, bulk_far), (small, small_far) = bench.pair("ada"), bench.pair("bob")
    backlog = bulk.send(bytes(1_000_000))
    arrived = len(bulk_far.recv(backlog))
    assert passes(small, small_far)
    arrived += len(bulk_far.recv(backlog))
    assert arrived < backlog / 10


def test_a_stalled_reader_stalls_the_writer_and_loses_nothing(make_bench):
    client, server = make_bench(rtt_s=0.002).pair()
    client.settimeout(QUIET_S)
    sent = 0
    with pytest.raises(TimeoutError):
        while sent < 32 * IN_FLIGHT_BYTES_MAX:
            sent += client.send(bytes(1 << 20))
    client.shutdown(socket.SHUT_WR)
    assert len(read_all(server)) == sent


@pytest.mark.parametrize("rtt_s", [0, 0.02])
def test_a_cut_is_silent_and_healing_loses_nothing(make_bench, rtt_s):
    bench = make_bench(rtt_s)
    (client, server), bystander = bench.pair("ada"), bench.pair("bob")
    bench.network.cut("a", "ada")
    write_all(client, b"up")
    write_all(server, b"down")
    assert passes(*bystander)
    assert is_quiet(client, server)
    bench.network.heal()
    assert (read_all(server), read_all(client)) == (b"up", b"down")


def test_a_cut_holds_back_what_is_on_its_way(make_bench):
    bench = make_bench(rtt_s=0.01)
    client, server = bench.pair()
    data = random.Random(0).randbytes(2000)
    for start in range(0, len(data), 100):
        client.sendall(data[start : start + 100])
        time.sleep(0.002)
        bench.network.cut("a")
        time.sleep(0.005)
        bench.network.heal()
    client.shutdown(socket.SHUT_WR)
    assert read_all(server) == data


def test_a_cut_covers_later_links_and_both_diallers(make_bench):
    bench = make_bench()
    bench.network.cut("a", "b")
    diallers = [bench.dial(bench.link("a", "b")), bench.dial(bench.link("b", "a"))]
    diallers[0].sendall(b"hello")
    assert is_quiet(*diallers, *bench.listeners.values())
    bench.network.heal()
    assert bench.accept("b").recv(5) == b"hello"


def test_a_reset_does_not_cross_a_cut(make_bench):
    bench = make_bench()
    client, server = bench.pair()
    client.sendall(b"unread, so that closing resets")
    server.recv(1)
    bench.network.cut("a")
    server.close()
    assert is_quiet(client)
    bench.network.heal()
    with pytest.raises(ConnectionResetError):
        client.recv(1)


def test_last_words_arrive_before_a_reset(make_bench):
    client, server = make_bench(rtt_s=0.02).pair()
    client.sendall(b"unread, so that closing resets")
    server.recv(1)
    server.sendall(b"goodbye")
    server.close()
    assert client.recv(100) == b"goodbye"
    with pytest.raises(ConnectionResetError):
        client.recv(1)


def test_a_site_that_is_down_refuses_unless_it_is_cut_off(make_bench):
    bench = make_bench()
    address = bench.link("ada", "a")
    bench.network.site_down("a")
    with pytest.raises(ConnectionRefusedError):
        bench.dial(address)
    bench.network.cut("a")
    assert is_quiet(bench.dial(address))
    bench.network.heal()
    with pytest.raises(ConnectionRefusedError):
        bench.dial(address)
    bench.network.site_up("a", os.getpid())
    assert passes(bench.dial(address), bench.accept("a"))


def test_a_door_that_dies_unannounced_refuses_dials(make_bench):
    bench = make_bench()
    with subprocess.Popen([sys.executable, "-c", "input()"], stdin=subprocess.PIPE) as door:
        bench.network.site_up("a", door.pid)
        door.kill()
    with pytest.raises(ConnectionRefusedError):
        bench.dial(bench.link("ada", "a"))


def test_reset_breaks_only_the_named_connections_and_loses_bytes_in_flight(make_bench):
    bench = make_bench(mbit_s=0.008)
    (client, server), bystander = bench.pair("ada"), bench.pair("bob")
    assert passes(client, server)
    client.sendall(bytes(100_000))
    assert bench.network.reset("a", "ada") == 1
    for end in (client, server):
        with pytest.raises(ConnectionResetError):
            read_all(end)
    assert passes(*bystander)


def test_a_reserved_port_refuses_dials_until_a_server_takes_it():
    with reserve_port() as holder:
        address = holder.getsockname()
        for _ in range(2):
            with pytest.raises(ConnectionRefusedError):
                socket.create_connection(address)
            with socket.create_server(address):
                socket.create_connection(address).close()
