"""A pointer: a `torch.Tensor` whose storage is at a site."""

import copy
from collections.abc import Callable
from typing import Any, ClassVar, SupportsIndex

import torch

from farpoint.client import futures, pytorch
from farpoint.client.storage import Storage
from farpoint.wire.layout import Layout

Location = tuple[Storage, Layout, int]
"""The storage, the layout and the offset in bytes."""


class Pointer(torch.Tensor):
    # In the instance's dictionary, not a slot, since `Module.to` swaps that with a parameter's.
    _location: Location

    operate: ClassVar[Callable[[Any, tuple[Any, ...], dict[str, Any]], Any]]
    """Set when the device is registered."""

    __torch_function__ = pytorch.NO_TORCH_FUNCTION

    @classmethod
    def __torch_dispatch__(  # type: ignore[override]
        cls, func: Any, types: Any, args: tuple[Any, ...] = (), kwargs: dict[str, Any] | None = None
    ) -> Any:
        return cls.operate(func, args, kwargs or {})

    @property
    def data(self) -> torch.Tensor:
        data: torch.Tensor = pytorch.TENSOR_DATA.__get__(self)
        return data

    @data.setter
    def data(self, value: torch.Tensor) -> None:
        # PyTorch copies the shape and the device, and knows nothing of the location.
        pytorch.TENSOR_DATA.__set__(self, value)
        assert isinstance(value, Pointer), "PyTorch refuses a tensor of another kind"
        self._location = value._location

    def tolist(self) -> Any:
        return futures.value_now(*self._location).tolist()

    def __repr__(self, *, tensor_contents: object = None) -> str:
        details = f"shape={tuple(self.shape)}, dtype={self.dtype}"
        if self.requires_grad:
            details += ", requires_grad=True"
        return f"Pointer({self._location[0].place.stream.site}, {details})"

    def __format__(self, format_spec: str) -> str:
        return format(self.item(), format_spec) if format_spec else repr(self)

    def __copy__(self) -> torch.Tensor:
        return self.detach().requires_grad_(self.requires_grad)

    def __deepcopy__(self, memo: dict[Any, Any]) -> torch.Tensor:
        if not self.is_leaf:
            raise RuntimeError("only tensors created by the user (graph leaves) support deepcopy")
        result = memo[id(self)] = self.detach().clone().requires_grad_(self.requires_grad)
        result.grad = copy.deepcopy(self.grad, memo)
        extras = {name: value for name, value in vars(self).items() if name != "_location"}
        vars(result).update(copy.deepcopy(extras, memo))
        return result

    def __reduce_ex__(self, protocol: SupportsIndex) -> Any:
        """A pickle holds the value, fetched through the gate, and loads as a CPU tensor."""
        value = futures.value_now(*self._location).requires_grad_(self.requires_grad)
        if isinstance(self, torch.nn.Parameter):
            value = torch.nn.Parameter(value, self.requires_grad)
        return value.__reduce_ex__(protocol)


def point_at(storage: Storage, layout: Layout, offset: int = 0) -> Pointer:
    pointer = pytorch.wrapper(Pointer, layout, offset, storage.place.device)
    pointer._location = (storage, layout, offset)
    return pointer


def relocate(pointer: Pointer, storage: Storage, layout: Layout, offset: int) -> None:
    """Make an existing pointer a different view, as `t_` or `resize_` does."""
    pytorch.restride(pointer, layout, offset)
    pointer._location = (storage, layout, offset)


def location_of(tensor: torch.Tensor) -> Location:
    if not isinstance(tensor, Pointer):
        raise TypeError(f"expected a tensor at a site, got {type(tensor).__name__}")
    return tensor._location
