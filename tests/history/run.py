"""A fault run on a local cluster: clients under load, a nemesis and samplers, then the checker."""

import argparse
import contextlib
import fcntl
import itertools
import os
import random
import resource
import shutil
import signal
import subprocess
import sys
import threading
import time
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from pathlib import Path

import psutil
import torch

import farpoint as fp
from farpoint.site.door.admin import query
from tests.history import check, history, sampler, stops
from tests.history.programs import DATASET, scans_of
from tests.steward.old_folders import COMBINATIONS, OldFolders
from tests.store.helpers import flip_byte

ROOT = Path(__file__).parents[2]
PAST_LEASE_S = 33.0
WARM_UP_CALLS = 400
PATIENCE_S = 120.0
DRAIN_S = 35.0
LOCK_PATIENCE_S = 3.0
FLOOD_ELEMENTS = 2 << 20
UNLIMITED = resource.RLIM_INFINITY

# Lanes run side by side. Each takes its faults in this order once, so that a short run has the
# chief kinds, and then shuffled. A lane is its mean gap and its faults, with their seconds.
SCHEDULES = {
    "leases": {
        "links": (6.0, [
            ("cut_client", PAST_LEASE_S), ("cut_sites", 3), ("cut_client", 2), ("cut_site", 25),
            ("cut_client", 25), ("cut_sites", 25), ("cut_sites", PAST_LEASE_S), ("cut_site", 5),
            ("cut_site", PAST_LEASE_S),
        ]),
        "sites": (4.0, [
            ("reset", 0), ("kill_executor", 0), ("pause", 3), ("kill_site", 1), ("reset", 0),
            ("kill_executor", 0), ("reset", 0), ("pause", 1), ("kill_site", 0), ("reset", 0),
            ("reset", 0), ("pause", 10), ("stop_site", 1), ("reset", 0), ("pause", PAST_LEASE_S),
        ]),
        "clients": (15.0, [
            ("kill_client", 0), ("freeze", 4), ("freeze", PAST_LEASE_S), ("freeze", 20),
        ]),
    },
    "storm": {
        "links": (2.0, [
            ("cut_client", 0.3), ("cut_sites", 1), ("cut_site", 0.2), ("cut_client", 3),
        ]),
        "resets": (0.7, [("reset", 0)]),
        "sites": (2.0, [
            ("kill_executor", 0), ("pause", 0.5), ("kill_site", 0), ("kill_executor", 0),
            ("stop_site", 0.2), ("kill_executor", 0),
        ]),
        "clients": (8.0, [("freeze", 1), ("freeze", 0.3), ("freeze", 3), ("kill_client", 0)]),
    },
    "old-folders": {
        "sites": (1.0, [("old_folders", 0), ("old_folders", 0), ("kill_executor", 0)]),
        "resets": (2.0, [("reset", 0)]),
    },
    "disks": {
        "rot": (0.2, [("flip", 0)]),
        "disks": (2.0, [("slow_disk", 2), ("full_disk", 1), ("slow_disk", 0.3), ("full_disk", 3)]),
        "sites": (8.0, [("kill_executor", 0), ("kill_site", 0)]),
    },
    # A stop outlasts what the checker allows a neighbour's call, and a flood excuses nothing.
    "neighbours": {
        "stops": (1.0, [("stop_executor_in_lock", 18), ("stop_executor_in_lock", 2)]),
        "floods": (1.0, [("flood", 8)]),
        "sites": (6.0, [("reset", 0), ("kill_executor", 0)]),
    },
    "mishaps": {
        "disks": (1.0, [
            ("copy_in_a_backup", 2), ("unmount", 2), ("stray_files", 0), ("kill_site", 0),
            ("copy_in_a_backup", 0.3), ("unmount", 0.3),
        ]),
        "rot": (0.5, [("spoil_file", 0)]),
    },
    # Only faults that must cost nothing, so that every loss is a violation.
    "harmless": {
        "silences": (5.0, [
            ("cut_client", 25), ("pause", 5), ("cut_sites", 25), ("freeze", 20), ("cut_site", 25),
            ("pause", 20),
        ]),
        "resets": (1.0, [("reset", 0)]),
    },
}  # fmt: skip


