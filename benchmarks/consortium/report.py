"""Figures and a plot from researchers' records."""

import itertools
import statistics
from collections import Counter
from collections.abc import Iterable
from pathlib import Path

from benchmarks.consortium.worker import Record


def rate(record: Record, begin: float, end: float) -> float:
    """Completed steps a second in a window. Only steps known to be complete count."""

    def completed(by: float) -> int:
        return max((steps for at, steps, _ in record.completions if at <= by), default=0)

    return (completed(end) - completed(begin)) / (end - begin)


def client_cpu_s(record: Record, begin: float, end: float) -> float:
    used = [cpu_s for at, _, cpu_s in record.completions if begin <= at <= end]
    return used[-1] - used[0] if used else 0.0


def gaps(record: Record, begin: float, end: float) -> Iterable[tuple[float, float]]:
    """The spans between completions in a window."""
    times = sorted(at for at, _, _ in record.completions if begin <= at <= end)
    return itertools.pairwise([begin, *times, end])


def longest_stall_s(record: Record, begin: float, end: float) -> float:
    return max(later - earlier for earlier, later in gaps(record, begin, end))


def slowest_rank(researchers: int) -> int:
    """The place, from the slowest up, of the rate that stands for the slowest 1%."""
    return max(round(researchers / 100), 1)


def print_start(records: list[Record]) -> None:
    first = min(record.connected_at for record in records)
    training = [record.completions[0][0] - first for record in records if record.completions]
    print(
        f"{len(training)} of {len(records)} researchers had completed steps "
        f"{max(training):.1f} s after the first connected"
    )


def print_errors(records: list[Record]) -> None:
    errors = [(r.researcher.kind, r.error.partition(":")[0]) for r in records if r.error]
    print(f"errors: {dict(Counter(errors)) or 'none'}")
    for message, count in Counter(r.error for r in records if r.error).most_common(3):
        print(f"  {count} x {message}")


def print_rates(records: list[Record], begin: float, end: float) -> None:
    rates = sorted(rate(record, begin, end) for record in records)
    stall_s = max(longest_stall_s(record, begin, end) for record in records)
    slowest = rates[slowest_rank(len(rates)) - 1]
    print(
        f"{len(rates)} researchers, steps/s: median {statistics.median(rates):.1f}, "
        f"fastest {rates[-1]:.1f}, slowest {rates[0]:.1f}, all together {sum(rates):.0f}; "
        f"worst stall {stall_s:.1f} s\nslowest 1%: {slowest:.1f} steps/s"
    )


def plot(path: Path, rates: list[float], memory: list[tuple[float, int]]) -> None:
    """`memory` has seconds from the start, and the sites' resident bytes."""
    from matplotlib.figure import Figure

    figure = Figure(figsize=(9, 3), layout="constrained")
    left, right = figure.subplots(1, 2)
    left.plot(range(1, len(rates) + 1), sorted(rates), ".", markersize=3)
    left.set(xlabel="researchers, slowest first", ylabel="completed steps/s", ylim=(0, None))
    right.plot([at for at, _ in memory], [size / 1e9 for _, size in memory])
    right.set(xlabel="seconds", ylabel="all sites' resident GB", ylim=(0, None))
    figure.savefig(path, dpi=110)
