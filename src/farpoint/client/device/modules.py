"""Moves of whole modules to and from sites, which change nothing but the device.

PyTorch replaces a parameter that changes its tensor subclass, and copies each tensor by itself.
That would untie tied weights, shared buffers and views, and leave an optimizer stepping tensors
that the module no longer uses.
"""

import functools
import hashlib
import weakref
from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator
from dataclasses import dataclass
from typing import Any

import torch
from torch import Tensor, nn
from torch.utils.weak import WeakIdKeyDictionary

from farpoint import errors
from farpoint.client import patching, pytorch
from farpoint.client.device import autocast
from farpoint.client.devices import DEVICE_TYPE
from farpoint.client.pointer import OWN_ATTRIBUTES, Pointer, attributes_of, point_at
from farpoint.client.transport import untracking
from farpoint.wire import tensors
from farpoint.wire.layout import ITEM_BYTES, Layout

_copies: Any = WeakIdKeyDictionary()
"""For each buffer, its living copies, by their stream, layout and first values."""
_departed: Any = WeakIdKeyDictionary()
"""The storages that a parameter has left."""


def keep_parameters_when_moving() -> None:
    pytorch.wrap_module_conversions(_convert)
    patching.redefine(nn.Parameter.__new__, _new_parameter)


def _convert(apply: Callable[..., Any], module: nn.Module, change: Any, recurse: bool) -> Any:
    """A module hands its own `change` to its children, so one `_Move` serves them all."""
    move = change if isinstance(change, _Move) else _Move(module, change, recurse)
    try:
        return apply(module, move, recurse)
    finally:
        if move is not change:
            move.redirect_attributes()
        # TorchScript holds the contents of a parameter, which have gone to another object.
        if isinstance(module, torch.jit.ScriptModule) and move.replaced:
            parameters = pytorch.tensor_tables(module)[0]
            for name, parameter in list(parameters.items()):
                parameters[name] = move.replaced.get(id(parameter), (None, parameter))[1]


def _new_parameter(original: Any, cls: type, data: Any = None, requires_grad: bool = True) -> Any:
    if isinstance(data, Pointer):
        _check_class(cls)
    return original(cls, data, requires_grad)


def _check_class(kind: type) -> None:
    if kind not in (nn.Parameter, Pointer, Tensor):
        raise errors.OperationFailed(
            f"a parameter at a site cannot be a {kind.__name__}: use `nn.Parameter`, and mark it "
            "with an attribute"
        )


@dataclass
class _Stretch:
    """The bytes of a storage that several tensors overlap in."""

    members: list[Tensor]
    start: int
    end: int


