"""The fast paths under faults: each value is one machine's, or a loss that a kill explains."""

import contextlib
import itertools
import random
import threading
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

import pytest
import torch

import farpoint as fp
from farpoint.client.dispatch import repeats
from farpoint.client.transport.stream import Stream
from tests.history import fast_paths
from tests.history.programs import digest
from tests.history.reference import Local
from tests.history.remote import Remote
from tests.history.test_beyond_the_run import (
    DEADLY,
    LOSSES,
    SEED,
    cluster,
    faults,
    for_a_while,
    is_empty,
)
from tests.history.test_under_load import either_kind
from tests.system.helpers import within

__all__ = ["cluster"]

PLANNED = (fast_paths.held_gradients, fast_paths.spent_inputs, fast_paths.bulk_then_light)
_recording = threading.Lock()


class Reference(Local):
    def pause(self, seconds):
        pass


class Researcher(Remote):
    def __init__(self, session):
        super().__init__(session)
        self.plans = []

    def plan(self, function):
        self.plans.append(planned := fp.plan(function))

        def call(*args):
            # During another's recording it would run op by op, and so might never be replayed.
            with contextlib.nullcontext() if planned.replays else _recording:
                return planned(*args)

        return call

    def pause(self, seconds):
        time.sleep(seconds)


def compare(program, session, seed, counts, excused):
    """Says whether nothing was lost. What was asked for before a loss is judged too."""
    sites, machine, futures, lost = list(session.sites), Researcher(session), [], counts["lost"]
    owed = [digest(value) for value in program(Reference(), sites, random.Random(seed))]
    try:
        with contextlib.closing(program(machine, sites, random.Random(seed))) as values:
            futures.extend(map(fp.fetch, values))
        assert len(futures) == len(owed)
    except excused:
        counts["lost"] += 1
    for index, (future, value) in enumerate(zip(futures, owed, strict=False)):
        try:
            assert digest(future.result(60)) == value, f"seed {seed}, value {index}"
            counts["right"] += 1
        except excused:
            counts["lost"] += 1
    counts["replays"] += sum(plan.replays for plan in machine.plans)
    return counts["lost"] == lost


@pytest.fixture
def one_thread():
    threads = torch.get_num_threads()
    torch.set_num_threads(1)
    yield
    torch.set_num_threads(threads)


@either_kind
def test_fast_paths_side_by_side_are_right_or_lost(cluster, monkeypatch, one_thread, kinds):
    excused, seeds = LOSSES if kinds is DEADLY else (), itertools.count(SEED << 20)
    counts, repeated = {program: Counter() for program in fast_paths.PROGRAMS}, Counter()
    add_run = Stream.add_run

    def count_run(stream, run):
        repeated["calls"] += run.work
        add_run(stream, run)

    def start_afresh(program):
        time.sleep(0.2)
        for site in cluster.site_names:
            sessions[program].reopen(site)

    def run(program):
        for _ in for_a_while():
            if not compare(program, sessions[program], next(seeds), counts[program], excused):
                start_afresh(program)

    def run_unharmed(program):
        start_afresh(program)
        compare(program, sessions[program], next(seeds), counts[program], ())

    monkeypatch.setattr(Stream, "add_run", count_run)
    with contextlib.ExitStack() as stack:
        sessions = {
            key: stack.enter_context(contextlib.closing(cluster.connect())) for key in counts
        }
        with faults(cluster, kinds, gap_s=1 if excused else 0.4):
            side_by_side(run)
        if excused:
            side_by_side(run_unharmed)
        assert within(5, lambda: is_empty(cluster))
    print({program.__name__: dict(each) for program, each in counts.items()}, repeated)
    assert all(counts[program]["replays"] for program in PLANNED)
    assert repeated["calls"] or not repeats.native


def side_by_side(run):
    """The last program needs the main thread, since only that one handles signals."""
    *others, last = fast_paths.PROGRAMS
    with ThreadPoolExecutor(len(others)) as pool:
        outcomes = pool.map(run, others)
        run(last)
        list(outcomes)
