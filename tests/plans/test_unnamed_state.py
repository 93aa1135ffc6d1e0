"""State that no name leads to: in compiled and standard objects, and behind a package's code."""

import argparse
import array
import contextlib
import cProfile
import ctypes
import dataclasses
import decimal
import enum
import gc
import hashlib
import io
import logging
import math
import mmap
import multiprocessing
import pstats
import queue
import signal
import sqlite3
import string
import sys
import tempfile
import threading
import time
import types
import warnings
import weakref
from collections import deque
from concurrent.futures import Future, ThreadPoolExecutor
from xml.etree import ElementTree

import numpy as np
import pytest
import safetensors.numpy
import scipy.sparse
import torch

import farpoint as fp
from farpoint.client.plans import source
from tests.plans.twins import compare

LIBRARY = """
import functools, itertools, logging, os, threading, time
import numpy, safetensors

DEEP = {"a": {"b": {"c": {"d": {"gain": 1.0}}}}}
TABLE = {"gain": 1.0}
SOURCE = [1.0]
SWITCH = threading.Event()
REGISTERED = []
TICKS = itertools.count()
log = logging.getLogger(__name__)

class Settings:
    default = 1.0

    def __getitem__(self, key):
        return TABLE[key] * self.default

def deep():
    return DEEP["a"]["b"]["c"]["d"]["gain"]

@functools.cache
def cached():
    return SOURCE[0]

def through_a_cache():
    return cached()

def _remembering(function):
    known = {}

    def wrapper():
        if not known:
            known[0] = function()
        return known[0]

    wrapper.forget = known.clear
    return wrapper

remembered = _remembering(lambda: 1.0 + len(REGISTERED))

def by_default(table={"gain": 1.0}):
    return table["gain"]

def switched():
    return 1.0 + SWITCH.is_set()

def option(holder, name, default=1.0):
    return getattr(holder, "_".join(name), default)

def nested(holder, path):
    return functools.reduce(getattr, path.lower().split("."), holder)

def of_first(holders, name):
    return vars(holders[0])[name.lower()]

def of_registered(name):
    return getattr(REGISTERED[0], name.lower())

def notify(listener, event):
    return getattr(listener, f"on_{event}")()

def named(holder):
    return getattr(holder, "gain", 1.0)

def is_late(deadline):
    return time.time() > deadline[0]

def from_text(path):
    with open(path) as file:
        return float(file.read())

def is_there(path):
    return os.path.exists(path)

def from_npy(path):
    return float(numpy.load(path))

def from_compiled_reader(path):
    return len(safetensors.safe_open(path, "np").keys())

def ticked():
    return next(TICKS) > 8

def noisy(x):
    log.warning("scaling")
    logging.getLogger("another").warning("scaling")
    print("scaling")
    return x * 2
"""


def new_library(patch):
    """A module that counts as installed."""
    module = types.ModuleType("another_library")
    module.__file__ = np.__file__
    patch.setitem(sys.modules, module.__name__, module)
    exec(LIBRARY, vars(module))
    return module


class Options:
    class_gain = 1.0

    def __init__(self):
        self.own_gain, self.inner = 1.0, types.SimpleNamespace(value=1.0)

    def on_step(self):
        return LISTENERS_GAIN


LISTENERS_GAIN = 1.0


@dataclasses.dataclass(slots=True)
class Slotted:
    gain: float = 1.0
    inner: Options = dataclasses.field(default_factory=Options)


def _set(target, name, value=2.0):
    return lambda: setattr(target, name, value)


def _put(target, key, value=2):
    return lambda: target.__setitem__(key, value)


