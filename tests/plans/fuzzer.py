"""Writes step functions at random, and compares them as plans with plain PyTorch on the CPU.

    python -m tests.plans.fuzzer 0 3000       # these seeds
    python -m tests.plans.fuzzer 17 --show    # one program's source
    python -m tests.plans.fuzzer 0 3000 --hazards    # with failures and overlapping writes
    python -m tests.plans.fuzzer 0 300 --tight       # under the least quota that op by op fits

A program calls its step in several phases, and changes some state between them. It reports every
result, error, printed line and piece of state, and the two runs must agree in every bit.
"""

import argparse
import bisect
import contextlib
import contextvars
import gc
import itertools
import random
import re
import sys
import textwrap
import threading
import types
import warnings
from collections import Counter
from typing import NamedTuple

import numpy as np
import pytest
import torch
from torch.utils import _pytree as pytree

import farpoint as fp
from farpoint.client.transport import holding
from farpoint.cluster import LocalCluster
from tests.plans import ingredients

PHASES = 4
QUOTA_BYTES, _ROOM_BYTES_MAX, _ROOM_STEP_BYTES = 16 << 20, 1 << 16, 256
_CLOSED_SHARE, _CUT_SHARE, _NEIGHBOUR_SHARE = 0.6, 0.25, 0.2
_PRELUDE = """
import copy, io, itertools, math, random, threading, weakref
from collections import OrderedDict, defaultdict, deque, namedtuple
from concurrent.futures import ThreadPoolExecutor
from contextvars import ContextVar
from dataclasses import dataclass
from enum import Enum
from functools import cache, partial
from types import ModuleType, SimpleNamespace
import numpy as np, torch, torch.nn.functional as F
from torch import nn, optim
from torch.utils.checkpoint import checkpoint

class Stop(Exception): pass
def send(tensor, device): return tensor.to(device, copy=True)
def at(device, *shape): return torch.randn(shape).to(device)
def in_a_thread(function):
    with ThreadPoolExecutor(1) as pool: return pool.submit(function).result()
def set_all(key, value):
    for group in optimizer.param_groups: group[key] = value

output, scans, labels = io.StringIO(), at(here, 32, 4), torch.randint(4, (32,)).to(here)
model = nn.Sequential(nn.Linear(4, 4), nn.Tanh()).to(here)
"""


class Phase(NamedTuple):
    calls: list[str]
    changes: list[str]


class Program(NamedTuple):
    source: str
    phases: list[Phase]
    report: str
    limits: dict[str, int]
    """Of `holding`, lowered so that calls are cut in odd places."""
    has_neighbour: bool

    def __str__(self):
        steps = [line for each in self.phases for line in (*each.calls, *each.changes)]
        return "\n".join([self.source, *steps, f"# {self.limits}, neighbour: {self.has_neighbour}"])


