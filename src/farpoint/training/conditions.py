"""Fixes what `where` means for a run.

The records that it chose are known only at the site, and go when that is lost. Its Python may
choose others by then, so it runs once, and the operations that it issued are issued again instead.
"""

from collections.abc import Callable, Mapping
from concurrent.futures import Future
from dataclasses import dataclass
from typing import Any

import torch
import xxhash
from torch import Tensor
from torch.utils._python_dispatch import TorchDispatchMode
from torch.utils._pytree import tree_leaves, tree_map

import farpoint as fp
from farpoint.training import refusals
from farpoint.training.settings import Batch

_SIZES = ("size", "shape")


@dataclass(frozen=True)
class _Slot:
    """Stands for a tensor at the site, for that site's device, or for the number of records."""

    key: str | int


_DEVICE, _COUNT = _Slot("/device"), _Slot("/count")


class Condition(TorchDispatchMode):
    def __init__(self) -> None:
        super().__init__()  # type: ignore[no-untyped-call]
        self.draws = False
        """Whether it draws random numbers at the site."""
        self._calls: list[tuple[Any, dict[str, Any], list[_Slot]]] = []
        self._slots: dict[int, tuple[_Slot, Tensor]] = {}
        self._brought: dict[_Slot, Future[Tensor]] = {}
        """The values of the pointers that it used besides the fields."""
        self._failures: list[BaseException | None] = []
        self._count, self._result = 0, _Slot(0)

    def record(self, where: Callable[[Batch], Tensor], fields: Batch) -> Any:
        """Gives what `where` gives."""
        self._count = len(next(iter(fields.values())))
        self._slots = {id(each): (_Slot(name), each) for name, each in fields.items()}
        with self:
            result = where(dict(fields))
        self._result = self._described(result)
        tensors, self._slots = dict(self._slots.values()), {}
        self._failures = [each.exception() for each in self._brought.values()]
        for slot, failure in zip(self._brought, self._failures, strict=True):
            refusals.raise_if_passing(failure, tensors[slot])
        return result

    def __call__(self, fields: Batch) -> Tensor:
        if self.draws or any(self._failures):
            raise ValueError("it draws at the site, or uses records' values besides the fields")
        first = next(iter(fields.values()))
        values: dict[_Slot, Any] = {_Slot(name): each for name, each in fields.items()}
        values |= {slot: x.result().to(first.device) for slot, x in self._brought.items()}
        values |= {_DEVICE: first.device, _COUNT: len(first)}

        def filled(value: Any) -> Any:
            if isinstance(value, _Slot):
                return values[value]
            return value.clone() if isinstance(value, Tensor) else value

        for operation, arguments, slots in self._calls:
            results = _at_site(_called(operation, tree_map(filled, arguments)))
            values |= zip(slots, results, strict=False)
        result: Tensor = values[self._result]
        return result

    @property
    def digest(self) -> str:
        """Tells one condition from another, whatever the number of records."""
        brought = [each.exception() is None and each.result() for each in self._brought.values()]
        calls = [(str(operation), arguments) for operation, arguments, _ in self._calls]
        plain = tree_map(lambda x: x.tolist() if isinstance(x, Tensor) else x, [calls, brought])
        return xxhash.xxh3_64_hexdigest(repr([plain, self._result]).encode())

    def __torch_dispatch__(self, func: Any, types: Any, args: Any = (), kwargs: Any = None) -> Any:
        names = [each.name for each in func._schema.arguments]
        given = dict(zip(names, args, strict=False)) | (kwargs or {})
        if not _at_site(given) and torch.device(given.get("device") or "cpu").type == "cpu":
            return func(*args, **(kwargs or {}))
        arguments = tree_map(self._described, given)
        for name in _SIZES:
            if isinstance(size := arguments.get(name), list) and size[:1] == [self._count]:
                arguments[name] = [_COUNT, *size[1:]]
        result = func(*args, **(kwargs or {}))
        # What it reads from the site comes back as a plain number, and stays fixed.
        if _at_site(result) or func._schema.is_mutable:
            self._calls.append((func, arguments, [self._slot_of(x) for x in _at_site(result)]))
            self.draws |= torch.Tag.nondeterministic_seeded in func.tags
        return result

    def _described(self, value: Any) -> Any:
        if isinstance(value, torch.device) and value.type != "cpu":
            return _DEVICE
        if not isinstance(value, Tensor):
            return value
        if value.is_cpu:
            return value.detach().clone()
        if id(value) not in self._slots:
            self._brought[self._slot_of(value)] = fp.fetch(value)
        return self._slot_of(value)

    def _slot_of(self, tensor: Tensor) -> _Slot:
        return self._slots.setdefault(id(tensor), (_Slot(len(self._slots)), tensor))[0]


def _called(operation: Any, arguments: Mapping[str, Any]) -> Any:
    by_keyword = {each.name for each in operation._schema.arguments if each.kwarg_only}
    positional = [value for name, value in arguments.items() if name not in by_keyword]
    return operation(*positional, **{k: v for k, v in arguments.items() if k in by_keyword})


def _at_site(nested: Any) -> list[Tensor]:
    return [each for each in tree_leaves(nested) if isinstance(each, Tensor) and not each.is_cpu]
