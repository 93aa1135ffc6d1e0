"""A pointer: a `torch.Tensor` whose storage is at a site."""

import copy
import sys
from collections.abc import Callable
from typing import Any, ClassVar, NoReturn, SupportsIndex

import torch

from farpoint import errors
from farpoint.client import pickling, pytorch
from farpoint.client.transport import futures, untracking
from farpoint.client.transport.storage import Storage
from farpoint.wire.layout import ITEM_BYTES, Layout
from farpoint.wire.tensors import packed

Location = tuple[Storage, Layout, int]
"""The storage, the layout and the offset in bytes."""
Handler = Callable[[Any, Any, Any, tuple[Any, ...], dict[str, Any] | None], Any]
"""Runs one overload. It has the parameters of `__torch_dispatch__`, and uses the last two."""

handlers: dict[int, Handler] = {}
"""By the id of an overload, whose hash is slow."""
_handled: list[Any] = []
"""Keeps those ids from being reused."""
OWN_ATTRIBUTES = ("_location", "_is_param")
"""The second makes `isinstance` take a pointer for a parameter."""
_GRAD_DTYPE: Any = getattr(torch.Tensor, "grad_dtype", None)
"""Older releases of PyTorch lack it."""


class _Edit:
    __slots__ = ()


class Pointer(torch.Tensor):
    # In the instance's dictionary, not a slot, since `Module.to` swaps that with a parameter's.
    _location: Location

    handler_for: ClassVar[Callable[[Any], Handler]]
    """Set when the device is registered."""

    edits: ClassVar[_Edit] = _Edit()
    """Replaced at each change to a pointer that a plan's guards would not see otherwise."""

    __torch_function__ = pytorch.NO_TORCH_FUNCTION

    # Static, since PyTorch fetches it twice for each call, and would bind a class method each time.
    @staticmethod
    def __torch_dispatch__(  # type: ignore[override]
        func: Any, types: Any, args: tuple[Any, ...] = (), kwargs: dict[str, Any] | None = None
    ) -> Any:
        handler = handlers.get(id(func))
        if handler is None:
            # PyTorch aborts the process if a subclass gives it a tensor at that stage.
            if sys.is_finalizing():
                raise errors.ObjectLost("the session is closed, since Python is exiting")
            _handled.append(func)
            handler = handlers[id(func)] = Pointer.handler_for(func)
        return handler(Pointer, func, types, args, kwargs)

    @property
    def data(self) -> torch.Tensor:
        data: torch.Tensor = pytorch.TENSOR_DATA.__get__(self)
        return data

    @data.setter
    def data(self, value: torch.Tensor) -> None:
        if not isinstance(value, Pointer):
            raise errors.OperationFailed(
                "a pointer's `data` must be at a site too: move the new value first, or use `copy_`"
            )
        # PyTorch copies the shape and the device, and knows nothing of the location.
        pytorch.TENSOR_DATA.__set__(self, value)
        if self._location[1:] != value._location[1:]:
            if pytorch.is_view(self):
                pytorch.stop_replaying_view(self)
            elif _misleads_views(self._location, value._location) and pytorch.may_have_views(self):
                _stop_replaying_views_of(self)
        self._location = value._location
        untracking.track(self)

    def _set_grad(self, value: torch.Tensor | None = None) -> None:
        # PyTorch frees a gradient, and lets other threads run, before it clears the field. A plan's
        # guards read that field on their own thread, so the gradient is kept until it is clear.
        old = pytorch.TENSOR_GRAD.__get__(self) if value is None and self.is_leaf else None
        pytorch.TENSOR_GRAD.__set__(self, value)
        del old

    grad = _grad = property(pytorch.TENSOR_GRAD.__get__, _set_grad, _set_grad)

    # A hook may lead back to its pointer, so the cycle collector must see the pointer.
    def register_hook(self, hook: Any) -> Any:
        untracking.track(self)
        return super().register_hook(hook)  # type: ignore[no-untyped-call]

    def register_post_accumulate_grad_hook(self, hook: Any) -> Any:
        untracking.track(self)
        return super().register_post_accumulate_grad_hook(hook)  # type: ignore[no-untyped-call]

    if _GRAD_DTYPE:

        def _set_grad_dtype(self, dtype: torch.dtype | None) -> None:
            Pointer.edits = _Edit()
            _GRAD_DTYPE.__set__(self, dtype)

        grad_dtype = property(_GRAD_DTYPE.__get__, _set_grad_dtype)

    def tolist(self) -> Any:
        return futures.value_now(*self._location).tolist()

    # Left to themselves, these two make their result on the first site's device.
    def new_tensor(self, data: Any, *args: Any, **options: Any) -> torch.Tensor:
        options["device"] = options.get("device") or self.device
        return super().new_tensor(data, *args, **options)

    def new(self, *args: Any, **options: Any) -> torch.Tensor:  # type: ignore[override]
        if args and isinstance(args[0], torch.Tensor):
            return super().new(*args)
        made = torch.empty(0, dtype=self.dtype, device="cpu").new(*args)
        return made.to(options.get("device") or self.device)

    def numpy(self, *, force: bool = False) -> Any:
        if not force:
            raise TypeError("the tensor is at a site: fetch it first, with `.cpu()`")
        return futures.value_now(*self._location).numpy()

    def _refuse_memory(self, *args: Any, **kwargs: Any) -> NoReturn:
        raise errors.OperationFailed(
            "a tensor at a site has no memory in this process: fetch it first, with `.cpu()`"
        )

    # PyTorch would give a null address, or a storage that crashes the process when it is read.
    data_ptr = const_data_ptr = untyped_storage = _refuse_memory
    share_memory_ = __dlpack__ = __dlpack_device__ = _refuse_memory

    def as_subclass(self, cls: Any) -> Any:
        if cls not in (torch.Tensor, Pointer):
            raise errors.OperationFailed(
                f"a tensor at a site cannot be a {cls.__name__}: move a plain tensor, such as "
                "`tensor.as_subclass(torch.Tensor)`"
            )
        return torch.ops.aten.alias.default(self)

    def is_shared(self) -> bool:
        return False

    def __repr__(self, *, tensor_contents: Any = None) -> str:  # type: ignore[override]
        details = f"shape={tuple(self.shape)}, dtype={self.dtype}"
        if self.requires_grad:
            details += ", requires_grad=True"
        return f"Pointer({self._location[0].place.stream.site}, {details})"

    def __format__(self, format_spec: str) -> str:
        return format(self.item(), format_spec) if format_spec else repr(self)

    def __copy__(self) -> torch.Tensor:
        result = self.detach().requires_grad_(self.requires_grad)
        vars(result).update(attributes_of(self))
        return _as_parameter(result) if isinstance(self, torch.nn.Parameter) else result

    def __deepcopy__(self, memo: dict[Any, Any]) -> torch.Tensor:
        if isinstance(self, torch.nn.Parameter):
            # As on the CPU: memory of its own, and neither the gradient nor the attributes.
            memo[id(self)] = _as_parameter(self.data.clone().requires_grad_(self.requires_grad))
            return memo[id(self)]  # type: ignore[no-any-return]
        if not self.is_leaf:
            raise RuntimeError("only tensors created by the user (graph leaves) support deepcopy")
        storage, layout, offset = self._location
        key = ("farpoint", id(storage))
        if key not in memo:
            # The whole storage, as on the CPU, so that views of one tensor stay views of one.
            memo[key] = storage, _copy_of_storage(storage, layout), layout.dtype
        elif memo[key][2] == "bool" != layout.dtype:
            # That copy made each byte 0 or 1.
            whole = Layout.contiguous("uint8", (storage.size_bytes,))
            point_at(memo[key][1], packed(whole)).copy_(point_at(storage, packed(whole)))
            memo[key] = *memo[key][:2], layout.dtype
        result = point_at(memo[key][1], layout, offset).resolve_conj().resolve_neg()
        memo[id(self)] = result.requires_grad_(self.requires_grad)
        result.grad = copy.deepcopy(self.grad, memo)
        vars(result).update(copy.deepcopy(attributes_of(self), memo))
        return result

    def __reduce_ex__(self, protocol: SupportsIndex) -> Any:
        """A pickle holds the value, fetched through the gate, and loads as a CPU tensor."""
        value = pickling.local_view(*self._location).requires_grad_(self.requires_grad)
        if isinstance(self, torch.nn.Parameter):
            value = torch.nn.Parameter(value, self.requires_grad)
        vars(value).update(attributes_of(self))
        return value.__reduce_ex__(protocol)


