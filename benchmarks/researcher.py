"""One researcher: `python -m benchmarks.researcher --help`. Every answer is checked."""

import contextlib
import functools
import itertools
import multiprocessing
import random
import statistics
import time
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Annotated

import psutil
import torch
import typer

import farpoint as fp
from benchmarks import harness
from farpoint import reference
from farpoint.site.memory.allocator import Allocator

WARM_UP = 8
MB = 1e6
app = typer.Typer(add_completion=False, pretty_exceptions_enable=False)


def mean_by_hand(seed: int) -> reference.Averager:
    """Takes the sites in a shuffled order, and adds each term before it transfers the next."""

    homes = random.Random(seed).sample(range(4), 4)

    def average(tensors: list[torch.Tensor]) -> list[torch.Tensor]:
        means = list(tensors)
        for home in homes:
            device = tensors[home].device
            total = tensors[0].to(device)
            for tensor in tensors[1:]:
                total = total + tensor.to(device)
            means[home] = total / len(tensors)
        return means

    return average


@app.command()
def averaging(
    rtt_ms: float = 40, steps: int = 400, plan: bool = True, by_hand: bool = False, seed: int = 0
) -> None:
    """The reference step on four sites, averaging gradients at every step."""
    inputs = harness.schedule(steps, seed)
    expected = reference.Federation.on_one_machine(range(4), seed)
    plain = harness.timed(expected.shared_step, inputs, WARM_UP)
    with harness.cluster_with_scans(4, rtt_ms) as cluster, cluster.connect() as session:
        sites = list(session.sites.values())
        federation = harness.federation_at(sites, seed)
        if by_hand:
            federation.average = mean_by_hand(seed)
        step = fp.plan(federation.shared_step) if plan else federation.shared_step
        completions: list[float] = []

        def marked(rows: torch.Tensor) -> None:
            step(rows)
            session.mark().add_done_callback(lambda _: completions.append(time.perf_counter()))

        timing = harness.timed(marked, inputs, WARM_UP, session.synchronize, cluster)
        harness.check_equal(federation.weights(), expected.weights())
        gaps = [b - a for a, b in itertools.pairwise(completions[WARM_UP:])]
        median = statistics.median(gaps)
        slowest = statistics.quantiles(gaps, n=100)[-1] / median
        print(f"round trip {harness.round_trip_ms(sites[0]):.1f} ms; bit-equal")
        print(f"median step {1000 * median:.2f} ms; 99th percentile {slowest:.2f} x that")
        print(timing.against(plain))


@app.command()
def replay(rtt_ms: float = 40, steps: int = 3000, adamw: bool = False, seed: int = 0) -> None:
    """One site's share of the reference step as a plan, on one core."""

    def trainer(federation: reference.Federation, wrap):
        if not adamw:
            return wrap(federation.local_step)
        (model,), (data,) = federation.models, federation.datasets
        optimizer = torch.optim.AdamW(model.parameters())
        scheduler = torch.optim.lr_scheduler.CosineAnnealingLR(optimizer, steps)

        @wrap
        def step(rows):
            optimizer.zero_grad()
            logits = model(data["scans"][rows])
            loss = torch.nn.functional.cross_entropy(logits, data["labels"][rows])
            loss.backward()
            optimizer.step()
            return loss.detach()

        return lambda rows: (step(rows), scheduler.step())

    inputs = harness.schedule(steps, seed)
    expected = reference.Federation.on_one_machine([0], seed)
    plain = harness.timed(trainer(expected, lambda step: step), inputs, WARM_UP)
    with harness.cluster_with_scans(1, rtt_ms) as cluster, cluster.connect() as session:
        sites = list(session.sites.values())
        federation = harness.federation_at(sites, seed)
        step = trainer(federation, fp.plan)
        timing = harness.timed(step, inputs, WARM_UP, session.synchronize, cluster)
        harness.check_equal(federation.weights(), expected.weights())
        print(f"round trip {harness.round_trip_ms(sites[0]):.1f} ms; bit-equal")
        print(timing.against(plain))


LINKS = {
    "tanh": lambda value, state: torch.tanh(value * 1.01) + state,
    "sigmoid": lambda value, state: torch.sigmoid(value * 1.01) + state,
    "gelu": lambda value, state: torch.nn.functional.gelu(value * 0.5) + state,
    "silu": lambda value, state: torch.nn.functional.silu(value * 0.5) + state,
    "clamp": lambda value, state: (value * 0.5 + state).clamp(-1, 1),
    "relu": lambda value, state: torch.relu(value * 0.5) + state,
    "exp": lambda value, state: torch.exp(value.abs().neg()),
    "arithmetic": lambda value, state: value * 0.5 + state - 0.25,
    "broadcast": lambda value, state: value * 0.5 + state[0] - state[:, :1],
}
LARGE_WARM_UP = 4
TRIMMED_AFTER_S = 3


def large_step(state: torch.Tensor, link: str = "tanh") -> None:
    """1,500 elementwise intermediates of the state's size."""
    value, advance = state, LINKS[link]
    for _ in range(500):
        value = advance(value, state)
    state.copy_(value).mul_(0.5)


