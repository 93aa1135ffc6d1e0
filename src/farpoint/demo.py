"""`farpoint demo`: the main job on a local cluster, exactly and then with privacy."""

import time
from collections import deque
from collections.abc import Callable
from concurrent.futures import Future

import torch
import torch.nn.functional as F
from rich.console import Console
from rich.progress import BarColumn, MofNCompleteColumn, Progress, TextColumn

import farpoint as fp
from farpoint import reference

SITES, RTT_MS = 4, 40
PRIVATE_RECORDS = 2048
_STATUS_EVERY_S = 0.25


def main(steps: int = 200) -> None:
    console = Console(highlight=False)
    torch.set_num_threads(1)
    batches = reference.shuffled_batches(0)
    schedule = [batches[step % len(batches)] for step in range(steps)]
    console.print(f"Starting {SITES} sites, {RTT_MS} ms away from you and from each other")
    with fp.LocalCluster(sites=SITES, rtt_ms=RTT_MS) as cluster:
        for number, name in enumerate(cluster.site_names):
            cluster.add_dataset(name, "chest", reference.synthetic_scans(number))
            cluster.grant(name, "chest", release="aggregates")
        console.print("Each site has protected scans, and lets only aggregates leave")
        expected = reference.Federation.on_one_machine(range(SITES))
        for rows in schedule:
            expected.shared_step(rows)
        with cluster.connect() as session:
            sites = list(session.sites.values())
            datasets = [site.dataset("chest") for site in sites]
            for title, wrap in (("op by op", lambda step: step), ("as a plan", fp.plan)):
                models = fp.replicate(reference.Classifier(), sites)
                federation = reference.Federation(models, datasets, fp.average)
                _train(console, cluster, title, wrap(federation.shared_step), schedule)
                weights = [flat.cpu() for flat in federation.weights()]
                if not all(map(torch.equal, weights, expected.weights())):
                    raise fp.FarpointError(f"the weights trained {title} differ from one machine's")
                console.print("  [green]The weights at every site equal one machine's, bit for bit")
            _ask_for_a_scan(console, datasets[0]["scans"])
        _train_privately(console, cluster)


def _train(
    console: Console,
    cluster: "fp.LocalCluster",
    title: str,
    step: Callable[[torch.Tensor], torch.Tensor],
    schedule: list[torch.Tensor],
) -> None:
    columns = (BarColumn(12), MofNCompleteColumn(), TextColumn("{task.fields[status]}"))
    with Progress(TextColumn(f"{title:9}"), *columns, console=console) as progress:
        task = progress.add_task(title, total=len(schedule), status="")
        losses: deque[Future[torch.Tensor]] = deque()
        began = shown_at = time.perf_counter()
        completed = 0
        while completed < len(schedule):
            if completed + len(losses) < len(schedule):
                losses.append(fp.fetch(step(schedule[completed + len(losses)])))
                if not losses[0].done():
                    continue
            loss, now = losses.popleft().result(), time.perf_counter()
            completed += 1
            if now - shown_at > _STATUS_EVERY_S or completed == len(schedule):
                shown_at = now
                live = " ".join(str(cluster.stats(name).objects) for name in cluster.site_names)
                status = f"{completed / (now - began):.1f} steps/s  loss {loss:.3f}  objects {live}"
                progress.update(task, completed=completed, status=status)


def _ask_for_a_scan(console: Console, scans: torch.Tensor) -> None:
    console.print("Asking for a raw scan: data['scans'][0].cpu()", markup=False)
    try:
        scans[0].cpu()
    except fp.ReleaseRefused as refusal:
        console.print(f"  ReleaseRefused: {refusal}", style="yellow", markup=False)
    else:
        raise fp.FarpointError("the site released a scan")


def _train_privately(console: Console, cluster: "fp.LocalCluster") -> None:
    console.print("Grace has the default grant: no pointer to records, and a budget of epsilon 8")
    for name in cluster.site_names:
        cluster.grant(name, "chest", "grace")
    with cluster.connect("grace") as session:

        def trainer() -> "fp.Trainer[torch.nn.Linear]":
            return fp.Trainer(
                session,
                torch.nn.Linear(reference.FEATURES, reference.CLASSES),
                "chest",
                rows=range(PRIVATE_RECORDS),
                loss=lambda model, batch: F.cross_entropy(model(batch["scans"]), batch["labels"]),
                optimizer=lambda model: torch.optim.SGD(model.parameters(), lr=10.0),
                batch_size=512,
                privacy=fp.Privacy(epsilon=8, passes=3, clip=1),
            )

        run = trainer()
        run.fit()
        scores = run.evaluate(_accuracy, rows=range(PRIVATE_RECORDS, PRIVATE_RECORDS + 1024))
        shown = ", ".join(f"{score:.0%}" for score in scores.values())
        console.print(f"  [green]Accuracy on held-out scans, with noise: {shown} (chance is 25%)")
        console.print("Asking for a second run like it")
        try:
            trainer()
        except fp.ReleaseRefused as refusal:
            console.print(f"  ReleaseRefused: {refusal}", style="yellow", markup=False)
        else:
            raise fp.FarpointError("the budget allowed a second run")


def _accuracy(model: torch.nn.Module, batch: reference.Dataset) -> torch.Tensor:
    is_right: torch.Tensor = model(batch["scans"]).argmax(1) == batch["labels"]
    return is_right.float().mean()
