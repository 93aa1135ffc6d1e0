"""What plans cost: `python -m benchmarks.plans --help`. Every answer is checked.

It uses only public names, so it also times earlier releases.
"""

import copy
import itertools
import statistics
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

import torch
import torch.nn.functional as F
import typer
from torch import nn

import farpoint as fp
from benchmarks import harness
from farpoint import reference

WARM_UP = 12
app = typer.Typer(add_completion=False, pretty_exceptions_enable=False)


def counting(step: Callable) -> Callable:
    """The same step with a side effect, so that its Python must run."""
    calls = itertools.count()
    return lambda rows: (next(calls), step(rows))[1]


def with_adamw(model: nn.Module, data: dict, wrap: Callable) -> Callable:
    optimizer = torch.optim.AdamW(model.parameters())
    schedule = torch.optim.lr_scheduler.CosineAnnealingLR(optimizer, 100_000)

    @wrap
    def step(rows):
        optimizer.zero_grad()
        loss = F.cross_entropy(model(data["scans"][rows]), data["labels"][rows])
        loss.backward()
        optimizer.step()
        return loss.detach()

    return lambda rows: (step(rows), schedule.step())


WAYS = {
    "op by op": lambda step: step,
    "matched": lambda step: fp.plan(counting(step)),
    "skipped": fp.plan,
}


def stepper(federation: reference.Federation, work: str, wrap: Callable) -> Callable:
    if work == "adamw":
        return with_adamw(federation.models[0], federation.datasets[0], wrap)
    return wrap(federation.shared_step if work == "shared" else federation.local_step)


@app.command()
def steps(work: str = "local", steps: int = 200, rounds: int = 5, seed: int = 0) -> None:
    """CPU for a step that is `local`, `shared` or `adamw`, in each way by turns.

    The calling thread waits for each step. The slower the client, the colder the site's caches.
    """
    count = 1 if work == "adamw" else 4
    inputs = harness.schedule(WARM_UP + steps, seed)
    expected = reference.Federation.on_one_machine(range(count), seed)
    list(map(stepper(expected, work, WAYS["op by op"]), inputs))
    timings: dict[str, list[harness.Timing]] = {way: [] for way in WAYS}
    with harness.cluster_with_scans(count, 0) as cluster, cluster.connect() as session:
        for _, (way, wrap) in itertools.product(range(rounds), WAYS.items()):
            federation = harness.federation_at(list(session.sites.values()), seed)
            step = stepper(federation, work, wrap)

            def waiting(rows, step=step):
                step(rows)
                session.synchronize()

            timings[way].append(harness.timed(waiting, inputs, WARM_UP, cluster=cluster))
            harness.check_equal(federation.weights(), expected.weights())
    for way, own in timings.items():
        client = statistics.median(each.client_cpu_ms for each in own)
        sites = statistics.median(each.sites_cpu_ms for each in own)
        print(f"{way}: CPU ms a step: client {client:.3f}, sites {sites:.3f}")


@app.command()
def first_calls(work: str = "local", calls: int = 7, rounds: int = 9) -> None:
    """The client's CPU for each of a plan's first calls, to that of the call op by op."""
    inputs = harness.schedule(calls, 0)
    times: dict[str, list[list[float]]] = {way: [] for way in WAYS}
    count = 1 if work == "adamw" else 4
    with harness.cluster_with_scans(count, 0) as cluster, cluster.connect() as session:
        for _ in range(rounds):
            weights = []
            for way, wrap in WAYS.items():
                federation = harness.federation_at(list(session.sites.values()), 0)
                step = stepper(federation, work, wrap)
                times[way].append([_cpu_s(step, rows, session) for rows in inputs])
                weights.append([each.cpu() for each in federation.weights()])
            for each in weights[1:]:
                harness.check_equal(each, weights[0])
    plain, *planned = ([*map(statistics.median, zip(*own, strict=True))] for own in times.values())
    for way, own in zip(list(WAYS)[1:], planned, strict=True):
        print(f"{way}:", *[f"{one / other:.2f}" for one, other in zip(own, plain, strict=True)])


def _cpu_s(step: Callable, rows: torch.Tensor, session: "fp.Session") -> float:
    session.synchronize()
    began = time.process_time()
    step(rows)
    session.synchronize()
    return time.process_time() - began


@app.command()
def shapes(shapes: int = 60, epochs: int = 5, seed: int = 0) -> None:
    """Batches of many sizes in random order: ms a step in each epoch, planned and op by op."""
    source = torch.Generator().manual_seed(seed)
    order = [torch.randperm(shapes, generator=source).tolist() for _ in range(epochs)]
    batches = [[torch.randperm(4096, generator=source)[: 10 + k] for k in each] for each in order]
    weights = []
    # Each way gets a fresh site. The first run only teaches this process the shapes.
    for way in ("op by op", "op by op", "skipped"):
        with harness.cluster_with_scans(1, 0) as cluster, cluster.connect() as session:
            federation, plans = harness.federation_at(list(session.sites.values()), seed), []
            step = stepper(federation, "adamw", _keeping(WAYS[way], plans))
            shown = []
            for epoch in batches:
                timing = harness.timed(step, epoch, 0, session.synchronize)
                shown.append(f"{1000 / timing.steps_s:.1f} ({getattr(plans[0], 'replays', 0)})")
            print(f"{way}: ms a step (replays so far):", *shown)
            weights.append(federation.weights()[0].cpu())
    harness.check_equal(weights[:1], weights[2:])