class Clients:
    """The researchers' processes. One that is killed has a successor under a new name."""

    def __init__(self, cluster, folder, seed, count):
        self._cluster, self._folder, self._seed, self._count = cluster, folder, seed, count
        self.profiles, self.living, self._processes = {}, {}, []

    def start(self):
        number = len(self.profiles)
        name = f"r{number}"
        for site in self._cluster.site_names:
            self._cluster.grant(site, DATASET, name, release="aggregates")
        self.profiles[name] = self._cluster.profile(name)
        friends = [f"r{other}" for other in range(max(number - self._count, 0), number + 3)]
        options = ["--seed", self._seed, "--threads", 1 + number % 3, "--friends", *friends]
        self.living[name] = self._spawn([name], options)

    def finish(self):
        (self._folder / "stop").touch()
        self._wait(self.living.values())

    def read_back(self):
        self._wait([self._spawn(self.profiles, ["--read-back"])])

    def close(self):
        for process in self._processes:
            process.kill()
            process.wait()

    def _spawn(self, names, options):
        entries = [f"{name}={self.profiles[name]}" for name in names]
        return self.launch("tests.history.client", next(iter(names)), [*entries, *options])

    def launch(self, module, name, arguments):
        command = [sys.executable, "-m", module, self._folder, *arguments]
        with (self._folder / f"{name}.log").open("ab") as output:
            process = subprocess.Popen(
                list(map(str, command)), cwd=ROOT, stdout=output, stderr=output
            )
        self._processes.append(process)
        return process

    def _wait(self, processes):
        """The checker reports a client that hangs. Its log then shows where."""
        deadline = time.monotonic() + PATIENCE_S
        for process in processes:
            try:
                process.wait(max(deadline - time.monotonic(), 0))
            except subprocess.TimeoutExpired:
                process.send_signal(signal.SIGUSR1)