def standard_objects(patch, stack):
    """Pairs of a function that gives a number, and a change to something that it depends on."""
    recent, doubles, flags = deque([1.0]), array.array("d", [1.0]), bytearray(b"\1")
    mailbox, event, future = queue.Queue(), threading.Event(), Future()
    raw, shared = multiprocessing.RawValue("d", 1.0), multiprocessing.RawArray("i", [1])
    number, mapped = ctypes.c_double(1), stack.enter_context(mmap.mmap(-1, 8))
    view, element = memoryview(mmap.mmap(-1, 8)), ElementTree.fromstring("<gain>1</gain>")
    third, context = decimal.Decimal(3), stack.enter_context(decimal.localcontext())
    template, key, weak = string.Template("1$zero"), Options(), weakref.WeakKeyDictionary()
    log, mode = logging.getLogger("plan_test"), enum.Enum("Mode", {"FAST": [1.0]}).FAST
    weak[key] = 1.0
    log.setLevel(logging.INFO)
    patch.setattr(sys, "argv", ["train"])
    stack.callback(torch.set_num_threads, torch.get_num_threads())

    def debug():
        log.setLevel(logging.DEBUG)

    return {
        "deque": (lambda: recent[-1], lambda: recent.append(2.0)),
        "array": (lambda: doubles[0], _put(doubles, 0)),
        "bytearray": (lambda: flags[0], _put(flags, 0)),
        "queue": (lambda: mailbox.qsize(), lambda: mailbox.put(1)),
        "event": (lambda: event.is_set(), event.set),
        "future": (lambda: future.done(), lambda: future.set_result(1)),
        "raw value": (lambda: raw.value, _set(raw, "value")),
        "raw array": (lambda: shared[0], _put(shared, 0)),
        "ctypes": (lambda: number.value, _set(number, "value")),
        "mmap": (lambda: mapped[0], _put(mapped, 0)),
        "view of an mmap": (lambda: view[0], _put(view, 0)),
        "element": (lambda: float(element.text), _set(element, "text", "2")),
        "decimal context": (lambda: float(1 / third), _set(context, "prec", 2)),
        "template": (lambda: int(template.substitute(zero=0)), _set(template, "template", "2")),
        "weak dictionary": (lambda: weak[key], _put(weak, key)),
        "log level": (lambda: log.isEnabledFor(logging.DEBUG), debug),
        "log level, by name": (lambda: logging.getLogger("plan_test").getEffectiveLevel(), debug),
        "value of an enum": (lambda: mode.value[0], _put(mode.value, 0)),
        "argv": (lambda: "--fast" in sys.argv, lambda: sys.argv.append("--fast")),
        "patched function": (lambda: math.cbrt(8), lambda: patch.setattr(math, "cbrt", abs)),
        "threads": (lambda: torch.get_num_threads(), lambda: torch.set_num_threads(3)),
    }


def packages_objects(patch, stack):
    row, boxes = np.ones(1, [("gain", "f8")])[0], np.array([{"gain": 1.0}])
    matrix, bits = scipy.sparse.csr_array(np.eye(2)), np.random.PCG64(0)
    return {
        "row of an array": (lambda: float(row["gain"]), _put(row, "gain")),
        "array of objects": (lambda: boxes[0]["gain"], _put(boxes[0], "gain")),
        "sparse array": (lambda: float(matrix.data[0]), _put(matrix.data, 0)),
        "bit generator": (lambda: bits.state["state"]["state"] % 1000, bits.random_raw),
    }


def packages_code(patch, stack):
    library, options, slotted = new_library(patch), Options(), Slotted()
    settings, flags, cached = library.Settings(), argparse.Namespace(a_b=1.0), library.cached
    module, gain = types.ModuleType("users_config"), [1.0]
    module.a_b, library.REGISTERED[:] = 1.0, [Options()]
    patch.setitem(globals(), "LISTENERS_GAIN", 1.0)
    patch.setattr(Options, "class_gain", 1.0)
    patch.setattr(torch.nn.Module, "_call_impl", lambda self: gain[0])
    layer = torch.nn.Module()
    library.SOURCE[0] = cached() + library.remembered()
    library.REGISTERED.append(None)
    # Built here, so that no code holds them as constants.
    own, of_class, absent = (f"{start} gain".split() for start in ("own", "class", "new"))

    def put_default():
        library.by_default.__defaults__[0]["gain"] = 2.0

    return {
        "special method's global": (lambda: settings["gain"], _put(library.TABLE, "gain")),
        "special method's class": (lambda: settings["gain"], _set(library.Settings, "default")),
        "deep table": (lambda: library.deep(), _put(library.DEEP["a"]["b"]["c"]["d"], "gain")),
        "cache": (lambda: library.cached(), cached.cache_clear),
        "cache in hand": (lambda: cached(), cached.cache_clear),
        "inner cache": (lambda: library.through_a_cache(), cached.cache_clear),
        "decorator's cache": (lambda: library.remembered(), library.remembered.forget),
        "default": (lambda: library.by_default(), put_default),
        "package's event": (lambda: library.switched(), library.SWITCH.set),
        "computed name": (lambda: library.option(options, own), _set(options, "own_gain")),
        "new name": (lambda: library.option(options, absent), _set(options, "new_gain")),
        "class's name": (lambda: library.option(options, of_class), _set(Options, "class_gain")),
        "namespace's name": (lambda: library.option(flags, "ab"), _set(flags, "a_b")),
        "module's name": (lambda: library.option(module, "ab"), _set(module, "a_b")),
        "slot's name": (lambda: library.nested(slotted, "GAIN"), _set(slotted, "gain")),
        "behind a slot": (
            lambda: library.nested(slotted, "INNER.OWN_GAIN"),
            _set(slotted.inner, "own_gain"),
        ),
        "path": (lambda: library.nested(options, "INNER.VALUE"), _set(options.inner, "value")),
        "in a list": (lambda: library.of_first([options], "OWN_GAIN"), _set(options, "own_gain")),
        "registered": (
            lambda: library.of_registered("OWN_GAIN"),
            _set(library.REGISTERED[0], "own_gain"),
        ),
        "computed method": (
            lambda: library.notify(options, "step"),
            _put(globals(), "LISTENERS_GAIN"),
        ),
        "printed namespace": (lambda: len(repr(flags)), _set(flags, "a_b", 2.25)),
        "closure in PyTorch": (lambda: layer(), _put(gain, 0)),
    }


