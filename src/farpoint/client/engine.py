"""Makes autograd's engine safe for a device that is written in Python.

The engine asks the device's guard for its type from destructors, where any exception aborts the
process. Those destructors also run while an exception or a signal is pending, so the guard's
methods are native, and never enter Python.

A signal that lands in the engine's own code is held back too. Its handler would run inside
pybind11's search for a Python method, where an exception leaks the frame and so the whole graph.
"""

import contextlib
import ctypes
import functools
import importlib
import itertools
import signal
import threading
from collections.abc import Callable, Iterable, Iterator
from pathlib import Path
from types import FrameType
from typing import Any

import torch

from farpoint import native

GUARD_METHODS = {
    "type": (0, "type"),
    "exchangeDevice": (1, "device"),
    "getDevice": (2, "device"),
    "getStream": (5, "stream"),
    "exchangeStream": (9, "exchange"),
}
"""Their places in `c10::impl::DeviceGuardImplInterface`, and what each gives."""
_GUARD_REGISTRY = "_ZN3c104impl26device_guard_impl_registryE"
_TABLE_PREFIX = 2
"""The words of a C++ method table that come before its first method."""

_signal: Any = importlib.import_module("_signal")
"""Its public wrapper takes microseconds to try each handler as an enumeration's member."""
_SIGNALS = sorted(map(int, signal.valid_signals()))


class _Passes(threading.local):
    outer_guards = 0
    """The stream guards that were open when this thread's innermost backward pass began."""


_passes = _Passes()
_accumulating = threading.local()

_table = (ctypes.c_void_p * 64)()


@functools.cache
def _guard() -> Any:
    return native.load(native.DEVICE_GUARD)


def is_adding_gradients() -> bool:
    """The engine holds a stream guard while it runs a node, and a second while it adds results."""
    return bool(_guard().count_stream_guards() == _passes.outer_guards + 2)


def answer_natively(device_type: int) -> None:
    """Give the registered guard a method table whose busiest entries never enter Python."""
    library = ctypes.CDLL(str(next((Path(torch.__file__).parent / "lib").glob("libc10.*"))))
    registry = (ctypes.c_void_p * (device_type + 1)).in_dll(library, _GUARD_REGISTRY)
    table_address = ctypes.c_void_p.from_address(registry[device_type] or 0)
    assert table_address.value
    prefix_bytes = _TABLE_PREFIX * ctypes.sizeof(ctypes.c_void_p)
    ctypes.memmove(_table, table_address.value - prefix_bytes, ctypes.sizeof(_table))
    answers = _guard().guard_methods(device_type)
    for slot, answer in GUARD_METHODS.values():
        _table[_TABLE_PREFIX + slot] = answers[answer]
    table_address.value = ctypes.addressof(_table) + prefix_bytes


@contextlib.contextmanager
def holding_interrupts(is_unsafe: Callable[[FrameType], bool] | None = None) -> Iterator[list[int]]:
    """Ctrl-C and other signals take effect at the end of the block. Gives those that wait.

    With `is_unsafe`, only a signal that lands in such a frame waits. As in the kernel, a signal
    that comes again while it waits is delivered once.
    """
    held: list[int] = []
    handlers: dict[int, Any] = {}
    is_holding = True
    if threading.current_thread() is threading.main_thread():
        numbers = itertools.compress(_SIGNALS, map(callable, map(_signal.getsignal, _SIGNALS)))
        handlers = {number: _signal.getsignal(number) for number in numbers}

    def hold_or_handle(handler: Any, number: int, frame: FrameType | None) -> None:
        # A signal can land in this very function, which runs wherever the one before it landed.
        landed = frame
        while landed and landed.f_code in own_code:
            landed = landed.f_back
        if not (is_holding and (is_unsafe is None or (landed and is_unsafe(landed)))):
            handler(number, frame)
        elif number not in held:
            held.append(number)

    own_code = hold_or_handle.__code__, is_unsafe and is_unsafe.__code__

    # One for each signal, so that a stand-in that stays keeps no other's handler alive.
    stand_ins = {key: functools.partial(hold_or_handle, each) for key, each in handlers.items()}

    def put_back() -> None:
        for number, stand_in in stand_ins.items():
            if _signal.getsignal(number) is stand_in:
                _signal.signal(number, handlers[number])

    try:
        for number, stand_in in stand_ins.items():
            _signal.signal(number, stand_in)
        yield held
    finally:
        # First, since a handler that raises can cut the rest short.
        is_holding = False
        try:
            put_back()
        except BaseException:
            put_back()
            raise
        finally:
            deliver(held, None)


def deliver(held: list[int], frame: FrameType | None) -> None:
    """Run the handler of each signal, even if an earlier one raises."""
    if held:
        try:
            if callable(handler := _signal.getsignal(number := held.pop(0))):
                handler(number, frame)
        finally:
            deliver(held, frame)


@contextlib.contextmanager
def before_accumulating(visit: Callable[[torch.Tensor], None]) -> Iterator[None]:
    """Each `backward` of this thread first shows `visit` the tensors whose `.grad` it may set."""
    outer, _accumulating.visit = getattr(_accumulating, "visit", None), visit
    try:
        yield
    finally:
        _accumulating.visit = outer


def _leaves(roots: Iterable[Any]) -> Iterator[torch.Tensor]:
    edges = (
        torch.autograd.graph.get_gradient_edge(root) if isinstance(root, torch.Tensor) else root
        for root in roots
    )
    pending = [edge.node for edge in edges]
    seen = set(pending)
    while pending:
        node = pending.pop()
        if hasattr(node, "variable"):
            yield node.variable
        for following, _ in node.next_functions:
            if following is not None and following not in seen:
                seen.add(following)
                pending.append(following)


def on_the_calling_thread(run_backward: Callable[..., Any]) -> Callable[..., Any]:
    """Autograd has a worker for device 0 only, and the switch that avoids it is per thread."""

    @functools.wraps(run_backward)
    def run_here(*args: Any, **kwargs: Any) -> Any:
        if kwargs.get("accumulate_grad") and (visit := getattr(_accumulating, "visit", None)):
            for leaf in _leaves(args[0]):
                visit(leaf)
        outer = _passes.outer_guards
        try:
            _passes.outer_guards = _guard().count_stream_guards()
            with (
                holding_interrupts(lambda frame: frame.f_code is run_backward.__code__),
                torch.autograd.set_multithreading_enabled(False),
            ):
                return run_backward(*args, **kwargs)
        finally:
            _passes.outer_guards = outer

    return run_here
