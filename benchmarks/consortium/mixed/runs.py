"""Running the mix, on this machine or on real ones."""

import os
import signal
import subprocess
import time
from collections.abc import Callable, Iterable, Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor
from multiprocessing.process import BaseProcess
from pathlib import Path

import farpoint as fp
from benchmarks.consortium import crowd, local
from benchmarks.consortium.load import site_name
from benchmarks.consortium.mixed import cores, costs, models, outcomes, report, worker
from benchmarks.consortium.mixed.load import MIN_RECORDS, PERIOD_S, Job, Mix

ONE_POOL = "all"
"""The machine of sites that have no cores of their own."""


def _start(mix: Mix, job: Job, profile: Path, start_at: float, out: Path) -> BaseProcess:
    arrive_at, leave_at = (start_at + PERIOD_S * n for n in (job.arrives, mix.leaving_period(job)))
    return crowd.start(job, profile, arrive_at, leave_at, out, worker.run)


def _on(own_cores: Iterable[int], function: Callable, *arguments: object) -> None:
    """Confines the calling thread, and whatever it starts."""
    os.sched_setaffinity(0, own_cores)
    function(*arguments)


def on_this_machine(mix: Mix, site_cores: int, costs_folder: Path) -> outcomes.Evidence:
    names, all_cores = list(map(site_name, range(len(mix.rtt_ms)))), sorted(os.sched_getaffinity(0))
    own = {name: all_cores[n * site_cores :][:site_cores] for n, name in enumerate(names)}
    other_cores = all_cores[len(names) * site_cores :]
    if not other_cores:
        raise SystemExit(f"{len(all_cores)} cores leave the researchers none: give sites fewer")
    settings = {"executors_max": site_cores} if site_cores else {}
    # Release 0.1.0 takes only one cap for all.
    links = mix.mbit_s if len(set(mix.mbit_s)) > 1 else mix.mbit_s[0]
    known = costs.costs_in(costs_folder, mix.researchers)
    if unknown := [job for job in mix.researchers if job.name not in known]:
        costs.measure(unknown, costs_folder)
    os.sched_setaffinity(0, other_cores)
    with local.consortium(mix, links, models.synthetic, MIN_RECORDS, **settings) as run:
        if site_cores:
            with ThreadPoolExecutor(len(names)) as pool:
                list(pool.map(lambda name: _on(own[name], run.cluster.restart, name), names))
        start_at = _run(mix, run, _machines(run.cluster, own, other_cores), other_cores)
        evidence = gather(mix, run.folder, start_at, costs_folder)
    os.sched_setaffinity(0, all_cores)
    summarize(evidence)
    return evidence


def with_and_without_advice(mix: Mix, site_cores: int, costs_folder: Path) -> None:
    print("The exact mix")
    exact = on_this_machine(mix, site_cores, costs_folder)
    print("\nThe advised mix")
    advised = on_this_machine(exact.advised_mix(), site_cores, costs_folder)
    print("\nThe exact mix with uncapped links")
    uncapped = on_this_machine(mix.uncapped(), site_cores, costs_folder)
    rates = [report.slowest_rate(each.judge(plain=False)[0]) for each in (exact, advised, uncapped)]
    print("\nslowest 1%, steps/s: {:.2f} exact, {:.2f} advised, {:.2f} uncapped".format(*rates))


def _machines(
    cluster: "fp.LocalCluster", own: Mapping[str, list[int]], other_cores: list[int]
) -> dict[str, tuple[list[int], list[int]]]:
    """Each one's cores and doors."""
    doors = {name: cluster.pids(name)[0] for name in own}
    if not any(own.values()):
        return {ONE_POOL: (other_cores, list(doors.values()))}
    return {name: (own[name], [doors[name]]) for name in own} | {"clients": (other_cores, [])}


def _run(
    mix: Mix,
    run: local.Run,
    machines: Mapping[str, tuple[list[int], list[int]]],
    client_cores: list[int],
) -> float:
    start_at = time.time() + 2 + 0.02 * len(mix.researchers)
    for job in mix.researchers:
        run.processes[job.name] = _start(mix, job, run.profiles[job.name], start_at, run.folder)
        os.sched_setaffinity(run.processes[job.name].pid, client_cores)
    goes_on = _until_the_end(mix, start_at)
    with ThreadPoolExecutor(len(machines)) as pool:
        for watching in [
            pool.submit(_on, own_cores, cores.watch, run.folder, name, goes_on, doors)
            for name, (own_cores, doors) in machines.items()
        ]:
            watching.result()
    for process in run.processes.values():
        process.join()
    return start_at


def _until_the_end(mix: Mix, start_at: float) -> Callable[[], bool]:
    return lambda: time.time() < start_at + PERIOD_S * (mix.periods + 1)


def serve(command: list[str], number: int, host: str, out: Path) -> None:
    """Runs a site, and watches its machine."""
    out.mkdir(parents=True, exist_ok=True)
    with subprocess.Popen(command) as site:
        signal.signal(signal.SIGTERM, lambda *_: site.terminate())
        interface = cores.interface_of(host)
        try:
            cores.watch(out, site_name(number), lambda: site.poll() is None, [site.pid], interface)
        finally:
            site.terminate()
    raise SystemExit(site.returncode)


def work(mix: Mix, jobs: Sequence[Job], profiles: Path, start_at: float, out: Path) -> None:
    processes = [_start(mix, j, profiles / j.name / "profile.toml", start_at, out) for j in jobs]
    cores.watch(out, f"clients-{jobs[0].name}", _until_the_end(mix, start_at))
    for process in processes:
        process.join()
    for checkpoint in out.glob("*.checkpoint"):
        checkpoint.unlink()


def gather(mix: Mix, folder: Path, start_at: float, costs_folder: Path) -> outcomes.Evidence:
    measured = costs.costs_in(costs_folder, mix.researchers)
    records, samples = crowd.records_in(folder, worker.Record), cores.samples_in(folder)
    machines = [ONE_POOL if ONE_POOL in samples else site_name(n) for n in range(len(mix.rtt_ms))]
    names = {job.name for job in mix.researchers}
    for kind, missing in (
        ("cost", names - measured.keys()),
        ("record", names - {record.researcher.name for record in records}),
        ("samples", set(machines) - samples.keys()),
    ):
        if missing:
            raise SystemExit(f"no {kind} of {min(missing)}: gather every machine's output")
    return outcomes.Evidence(mix, start_at, records, measured, machines, samples)


def summarize(evidence: outcomes.Evidence) -> None:
    report.print_all(evidence)
    crowd.check_sample(evidence.records, len(evidence.records), 0, worker.equals_one_machine)