class _Writer:
    def __init__(self, seed, has_hazards):
        self._has_hazards = has_hazards
        self._chance = random.Random(seed)
        self._is_closed = self._chance.random() < _CLOSED_SHARE
        self._sizes = [4, 4, 5] if seed % 4 == 3 else [4]
        self._suffixes = itertools.count()
        self._setups, self._changes, self._reports = [], [], []

    def program(self):
        chance, pick = self._chance, self._chance.choice
        optimizer = pick(ingredients.OPTIMIZERS).replace("PARAMETERS", "model.parameters()")
        optimizer = optimizer[:-1] + pick([")", ")", ", foreach=True)"])
        body = [pick([self._number, self._action])() for _ in range(chance.randint(1, 5))]
        for _ in range(self._has_hazards and chance.randint(1, 3)):
            body.insert(chance.randint(0, len(body)), self._hazard())
        body = ["h, noted = model(scans[rows]) * number, []", *body, "h = h.tanh()"]
        body += [pick(ingredients.ENDINGS), f"return {pick(ingredients.RESULTS)}"]
        lines = [
            _PRELUDE,
            f"optimizer = optim.{optimizer}",
            f"scheduler = optim.lr_scheduler.{pick(ingredients.SCHEDULES)}",
            *self._setups,
            "@plan\ndef step(rows, window, number):",
            textwrap.indent("\n".join(body), "    "),
        ]
        limits = {"CALLS_MAX": chance.randint(1, 40), "_CARRIED_BYTES_MAX": chance.randint(1, 999)}
        return Program(
            "\n".join(filter(None, lines)),
            [self._phase(is_scheduled) for is_scheduled in [chance.random() < 0.5] * PHASES],
            f"[{', '.join(f'({each})' for each in self._reports)}]",
            limits if chance.random() < _CUT_SHARE else {},
            chance.random() < _NEIGHBOUR_SHARE,
        )

    def _pick(self, closed, others):
        is_closed = self._is_closed or self._chance.random() < 0.5
        return self._chance.choice(closed if is_closed else others)

    def _fill(self, text, suffix):
        text = text.replace("$", f"_{suffix}")
        return re.sub(r"\b[KV]\b", lambda _: str(self._chance.randrange(16, 48) / 16), text)

    def _number(self):
        state = self._pick(ingredients.CLOSED_STATES, ingredients.OPEN_STATES)
        suffix = next(self._suffixes)
        self._setups.append(self._fill(state.setup, suffix))
        self._changes.append([each.replace("$", f"_{suffix}") for each in state.changes])
        read = self._fill(state.read, suffix)
        setup, route = self._pick(ingredients.CLOSED_ROUTES, ingredients.OPEN_ROUTES)
        self._setups.append(self._fill(setup, suffix).replace("READ", read))
        read = self._fill(route, suffix).replace("READ", read)
        return re.sub(r"\bN\b", f"({read})", self._chance.choice(ingredients.USES))

    def _action(self):
        return self._add(self._pick(ingredients.CLOSED_ACTIONS, ingredients.OPEN_ACTIONS))

    def _hazard(self):
        pick = self._chance.choice
        write = pick(pick([ingredients.OVERLAPPING_WRITES, ingredients.FAILING_CALLS]))
        action = pick(ingredients.HAZARDS)
        return self._add(action._replace(body=action.body.replace("WRITE", write)))

    def _add(self, action):
        suffix = next(self._suffixes)
        self._setups.append(self._fill(action.setup, suffix))
        self._reports.append(self._fill(action.report, suffix))
        if action.changes:
            self._changes.append([each.replace("$", f"_{suffix}") for each in action.changes])
        return self._fill(action.body, suffix)

    def _phase(self, is_scheduled):
        chance, calls = self._chance, []
        is_steady = self._is_closed or chance.random() < 0.5
        for size in self._sizes * chance.randint(7, 12):
            rows, start = chance.sample(range(32), size), chance.randrange(28)
            number = 0.5 if is_steady else chance.choice([0.5, 2, chance.random()])
            call = f"step(torch.tensor({rows}), scans[{start}:{start + size}], {number})"
            calls.append(f"in_a_thread(lambda: {call})" if chance.random() < 0.03 else call)
            calls += ["scheduler.step()"] * is_scheduled
        kinds = [*self._changes, *self._changes, ingredients.TRAINING_CHANGES]
        changes = [chance.choice(chance.choice(kinds)) for _ in range(chance.randint(1, 2))]
        return Phase(calls, [self._fill(each, "") for each in changes])


def program_of(seed, has_hazards=False):
    return _Writer(seed, has_hazards).program()


def _run(program, devices, plan):
    """All that it reports, and its counts."""
    torch.manual_seed(0)
    np.random.seed(0)
    scope = vars(types.ModuleType("generated"))
    seen, counts = [], Counter()
    scope.update(zip(("here", "there", "far"), devices, strict=True), plan=plan, seen=seen)
    exec(program.source, scope)
    step, is_skipping = scope["step"], False
    for phase in program.phases:
        counts["changes while skipping"] += is_skipping
        for call in phase.calls:
            skips = getattr(step, "skips", 0)
            seen.append(_outcome(eval, call, scope))
            if not call.startswith("scheduler"):
                is_skipping = getattr(step, "skips", 0) > skips
                counts.update(calls=1, errors=isinstance(seen[-1], str))
        seen.append(pytree.tree_map_only(torch.Tensor, _copy, _state(program, scope)))
        seen += [_outcome(exec, change, scope) for change in phase.changes]
    counts.update(skips=getattr(step, "skips", 0), replays=getattr(step, "replays", 0))
    return seen, counts


def _copy(tensor):
    return tensor.detach().clone()


def _outcome(evaluate, text, scope):
    try:
        return evaluate(text, scope)
    except fp.FarpointError as error:
        return _failure(error)
    except Exception as error:
        # Some of PyTorch's messages name the device, or the tensor's class.
        is_torchs = isinstance(error, RuntimeError) or re.search("Tensor|Pointer", str(error))
        return type(error).__name__ if is_torchs else repr(error)


def _failure(error):
    return f"{type(error).__name__}: {str(error).partition(' (first issued')[0]}"


def _state(program, scope):
    model, optimizer = scope["model"], scope["optimizer"]
    return [
        eval(program.report, scope),
        [(each, each.grad) for each in model.parameters()],
        optimizer.state_dict()["state"],
        [group["lr"] for group in optimizer.param_groups],
        (scope["scans"], scope["output"].getvalue(), torch.get_rng_state(), np.random.rand()),
    ]