class Nemesis:
    """One lane of faults."""

    def __init__(self, cluster, clients, folder, seed, lane):
        self._cluster, self._clients = cluster, clients
        self._random = random.Random(f"{seed}/{lane}")
        self._log = history.Log(folder, "faults")
        self._trials = itertools.count()
        self._combinations = {}

    def run(self, mean_gap_s, faults, deadline):
        faults = list(faults)
        for turn in itertools.count():
            for index, (kind, seconds) in enumerate(faults):
                gap_s = mean_gap_s * self._random.uniform(0.7, 1.3)
                time.sleep(1 if turn == 0 and index == 0 else gap_s)
                if time.monotonic() > deadline:
                    return
                if time.monotonic() + seconds < deadline:
                    getattr(self, kind)(seconds)
            self._random.shuffle(faults)

    def _inflict(self, kind, targets, do, seconds=0, undo=lambda: None, **details):
        begin = time.time()
        do()
        margin_s = time.time() - begin
        time.sleep(seconds)
        undo()
        self._log.write(
            "fault", kind=kind, targets=targets, begin=begin, end=time.time(), margin_s=margin_s,
            **details,
        )  # fmt: skip

    def _site(self):
        return self._random.choice(self._cluster.site_names)

    def _client(self):
        return self._random.choice(list(self._clients.living))

    def _cut(self, ends, seconds):
        self._inflict("cut", ends, lambda: self._cluster.cut(*ends), seconds, self._cluster.heal)

    def cut_client(self, seconds):
        self._cut([self._client(), self._site()], seconds)

    def cut_sites(self, seconds):
        self._cut(self._random.sample(self._cluster.site_names, 2), seconds)

    def cut_site(self, seconds):
        self._cut([self._site()], seconds)

    def reset(self, _):
        for _ in range(self._random.randint(1, 5)):
            site = self._site()
            self._inflict("reset", [site], lambda site=site: self._cluster.reset(site))
            time.sleep(self._random.uniform(0, 0.2))

    def pause(self, seconds):
        site, cluster = self._site(), self._cluster
        self._inflict(
            "pause", [site], lambda: cluster.pause(site), seconds, lambda: cluster.resume(site)
        )

    def kill_site(self, seconds):
        site, cluster = self._site(), self._cluster
        self._inflict(
            "crash", [site], lambda: cluster.kill(site), seconds, lambda: cluster.restart(site)
        )

    def stop_site(self, seconds):
        site, cluster = self._site(), self._cluster

        def stop():
            os.kill(cluster.pids(site)[0], signal.SIGTERM)
            time.sleep(seconds)
            cluster.kill(site)

        self._inflict("crash", [site], stop, 0, lambda: cluster.restart(site))

    def old_folders(self, _):
        """The backup is of the stopped site, so the clients' saves must all survive."""
        site, cluster = self._site(), self._cluster
        if not self._combinations.get(site):
            # Sites take turns in which store is never emptied, since the other refills slowly.
            kept = 1 + cluster.site_names.index(site) % 2
            choices = [ages for ages in COMBINATIONS if ages[kept] != "empty"]
            self._combinations[site] = self._random.sample(choices, len(choices))
        trial = OldFolders(cluster.config(site), self._combinations[site].pop(), next(self._trials))

        def restart():
            trial.prepare()
            trial.act(stop=False)
            trial.roll_back()
            cluster.restart(site)

        def total(researcher, dataset):
            with fp.connect(cluster.profile(researcher, [site])) as session:
                return session.sites[site].dataset(dataset)["x"].sum().item()

        self._inflict("crash", [site], lambda: cluster.kill(site), 0, restart)
        trial.check(total, stop=False)

    def flip(self, _):
        """Only in the first store, from which small files are read, so every read must succeed."""
        site = self._site()

        def flip():
            # Saves come and go meanwhile.
            with contextlib.suppress(FileNotFoundError, IndexError):
                store = self._cluster.config(site).stores[0]
                path = self._random.choice(sorted(store.glob("format-2/datasets/*/*")))
                flip_byte(path, int(self._random.random() * path.stat().st_size))

        self._inflict("flip", [site], flip)

    def slow_disk(self, seconds):
        """Whatever reads a manifest or commits a save waits, since it takes a lock there first."""
        site = self._site()
        store = self._random.choice(self._cluster.config(site).stores)
        with (store / "format-2" / "lock").open("r+b") as lock:
            self._inflict("slow_disk", [site], lambda: fcntl.lockf(lock, fcntl.LOCK_EX), seconds)

    def full_disk(self, seconds):
        """The executors can write to no file at all, on any disk."""
        site = self._site()
        try:
            executors = self._cluster.executor_pids(site)
        except fp.SiteUnreachable:
            # Another lane has killed it.
            return

        def limit(size_bytes):
            for pid in executors:
                with contextlib.suppress(ProcessLookupError):
                    resource.prlimit(pid, resource.RLIMIT_FSIZE, (size_bytes, UNLIMITED))

        self._inflict("full_disk", [site], lambda: limit(0), seconds, lambda: limit(UNLIMITED))

    def spoil_file(self, _):
        """Cuts one short or removes it, only in the first store."""
        site = self._site()

        def spoil():
            with contextlib.suppress(FileNotFoundError, IndexError):
                store = self._cluster.config(site).stores[0]
                path = self._random.choice(sorted(store.glob("format-2/datasets/*/*.*")))
                size_bytes = int(self._random.uniform(-0.5, 1) * path.stat().st_size)
                path.unlink() if size_bytes < 0 else os.truncate(path, size_bytes)

        self._inflict("spoil_file", [site], spoil)

    def stray_files(self, _):
        """What a file server or a desktop leaves in every folder."""
        site = self._site()

        def litter():
            for store in self._cluster.config(site).stores:
                for folder, inner, _ in os.walk(store):
                    inner[:] = set(inner) - {"@eaDir"}
                    with contextlib.suppress(FileNotFoundError):
                        Path(folder, "@eaDir").mkdir(exist_ok=True)
                        Path(folder, ".DS_Store").write_text("stray")

        self._inflict("stray_files", [site], litter)

    def unmount(self, seconds):
        """The first store is away for a while."""
        site = self._site()
        store = self._cluster.config(site).stores[0]
        away = store.with_name("away")

        def mount():
            assert not store.exists(), f"{site} made its missing store again"
            away.rename(store)

        self._inflict("unmount", [site], lambda: store.rename(away), seconds, mount)

    def copy_in_a_backup(self, seconds):
        """Into the first store of a running site, with the guide's command. It is a little old."""
        site = self._site()
        store = self._cluster.config(site).stores[0]
        backup = store.with_name("backup")

        def copy(source, target):
            # It fails for the files that come and go meanwhile.
            subprocess.run(["cp", "-a", f"{source}/.", target], capture_output=True, check=False)

        copy(store, backup)
        time.sleep(seconds)
        self._inflict("copy_in_a_backup", [site], lambda: copy(backup, store))
        shutil.rmtree(backup)

    def flood(self, seconds):
        """A researcher whom nobody judges fills a site's link both ways."""
        names = self._random.sample(self._cluster.site_names, 2)

        def flood():
            deadline = time.monotonic() + seconds
            with (
                contextlib.suppress(fp.ObjectLost, fp.SiteUnreachable),
                contextlib.closing(self._cluster.connect("flooder")) as session,
            ):
                here, there = (session.sites[name].device for name in names)
                while time.monotonic() < deadline:
                    fetched = fp.fetch(torch.randn(FLOOD_ELEMENTS, device=here))
                    sent = torch.randn(FLOOD_ELEMENTS, device=there).to(here)
                    (torch.randn(FLOOD_ELEMENTS).to(here) + sent).sum().item()
                    fetched.result()

        self._inflict("flood", names[:1], flood)

    def stop_executor_in_lock(self, seconds):
        site, researchers = self._site(), {}
        for each in query(self._cluster.config(site)).sessions:
            with contextlib.suppress(psutil.NoSuchProcess):
                if each.executor:
                    researchers[psutil.Process(each.executor)] = [each.researcher]
        if researchers:
            self._stop_in_lock("stop_executor", site, researchers, seconds)

    def _stop_in_lock(self, kind, site, victims, seconds):
        """`victims` has the processes to choose from, each with those who may have to wait."""
        process, locks = stops.stop_inside(list(victims), LOCK_PATIENCE_S)
        self._inflict(
            kind, [site], lambda: None, seconds, lambda: stops.send(process, signal.SIGCONT),
            victims=victims[process], locks=locks,
        )  # fmt: skip

    def kill_executor(self, _):
        site = self._site()
        sessions = [each for each in query(self._cluster.config(site)).sessions if each.executor]
        if sessions:
            pid = self._random.choice(sessions).executor
            victims = [each.researcher for each in sessions if each.executor == pid]

            def kill():
                # It may have retired since the site named it.
                with contextlib.suppress(ProcessLookupError):
                    os.kill(pid, signal.SIGKILL)

            self._inflict("kill_executor", [site], kill, victims=victims)

    def kill_client(self, _):
        name = self._client()
        self._inflict("kill_client", [name], self._clients.living.pop(name).kill)
        self._clients.start()

    def freeze(self, seconds):
        name = self._client()
        send = self._clients.living[name].send_signal
        self._inflict(
            "freeze", [name], lambda: send(signal.SIGSTOP), seconds, lambda: send(signal.SIGCONT)
        )


