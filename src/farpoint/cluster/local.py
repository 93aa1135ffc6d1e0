"""`LocalCluster`: a consortium on one machine, for trying, testing and measuring."""

from __future__ import annotations

import contextlib
import math
import os
import shutil
import sys
import tempfile
import threading
import time
import weakref
from collections.abc import Iterable, Mapping, Sequence
from pathlib import Path
from typing import TYPE_CHECKING, Any, Literal, Self

from farpoint import native
from farpoint.cluster.emulator.commands import Route
from farpoint.cluster.emulator.network import Network
from farpoint.cluster.folder import Folder
from farpoint.cluster.ports import HOST, reserve_port
from farpoint.cluster.processes import Lifeline, ProcessGroup
from farpoint.config import (
    Address,
    Credentials,
    Profile,
    SiteConfig,
    check_name,
)
from farpoint.errors import SetupError
from farpoint.trust.tls import Identity

if TYPE_CHECKING:
    import torch

    from farpoint.client.session import Session
    from farpoint.site.policy.steward import Steward
    from farpoint.wire.descriptions import FieldDescription
    from farpoint.wire.replies import Usage

SITES_MAX = 100
START_TIMEOUT_S = 300.0
STOP_TIMEOUT_S = 5.0

_OWN_SETTINGS = ("name", "listen", "credentials", "stores", "state", "peers")