def _bits(seen):
    leaves, shape = pytree.tree_flatten(seen)
    fetches = [fp.fetch(each) if isinstance(each, torch.Tensor) else None for each in leaves]
    return [shape] + [
        (leaf.dtype, leaf.shape, leaf.requires_grad, _fetched(fetch)) if fetch else repr(leaf)
        for leaf, fetch in zip(leaves, fetches, strict=True)
    ]


def _fetched(fetch):
    error = fetch.exception()
    return _failure(error) if error else fetch.result().detach().numpy().tobytes()


class _Neighbour(threading.Thread):
    """Sends a count round the same sites meanwhile, with a plan and without."""

    def __init__(self, devices):
        super().__init__()
        self._devices, self._is_done, self._is_right = devices, False, False

    def run(self):
        def go_round(count):
            for device in self._devices[::-1]:
                count = count.to(device) + 1
            return count

        count, turns = torch.zeros(2, device=self._devices[0]), 0
        functions = itertools.cycle([go_round, *[fp.plan(go_round)] * 3])
        while not self._is_done:
            count, turns = next(functions)(count), turns + 1
            if turns % 4 == 0:
                count.cpu()
        self._is_right = count.tolist() == [3 * turns] * 2

    def finish(self):
        self._is_done = True
        self.join()
        assert self._is_right, "the neighbour's count is wrong"


def check(seed, devices, has_hazards=False):
    """Gives the planned run's counts."""
    program = program_of(seed, has_hazards)
    with warnings.catch_warnings(action="ignore"), pytest.MonkeyPatch.context() as patch:
        places = devices if has_hazards else [torch.device("cpu")] * len(devices)
        expected = _bits(contextvars.Context().run(_run, program, places, lambda step: step)[0])
        for name, value in program.limits.items():
            patch.setattr(holding, name, value)
        if neighbour := program.has_neighbour and _Neighbour(devices):
            neighbour.start()
        try:
            seen, counts = contextvars.Context().run(_run, program, devices, fp.plan)
        finally:
            if neighbour:
                neighbour.finish()
        actual = _bits(seen)
    _assert_same(seed, actual, expected)
    failures = {each[-1] for each in actual if type(each) is tuple and type(each[-1]) is str}
    counts["overlap refused"] = any("single memory location" in each for each in failures)
    counts["failed otherwise"] = any("single memory location" not in each for each in failures)
    counts["skipped and changed"] = counts["changes while skipping"] > 0
    return counts + Counter(programs=1)


def check_near_the_quota(seed, devices):
    """The first site, whose quota must be `QUOTA_BYTES`, has just the room that op by op needs."""
    program = program_of(seed)

    def bits_with(room_bytes, plan=lambda step: step):
        gc.collect()
        ballast = torch.empty(QUOTA_BYTES - room_bytes, dtype=torch.uint8, device=devices[0])
        seen, counts = contextvars.Context().run(_run, program, devices, plan)
        bits = _bits(seen)
        del ballast
        return bits, counts

    with warnings.catch_warnings(action="ignore"):
        expected, rooms = bits_with(_ROOM_BYTES_MAX)[0], range(0, _ROOM_BYTES_MAX, _ROOM_STEP_BYTES)
        least = bisect.bisect(rooms, False, key=lambda room: bits_with(room)[0] == expected)
        actual, counts = bits_with(rooms[least + 1], fp.plan)
    _assert_same(seed, actual, expected)
    return counts


def _assert_same(seed, actual, expected):
    for position, (one, other) in enumerate(zip(actual, expected, strict=False)):
        assert one == other, f"seed {seed}, value {position}: {one!s:.200} for {other!s:.200}"


def main():
    parser = argparse.ArgumentParser(description=__doc__.partition("\n")[0])
    parser.add_argument("first", type=int)
    parser.add_argument("end", type=int, nargs="?")
    parser.add_argument("--show", action="store_true")
    parser.add_argument("--hazards", action="store_true")
    parser.add_argument("--tight", action="store_true")
    arguments = parser.parse_args()
    if arguments.show:
        return print(program_of(arguments.first, arguments.hazards))
    torch.set_num_threads(1)
    totals = Counter()
    with (
        LocalCluster(sites=3, rtt_ms=0, session_memory_bytes=QUOTA_BYTES) as cluster,
        contextlib.closing(cluster.connect()) as session,
    ):
        devices = [site.device for site in session.sites.values()]
        for seed in range(arguments.first, arguments.end or arguments.first + 1):
            try:
                if arguments.tight:
                    totals += check_near_the_quota(seed, devices)
                else:
                    totals += check(seed, devices, arguments.hazards)
            except Exception as error:
                totals["failures"] += 1
                print(f"{seed}: {error!r}", flush=True)
        print(dict(totals))
    return bool(totals["failures"])


if __name__ == "__main__":
    sys.exit(main())
