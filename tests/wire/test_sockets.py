"""Real TLS connections on one loop, over loopback."""

import contextlib
import errno
import random
import resource
import socket
import struct
import threading
import time
import weakref

import psutil
import pytest

from farpoint.cluster.ports import HOST, reserve_port
from farpoint.config import Address, Credentials
from farpoint.sockets import network, secure
from farpoint.sockets.loop import Loop
from farpoint.trust import tls
from farpoint.trust.authority import CERTIFICATE_DAYS, Authority, make_request
from farpoint.trust.tls import Identity
from farpoint.wire.limits import MIB

PATIENCE_S = 30


class Recorder:
    def __init__(self):
        self.data, self.endings = {}, {}

    def opened(self, connection):
        self.data[connection] = bytearray()

    def received(self, connection, data):
        self.data[connection] += data

    def closed(self, connection, failure):
        assert connection not in self.endings
        self.endings[connection] = failure


class Bench:
    """The site "north", and a researcher who can dial it."""

    def __init__(self, folder):
        authority = self.authority = Authority.create(folder / "consortium")

        def enrol(role, name):
            key, certificate = folder / f"{name}.key", folder / f"{name}.pem"
            certificate.write_bytes(authority.issue(make_request(key), Identity(role, name)))
            return Credentials(authority.certificate_path, certificate, key)

        self.loop, self.served, self.dialled = Loop(), Recorder(), Recorder()
        port, context = reserve_port(), tls.server_context(enrol("site", "north"))
        self.port = port.getsockname()[1]
        self.addresses = {"north": Address(HOST, self.port)}
        dialling = tls.client_context(enrol("researcher", "ada"))
        self.network = network.TlsNetwork(self.loop, dialling, self.addresses)
        network.Listener(
            self.loop, port, lambda sock: self.network.answer(sock, context, self.served)
        )

    def run(self, until):
        deadline = time.monotonic() + PATIENCE_S

        def look():
            assert time.monotonic() < deadline
            if until():
                raise StopIteration
            self.loop.later(0.001, look)

        self.loop.later(0, look)
        with pytest.raises(StopIteration):
            self.loop.run()

    def pair(self):
        known = len(self.served.data)
        near = self.network.dial("north", self.dialled)
        self.run(lambda: near in self.dialled.data and len(self.served.data) > known)
        return near, list(self.served.data)[-1]

    def failure_of_dial(self, site):
        dial = self.network.dial(site, self.dialled)
        self.run(lambda: dial in self.dialled.endings)
        return self.dialled.endings[dial]


@pytest.fixture
def bench(tmp_path):
    before = psutil.Process().num_fds()
    made = Bench(tmp_path)
    yield made
    made.loop.close()
    assert psutil.Process().num_fds() <= before


def test_connections_that_share_buffers_each_carry_their_own_bytes(bench):
    source, pairs = random.Random(0), [bench.pair() for _ in range(3)]
    assert pairs[0][1].identity() == Identity("researcher", "ada")
    sent = {end: bytearray() for pair in pairs for end in pair}
    for _ in range(30):
        for _ in range(20):
            writer, reader = source.sample(source.choice(pairs), 2)
            data = source.randbytes(source.choice([0, 1, 50, 16384, 16385, 100_000, MIB]))
            writer.write(data)
            sent[reader] += data
        bench.run(lambda: True)
    heard = bench.served.data | bench.dialled.data
    bench.run(lambda: all(len(heard[end]) >= len(sent[end]) for end in sent))
    assert heard == sent


def test_last_words_arrive_though_the_other_end_is_still_sending(bench):
    near, far = bench.pair()
    words = random.Random(0).randbytes(8 * MIB)
    near.write(bytes(8 * MIB))
    far.write(words)
    far.close()
    bench.run(lambda: near in bench.dialled.endings)
    assert (bench.dialled.data[near], bench.served.data[far]) == (words, b"")
    assert not bench.served.endings


@pytest.mark.parametrize("junk", [b"GET / HTTP/1.1\r\n\r\n" * 99, b"\x17\x03\x03\x00\x20" * 999])
def test_bytes_that_are_no_tls_end_their_own_connection_only(bench, junk):
    (near, far), (spoilt, other) = bench.pair(), bench.pair()
    with socket.create_connection((HOST, bench.port)) as stranger:
        stranger.sendall(junk)
        spoilt._socket.sendall(junk)
        bench.run(lambda: len(bench.served.endings) == 2)
    near.write(b"still here")
    bench.run(lambda: bench.served.data[far])
    assert bench.served.data == {far: b"still here", other: b""}


