"""State changes that no variable shows: in compiled objects, packages, files and processes."""

import argparse
import array
import contextlib
import ctypes
import dataclasses
import decimal
import enum
import hashlib
import io
import logging
import math
import mmap
import multiprocessing
import queue
import sqlite3
import string
import sys
import tempfile
import threading
import time
import types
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
from tests.plans.library import load as new_library
from tests.plans.twins import WARM_CALLS, cases_of, compare_across_a_change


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


def standard_objects(device, patch, stack):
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


def packages_objects(device, patch, stack):
    row, boxes = np.ones(1, [("gain", "f8")])[0], np.array([{"gain": 1.0}])
    matrix, bits = scipy.sparse.csr_array(np.eye(2)), np.random.PCG64(0)
    return {
        "row of an array": (lambda: float(row["gain"]), _put(row, "gain")),
        "array of objects": (lambda: boxes[0]["gain"], _put(boxes[0], "gain")),
        "sparse array": (lambda: float(matrix.data[0]), _put(matrix.data, 0)),
        "bit generator": (lambda: bits.state["state"]["state"] % 1000, bits.random_raw),
    }


def packages_code(device, patch, stack):
    library, options, slotted = new_library(), Options(), Slotted()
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


def files_and_processes(device, patch, stack):
    library, folder = new_library(), stack.enter_context(tempfile.TemporaryDirectory())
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


CLOSED = {
    *("argv", "closure in PyTorch", "deque", "patched function", "special method's class"),
    *("special method's global",),
}
"""These are being skipped when the change comes."""


@pytest.mark.filterwarnings("ignore::ResourceWarning")
@pytest.mark.parametrize(
    ("family", "name"),
    cases_of(standard_objects, packages_objects, packages_code, files_and_processes),
)
def test_a_change_is_noticed(device, family, name):
    def prepare(patch, stack):
        x, (read, change) = torch.ones(2, device=device), family(device, patch, stack)[name]
        return lambda: x * read(), change

    compare_across_a_change(prepare, is_closed=name in CLOSED)


def test_each_call_reads_the_next_line_of_a_file(device, tmp_path):
    (tmp_path / "lines").write_text("1\n" * WARM_CALLS + "2\n")
    x = torch.ones(2, device=device)
    with io.FileIO(tmp_path / "lines") as file:
        step = fp.plan(lambda: x * int(next(file)))
        assert [step()[0].item() for _ in range(WARM_CALLS + 1)] == [1] * WARM_CALLS + [2]
    assert step.replays == WARM_CALLS


def test_a_name_that_a_package_computes_on_a_pointer(device):
    library, x = new_library(), torch.ones(2, device=device)
    step = fp.plan(lambda: x * library.option(x, "ab"))
    seen = [step()[0].item() for _ in range(9)]
    seen += [step()[0].item() for x.a_b in [2] * 9 + [3] * 9]
    assert (seen, step.replays >= 25) == ([1] * 9 + [2] * 9 + [3] * 9, True)
