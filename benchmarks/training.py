"""The Trainer and large averages: `python -m benchmarks.training --help`. Answers are checked."""

import contextlib
import copy
import statistics
import time
from collections import deque
from pathlib import Path

import torch
import torch.nn.functional as F
import typer
from sklearn.datasets import load_digits
from torch import nn

import farpoint as fp
from benchmarks import harness
from farpoint import reference
from farpoint.training.generators import derived_seed

SITES = [f"site-{number:02}" for number in range(4)]
WARM_UP = 100
app = typer.Typer(add_completion=False, pretty_exceptions_enable=False)


def loss_of(model, batch):
    return F.cross_entropy(model(batch["scans"]), batch["labels"])


def optimizer_for(adamw: bool, rate: float | None):
    kind = torch.optim.AdamW if adamw else torch.optim.SGD
    rate = rate or (1e-3 if adamw else reference.LEARNING_RATE)
    return lambda model: kind(model.parameters(), lr=rate)


class OneMachine:
    """The Trainer's program in plain PyTorch."""

    def __init__(self, optimizer, average_every: int, delay: int, seed: int) -> None:
        self.models = [reference.Classifier(seed) for _ in SITES]
        self.optimizers = list(map(optimizer, self.models))
        self.datasets = list(map(reference.synthetic_scans, range(len(SITES))))
        self.average_every, self.delay, self.seed = average_every, delay, seed
        self.late: deque[list[torch.Tensor]] = deque()
        self.batches: list[tuple[torch.Tensor, ...]] = []

    def step(self, number: int) -> None:
        epoch, position = divmod(number, reference.RECORDS // reference.BATCH)
        if position == 0:
            seeds = [derived_seed(self.seed, site, "epoch", epoch) for site in SITES]
            self.batches = list(map(reference.shuffled_batches, seeds))
        for model, data, batches in zip(self.models, self.datasets, self.batches, strict=True):
            model.zero_grad()
            loss_of(model, {name: data[name][batches[position]] for name in data}).backward()
        columns = list(zip(*[model.parameters() for model in self.models], strict=True))
        if self.average_every == 1:
            self.late.append([mean([each.grad for each in column]) for column in columns])
            if number < self.delay:
                return
            for column, gradient in zip(columns, self.late.popleft(), strict=True):
                for parameter in column:
                    parameter.grad = gradient
        for optimizer in self.optimizers:
            optimizer.step()
        if self.average_every > 1 and (number + 1) % self.average_every == 0:
            for column in columns:
                common = mean([each.data for each in column])
                for parameter in column:
                    parameter.data.copy_(common)


def mean(tensors: list[torch.Tensor]) -> torch.Tensor:
    return sum(tensors[1:], tensors[0]) / len(tensors)


@app.command()
def trainer(
    rtt_ms: float = 80,
    steps: int = 1000,
    average_every: int = 1,
    delay: int = 0,
    adamw: bool = False,
    outlive_sites: bool = False,
    seed: int = 0,
) -> None:
    """`fp.Trainer` on the reference model at four sites."""
    optimizer = optimizer_for(adamw, None)
    total = -(-(WARM_UP + steps) // average_every) * average_every
    expected = OneMachine(optimizer, average_every, delay, seed)
    plain = harness.timed(expected.step, range(total), WARM_UP)
    with harness.cluster_with_scans(len(SITES), rtt_ms) as cluster, cluster.connect() as session:
        run = fp.Trainer(
            session,
            reference.Classifier(seed),
            "chest",
            loss=loss_of,
            optimizer=optimizer,
            average_every=average_every,
            delay=delay,
            seed=seed,
            on_site_loss="continue" if outlive_sites else "raise",
        )
        whole = harness.timed(
            lambda last: run.fit(last, progress=False), [WARM_UP, total], 1, cluster=cluster
        )
        count = total - WARM_UP
        costs = (whole.client_cpu_ms, whole.sites_cpu_ms, whole.emulator_cpu_ms)
        timing = harness.Timing(whole.steps_s * count, *[cost / count for cost in costs])
        harness.check_equal(run.model().parameters(), expected.models[0].parameters())
        print(f"round trip {harness.round_trip_ms(session.sites[SITES[0]]):.1f} ms; bit-equal")
        print(timing.against(plain))


@app.command()
def staleness(
    delays: str = "0,2,4,6,8,16",
    steps: str = "100,400",
    adamw: bool = False,
    rate: float | None = None,
    seeds: int = 3,
) -> None:
    """What delay costs in loss on held-out records, in the program that the Trainer equals."""
    held_out = reference.synthetic_scans(len(SITES))
    stops = sorted(map(int, steps.split(",")))
    for delay in map(int, delays.split(",")):
        models: dict[int, list[torch.nn.Module]] = {stop: [] for stop in stops}
        for seed in range(seeds):
            run = OneMachine(optimizer_for(adamw, rate), 1, delay, seed)
            for number in range(stops[-1]):
                run.step(number)
                if number + 1 in models:
                    models[number + 1].append(copy.deepcopy(run.models[0]))
        losses = [[loss_of(model, held_out).item() for model in models[stop]] for stop in stops]
        figures = [f"{statistics.fmean(own):.3f} ({min(own):.3f}-{max(own):.3f})" for own in losses]
        print(f"delay {delay}: loss after {steps} steps: {', '.join(figures)}")


@app.command()
def large(
    sites: int = 4,
    mbit_s: float = 1000,
    rtt_ms: float = 40,
    mb: float = 85,
    rounds: int = 3,
    pause_s: float = 0,
    profile: Path | None = None,
) -> None:
    """`fp.average` of one large model's tensors, against the links' limit.

    With a profile it uses that one's first sites, and `--mbit-s` says what their links carry.
    `consortium prepare` and `serve` set such sites up, and `bare_tcp` shows what their links allow.
    A pause between rounds, as training makes, lets TCP forget its window.
    """
    sizes = [int(mb * 1e6 / 4 * 2**power / 255) for power in range(8)]
    sources = [torch.Generator().manual_seed(number) for number in range(sites)]
    values = [[torch.randn(size, generator=source) for size in sizes] for source in sources]
    began = time.perf_counter()
    expected = [mean(list(column)) for column in zip(*values, strict=True)]
    plain_s = time.perf_counter() - began
    floor_s = 2 * (sites - 1) / sites * 4 * sum(sizes) * 8 / (mbit_s * 1e6)
    with contextlib.ExitStack() as stack:
        cluster = None if profile else stack.enter_context(fp.LocalCluster(sites, rtt_ms, mbit_s))
        session = stack.enter_context(fp.connect(profile or cluster.profile()))
        cpu_seconds = cluster.cpu_seconds if cluster else dict
        pointers = []
        for number, site in enumerate(list(session.sites.values())[:sites]):
            site.manual_seed(number)
            pointers.append([torch.randn(size, device=site.device) for size in sizes])
        times = []
        for _ in range(1 + rounds):
            means = None
            session.synchronize()
            time.sleep(pause_s)
            before, began, began_cpu = (
                cpu_seconds(),
                time.perf_counter(),
                time.process_time(),
            )
            means = fp.average(pointers)
            session.synchronize()
            times.append(time.perf_counter() - began)
            cpu = {role: now - before[role] for role, now in cpu_seconds().items()}
            cpu["client"] = time.process_time() - began_cpu
        arrivals = [[fp.fetch(each) for each in own] for own in means]
        for own in arrivals:
            harness.check_equal([arrival.result() for arrival in own], expected)
    median_s = statistics.median(times[1:])
    print(f"bit-equal at {sites} sites; plain {plain_s:.2f} s; first round {times[0]:.2f} s")
    print("later rounds, s:", *[f"{each:.2f}" for each in times[1:]])
    print("CPU s a round: " + ", ".join(f"{role} {spent:.2f}" for role, spent in cpu.items()))
    print(f"{median_s:.2f} s a round; floor {floor_s:.2f} s; {median_s / floor_s:.2f} x the floor")


@app.command()
def digits(sites: int = 4, epsilon: float = 8.0, passes: int = 50, seeds: int = 5) -> None:
    """Private training of a small MLP on scikit-learn's digits, dealt out among the sites."""
    source = load_digits()
    fields = {
        "scans": torch.tensor(source.data).float() / 5 - 1,
        "labels": torch.tensor(source.target),
    }
    scores = []
    with fp.LocalCluster(sites=sites, rtt_ms=40) as cluster:
        for seed in range(seeds):
            torch.manual_seed(seed)
            train, test = torch.randperm(len(source.data)).split(1440)
            for site, rows in zip(cluster.site_names, train.tensor_split(sites), strict=True):
                cluster.add_dataset(site, f"digits-{seed}", {k: v[rows] for k, v in fields.items()})
                cluster.grant(site, f"digits-{seed}", epsilon=epsilon)
            with cluster.connect() as session:
                run = fp.Trainer(
                    session,
                    nn.Sequential(nn.Linear(64, 32), nn.Tanh(), nn.Linear(32, 10)),
                    f"digits-{seed}",
                    loss=loss_of,
                    optimizer=lambda model: torch.optim.Adam(model.parameters(), lr=0.03),
                    privacy=fp.Privacy(epsilon=epsilon, passes=passes, clip=1),
                )
                began = time.perf_counter()
                run.fit(progress=False)
                took_s = time.perf_counter() - began
                found = run.model()(fields["scans"][test]).argmax(1)
            scores.append((found == fields["labels"][test]).float().mean().item())
            spent = run.spending.epsilon
            print(f"seed {seed}: {scores[-1]:.3f} in {took_s:.1f} s, epsilon {spent:.2f}")
    print(f"held-out accuracy {statistics.fmean(scores):.3f} ({min(scores):.3f}-{max(scores):.3f})")


if __name__ == "__main__":
    torch.set_num_threads(1)
    app()
