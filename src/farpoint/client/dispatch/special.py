"""Operations that cross devices or read values, and the factories that start a pointer."""

import functools
import itertools
import weakref
from typing import Any

import torch

from farpoint import errors
from farpoint.client import pytorch
from farpoint.client.devices import DEVICE_TYPE, place_of
from farpoint.client.dispatch import calls
from farpoint.client.dispatch.dispatch import replaces
from farpoint.client.pointer import Pointer, location_of, point_at, point_at_zeros, relocate
from farpoint.client.transport import futures, issue
from farpoint.client.transport.storage import Place
from farpoint.wire import allow_list, operations, tensors
from farpoint.wire.layout import Layout

aten = torch.ops.aten

_FACTORIES = (allow_list.FACTORIES | allow_list.FILLED_FACTORIES) | {
    *("normal", "rand", "randint", "randn", "randperm")
}
_WITH_A_CPU_KERNEL = ("mish_backward", "native_channel_shuffle", "silu_backward")
"""Composites that autograd splits on any device with no kernel of its own for them."""
_LIKE = ("empty", "full", "ones", "rand", "randn", "zeros")
_NEW = ("empty", "empty_strided", "full", "ones", "zeros")

moved_views: weakref.WeakValueDictionary[int, torch.Tensor] = weakref.WeakValueDictionary()
"""By id: copies of views. On the CPU they would still be views, which autocast treats apart."""


def _bring(tensor: torch.Tensor, place: Place) -> Pointer:
    """A copy, at a site, of a tensor that is elsewhere."""
    if isinstance(tensor, Pointer):
        return point_at(*issue.transfer(*tensor._location, place))
    return point_at(*issue.upload(place, tensor if tensor.is_cpu else tensor.cpu()))


def _meta_like(tensor: torch.Tensor) -> torch.Tensor:
    return torch.empty_strided(tensor.shape, tensor.stride(), dtype=tensor.dtype, device="meta")


@replaces(aten._to_copy.default)
def _to_copy(tensor: torch.Tensor, *, device: torch.device | None = None, **options: Any) -> Any:
    if (tensor.layout, options.pop("layout", None) or torch.strided) != (torch.strided,) * 2:
        raise errors.OperationFailed("sites hold dense tensors only: use `to_dense()`")
    options = {name: options[name] for name in ("dtype", "memory_format") if name in options}
    if device is None or device == tensor.device:
        return calls.run(aten._to_copy.default, tensor, **options)
    if device.type == "meta":
        return aten._to_copy.default(_meta_like(tensor), **options)
    if device.type == DEVICE_TYPE:
        moved: torch.Tensor = _bring(tensor, place_of(device))
    else:
        moved = futures.value_now(*tensor._location).to(device)  # type: ignore[attr-defined]
    dtype, memory_format = options.get("dtype") or tensor.dtype, options.get("memory_format")
    keeps_strides = memory_format in (None, torch.preserve_format)
    if not keeps_strides or (dtype, tensor.stride()) != (moved.dtype, moved.stride()):
        wanted = aten._to_copy.default(_meta_like(tensor), **options)
        if (dtype, wanted.stride()) != (moved.dtype, moved.stride()):
            moved = moved.new_empty_strided(wanted.shape, wanted.stride(), dtype=dtype).copy_(moved)
    is_same = dtype is tensor.dtype and (keeps_strides or moved.stride() == tensor.stride())
    if is_same and (pytorch.is_view(tensor) or id(tensor) in moved_views):
        moved_views[id(moved)] = moved
    return moved


@replaces(aten.copy_.default)
def _copy(target: torch.Tensor, source: Any, non_blocking: bool = False) -> torch.Tensor:
    if not isinstance(target, Pointer):
        return target.copy_(futures.value_now(*source._location))
    if isinstance(source, torch.Tensor) and source.device != target.device:
        source = _bring(source, target._location[0].place)
    calls.run(aten.copy_.default, target, source)
    return target


def _made_elsewhere(overload: Any, model: torch.Tensor, *args: Any, **options: Any) -> Any:
    """A factory such as `zeros_like` reads no values, so its model may be on any device."""
    device = options.get("device") or model.device
    if device != model.device:
        model = torch.empty_strided(model.shape, model.stride(), dtype=model.dtype, device=device)
    if device.type == DEVICE_TYPE:
        return calls.run(overload, model, *args, **options)
    return overload(model, *args, **options)


_MODELLED = [getattr(aten, f"{name}_like").default for name in _LIKE] + [
    getattr(aten, f"new_{name}").default for name in _NEW
]
for _overload in _MODELLED:
    replaces(_overload)(functools.partial(_made_elsewhere, _overload))