def test_a_reset_is_reported_once_and_never_from_inside_a_write(bench):
    near, far = bench.pair()
    far._socket.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
    far.abort()
    for _ in range(3):
        near.write(bytes(MIB))
    assert not bench.dialled.endings
    bench.run(lambda: bench.dialled.endings)
    assert bench.dialled.endings == {near: None}


def test_a_silent_stranger_is_hung_up_on(bench, monkeypatch):
    monkeypatch.setattr(secure, "_HANDSHAKE_TIMEOUT_S", 0.05)
    with socket.create_connection((HOST, bench.port), PATIENCE_S) as stranger:
        bench.run(lambda: bench.served.endings)
        assert stranger.recv(1) == b""


def test_a_handler_that_raises_hears_nothing_more_from_that_connection(bench):
    near, far = bench.pair()
    bench.served.received = lambda *_: 1 / 0
    near.write(b"x")
    with pytest.raises(ZeroDivisionError):
        bench.loop.run()
    assert list(bench.served.endings) == [far]


def test_a_name_is_looked_up_off_the_loop_and_each_address_is_tried(bench, monkeypatch):
    def look_up(host, port, flags, **_):
        if flags & socket.AI_NUMERICHOST or host != b"north.test":
            raise socket.gaierror
        assert threading.current_thread() is not threading.main_thread()
        places = [closed.getsockname(), (HOST, port)]
        return [(socket.AF_INET, socket.SOCK_STREAM, 0, "", place) for place in places]

    with reserve_port() as closed:
        monkeypatch.setattr(socket, "getaddrinfo", look_up)
        bench.addresses["north"] = Address("north.test", bench.port)
        assert bench.pair()[0].identity() == Identity("site", "north")
    bench.addresses["north"] = Address("unknown.test", bench.port)
    assert bench.failure_of_dial("north") is None


def test_a_dial_that_can_never_work_says_why(bench):
    assert "not among its peers" in bench.failure_of_dial("south").message
    bench.addresses["south"] = bench.addresses["north"]
    assert "under another name" in bench.failure_of_dial("south").message
    with reserve_port() as closed:
        bench.addresses["south"] = Address(*closed.getsockname())
        assert "refused the connection" in bench.failure_of_dial("south").message


def test_a_dial_that_is_closed_at_once_tells_nobody(bench):
    bench.network.dial("north", bench.dialled).close()
    near, _ = bench.pair()
    assert (list(bench.dialled.data), bench.dialled.endings) == ([near], {})


def test_a_loop_has_work_from_a_post_until_it_closes():
    loop, seen = Loop(), []
    seen.append(loop.has_work())
    loop.post(lambda: (seen.append(loop.has_work()), loop.stop()))
    seen.append(loop.has_work())
    loop.run()
    loop.close()
    assert [*seen, loop.has_work()] == [False, True, True, False]


def test_an_address_that_never_answers_does_not_hide_the_next(bench, monkeypatch):
    def look_up(host, port, flags, **_):
        if flags & socket.AI_NUMERICHOST:
            raise socket.gaierror
        places = [silent.getsockname(), (HOST, port)]
        return [(socket.AF_INET, socket.SOCK_STREAM, 0, "", place) for place in places]

    with reserve_port() as silent:
        silent.listen()
        monkeypatch.setattr(socket, "getaddrinfo", look_up)
        bench.addresses["north"] = Address("north.test", bench.port)
        bench.network.dial("north", bench.dialled)
        near, _ = bench.pair()
        assert list(bench.dialled.data) == [near]


def test_a_send_error_that_leaves_the_socket_open_still_ends_the_connection(bench):
    def no_buffers(_):
        raise OSError(errno.ENOBUFS, "No buffer space available")

    near, _ = bench.pair()
    near._drain = no_buffers
    near.write(b"lost")
    bench.run(lambda: near in bench.dialled.endings)


def test_a_hurried_timer_runs_once_and_no_other_runs_early():
    loop, ran = Loop(), []

    def tick():
        ran.append("tick")
        loop.later(200, tick)

    def hurry():
        loop.hurry(tick)
        loop.hurry(tick)
        loop.post(loop.stop)

    loop.later(100, lambda: ran.append("sooner"))
    loop.later(200, tick)
    loop.post(hurry)
    loop.run()
    loop.close()
    assert ran == ["tick"]


