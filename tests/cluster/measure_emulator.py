"""Print the link emulator's delay error and processor time. Run it by hand: it is not a test."""

import multiprocessing
import os
import random
import select
import socket
import statistics
import tempfile
import time
from pathlib import Path

from farpoint.cluster.emulator.commands import Route
from farpoint.cluster.emulator.network import Network
from farpoint.cluster.ports import HOST
from farpoint.cluster.processes import Lifeline

SITES = [f"s{index}" for index in range(40)]
SECONDS = 4
LOADERS = 3
PROBE_RTT_S = 0.0203
SMALL, LARGE = bytes(100), bytes(110_000)


def pair(network, source, site, rtt_s):
    with socket.create_server((HOST, 0)) as listener:
        route = Route(source, site, listener.getsockname()[1], rtt_s)
        ends = socket.create_connection((HOST, network.open([route])[route])), listener.accept()[0]
    for end in ends:
        end.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    return ends


def load(ends, small_per_s, large_per_s, seed):
    """Send to random ends at an even rate, and drain them all."""
    choose, poller, sink = random.Random(seed).choice, select.epoll(), bytearray(1 << 20)
    for end in ends:
        poller.register(end, select.EPOLLIN)
    started, sent = time.monotonic(), {SMALL: 0, LARGE: 0}
    while (elapsed := time.monotonic() - started) < SECONDS + 0.2:
        for message, rate in ((SMALL, small_per_s), (LARGE, large_per_s)):
            while sent[message] < min(elapsed, SECONDS) * rate:
                choose(ends).sendall(message)
                sent[message] += 1
        for fd, _ in poller.poll(0):
            os.readv(fd, [sink])
        time.sleep(0.0001)


def echo(end):
    while data := end.recv(1 << 20):
        end.sendall(data)


def errors_us(end):
    """Half of each echo's time beyond the round trip, the echo's own wake-ups included."""
    errors, deadline = [], time.monotonic() + SECONDS
    while (sent := time.monotonic()) < deadline:
        end.sendall(SMALL)
        end.recv(len(SMALL))
        errors.append((time.monotonic() - sent - PROBE_RTT_S) / 2 * 1e6)
    return sorted(errors)


def measure(network, probe, ends, small_per_s, large_per_s):
    loaders = [
        multiprocessing.Process(
            target=load,
            args=(ends[index::LOADERS], small_per_s / LOADERS, large_per_s / LOADERS, index),
        )
        for index in range(LOADERS)
    ]
    cpu_s = network.cpu_seconds()
    for loader in loaders:
        loader.start()
    errors = errors_us(probe)
    for loader in loaders:
        loader.join()
    cores = (network.cpu_seconds() - cpu_s) / SECONDS
    messages_per_s = small_per_s + large_per_s + 2 * len(errors) / SECONDS
    print(
        f"{small_per_s:6} small/s {large_per_s * len(LARGE) / 1e6:4.0f} MB/s: {cores:.2f} cores, "
        f"{cores / messages_per_s * 1e6:.0f} us a message; one-way error {errors[0]:.0f} least, "
        f"{statistics.median(errors):.0f} median, {errors[int(len(errors) * 0.99)]:.0f} p99 (us)"
    )


def main():
    rng, lifeline = random.Random(0), Lifeline()
    with tempfile.TemporaryDirectory() as folder:
        network = Network(dict.fromkeys(SITES, 1000), lifeline, Path(folder) / "log")
        for site in SITES:
            network.site_up(site, os.getpid())
        probe, far = pair(network, "probe", SITES[0], PROBE_RTT_S)
        multiprocessing.Process(target=echo, args=(far,), daemon=True).start()
        links = [(f"r{index}", rng.choice(SITES)) for index in range(1200)]
        links += [(a, b) for a in SITES for b in SITES if a != b]
        ends = [end for link in links for end in pair(network, *link, rng.uniform(0.02, 0.08))]
        time.sleep(0.2)
        for small_per_s, large_per_s in ((0, 0), (50_000, 0), (0, 2700), (50_000, 2700)):
            measure(network, probe, ends, small_per_s, large_per_s)
        network.close()


if __name__ == "__main__":
    main()
