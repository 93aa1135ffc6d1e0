"""The mix's means alone, through production doors, over links with one queue each.

Run it as `python -m tests.simulation.measure_links`. Cores are free, a step takes a drawn time,
and no packet is lost. So it shows what the links' scheduling gives, in simulated time.
"""

import argparse
import itertools
import math
import random
import statistics
from collections import Counter
from pathlib import Path

import msgspec

from benchmarks.consortium.mixed import load, shares
from farpoint.config import Address, Credentials, SiteConfig
from farpoint.site import orders
from farpoint.site.door.door import Door
from farpoint.training import averaging
from farpoint.trust.tls import Identity
from farpoint.wire import frames, limits
from farpoint.wire.activity import Activity
from farpoint.wire.caller import Caller
from tests.simulation.clock import Clock, Process
from tests.simulation.network import Network

_UNUSED = Path("unused")
_ZEROS = bytes(limits.VALUE_PIECE_BYTES)
_SETTLE_S = 12


class Host(Process):
    def __init__(self, network, name):
        super().__init__(network.clock, name)
        self.now, self.later, self._network = network.clock.now, self.after, network

    def dial(self, site, handler):
        return self._network.dial(self, site, handler)


class Site(Host):
    """It is its door's ledger and executors too."""

    pid, kept_bytes = None, 0

    def __init__(self, network, name, names, researchers):
        super().__init__(network, name)
        peers = {peer: Address(peer, 1) for peer in names}
        credentials = Credentials(_UNUSED, _UNUSED, _UNUSED)
        stores = [_UNUSED / "a", _UNUSED / "b"]
        config = SiteConfig(name, peers[name], credentials, stores, _UNUSED / "state", peers)
        self._researchers = researchers
        self.door = Door(config, self, self._identify, lambda _: self, self)
        network.listeners[name] = (self, self.door)
        self.every(limits.TICK_S, self.door.tick)

    def _identify(self, end):
        return Identity("researcher" if end.remote in self._researchers else "site", end.remote)

    def is_computing(self):
        return True

    def send(self, order):
        if type(order) is orders.Arrive:
            parcel = frames.decode_parcel(order.parcel)
            arrive = self._researchers[parcel.researcher].arrive
            self.after(0, lambda: arrive(self.name, parcel.ticket, len(parcel.data)))


class Researcher(Host):
    """Each site steps, sends its terms, and steps again once it has the mean."""

    def __init__(self, network, job, step_s, sites, route):
        super().__init__(network, job.name)
        self.job, self.ends, self._step_s, self._route = job, [], step_s, route
        self._sites = {str(number): sites[number] for number in job.sites}
        self.summers, self._arrived, self._finished = {}, Counter(), Counter()

    def start(self):
        self._callers = {name: Caller(self, name, self) for name in self._sites}
        for name, caller in self._callers.items():
            caller.tick()
            self.every(limits.TICK_S, caller.tick)
            self.after(1, lambda name=name: self._compute(name, 0))

    def connected(self):
        pass

    def message(self, data):
        pass

    def ended(self, failure):
        raise failure.error()

    def arrive(self, site, ticket, size_bytes):
        number, is_mean = divmod(ticket, 2)
        self._arrived[site, ticket] += size_bytes
        summers, others = self.summers[number], len(self._sites) - 1
        part_bytes = self.job.mean_bytes // (len(summers) or 1)
        expected = part_bytes * (len(summers) if is_mean else others + 1)
        if self._arrived[site, ticket] < expected:
            return
        if summers and not is_mean:
            self._send(site, self._sites, ticket + 1, part_bytes)
            return
        steps = self.job.average_every
        self._sites[site].door.accounts.of(self.name).add(Activity(steps=steps))
        self._finished[number] += 1
        if self._finished[number] > others:
            self.ends.append(self.now())
        self._compute(site, number + 1)

    def _compute(self, site, number):
        def send():
            if number not in self.summers:
                chosen = self._route(list(self._callers.values()), self.job.mean_bytes)
                self.summers[number] = [list(self._sites)[each] for each in chosen]
            summers = self.summers[number]
            part_bytes = self.job.mean_bytes // (len(summers) or 1)
            self._send(site, summers or self._sites, 2 * number, part_bytes)

        self.after(self.job.average_every * self._step_s, send)

    def _send(self, site, targets, ticket, size_bytes):
        stream = self._callers[site].id
        to = [orders.Destination(n, self._callers[n].id, ticket) for n in targets if n != site]
        for start in range(0, size_bytes if to else 0, len(_ZEROS)):
            data = memoryview(_ZEROS)[: size_bytes - start]
            parcel = frames.Parcel(self.name, stream, stream, ticket, b"", None, start, 0, data)
            self._sites[site].door.report(orders.Transfer(stream, to, frames.encode(parcel)))
        if site in targets:
            self.arrive(site, ticket, size_bytes)


