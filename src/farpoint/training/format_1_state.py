"""Puts back the values that a checkpoint of format 1 kept of the researcher's Python.

Each entry has the path of an object that was there before the run, a key in it, and a value. The
paths are spelt as that format spelt them.
"""

import collections
import random
import types
from collections.abc import Callable, Iterator, Mapping
from typing import Any

import numpy as np
import torch
from torch import Tensor, nn

import farpoint as fp
from farpoint.training import reachable

SHARED, OF_MODEL = "state of loss", "state of model"
"""The names of the parts."""

_CPU = torch.device("cpu")
_ABSENT, _NOWHERE = object(), object()
_EMPTY: dict[str, Callable[..., Any]] = {
    each.__name__: each
    for each in (
        *(int, float, list, set, bytearray, dict, random.Random, np.random.RandomState),
        *(collections.Counter, collections.OrderedDict),
    )
}
"""What a checkpoint may ask to have made, so that opening one runs nobody's code."""


def objects_from(roots: Mapping[str, Any], sites: Mapping[str, torch.device]) -> dict[str, Any]:
    names = {device: name for name, device in sites.items()}

    def title(key: Any, at: int) -> str:
        if isinstance(key, torch.device):
            return names.get(key, str(key))
        return repr(key) if reachable.is_plain(key) else f"#{at}"

    def edges(value: Any) -> Iterator[reachable.Edge]:
        if isinstance(value, list | tuple | collections.deque):
            others = (pair for pair in enumerate(value) if not isinstance(pair[1], reachable.PLAIN))
            yield from ((f"[{at}]", each, None) for at, each in others)
        elif isinstance(value, dict):
            for at, (key, each) in enumerate(list(value.items())):
                yield f"[{title(key, at)}]", each, None
        else:
            yield from reachable.edges(value)
        if isinstance(value, nn.Module):
            yield "._buffers", value._buffers, None
        elif reachable.is_own_function(value):
            cells = zip(value.__code__.co_freevars, value.__closure__ or (), strict=True)
            yield from ((f".{name} cell", cell, None) for name, cell in cells)
            yield from ((f".{name}", each, None) for name, each in vars(value).items())

    found = {path: value for path, value, _ in reachable.reachable(roots, edges)}
    functions = filter(reachable.is_own_function, found.values())
    return {f"{each.__module__} globals": each.__globals__ for each in functions} | found


def restore(
    entries: list[Any],
    objects: Mapping[str, Any],
    sites: Mapping[str, torch.device],
    witness: fp.Witness,
) -> list[str]:
    """In a witness's call. It gives the names of the values that the checkpoint could not hold."""
    decoder, lacking = _Decoder(objects, sites), []
    for path, saved_key, saved, _ in entries:
        owner = objects.get(path, _ABSENT)
        if isinstance(owner, Tensor) and not owner.is_cpu and witness.is_missing(owner):
            witness.replace(owner, torch.empty(owner.shape, dtype=owner.dtype, device=owner.device))
        fp.section("format 1", False)
        decoder.is_whole = owner is not _ABSENT
        key, value = decoder.decoded(saved_key), decoder.decoded(saved)
        if decoder.is_whole:
            _write(owner, key, value)
        elif key is not _NOWHERE:
            lacking.append(f"{path}.{key}" if key and isinstance(key, str) else path)
        fp.section(None)
    return lacking


def _write(owner: Any, key: Any, value: Any) -> None:
    if isinstance(owner, Tensor):
        owner.detach().copy_(value)
    elif isinstance(owner, np.ndarray):
        owner[...] = value
    elif isinstance(owner, np.random.Generator):
        owner.bit_generator.state = value
    elif isinstance(owner, random.Random):
        owner.setstate(value)
    elif isinstance(owner, torch.Generator | np.random.RandomState):
        owner.set_state(value)
    elif isinstance(owner, list | collections.deque | set | bytearray):
        owner.clear()
        (owner.update if isinstance(owner, set) else owner.extend)(value)
    elif isinstance(owner, dict):
        owner[key] = value
        if value is _ABSENT:
            del owner[key]
    else:
        # Past any `__setattr__`, which has already had its say about this value.
        plain: Any = type if isinstance(owner, type) else object
        name = "cell_contents" if isinstance(owner, types.CellType) else key
        plain.__setattr__(owner, name, value)
        if value is _ABSENT:
            plain.__delattr__(owner, name)


def _made(name: str, argument: Any) -> Any:
    if name == "torch":
        return torch.Generator()
    if name == "numpy":
        kinds = {each.__name__: each for each in np.random.BitGenerator.__subclasses__()}
        return np.random.Generator(kinds[argument]())
    if name == "defaultdict":
        return collections.defaultdict(_EMPTY[argument])
    return collections.deque(maxlen=argument) if name == "deque" else _EMPTY[name]()


class _Decoder:
    def __init__(self, objects: Mapping[str, Any], sites: Mapping[str, torch.device]) -> None:
        self.is_whole = True
        self._objects = objects
        self._devices: dict[str | None, torch.device] = {None: _CPU, "cpu": _CPU}
        self._devices.update(sites.items())
        self._made: list[Any] = []

    def decoded(self, entry: Any) -> Any:
        match entry:
            case ["given", path] if path in self._objects:
                return self._objects[path]
            case ["again", number]:
                self.is_whole &= self._made[number] is not _NOWHERE
                return self._made[number]
            case ["tuple" | "Size" | "bytes" | "frozenset" as name, items]:
                kinds = {"tuple": tuple, "Size": torch.Size, "bytes": bytes, "frozenset": frozenset}
                return kinds[name]([self.decoded(each) for each in items])
            case ["device", name] if name in self._devices:
                return self._devices[name]
            case ["dtype", name]:
                return getattr(torch, name.removeprefix("torch."))
            case ["scalar", array]:
                return self.decoded(array)[()]
            case ["tensor", where, requires_grad, values]:
                if values is None or where not in self._devices:
                    return self._numbered(self._lacking())
                moved = values.to(self._devices[where], copy=True)
                return self._numbered(moved.requires_grad_(requires_grad))
            case ["array", dtype, shape, data]:
                return self._numbered(data.numpy().copy().view(dtype).reshape(shape))
            case ["made", maker, items]:
                return self._filled(self._numbered(_made(*maker)), items)
            case ["absent"]:
                return _ABSENT
            case [*_]:
                return self._lacking()
        return entry

    def _filled(self, owner: Any, items: list[Any]) -> Any:
        for saved_key, saved in items:
            was_whole = self.is_whole
            key, value = self.decoded(saved_key), self.decoded(saved)
            if key is _NOWHERE:
                # It belongs to a site that takes no part.
                self.is_whole = was_whole
            elif self.is_whole:
                _write(owner, key, value)
        return owner

    def _numbered(self, value: Any) -> Any:
        self._made.append(value)
        return value

    def _lacking(self) -> Any:
        self.is_whole = False
        return _NOWHERE
