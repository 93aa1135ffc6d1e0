"""Starts researchers' processes, and gathers and checks their records."""

import multiprocessing
import os
import random
from collections.abc import Callable, Sequence
from multiprocessing.process import BaseProcess
from pathlib import Path

import msgspec

from benchmarks.consortium import worker
from benchmarks.consortium.load import Researcher

STAMPEDE_S = 5.0
"""All researchers connect within this time."""

_processes = multiprocessing.get_context("forkserver")
_processes.set_forkserver_preload(["benchmarks.consortium.preloaded"])
os.environ["OPENBLAS_NUM_THREADS"] = "1"


def warm_up() -> None:
    """Start the fork server, whose imports take seconds."""
    process = _processes.Process(target=int)
    process.start()
    process.join()


def start(
    researcher: Researcher,
    profile: Path,
    start_at: float,
    stop_at: float,
    folder: Path,
    run: Callable = worker.run,
) -> BaseProcess:
    start_at += random.Random(researcher.seed).uniform(0, STAMPEDE_S)
    out = folder / f"{researcher.name}-{researcher.seed}.json"
    arguments = (researcher, profile, start_at, stop_at, out)
    process = _processes.Process(target=run, args=arguments, daemon=True)
    process.start()
    return process


def records_in(folder: Path, kind: type = worker.Record) -> list[worker.Record]:
    paths = sorted(folder.rglob("r*.json"))
    return [msgspec.json.decode(path.read_bytes(), type=kind) for path in paths]


def in_parallel(function: Callable, inputs: Sequence) -> list:
    with _processes.Pool(min(len(inputs), len(os.sched_getaffinity(0)))) as pool:
        return pool.map(function, inputs, chunksize=1)


def check_sample(
    records: list[worker.Record], count: int, seed: int, check: Callable = worker.equals_one_machine
) -> None:
    finished = [record for record in records if record.weights_digest]
    sample = random.Random(seed).sample(finished, min(count, len(finished)))
    if not sample:
        return
    if not all(in_parallel(check, sample)):
        raise SystemExit("WRONG: a researcher's weights differ from one machine's")
    print(f"{len(sample)} researchers' weights are bit-equal to one machine's")