class LocalCluster:
    """Real site processes, `site-00` onwards, on loopback behind emulated links.

    `rtt_ms` is one round trip, or one for each site; between two sites it is the mean of theirs.
    `mbit_s` caps the sites' links in each direction: one rate, or one for each site, with None for
    no cap. Data under `root` is kept for the next cluster there; with no `root` it is deleted.
    Other keywords are `SiteConfig` fields, for every site.
    """

    def __init__(
        self,
        sites: int = 4,
        rtt_ms: float | Sequence[float] = 40,
        # Caps the links, to show how a program fares on thin ones; it gains no speed. Off, since a
        # cap slows every trial. Give it to try your consortium's rates. See
        # journal/link-emulator.md.
        mbit_s: float | Sequence[float | None] | None = None,
        root: str | os.PathLike[str] | None = None,
        **settings: Any,
    ) -> None:
        _check_arguments(sites, settings)
        native.check_site()
        self.site_names = [f"site-{index:02}" for index in range(sites)]
        self._rtt_ms = dict(zip(self.site_names, _round_trips(rtt_ms, sites), strict=True))
        self._mbit_s = dict(zip(self.site_names, _caps(mbit_s, sites), strict=True))
        self._groups: dict[str, ProcessGroup] = {}
        self._past_cpu_s = 0.0
        self._links: dict[tuple[str, str], Address] = {}
        self._researchers: dict[str, Credentials] = {}
        self._profile_lock = threading.Lock()
        self._resources = contextlib.ExitStack()
        self._finalizer = weakref.finalize(self, _release, self._resources, os.getpid())
        try:
            self._set_up(root, settings)
            self._start(self.site_names)
        except BaseException:
            self.close()
            raise

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def close(self) -> None:
        """Stop every process."""
        self._finalizer()

    def config(self, site: str) -> SiteConfig:
        return self._configs[self._site(site)]

    def config_path(self, site: str) -> Path:
        """The site's TOML file, for the steward's commands."""
        return self._folder.config_path(self._site(site))

    def log_path(self, site: str) -> Path:
        return self._folder.log(self._site(site))

    def add_dataset(
        self,
        site: str,
        name: str,
        fields: Mapping[str, torch.Tensor],
        descriptions: Mapping[str, FieldDescription] | None = None,
    ) -> None:
        """Import protected data, as a steward would, with what its fields' numbers mean."""
        self._steward(site).add_dataset(name, dict(fields), descriptions=descriptions)

    def append(self, site: str, name: str, fields: Mapping[str, torch.Tensor]) -> range:
        """Add records to an import, as a steward would. It gives their lasting ids."""
        return self._steward(site).append(name, dict(fields))

    def withdraw(self, site: str, name: str, ids: Iterable[int]) -> None:
        """Erase the records with these ids from an import, and from all that holds them."""
        self._steward(site).withdraw(name, [int(each) for each in ids])

    def grant(
        self,
        site: str,
        dataset: str,
        researcher: str = "researcher",
        release: Literal["private", "aggregates"] | None = None,
        min_records: int | None = None,
        expires: float | None = None,
        epsilon: float | None = None,
    ) -> None:
        """Give a grant, by default a private one at ε = 8, or change one and keep its other limits.

        `expires` is in seconds since 1970, or `math.inf` for never.
        """
        self._steward(site).grant(dataset, researcher, release, min_records, expires, epsilon)

    def revoke(self, site: str, dataset: str, researcher: str = "researcher") -> None:
        self._steward(site).revoke(dataset, researcher)

    def profile(self, researcher: str = "researcher", sites: Iterable[str] | None = None) -> Path:
        """A path for `connect`, listing `sites` or else all of them."""
        if researcher in self._rtt_ms:
            raise SetupError(f"{researcher} is a site: give the researcher another name")
        identity = Identity("researcher", researcher)
        names = self.site_names if sites is None else sorted({self._site(site) for site in sites})
        with self._profile_lock:
            self._open_links((researcher, site) for site in names)
            if researcher not in self._researchers:
                self._researchers[researcher] = self._folder.credentials(identity)
            addresses = {site: self._links[researcher, site] for site in names}
            profile = Profile(self._researchers[researcher], addresses)
            return self._folder.write_profile(profile, restricted=sites is not None)

    def connect(self, researcher: str = "researcher", **options: Any) -> Session:
        from farpoint.client.session import connect

        return connect(self.profile(researcher), **options)

    def stats(self, site: str) -> Usage:
        """The objects, bytes and sessions that a running site holds."""
        from farpoint.site.door.admin import query

        return query(self.config(site)).usage

    def pids(self, site: str) -> list[int]:
        """The site's living processes, the door first."""
        return self._group(site).pids()

    def executor_pids(self, site: str) -> list[int]:
        from farpoint.site.door.admin import query

        return query(self.config(site)).executors

    def resident_bytes(self, site: str) -> int:
        """The memory of all the site's processes, with shared pages counted once."""
        return self._group(site).resident_bytes()

    def cpu_seconds(self) -> dict[str, float]:
        """Processor time so far of all `sites` and of the `emulator`, dead processes included."""
        sites_s = self._past_cpu_s + sum(group.cpu_seconds() for group in self._groups.values())
        return {"sites": sites_s, "emulator": self._network.cpu_seconds()}

    def kill(self, site: str) -> None:
        """SIGKILL all of a site's processes."""
        group = self._group(site)
        # First, so that whoever sees a connection close and dials again is refused.
        self._network.site_down(site)
        group.kill()

    def restart(self, site: str) -> None:
        """Start a site again at the same address, killing it first if it runs."""
        self.kill(site)
        self._past_cpu_s += self._group(site).cpu_seconds()
        self._start([site])

    def pause(self, site: str) -> None:
        self._group(site).pause(self._lifeline)

    def resume(self, site: str) -> None:
        self._group(site).resume()

    def cut(self, a: str, b: str | None = None) -> None:
        """Let nothing pass between two sites or researchers, or between `a` and anybody."""
        self._network.cut(*self._ends(a, b))

    def heal(self) -> None:
        """End all cuts. Connections that are still open carry on, and lose nothing."""
        self._network.heal()

    def reset(self, a: str, b: str | None = None) -> int:
        """Reset the connections of `a` (with `b`), in mid-frame if busy, and count them."""
        return self._network.reset(*self._ends(a, b))

    def _set_up(self, root: str | os.PathLike[str] | None, settings: dict[str, Any]) -> None:
        resources = self._resources
        if root is None:
            root = tempfile.mkdtemp(prefix="farpoint-")
            resources.callback(shutil.rmtree, root, ignore_errors=True)
        self.root = Path(root).resolve()
        self._folder = resources.enter_context(contextlib.closing(Folder(self.root)))
        self._ports = {
            site: resources.enter_context(reserve_port()).getsockname()[1]
            for site in self.site_names
        }
        self._configs: dict[str, SiteConfig] = {}
        self._lifeline = resources.enter_context(contextlib.closing(Lifeline()))
        network = Network(self._mbit_s, self._lifeline, self._folder.log("emulator"))
        self._network = resources.enter_context(contextlib.closing(network))
        resources.callback(_stop_sites, self._groups, self._configs)
        self._open_links((a, b) for a in self.site_names for b in self.site_names if a != b)
        for site, port in self._ports.items():
            peers = {peer: self._links[site, peer] for peer in self.site_names if peer != site}
            self._configs[site] = self._folder.write_site(
                site, Address(HOST, port), peers, settings
            )

    def _open_links(self, pairs: Iterable[tuple[str, str]]) -> None:
        routes = []
        for source, site in pairs:
            if (source, site) not in self._links:
                rtt_ms = (self._rtt_ms[site] + self._rtt_ms.get(source, self._rtt_ms[site])) / 2
                routes.append(Route(source, site, self._ports[site], rtt_ms / 1000))
        for route, port in self._network.open(routes).items():
            self._links[route.source, route.site] = Address(HOST, port)

    def _start(self, sites: Sequence[str]) -> None:
        lifeline_fd = self._lifeline.fd
        for site in sites:
            arguments = [str(self.config_path(site)), "--lifeline-fd", str(lifeline_fd)]
            command = [sys.executable, "-P", "-m", "farpoint.site", *arguments]
            self._groups[site] = ProcessGroup(command, self.log_path(site), pass_fds=[lifeline_fd])
        deadline = time.monotonic() + START_TIMEOUT_S
        for site in sites:
            group = self._groups[site]
            if group.read_line(deadline - time.monotonic()) != b"ready\n":
                group.wait(STOP_TIMEOUT_S)
                group.kill()
                raise SetupError(f"{site} did not start{group.log_tail()}")
            self._network.site_up(site, group.pid)

    def _steward(self, site: str) -> Steward:
        from farpoint.site.policy.steward import Steward

        return Steward(self.config(site))

    def _group(self, site: str) -> ProcessGroup:
        return self._groups[self._site(site)]

    def _site(self, name: str) -> str:
        if name not in self._rtt_ms:
            first, last = self.site_names[0], self.site_names[-1]
            raise SetupError(f"there is no site {name!r}: the sites are {first} to {last}")
        return name

    def _ends(self, a: str, b: str | None) -> list[str]:
        ends = [a] if b is None else [a, b]
        for name in ends:
            check_name("researcher", name)
        if b is not None and (a == b or self._rtt_ms.keys().isdisjoint(ends)):
            raise SetupError(f"no link joins {a} and {b}: name a site and somebody else")
        return ends