def wait_until(condition, seconds):
    deadline = time.monotonic() + seconds
    while not condition() and time.monotonic() < deadline:
        time.sleep(0.2)


def wait_for_successes(records, ops):
    """Faults may let no call of a kind succeed, so a run goes on after them until one has."""

    def has_each():
        return {call.op for call in history.load(records).calls if call.ok} >= ops

    wait_until(has_each, PATIENCE_S)


def run(folder, seed, seconds, schedule="leases", clients=3, sites=3):
    """Record `seconds` of faults under `folder`, and return the history."""
    records = Path(folder).resolve() / "history"
    records.mkdir(parents=True)
    settings = {"rtt_ms": 20, "mbit_s": 400, "executors_max": 2}
    if schedule in ("disks", "mishaps"):
        # So that every gather reads the disk.
        settings["cache_bytes"] = 1
    if schedule == "neighbours":
        settings["mbit_s"] = 80
    with contextlib.ExitStack() as stack:
        cluster = stack.enter_context(fp.LocalCluster(sites, root=folder / "cluster", **settings))
        pool = stack.enter_context(ThreadPoolExecutor(sites + len(SCHEDULES[schedule])))
        stopped = threading.Event()
        stack.callback(stopped.set)
        for site in cluster.site_names:
            cluster.add_dataset(site, DATASET, scans_of(site))
            pool.submit(sampler.sample, cluster.config(site), records, stopped)
        team = stack.enter_context(contextlib.closing(Clients(cluster, records, seed, clients)))
        for _ in range(clients):
            team.start()
        wait_until(lambda: all(is_warm(records, name) for name in team.living), PATIENCE_S)
        deadline = time.monotonic() + seconds
        lanes = [
            pool.submit(Nemesis(cluster, team, records, seed, name).run, *lane, deadline)
            for name, lane in SCHEDULES[schedule].items()
        ]
        for lane in lanes:
            lane.result()
        team.finish()
        wait_until(lambda: all(is_empty(cluster, site) for site in cluster.site_names), DRAIN_S)
        time.sleep(4 * sampler.PERIOD_S)
        stopped.set()
        team.read_back()
    return history.load(records)


def is_warm(records, name):
    path = records / f"{name}.jsonl"
    return path.exists() and path.read_bytes().count(b"\n") > 2 * WARM_UP_CALLS


def is_empty(cluster, site):
    report = query(cluster.config(site))
    return not report.sessions and not report.parked_bytes


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", type=Path, help="a new folder, for histories and logs")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--schedules", nargs="+", choices=SCHEDULES, default=list(SCHEDULES))
    parser.add_argument("--seconds", type=float, default=300)
    parser.add_argument("--clients", type=int, default=4)
    parser.add_argument("--sites", type=int, default=3)
    options = parser.parse_args()
    with ProcessPoolExecutor(len(options.schedules)) as pool:
        return max(pool.map(_run_and_check, options.schedules, itertools.repeat(options)))


def _run_and_check(schedule, options):
    folder = options.folder / f"{schedule}-{options.seed}"
    run(folder, options.seed, options.seconds, schedule, options.clients, options.sites)
    return check.report(folder / "history")


if __name__ == "__main__":
    sys.exit(main())
