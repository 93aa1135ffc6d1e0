"""Running the mix, on this machine or on real ones."""

import os
import signal
import subprocess
import time
from collections.abc import Sequence
from multiprocessing.process import BaseProcess
from pathlib import Path

import msgspec

from benchmarks.consortium import crowd, local
from benchmarks.consortium.load import site_name
from benchmarks.consortium.mixed import cores, costs, models, report, worker
from benchmarks.consortium.mixed.load import MIN_RECORDS, PERIOD_S, Job, Mix


def _start(job: Job, profile: Path, start_at: float, out: Path) -> BaseProcess:
    arrive_at, leave_at = start_at + PERIOD_S * job.arrives, start_at + PERIOD_S * job.leaves
    return crowd.start(job, profile, arrive_at, leave_at, out, worker.run)


def _check_and_measure(jobs: Sequence[Job], out: Path, checked: int) -> dict[str, costs.Cost]:
    records = crowd.records_in(out, worker.Record)
    crowd.check_sample(records, checked, jobs[0].seed, worker.equals_one_machine)
    # Half the cores, since each job has a client beside its site.
    count = min(max(len(os.sched_getaffinity(0)) // 2, 1), len(jobs))
    parts = crowd.in_parallel(costs.measure, [jobs[part::count] for part in range(count)])
    return {name: cost for part in parts for name, cost in part.items()}


def on_this_machine(mix: Mix, mbit_s: float | None, checked: int) -> None:
    mix = msgspec.structs.replace(mix, mbit_s=[mbit_s] * len(mix.rtt_ms))
    with local.consortium(mix, mbit_s, models.synthetic, MIN_RECORDS) as run:
        doors = [run.cluster.pids(name)[0] for name in run.cluster.site_names]
        start_at = time.time() + 2 + 0.02 * len(mix.researchers)
        for job in mix.researchers:
            run.processes[job.name] = _start(job, run.profiles[job.name], start_at, run.folder)
        samples = []
        for period in range(mix.periods + 1):
            time.sleep(max(start_at + PERIOD_S * period - time.time(), 0))
            samples.append(cores.sample(doors))
        for process in run.processes.values():
            process.join()
        run.cluster.close()
        records = crowd.records_in(run.folder, worker.Record)
        measured = _check_and_measure(mix.researchers, run.folder, checked)
    machines = ["this machine"] * len(doors)
    report.print_all(mix, records, measured, machines, {machines[0]: samples}, start_at)


def serve(command: list[str], number: int, out: Path) -> None:
    """Runs a site, and notes its machine's processor times every second."""
    out.mkdir(parents=True, exist_ok=True)
    with (
        subprocess.Popen(command) as site,
        (out / f"cores-{site_name(number)}.jsonl").open("wb", buffering=0) as log,
    ):
        signal.signal(signal.SIGTERM, lambda *_: site.terminate())
        try:
            while site.poll() is None:
                log.write(msgspec.json.encode(cores.sample([site.pid])) + b"\n")
                time.sleep(1)
        finally:
            site.terminate()
    raise SystemExit(site.returncode)


def work(jobs: Sequence[Job], profiles: Path, start_at: float, end_at: float, out: Path) -> None:
    for process in [_start(j, profiles / j.name / "profile.toml", start_at, out) for j in jobs]:
        process.join()
    time.sleep(max(end_at - time.time(), 0))
    measured = _check_and_measure(jobs, out, 1)
    (out / f"costs-{jobs[0].name}.json").write_bytes(msgspec.json.encode(measured))


def summarize(mix: Mix, folder: Path, start_at: float) -> None:
    measured = {}
    for path in folder.rglob("costs-*.json"):
        measured |= msgspec.json.decode(path.read_bytes(), type=dict[str, costs.Cost])
    if missing := [job.name for job in mix.researchers if job.name not in measured]:
        raise SystemExit(f"no costs for {missing[0]}: gather every part's output")
    machines = [site_name(number) for number in range(len(mix.rtt_ms))]
    decoder, samples = msgspec.json.Decoder(cores.Sample), {}
    for name in machines:
        if not (path := next(folder.rglob(f"cores-{name}.jsonl"), None)):
            raise SystemExit(f"cores-{name}.jsonl is missing: gather every site's output")
        samples[name] = decoder.decode_lines(path.read_bytes())
    records = crowd.records_in(folder, worker.Record)
    report.print_all(mix, records, measured, machines, samples, start_at)
