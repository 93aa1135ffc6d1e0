"""One researcher's process, and the same training on one machine."""

import hashlib
import time
from collections.abc import Callable
from pathlib import Path

import msgspec
import torch

import farpoint as fp
from benchmarks import harness
from benchmarks.consortium.load import Researcher, site_name
from farpoint import reference

MARK_EVERY_STEPS = 25
HOARD_PIECE_BYTES = 64 << 20


class Record(msgspec.Struct):
    """Times are in seconds since 1970."""

    researcher: Researcher
    connected_at: float
    completions: list[tuple[float, int, float]] = []
    """The time, the steps that all sites have finished, and this process's CPU seconds."""
    steps: int = 0
    weights_digest: str = ""
    error: str = ""
    failed_at: float = 0.0


def run(researcher: Researcher, profile: Path, start_at: float, stop_at: float, out: Path) -> None:
    time.sleep(max(start_at - time.time(), 0))
    record = Record(researcher, time.time())
    try:
        with fp.connect(profile) as session:
            sites = [session.sites[site_name(number)] for number in researcher.sites]
            _work(session, sites, record, stop_at)
    except fp.FarpointError as error:
        record.error, record.failed_at = f"{type(error).__name__}: {error}", time.time()
    out.write_bytes(msgspec.json.encode(record))


def _work(session: "fp.Session", sites: list["fp.Site"], record: Record, stop_at: float) -> None:
    researcher = record.researcher
    if researcher.kind == "hoarder":
        hoard = []
        while time.time() < stop_at:
            hoard.append(torch.ones(HOARD_PIECE_BYTES // 4, device=sites[0].device))
            session.synchronize()
        return
    if researcher.kind == "large":
        # Here, since that module names parts of the site that release 0.1.0 lacks.
        from benchmarks.researcher import large_step

        state, large = torch.ones(1024, 1024, device=sites[0].device), fp.plan(large_step)
        while time.time() < stop_at:
            large(state)
            session.synchronize()
            record.steps += 1
            record.completions.append((time.time(), record.steps, time.process_time()))
        return
    federation = harness.federation_at(sites, researcher.seed)
    step = stepper(researcher, federation, fp.plan if researcher.kind == "plan" else _unchanged)

    def note(future, steps: int) -> None:
        if future.exception() is None:
            record.completions.append((time.time(), steps, time.process_time()))

    while time.time() < stop_at:
        step(record.steps)
        record.steps += 1
        if record.steps % MARK_EVERY_STEPS == 0 or researcher.kind == "op by op":
            session.mark().add_done_callback(lambda future, n=record.steps: note(future, n))
    session.synchronize()
    record.weights_digest = digest(federation)


def _unchanged(function: Callable) -> Callable:
    return function


def stepper(
    researcher: Researcher, federation: reference.Federation, wrap: Callable
) -> Callable[[int], None]:
    batches, every = reference.shuffled_batches(researcher.seed), researcher.average_every
    train = wrap(federation.shared_step if every == 1 else federation.local_step)
    average = wrap(federation.average_weights)

    def step(number: int) -> None:
        train(batches[number % len(batches)])
        if every > 1 and (number + 1) % every == 0:
            average()

    return step


def digest(federation: reference.Federation) -> str:
    weights = torch.cat([flat.cpu() for flat in federation.weights()])
    return hashlib.sha256(weights.numpy().tobytes()).hexdigest()


def equals_one_machine(record: Record) -> bool:
    researcher = record.researcher
    federation = reference.Federation.on_one_machine(researcher.sites, researcher.seed)
    step = stepper(researcher, federation, _unchanged)
    for number in range(record.steps):
        step(number)
    return digest(federation) == record.weights_digest
