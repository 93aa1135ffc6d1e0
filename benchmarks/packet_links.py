"""Sites behind links that queue and drop packets, so that TCP itself acts. It needs root.

`python -m benchmarks.packet_links --sites 2 --mbit-s 100 -- COMMAND...` starts the sites, and runs
the command with a `--profile` for each researcher. Each site and the clients have a network
namespace of their own, with one tunnel device, and this process carries the packets between them.
"""

import contextlib
import ctypes
import fcntl
import heapq
import itertools
import os
import select
import struct
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import typer

from farpoint import config
from farpoint.cluster.folder import Folder
from farpoint.trust.tls import Identity

CLONE_NEWNET, TUNSETIFF, TUN_WITHOUT_HEADER = 0x4000_0000, 0x4004_54CA, 0x1001
PORT, START_S = 7000, 15


def address(number: int) -> str:
    return f"10.0.0.{number + 1}"


def enter_new_namespace(number: int, mtu: int) -> int:
    """Gives its tunnel. Processes started from now on are in it."""
    if ctypes.CDLL(None).unshare(CLONE_NEWNET):
        raise SystemExit("a network namespace could not be made: run this as root")
    tunnel = os.open("/dev/net/tun", os.O_RDWR | os.O_NONBLOCK)
    fcntl.ioctl(tunnel, TUNSETIFF, struct.pack("16sH22x", b"wan", TUN_WITHOUT_HEADER))
    script = (
        f"link set lo up\naddress add {address(number)}/24 dev wan\n"
        f"link set wan up mtu {mtu} txqueuelen 10000\n"
    )
    subprocess.run(["ip", "-batch", "-"], input=script, text=True, check=True)
    return tunnel


def carry(
    tunnels: list[int], bytes_s: float, one_way_s: float, queue_s: float, work: subprocess.Popen
) -> None:
    """Every tunnel but the last, the clients', has a queue each way, which drops when full."""
    free_at = {(tunnel, way): 0.0 for tunnel in tunnels[:-1] for way in ("in", "out")}
    due: list[tuple[float, int, int, bytes, bool]] = []
    order = itertools.count()

    def passed_at(line: tuple[int, str], packet: bytes, now: float) -> float | None:
        if line not in free_at:
            return now
        if free_at[line] > now + queue_s:
            return None
        free_at[line] = max(free_at[line], now) + len(packet) / bytes_s
        return free_at[line]

    while due or work.poll() is None:
        wait_s = max(due[0][0] - time.monotonic(), 0) if due else 0.1
        for source in select.select(tunnels, [], [], wait_s)[0]:
            with contextlib.suppress(BlockingIOError):
                for _ in range(64):
                    packet = os.read(source, 65536)
                    is_routed = packet[0] >> 4 == 4 and 0 < packet[19] <= len(tunnels)
                    if is_routed and (at := passed_at((source, "out"), packet, time.monotonic())):
                        target = tunnels[packet[19] - 1]
                        heapq.heappush(due, (at + one_way_s, next(order), target, packet, False))
        now = time.monotonic()
        while due and due[0][0] <= now:
            at, _, target, packet, has_passed = heapq.heappop(due)
            if has_passed:
                os.write(target, packet)
            elif passed := passed_at((target, "in"), packet, at):
                heapq.heappush(due, (passed, next(order), target, packet, True))
        if not next(order) % 1024 and work.poll() is not None:
            return


def main(
    command: list[str],
    sites: int = 2,
    researchers: int = 11,
    mbit_s: float = 100,
    rtt_ms: float = 40,
    queue_ms: float = 70,
    mtu: int = 1500,
) -> None:
    with contextlib.ExitStack() as stack:
        folder = Folder(root := Path(stack.enter_context(tempfile.TemporaryDirectory())))
        addresses = {f"site-{n:02}": config.Address(address(n), PORT) for n in range(sites)}
        tunnels = []
        for number, (name, own) in enumerate(addresses.items()):
            folder.write_site(name, own, {k: v for k, v in addresses.items() if k != name}, {})
            tunnels.append(enter_new_namespace(number, mtu))
            serve = [sys.executable, "-m", "farpoint.site", str(root / name / "site.toml")]
            log = stack.enter_context((root / f"{name}.log").open("w"))
            site = stack.enter_context(subprocess.Popen(serve, stdout=log, stderr=log))
            stack.callback(site.terminate)
        for number in range(researchers):
            credentials = folder.credentials(Identity("researcher", f"r{number}"))
            folder.write_profile(config.Profile(credentials, addresses), restricted=False)
            command += ["--profile", str(root / "researchers" / f"r{number}" / "profile.toml")]
        tunnels.append(enter_new_namespace(sites, mtu))
        time.sleep(START_S)
        work = stack.enter_context(subprocess.Popen(command))
        carry(tunnels, mbit_s * 1e6 / 8, rtt_ms / 2000, queue_ms / 1000, work)
    raise SystemExit(work.returncode)


if __name__ == "__main__":
    typer.run(main)
