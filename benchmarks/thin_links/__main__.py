"""Time to an accuracy on thin links: `python -m benchmarks.thin_links --help`."""

import json
import statistics
from concurrent.futures import ProcessPoolExecutor, as_completed
from pathlib import Path

import torch
import typer

from benchmarks.thin_links.learning import Way, curve
from benchmarks.thin_links.tasks import TASKS

SEEDS = range(3)
REFERENCE = Way(10)
"""The accuracy to reach is one point below what this has after a task's steps."""
WAYS = [
    *[Way(every, bits) for every in (10, 50, 200) for bits in (None, 4, 1)],
    Way(600),
    *[Way(every, bits, overlap=True) for every in (10, 50) for bits in (4, 1)],
    *[Way(every, bits, outer=True) for every in (50, 200) for bits in (None, 4)],
    Way(50, 1, outer=True),
    Way(200, 4, overlap=True),
    Way(50, 8),
    Way(1),
    Way(1, 4),
    Way(1, 1),
    Way(50, overlap=True),
    Way(50, local_norms=True),
    Way(50, 4, local_norms=True),
]
app = typer.Typer(add_completion=False, pretty_exceptions_enable=False)
Curve = list[tuple[int, list[float]]]
"""Steps, and each seed's accuracy after them."""


def final_accuracy(task: str, points: Curve) -> float:
    """The mean over the seeds, and over the last sixth of the task's steps."""
    steps = TASKS[task].steps
    last = [own for step, own in points if steps * 5 / 6 < step <= steps]
    return statistics.fmean(map(statistics.fmean, last))


def target_of(task: str, curves: dict[str, Curve]) -> float:
    return final_accuracy(task, curves[str(REFERENCE)]) - 0.01


def steps_to(target: float, points: Curve) -> int | None:
    return next((step for step, own in points if statistics.fmean(own) >= target), None)


def _learnt(task: str, way: Way, target: float) -> Curve:
    """For the task's steps, and on towards the target for up to 24 rounds or twice those steps."""
    steps, points = TASKS[task].steps, []
    for looks in zip(*[curve(TASKS[task], way, seed) for seed in SEEDS], strict=True):
        step = looks[0][0]
        points.append((step, [accuracy for _, accuracy in looks]))
        is_last = step >= max(2 * steps, 24 * way.every)
        if is_last or (step >= steps and steps_to(target, points)):
            return points
    raise AssertionError


@app.command()
def learn(curves: Path, workers: int = 3) -> None:
    """Add each way's learning curves to a file. That takes about two CPU-hours in all."""
    known = json.loads(curves.read_text()) if curves.exists() else {task: {} for task in TASKS}
    with ProcessPoolExecutor(workers) as pool:
        for ways in ([REFERENCE], WAYS):
            jobs = {}
            for way in ways:
                for task, own in known.items():
                    if str(way) not in own and (task == "photos" or not way.local_norms):
                        target = 0 if way == REFERENCE else target_of(task, own)
                        jobs[pool.submit(_learnt, task, way, target)] = task, way
            for job in as_completed(jobs):
                task, way = jobs[job]
                known[task][str(way)] = points = job.result()
                curves.write_text(json.dumps(known))
                steps = steps_to(target_of(task, known[task]), points)
                print(f"{task}, {way}: {final_accuracy(task, points):.3f}, {steps}", flush=True)


if __name__ == "__main__":
    torch.set_num_threads(1)
    app()
