"""A fault run on crowded sites: thin links, one core, Trainers, and faults of single processes."""

import argparse
import contextlib
import os
import signal
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import psutil

import farpoint as fp
from farpoint.site.door.admin import query
from tests.history import history, sampler
from tests.history.crowd import check, jobs
from tests.history.programs import DATASET, scans_of
from tests.history.run import (
    DRAIN_S,
    PAST_LEASE_S,
    PATIENCE_S,
    Clients,
    Nemesis,
    is_empty,
    is_warm,
    wait_for_successes,
    wait_until,
)
from tests.history.stops import send
from tests.store.helpers import flip_byte
from tests.training import one_machine

SETTINGS = {"rtt_ms": 20, "executors_max": 1, "cache_bytes": jobs.CACHE_BYTES}
MBIT_S = (60, 150, 400)
SETTLING_S = 13.0
"""A used executor is replaced after 10 s."""
SCHEDULES = {
    "crashes": {
        "links": (4.0, [("cut_client", 1), ("cut_sites", 4), ("cut_site", 0.5)]),
        "resets": (2.5, [("reset", 0)]),
        "rot": (0.5, [("flip_volume", 0)]),
        "sites": (7.0, [
            ("kill_executor", 0), ("kill_fork_server", 0), ("kill_executor", 0), ("kill_door", 1),
            ("kill_executor", 0), ("stop_executor", 2), ("kill_executor", 0), ("kill_site", 0),
        ]),
        "clients": (12.0, [("kill_client", 0)]),
    },
    "lost-sites": {
        "executors": (1.0, [("kill_executor", 0)]),
        "resets": (2.5, [("reset", 0)]),
        "clients": (9.0, [("kill_client", 0)]),
    },
    "long-stops": {
        "executors": (3.0, [("stop_executor", PAST_LEASE_S)]),
        "links": (15.0, [("cut_client", PAST_LEASE_S), ("cut_site", PAST_LEASE_S)]),
        "forks": (3.0, [("stop_fork_server", PAST_LEASE_S)]),
        "resets": (3.0, [("reset", 0)]),
        "clients": (20.0, [("kill_client", 0)]),
    },
    # Only faults that must cost nothing, so that every loss is a violation.
    "harmless": {
        "silences": (4.0, [
            ("stop_executor", 5), ("stop_door", 4), ("cut_sites", 6), ("stop_executor", 20),
            ("stop_fork_server", 5), ("freeze", 5), ("cut_site", 20), ("cut_client", 4),
        ]),
        "resets": (1.5, [("reset", 0)]),
        "rot": (0.5, [("flip_volume", 0)]),
        "forks": (25.0, [("kill_fork_server", 0)]),
    },
}  # fmt: skip


class Crowd(Clients):
    """Random programs as in the main run, and Trainers. A successor does the same kind of work."""

    def __init__(self, cluster, folder, seed, count, seats, job_names):
        super().__init__(cluster, folder, seed, count)
        self._seats, self._job_names, self._trainees = seats, job_names, {}

    def start(self):
        taken = {seat for name, seat in self._trainees.items() if name in self.living}
        if (seat := min(set(range(self._seats)) - taken, default=None)) is None:
            return super().start()
        name = f"{check.TRAINEE}{len(self._trainees)}"
        self._trainees[name] = seat
        for site in self._cluster.site_names:
            for dataset in (jobs.WARD, jobs.VOLUMES):
                self._cluster.grant(site, dataset, name, release="aggregates")
        arguments = [f"{name}={self._cluster.profile(name)}", "--seat", seat, "--seed", self._seed]
        arguments += ["--jobs", *self._job_names]
        self.living[name] = self.launch("tests.history.crowd.client", name, arguments)
        return None

    def is_at_work(self):
        logs = [self._folder / f"{name}.jsonl" for name in self._trainees]
        has_trained = all(log.exists() and b"StepDone" in log.read_bytes() for log in logs)
        return has_trained and all(is_warm(self._folder, name) for name in self.profiles)


