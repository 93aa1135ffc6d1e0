"""An emulator process. Its argument is the control socket; it ends when standard input does."""

import contextlib
import os
import resource
import sys
from multiprocessing.connection import Connection

import msgspec

from farpoint import linux
from farpoint.cluster.emulator import commands
from farpoint.cluster.emulator.link import Link
from farpoint.cluster.emulator.loop import READ, Loop
from farpoint.cluster.emulator.pacing import Wires

NICENESS = -10


class Switchboard:
    """This process's links, and the cuts and dead sites that govern them."""

    def __init__(self, loop: Loop, settings: commands.Settings) -> None:
        self._loop = loop
        self._wires = Wires(settings)
        self._links: list[Link] = []
        self._cuts: set[frozenset[str]] = set()
        self._door_fds: dict[str, int] = {}

    def obey(self, command: commands.Command) -> list[int]:
        match command:
            case commands.Open(routes):
                return [self._open(route).port for route in routes]
            case commands.SiteUp(site, pid):
                self._site_up(site, pid)
            case commands.SiteDown(site):
                self._site_down(site)
            case commands.Cut(ends):
                self._cuts.add(ends)
                self._update(self._touching(ends))
            case commands.Heal():
                self._cuts.clear()
                self._update(self._links)
            case commands.Reset(ends):
                victims = [each for link in self._touching(ends) for each in link.connections]
                for connection in victims:
                    connection.reset()
                return [len(victims)]
        return []

    def _open(self, route: commands.Route) -> Link:
        is_capped = self._wires.between(route.source, route.site)
        link = Link(self._loop, route, self._wires if is_capped else None)
        self._links.append(link)
        self._update([link])
        return link

    def _site_up(self, site: str, pid: int) -> None:
        self._site_down(site)
        door_fd = self._door_fds[site] = linux.pidfd_open(pid)
        self._loop.watch(door_fd, READ, lambda _: self._site_down(site))
        self._update(self._touching(frozenset([site])))

    def _site_down(self, site: str) -> None:
        if (door_fd := self._door_fds.pop(site, None)) is not None:
            self._loop.forget(door_fd)
            os.close(door_fd)
            self._update(self._touching(frozenset([site])))

    def _touching(self, ends: frozenset[str]) -> list[Link]:
        return [link for link in self._links if ends <= link.ends]

    def _update(self, links: list[Link]) -> None:
        for link in links:
            cut = any(ends <= link.ends for ends in self._cuts)
            link.update(site_up=link.route.site in self._door_fds, cut=cut)


def main() -> None:
    # A network does not queue for a processor. Without the right, a saturated machine adds delay.
    with contextlib.suppress(PermissionError):
        os.nice(NICENESS)
    _, files_max = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (files_max, files_max))
    control = Connection(int(sys.argv[1]))
    loop = Loop()
    board = Switchboard(loop, msgspec.json.decode(control.recv_bytes(), type=commands.Settings))
    decoder = msgspec.json.Decoder(commands.Command)

    def answer() -> None:
        control.send_bytes(msgspec.json.encode(board.obey(decoder.decode(control.recv_bytes()))))
        listen()

    def defer(_events: int) -> None:
        # Not amid a batch of events, whose descriptors a command could close and use again.
        loop.forget(control.fileno())
        loop.call_at(0, answer)

    def listen() -> None:
        loop.watch(control.fileno(), READ, defer)

    listen()
    loop.watch(sys.stdin.fileno(), READ, lambda _: sys.exit())
    loop.run()


if __name__ == "__main__":
    with contextlib.suppress(EOFError, ConnectionError):
        main()
