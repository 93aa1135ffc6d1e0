"""Sharing a full link: `python -m benchmarks.links --help`. It uses public names only."""

import contextlib
import itertools
import statistics
import threading
import time
from collections.abc import Callable, Iterator, Sequence
from pathlib import Path

import torch
import typer

import farpoint as fp

SETTLE_S = 10
app = typer.Typer(add_completion=False, pretty_exceptions_enable=False)


@contextlib.contextmanager
def consortium(
    sites: int, rtt_ms: float, mbit_s: float, profiles: Sequence[Path] | None
) -> Iterator[Callable[[int], "fp.Session"]]:
    """Gives what opens a session for the researcher of that number."""
    with contextlib.ExitStack() as stack:
        cluster = None if profiles else stack.enter_context(fp.LocalCluster(sites, rtt_ms, mbit_s))

        def connect(number: int) -> "fp.Session":
            profile = (
                profiles[number % len(profiles)] if profiles else cluster.profile(f"r{number}")
            )
            return stack.enter_context(fp.connect(profile))

        yield connect


class Averager(threading.Thread):
    """Takes one mean after another, of bytes that no compressor can shorten."""

    def __init__(self, session: "fp.Session", sites: int, size_bytes: int) -> None:
        super().__init__(daemon=True)
        self.ends = [time.perf_counter()]
        self.is_stopped = False
        bounds = (0x0080_0000, 0x7D00_0000, (size_bytes // 4,))
        self._values = [
            torch.randint(*bounds, dtype=torch.int32, device=site.device).view(torch.float32)
            for site in list(session.sites.values())[:sites]
        ]
        self.start()

    def run(self) -> None:
        while not self.is_stopped:
            fp.average(self._values)[0][0].item()
            self.ends.append(time.perf_counter())

    def rate(self, start: float, end: float) -> float:
        """A mean that straddles the window counts by the part of its time within it."""
        spans = itertools.pairwise(self.ends)
        return sum(max(min(b, end) - max(a, start), 0) / (b - a) for a, b in spans) / (end - start)


def window(seconds: float) -> tuple[float, float]:
    time.sleep(SETTLE_S + seconds)
    return (end := time.perf_counter()) - seconds, end


def stop(averagers: Sequence[Averager]) -> None:
    for each in averagers:
        each.is_stopped = True
    for each in averagers:
        each.join()


@app.command()
def small(
    sites: int = 2,
    mbit_s: float = 100,
    rtt_ms: float = 40,
    kb: float = 1,
    large: int = 10,
    large_mb: float = 4,
    seconds: float = 20,
    profile: list[Path] | None = None,
) -> None:
    """One researcher's small means, alone and beside other researchers' large ones.

    With profiles it uses their first sites, and `--mbit-s` says what those links carry.
    """
    with consortium(sites, rtt_ms, mbit_s, profile) as connect:
        light = Averager(connect(0), sites, int(kb * 1000))
        alone = window(3)
        heavy = [Averager(connect(1 + n), sites, int(large_mb * 1e6)) for n in range(large)]
        start, end = window(seconds)
        stop([*heavy, light])
    rates = [each.rate(start, end) for each in heavy]
    means_bytes_s = sum(rates) * large_mb * 1e6 + light.rate(start, end) * kb * 1000
    useful = means_bytes_s * 2 * (sites - 1) / sites * 8 / (mbit_s * 1e6)
    gaps = [b - a for a, b in itertools.pairwise(light.ends) if a > alone[1]]
    print(
        f"small means a second: {light.rate(*alone):.1f} alone, {light.rate(start, end):.1f} beside"
        f" the large, which is {light.rate(start, end) / light.rate(*alone):.0%}; longest wait"
        f" {max(gaps):.2f} s; link {useful:.0%} full of useful bytes; slowest large"
        f" {min(rates) / statistics.fmean(rates):.0%} of their mean"
    )


@app.command()
def sessions(
    sites: int = 2,
    mbit_s: float = 100,
    rtt_ms: float = 40,
    many: int = 10,
    mb: float = 8,
    seconds: float = 20,
    profile: list[Path] | None = None,
) -> None:
    """A researcher with many sessions beside one with a single session, all taking large means."""
    with consortium(sites, rtt_ms, mbit_s, profile) as connect:
        one, *others = [Averager(connect(min(n, 1)), sites, int(mb * 1e6)) for n in range(1 + many)]
        span = window(seconds)
        stop([one, *others])
    together = sum(each.rate(*span) for each in others)
    print(f"means a second: one session {one.rate(*span):.2f}, {many} sessions {together:.2f}")


if __name__ == "__main__":
    torch.set_num_threads(1)
    app()