def _check_arguments(sites: int, settings: dict[str, Any]) -> None:
    if not isinstance(sites, int) or not 0 < sites <= SITES_MAX:
        raise SetupError(f"cannot start {sites!r} sites: give a number from 1 to {SITES_MAX}")
    allowed = [name for name in SiteConfig.__struct_fields__ if name not in _OWN_SETTINGS]
    for name in settings.keys() - allowed:
        raise SetupError(f"a local cluster has no setting {name}: it has {', '.join(allowed)}")


def _round_trips(rtt_ms: float | Sequence[float], sites: int) -> list[float]:
    each = list(rtt_ms) if isinstance(rtt_ms, Iterable) else [rtt_ms] * sites
    if len(each) != sites or not all(0 <= value < math.inf for value in each):
        raise SetupError(f"rtt_ms is {rtt_ms}: give one round trip of 0 or more, or {sites}")
    return [float(value) for value in each]


def _caps(mbit_s: float | Sequence[float | None] | None, sites: int) -> list[float | None]:
    each = list(mbit_s) if isinstance(mbit_s, Iterable) else [mbit_s] * sites
    if len(each) != sites or not all(rate is None or 0 < rate < math.inf for rate in each):
        raise SetupError(
            f"mbit_s is {mbit_s}: give a positive rate or None for no cap, or {sites} of those"
        )
    return [None if rate is None else float(rate) for rate in each]


def _stop_sites(groups: dict[str, ProcessGroup], configs: dict[str, SiteConfig]) -> None:
    for group in groups.values():
        group.terminate()
    deadline = time.monotonic() + STOP_TIMEOUT_S
    for site, group in groups.items():
        group.wait(deadline - time.monotonic())
        group.kill()
        # A killed site leaves its socket, which may lie outside the root.
        with contextlib.suppress(OSError):
            configs[site].admin_socket.unlink()


def _release(resources: contextlib.ExitStack, owner_pid: int) -> None:
    # A forked child that exits must leave its parent's cluster alone.
    if os.getpid() == owner_pid:
        resources.close()
