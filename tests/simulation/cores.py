"""The production queue and allowances on a model machine, which divides its cores by process."""

import itertools

from farpoint.site.cores.allowances import Allowances
from farpoint.site.cores.queue import CoreQueue
from farpoint.site.cores.table import CoreTable
from farpoint.wire.limits import TICK_S

MOMENT_S = 0.002


class Job:
    """A session whose steps are one turn each, with `pause_s` of waiting after every `burst`."""

    def __init__(self, machine, researcher, costs_s, pause_s, burst):
        self.researcher, self.slot, self._machine = researcher, len(machine.jobs), machine
        machine.allowances.open(self.slot)
        self.queue = CoreQueue(machine.table, self.slot, machine.cores, machine.now, machine.ring)
        self._costs_s = itertools.chain(costs_s, itertools.repeat(costs_s[-1]))
        self._pause_s, self._burst = pause_s, burst
        self.wakes_at = self.ready_at = machine.time
        self.left_s = self.cpu_s = self._uncharged_s = 0.0
        self.is_stopped = False
        self.finished_at = []

    def ask(self, now):
        if now < self.ready_at:
            self.queue.rest()
            self.wakes_at = self.ready_at
        elif self.queue.may_run():
            self.left_s = next(self._costs_s)
        else:
            self.wakes_at = now + self.queue.patience_s

    def compute(self, cpu_s, now):
        self.left_s -= cpu_s
        self.cpu_s += cpu_s
        self._uncharged_s += cpu_s
        if self.left_s < 1e-9:
            self.left_s = 0
            self.charge(steps=1)
            self.finished_at.append(now)
            self.wakes_at = now
            if len(self.finished_at) % self._burst == 0:
                self.ready_at = now + self._pause_s

    def charge(self, steps):
        self.queue.charge(self._uncharged_s, steps)
        self._uncharged_s = 0.0

    @property
    def longest_gap_s(self):
        times = [*self.finished_at, self._machine.time]
        return max(later - earlier for earlier, later in itertools.pairwise(times))


class Machine:
    def __init__(self, cores, usable=None):
        """Other programs leave only `usable` of the cores."""
        self.cores, self.usable, self.time, self.jobs = cores, usable or cores, 100.0, []
        self.table = CoreTable.private(256)
        self.allowances = Allowances(self.table, cores)
        self._tick_at = self.time

    def now(self):
        return self.time

    def ring(self, slot):
        self.jobs[slot].wakes_at = self.time

    def add(self, researcher, *costs_s, pause_s=0.0, burst=1):
        """The last cost is that of every later step."""
        self.jobs.append(Job(self, researcher, costs_s, pause_s, burst))
        return self.jobs[-1]

    def crowd(self, count, *costs_s, **habits):
        return [self.add(f"r{len(self.jobs)}", *costs_s, **habits) for _ in range(count)]

    def run(self, duration_s):
        """Gives the cores that each job used."""
        before_s = [job.cpu_s for job in self.jobs]
        for _ in range(round(duration_s / MOMENT_S)):
            self._moment([job for job in self.jobs if not job.is_stopped])
        used_s = (job.cpu_s - each for job, each in zip(self.jobs, before_s, strict=True))
        return {job: each / duration_s for job, each in zip(self.jobs, used_s, strict=True)}

    def _moment(self, jobs):
        if self.time >= self._tick_at:
            self._tick_at += TICK_S
            for job in jobs:
                job.charge(steps=0)
                job.queue.tick(is_computing=job.left_s > 0)
            self.allowances.pay([(job.researcher, job.slot) for job in self.jobs], self.time)
        for job in jobs * 2:  # Twice, for those that the first pass wakes.
            if not job.left_s and job.wakes_at <= self.time:
                job.ask(self.time)
        running = [job for job in jobs if job.left_s]
        self.time += MOMENT_S
        for job in running:
            job.compute(MOMENT_S * min(self.usable / len(running), 1), self.time)
