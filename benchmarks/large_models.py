"""ResNet-18 and ViT-B at four sites: `python -m benchmarks.large_models --help`."""

import contextlib
import copy
import tempfile
import time
from collections.abc import Iterator
from pathlib import Path

import psutil
import torch
import torch.nn.functional as F
import typer
from monai.networks import nets

import farpoint as fp
from benchmarks import harness
from benchmarks.gated import growth_of
from benchmarks.models.architectures import CLASSES, Part
from farpoint.training.generators import derived_seed

SITES, RTT_MS, WARM_UP = 4, 40, 8
app = typer.Typer(add_completion=False, pretty_exceptions_enable=False)


def loss_of(model, batch):
    return F.cross_entropy(model(batch["scans"]), batch["labels"])


def adamw(model):
    return torch.optim.AdamW(model.parameters(), lr=1e-4)


class Job:
    """MONAI's model, and one batch of records for each site."""

    def __init__(self, name: str, side: int, batch: int) -> None:
        torch.manual_seed(0)
        if name == "resnet-18":
            widths = [64, 128, 256, 512]
            self.model = nets.ResNet("basic", [2] * 4, widths, 2, 3, 7, 2, num_classes=CLASSES)
        elif name == "vit-b":
            vit = nets.ViT(3, side, 16, classification=True, num_classes=CLASSES, spatial_dims=2)
            self.model = Part(vit, 0)
        else:
            raise typer.BadParameter("choose resnet-18 or vit-b")
        self.batch = batch
        self.size_bytes = sum(each.nbytes for each in self.model.parameters())
        self.batches = [
            {
                "scans": torch.randn(batch, 3, side, side),
                "labels": torch.randint(CLASSES, (batch,)),
            }
            for _ in range(SITES)
        ]

    @contextlib.contextmanager
    def sites(self, mbit_s: float | None) -> Iterator[tuple["fp.LocalCluster", "fp.Session"]]:
        with fp.LocalCluster(SITES, RTT_MS, mbit_s) as cluster:
            for name, batch in zip(cluster.site_names, self.batches, strict=True):
                cluster.add_dataset(name, "chest", batch)
                cluster.grant(name, "chest", release="aggregates")
            with cluster.connect() as session:
                yield cluster, session

    def trainer(self, session, **settings) -> "fp.Trainer":
        given = {"loss": loss_of, "optimizer": adamw, "batch_size": self.batch}
        return fp.Trainer(session, self.model, "chest", **given, **settings)

    def loop_at(self, session) -> "Loop":
        sites = session.sites.values()
        return Loop(fp.replicate(self.model, sites), [dict(x.dataset("chest")) for x in sites])

    def check(self, model, steps: int, *, is_shuffled: bool) -> None:
        expected = Loop([copy.deepcopy(self.model) for _ in range(SITES)], self.batches)
        for step in range(steps):
            if is_shuffled:
                expected.batches = [self._shuffled(site, step) for site in range(SITES)]
            expected.together()
        harness.check_equal(model.parameters(), expected.models[0].parameters())
        print("bit-equal")

    def _shuffled(self, site: int, epoch: int) -> dict[str, torch.Tensor]:
        source = torch.Generator().manual_seed(derived_seed(0, f"site-{site:02}", "epoch", epoch))
        rows = torch.randperm(self.batch, generator=source)
        return {name: field[rows] for name, field in self.batches[site].items()}


class Loop:
    """Averaging at every step as a researcher writes it, and its parts."""

    def __init__(self, models, batches) -> None:
        self.models, self.batches, self.optimizers = models, batches, list(map(adamw, models))

    def forward(self) -> list[torch.Tensor]:
        return [loss_of(*pair).detach() for pair in zip(self.models, self.batches, strict=True)]

    def alone(self) -> None:
        for model, batch, optimizer in zip(self.models, self.batches, self.optimizers, strict=True):
            loss_of(model, batch).backward()
            optimizer.step()
            optimizer.zero_grad()

    def together(self) -> None:
        for model, batch in zip(self.models, self.batches, strict=True):
            loss_of(model, batch).backward()
        means = fp.average([[each.grad for each in model.parameters()] for model in self.models])
        for model, optimizer, own in zip(self.models, self.optimizers, means, strict=True):
            for parameter, mean in zip(model.parameters(), own, strict=True):
                parameter.grad = mean
            optimizer.step()
            optimizer.zero_grad()


