"""A site's CPU for a matched and a skipped replay: `python -m benchmarks.replay_cost`.

A process that has slept for longer finds its caches colder. A matched call's Python makes the site
sleep for longer, so both ways are also timed at one pace.
"""

import time
from collections import Counter

import torch
import typer

from benchmarks import harness, plans


def main(work: str = "local", period_ms: float = 20, steps: int = 300, rounds: int = 3) -> None:
    """`work` is `local` or `adamw`. The client computes until each period has passed."""
    inputs, ways = harness.schedule(50, 0), ("matched", "skipped")
    with harness.cluster_with_scans(1, 0) as cluster, cluster.connect() as session:
        federations = [harness.federation_at(list(session.sites.values()), 0) for _ in ways]
        steppers = {
            way: plans.stepper(federation, work, plans.WAYS[way])
            for way, federation in zip(ways, federations, strict=True)
        }

        def cpu_ms(way: str, period_s: float) -> float:
            def paced(rows: torch.Tensor) -> None:
                end = time.perf_counter() + period_s
                steppers[way](rows)
                session.synchronize()
                while time.perf_counter() < end:
                    torch.ones(32, 32).add(1)

            return harness.timed(paced, inputs, 0, cluster=cluster).sites_cpu_ms

        for way in ways:
            cpu_ms(way, 0)
        turns = max(steps // len(inputs), 1)
        for name, period_s in [("at once", 0), ("at one pace", period_ms / 1000)] * rounds:
            used: Counter[str] = Counter()
            for way in ways * turns:
                used[way] += cpu_ms(way, period_s) / turns
            matched, skipped = (used[way] for way in ways)
            print(f"{name}: {matched:.2f} and {skipped:.2f} ms, {matched / skipped:.2f} x")
        harness.check_equal(federations[0].weights(), [federations[1].weights()[0].cpu()])


if __name__ == "__main__":
    torch.set_num_threads(1)
    typer.run(main)
