"""One researcher at a GPU site, against plain PyTorch on that GPU. Every result is compared."""

import itertools
import multiprocessing
from concurrent.futures import ProcessPoolExecutor

import torch
import torch.nn.functional as F
import typer
from torch import nn

import farpoint as fp
from benchmarks import harness
from benchmarks.researcher import large_step
from farpoint import reference

WARM_UP = 8
IMAGES, SIDE, BATCH = 1024, 128, 64


def _images() -> dict[str, torch.Tensor]:
    source = torch.Generator().manual_seed(1)
    scans = torch.randn(IMAGES, 1, SIDE, SIDE, generator=source)
    return {"scans": scans, "labels": torch.randint(4, (IMAGES,), generator=source)}


def large(device, dataset, seed):
    """1,500 intermediates of 4 MB a step. The state settles, so every step's bits are summed."""
    state = torch.randn(1024, 1024, generator=torch.Generator().manual_seed(seed)).to(device)
    checksum = torch.zeros_like(state, dtype=torch.int32)

    def step(state):
        large_step(state)
        checksum.add_(state.view(torch.int32))

    return step, [state], lambda: [state, checksum]


def small(device, dataset, seed):
    """One site's share of the reference step."""
    model = reference.Classifier(seed).to(device)
    federation = reference.Federation([model], [dataset("chest")], fp.average)
    return federation.local_step, reference.shuffled_batches(seed), federation.weights


def cnn(device, dataset, seed):
    """Five stages of two convolutions with batch normalisation, and AdamW."""
    torch.default_generator.manual_seed(seed)
    layers, data = [], dataset("images")
    for before, after in zip((1, 32, 64, 128, 256), (32, 64, 128, 256, 256), strict=True):
        for width in (before, after):
            layers += [nn.Conv2d(width, after, 3, padding=1), nn.BatchNorm2d(after), nn.ReLU()]
        layers.append(nn.MaxPool2d(2))
    model = nn.Sequential(*layers, nn.Flatten(), nn.Linear(256 * 16, 4)).to(device)
    optimizer = torch.optim.AdamW(model.parameters(), foreach=True)

    def step(rows):
        optimizer.zero_grad()
        F.cross_entropy(model(data["scans"][rows]), data["labels"][rows]).backward()
        optimizer.step()

    return step, torch.randperm(IMAGES).split(BATCH), lambda: list(model.parameters())


WORKLOADS = {each.__name__: each for each in (large, small, cnn)}


def _run(name, device, dataset, seed, steps, wrap, finish):
    step, inputs, results = WORKLOADS[name](device, dataset, seed)
    inputs = [inputs[number % len(inputs)] for number in range(WARM_UP + steps)]
    timing = harness.timed(wrap(step), inputs, WARM_UP, finish)
    return timing.steps_s, [result.detach().cpu() for result in results()]


def _datasets():
    return {"chest": reference.synthetic_scans(0), "images": _images()}


def _plain(name, seed, steps):
    """In a process of its own, since `connect` breaks CUDA's backward pass."""
    torch.set_num_threads(1)
    torch.backends.cudnn.deterministic = True
    device = torch.device("cuda" if torch.cuda.is_available() else "cpu")

    def dataset(name):
        return {field: values.to(device) for field, values in _datasets()[name].items()}

    finish = torch.get_device_module(device).synchronize
    return _run(name, device, dataset, seed, steps, lambda step: step, finish)


def main(workloads: list[str], rtt_ms: float = 40, steps: int = 200, runs: int = 3) -> None:
    """The workloads are large, small and cnn."""
    ways = {"replayed": fp.plan, "op by op": lambda step: step}
    with (
        ProcessPoolExecutor(1, multiprocessing.get_context("spawn")) as pool,
        fp.LocalCluster(1, rtt_ms, device="cuda") as cluster,
    ):
        for name, fields in _datasets().items():
            cluster.add_dataset("site-00", name, fields)
            cluster.grant("site-00", name, release="aggregates")
        with cluster.connect() as session:
            (site,) = session.sites.values()
            print(f"round trip {harness.round_trip_ms(site):.1f} ms")
            for name, seed in itertools.product(workloads, range(runs)):
                plain_s, expected = pool.submit(_plain, name, seed, steps).result()
                print(f"{name}, steps/s: plain {plain_s:.1f}", end="; ")
                for way, wrap in ways.items():
                    steps_s, results = _run(
                        name, site.device, site.dataset, seed, steps, wrap, session.synchronize
                    )
                    print(f"{way} {steps_s:.1f} ({steps_s / plain_s:.2f} x)", end="; ")
                    harness.check_equal(results, expected)
                print("all bit-equal")


if __name__ == "__main__":
    torch.set_num_threads(1)
    typer.run(main)
