"""Repeats a call or a view natively, before PyTorch turns its arguments into Python objects.

The native module is a cache, and decides nothing. A call that it does not know goes to its Python
handler, which then teaches it the outcome. It keeps that lesson only if it would have sent the
very bytes that the handler did. A call that must wait, upload or fail always goes to
the handler. With no C++ compiler at installation, or an unknown PyTorch, the handlers run alone.
"""

import functools
import importlib
import math
from collections.abc import Sequence
from typing import Any

import torch

from farpoint.client import pytorch
from farpoint.client.devices import DEVICE_TYPE
from farpoint.client.dispatch.inference import Recipe, ViewRecipe
from farpoint.client.dispatch.repeats import binary
from farpoint.client.dispatch.traits import Traits
from farpoint.client.pointer import Pointer, point_at
from farpoint.client.transport import issue
from farpoint.client.transport.storage import Storage
from farpoint.wire import frames
from farpoint.wire import instructions as ins
from farpoint.wire.layout import Layout
from farpoint.wire.tensors import DTYPES

native: Any = None
"""The module, once it is in use."""

_TRIALS = (
    (Layout("float32", (), ()), 0, 0),
    (Layout("int64", (2, 3), (1, 2)), 0, 1),
    (Layout("bfloat16", (2, 3, 4, 5), (60, 1, 15, 3)), 14, 127),
)
_EMPTY_LISTS = 4
"""Those that end an encoded call, a byte each."""


def start() -> None:
    """Called once the device is registered."""
    global native
    try:
        module = importlib.import_module("farpoint.client.dispatch.repeats._repeats")
        methods = binary.interpreter_methods()
        slots = len(methods), methods.index("dispatch"), methods.index("detach")
        if binary.is_known() and _configure(module) and _makes_equal_pointers(module):
            native = module if module.step_in(*slots) else None
    except (ImportError, OSError, RuntimeError, ValueError):
        pass


def describe(traits: Traits, *, heeds_switches: bool = False) -> None:
    """Let it read this overload's calls."""
    schema = pytorch.schema_of(traits.overload)
    if native and all(str(item.type) == "Tensor" for item in schema.returns):
        parameters = [
            (item.name in traits.scalar_parameters, _number_or_nan(item.default_value))
            for item in schema.arguments
        ]
        native.describe(traits.overload, parameters, traits.is_view, heeds_switches)


def teach_call(overload: Any, recipe: Recipe, operands: Sequence[Any], call: ins.Call) -> None:
    """`overload` is None unless PyTorch itself called the handler."""
    if not (overload and native and native.wants(overload)) or recipe.returned is None:
        return
    if any(item and item.operand is None and item.layout.is_signed for item in recipe.returned):
        return
    results = [
        item and (_form(item.layout, 0) if item.operand is None else item.operand)
        for item in recipe.returned
    ]
    layouts = tuple(operand._location[1] for operand in operands)
    head = frames.encode(ins.Call(call.definition, [], [], [], []))[:-_EMPTY_LISTS]
    sending = recipe.note.definitions[0], recipe.note.size_bytes, head
    native.learn(overload, layouts, results, *sending, frames.encode(call), tuple(call.results))


def teach_view(overload: Any, recipe: ViewRecipe, viewed: Layout) -> None:
    if overload and native and native.wants(overload) and (forms := _forms(recipe.views)):
        native.learn(overload, (viewed,), list(forms))


def point_at_each(storage: Storage, recipe: ViewRecipe, offset: int) -> list[Pointer]:
    """For an operation such as `split`. Only PyTorch can put a list on its stack."""
    if native and type(offset) is int and (forms := _forms(recipe.views)):
        made: list[Pointer] = native.make_pointers(
            storage, forms, offset, storage.place.device.index
        )
        return made
    return [point_at(storage, layout, offset + shift) for layout, shift in recipe.views]


@functools.lru_cache(maxsize=256)
def _forms(views: tuple[tuple[Layout, int], ...]) -> tuple[object, ...]:
    """Empty if any has a sign bit."""
    return () if any(view[0].is_signed for view in views) else tuple([_form(*it) for it in views])


def _number_or_nan(default: object) -> float:
    return default if isinstance(default, int | float) else math.nan


def _form(layout: Layout, shift_bytes: int) -> tuple[object, ...]:
    sizes = layout.item_bytes, layout.span_bytes, shift_bytes
    return layout, layout.shape, layout.stride, binary.dtype_number(DTYPES[layout.dtype]), *sizes


def _configure(module: Any) -> bool:
    probe = pytorch.wrapper(Pointer, *_TRIALS[0][:2], torch.device(DEVICE_TYPE, 0))
    is_found: bool = module.configure(
        (Pointer, Storage, issue.captures, torch.ops.aten.detach.default),
        [binary.slot_offset(Storage, name) for name in ("id", "place", "size_bytes", "_life")],
        binary.library(),
        binary.tags(),
        binary.offsets(probe),
        (pytorch.DEVICE_NUMBER, *pytorch.POINTER_KEY_BITS),
        binary.switch_getters(),
    )
    return is_found


def _makes_equal_pointers(module: Any) -> bool:
    return all(
        pytorch.outline_of(*module.make_pointers(None, (_form(layout, 0),), offset, index))
        == pytorch.outline_of(
            pytorch.wrapper(Pointer, layout, offset, torch.device(DEVICE_TYPE, index))
        )
        for layout, offset, index in _TRIALS
    )
