"""What coding a round costs a site's CPU, against the steps of the mixed load's models."""

import statistics

import torch

import farpoint as fp
from benchmarks import harness
from benchmarks.consortium.mixed import models
from benchmarks.thin_links.tasks import SITES

WARM_UP, LEAST_S = 20, 0.5


def cost(repeats: int = 3) -> None:
    """A site's CPU for coding one round, without the transfers, in steps of the same model."""
    with fp.LocalCluster(sites=1, rtt_ms=0) as cluster, cluster.connect() as session:
        (site,) = session.sites.values()

        def cpu_ms(call) -> float:
            trial = harness.timed(
                lambda _: call(), range(2 * WARM_UP), WARM_UP, session.synchronize
            )
            calls = range(max(WARM_UP, int(LEAST_S * trial.steps_s)))
            return harness.timed(
                lambda _: call(), calls, 0, session.synchronize, cluster
            ).sites_cpu_ms

        for name, kind in models.KINDS.items():
            model = kind.build(*[sum(span) // 2 for span in (kind.width, kind.depth, kind.extent)])
            data = models.synthetic(kind.dataset, 0)
            batch = {k: v[: sum(kind.batch) // 2].to(site.device) for k, v in data.items()}
            # Four copies at one site do the work of four sites, and send nothing.
            trained, *copies = fp.replicate(model, [site] * (1 + SITES))
            step = _planned_step(trained, batch)
            averagers = [fp.Averager(copies, bits=bits) for bits in (4, 1)]
            runs = [
                [cpu_ms(step), *[cpu_ms(each.step) / SITES for each in averagers]]
                for _ in range(repeats)
            ]
            step_ms, four_ms, one_ms = map(statistics.median, zip(*runs, strict=True))
            print(
                f"{name}, {sum(each.numel() for each in model.parameters())} parameters: a step "
                f"{step_ms:.2f} ms; 4 bits {four_ms:.2f} ms ({four_ms / step_ms:.2f} steps); "
                f"1 bit {one_ms:.2f} ms ({one_ms / step_ms:.2f} steps)",
                flush=True,
            )


def _planned_step(model: torch.nn.Module, batch: dict[str, torch.Tensor]) -> "fp.Plan":
    optimizer = torch.optim.AdamW(model.parameters(), 3e-4)

    @fp.plan
    def step() -> None:
        optimizer.zero_grad()
        models.loss(model, batch).backward()
        optimizer.step()

    return step