class Steps:
    def __init__(self, session, step) -> None:
        self._session, self._step = session, fp.plan(step)

    def seconds_each(self, steps: int) -> float:
        began = time.perf_counter()
        self._take(steps)
        return (time.perf_counter() - began) / steps

    def settled_s(self, steps: int) -> float:
        self._take(WARM_UP)
        return self.seconds_each(steps)

    def _take(self, steps: int) -> None:
        for _ in range(steps):
            self._step()
        self._session.synchronize()


class TrainerSteps(Steps):
    def __init__(self, trainer: "fp.Trainer") -> None:
        self.trainer = trainer

    def _take(self, steps: int) -> None:
        self.trainer.fit(self.trainer.step + steps, progress=False)


def sent_bytes(session) -> float:
    """So far, by a site on average, after compression. A site's figures are up to 2 s old."""
    time.sleep(2.5)
    return sum(site.activity().sent_bytes for site in session.sites.values()) / SITES


@app.command()
def overlap(
    name: str = "resnet-18",
    side: int = 160,
    batch: int = 16,
    mbit_s: float = 1000,
    steps: int = 12,
    warm_up: int = WARM_UP,
    by_hand: bool = False,
    check: bool = True,
) -> None:
    """A step's time, against the forward pass plus the longer of the rest and the link's floor."""
    job = Job(name, side, batch)
    with job.sites(mbit_s) as (_, session):
        loop = job.loop_at(session)
        forward_s, alone_s = (Steps(session, x).settled_s(4) for x in (loop.forward, loop.alone))
        loop = job.loop_at(session) if by_hand else None
        run = Steps(session, loop.together) if loop else TrainerSteps(job.trainer(session))
        run.seconds_each(warm_up)
        before_bytes = sent_bytes(session)
        step_s = run.seconds_each(steps)
        step_bytes = (sent_bytes(session) - before_bytes) / steps
        floor_s, rest_s = 8 * step_bytes / (mbit_s * 1e6), alone_s - forward_s
        bound_s = forward_s + max(rest_s, floor_s)
        print(f"forward {forward_s:.2f} s, rest {rest_s:.2f} s, floor {floor_s:.2f} s", end=" ")
        print(f"for the {step_bytes / 1e6:.1f} MB that a site sent")
        print(f"{step_s:.2f} s a step; {step_s / bound_s:.2f} x the bound of {bound_s:.2f} s")
        if check:
            model = loop.models[0] if loop else run.trainer.model()
            job.check(model, warm_up + steps, is_shuffled=not by_hand)


@app.command()
def checkpoint(
    name: str = "resnet-18", side: int = 64, batch: int = 10, mbit_s: float = 100, every: int = 10
) -> None:
    """What one checkpoint adds to a run: the steps after it, against those before it."""
    job, ends, first = Job(name, side, batch), {}, every // 2
    with tempfile.TemporaryDirectory() as folder, job.sites(mbit_s) as (_, session):
        path = Path(folder, "run")
        run = job.trainer(session, checkpoint=path, checkpoint_every=every)

        def report(event) -> None:
            ends[event.step] = time.perf_counter(), path.stat().st_mtime_ns != written_ns

        run.fit(first, progress=False)
        began, written_ns = time.perf_counter(), path.stat().st_mtime_ns
        run.fit(2 * every - 1, progress=False, watch=report)
        last_s = time.perf_counter() - ends[run.step][0]
    step_s = (ends[every][0] - began) / (every - first)
    added_s = ends[run.step][0] - ends[every][0] - (every - 1) * step_s
    written = next((step for step, (_, is_new) in ends.items() if is_new), None)
    print(f"{step_s:.2f} s a step; a checkpoint adds {added_s:.2f} s, {added_s / step_s:.2f} steps")
    print(f"that of step {every} was on disk at step {written}; the last took {last_s:.1f} s")


@app.command()
def memory(name: str = "resnet-18", side: int = 64, batch: int = 10, steps: int = 16) -> None:
    """The peak memory that a run adds to a site, and its speed, with each `on_site_loss`."""
    job, peaks = Job(name, side, batch), {}
    for choice in ("by hand", "raise", "continue"):
        with job.sites(None) as (cluster, session):
            torch.zeros((), device=session.sites["site-00"].device).item()
            with growth_of(list(map(psutil.Process, cluster.pids("site-00")))) as peak_mb:
                if choice == "by hand":
                    run = Steps(session, job.loop_at(session).together)
                else:
                    run = TrainerSteps(job.trainer(session, on_site_loss=choice))
                step_s = run.settled_s(steps)
        peaks[choice] = peak_mb()
        ratio = peaks[choice] / peaks["by hand"]
        print(f"{choice}: {peaks[choice]:.0f} MB, {ratio:.2f} x; {step_s:.2f} s a step")


if __name__ == "__main__":
    torch.set_num_threads(1)
    app()
