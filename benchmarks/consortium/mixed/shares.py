"""What each researcher is owed, and the best that a scheduler could give the slowest.

Time passes in periods of equal length, within which nobody comes or goes.
"""

import math
import statistics
from collections import Counter, defaultdict
from collections.abc import Hashable, Mapping, Sequence
from dataclasses import dataclass

import numpy as np
from scipy import optimize, sparse

from benchmarks.consortium.mixed.load import Job, Mix

GUARANTEE = 0.8
Capacities = Mapping[Hashable, float]
"""What each resource gives in a second: processor seconds, or bytes each way."""
Rates = Mapping[Hashable, float]
ALONE = "alone"
"""Stands beside the resources, for the rate with nobody else there."""


@dataclass(frozen=True)
class Demand:
    alone: float
    """Steps a second with nobody else there."""
    uses: Sequence[tuple[Hashable, float]]
    """What a step takes of each resource. Each entry is owed one equal part of its resource."""
    present: range
    judged: range


def link_capacities(mix: Mix) -> dict[Hashable, float]:
    return {("link", n): mbit * 1e6 / 8 if mbit else math.inf for n, mbit in enumerate(mix.mbit_s)}


def demand(
    job: Job, mix: Mix, machines: Sequence[Hashable], step_s: float, client_s: float = 0.0
) -> Demand:
    """`machines` has the resource that gives each site its cores. The times are a step's."""
    links = link_capacities(mix)
    *_, second_s, farthest_s = sorted(mix.rtt_ms[site] / 1000 for site in job.sites)
    one_way_s = (second_s + farthest_s) / 4
    sending_s = job.link_bytes / min(links["link", site] for site in job.sites)
    round_s = job.average_every * step_s + one_way_s + sending_s
    if job.reads_loss:
        round_s = max(round_s, job.average_every * (step_s + farthest_s))
    round_s = max(round_s, job.average_every * client_s)
    uses = [(machines[site], step_s) for site in job.sites]
    uses += [(("link", site), job.link_bytes / job.average_every) for site in job.sites]
    return Demand(job.average_every / round_s, uses, range(job.arrives, job.leaves), job.judged)


def equal_parts(demands: Sequence[Demand], capacities: Capacities) -> list[dict[int, Rates]]:
    """For each researcher and period of their stay, the rate that each resource's part allows."""
    sharers = Counter(
        (resource, period)
        for each in demands
        for resource, _ in each.uses
        for period in each.present
    )

    def rates(each: Demand, period: int) -> Rates:
        parts = {name: capacities[name] / sharers[name, period] / use for name, use in each.uses}
        return {ALONE: each.alone} | parts

    return [{period: rates(each, period) for period in each.present} for each in demands]


def equal_shares(demands: Sequence[Demand], capacities: Capacities) -> list[dict[int, float]]:
    """Each researcher's equal-share rate, in each period of their stay."""
    parts = equal_parts(demands, capacities)
    return [{period: min(rates.values()) for period, rates in own.items()} for own in parts]


def judged_mean(each: Demand, rates: Mapping[int, float]) -> float:
    return statistics.fmean(rates[period] for period in each.judged)


def best_for_slowest(demands: Sequence[Demand], capacities: Capacities, rank: int) -> float:
    """The most that the `rank`th lowest judged rate can be, if all keep `GUARANTEE` of their share.

    The unknowns are that rate, a flag for each researcher who may be below it, and each
    researcher's rate in each period. With a rank of 1 no flag is set, and the programme is linear.
    """
    ceiling = sorted(each.alone for each in demands)[rank - 1]
    flags = range(1, 1 + len(demands))
    bounds = [(0.0, ceiling), *[(0.0, 1.0)] * len(demands)]
    # Each row is a sum of terms that may not pass its limit.
    rows: dict[Hashable, Counter[int]] = defaultdict(Counter)
    limits: dict[Hashable, float] = {"below": rank - 1}
    for flag, each, shares in zip(flags, demands, equal_shares(demands, capacities), strict=True):
        rows["below"][flag] = 1
        shortfall = max(ceiling - GUARANTEE * judged_mean(each, shares), 0)
        rows[flag].update({0: 1, flag: -shortfall})
        limits[flag] = 0
        for period, share in shares.items():
            column = len(bounds)
            bounds.append((GUARANTEE * share, each.alone))
            if period in each.judged:
                rows[flag][column] = -1 / len(each.judged)
            for resource, use in each.uses:
                rows[resource, period][column] += use / capacities[resource]
                limits[resource, period] = 1
    matrix = sparse.lil_array((len(rows), len(bounds)))
    for number, terms in enumerate(rows.values()):
        matrix[number, list(terms)] = list(terms.values())
    columns = np.arange(len(bounds))
    result = optimize.milp(
        -1.0 * (columns == 0),
        constraints=optimize.LinearConstraint(matrix.tocsr(), ub=[limits[row] for row in rows]),
        integrality=np.isin(columns, flags),
        bounds=optimize.Bounds(*np.transpose(bounds)),
    )
    if not result.success:
        raise SystemExit(f"no optimum was found: {result.message}")
    return float(result.x[0])
