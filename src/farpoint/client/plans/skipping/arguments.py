"""A call's arguments, split into what selects a case and what a replay passes on."""

import enum
import functools
import types
import weakref
from collections.abc import Hashable
from typing import Any

import torch

from farpoint.client.plans.skipping import pytorch
from farpoint.client.plans.skipping.exact import (
    LOCAL_CLASSES,
    PLAIN,
    NotClosed,
    frozen,
    is_local_tensor,
)
from farpoint.client.plans.skipping.gradients import Gradients
from farpoint.client.plans.skipping.snapshot import Snapshot, StorageKey, storage_key
from farpoint.client.pointer import Pointer
from farpoint.client.transport.storage import Storage
from farpoint.wire import limits, tensors
from farpoint.wire.layout import Layout

_DEPTH_MAX, _VALUES_MAX = 16, 100_000
_ITEM_BYTES_MAX = 16
_LASTING = (torch.nn.Module, torch.optim.Optimizer, types.FunctionType, type, enum.Enum, Pointer)
"""Any other object is likely to be new at each call, and a snapshot would keep its batch alive."""


class Arguments:
    def __init__(self, args: tuple[Any, ...], kwargs: dict[str, Any], is_method: bool) -> None:
        """Raises `NotClosed`. A method's first argument is guarded, whatever its class."""
        self.is_method = is_method
        self.key: list[Hashable] = []
        self.pointers: list[Pointer] = []
        self.local_tensors: list[torch.Tensor] = []
        """Those that may be passed on. PyTorch reads a single number unseen, so that is a key."""
        self.local_layouts: list[Layout] = []
        self.roots: list[Any] = list(args[:is_method])
        """Objects that are guarded as if the function had captured them."""
        self.mutables: list[Any] = []
        self.storages: list[Storage] = []
        self.pointer_numbers: dict[int, int] = {}
        self.storage_numbers: dict[StorageKey, int] = {}
        self.offsets: list[int] = []
        """Of the pointers that are parts of a storage, such as a batch sliced from a dataset."""
        for value in args[is_method:]:
            self._add(value, 0)
        for name, value in kwargs.items():
            self.key.append(name)
            self._add(value, 0)

    def locate(self, snapshot: Snapshot, gradients: Gradients) -> None:
        """Add to the key each pointer's layout, and every other way to reach an argument."""
        firsts: dict[int, int] = {}
        for identity in map(id, self.mutables):
            self.key += snapshot.visits.get(identity), firsts.setdefault(identity, len(firsts))
        objects, numbers = self.pointer_numbers, self.storage_numbers
        for position, pointer in enumerate(self.pointers):
            identity = id(pointer)
            same = (
                snapshot.pointer_numbers.get(identity),
                gradients.pointer_numbers.get(identity),
                objects.setdefault(identity, position),
            )
            if same != (None, None, position):
                self.key.append(same)
                continue
            storage, layout, offset = pointer._location
            key = storage_key(storage)
            known = snapshot.storage_numbers.get(key), gradients.storage_numbers.get(key)
            if known == (None, None) and key not in numbers:
                numbers[key] = len(numbers)
                self.storages.append(storage)
            is_part = offset != 0 or _span_bytes(layout) < storage.size_bytes
            if is_part:
                self.offsets.append(offset)
            # A view as a wider type fails at some offsets.
            form = layout, is_part, offset % _ITEM_BYTES_MAX, pytorch.kind_of(pointer)
            self.key += storage.place.stream.id, form, known, numbers.get(key)

    def _add(self, value: Any, depth: int) -> None:
        kind: Any = torch.Tensor if type(value) in LOCAL_CLASSES else type(value)
        # A class leads to whatever its methods have captured.
        self.key.append(weakref.ref(kind))
        if kind in PLAIN:
            self.key.append(frozen(value))
        elif kind is Pointer and not value.requires_grad and _is_bare(value):
            self.pointers.append(value)
        elif kind is torch.Tensor:
            self._add_local(value)
        elif (items := items_of(value)) is not None:
            if depth >= _DEPTH_MAX or len(self.key) + len(items) > _VALUES_MAX:
                raise NotClosed("its arguments are too many, or nested too deeply")
            self.key.append(tuple(map(frozen, value)) if kind is dict else len(items))
            if kind is list or kind is dict:
                self.mutables.append(value)
            elif kind is not tuple and kind is not slice:
                self.roots.append(kind)
            for item in items:
                self._add(item, depth + 1)
        elif issubclass(kind, _LASTING):
            self.roots.append(value)
        else:
            raise NotClosed(f"it takes a {kind.__qualname__}")

    def _add_local(self, tensor: torch.Tensor) -> None:
        if not is_local_tensor(tensor) or tensor.nbytes > limits.UPLOAD_PIECE_BYTES:
            raise NotClosed("it takes a CPU tensor that is large, sparse or needs a gradient")
        self.mutables.append(tensor)
        if tensor.numel() < 2:
            self.key.append(frozen(tensor))
        else:
            self.local_layouts.append(tensors.layout_of(tensor))
            self.key += self.local_layouts[-1], tensor.is_inference()
            self.local_tensors.append(tensor)


def items_of(value: Any) -> list[Any] | None:
    """The contents of a list, a dictionary with plain keys, a slice or a (named) tuple."""
    kind = type(value)
    if kind is tuple or kind is list or _is_named_tuple(kind):
        return list(value)
    if kind is dict and PLAIN.issuperset(map(type, value)):
        return list(value.values())
    return [value.start, value.stop, value.step] if kind is slice else None


def _is_named_tuple(kind: type) -> bool:
    names = vars(kind)
    is_plain = "_fields" in names and "__iter__" not in names and not kind.__dictoffset__
    return kind.__base__ is tuple and is_plain


def _is_bare(pointer: Pointer) -> bool:
    return len(vars(pointer)) == 1 and pointer.grad is None


@functools.lru_cache(maxsize=4096)
def _span_bytes(layout: Layout) -> int:
    return layout.span_bytes