def attributes_of(tensor: torch.Tensor) -> dict[str, Any]:
    """Those that the program gave it."""
    return {name: value for name, value in vars(tensor).items() if name not in OWN_ATTRIBUTES}


def _as_parameter(pointer: torch.Tensor) -> torch.Tensor:
    vars(pointer)["_is_param"] = True
    return pointer


def _copy_of_storage(storage: Storage, layout: Layout) -> Storage:
    size_bytes = max(storage.size_bytes, 0)
    if not layout.is_dense or layout.span_bytes != size_bytes:
        dtype = "uint8" if size_bytes % layout.item_bytes else layout.dtype
        layout = Layout.contiguous(dtype, (size_bytes // ITEM_BYTES[dtype],))
    return location_of(point_at(storage, packed(layout)).clone())[0]


def point_at(storage: Storage, layout: Layout, offset: int = 0) -> Pointer:
    pointer = pytorch.wrapper(Pointer, layout, offset, storage.place.device)
    pointer._location = (storage, layout, offset)
    return pointer


def point_at_zeros(storage: Storage, layout: Layout, offset: int) -> Pointer:
    """For the zeros with which autograd stands in for a missing derivative."""
    pointer = pytorch.zero_wrapper(Pointer, layout, offset, storage.place.device)
    pointer._location = (storage, layout, offset)
    return pointer


def relocate(pointer: Pointer, storage: Storage, layout: Layout, offset: int) -> None:
    """Make an existing pointer a different view, as `t_` or `resize_` does."""
    is_reshaped = _misleads_views(pointer._location, (storage, layout, offset))
    if pytorch.is_view(pointer) and (storage, layout, offset) != pointer._location:
        # Autograd rebuilds a subclass's view by repeating the call that first made it.
        if pointer.requires_grad and torch.is_grad_enabled():
            raise errors.OperationFailed(
                "autograd cannot follow a view at a site whose shape changes in place: use the "
                "form that returns a new view, such as `t()` for `t_()`"
            )
        pytorch.stop_replaying_view(pointer)
    elif is_reshaped and not pytorch.is_held_only_by_its_caller(pointer):
        _stop_replaying_views_of(pointer)
    pytorch.restride(pointer, layout, offset)
    if storage is not pointer._location[0]:
        untracking.track(pointer)
    pointer._location = (storage, layout, offset)


def _misleads_views(old: Location, new: Location) -> bool:
    """Whether the calls that made a base's views would now pick other elements of it."""
    is_shifted = old[0] is new[0] and old[2] != new[2]
    return 0 not in old[1].shape and (is_shifted or old[1] != new[1])


def _stop_replaying_views_of(base: Pointer) -> None:
    """Autograd would repeat their calls on its new shape, and so pick other elements.

    PyTorch keeps no list of a tensor's views, so this looks through all of Python's objects.
    """
    if base.is_floating_point() or base.is_complex():
        for each in untracking.instances_of(Pointer):
            if each._base is base:
                pytorch.stop_replaying_view(each)


def location_of(tensor: torch.Tensor) -> Location:
    if not isinstance(tensor, Pointer):
        raise TypeError(f"expected a tensor at a site, got {type(tensor).__name__}")
    return tensor._location
