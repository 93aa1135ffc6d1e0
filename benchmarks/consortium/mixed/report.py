"""The mix's report."""

import math
import statistics
from collections import Counter
from collections.abc import Callable, Iterable, Sequence

from rich import box
from rich.console import Console
from rich.table import Table

from benchmarks.consortium import report
from benchmarks.consortium.load import site_name
from benchmarks.consortium.mixed.outcomes import Evidence, Outcome

LISTED = 6


def slowest_rate(outcomes: Sequence[Outcome]) -> float:
    return sorted(each.rate for each in outcomes)[report.slowest_rank(len(outcomes)) - 1]


def print_all(evidence: Evidence) -> None:
    outcomes, best = evidence.judge(plain=False)
    plain_outcomes, plain_best = evidence.judge(plain=True)
    _print_kinds(evidence, outcomes)
    _print_sites(evidence, outcomes)
    _print_lowest("slowest", evidence, outcomes, lambda each: each.rate)
    _print_lowest("least of share", evidence, outcomes, lambda each: each.over_share)
    _print_lowest("worst stalls", evidence, outcomes, lambda each: -each.stall_over_limit)
    _print_processors(evidence, outcomes)
    print(f"{sum(len(each.record.evaluated_at) for each in outcomes)} evaluations and checkpoints")
    if advised := Counter(each.job.average_bits for each in outcomes if each.job.average_bits):
        print("following advice:", ", ".join(f"{n} in {bits} bits" for bits, n in advised.items()))
    report.print_errors(list(evidence.records))
    _print_waits(evidence, outcomes)
    rank = report.slowest_rank(len(outcomes))
    slowest, median = slowest_rate(outcomes), statistics.median(each.rate for each in outcomes)
    for basis, own, most in (
        ("in plain PyTorch", plain_outcomes, plain_best),
        ("at a site", outcomes, best),
    ):
        ratios = sorted(each.over_share for each in own)
        print(
            f"at the step's cost {basis}: rate over equal share is {ratios[:3][-1]:.2f} for the "
            f"third lowest, {ratios[0]:.2f} lowest, {statistics.median(ratios):.2f} median, and "
            f"under 0.8 for {sum(ratio < 0.8 for ratio in ratios)}; the slowest 1% get "
            f"{slowest / most:.0%} of the best possible {most:.2f} steps/s"
        )
    counted = sorted(each.counted_rate for each in outcomes)[rank - 1]
    print(f"median {median:.1f} steps/s; slowest 1% by whole steps {counted:.2f}")
    print(f"slowest 1%: {slowest:.2f} steps/s")


def _print_table(titles: str, rows: Iterable[Iterable[object]]) -> None:
    table = Table(*titles.split(", "), box=box.SIMPLE_HEAD, show_edge=False, padding=0)
    for row in rows:
        table.add_row(*(f"{cell:.2f}" if isinstance(cell, float) else str(cell) for cell in row))
    Console(width=160).print(table, "")


def _print_kinds(evidence: Evidence, outcomes: Sequence[Outcome]) -> None:
    def row(kind: str) -> list[object]:
        own = [each for each in outcomes if each.job.model == kind]
        costs = [evidence.costs[each.job.name] for each in own]
        columns = (
            [1000 * cost.plain_s for cost in costs],
            [cost.site_s / cost.plain_s for cost in costs],
            [cost.client_s / cost.plain_s for cost in costs],
            [each.rate for each in own],
            [each.over_share for each in own],
        )
        spreads = (f"{min(c):.2f} {statistics.median(c):.2f} {max(c):.2f}  " for c in columns)
        return [kind, len(own), *spreads]

    titles = "least/median/most, jobs, plain ms, site/plain, client/plain, steps/s, over share"
    _print_table(titles, map(row, sorted({each.job.model for each in outcomes})))


def _steps_s(evidence: Evidence, outcome: Outcome) -> float:
    """Over the whole window, present or not."""
    return outcome.steps_between(*evidence.window) / evidence.mix.seconds