def route(callers, size_bytes):
    return averaging.summers_of(callers, size_bytes)


def rate(ends, every, start, end):
    """Rounds that straddle the window count by the part of their time within it."""
    spans = itertools.pairwise(ends)
    rounds = sum(max(min(b, end) - max(a, start), 0) / (b - a) for a, b in spans)
    return every * rounds / (min(end, ends[-1]) - start) if ends and ends[-1] > start else 0.0


def measure(sites, researchers, seconds, seed, verbose):
    mix, source = load.draw(sites, researchers, 60, seed), random.Random(seed)
    network = Network(Clock(), source, 0.02, 0, 0)
    one_way_s = {str(number): rtt_ms / 2000 for number, rtt_ms in enumerate(mix.rtt_ms)}
    network.line_delay_s = lambda *ends: statistics.fmean(
        one_way_s[end] for end in ends if end in one_way_s
    )
    averaging.fp.link_sharers = lambda caller: caller.link_sharers
    crowd, demands = {}, []
    doors = [Site(network, name, one_way_s, crowd) for name in one_way_s]
    for name, mbit_s in zip(one_way_s, mix.mbit_s, strict=True):
        network.give_line(name, mbit_s * 1e6 / 8)
    for job in mix.researchers:
        # The step's cost stands for waiting for a core too.
        step_s = math.exp(source.uniform(math.log(0.005), math.log(0.1)))
        crowd[job.name] = researcher = Researcher(network, job, step_s, doors, route)
        researcher.after(source.uniform(0, 3), researcher.start)
        job = msgspec.structs.replace(job, reads_loss=False)
        owed = shares.demand(job, mix, range(sites), step_s)
        links = [use for use in owed.uses if isinstance(use[0], tuple)]
        demands.append(shares.Demand(owed.alone, links, range(1), range(1)))
    network.clock.run(_SETTLE_S)
    start, before = network.clock.time, {k: line.carried_bytes for k, line in network.lines.items()}
    network.clock.run(seconds)
    capacities, end = shares.link_capacities(mix), network.clock.time
    for site in doors if verbose else ():
        used = [
            (line.carried_bytes - before[key]) / seconds / line.bytes_per_s
            for key, line in network.lines.items()
            if key[0] == site.name
        ]
        found = [each.bytes_s * 8e-6 for each in (site.door.link.incoming, site.door.link.outgoing)]
        print(
            f"site {site.name}, {len(site.door.sessions)} sessions, {mix.mbit_s[int(site.name)]}"
            f" Mbit/s: {used[0]:.0%} and {used[1]:.0%} used, held to {found[0]:.0f} and"
            f" {found[1]:.0f}"
        )
    rates = [rate(each.ends, each.job.average_every, start, end) for each in crowd.values()]
    owed = [each[0] for each in shares.equal_shares(demands, capacities)]
    ratios = sorted((rates[n] / owed[n], n) for n in range(researchers))
    for ratio, number in ratios[: 10 * verbose]:
        job = mix.researchers[number]
        print(
            f"{ratio:.2f} of {owed[number]:.2f} steps/s, {demands[number].alone:.1f} alone:"
            f" {job.mean_bytes} bytes every {job.average_every} at {job.sites},"
            f" summed by {[*crowd[job.name].summers.values()][-1] or 'all'}"
        )
    rank = math.ceil(researchers / 100)
    best = shares.best_for_slowest(demands, capacities, rank)
    print(
        f"seed {seed}: over share: third lowest {ratios[2][0]:.2f}, "
        f"tenth part {ratios[researchers // 10][0]:.2f}, median {ratios[researchers // 2][0]:.2f}; "
        f"slowest 1% {sorted(rates)[rank - 1]:.2f} steps/s of a best {best:.2f}"
    )


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    for option, default in {"sites": 16, "researchers": 100, "seconds": 20, "seed": 0}.items():
        parser.add_argument(f"--{option}", type=int, default=default)
    parser.add_argument("--verbose", action="store_true")
    measure(**vars(parser.parse_args()))
