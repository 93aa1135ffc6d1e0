"""A fault run in which stewards act while researchers train, sum and wait for room."""

import argparse
import contextlib
import itertools
import shutil
import signal
import subprocess
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import psutil

import farpoint as fp
from tests.history import run, sampler
from tests.history.stewardship import check, client, records, steward
from tests.steward.helpers import back_up, restore
from tests.store.helpers import flip_byte

STOP_S = 20
WORK = {
    "total", "recall", "fit", "count", "private_sum", "private_fit", "crowd", "append", "withdraw",
    "revoke",
}  # fmt: skip
SCHEDULES = {
    "faults": {
        "links": (5.0, [("cut_client", 2), ("cut_sites", 1), ("cut_site", 3), ("cut_client", 0.3)]),
        "resets": (2.0, [("reset", 0)]),
        "rot": (0.5, [("flip", 0)]),
        "sites": (5.0, [
            ("age_folders", 0), ("kill_executor", 0), ("age_folders", 0), ("kill_steward", 0),
            ("pause", 2), ("kill_site", 1), ("kill_executor", 0),
        ]),
        "clients": (5.0, [("kill_client", 0), ("freeze", 2), ("kill_client", 0)]),
    },
    "leases": {
        "links": (8.0, [
            ("cut_client", run.PAST_LEASE_S), ("cut_client", 25), ("cut_site", run.PAST_LEASE_S),
            ("cut_client", run.PAST_LEASE_S), ("cut_sites", run.PAST_LEASE_S),
        ]),
        "resets": (4.0, [("reset", 0)]),
        "sites": (15.0, [("pause", 10), ("age_folders", 0), ("kill_executor", 0)]),
        "clients": (5.0, [("freeze", run.PAST_LEASE_S), ("kill_client", 0), ("freeze", 20)]),
    },
    "stops": {
        "executors": (1.0, [("stop_executor_in_lock", STOP_S), ("stop_executor_in_lock", 1)]),
        "stewards": (2.0, [("stop_steward_in_lock", 1), ("stop_steward_in_lock", STOP_S)]),
        "resets": (2.0, [("reset", 0)]),
    },
    # No fault here excuses an error, so only the stewards' acts do.
    "harmless": {
        "silences": (4.0, [("cut_client", 3), ("pause", 2), ("cut_sites", 3), ("freeze", 2)]),
        "resets": (1.0, [("reset", 0)]),
        "rot": (0.2, [("flip", 0)]),
        "stewards": (10.0, [("kill_steward", 0)]),
    },
}  # fmt: skip


class Processes:
    """Researchers and stewards. One that is killed has a successor of the same name."""

    def __init__(self, cluster, folder, seed):
        self._cluster, self.folder, self._seed = cluster, folder, seed
        self.living, self.stewards, self._starts = {}, {}, itertools.count()

    def start_client(self, name):
        self.living[name] = self._spawn("client", name, name, self._cluster.profile(name))

    def start_steward(self, site):
        self.stewards[site] = self._spawn("steward", site, self._cluster.config_path(site))

    def finish(self):
        (self.folder / "stop").touch()
        deadline = time.monotonic() + run.PATIENCE_S
        for process in (*self.living.values(), *self.stewards.values()):
            try:
                process.wait(max(deadline - time.monotonic(), 0))
            except subprocess.TimeoutExpired:
                process.send_signal(signal.SIGUSR1)

    def close(self):
        for process in (*self.living.values(), *self.stewards.values()):
            end(process)

    def _spawn(self, module, name, *arguments):
        command = [sys.executable, "-m", f"{__package__}.{module}", self.folder, *arguments]
        command += ["--seed", f"{self._seed}/{next(self._starts)}"]
        with (self.folder / f"{name}.log").open("ab") as output:
            return subprocess.Popen(
                list(map(str, command)), cwd=run.ROOT, stdout=output, stderr=output
            )


def end(process):
    process.kill()
    process.wait()


