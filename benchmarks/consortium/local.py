"""The consortium on this machine: sites, researchers and the link emulator share its cores."""

import contextlib
import random
import statistics
import tempfile
import time
from collections.abc import Callable, Iterator
from dataclasses import dataclass, field
from multiprocessing.process import BaseProcess
from pathlib import Path

import msgspec
import torch

import farpoint as fp
from benchmarks import harness
from benchmarks.consortium import crowd, report
from benchmarks.consortium.load import Load, Researcher, site_name
from farpoint import reference

SETTLE_S = 25.0
"""From the first connection to the start of the measured window."""
MIN_RECORDS = 10
PROBE = "probe"
PROBE_BYTES = 256 << 20


@dataclass
class Run:
    cluster: "fp.LocalCluster"
    load: Load
    folder: Path
    profiles: dict[str, Path]
    start_at: float = 0.0
    processes: dict[str, BaseProcess] = field(default_factory=dict)
    memory: list[tuple[float, int]] = field(default_factory=list)

    def launch(self, seconds: float, settle_s: float = SETTLE_S) -> tuple[float, float]:
        """Start everybody, and give the window to measure."""
        self.start_at = time.time() + 2 + 0.02 * len(self.load.researchers)
        begin = self.start_at + settle_s
        for researcher in self.load.researchers:
            self.start(researcher, self.start_at, begin + seconds + 2)
        return begin, begin + seconds

    def start(self, researcher: Researcher, start_at: float, stop_at: float) -> None:
        profile = self.profiles[researcher.name]
        self.processes[researcher.name] = crowd.start(
            researcher, profile, start_at, stop_at, self.folder
        )

    def resident_bytes(self) -> int:
        return sum(map(self.cluster.resident_bytes, self.cluster.site_names))

    def watch_until(self, until: float, every_s: float = 15) -> None:
        while (left_s := until - time.time()) > 0:
            if left_s > every_s:
                self.memory.append((time.time() - self.start_at, self.resident_bytes()))
            time.sleep(max(min(until - time.time(), every_s), 0))

    def finish(self) -> list:
        for process in self.processes.values():
            process.join()
        return crowd.records_in(self.folder)


def scans(dataset: str, site_number: int) -> dict[str, torch.Tensor]:
    return reference.synthetic_scans(site_number)


@contextlib.contextmanager
def consortium(
    load: Load,
    mbit_s: float | list[float | None] | None = 1000,
    synthetic: Callable = scans,
    min_records: int = MIN_RECORDS,
    **settings,
) -> Iterator[Run]:
    crowd.warm_up()
    with (
        fp.LocalCluster(len(load.rtt_ms), load.rtt_ms, mbit_s, **settings) as cluster,
        tempfile.TemporaryDirectory() as folder,
    ):
        for number, name in enumerate(cluster.site_names):
            for dataset in load.datasets():
                cluster.add_dataset(name, dataset, synthetic(dataset, number))
        profiles = {}
        for researcher in load.researchers:
            names = [site_name(number) for number in researcher.sites]
            profiles[researcher.name] = cluster.profile(researcher.name, names)
            for name in names:
                cluster.grant(name, researcher.dataset, researcher.name, "aggregates", min_records)
        print(f"the busiest site has {max(load.sessions().values())} sessions")
        yield Run(cluster, load, Path(folder), profiles)


def print_plain_speed() -> None:
    federation = reference.Federation.on_one_machine(range(4))
    plain = harness.timed(federation.local_step, harness.schedule(200, 0), 10)
    print(f"plain PyTorch: {plain.steps_s:.0f} steps/s, {plain.client_cpu_ms:.1f} CPU ms a step")


def full_load(
    load: Load, seconds: float, settle_s: float, checked: int, plot: Path | None, **settings
) -> None:
    print_plain_speed()
    with consortium(load, **settings) as run:
        begin, end = run.launch(seconds, settle_s)
        run.watch_until(begin)
        before = run.cluster.cpu_seconds()
        run.watch_until(end)
        after = run.cluster.cpu_seconds()
        records = run.finish()
    light = [record for record in records if record.researcher.kind == "plan"]
    crowd.check_sample(records, checked, load.researchers[0].seed)
    rates = [report.rate(record, begin, end) for record in light]
    cpu_s = {role: after[role] - before[role] for role in after}
    cpu_s["clients"] = sum(report.client_cpu_s(record, begin, end) for record in records)
    steps = sum(rates) * seconds
    print("CPU ms a step:", ", ".join(f"{r} {1000 * s / steps:.2f}" for r, s in cpu_s.items()))
    print(f"cores in use: {sum(cpu_s.values()) / seconds:.1f}")
    print("sites' resident GB:", " ".join(f"{size / 1e9:.2f}" for _, size in run.memory))
    report.print_start(light)
    report.print_errors(records)
    for kind in ("op by op", "large"):
        if others := [report.rate(r, begin, end) for r in records if r.researcher.kind == kind]:
            print(f"{len(others)} of kind {kind}: median {statistics.median(others):.2f} steps/s")
    if load.researchers[0].average_every == 1:
        shares = sorted(r / _floor(load, x.researcher) for r, x in zip(rates, light, strict=True))
        print(f"third slowest against their own floor: {shares[:3][-1]:.0%}")
    if plot:
        report.plot(plot, rates, run.memory)
    report.print_rates(light, begin, end)


def _floor(load: Load, researcher: Researcher) -> float:
    """Steps a second at one one-way delay between the researcher's two farthest sites."""
    return 1000 / (statistics.mean(sorted(load.rtt_ms[site] for site in researcher.sites)[-2:]) / 2)


