"""What real links allow: the bytes of `training large`, from all to all at once, in plain TCP.

There is no TLS, and nothing is added up or waits for anything else. Start it on every host at
about the same time, each with its own number. The last host stands for the researcher: it starts
each round, and times it until all the others have said that they have their bytes.
"""

import socket
import statistics
import time
from concurrent.futures import ThreadPoolExecutor

import typer

_DIAL_S_MAX = 60.0


def dial(host: str, port: int) -> socket.socket:
    deadline = time.monotonic() + _DIAL_S_MAX
    while True:
        try:
            return socket.create_connection((host, port))
        except ConnectionRefusedError:
            if time.monotonic() > deadline:
                raise
            time.sleep(0.2)


def receive(sock: socket.socket, size_bytes: int) -> None:
    buffer = bytearray(min(size_bytes, 1 << 20))
    while size_bytes:
        if not (count := sock.recv_into(buffer, min(size_bytes, len(buffer)))):
            raise SystemExit("another host hung up")
        size_bytes -= count


def take_part(
    hosts: list[str], number: int, port: int, size_bytes: int, rounds: int, congestion: str
) -> None:
    with socket.create_server(("", port), backlog=len(hosts)) as listener:
        *outgoing, timer = [dial(host, port) for at, host in enumerate(hosts) if at != number]
        incoming = [listener.accept()[0] for _ in outgoing]
    for sock in outgoing:
        sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, congestion.encode())
    data = b"\1" * size_bytes
    with ThreadPoolExecutor(2 * len(outgoing)) as pool:
        timer.sendall(b".")
        for _ in range(1 + rounds):
            receive(timer, 1)
            jobs = [pool.submit(sock.sendall, data) for sock in outgoing]
            jobs += [pool.submit(receive, sock, size_bytes) for sock in incoming]
            for job in jobs:
                job.result()
            timer.sendall(b".")


def time_rounds(sites: int, port: int, rounds: int, pause_s: float) -> list[float]:
    with socket.create_server(("", port), backlog=sites) as listener:
        socks = [listener.accept()[0] for _ in range(sites)]
    for sock in socks:
        receive(sock, 1)
    times = []
    for _ in range(1 + rounds):
        time.sleep(pause_s)
        began = time.perf_counter()
        for sock in socks:
            sock.sendall(b".")
        for sock in socks:
            receive(sock, 1)
        times.append(time.perf_counter() - began)
    return times


def main(
    number: int,
    hosts: list[str],
    mbit_s: float = 1000,
    mb: float = 85,
    rounds: int = 3,
    pause_s: float = 0,
    port: int = 7401,
    congestion: str = "cubic",
) -> None:
    sites = len(hosts) - 1
    size_bytes = int(2 * mb * 1e6 / sites)
    if number < sites:
        take_part(hosts, number, port, size_bytes, rounds, congestion)
        return
    first_s, *times = time_rounds(sites, port, rounds, pause_s)
    median_s, floor_s = statistics.median(times), (sites - 1) * size_bytes * 8 / (mbit_s * 1e6)
    print(f"first round {first_s:.2f} s; later rounds, s:", *[f"{each:.2f}" for each in times])
    print(f"{median_s:.2f} s a round; floor {floor_s:.2f} s; {median_s / floor_s:.2f} x the floor")


if __name__ == "__main__":
    typer.run(main)