class Nemesis(run.Nemesis):
    """Each site has one store that ages and rots, so that its data must always survive."""

    def kill_client(self, _):
        name = self._client()
        self._inflict("kill_client", [name], lambda: end(self._clients.living[name]))
        self._clients.start_client(name)

    def kill_steward(self, _):
        site = self._site()
        self._inflict("kill_steward", [site], lambda: end(self._clients.stewards[site]))
        self._clients.start_steward(site)

    def stop_steward_in_lock(self, seconds):
        """As Ctrl-Z would."""
        site = self._site()
        process = psutil.Process(self._clients.stewards[site].pid)
        self._stop_in_lock("stop_steward", site, {process: [f"steward-{site}"]}, seconds)

    def age_folders(self, _):
        """The backups are from the last such crash, so they lack all the work since."""
        site, cluster = self._site(), self._cluster
        config = cluster.config(site)
        folders = [config.state, self._unsound_store(site)]
        ages = self._random.choice(
            list(itertools.product(["current", "old", "empty"], repeat=2))[1:]
        )

        def kill():
            cluster.kill(site)
            end(self._clients.stewards[site])

        def restart():
            back_up(folders, "next")
            for folder, age in zip(folders, ages, strict=True):
                if age != "current":
                    restore([folder], [age])
            for folder in folders:
                shutil.rmtree(f"{folder}.old")
                Path(f"{folder}.next").rename(f"{folder}.old")
            steward.keep_noise_keys(config, self._clients.folder)
            self._clients.start_steward(site)
            cluster.restart(site)

        self._inflict("crash", [site], kill, 0, restart, state=ages[0])

    def flip(self, _):
        site = self._site()

        def flip():
            with contextlib.suppress(FileNotFoundError, IndexError, ValueError):
                store = self._unsound_store(site)
                paths = sorted([*store.glob("format-2/datasets/*/*"), *store.glob("catalogue/*")])
                (path,) = self._random.choices(
                    paths, [each.stat().st_size ** 0.5 for each in paths]
                )
                flip_byte(path, int(self._random.random() * path.stat().st_size))

        self._inflict("flip", [site], flip)

    def _unsound_store(self, site):
        return self._cluster.config(site).stores[records.SITES.index(site)]


def record(folder, seed, seconds, schedule="faults"):
    """Record `seconds` of faults under `folder`, and return the history's folder."""
    files = Path(folder).resolve() / "history"
    files.mkdir(parents=True)
    # With no cache, every gather reads the disk.
    settings = {**records.SETTINGS, "rtt_ms": 10, **({"cache_bytes": 1} if seed % 2 else {})}
    sites = records.SITES
    with contextlib.ExitStack() as stack:
        cluster = stack.enter_context(
            fp.LocalCluster(len(sites), root=folder / "cluster", **settings)
        )
        pool = stack.enter_context(ThreadPoolExecutor(len(sites) + len(SCHEDULES[schedule])))
        stopped = threading.Event()
        stack.callback(stopped.set)
        team = stack.enter_context(contextlib.closing(Processes(cluster, files, seed)))
        for site in sites:
            config = cluster.config(site)
            steward.Acts(config, files, seed).set_up()
            back_up([config.state, *config.stores], "old")
            steward.keep_noise_keys(config, files)
            pool.submit(sampler.sample, config, files, stopped)
            team.start_steward(site)
        for name in client.PROGRAMS:
            team.start_client(name)
        run.wait_until(lambda: all((files / f"{n}-0.jsonl").exists() for n in team.living), 120)
        deadline = time.monotonic() + seconds
        lanes = [
            pool.submit(Nemesis(cluster, team, files, seed, name).run, *lane, deadline)
            for name, lane in SCHEDULES[schedule].items()
        ]
        for lane in lanes:
            lane.result()
        run.wait_for_successes(files, WORK)
        team.finish()
        for site in sites:
            steward.Acts(cluster.config(site), files, seed).finish()
    return files


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", type=Path, help="a new folder, for histories and logs")
    parser.add_argument("--seed", type=int, default=1, help="odd seeds run with no cache")
    parser.add_argument("--schedule", choices=SCHEDULES, default="faults")
    parser.add_argument("--seconds", type=float, default=300)
    options = parser.parse_args()
    return check.report(record(options.folder, options.seed, options.seconds, options.schedule))


if __name__ == "__main__":
    sys.exit(main())
