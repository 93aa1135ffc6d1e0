"""What each researcher got in a run of the mix, against what they were owed."""

import math
import statistics
from collections.abc import Hashable, Mapping, Sequence
from dataclasses import dataclass
from functools import cached_property

import numpy as np
from msgspec.structs import replace

import farpoint as fp
from benchmarks.consortium import report
from benchmarks.consortium.mixed import cores, shares
from benchmarks.consortium.mixed.costs import Cost
from benchmarks.consortium.mixed.load import CLOSING_PERIODS, OPENING_PERIODS, PERIOD_S, Job, Mix
from benchmarks.consortium.mixed.worker import Record

STALL_S, STALL_ROUNDS = 3.0, 3
REPLAYING_STEP = 5
"""A plan is replayed from its fourth call at the latest."""
TOGETHER_S = 0.1
"""The Trainer reports several steps at once."""


@dataclass(frozen=True)
class Outcome:
    record: Record
    start_at: float
    end_at: float
    """When the load ended. What was finished later had the sites to itself, and does not count."""
    parts: Mapping[int, shares.Rates]
    """For each period of the stay, the rate that an equal part of each resource allows."""

    @property
    def job(self) -> Job:
        return self.record.researcher

    @property
    def span(self) -> tuple[float, float]:
        judged = self.job.judged
        return self.start_at + PERIOD_S * judged.start, self.start_at + PERIOD_S * judged.stop

    @cached_property
    def share(self) -> float:
        return statistics.fmean(min(self.parts[period].values()) for period in self.job.judged)

    @property
    def bound(self) -> Hashable:
        """The resource that sets the share in most periods."""
        own = [self.parts[period] for period in self.job.judged]
        return statistics.mode(min(rates, key=rates.get) for rates in own)

    @cached_property
    def rate(self) -> float:
        begin, end = self.span
        return self.steps_between(begin, end) / (end - begin)

    @property
    def counted_rate(self) -> float:
        """By whole steps only."""
        return report.rate(self.record, *self.span)

    @property
    def over_share(self) -> float:
        return self.rate / self.share

    def steps_between(self, begin: float, end: float) -> float:
        """Steps and means under way at either end count in part, by what they need at the share.

        Whole steps would give a round of 10 s, in a stay of 15, two thirds of its rate or four.
        """
        times, steps = [self.record.connected_at], [0]
        for at, step, _ in sorted(self.record.completions):
            if at > self.end_at:
                break
            if len(times) > 1 and at // TOGETHER_S == times[-1] // TOGETHER_S:
                del times[-1], steps[-1]
            times.append(at)
            steps.append(max(step, steps[-1]))
        rates = self.parts[self.job.judged.start]
        mean_part = 1 / (1 + _least(rates, links=True) / _least(rates, links=False))
        done = np.array(steps) - mean_part * (np.array(steps) % self.job.average_every)
        first, last = np.interp([begin, end], times, done)
        return float(last - first)

    @property
    def round_s(self) -> float:
        return self.job.average_every / self.share

    @property
    def is_coarse(self) -> bool:
        """Fewer than three of their longest waits, for a step or a mean, fit in their stay."""
        rates = self.parts[self.job.judged.start]
        wait_s = max(1 / self.share, self.job.average_every / _least(rates, links=True))
        return STALL_ROUNDS * wait_s > PERIOD_S * len(self.job.judged)

    @cached_property
    def stall_s(self) -> float:
        return report.longest_stall_s(self.record, *self.span)

    @property
    def stall_limit_s(self) -> float:
        return max(STALL_S, STALL_ROUNDS * self.round_s)

    @property
    def stall_over_limit(self) -> float:
        return self.stall_s / self.stall_limit_s

    @property
    def stalled_in_training(self) -> bool:
        """Passed the limit in a gap that holds no checkpoint and evaluation of their own."""
        return any(
            later - earlier > self.stall_limit_s
            and not any(earlier <= at <= later for at in self.record.evaluated_at)
            for earlier, later in report.gaps(self.record, *self.span)
        )

    def advised_job(self) -> Job:
        """With the Trainer's advice for a step and a mean at the equal share, if it has any."""
        job, rates = self.job, self.parts[self.job.judged[len(self.job.judged) // 2]]
        mean_s = job.average_every / _least(rates, links=True)
        step_s = 1 / _least(rates, links=False)
        if advice := fp.advise(step_s=step_s, mean_s=mean_s, every=job.average_every):
            return replace(
                job, average_every=advice.average_every, average_bits=advice.average_bits
            )
        return job

    @property
    def client_cores(self) -> float:
        begin, end = self.span
        return report.client_cpu_s(self.record, begin, end) / (end - begin)

    @property
    def start_s(self) -> float:
        """From connecting to a replayed step, less what the model and those steps need."""
        job, rates = self.job, self.parts[self.job.arrives]
        upload_steps = job.mean_bytes / job.link_bytes * job.average_every
        own_s = REPLAYING_STEP / min(rates.values()) + upload_steps / _least(rates, links=True)
        replayed = (at for at, step, _ in self.record.completions if step >= REPLAYING_STEP)
        at = min(replayed, default=math.inf)
        # Whoever was still starting when the load ended took at least until then.
        return max(min(at, self.end_at) - self.record.connected_at - own_s, 0)


def _least(rates: shares.Rates, *, links: bool) -> float:
    return min(rate for name, rate in rates.items() if isinstance(name, tuple) == links)


@dataclass(frozen=True)
class Evidence:
    """All that a run left. Processor times are converted to one speed, that of the median cost."""

    mix: Mix
    start_at: float
    records: Sequence[Record]
    measured: Mapping[str, Cost]
    machines: Sequence[str]
    """Each site's."""
    samples: Mapping[str, Sequence[cores.Sample]]

    @property
    def window(self) -> tuple[float, float]:
        return tuple(self.start_at + PERIOD_S * n for n in (OPENING_PERIODS, self.mix.periods))

    @cached_property
    def usage(self) -> dict[str, cores.Usage]:
        return {name: cores.usage(own, *self.window) for name, own in self.samples.items()}

    @cached_property
    def costs(self) -> dict[str, Cost]:
        return {name: cost.at_speed(self._probe_s) for name, cost in self.measured.items()}

    def speed(self, machine: str) -> float:
        return self._probe_s / self.usage[machine].probe_s

    def judge(self, *, plain: bool) -> tuple[list[Outcome], float]:
        """Everybody's outcome, and the best possible rate of the slowest 1%."""
        demands = []
        for job in (record.researcher for record in self.records):
            cost = self.costs[job.name]
            times = [cost.plain_s] if plain else [cost.site_s, cost.client_s * len(job.sites)]
            demands.append(shares.demand(job, self.mix, self.machines, *times))
        capacities = shares.link_capacities(self.mix) | {
            name: self.usage[name].left_to_executors * self.speed(name) for name in self.machines
        }
        end_at = self.window[1] + CLOSING_PERIODS * PERIOD_S
        pairs = zip(self.records, shares.equal_parts(demands, capacities), strict=True)
        best = shares.best_for_slowest(demands, capacities, report.slowest_rank(len(demands)))
        return [Outcome(record, self.start_at, end_at, parts) for record, parts in pairs], best

    def advised_mix(self) -> Mix:
        outcomes, _ = self.judge(plain=False)
        jobs = sorted((each.advised_job() for each in outcomes), key=lambda job: job.name)
        return replace(self.mix, researchers=jobs)

    @cached_property
    def _probe_s(self) -> float:
        return statistics.median(cost.probe_s for cost in self.measured.values())