def unguardable(patch, stack):
    library, folder = new_library(patch), stack.enter_context(tempfile.TemporaryDirectory())
    text, npy, tensors = (f"{folder}/{name}" for name in ("gain", "gain.npy", "gain.safetensors"))
    deadline, value = [time.time() + 3600], multiprocessing.Value("d", 1.0)
    event, lock, mailbox = multiprocessing.Event(), threading.Lock(), queue.SimpleQueue()
    database = stack.enter_context(contextlib.closing(sqlite3.connect(":memory:")))
    digest, pointer = hashlib.sha256(), ctypes.pointer(ctypes.c_int(1))
    pool, libc, later = stack.enter_context(ThreadPoolExecutor(1)), ctypes.CDLL(None), time.time

    def write(count):
        with open(text, "w") as file:
            file.write(str(count))
        np.save(npy, count)
        safetensors.numpy.save_file({str(key): np.ones(1) for key in range(count)}, tensors)

    write(1)
    return {
        "package's file": (lambda: library.from_text(text), lambda: write(2)),
        "package's array file": (lambda: library.from_npy(npy), lambda: write(2)),
        "package's compiled reader": (
            lambda: library.from_compiled_reader(tensors),
            lambda: write(2),
        ),
        "package's test for a file": (
            lambda: library.is_there(f"{folder}/stop.npy"),
            lambda: np.save(f"{folder}/stop.npy", 1),
        ),
        "package's clock": (lambda: library.is_late(deadline), _put(deadline, 0, later())),
        "package's counter": (
            lambda: library.ticked(),
            lambda: [next(library.TICKS) for _ in range(9)],
        ),
        "compiled reader": (lambda: len(io.FileIO(text).readall()), lambda: write(10)),
        "shared value": (lambda: value.value, _set(value, "value")),
        "shared event": (lambda: event.is_set(), event.set),
        "lock": (lambda: lock.locked(), lock.acquire),
        "simple queue": (lambda: mailbox.qsize(), lambda: mailbox.put(1)),
        "database": (
            lambda: database.execute("pragma user_version").fetchone()[0],
            lambda: database.execute("pragma user_version = 2"),
        ),
        "digest": (lambda: digest.digest()[0], lambda: digest.update(b"1")),
        "address": (lambda: pointer[0], _put(pointer, 0)),
        "shared library": (
            lambda: libc.access(f"{npy}.npy".encode(), 0),
            lambda: np.save(f"{npy}.npy", 1),
        ),
        "another thread's file": (
            lambda: pool.submit(library.from_text, text).result(),
            lambda: write(2),
        ),
    }


def _cases(*families):
    cases = {}
    for family in families:
        with pytest.MonkeyPatch.context() as patch, contextlib.ExitStack() as stack:
            cases |= dict.fromkeys(family(patch, stack), family)
    return cases


GUARDED = _cases(standard_objects, packages_objects, packages_code)
UNGUARDABLE = _cases(unguardable)


def _compare_across_a_change(device, family, name, **options):
    def program(plan):
        with pytest.MonkeyPatch.context() as patch, contextlib.ExitStack() as stack:
            x, (read, change) = torch.ones(2, device=device), family(patch, stack)[name]
            step = plan(lambda: x * read())
            results = [step() for _ in range(7)]
            change()
            results += [step() for _ in range(7)]
        assert not torch.equal(results[0].cpu(), results[-1].cpu()), "the change went unnoticed"
        return results

    return compare(program, **options)


@pytest.mark.parametrize("name", GUARDED)
def test_a_change_is_noticed(device, name):
    assert _compare_across_a_change(device, GUARDED[name], name).replays >= 6


@pytest.mark.filterwarnings("ignore::ResourceWarning")
@pytest.mark.parametrize("name", UNGUARDABLE)
def test_what_no_guard_can_cover_runs_op_by_op(device, name):
    step = _compare_across_a_change(device, unguardable, name, is_replayed=False)
    assert step.replays == 0
    assert step.reason.startswith(__file__)


