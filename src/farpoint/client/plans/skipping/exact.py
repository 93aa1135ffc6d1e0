"""Exact, hashable forms of values. `1 == 1.0 == True` and `0.0 == -0.0`, but their bits differ."""

import struct
from collections.abc import Hashable
from dataclasses import dataclass, field
from typing import Any
from weakref import WeakValueDictionary

import numpy as np
import torch

from farpoint.wire import tensors

NUMPY_SCALARS = frozenset(np.dtype(code).type for code in "?bhilqBHILQefd")
PLAIN = frozenset(
    {type(None), type(...), bool, int, float, complex, str, bytes, range}
    | {torch.dtype, torch.device, torch.layout, torch.memory_format, torch.Size}
    | NUMPY_SCALARS
)
"""Immutable, and referring to nothing."""
_INEXACT = NUMPY_SCALARS | {float, complex}
LOCAL_CLASSES: set[type] = {torch.Tensor}
"""`passing` adds the one that a tensor has while some thread observes a call with it."""
_DTYPES = frozenset(tensors.DTYPES.values())


class NotClosed(Exception):
    """Why a call's Python must run."""


READING_ERRORS = (
    *(NotClosed, ArithmeticError, AssertionError, AttributeError),
    *(LookupError, RuntimeError, TypeError, ValueError),
)
"""What odd or changing state can raise. A signal handler's `TimeoutError`, say, must pass."""


def is_local_tensor(value: Any) -> bool:
    """Whether a value is a CPU tensor that is nothing but its elements."""
    return (
        type(value) in LOCAL_CLASSES
        and value.is_cpu
        and value.layout is torch.strided
        and value.dtype in _DTYPES
        and not (value.is_nested or value.requires_grad or vars(value))
        and value.grad is None
    )


def frozen(value: Any) -> Hashable:
    """For a plain value, a tuple of them, or a CPU tensor."""
    kind: Any = type(value)
    if kind in _INEXACT and value != value:
        raise NotClosed("it uses a NaN, which containers compare by identity")
    if kind is float or kind is complex:
        return kind, struct.pack("dd", value.real, value.imag)
    if kind is torch.device:
        return kind, value.type, value.index
    if kind is range:
        return kind, value.start, value.stop, value.step
    if kind in NUMPY_SCALARS:
        return kind, value.tobytes(), *np.geterr().values()
    if kind in PLAIN:
        return kind, value
    if kind is tuple:
        return kind, *map(frozen, value)
    if not is_local_tensor(value):
        raise NotClosed(f"it uses a {kind.__name__} that is no plain value")
    layout = tensors.layout_of(value)
    return layout, value.is_inference(), bytes(tensors.value_bytes(value, layout))


def copied(value: Any) -> Any:
    """A plain value or a tuple that a plan may keep. A site's own device keeps its session open."""
    if type(value) is torch.device:
        return torch.device(value.type, value.index)
    return tuple(map(copied, value)) if type(value) is tuple else value


@dataclass(frozen=True, slots=True)
class Constant:
    """A plain value that is compared by its exact form."""

    form: Hashable
    value: Any = field(compare=False)

    @classmethod
    def of(cls, value: Any) -> "Constant":
        return cls(frozen(value), copied(value))

    def build(self, materials: object) -> Any:
        return self.value


class Identity:
    """Equal only for the same object, which it keeps alive."""

    __slots__ = ("target",)

    def __init__(self, target: object) -> None:
        self.target = target

    def __hash__(self) -> int:
        return id(self.target)

    def __eq__(self, other: object) -> bool:
        return type(other) is Identity and other.target is self.target


class Fingerprint:
    """Stands for a long tuple. Equal tuples get the same object, so comparing costs nothing."""

    __slots__ = ("__weakref__",)


class Fingerprints:
    """One table for each plan: a global one would keep alive whatever its tuples name."""

    def __init__(self) -> None:
        self._known: WeakValueDictionary[Hashable, Fingerprint] = WeakValueDictionary()

    def of(self, tokens: list[Hashable]) -> Fingerprint:
        return self._known.setdefault(tuple(tokens), Fingerprint())