def with_heavy_neighbours(load: Load) -> Load:
    """Makes one researcher a hoarder, and one in thirty each op by op and large."""
    count = max(len(load.researchers) // 30, 1)
    kinds = ["hoarder", *["op by op"] * count, *["large"] * count]
    changed = [
        msgspec.structs.replace(researcher, kind=kind)
        for researcher, kind in zip(load.researchers[-len(kinds) :], kinds, strict=True)
    ]
    return Load(load.rtt_ms, load.researchers[: -len(kinds)] + changed)


def failure_at_peak(load: Load, seconds: float, checked: int) -> None:
    """Kill the busiest site and a tenth of the clients, and cut off the fifth busiest site."""
    ranked = [site for site, _ in load.sessions().most_common()]
    killed_site, cut_site = ranked[0], ranked[min(4, len(ranked) - 1)]
    victims = random.Random(0).sample(load.researchers, len(load.researchers) // 10)
    with consortium(load) as run:
        cluster = run.cluster
        begin, _ = run.launch(seconds + 40)
        run.watch_until(begin)
        print(f"a dropped pointer went after {_reclaim_s(cluster, site_name(killed_site)):.1f} s")
        run.watch_until(begin + seconds)
        fault_at = time.time()
        for victim in victims:
            run.processes[victim.name].kill()
        cluster.cut(site_name(cut_site))
        cluster.kill(site_name(killed_site))
        spared = [
            researcher
            for researcher in load.researchers
            if researcher not in victims and {killed_site, cut_site}.isdisjoint(researcher.sites)
        ]
        alive = [name for name in cluster.site_names if name != site_name(killed_site)]
        expected = sum(len(researcher.sites) for researcher in spared)
        while sum(cluster.stats(name).sessions for name in alive) > expected:
            time.sleep(0.1)
        print(f"the lost sessions were all reclaimed after {time.time() - fault_at:.1f} s")
        records = run.finish()
    crowd.check_sample(records, checked, 0)
    report.print_errors(records)
    # Those who use both sites may be waiting for the silent one when the other dies.
    cut_off = [r for r in records if cut_site in r.researcher.sites]
    bereft = [r for r in records if killed_site in r.researcher.sites and r not in cut_off]
    for hit, fault in ((bereft, "kill"), (cut_off, "cut")):
        if waits := [r.failed_at - fault_at if r.error else float("inf") for r in hit]:
            print(
                f"{len(hit)} researchers got their error within {max(waits):.1f} s of the {fault}"
            )
    kept = [
        report.rate(record, fault_at, fault_at + 30) / report.rate(record, begin, fault_at)
        for record in records
        if record.researcher in spared
    ]
    print(f"{len(kept)} other researchers kept at least {min(kept, default=0):.0%} of their rate")


def _reclaim_s(cluster: "fp.LocalCluster", name: str) -> float:
    with cluster.connect(PROBE) as session:
        pointer = torch.ones(PROBE_BYTES // 4, device=session.sites[name].device)
        session.synchronize()
        held = cluster.stats(name).bytes
        del pointer
        dropped_at = time.time()
        while cluster.stats(name).bytes > held - PROBE_BYTES // 2:
            time.sleep(0.05)
        return time.time() - dropped_at


def soak(load: Load, minutes: float, checked: int, plot: Path | None) -> None:
    """Each researcher works for 30 to 90 s, leaves or (one in five) crashes, and comes back."""
    source = random.Random(load.researchers[0].seed)
    with consortium(load) as run:
        idle = run.resident_bytes()
        run.start_at = time.time()
        end = run.start_at + 60 * minutes
        crash_at: dict[str, float] = {}
        crashes = 0
        while (now := time.time()) < end:
            for researcher in load.researchers:
                process = run.processes.get(researcher.name)
                if process is None or not process.is_alive():
                    stop_at = min(now + source.uniform(30, 90), end)
                    crash_at[researcher.name] = stop_at - 5 if source.random() < 0.2 else end + 60
                    again = msgspec.structs.replace(researcher, seed=source.getrandbits(31))
                    run.start(again, now, stop_at)
                elif now > crash_at[researcher.name]:
                    process.kill()
                    crashes += 1
            if not run.memory or now - run.start_at > run.memory[-1][0] + 15:
                run.memory.append((now - run.start_at, run.resident_bytes()))
                print("after {:.0f} s: {:,} resident bytes".format(*run.memory[-1]), flush=True)
            time.sleep(1)
        records = run.finish()
        run.watch_until(time.time() + 50, every_s=5)
        after = run.resident_bytes()
    crowd.check_sample(records, checked, 0)
    report.print_errors(records)
    steady = [(at, size) for at, size in run.memory if 20 * minutes <= at <= 60 * minutes]
    times, sizes = zip(*steady, strict=True)
    growth = 600 * statistics.linear_regression(times, sizes).slope / statistics.mean(sizes)
    print(f"{len(records)} sessions ended and {crashes} crashed")
    print(f"resident memory {statistics.mean(sizes) / 1e9:.2f} GB, {growth:+.2%} in 10 minutes")
    print(f"idle {idle / 1e9:.2f} GB before, {after / 1e9:.2f} GB after ({after / idle - 1:+.1%})")
    if plot:
        long_enough = [record for record in records if len(record.completions) > 1]
        rates = [report.rate(r, r.completions[0][0], r.completions[-1][0]) for r in long_enough]
        report.plot(plot, rates, run.memory)
