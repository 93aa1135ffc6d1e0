"""Exact, hashable forms of values. `1 == 1.0 == True` and `0.0 == -0.0`, but their bits differ."""

import array
import enum
from collections.abc import Hashable
from pathlib import PurePath
from typing import Any
from weakref import WeakValueDictionary

import numpy as np
import torch

from farpoint.wire import tensors

PLAIN = frozenset(
    {type(None), type(...), bool, int, float, complex, str, bytes, range}
    | {torch.dtype, torch.device, torch.layout, torch.memory_format, torch.Size}
)
ARRAYS = frozenset({np.ndarray, bytearray, array.array, np.void})
_PLAIN_BASES = (enum.Enum, np.generic, np.dtype, PurePath)
_DTYPES = frozenset(tensors.DTYPES.values())


def is_plain(value: object) -> bool:
    """Whether a value is immutable and refers to nothing."""
    kind = type(value)
    # A row of a structured array is a view of it.
    return kind in PLAIN or (issubclass(kind, _PLAIN_BASES) and kind is not np.void)


def is_local_tensor(value: Any) -> bool:
    """Whether a value is an ordinary CPU tensor, of a kind that a site could hold."""
    return (
        type(value) in (torch.Tensor, torch.nn.Parameter)
        and value.is_cpu
        and value.layout is torch.strided
        and not value.is_nested
        and value.dtype in _DTYPES
    )


def frozen(value: Any) -> Hashable:
    """For a plain value, a CPU tensor or an array."""
    kind: Any = type(value)
    if kind is float or kind is complex or issubclass(kind, np.generic):
        return kind, np.array(value).tobytes()
    if issubclass(kind, torch.Tensor):
        layout = tensors.layout_of(value)
        return layout, bytes(tensors.value_bytes(value, layout))
    if kind in ARRAYS:
        contents = np.asarray(value)
        return contents.dtype, contents.shape, contents.tobytes()
    return kind, value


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
