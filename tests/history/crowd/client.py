"""A researcher who trains one job after another, and goes on from a killed one's checkpoint.

It runs until the history's folder holds a file named `stop`. It judges nothing.
"""

import argparse
import contextlib
import faulthandler
import itertools
import random
import signal
import time
from pathlib import Path

import torch

import farpoint as fp
from tests.history.client import IDLE_S, RETRY_S
from tests.history.crowd import jobs
from tests.history.history import Log
from tests.history.programs import digest

SUMS_A_FIT = 3


class Failed(Exception):
    pass


class Trainee:
    """A `seat` is a series of runs, which outlives the researchers who work on it."""

    def __init__(self, name, profile, folder, seat, seed, job_names):
        self._name, self._profile, self._folder, self._seat = name, profile, Path(folder), seat
        self._log, self._numbers = Log(folder, name), itertools.count()
        self._random = random.Random(f"{seed}/{name}")
        self._job_names, self._first_job = job_names, seed + 2 * seat
        self._session = self._trainer = None

    def call(self, op, work, sites=(), **args):
        call = f"{self._name}-{next(self._numbers)}"
        self._log.write(
            "call", id=call, researcher=self._name, thread=0, op=op, begin=time.time(),
            sites=list(sites), args=args,
        )  # fmt: skip
        try:
            value = work()
        except Exception as error:
            outcome = {"error": type(error).__name__, "message": str(error)}
            self._log.write("return", id=call, end=time.time(), **outcome)
            raise Failed from None
        self._log.write("return", id=call, end=time.time(), value=value)

    def work(self):
        while not self._is_stopped():
            try:
                self.call("connect", self._connect)
                while not self._is_stopped():
                    self._train()
                self._trainer = None
                self.call("idle", lambda: time.sleep(IDLE_S), self._session.sites)
            except Failed:
                time.sleep(RETRY_S)
            self._trainer = None
            with contextlib.suppress(Failed):
                self.call("close", self._session.close, self._session.sites)
        self.call("finish", lambda: None)

    def _is_stopped(self):
        return (self._folder / "stop").exists()

    def _connect(self):
        self._session = fp.connect(self._profile)

    def _train(self):
        marks = (self._folder / f"seat{self._seat}-{number}.done" for number in itertools.count())
        number, done = next((n, mark) for n, mark in enumerate(marks) if not mark.exists())
        name = self._job_names[(self._first_job + number) % len(self._job_names)]
        steps, sites = jobs.JOBS[name][1], self._session.sites
        run = {"run": done.stem, "job": name}
        self.call("resume", lambda: self._resume(name, done.with_suffix(".run")), sites, **run)
        while not self._is_stopped():
            self.call("model", self._model, sites, **run)
            for _ in range(SUMS_A_FIT):
                self._sum(self._random.choice(self._trainer.sites), self._random.getrandbits(31))
            if self._trainer.step >= steps * jobs.FITS_A_RUN:
                return done.touch()
            self.call("fit", lambda: self._fit(steps, run), sites, **run)
        return None

    def _resume(self, name, checkpoint):
        self._trainer = None
        model, settings = jobs.job(name)
        every = 2 * settings.get("average_every", 2)
        self._trainer = fp.Trainer(
            self._session, model, jobs.WARD, checkpoint=checkpoint, checkpoint_every=every,
            on_site_loss="continue", **settings,
        )  # fmt: skip
        return self._trainer.step

    def _model(self):
        return {"step": self._trainer.step, "digest": jobs.model_digest(self._trainer.model())}

    def _fit(self, steps, run):
        def report(event):
            # An earlier researcher has logged those that lead to the checkpoint.
            if not self._trainer.is_catching_up:
                self.call(type(event).__name__, lambda: vars(event), **run)

        self._trainer.fit((self._trainer.step // steps + 1) * steps, report, progress=False)
        return self._trainer.step

    def _sum(self, site, seed):
        def total():
            scans = self._session.sites[site].dataset(jobs.VOLUMES)["scans"]
            return digest(jobs.volume_sum(scans, seed).cpu())

        with contextlib.suppress(Failed):
            self.call("sum", total, [site], seed=seed)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", help="the history's folder")
    parser.add_argument("researcher", metavar="NAME=PROFILE")
    parser.add_argument("--seat", type=int, default=0)
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--jobs", nargs="+", choices=jobs.JOBS, default=jobs.USUAL_JOBS)
    options = parser.parse_args()
    torch.set_num_threads(1)
    faulthandler.register(signal.SIGUSR1)
    name, profile = options.researcher.split("=", 1)
    Trainee(name, profile, options.folder, options.seat, options.seed, options.jobs).work()


if __name__ == "__main__":
    main()
