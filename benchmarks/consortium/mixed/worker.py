"""One researcher's process, and the check of its weights against one machine."""

import contextlib
import math
import random
import tempfile
import time
from pathlib import Path

import msgspec

import farpoint as fp
from benchmarks.consortium import worker
from benchmarks.consortium.mixed import training
from benchmarks.consortium.mixed.load import Job


class Record(worker.Record):
    researcher: Job
    checkpoints: int = 0


def run(job: Job, profile: Path, start_at: float, stop_at: float, out: Path) -> None:
    time.sleep(max(start_at - time.time(), 0))
    record = Record(job, time.time())

    def done(step: int) -> None:
        record.completions.append((time.time(), step, time.process_time()))

    try:
        with tempfile.TemporaryDirectory() as folder, fp.connect(profile) as session:
            every = job.checkpoint_every
            loop = training.at_sites(job, session, every and Path(folder, "checkpoint"), done)
            # The first interval is cut short, as if the run had been going for some time.
            steps = random.Random(job.seed).randint(1, every) if every else math.inf
            with contextlib.suppress(training.TimeToLeave):
                while True:
                    loop.train_until(steps, stop_at)
                    loop.evaluate()
                    record.checkpoints += 1
                    steps += every
            record.weights_digest, record.steps = loop.digest(), loop.step
    except fp.FarpointError as error:
        record.error, record.failed_at = f"{type(error).__name__}: {error}", time.time()
    record.completions.sort()
    out.write_bytes(msgspec.json.encode(record))


def equals_one_machine(record: Record) -> bool:
    loop = training.OnOneMachine(record.researcher)
    for _ in range(record.steps):
        loop.advance()
    return loop.digest() == record.weights_digest