def _write_list(overload: Any, *args: Any, **kwargs: Any) -> None:
    """Autograd leaves these versions, and their check, to the CPU kernel's inner calls."""
    written = kwargs.get("out", args[0])
    if not torch.is_inference_mode_enabled() and any(map(torch.Tensor.is_inference, written)):
        raise errors.OperationFailed(
            "Inplace update to inference tensor outside InferenceMode is not allowed: clone it"
        )
    pytorch.increment_versions(written)
    calls.run(overload, *args, **kwargs)


_FOREACH = [getattr(aten, name, None) for name in allow_list.FOREACH if name.endswith("_")]
_LIST_WRITES = [aten.split_with_sizes_copy.out, aten.unbind_copy.int_out] + [
    getattr(packet, name) for packet in _FOREACH if packet for name in packet.overloads()
]
for _overload in _LIST_WRITES:
    replaces(_overload)(functools.partial(_write_list, _overload))


@replaces(aten._local_scalar_dense.default)
def _item(pointer: Pointer) -> Any:
    return futures.value_now(*pointer._location).item()


@replaces(aten.equal.default)
def _equal(one: torch.Tensor, other: torch.Tensor) -> bool:
    return one.shape == other.shape and bool((one == other).all())


@replaces(aten.allclose.default)
def _allclose(*args: Any, **kwargs: Any) -> bool:
    return bool(torch.isclose(*args, **kwargs).all())


@replaces(aten._linalg_check_errors.default)
def _check_errors(info: Pointer, *args: Any, **kwargs: Any) -> None:
    """It waits, as on a GPU: the failure of a call that writes nothing would poison nothing."""
    try:
        calls.run_and_wait(aten._linalg_check_errors.default, info, *args, **kwargs)
    except errors.OperationFailed as error:
        if not str(error).startswith("_linalg_check_errors"):
            raise
        raise errors.error_of((type(error), pytorch.LinAlgError), str(error)) from None


@replaces(aten.is_same_size.default)
def _is_same_size(one: torch.Tensor, other: torch.Tensor) -> bool:
    return one.shape == other.shape


@replaces(aten._has_same_storage_numel.default)
def _has_same_storage_numel(one: Pointer, other: Pointer) -> bool:
    one_bytes, other_bytes = one._location[0].size_bytes, other._location[0].size_bytes
    return one_bytes // one.element_size() == other_bytes // other.element_size()


@replaces(aten.is_set_to.default)
def _is_set_to(one: torch.Tensor, other: torch.Tensor) -> bool:
    return getattr(one, "_location", None) == getattr(other, "_location", None)


@replaces(aten.is_pinned.default)
def _is_pinned(pointer: Pointer, device: torch.device | None = None) -> bool:
    return False


@replaces(aten.lift_fresh.default)
def _lift_fresh(pointer: Pointer) -> Pointer:
    return pointer


@replaces(aten.resize_.default)
def _resize(pointer: Pointer, size: list[int], **options: Any) -> Pointer:
    calls.resize(pointer, tensors.layout_of(_meta_like(pointer).resize_(size, **options)))
    return pointer


@replaces(aten.resize_as_.default)
def _resize_as(pointer: Pointer, model: torch.Tensor, **options: Any) -> Pointer:
    resized = _meta_like(pointer).resize_as_(_meta_like(model), **options)
    calls.resize(pointer, tensors.layout_of(resized))
    return pointer


@replaces(aten.set_.source_Tensor)
def _set(pointer: torch.Tensor, source: torch.Tensor) -> torch.Tensor:
    if (pointer.device, pointer.dtype) != (source.device, source.dtype):
        raise errors.OperationFailed("set_ needs two tensors of one device and type")
    assert isinstance(pointer, Pointer) and isinstance(source, Pointer)
    relocate(pointer, *source._location)
    return pointer


@replaces(aten.set_.default)
def _set_empty(pointer: Pointer) -> torch.Tensor:
    return _set(pointer, pointer.new_empty(0))


@replaces(
    aten.set_.source_Storage,
    aten.set_.source_Storage_storage_offset,
    aten.set_.source_Tensor_storage_offset,
)
def _set_storage(*args: Any, **kwargs: Any) -> None:
    raise errors.OperationFailed("a pointer cannot take a storage: use `set_(tensor.as_strided())`")


@replaces(aten.as_strided_copy.default)
def _as_strided_copy(pointer: Pointer, *args: Any) -> torch.Tensor:
    return pointer.as_strided(*args).clone(memory_format=torch.contiguous_format)