def large_state(dtype: str, rows: int, seed: int) -> torch.Tensor:
    kind = getattr(torch, dtype)
    generator = torch.Generator().manual_seed(seed)
    return torch.randn(rows or 4096 // kind.itemsize, 1024, dtype=kind, generator=generator)


def large_plain(
    pipe, link: str, dtype: str, rows: int, steps: int, threads: int, seed: int
) -> None:
    """In a fresh process, as a site's executor is, so that both start from the same idle."""
    Allocator()  # Else glibc may return each freed result, and plain PyTorch runs at a fifth.
    torch.set_num_threads(threads)
    step = functools.partial(large_step, link=link)
    step(torch.zeros(4, 4, dtype=getattr(torch, dtype)))
    state = large_state(dtype, rows, seed)
    pipe.send("idle")
    pipe.recv()
    timing = harness.timed(step, [state] * steps, LARGE_WARM_UP)
    pipe.send(timing)
    pipe.recv()
    pipe.send_bytes(state.view(torch.uint8).numpy().tobytes())


def anonymous_bytes(processes: list[psutil.Process]) -> int:
    """Pages of files are left out, since their shares change with every other process."""
    rollups = (Path(f"/proc/{each.pid}/smaps_rollup").read_text() for each in processes)
    return 1024 * sum(int(text.partition("Pss_Anon:")[2].split()[0]) for text in rollups)


@contextlib.contextmanager
def growth_of(processes: list[psutil.Process]) -> Iterator[Callable[[], float]]:
    idle = anonymous_bytes(processes)
    with harness.peak_of(lambda: anonymous_bytes(processes)) as peak:
        yield lambda: (peak() - idle) / MB


@app.command()
def large(
    rtt_ms: float = 40,
    steps: int = 16,
    threads: int = 1,
    plan: bool = True,
    link: Annotated[str, typer.Option(help=", ".join(LINKS))] = "tanh",
    dtype: str = "float32",
    rows: Annotated[int, typer.Option(help="of 1,024 elements; by default, 4 MB of them")] = 0,
    seed: int = 0,
) -> None:
    """1,500 intermediates of 4 MB a step: speed, and peak memory over idle."""
    pipe, far_end = multiprocessing.Pipe()
    arguments = (far_end, link, dtype, rows, steps, threads, seed)
    child = multiprocessing.get_context("spawn").Process(target=large_plain, args=arguments)
    child.start()
    pipe.recv()
    with growth_of([psutil.Process(child.pid)]) as plain_mb:
        pipe.send("go")
        plain = pipe.recv()
    pipe.send("measured")
    expected = bytearray(pipe.recv_bytes())
    child.join()
    with fp.LocalCluster(1, rtt_ms) as cluster, cluster.connect(threads=threads) as session:
        (site,) = session.sites.values()
        large_step(torch.zeros(4, 4, dtype=getattr(torch, dtype), device=site.device), link)
        session.synchronize()
        step = functools.partial(fp.plan(large_step) if plan else large_step, link=link)
        processes = psutil.Process().children(recursive=True)
        with growth_of(processes) as upload_mb:
            state = large_state(dtype, rows, seed).to(site.device)
            session.synchronize()
            # Until the upload's buffers have gone back, the steps could hide in them.
            time.sleep(TRIMMED_AFTER_S)
        with growth_of(processes) as site_mb:
            timing = harness.timed(
                step, [state] * steps, LARGE_WARM_UP, session.synchronize, cluster
            )
        harness.check_equal(
            [state.view(torch.uint8).flatten()], [torch.frombuffer(expected, dtype=torch.uint8)]
        )
        print(f"round trip {harness.round_trip_ms(site):.1f} ms; bit-equal")
        print(
            f"peak over idle: site {site_mb():.1f} MB, plain {plain_mb():.1f} MB; "
            f"{site_mb() / plain_mb():.2f} x plain (uploading the state took {upload_mb():.1f} MB)"
        )
        print(timing.against(plain))


@app.command()
def memory(rtt_ms: float = 40, steps: int = 5000, seed: int = 0) -> None:
    """A site's memory over a long run of the reference step, averaging at every step."""
    inputs = harness.schedule(steps, seed)
    expected = reference.Federation.on_one_machine(range(4), seed)
    with harness.cluster_with_scans(4, rtt_ms) as cluster, cluster.connect() as session:
        sites = list(session.sites.values())
        federation = harness.federation_at(sites, seed)
        step = fp.plan(federation.shared_step)
        for number, rows in enumerate(inputs, 1):
            step(rows)
            expected.shared_step(rows)
            if number % (steps // 5) == 0:
                session.synchronize()
                held, resident = cluster.stats("site-00"), cluster.resident_bytes("site-00")
                print(f"step {number}: {held}, resident {resident / MB:.1f} MB")
        harness.check_equal(federation.weights(), expected.weights())
        print("bit-equal")


@app.command()
def start(rtt_ms: float = 80, seed: int = 0) -> None:
    """Seconds from `connect` to the completion of the first replayed step."""
    # Creating an optimizer makes PyTorch do its lazy imports, which are not timed.
    torch.optim.SGD(reference.Classifier().parameters())
    plan, connect = fp.plan, fp.connect
    batches = iter(reference.shuffled_batches(seed))
    expected = reference.Federation.on_one_machine(range(4), seed)
    with harness.cluster_with_scans(4, rtt_ms) as cluster:
        profile = cluster.profile()
        began = time.perf_counter()
        with connect(profile) as session:
            federation = harness.federation_at(list(session.sites.values()), seed)
            step, done = plan(federation.shared_step), []
            while not step.replays:
                done.append(next(batches))
                step(done[-1])
            session.synchronize()
            elapsed = time.perf_counter() - began
            for rows in done:
                expected.shared_step(rows)
            harness.check_equal(federation.weights(), expected.weights())
            print(f"round trip {harness.round_trip_ms(session.sites['site-00']):.1f} ms; bit-equal")
    print(f"first replay, which is step {len(done)}, complete after {elapsed:.2f} s")


if __name__ == "__main__":
    torch.set_num_threads(1)
    app()