def _keeping(wrap: Callable, kept: list) -> Callable:
    return lambda step: kept.append(wrap(step)) or kept[-1]


@app.command()
def sweep(threads: int = 16, steps: int = 200) -> None:
    """A sweep in threads, with a session each."""
    inputs = harness.schedule(steps, 0)
    expected = reference.Federation.on_one_machine([0])
    list(map(expected.local_step, inputs))
    with harness.cluster_with_scans(1, 20) as cluster:
        profile = cluster.profile()

        def train(model: nn.Module) -> None:
            with fp.connect(profile) as session:
                (site,) = session.sites.values()
                own = reference.Federation([model.to(site.device)], [site.dataset("chest")], list)
                list(map(fp.plan(own.local_step), inputs))
                harness.check_equal(own.weights(), expected.weights())

        train(reference.Classifier())
        for count in (1, threads):
            models, began = [reference.Classifier() for _ in range(count)], time.perf_counter()
            with ThreadPoolExecutor(count) as pool:
                list(pool.map(train, models))
            print(f"{count} threads: {time.perf_counter() - began:.2f} s")


@app.command()
def trainer_start(sites: int = 48, steps: int = 5, average_every: int = 1) -> None:
    """From a Trainer's first step to the end of its fifth, on many sites."""
    with harness.cluster_with_scans(sites, 20) as cluster, cluster.connect() as session:
        trainer = fp.Trainer(
            session,
            reference.Classifier(),
            "chest",
            loss=lambda model, batch: F.cross_entropy(model(batch["scans"]), batch["labels"]),
            optimizer=lambda model: torch.optim.SGD(model.parameters(), 0.05),
            average_every=average_every,
        )
        session.synchronize()
        began, began_cpu = time.perf_counter(), time.process_time()
        trainer.fit(steps, progress=False)
        session.synchronize()
        elapsed, cpu = time.perf_counter() - began, time.process_time() - began_cpu
        assert all(torch.isfinite(each).all() for each in trainer.model().parameters())
        print(f"client CPU {cpu:.2f} s; {steps} steps in {elapsed:.2f} s")


@app.command()
def library(name: str, steps: int = 12, rounds: int = 5) -> None:
    """`vit`, `resnet` or `unet`, as their packages' users write them. Install those first."""
    torch.manual_seed(0)
    model, loss_of, data = _library_job(name)
    inputs = [torch.randperm(64)[:16] for _ in range(steps)]
    with fp.LocalCluster(1, rtt_ms=0) as cluster:
        cluster.add_dataset("site-00", "scans", data)
        cluster.grant("site-00", "scans", release="aggregates")
        with cluster.connect() as session:
            (site,) = session.sites.values()
            remote = copy.deepcopy(model).to(site.device)
            plain = _training(model, loss_of, data)
            step = fp.plan(_training(remote, loss_of, site.dataset("scans")))
            replays = [(step(rows), plain(rows), step.replays)[2] for rows in inputs[:4]]
            ratios = [
                harness.timed(step, inputs, 0, session.synchronize).steps_s
                / harness.timed(plain, inputs, 0).steps_s
                for _ in range(rounds)
            ]
            harness.check_equal(remote.parameters(), model.parameters())
    print(f"replays after each of the first calls: {replays}; of all: {step.replays}")
    print("speed to plain's from then on:", *[f"{each:.2f}" for each in ratios])


def _training(model: nn.Module, loss_of: Callable, data: dict) -> Callable:
    optimizer = torch.optim.AdamW(model.parameters(), 1e-4)

    def step(rows):
        optimizer.zero_grad()
        loss = loss_of(model, data["x"][rows], data["y"][rows])
        loss.backward()
        optimizer.step()
        return loss.detach()

    return step


def _library_job(name: str) -> tuple[nn.Module, Callable, dict]:
    data = {"x": torch.rand(64, 3, 64, 64), "y": torch.randint(2, (64,))}
    if name == "vit":
        import transformers

        sizes = {"hidden_size": 192, "num_attention_heads": 3, "intermediate_size": 768}
        config = transformers.ViTConfig(**sizes, image_size=64, patch_size=8)
        model = transformers.ViTForImageClassification(config)
        return model, lambda model, x, y: model(pixel_values=x, labels=y).loss, data
    if name == "resnet":
        import timm
        from torchvision.transforms import v2

        prepare = v2.Compose([v2.CenterCrop(56), v2.Normalize([0.5] * 3, [0.2] * 3)])
        model = timm.create_model("resnet18", num_classes=2)
        return model, lambda model, x, y: F.cross_entropy(model(prepare(x)), y), data
    import monai

    monai.data.set_track_meta(False)
    steps = [monai.transforms.ScaleIntensityRange(0, 1, -1, 1, clip=True)]
    prepare = monai.transforms.Compose([*steps, monai.transforms.Flip(spatial_axis=2)])
    dice = monai.losses.DiceLoss(sigmoid=True)
    model = monai.networks.nets.UNet(2, 3, 1, (16, 32, 64), (2, 2), num_res_units=2)
    data["y"] = (torch.rand(64, 1, 64, 64) > 0.5).float()
    return model, lambda model, x, y: dice(model(prepare(x)), y), data


if __name__ == "__main__":
    torch.set_num_threads(1)
    app()
