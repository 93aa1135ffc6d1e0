"""The mix's figures: what each researcher got, against what they were owed."""

import math
import statistics
from collections.abc import Hashable, Mapping, Sequence
from dataclasses import dataclass

from benchmarks.consortium import report
from benchmarks.consortium.mixed import cores, shares
from benchmarks.consortium.mixed.costs import Cost
from benchmarks.consortium.mixed.load import OPENING_PERIODS, PERIOD_S, Mix
from benchmarks.consortium.mixed.worker import Record

STALL_S, STALL_ROUNDS = 3.0, 3
REPLAYING_STEP = 5
"""A plan is replayed from its fourth call at the latest."""


@dataclass(frozen=True)
class Outcome:
    record: Record
    rate: float
    share: float
    stall_s: float
    client_s: float
    """The researcher's own processor time for a step at all their sites."""
    start_s: float
    """From connecting to a replayed step, less what those steps need at an equal share."""

    @property
    def round_s(self) -> float:
        return self.record.researcher.average_every / self.share

    @property
    def stall_over_limit(self) -> float:
        return self.stall_s / max(STALL_S, STALL_ROUNDS * self.round_s)


def outcome(
    record: Record, demand: shares.Demand, rates: Mapping[int, float], start_at: float
) -> Outcome:
    begin, end = (start_at + PERIOD_S * n for n in (demand.judged.start, demand.judged.stop))
    replayed = (at for at, step, _ in record.completions if step >= REPLAYING_STEP)
    own_s = REPLAYING_STEP / rates[demand.present.start]
    rate = report.rate(record, begin, end)
    return Outcome(
        record,
        rate,
        shares.judged_mean(demand, rates),
        report.longest_stall_s(record, begin, end),
        report.client_cpu_s(record, begin, end) / max(rate * (end - begin), 1),
        max(min(replayed, default=math.inf) - record.connected_at - own_s, 0),
    )


def print_all(
    mix: Mix,
    records: Sequence[Record],
    costs: Mapping[str, Cost],
    machines: Sequence[Hashable],
    samples: Mapping[Hashable, Sequence[cores.Sample]],
    start_at: float,
) -> None:
    """`machines` has each site's machine, and `samples` each machine's processor times."""
    jobs = [record.researcher for record in records]
    if sorted(job.name for job in jobs) != sorted(job.name for job in mix.researchers):
        raise SystemExit(f"{len(jobs)} records for {len(mix.researchers)} researchers")
    window = start_at + OPENING_PERIODS * PERIOD_S, start_at + mix.periods * PERIOD_S
    usage = {name: cores.used_and_idle(own, *window) for name, own in samples.items()}
    capacities = shares.link_capacities(mix) | {name: sum(each) for name, each in usage.items()}
    rank = report.slowest_rank(len(jobs))

    def judge(steps_s: list[float]) -> tuple[list[Outcome], float]:
        demands = [shares.demand(j, mix, s, machines) for j, s in zip(jobs, steps_s, strict=True)]
        each = zip(records, demands, shares.equal_shares(demands, capacities), strict=True)
        best = shares.best_for_slowest(demands, capacities, rank)
        return [outcome(*one, start_at) for one in each], best

    outcomes, best = judge([costs[job.name].site_s for job in jobs])
    plain_outcomes, plain_best = judge([costs[job.name].plain_s for job in jobs])
    _print_kinds(outcomes, costs)
    used, idle = usage[machines[mix.sessions().most_common(1)[0][0]]]
    print(
        f"the busiest site's machine left executors {used + idle:.1f} cores; {used:.1f} were used"
    )
    print(f"{sum(record.checkpoints for record in records)} evaluations and checkpoints")
    report.print_errors(list(records))
    _print_waits(mix, outcomes)
    slowest = sorted(each.rate for each in outcomes)[rank - 1]
    for basis, own, most in (
        ("in plain PyTorch", plain_outcomes, plain_best),
        ("at a site", outcomes, best),
    ):
        ratios = sorted(each.rate / each.share for each in own)
        print(
            f"at the step's cost {basis}: rate over equal share is {ratios[:3][-1]:.2f} for the "
            f"third lowest, {ratios[0]:.2f} lowest, {statistics.median(ratios):.2f} median; "
            f"the slowest 1% get {slowest / most:.0%} of the best possible {most:.2f} steps/s"
        )
    print(f"slowest 1%: {slowest:.2f} steps/s")


def _print_kinds(outcomes: Sequence[Outcome], costs: Mapping[str, Cost]) -> None:
    titles = "plain ms", "site ms", "client ms", "steps/s", "over share"
    print(f"{'kind':20} jobs{''.join(title.rjust(16) for title in titles)}")
    for kind in sorted({each.record.researcher.model for each in outcomes}):
        own = [each for each in outcomes if each.record.researcher.model == kind]
        columns = (
            [1000 * costs[each.record.researcher.name].plain_s for each in own],
            [1000 * costs[each.record.researcher.name].site_s for each in own],
            [1000 * each.client_s for each in own],
            [each.rate for each in own],
            [each.rate / each.share for each in own],
        )
        ranges = (f"{min(values):.2f}-{max(values):.2f}".rjust(16) for values in columns)
        print(f"{kind:20}{len(own):5}{''.join(ranges)}")


def _print_waits(mix: Mix, outcomes: Sequence[Outcome]) -> None:
    spans = [(each.round_s, PERIOD_S * len(each.record.researcher.judged)) for each in outcomes]
    coarse = sum(STALL_ROUNDS * round_s > span_s for round_s, span_s in spans)
    print(f"{coarse} researchers were timed for under three rounds, so their rates are coarse")
    if starts := [e.start_s for e in outcomes if e.record.researcher.arrives == mix.stampede]:
        start_s = sorted(starts)[math.ceil(0.99 * len(starts)) - 1]
        print(f"stampede of {len(starts)}: 99% replaying within {start_s:.1f} s beyond their steps")
    worst = max(outcomes, key=lambda each: each.stall_over_limit)
    print(
        f"worst stall {max(each.stall_s for each in outcomes):.1f} s; against its limit, "
        f"{worst.stall_over_limit:.2f} times ({worst.stall_s:.1f} s, "
        f"{worst.record.researcher.model}); "
        f"{sum(each.stall_over_limit > 1 for each in outcomes)} researchers passed their limit"
    )
