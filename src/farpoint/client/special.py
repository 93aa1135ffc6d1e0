"""Operations that cross devices or read values, and the factories that start a pointer."""

import functools
from collections.abc import Callable
from typing import Any, TypeVar

import torch

from farpoint import errors
from farpoint.client import dispatch, futures, issue
from farpoint.client.devices import DEVICE_TYPE, place_of
from farpoint.client.pointer import Pointer, point_at, relocate
from farpoint.client.storage import Place
from farpoint.wire import tensors

aten = torch.ops.aten
F = TypeVar("F", bound=Callable[..., Any])

_FACTORIES = (
    "empty.memory_format",
    "empty_strided.default",
    "zeros.default",
    "ones.default",
    "full.default",
    "scalar_tensor.default",
    "arange.default",
    "arange.start",
    "arange.start_step",
    "eye.default",
    "eye.m",
    "linspace.default",
    "logspace.default",
    "randperm.default",
    "tril_indices.default",
    "triu_indices.default",
)


def _replaces(overload: Any) -> Callable[[F], F]:
    def register(function: F) -> F:
        dispatch.special[id(overload)] = function
        return function

    return register


def _bring(tensor: torch.Tensor, place: Place) -> Pointer:
    """A copy, at a site, of a tensor that is elsewhere."""
    if isinstance(tensor, Pointer):
        return point_at(*issue.transfer(*tensor._location, place))
    return point_at(*issue.upload(place, tensor.cpu()))


@_replaces(aten._to_copy.default)
def _to_copy(tensor: Pointer, *, device: torch.device | None = None, **options: Any) -> Any:
    options.pop("non_blocking", None)
    if device is None or device == tensor.device:
        return dispatch.run(aten._to_copy.default, (tensor,), options)
    if device.type == "meta":
        moved = tensors.allocate(tensors.packed(tensor._location[1])).to("meta")
    elif device.type == DEVICE_TYPE:
        moved = _bring(tensor, place_of(device))
    else:
        moved = futures.value_now(*tensor._location).to(device)
    wanted = aten._to_copy.default(_meta_like(tensor), **options)
    if (wanted.dtype, wanted.stride()) == (moved.dtype, moved.stride()):
        return moved
    converted = moved.new_empty_strided(wanted.shape, wanted.stride(), dtype=wanted.dtype)
    return converted.copy_(moved)


def _meta_like(tensor: torch.Tensor) -> torch.Tensor:
    return torch.empty_strided(tensor.shape, tensor.stride(), dtype=tensor.dtype, device="meta")


@_replaces(aten.copy_.default)
def _copy(target: torch.Tensor, source: Any, non_blocking: bool = False) -> torch.Tensor:
    if not isinstance(target, Pointer):
        return target.copy_(futures.value_now(*source._location))
    if isinstance(source, torch.Tensor) and source.device != target.device:
        source = _bring(source, target._location[0].place)
    dispatch.run(aten.copy_.default, (target, source), {})
    return target


@_replaces(aten._local_scalar_dense.default)
def _item(pointer: Pointer) -> Any:
    return futures.value_now(*pointer._location).item()


@_replaces(aten.equal.default)
def _equal(one: torch.Tensor, other: torch.Tensor) -> bool:
    return one.shape == other.shape and bool((one == other).all())


@_replaces(aten.allclose.default)
def _allclose(*args: Any, **kwargs: Any) -> bool:
    return bool(torch.isclose(*args, **kwargs).all())


@_replaces(aten.is_same_size.default)
def _is_same_size(one: torch.Tensor, other: torch.Tensor) -> bool:
    return one.shape == other.shape


@_replaces(aten.is_pinned.default)
def _is_pinned(pointer: Pointer, device: torch.device | None = None) -> bool:
    return False


@_replaces(aten.resize_.default)
def _resize(pointer: Pointer, size: list[int], **options: Any) -> Pointer:
    dispatch.resize(pointer, tensors.layout_of(_meta_like(pointer).resize_(size, **options)))
    return pointer


@_replaces(aten.resize_as_.default)
def _resize_as(pointer: Pointer, model: torch.Tensor, **options: Any) -> Pointer:
    resized = _meta_like(pointer).resize_as_(_meta_like(model), **options)
    dispatch.resize(pointer, tensors.layout_of(resized))
    return pointer


@_replaces(aten.set_.source_Tensor)
def _set(pointer: torch.Tensor, source: torch.Tensor) -> torch.Tensor:
    if (pointer.device, pointer.dtype) != (source.device, source.dtype):
        raise errors.OperationFailed("set_ needs two tensors of one device and type")
    assert isinstance(pointer, Pointer) and isinstance(source, Pointer)
    relocate(pointer, *source._location)
    return pointer


def _make(overload: Any, *args: Any, **kwargs: Any) -> Any:
    return dispatch.run(overload, args, kwargs)


@functools.cache
def register_kernels() -> torch.library.Library:
    """The kernels that PyTorch calls when no operand is a pointer. The cache keeps them alive."""
    Pointer.operate = staticmethod(dispatch.operate)
    library = torch.library.Library("aten", "IMPL")
    for name in _FACTORIES:
        packet, _, overload_name = name.partition(".")
        overload = getattr(getattr(aten, packet), overload_name)
        library.impl(overload, functools.partial(_make, overload), "PrivateUse1")
    # `torch.tensor(..., device=)` copies with `__torch_dispatch__` switched off.
    library.impl("_copy_from", lambda source, target, *_: _copy(target, source), "PrivateUse1")
    return library
