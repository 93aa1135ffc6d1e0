"""One researcher: `python -m benchmarks.researcher --help`. Every answer is checked."""

import itertools
import random
import statistics
import time
from typing import Annotated

import psutil
import torch
import typer

import farpoint as fp
from benchmarks import gated, harness
from benchmarks.gated import MB
from farpoint import reference

WARM_UP = 8
TRIMMED_AFTER_S = 3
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


def large_step(state: torch.Tensor) -> None:
    """A forward chain of 1,500 intermediates of the state's size, which is a heavy neighbour."""
    value = state
    for _ in range(500):
        value = torch.tanh(value * 1.01) + state
    state.copy_(value).mul_(0.5)


@app.command()
def large(
    rtt_ms: float = 40,
    steps: int = 30,
    threads: int = 1,
    plan: bool = True,
    compiled: Annotated[bool, typer.Option(help="also time torch.compile")] = True,
    layers: int = gated.LAYERS,
    seed: int = 0,
) -> None:
    """A training step with 1,500 intermediates of 4 MB: speed, and peak memory over idle.

    The site and the plain loops take turns for three rounds. A plain loop has its best allocator.
    """
    from benchmarks.models.plain import workers  # It needs the models' packages.

    modes = ["eager", "compiled"][: 1 + compiled]
    with (
        workers() as pools,
        fp.LocalCluster(1, rtt_ms) as cluster,
        cluster.connect(threads=threads) as session,
    ):
        plain_mb = {
            (mode, name): pool.submit(gated.load, mode, threads, layers, seed).result()
            for mode, (name, pool) in itertools.product(modes, pools.items())
        }
        (site,) = session.sites.values()
        step, gains = gated.training(site.device, layers, seed)
        step = fp.plan(step) if plan else step
        session.synchronize()
        with gated.growth_of(psutil.Process().children(recursive=True)) as site_mb:
            harness.timed(step, [None] * WARM_UP, 0, session.synchronize)
        time.sleep(TRIMMED_AFTER_S)
        with gated.growth_of(psutil.Process().children(recursive=True)) as replay_mb:
            harness.timed(step, [None] * WARM_UP, 0, session.synchronize)
        for _ in range(3):
            ours = harness.timed(step, [None] * (steps + 1), 1, session.synchronize).steps_s
            line = f"{ours:.1f} steps/s"
            for mode in modes:
                rates = (pool.submit(gated.steps_per_second, mode, 3) for pool in pools.values())
                best = max(rate.result() for rate in rates)
                line += f"; {ours / best:.2f} x {mode}'s {best:.2f}"
            print(line, flush=True)
        torch.set_num_threads(threads)
        plain_step, expected = gated.training("cpu", layers, seed)
        for _ in range(2 * WARM_UP + 3 * (steps + 1)):
            plain_step(None)
        harness.check_equal([gains, gains.grad], [expected, expected.grad])
        print(f"round trip {harness.round_trip_ms(site):.1f} ms; bit-equal")
        peaks = "".join(f", {mode} {plain_mb[mode, 'glibc']:.0f}" for mode in modes)
        print(f"peak MB over idle: site {site_mb():.0f} at first, then {replay_mb():.0f}{peaks}")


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