@replaces(aten._pack_padded_sequence.default)
def _pack(padded: Pointer, lengths: torch.Tensor, batch_first: bool) -> Any:
    """The lengths are on the CPU and the batch sizes stay there, so nothing waits."""
    steps = padded.transpose(0, 1) if batch_first else padded
    outline = torch.empty(steps.shape[:2], dtype=torch.bool, device="cpu")
    _, batch_sizes = aten._pack_padded_sequence.default(outline, lengths, False)
    pieces = [steps[step, :count] for step, count in enumerate(batch_sizes.tolist())]
    return torch.cat(pieces).contiguous(), batch_sizes


@replaces(aten.mkldnn_rnn_layer.default)
def _lstm_layer(*args: Any) -> Any:
    """Grad mode decides whether it returns a workspace, so the signature states it as `train`."""
    return calls.run(aten.mkldnn_rnn_layer.default, *args[:-1], torch.is_grad_enabled())


def _group_norm(overload: Any, images: int, *args: Any) -> Any:
    """The first `images` operands have the input's shape, and the last of those is the input."""
    formats = [pytorch.suggested_format(args[images - 1])] * images
    packed = [
        value.clone(memory_format=form)
        if isinstance(value, Pointer) and not value.is_contiguous(memory_format=form)
        else value
        for value, form in itertools.zip_longest(args, formats, fillvalue=torch.contiguous_format)
    ]
    return calls.run(overload, *packed)


# From this release on, the kernels pack their own operands, which their callers did before.
if torch.__version__ >= "2.14":
    for _overload, _images in (
        (aten.native_group_norm.default, 1),
        (aten.native_group_norm_backward.default, 2),
    ):
        replaces(_overload)(functools.partial(_group_norm, _overload, _images))


@replaces(aten._native_multi_head_attention.default)
def _attention(*args: Any, **kwargs: Any) -> Any:
    """Its bits depend on which inputs are one object. To a site those are the equal views."""
    inputs: list[Any] = []
    for given in args[:3]:
        earlier = [sent for sent, other in zip(inputs, args, strict=False) if other is given]
        is_alias = any(_is_set_to(given, other) for other in args[: len(inputs)])
        inputs.append(earlier[0] if earlier else _separate(given) if is_alias else given)
    return calls.run(aten._native_multi_head_attention.default, *inputs, *args[3:], **kwargs)


def _separate(pointer: Pointer) -> Pointer:
    """The same view of a copy."""
    storage, layout, offset = location_of(pointer)
    span = Layout.contiguous(layout.dtype, (layout.span_bytes // layout.item_bytes,))
    copy = point_at(storage, tensors.interned(span), offset).clone()
    return point_at(location_of(copy)[0], layout)


@replaces(aten._nested_tensor_from_mask_left_aligned.default)
def _is_left_aligned(source: Pointer, mask: Pointer) -> bool:
    return not (mask[:, 1:] > mask[:, :-1]).any()


@replaces(aten._nested_tensor_from_mask.default)
def _nested(*args: Any, **kwargs: Any) -> None:
    raise errors.OperationFailed(
        "sites hold no nested tensors: give `nn.TransformerEncoder` `enable_nested_tensor=False`"
    )


def _zeros(size: list[int], **options: Any) -> Any:
    return point_at_zeros(*location_of(calls.run(aten.zeros.default, size, **options)))


def register_kernels() -> None:
    """The kernels that PyTorch calls when no operand is a pointer."""
    register = functools.partial(pytorch.register_kernel, pytorch.DEVICE_KEY)
    for overload in _factories():
        register(overload, functools.partial(calls.run, overload))
    for name in _WITH_A_CPU_KERNEL:
        overload = getattr(aten, name).default
        register(overload, functools.partial(calls.run, overload))
    for overload in _MODELLED:
        register(overload, functools.partial(_made_elsewhere, overload))
    register(aten._efficientzerotensor.default, _zeros)
    register(aten._to_copy.default, _to_copy)
    # `torch.tensor` reads and copies with `__torch_dispatch__` switched off.
    register(aten._local_scalar_dense.default, _item)
    register(aten._copy_from.default, lambda source, target, *_: _copy(target, source))


def _factories() -> list[Any]:
    found = []
    for packet in sorted(_FACTORIES):
        for name in getattr(aten, packet).overloads():
            overload = getattr(getattr(aten, packet), name)
            kinds = {item.name: str(item.type) for item in pytorch.schema_of(overload).arguments}
            if "device" in kinds and not any("Tensor" in kind for kind in kinds.values()):
                try:
                    found.append(operations.lookup(f"{packet}.{name}").overload)
                except errors.OperationFailed:
                    continue
    return found
