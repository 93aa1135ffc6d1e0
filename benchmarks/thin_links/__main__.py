"""Time to an accuracy on thin links: `python -m benchmarks.thin_links --help`."""

import itertools
import json
import statistics
from concurrent.futures import ProcessPoolExecutor, as_completed
from pathlib import Path

import torch
import typer

from benchmarks.thin_links import coding, timing
from benchmarks.thin_links.learning import Way, curve, held_out_accuracy
from benchmarks.thin_links.tasks import SITES, TASKS

SEEDS = range(3)
REFERENCE = Way(10)
"""The accuracy to reach is one point below what this has after a task's steps."""
WAYS = [
    *[Way(every, bits) for every in (10, 50, 1) for bits in (None, 4, 1)],
    Way(10, 1, overlap=True),
    Way(50, 4, overlap=True),
    Way(10, 4, outer=True),
    Way(10, 1, outer=True),
    Way(50, 4, outer=True),
    Way(50, 1, outer=True),
    *[Way(200, bits) for bits in (None, 4, 1)],
    Way(200, outer=True),
    Way(200, 4, outer=True),
    Way(600),
    Way(50, 8),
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


@app.command()
def table(curves: Path) -> None:
    """Accuracy after a task's steps, and the calculated seconds to the target, for each way."""
    known = json.loads(curves.read_text())
    with timing.consortium(None) as cluster, cluster.connect() as session:
        step_s = {task: timing.local_step_s(session, task) for task in TASKS}
    print("| Way |", " | ".join(TASKS), "|")
    print("| ms a step |", " | ".join(f"{1000 * each:.1f}" for each in step_s.values()), "|")
    print("| target |", " | ".join(f"{target_of(task, known[task]):.1%}" for task in TASKS), "|")
    for way in sorted(WAYS, key=lambda way: (way.every, way[2:], -(way.bits or 32))):
        cells = []
        for task, own in known.items():
            points = own.get(str(way))
            steps = points and steps_to(target_of(task, own), points)
            seconds = steps and timing.calculated_s(TASKS[task].model(), way, steps, step_s[task])
            taken = f"{seconds:.1f} s" if seconds else f"not in {points and points[-1][0]} steps"
            cells.append(f"{100 * final_accuracy(task, points):.1f}, {taken}" if points else "")
        print(f"| {way} |", " | ".join(cells), "|")


@app.command()
def race(curves: Path, task: str, ways: list[str], repeats: int = 3) -> None:
    """Time the named ways to the target on emulated links, and check the accuracy."""
    own = json.loads(curves.read_text())[task]
    by_name = {str(way): way for way in WAYS}
    with timing.consortium(timing.MBIT_S) as cluster, cluster.connect() as session:
        for seed, name in itertools.product(SEEDS[:repeats], ways):
            steps = steps_to(target_of(task, own), own[name])
            if steps is None:
                raise SystemExit(f"{name} never reached the target")
            trainer = timing.trainer_for(session, task, by_name[name], seed)
            session.synchronize()
            site = session.sites[cluster.site_names[0]]
            before = timing.sent_bytes(site)
            seconds = timing.seconds_to_fit(trainer, steps)
            round_bytes = (timing.sent_bytes(site) - before) * by_name[name].every / steps
            is_own = by_name[name].local_norms
            models = (
                list(map(trainer.model, trainer.sites)) if is_own else [trainer.model()] * SITES
            )
            accuracy = held_out_accuracy(TASKS[task], models)
            if accuracy != dict(own[name])[steps][seed]:
                raise SystemExit("WRONG: the accuracy differs from one machine's")
            figures = f"{steps} steps in {seconds:.1f} s, {round_bytes / 1000:.1f} KB a round"
            print(f"{task}, {name}, seed {seed}: {figures}, accuracy {accuracy:.3f}", flush=True)


app.command()(coding.cost)

if __name__ == "__main__":
    torch.set_num_threads(1)
    app()