def test_a_paced_connection_keeps_to_its_limit_and_accounts_for_its_bytes(bench):
    near, far = bench.pair()
    far.write(bytes(MIB))
    bench.run(lambda: len(bench.dialled.data[near]) == MIB)
    assert far.pace().flow().carried_bytes < MIB // 2
    throttle, data = near.pace(), random.Random(0).randbytes(4 * MIB)
    throttle.limit(MIB)
    began = time.monotonic()
    near.write(data)
    bench.run(lambda: len(bench.served.data[far]) >= MIB)
    # Linux lets the first ten packets pass, and on loopback each has 64 KiB.
    assert time.monotonic() - began > 0.1
    flow = throttle.flow()
    assert flow.carried_bytes > MIB // 2 and 0 <= flow.queue_s < PATIENCE_S
    throttle.limit(float("inf"))
    bench.run(lambda: bench.served.data[far] == data)
    near.abort()
    throttle.limit(MIB)
    assert not any(throttle.flow())


@pytest.mark.parametrize("size_bytes", [10, MIB])
def test_a_connection_whose_other_end_never_reads_breaks(bench, size_bytes):
    near, far = bench.pair()
    bench.loop.forget(near._socket.fileno())
    far.write(bytes(16 * MIB))
    data = bytes(size_bytes)
    for _ in range(min(64 * MIB // size_bytes, 20_000)):
        far.write(data)
    bench.run(lambda: far in bench.served.endings)
    near.abort()


def test_a_connection_ends_before_its_key_has_sealed_too_many_records(bench, monkeypatch):
    assert secure._RECORDS_MAX < 2**24.5
    monkeypatch.setattr(secure, "_RECORDS_MAX", 10)
    near, far = bench.pair()
    for count in range(1, 11):
        near.write(b"x")
        bench.run(lambda count=count: len(bench.served.data[far]) == count)
    near.write(b"x")
    bench.run(lambda: bench.dialled.endings and bench.served.endings)
    assert (bench.served.data[far], bench.dialled.endings) == (b"x" * 10, {near: None})


def test_a_dialled_connection_ends_with_the_sites_certificate(bench, monkeypatch):
    near, far = bench.pair()
    expires_at = near.identity().expires_at
    assert expires_at == pytest.approx(time.time() + CERTIFICATE_DAYS * 86_400, abs=3600)
    monkeypatch.setattr(time, "time", lambda: expires_at + 1)
    far.write(b"late")
    bench.run(lambda: bench.dialled.endings)
    assert bench.dialled.data[near] == b""


def test_unfinished_handshakes_give_way_to_later_ones(bench, monkeypatch):
    monkeypatch.setattr(network, "_HANDSHAKES_MAX", 1)
    monkeypatch.setattr(secure, "_HANDSHAKE_TIMEOUT_S", 2 * PATIENCE_S)
    with socket.create_connection((HOST, bench.port), PATIENCE_S) as stranger:
        bench.pair()
        assert stranger.recv(1) == b""


def test_unfinished_handshakes_leave_most_descriptors_free(bench, monkeypatch):
    monkeypatch.setattr(resource, "getrlimit", lambda _: (8, 8))
    with contextlib.ExitStack() as stack:
        strangers = [
            stack.enter_context(socket.create_connection((HOST, bench.port), PATIENCE_S))
            for _ in range(8)
        ]
        bench.pair()
        assert len(bench.served.endings) == 7
        assert strangers[6].recv(1) == b""


def test_nothing_is_kept_for_strangers_who_have_hung_up(bench):
    for _ in range(200):
        socket.create_connection((HOST, bench.port), PATIENCE_S).close()
    bench.run(lambda: len(bench.served.endings) == 200)
    gone = [weakref.ref(each) for each in bench.served.endings]
    bench.served.endings.clear()
    assert not any(each() for each in gone) and len(bench.loop._timers) < 5


def test_part_of_a_record_shows_that_the_connection_lives(bench):
    near, far = bench.pair()
    heard = []
    bench.dialled.received = lambda _, data: heard.append(data)
    far._queue.append(bytes(10_000))
    sealed = far._encrypt()
    far._socket.sendall(sealed[:100])
    bench.run(lambda: heard)
    far._socket.sendall(sealed[100:])
    bench.run(lambda: any(heard))
    assert (heard[0], b"".join(heard), bench.dialled.endings) == (b"", bytes(10_000), {})
    near.abort()


def test_a_rejected_certificate_is_told_from_a_reset(bench, tmp_path):
    other, key, certificate = Authority.create(tmp_path / "other"), tmp_path / "k", tmp_path / "c"
    certificate.write_bytes(other.issue(make_request(key), Identity("researcher", "eve")))
    context = tls.client_context(Credentials(other.certificate_path, certificate, key))
    context.load_verify_locations(bench.authority.certificate_path)
    bench.network = network.TlsNetwork(bench.loop, context, bench.addresses)
    failure = bench.failure_of_dial("north")
    assert failure.kind == "AccessDenied" and "certificate" in failure.message
