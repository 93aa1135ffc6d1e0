"""One researcher's process, and the check of its weights against one machine."""

import contextlib
import math
import os
import random
import threading
import time
from pathlib import Path

import msgspec

import farpoint as fp
from benchmarks.consortium import worker
from benchmarks.consortium.mixed import training
from benchmarks.consortium.mixed.load import CLOSING_PERIODS, PERIOD_S, Job


class Record(worker.Record):
    researcher: Job
    evaluated_at: list[float] = msgspec.field(default_factory=list)
    """When each evaluation began, just after a checkpoint."""


def run(job: Job, profile: Path, start_at: float, stop_at: float, out: Path) -> None:
    time.sleep(max(start_at - time.time(), 0))
    record, is_late, writing = Record(job, time.time()), threading.Event(), threading.Lock()
    checkpoint = out.with_suffix(".checkpoint") if job.checkpoint_every else None

    def done(step: int) -> None:
        record.completions.append((now := time.time(), step, time.process_time()))
        if now >= stop_at:
            is_late.set()

    def leave(session: "fp.Session") -> None:
        """Without the steps issued ahead, which would take the time of those who stay."""
        is_late.wait(stop_at + CLOSING_PERIODS * PERIOD_S - time.time())
        with writing:
            out.write_bytes(msgspec.json.encode(record))
            if not job.is_checked:
                session.close()
                os._exit(0)

    try:
        with fp.connect(profile) as session:
            threading.Thread(target=leave, args=[session], daemon=True).start()
            loop = training.at_sites(job, session, checkpoint, done)
            with contextlib.suppress(training.TimeToLeave):
                _train(loop, record, stop_at if job.is_checked else math.inf)
            record.weights_digest, record.steps = loop.digest(), loop.step
    except fp.FarpointError as error:
        record.error, record.failed_at = f"{type(error).__name__}: {error}", time.time()
    writing.acquire()
    out.write_bytes(msgspec.json.encode(record))


def _train(loop: training.ByHand | training.WithTrainer, record: Record, leave_at: float) -> None:
    every = record.researcher.checkpoint_every
    # The first interval is cut short, as if the run had been going for some time.
    steps = random.Random(record.researcher.seed).randint(1, every) if every else math.inf
    while True:
        loop.train_until(steps, leave_at)
        record.evaluated_at.append(time.time())
        loop.evaluate()
        steps += every


def equals_one_machine(record: Record) -> bool:
    loop = training.OnOneMachine(record.researcher)
    for _ in range(record.steps):
        loop.advance()
    return loop.digest() == record.weights_digest
