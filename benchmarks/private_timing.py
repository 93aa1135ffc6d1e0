"""How many bits of a synthetic record the time of private sums gives a researcher who tries.

Run it with `python -m benchmarks.private_timing`. The site has two cores, and default
settings otherwise. Each sum works on one record, and is long or short by one
of its bits. Its noise is so large that it has the least cost. Meanwhile another session
times a probe over and over. A linear classifier learns the bit from those times and the sum's own,
and is scored on sums that it has not seen.
"""

import argparse
import contextlib
import math
import os
import time
from concurrent.futures import Future
from dataclasses import dataclass

import numpy as np
import torch
from sklearn.discriminant_analysis import LinearDiscriminantAnalysis
from sklearn.model_selection import cross_val_score
from torch import Tensor

import farpoint as fp

SITE, BITS, NOISE, MOMENTS = "site-00", 1 << 16, 1e6, 24


@dataclass(frozen=True)
class Reader:
    name: str
    elements: int
    probe_elements: int
    takes_turns: bool = False
    """Whether its executor and the sum's queue for one core."""
    probe_threads: int = 1
    is_streaming: bool = False
    """Whether the long way uses the memory's bandwidth, more than the core."""
    overruns: bool = False
    """Whether the long way is one kernel, which refuses the made-up records at once."""


READERS = (
    Reader("Overruns", 800, 0, overruns=True),
    Reader("The sum's own time", 1 << 21, 0),
    Reader("A kernel's speed on both cores", 1 << 21, 1 << 22, probe_threads=2),
    Reader("The memory's speed on the other core", 1 << 23, 1 << 22, is_streaming=True),
    Reader("Turns at the same core", 1 << 20, 1 << 24, takes_turns=True),
)


def observed(pending: Future[Tensor], probe: Tensor) -> list[float]:
    """The sum's time, and that of the probe which was under way at evenly spread moments."""
    ends_s = [time.perf_counter()]
    while len(ends_s) < 2 or not pending.done():
        probe.sum().item() if len(probe) else pending.result()
        ends_s.append(time.perf_counter())
    pending.result()
    moments_s = np.linspace(ends_s[0], ends_s[-1], MOMENTS, endpoint=False)
    times = np.log(np.diff(ends_s))[np.searchsorted(ends_s, moments_s, side="right") - 1]
    return [math.log(ends_s[-1] - ends_s[0]), math.log(len(ends_s)), *times]


def capacity_bits(wrong: float) -> float:
    shares = (wrong, 1 - wrong) if wrong < 0.5 else (0.5, 0.5)
    return 1 + sum(share * math.log2(share) for share in shares if share)


def measure(cluster: fp.LocalCluster, reader: Reader, seconds: float) -> str:
    bits = torch.randint(2, (BITS,))
    cluster.add_dataset(SITE, "bits", {"bits": bits[None]})
    cluster.grant(SITE, "bits")
    seen: list[list[float]] = []
    with contextlib.ExitStack() as stack:
        threads = (1, reader.probe_threads)
        sessions = [stack.enter_context(cluster.connect(threads=each)) for each in threads]
        site, other = [session.sites[SITE] for session in sessions]
        probe = torch.ones(reader.probe_elements, device=other.device)
        data, table = site.private("bits"), torch.full((2,), 0.3, device=site.device)

        def signal(record: dict[str, Tensor]) -> Tensor:
            """It fails at once on a 0. A made-up record has only 0s, or only 1s."""
            is_short = record["bits"][torch.tensor([len(seen)]).to(site.device)] == 0
            if reader.overruns:
                is_short |= record["bits"][:64].float().std() == 0
                square = torch.rand(reader.elements, reader.elements, device=site.device)
                return torch.ops.aten._linalg_eigvals(square / ~is_short).real.sum()
            values = table[is_short * 9].repeat(reader.elements)
            return (values + values + values if reader.is_streaming else values.lgamma()).sum()

        began_s = time.perf_counter()
        with contextlib.suppress(fp.ReleaseRefused):
            while time.perf_counter() - began_s < seconds:
                seen.append(observed(fp.fetch(data.sum(signal, [0], clip=1, noise=NOISE)), probe))
        budget = data.budget()
    assert budget
    entries = cluster._steward(SITE).audit.entries()
    overruns = sum(entry.count for entry in entries if entry.event == "overrun")
    classifier = LinearDiscriminantAnalysis(solver="lsqr", shrinkage="auto")
    wrong = 1 - cross_val_score(classifier, np.array(seen), bits[: len(seen)].numpy()).mean()
    return (
        f"| {reader.name} | {len(seen)} | {wrong:.1%} ± {0.5 / len(seen) ** 0.5:.1%} "
        f"| {capacity_bits(wrong) * len(seen) / seconds:.2f} | {overruns} | {budget.spent:.0e} |"
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("readers", nargs="*", type=int, default=range(len(READERS)))
    parser.add_argument("--seconds", type=float, default=60)
    arguments = parser.parse_args()
    torch.set_num_threads(1)
    cores = sorted(os.sched_getaffinity(0))
    print("| What is read | Sums | Bits wrong | Bits a second | Overruns | Cost |")
    print("|---|---|---|---|---|---|")
    for number in arguments.readers:
        os.sched_setaffinity(0, cores[2 * number :][:2] or cores[:2])
        reader = READERS[number]
        with fp.LocalCluster(1, 0, executors_max=2 - reader.takes_turns) as cluster:
            for thread in os.listdir("/proc/self/task"):
                os.sched_setaffinity(int(thread), cores)
            print(measure(cluster, reader, arguments.seconds), flush=True)


if __name__ == "__main__":
    main()