class _Move:
    """What `Module._apply` calls for each parameter, gradient and buffer."""

    def __init__(self, module: nn.Module, change: Callable[[Tensor], Tensor], recurse: bool):
        self._module, self._change, self._recurse = module, change, recurse
        self._parameters: dict[int, Tensor] | None = None
        """Listed when the first tensor leaves its device, as are the shared ones."""
        self._shared: dict[int, _Stretch] = {}
        self._is_twin = False
        """Its parameters' memory was another module's too, as after `assign=True` of one state.

        The move parts their parameters, so it must part their buffers."""
        self._arrived: dict[int, Tensor] = {}
        self._done: dict[int, Tensor] = {}
        self._buffers: dict[int, tuple[Tensor, Tensor]] = {}
        """By id: each that has crossed, and what it became."""
        self.replaced: dict[int, tuple[Tensor, Tensor]] = {}
        """By id: an object with a parameter's former contents, and the parameter."""

    def __call__(self, tensor: Tensor) -> Tensor:
        if id(tensor) in self._done:
            return tensor
        if id(tensor) in self.replaced:
            return self.replaced[id(tensor)][1]
        if nn.parameter.is_lazy(tensor):
            return self._move_lazy(tensor)
        moved = self._change(tensor)
        if not _crosses(tensor.device, moved.device):
            return moved
        parameters = self._survey(moved.device)
        # To the CPU a move is no copy, so one in inference mode leaves a module fit to train.
        is_learning = torch.is_grad_enabled()
        with pytorch.inference_mode(tensor.is_inference()), torch.set_grad_enabled(is_learning):
            if id(tensor) in self._shared and not moved.is_meta:
                moved = self._change(self._arrival(tensor, moved.device))
            elif moved.is_inference() != tensor.is_inference():
                moved = moved.clone()
            if id(tensor) in parameters:
                return self._replace(tensor, moved)
        # On the CPU it would still be the same tensor, unless it is converted or emptied.
        is_alike = (moved.dtype, moved.stride()) == (tensor.dtype, tensor.stride())
        if is_alike and self._change(moved) is moved:
            if id(tensor) not in self._shared and not self._is_twin:
                moved = _first_copy(tensor, moved)
            self._buffers[id(tensor)] = tensor, moved
        vars(moved).update(attributes_of(tensor))
        return moved

    def redirect_attributes(self) -> None:
        """A plain attribute that was one of the buffers still is."""
        for part in self._parts() if self._buffers else ():
            for name, value in vars(part).copy().items():
                if id(value) in self._buffers:
                    vars(part)[name] = self._buffers[id(value)][1]

    def _parts(self) -> Iterable[nn.Module]:
        return self._module.modules() if self._recurse else [self._module]

    def _replace(self, parameter: Tensor, moved: Tensor) -> Tensor:
        gradient = None if parameter.grad is None else self._change(parameter.grad)
        new = nn.Parameter(moved, parameter.requires_grad)
        autocast.forget(parameter)
        _become(parameter, new)
        self._done[id(parameter)], self.replaced[id(new)] = parameter, (new, parameter)
        if gradient is not None:
            self._done[id(gradient)] = gradient
            parameter.grad = gradient.requires_grad_(new.grad.requires_grad)  # type: ignore[union-attr]
        return parameter

    def _move_lazy(self, lazy: Any) -> Tensor:
        """It stays here, and is made at its site once it has a shape."""
        made_by = vars(lazy).get("materialize")
        home = made_by.args[1] if made_by else lazy.device
        moved = self._change(torch.empty(0, dtype=lazy.dtype, device=home))
        vars(lazy).pop("materialize", None)
        if moved.device.type != DEVICE_TYPE:
            return self._change(lazy)
        self._survey(moved.device)
        vars(lazy)["materialize"] = functools.partial(_materialize, lazy, moved.device)
        lazy.data = torch.empty(0, dtype=moved.dtype, device="cpu")
        return lazy  # type: ignore[no-any-return]

    def _survey(self, target: torch.device) -> dict[int, Tensor]:
        """Refuses what cannot be kept, before anything has moved."""
        if self._parameters is None:
            tables = list(map(pytorch.tensor_tables, self._parts()))
            parameters = {id(it): it for own, _ in tables for it in own.values() if it is not None}
            buffers = [it for _, own in tables for it in own.values() if it is not None]
            for parameter in parameters.values():
                _check_movable(parameter)
            for stretch in _stretches([*parameters.values(), *buffers]):
                self._shared.update(dict.fromkeys(map(id, stretch.members), stretch))
            leaving = (it for it in parameters.values() if it.device != target)
            storages = [_storage_of(it) for it in leaving if type(it) is Pointer or _is_local(it)]
            self._is_twin = any(each in _departed for each in storages)
            for each in storages:
                _departed[each] = None
            self._parameters = parameters
        return self._parameters

    def _arrival(self, tensor: Tensor, device: torch.device) -> Tensor:
        """The same view of one copy of the shared bytes. A change of type or format may part it."""
        if id(tensor) not in self._arrived:
            stretch = self._shared[id(tensor)]
            dtypes = {tensors.dtype_name(each.dtype) for each in stretch.members}
            start = stretch.start - stretch.start % max(map(ITEM_BYTES.__getitem__, dtypes))
            dtype = dtypes.pop() if len(dtypes) == 1 else "uint8"
            whole = Layout.contiguous(dtype, ((stretch.end - start) // ITEM_BYTES[dtype],))
            copy = _view(tensor, tensors.interned(whole), start).to(device)
            for each in stretch.members:
                self._arrived[id(each)] = _view(copy, tensors.layout_of(each), _start(each) - start)
        return self._arrived[id(tensor)]


def _first_copy(buffer: Tensor, moved: Tensor) -> Tensor:
    """Modules that share a buffer share its copy, though each moves alone to or from the CPU."""
    local = buffer if type(moved) is Pointer else moved
    if type(local) is not Tensor or not local.is_cpu or buffer.requires_grad:
        return moved
    # PyTorch does not count writes through NumPy or `data`, nor those of batch norm.
    values = local.reshape(-1).clone(memory_format=torch.contiguous_format).view(torch.uint8)
    contents = pytorch.count_writes(buffer), hashlib.sha256(values.numpy().data).digest()
    stream = moved._location[0].place.stream if type(moved) is Pointer else None
    layout = tensors.layout_of(moved)
    copies = _copies.setdefault(buffer, weakref.WeakValueDictionary())
    first: Tensor = copies.setdefault((stream, layout, contents), moved)
    is_unchanged = (first.device, tensors.layout_of(first)) == (moved.device, layout)
    return first if is_unchanged and not first.requires_grad else moved


def _storage_of(tensor: Tensor) -> object:
    return tensor._location[0] if isinstance(tensor, Pointer) else tensor.untyped_storage()


def _is_local(parameter: Tensor) -> bool:
    return (
        type(parameter) is nn.Parameter and parameter.is_cpu and parameter.layout is torch.strided
    )


def _crosses(source: torch.device, target: torch.device) -> bool:
    return source != target and DEVICE_TYPE in (source.type, target.type)


def _check_movable(parameter: Any) -> None:
    if kind := getattr(type(parameter), "cls_to_become", None):
        _check_class(kind)
        return
    _check_class(type(parameter))
    if pytorch.has_accumulator_hooks(parameter):
        raise errors.OperationFailed(
            "hooks on a parameter's autograd node cannot follow it to another device: register "
            "them after the move, or use `register_post_accumulate_grad_hook`"
        )


def _stretches(held: Iterable[Tensor]) -> Iterator[_Stretch]:
    by_storage: dict[object, list[Tensor]] = defaultdict(list)
    for tensor in held:
        is_dense = not nn.parameter.is_lazy(tensor) and tensor.layout is torch.strided
        # A buffer that needs a gradient keeps its graph, and so is moved by itself.
        is_copied = is_dense and (isinstance(tensor, nn.Parameter) or not tensor.requires_grad)
        if is_copied and tensor.numel() and not tensor.is_meta:
            by_storage[_storage_of(tensor)].append(tensor)
    for sharing in by_storage.values():
        found: list[_Stretch] = []
        for tensor in sorted(sharing, key=_start):
            if not found or found[-1].end <= _start(tensor):
                found.append(_Stretch([], _start(tensor), 0))
            found[-1].members.append(tensor)
            end = _start(tensor) + tensors.layout_of(tensor).span_bytes
            found[-1].end = max(found[-1].end, end)
        yield from (stretch for stretch in found if len(stretch.members) > 1)


def _start(tensor: Tensor) -> int:
    return int(tensor.storage_offset()) * tensor.element_size()


def _view(tensor: Tensor, layout: Layout, offset: int) -> Tensor:
    if isinstance(tensor, Pointer):
        return point_at(tensor._location[0], layout, offset)
    return tensors.view(tensor.detach(), layout, offset).detach()


def _materialize(
    lazy: Any, home: torch.device, shape: Any, device: Any = None, dtype: Any = None
) -> None:
    made = torch.empty(shape, device=device or home, dtype=dtype or lazy.data.dtype)
    del vars(lazy)["materialize"]
    lazy.__class__ = lazy.cls_to_become
    _become(lazy, nn.Parameter(made, lazy.requires_grad) if type(lazy) is nn.Parameter else made)


def _become(old: Tensor, new: Tensor) -> None:
    """Make `old` the tensor that `new` is, with its own attributes and hooks still."""
    pytorch.swap_contents(old, new)
    old.__class__, new.__class__ = type(new), type(old)
    untracking.track(old, new)
    mine, theirs = vars(old), vars(new)
    for name in OWN_ATTRIBUTES:
        given, taken = mine.pop(name, None), theirs.pop(name, None)
        for attributes, value in ((mine, taken), (theirs, given)):
            if value is not None:
                attributes[name] = value
