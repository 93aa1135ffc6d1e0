"""Stands in for a number argument while recording, so that every use of it is seen.

It is no subclass of `float` or `int`, whose value C code would read unseen. Arithmetic goes on
the tape; any other use gets the plain number, and makes that value a condition of the replay.
"""

import math
import operator
from collections.abc import Callable
from typing import Any

import numpy as np
import torch

from farpoint.client.plans.arguments import NUMBERS, substitute
from farpoint.client.plans.tape import TapeWriter, Value

_ARITHMETIC = ("add", "sub", "mul", "truediv", "floordiv", "mod", "pow")
_COMPARISONS = ("lt", "le", "gt", "ge", "eq", "ne")
_BITWISE = ("and", "or", "xor", "lshift", "rshift")
_UNARY: dict[str, Callable[..., Any]] = {
    "neg": operator.neg,
    "pos": operator.pos,
    "abs": abs,
    "round": round,
    "floor": math.floor,
    "ceil": math.ceil,
    "trunc": math.trunc,
    "invert": operator.invert,
    "bool": bool,
}
_READERS: dict[str, Callable[..., Any]] = {
    "float": float,
    "int": int,
    "complex": complex,
    "hash": hash,
    "repr": repr,
    "str": str,
    "format": format,
    "divmod": divmod,
    "rdivmod": lambda number, other: divmod(other, number),
    "array": lambda number, dtype=None, copy=None: np.array(number, dtype),
    "reduce_ex": lambda number, protocol: (type(number), (number,)),
}


class TrackedNumber:
    __slots__ = ("number", "value", "writer")

    def __init__(self, writer: TapeWriter, number: int) -> None:
        self.writer, self.number, self.value = writer, number, writer.values[number]

    @property  # type: ignore[misc]
    def __class__(self) -> type:
        """For `isinstance`."""
        return type(self.value)

    def __getattr__(self, name: str) -> Any:
        if name.startswith("__"):
            raise AttributeError(name)
        return getattr(pinned(self), name)

    @classmethod
    def __torch_function__(
        cls, func: Any, types: Any, args: tuple[Any, ...] = (), kwargs: Any = None
    ) -> Any:
        """Lets PyTorch's parser accept it. It runs only where the recorder's mode is off."""
        return func(*substitute(args, pinned), **substitute(kwargs or {}, pinned))


class TrackedInteger(TrackedNumber):
    __slots__ = ()

    def __index__(self) -> int:
        return operator.index(pinned(self))


def track(writer: TapeWriter, number: int) -> Any:
    """A stand-in for a value on the tape, or the value itself if it is no number."""
    value = writer.values[number]
    if type(value) not in NUMBERS:
        writer.check(number)
        return value
    writer.check(number, type)
    return (TrackedInteger if hasattr(value, "__index__") else TrackedNumber)(writer, number)


def is_tracked(value: object) -> bool:
    return type(value) is TrackedNumber or type(value) is TrackedInteger


def is_named_in(message: str) -> bool:
    return TrackedNumber.__name__ in message or TrackedInteger.__name__ in message


def untracked(value: Any) -> Any:
    return value.value if is_tracked(value) else value


def pinned(value: Any) -> Any:
    """The plain value, which from now on is a condition of the replay."""
    if is_tracked(value) and value.writer.is_open:
        value.writer.check(value.number)
    return untracked(value)


def _apply(function: Callable[..., Any], own: TrackedNumber, *operands: Any) -> Any:
    writer = own.writer
    if any(issubclass(type(each), torch.Tensor) for each in operands):
        return NotImplemented
    on_tape = [
        Value(each.number) if is_tracked(each) and each.writer is writer else pinned(each)
        for each in operands
    ]
    if writer.is_open and all(type(each) in NUMBERS or type(each) is Value for each in on_tape):
        return track(writer, writer.compute(function, *on_tape))
    return function(*map(pinned, operands))


def _define(name: str, method: Callable[..., Any]) -> None:
    setattr(TrackedNumber, f"__{name}__", method)


def _define_binary(name: str, *, is_reflected: bool) -> None:
    function = getattr(operator, f"__{name}__")
    _define(name, lambda own, other: _apply(function, own, own, other))
    if is_reflected:
        _define(f"r{name}", lambda own, other: _apply(function, own, other, own))


def _define_unary(name: str, function: Callable[..., Any]) -> None:
    _define(name, lambda own, *rest: _apply(function, own, own, *rest))


def _define_reader(name: str, function: Callable[..., Any]) -> None:
    _define(name, lambda own, *rest, **named: function(pinned(own), *rest, **named))


for _name in _ARITHMETIC + _BITWISE + _COMPARISONS:
    _define_binary(_name, is_reflected=_name not in _COMPARISONS)
for _name, _function in _UNARY.items():
    _define_unary(_name, _function)
for _name, _function in _READERS.items():
    _define_reader(_name, _function)
