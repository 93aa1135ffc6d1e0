"""Stands for an installed package. `load` gives a copy that a test may change."""

import contextvars
import functools
import importlib.util
import itertools
import logging
import os
import threading
import time
import types

import numpy
import safetensors
import torch


def load():
    module = importlib.util.module_from_spec(__spec__)
    exec(__spec__.loader.get_code(__name__), vars(module))
    return module


GAIN = 1.0
CALLS = 0
OPTIONS = {"inner": {"gain": 1.0}}
CONFIG = types.SimpleNamespace(gain=1.0)
LOCAL = threading.local()
VARIABLE = contextvars.ContextVar("variable", default=1.0)
CALLBACKS = []


def gain():
    return GAIN


def scaled(x):
    for callback in CALLBACKS:
        x = callback(x)
    x = x * gain() * OPTIONS["inner"]["gain"] * CONFIG.gain * getattr(LOCAL, "gain", 1.0)
    return x * VARIABLE.get() * float(os.environ.get("PLAN_TEST_GAIN", 1))


def counted(x):
    global CALLS
    CALLS += 1
    return x * (CALLS > 10)


def flipped(x):
    return x * (numpy.random.default_rng().random() < 2)


class Scaler(torch.nn.Module):
    factor = 1.0

    def __init__(self, options):
        super().__init__()
        self.options = options

    def forward(self, x):
        return scaled(x) * self.factor * getattr(self.options, "BOOST".lower())


class Child(Scaler):
    pass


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


def by_default(table={"gain": 1.0}):  # noqa: B006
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


class NestedScaler(torch.nn.Module):
    def __init__(self, options):
        super().__init__()
        self.options = options

    def forward(self, x):
        return x * self.options.inner.gain


class Flip:
    source = numpy.random.RandomState()

    def __call__(self, x):
        return -x if self.source.rand() < 0.1 else x


def by_options(x, options):
    return x * options.gain


def by_rate(x, optimizer):
    return x * optimizer.param_groups[0]["lr"]
