"""The cluster's handle on its emulator processes."""

import math
import os
import sys
import threading
from collections.abc import Mapping, Sequence
from multiprocessing.connection import Pipe
from pathlib import Path

import msgspec

from farpoint import linux
from farpoint.cluster.emulator import commands
from farpoint.cluster.emulator.pacing import CLOCK_BYTES_PER_SITE
from farpoint.cluster.processes import Lifeline, ProcessGroup
from farpoint.errors import SetupError

# Fewer, busier processes cost a little less in all, but their worst delays grow to milliseconds.
SITES_PER_PROCESS = 8


class _Shard:
    def __init__(self, settings: commands.Settings, lifeline: Lifeline, log: Path) -> None:
        self._control, far_end = Pipe()
        self._lock = threading.Lock()
        with far_end:
            self.group = ProcessGroup(
                [sys.executable, "-P", "-m", "farpoint.cluster.emulator", str(far_end.fileno())],
                log,
                stdin=lifeline.fd,
                pass_fds=[far_end.fileno(), settings.clocks_fd],
            )
        self._control.send_bytes(msgspec.json.encode(settings))

    def ask(self, command: commands.Command) -> list[int]:
        with self._lock:
            try:
                self._control.send_bytes(msgspec.json.encode(command))
                return msgspec.json.decode(self._control.recv_bytes(), type=list[int])
            except (EOFError, OSError):
                raise SetupError(f"the link emulator has stopped{self.group.log_tail()}") from None
            except BaseException:
                # Interrupted: the next command would be given this one's answer.
                self._control.close()
                raise

    def close(self) -> None:
        self.group.kill()
        self._control.close()


class Network:
    """Every method returns once its change is in force."""

    def __init__(self, mbit_s: Mapping[str, float | None], lifeline: Lifeline, log: Path) -> None:
        """`mbit_s` has every site, with its cap or None."""
        sites = list(mbit_s)
        caps = {site: rate * 1e6 / 8 for site, rate in mbit_s.items() if rate}
        clocks_fd = linux.memfd_create("farpoint-wires")
        try:
            os.ftruncate(clocks_fd, CLOCK_BYTES_PER_SITE * len(sites))
            settings = commands.Settings(caps, clocks_fd)
            count = math.ceil(len(sites) / SITES_PER_PROCESS)
            self._shards = [_Shard(settings, lifeline, log) for _ in range(count)]
        finally:
            os.close(clocks_fd)
        self._shard_of = {site: self._shards[index % count] for index, site in enumerate(sites)}

    def open(self, routes: Sequence[commands.Route]) -> dict[commands.Route, int]:
        """Make a link for each route, and give the ports to dial."""
        ports: dict[commands.Route, int] = {}
        for shard in self._shards:
            if own := [route for route in routes if self._shard_of[route.site] is shard]:
                ports.update(zip(own, shard.ask(commands.Open(own)), strict=True))
        return ports

    def site_up(self, site: str, pid: int) -> None:
        self._shard_of[site].ask(commands.SiteUp(site, pid))

    def site_down(self, site: str) -> None:
        self._shard_of[site].ask(commands.SiteDown(site))

    def cut(self, *ends: str) -> None:
        self._ask_all(commands.Cut(frozenset(ends)))

    def heal(self) -> None:
        self._ask_all(commands.Heal())

    def reset(self, *ends: str) -> int:
        return sum(self._ask_all(commands.Reset(frozenset(ends))))

    def cpu_seconds(self) -> float:
        return sum(shard.group.cpu_seconds() for shard in self._shards)

    def close(self) -> None:
        for shard in self._shards:
            shard.close()

    def _ask_all(self, command: commands.Command) -> list[int]:
        return [number for shard in self._shards for number in shard.ask(command)]