def _print_sites(evidence: Evidence, outcomes: Sequence[Outcome]) -> None:
    """The busiest, and those whose links are most crowded."""
    sessions, links = evidence.mix.sessions(), evidence.mix.mbit_s
    crowded = sorted(sessions, key=lambda site: (links[site] or math.inf) / sessions[site])
    listed = {*crowded[:LISTED], *(site for site, _ in sessions.most_common(LISTED))}

    def row(site: int) -> list[object]:
        machine = evidence.machines[site]
        usage = evidence.usage[machine]
        own = [each for each in outcomes if site in each.job.sites]
        useful = sum(_steps_s(evidence, e) / e.job.average_every * e.job.link_bytes for e in own)
        mbit_s = (useful * 8e-6, usage.received * 8e-6, usage.sent * 8e-6)
        return [
            site_name(site),
            sessions[site],
            f"{usage.busy:.0%} of {usage.cores}",
            *(usage.executors, usage.doors, evidence.speed(machine)),
            f"{links[site] or math.inf:.0f}",
            *(f"{each:.0f}" if each else "" for each in mbit_s),
            statistics.median(each.over_share for each in own),
        ]

    titles = "site, sessions, cores busy, executors, door, speed, Mbit/s, useful, in, out"
    _print_table(f"{titles}, median over share", map(row, sorted(listed)))


def _print_lowest(
    title: str, evidence: Evidence, outcomes: Sequence[Outcome], key: Callable[[Outcome], float]
) -> None:
    def row(each: Outcome) -> list[object]:
        job, bound = each.job, each.bound
        habit = "reads" if job.reads_loss else "saves" * bool(each.record.evaluated_at)
        return [
            f"{job.name} {job.model}",
            " ".join(map(str, job.sites)),
            f"{job.arrives}-{job.leaves}",
            f"{job.mean_bytes / 1000:.0f}/{job.average_every}"
            + f"/{job.average_bits}b" * bool(job.average_bits),
            1000 * evidence.costs[job.name].site_s,
            habit,
            *(each.rate, each.over_share),
            f"link {bound[1]}" if isinstance(bound, tuple) else bound.replace("site-", "cores "),
            *(each.stall_s, each.start_s, each.client_cores),
        ]

    titles = "sites, periods, KB/steps, ms, loss, steps/s, over share, share set by, stall s"
    lowest = sorted(outcomes, key=key)[:LISTED]
    _print_table(f"{title}, {titles}, start s, client cores", map(row, lowest))


def _print_processors(evidence: Evidence, outcomes: Sequence[Outcome]) -> None:
    sites = set(evidence.machines)
    used = sum(evidence.usage[name].executors * evidence.speed(name) for name in sites)
    work = [
        (_steps_s(evidence, e) * len(e.job.sites), evidence.costs[e.job.name]) for e in outcomes
    ]
    plain = sum(steps_s * cost.plain_s for steps_s, cost in work)
    alone = sum(steps_s * cost.site_s for steps_s, cost in work)
    print(
        f"executors used {used:.1f} cores: {used / plain:.2f} times plain PyTorch's for those "
        f"steps, and {used / alone:.2f} times their cost alone at a site"
    )
    if clients := [
        (u.busy, evidence.speed(n)) for n, u in evidence.usage.items() if n not in sites
    ]:
        busy, speed = max(clients)
        print(f"the researchers' busiest machine was {busy:.0%} busy, at a speed of {speed:.2f}")
    if sent := sum(evidence.usage[name].sent for name in sites):
        steps_s = [(_steps_s(evidence, each), each.job) for each in outcomes]
        useful = sum(s / j.average_every * j.link_bytes * len(j.sites) for s, j in steps_s)
        print(f"sites sent {sent * 8e-6:.0f} Mbit/s, {sent / useful:.2f} times their means' bytes")


def _print_waits(evidence: Evidence, outcomes: Sequence[Outcome]) -> None:
    if coarse := sum(each.is_coarse for each in outcomes):
        fine = sorted(each.over_share for each in outcomes if not each.is_coarse)[:3] or [math.nan]
        print(
            f"{coarse} researchers were timed for under three of their steps or means; "
            f"without them the third lowest over share is {fine[-1]:.2f}"
        )
    for title, period in (("opening", 0), ("stampede", evidence.mix.stampede)):
        if starts := sorted(each.start_s for each in outcomes if each.job.arrives == period):
            print(
                f"{title} of {len(starts)}: 99% replaying within "
                f"{starts[math.ceil(0.99 * len(starts)) - 1]:.1f} s beyond their own needs, "
                f"half within {statistics.median(starts):.1f} s"
            )
    print(
        f"worst stall {max(each.stall_s for each in outcomes):.1f} s; the worst against its limit "
        f"{max(each.stall_over_limit for each in outcomes):.2f} times; "
        f"{sum(each.stall_over_limit > 1 for each in outcomes)} researchers passed their limit, "
        f"{sum(each.stalled_in_training for each in outcomes)} away from their own evaluations"
    )
