"""Takes the sites' nested values apart, side by side, and puts results together in their shape."""

import copy
from collections.abc import Iterator, Mapping, Sequence
from typing import Any

import torch
from torch import Tensor


def columns(values: Sequence[Any], names: Sequence[str]) -> list[list[Tensor]]:
    """For each tensor in the first value, its counterpart in every value."""
    first = values[0]
    kind = _kind(first, names[0])
    for value, name in zip(values[1:], names[1:], strict=True):
        if (other := _kind(value, name)) != kind:
            raise ValueError(f"{name} is {other} but {names[0]} is {kind}: give each site's alike")
        if isinstance(first, Mapping) and (odd := first.keys() ^ value.keys()):
            raise ValueError(
                f"only one of {names[0]} and {name} has the key {min(odd, key=repr)!r}: "
                "give each site's the same keys"
            )
    if first is None or isinstance(first, Tensor):
        return [] if first is None else [list(values)]
    return [
        column
        for key in _keys(first)
        for column in columns([each[key] for each in values], [f"{n}[{key!r}]" for n in names])
    ]


def rebuilt(value: Any, first: Any, tensors: Iterator[Tensor]) -> Any:
    """`value` with other tensors, which come in the order of those in `first`."""
    if value is None or isinstance(value, Tensor):
        return None if value is None else next(tensors)
    items = {key: rebuilt(value[key], first[key], tensors) for key in _keys(first)}
    if isinstance(value, dict):
        # A copy keeps the version numbers that a `state_dict` carries as an attribute.
        result = copy.copy(value)
        result.update(items)
        return result
    if isinstance(value, Mapping):
        return items
    if hasattr(value, "_fields"):
        return type(value)(*items.values())
    return tuple(items.values()) if isinstance(value, tuple) else list(items.values())


def _keys(container: Any) -> Sequence[Any]:
    return list(container) if isinstance(container, Mapping) else range(len(container))


def _kind(value: Any, name: str) -> str:
    if isinstance(value, Tensor) and value.layout is torch.strided:
        return f"a {value.dtype} tensor of shape {tuple(value.shape)}"
    if isinstance(value, list | tuple):
        return f"a sequence of {len(value)}"
    if value is None or isinstance(value, Mapping):
        return "None" if value is None else "a mapping"
    raise TypeError(
        f"{name} is a {'sparse tensor' if isinstance(value, Tensor) else type(value).__name__}: "
        "give dense tensors, or lists, tuples or dicts of them, such as a module's state_dict()"
    )