@pytest.mark.skipif(sys.platform != "linux", reason="only Linux counts a thread's reads")
def test_a_read_that_no_call_shows_is_counted(device, tmp_path, monkeypatch):
    (tmp_path / "lines").write_text("1\n" * 20)
    x = torch.ones(2, device=device)
    with io.FileIO(tmp_path / "lines") as file:
        step = fp.plan(lambda: x * int(next(file)))
        with pytest.warns(fp.PlanWarning, match="reads a file"):
            for _ in range(5):
                step()


def test_a_name_that_a_package_computes_on_a_pointer(device, monkeypatch):
    library, x = new_library(monkeypatch), torch.ones(2, device=device)
    step = fp.plan(lambda: x * library.option(x, "ab"))
    seen = [step()[0].item() for _ in range(5)]
    seen += [step()[0].item() for x.a_b in [2] * 5 + [3] * 5]
    assert (seen, step.replays >= 6) == ([1] * 5 + [2] * 5 + [3] * 5, True)


def test_a_callback_of_the_collector_stops_no_plan(device):
    x, times = torch.ones(2, device=device), []
    step, thresholds = fp.plan(lambda: x * 2), gc.get_threshold()
    gc.callbacks.append(lambda *_: times.append(time.time()))
    try:
        gc.set_threshold(1, 10**6, 10**6)
        for _ in range(5):
            step()
    finally:
        gc.callbacks.pop()
        gc.set_threshold(*thresholds)
    assert (step.replays, bool(times)) == (3, True)


def test_a_generator_that_is_closed_early_stops_no_plan(device):
    x = torch.ones(2, device=device)
    step = fp.plan(lambda: next(x * each for each in (2, 3)))
    assert [step().tolist() for _ in range(4)] == [[2, 2]] * 4
    assert step.replays == 2


def test_output_and_unread_attributes_stop_no_plan(device, monkeypatch):
    library, x, options = new_library(monkeypatch), torch.ones(2, device=device), Options()
    context = contextlib.contextmanager(lambda options: (yield))

    @fp.plan
    def step():
        with context(options), warnings.catch_warnings(action="ignore"):
            return library.noisy(x) * library.named(options)

    for options.turn in range(10):
        assert step().tolist() == [2, 2]
    assert step.replays >= 6


@pytest.mark.parametrize(
    ("expression", "is_computed"),
    [
        ("getattr(a, 'x')", False),
        ("hasattr(a.b.c, 'x') and getattr(a, 'x', n + 1)", False),
        ("getattr(a, n)", True),
        ("getattr(a, n, 'x')", True),
        ("getattr(a, 'x' + n)", True),
        ("getattr(a, f'x{n}')", True),
        ("getattr(a, 'X'.lower())", True),
        ("getattr(a, 'x' if n else a)", True),
        ("getattr(a['x'], n)", True),
        ("map(getattr, a, 'x')", True),
        ("a.__dict__[n]", True),
    ],
)
def test_a_computed_name_is_told_from_a_constant(expression, is_computed):
    assert source.computes_names(eval(f"lambda a, n: {expression}").__code__) == is_computed


def test_a_plan_is_recorded_under_cprofile_which_goes_on(device):
    x = torch.ones(2, device=device)
    step = fp.plan(lambda: x * 2)
    with cProfile.Profile() as profile:
        for _ in range(4):
            step()
        math.lgamma(2)
    assert step.replays == 2
    assert any("lgamma" in name for *_, name in pstats.Stats(profile).stats)


def test_a_recording_that_loses_its_hook_is_not_replayed(device, monkeypatch):
    x = torch.ones(2, device=device)
    monkeypatch.setattr(torch.farpoint, "unhook", sys.setprofile, raising=False)
    step = fp.plan(lambda: (torch.farpoint.unhook(None), x * 2))
    with pytest.warns(fp.PlanWarning, match="a profiler or a debugger"):
        for _ in range(5):
            step()


def test_a_signal_that_lands_in_the_hook_cannot_keep_a_lock_from_being_released(device):
    x, lock = torch.ones(2, device=device), threading.Lock()

    def interrupt_at_the_exit(frame, event, built_in):
        if event == "c_call" and getattr(built_in, "__self__", None) is lock:
            signal.raise_signal(signal.SIGINT)

    @fp.plan
    def step():
        with lock:
            x.add_(1)
        return abs(x)

    with pytest.raises(KeyboardInterrupt):
        try:
            sys.setprofile(interrupt_at_the_exit)
            step()
        finally:
            sys.setprofile(None)
    assert not lock.locked()