class ProcessNemesis(Nemesis):
    def flip_volume(self, _):
        """Only in the first store, so every read must succeed."""
        site = self._site()

        def flip():
            with contextlib.suppress(FileNotFoundError):
                files = self._cluster.config(site).stores[0].glob("format-2/datasets/*/*")
                path = max(files, key=lambda each: each.stat().st_size)
                flip_byte(path, self._random.randrange(path.stat().st_size))

        self._inflict("flip", [site], flip)

    def stop_executor(self, seconds):
        """One that is computing, if there is one, since it holds a turn at the cores."""
        site = self._site()
        sessions = [each for each in query(self._cluster.config(site)).sessions if each.executor]
        if sessions:
            pid = _computing([each.executor for each in sessions], self._random)
            victims = [each.researcher for each in sessions if each.executor == pid]
            self._stop("stop_executor", [site], pid, seconds, victims=victims)

    def stop_door(self, seconds):
        site = self._site()
        self._stop("pause", [site], self._cluster.pids(site)[0], seconds)

    def stop_fork_server(self, seconds):
        site = self._site()
        if pid := self._fork_server(site):
            self._stop("stop_fork_server", [site], pid, seconds)

    def kill_fork_server(self, _):
        site = self._site()
        if pid := self._fork_server(site):
            self._inflict(
                "kill_fork_server", [site], lambda: send(psutil.Process(pid), signal.SIGKILL)
            )

    def kill_door(self, seconds):
        """The site's other processes must go by themselves."""
        site, cluster = self._site(), self._cluster

        def restart():
            wait_until(lambda: not cluster.pids(site), check.ORPHANED_S)
            if left := cluster.pids(site):
                self._inflict("orphans", [site], lambda: None, victims=left)
            cluster.restart(site)

        door = cluster.pids(site)[0]
        self._inflict("crash", [site], lambda: _kill_and_wait(door), seconds, restart)

    def _stop(self, kind, targets, pid, seconds, **details):
        with contextlib.suppress(psutil.NoSuchProcess):
            process = psutil.Process(pid)
            stop, resume = (lambda n=n: send(process, n) for n in (signal.SIGSTOP, signal.SIGCONT))
            self._inflict(kind, targets, stop, seconds, resume, **details)

    def _fork_server(self, site):
        """Executors have the same command line, but are not the door's children."""
        with contextlib.suppress(psutil.Error, IndexError):
            for child in psutil.Process(self._cluster.pids(site)[0]).children():
                if "farpoint.site.executor.fork_server" in child.cmdline():
                    return child.pid
        return None


def _kill_and_wait(pid):
    os.kill(pid, signal.SIGKILL)
    wait_until(lambda: psutil.Process(pid).status() == psutil.STATUS_ZOMBIE, PATIENCE_S)


def _computing(pids, source):
    for _ in range(500):
        with contextlib.suppress(psutil.Error):
            if psutil.Process(pid := source.choice(pids)).status() == psutil.STATUS_RUNNING:
                break
        time.sleep(0.002)
    return pid


def _footprint(cluster, site):
    processes = [psutil.Process(pid) for pid in cluster.pids(site)]
    door = processes[0]
    return (
        f"{site}: {len(processes)} processes, {cluster.resident_bytes(site) >> 20} MiB; its door "
        f"{door.memory_info().rss >> 20} MiB and {door.num_fds()} descriptors"
    )


def run(
    folder, seed, seconds, schedule, clients=2, seats=4, mbit_s=MBIT_S, job_names=jobs.USUAL_JOBS
):
    """Record `seconds` of faults under `folder`, and return the history."""
    records = Path(folder).resolve() / "history"
    records.mkdir(parents=True)
    settings = {"root": folder / "cluster", "mbit_s": mbit_s, **SETTINGS}
    with contextlib.ExitStack() as stack:
        cluster = stack.enter_context(fp.LocalCluster(len(one_machine.RECORDS), **settings))
        sites = cluster.site_names
        pool = stack.enter_context(ThreadPoolExecutor(len(sites) + len(SCHEDULES[schedule])))
        stopped = threading.Event()
        stack.callback(stopped.set)
        for site in sites:
            cluster.add_dataset(site, DATASET, scans_of(site))
            cluster.add_dataset(site, jobs.WARD, one_machine.scans_of(site))
            cluster.add_dataset(site, jobs.VOLUMES, {"scans": jobs.volumes()})
            pool.submit(sampler.sample, cluster.config(site), records, stopped)
            print("before,", _footprint(cluster, site))
        crowd = stack.enter_context(
            contextlib.closing(Crowd(cluster, records, seed, clients, seats, job_names))
        )
        for _ in range(clients + seats):
            crowd.start()
        wait_until(crowd.is_at_work, PATIENCE_S)
        deadline = time.monotonic() + seconds
        lanes = [
            pool.submit(ProcessNemesis(cluster, crowd, records, seed, name).run, *lane, deadline)
            for name, lane in SCHEDULES[schedule].items()
        ]
        for lane in lanes:
            lane.result()
        for site in sites:
            print("under load,", _footprint(cluster, site), query(cluster.config(site)).link)
        wait_for_successes(records, {"fit", "model", "sum"} if seats else set())
        crowd.finish()
        wait_until(lambda: all(is_empty(cluster, site) for site in sites), DRAIN_S)
        time.sleep(SETTLING_S)
        stopped.set()
        for site in sites:
            print("after,", _footprint(cluster, site), flush=True)
        if clients:
            crowd.read_back()
    return history.load(records)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", type=Path, help="a new folder, for histories and logs")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--schedule", choices=SCHEDULES, default="crashes")
    parser.add_argument("--seconds", type=float, default=300)
    parser.add_argument("--clients", type=int, default=2, help="who run random programs")
    parser.add_argument("--trainers", type=int, default=4)
    parser.add_argument("--mbit-s", type=float, nargs=len(MBIT_S), default=MBIT_S)
    parser.add_argument("--jobs", nargs="+", choices=jobs.JOBS, default=jobs.USUAL_JOBS)
    options = parser.parse_args()
    folder = options.folder / f"{options.schedule}-{options.seed}"
    run(
        folder,
        options.seed,
        options.seconds,
        options.schedule,
        options.clients,
        options.trainers,
        options.mbit_s,
        options.jobs,
    )
    return check.report(folder / "history")


if __name__ == "__main__":
    sys.exit(main())
