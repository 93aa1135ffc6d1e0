"""How long steps and rounds take: at real sites, and by calculation from the link's rate."""

import contextlib
import time
from collections.abc import Iterator

from torch import nn

import farpoint as fp
from benchmarks.thin_links import tasks
from benchmarks.thin_links.learning import Way, first_model
from farpoint.training import quantising

MBIT_S, RTT_MS = 2, 40
WARM_UP_STEPS = 50
ACTIVITY_AGE_S = 2


@contextlib.contextmanager
def consortium(mbit_s: float | None) -> Iterator["fp.LocalCluster"]:
    with fp.LocalCluster(tasks.SITES, RTT_MS, mbit_s) as cluster:
        for name, task in tasks.TASKS.items():
            for site, (records, _) in zip(cluster.site_names, task.data(), strict=True):
                cluster.add_dataset(site, name, records)
                cluster.grant(site, name, release="aggregates")
        yield cluster


def trainer_for(session: "fp.Session", name: str, way: Way, seed: int) -> "fp.Trainer":
    task = tasks.TASKS[name]
    return fp.Trainer(
        session,
        first_model(task, seed),
        name,
        loss=tasks.loss,
        optimizer=task.optimizer,
        batch_size=tasks.BATCH,
        weighting="equal",
        seed=seed,
        **way.settings(),
    )


def seconds_to_fit(trainer: "fp.Trainer", steps: int) -> float:
    began = time.perf_counter()
    trainer.fit(steps, progress=False)
    return time.perf_counter() - began


def local_step_s(session: "fp.Session", name: str, steps: int = 1000) -> float:
    trainer = trainer_for(session, name, Way(1 << 40), 0)
    trainer.fit(WARM_UP_STEPS, progress=False)
    return seconds_to_fit(trainer, WARM_UP_STEPS + steps) / steps


def sent_bytes(site: "fp.Site") -> int:
    time.sleep(ACTIVITY_AGE_S)
    return site.activity().sent_bytes


def mean_bytes(model: nn.Module, bits: int | None) -> int:
    count = sum(each.numel() for each in model.parameters())
    blocks, block = quantising.block_shape(count)
    return blocks * quantising.code_bytes(block, bits) if bits else 4 * count


def calculated_s(model: nn.Module, way: Way, steps: int, step_s: float) -> float:
    """Every way gets a split sum at the link's full rate, which is the best that it can do."""
    carried = 2 * (tasks.SITES - 1) / tasks.SITES * mean_bytes(model, way.bits)
    mean_s, compute_s = 8 * carried / (MBIT_S * 1e6) + RTT_MS / 1000, way.every * step_s
    rounds = steps // way.every
    if way.overlap:
        return compute_s + (rounds - 1) * max(compute_s, mean_s) + mean_s
    return rounds * (compute_s + mean_s)
