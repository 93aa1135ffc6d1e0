"""Keeps a buffer that its module has left behind from differing in silence.

On the CPU a move gives the same tensor, so a reference from outside the module stays true. A buffer
cannot become a pointer, as a parameter does: one tensor of class weights may be given to a loss at
every site, and still be used here. So it stays, and is watched. What is written to it goes to its
copies too, and using it raises once a copy has other values.
"""

import contextlib
import hashlib
import weakref
from collections.abc import Iterable, Iterator
from typing import Any

import torch
from torch import Tensor
from torch.utils.weak import WeakIdKeyDictionary

from farpoint import errors
from farpoint.client import pytorch
from farpoint.client.pointer import Pointer, on_reading_data
from farpoint.client.transport import issue

_STATISTICS = "running_"
"""Normalisation writes to buffers with such names, and PyTorch does not count that."""
_READING_NO_VALUE = frozenset(
    """
    __get__ __len__ size dim numel stride storage_offset element_size is_contiguous is_inference
    is_floating_point is_complex untyped_storage
    """.split()  # noqa: SIM905
)


class _Copy:
    """What a move made of a buffer. This outlives it, and keeps nothing at its site."""

    def __init__(self, tensor: Tensor, is_statistic: bool) -> None:
        self.tensor = weakref.ref(tensor)
        self.origins: weakref.WeakSet[_Origin] = weakref.WeakSet()
        self.is_shared = False
        """Several moves gave it."""
        self.is_uncounted = is_statistic or tensor.is_inference()
        """It may have been written to, whatever its count says."""
        self._counter = tensor.detach()
        self.agree()
        if isinstance(tensor, Pointer):
            vars(self._counter).clear()
            on_reading_data[tensor._location[0]] = self._stop_counting

    @property
    def may_differ(self) -> bool:
        return self.is_uncounted or pytorch.count_writes(self._counter) != self._writes

    def agree(self) -> None:
        self._writes = pytorch.count_writes(self._counter)

    def _stop_counting(self) -> None:
        self.is_uncounted = True


class _Origin:
    """A buffer on the CPU that a module has left."""

    def __init__(self, buffer: Tensor, name: str) -> None:
        self.buffer = weakref.ref(buffer)
        self.name, self.writes = name, pytorch.count_writes(buffer)
        self.copies: list[_Copy] = []

    def add(self, copy: _Copy) -> None:
        gone = [each for each in self.copies if each.tensor() is None and each.may_differ]
        living = [each for each in self.copies if each.tensor() is not None and each is not copy]
        self.copies = [*gone[:1], *living, copy]
        copy.origins.add(self)

    def check(self, buffer: Tensor) -> None:
        self.pass_on(buffer)
        for copy in self.copies:
            if copy.may_differ and not _has_values(copy.tensor(), buffer):
                raise errors.OperationFailed(
                    f"this tensor was the buffer {self.name!r} of a module that has moved, and "
                    "may have changed there since: read it from the module, or give the module "
                    "a `clone()`"
                )

    def pass_on(self, buffer: Tensor, is_changed: bool = False) -> None:
        if not is_changed and pytorch.count_writes(buffer) == self.writes:
            return
        for copy in self.copies:
            # One that has changed by itself keeps its values, and `check` says so.
            tensor = copy.tensor() if is_changed or not copy.may_differ else None
            if tensor is not None and tensor.shape == buffer.shape and not _is_lost(tensor):
                with pytorch.inference_mode(tensor.is_inference()), torch.no_grad():
                    tensor.copy_(buffer)
                copy.agree()
        self.writes = pytorch.count_writes(buffer)


_origins: Any = WeakIdKeyDictionary()
_copies: Any = WeakIdKeyDictionary()
_firsts: Any = WeakIdKeyDictionary()
"""For each buffer, its living copies, by their place, layout and first values."""


class LeftBehind(Tensor):
    """A plain tensor on the CPU in all but this check."""

    @classmethod
    def __torch_function__(cls, func: Any, types: Any, args: Any = (), kwargs: Any = None) -> Any:
        with unwatched(pytorch.leaves_of((args, kwargs))) as buffers:
            if getattr(func, "__name__", "") in _READING_NO_VALUE:
                result = func(*args, **kwargs or {})
                if isinstance(result, Tensor):
                    check(buffers)
                return result
            check(buffers)
            before = [_contents(each) for each in buffers]
            result = func(*args, **kwargs or {})
            for buffer, contents in zip(buffers, before, strict=True):
                if origin := _origins.get(buffer):
                    origin.pass_on(buffer, _contents(buffer) != contents)
            return result


@contextlib.contextmanager
def unwatched(values: Iterable[Any]) -> Iterator[list[Tensor]]:
    """Inside, those that were left behind are plain, so that their copies and pickles are too."""
    buffers = [each for each in values if type(each) is LeftBehind]
    try:
        for each in buffers:
            each.__class__ = Tensor  # type: ignore[assignment]
        yield list(buffers)
    finally:
        for each in buffers:
            each.__class__ = LeftBehind if each in _origins else Tensor  # type: ignore[assignment]


def check(buffers: Iterable[Tensor]) -> None:
    """Call it inside `unwatched`."""
    for buffer in buffers:
        if origin := _origins.get(buffer):
            origin.check(buffer)


def compare_loaded(loaded: Iterable[Tensor | None]) -> None:
    """Loading a state writes to constants too. Once the session is over, nobody could tell."""
    for tensor in loaded if issue.current_capture() is None else ():
        copy = None if tensor is None else _copies.get(tensor)
        if copy and copy.may_differ and not copy.is_uncounted:
            left = [it for origin in copy.origins if (it := origin.buffer()) is not None]
            with unwatched(left):
                if left and all(_has_values(tensor, each) for each in left):
                    copy.agree()


def is_state(buffer: Tensor, name: str) -> bool:
    """Whether it is at a site and changes there, so that it cannot serve at two places."""
    if type(buffer) is not Pointer or buffer.requires_grad:
        return False
    copy = _copies.get(buffer)
    return name.startswith(_STATISTICS) or bool(copy and copy.may_differ and not copy.is_shared)


def note_following(buffer: Tensor) -> None:
    """It has become its own copy at another place."""
    if old := _copies.pop(buffer, None):
        new = _copies[buffer] = _Copy(buffer, old.may_differ)
        for origin in old.origins:
            origin.copies.remove(old)
            origin.add(new)


def note_copy(buffer: Tensor, moved: Tensor, name: str) -> None:
    if type(buffer) not in (Tensor, Pointer) or buffer.requires_grad or moved.is_meta:
        return
    if copy := _copies.get(moved):
        copy.is_shared = True
    else:
        copy = _copies[moved] = _Copy(moved, name.startswith(_STATISTICS))
    if earlier := _copies.get(buffer):
        copy.is_uncounted |= earlier.may_differ
        for origin in earlier.origins:
            origin.add(copy)
    if buffer.is_cpu:
        origin = _origins.setdefault(buffer, _Origin(buffer, name))
        origin.pass_on(buffer)
        origin.add(copy)
        buffer.__class__ = LeftBehind


def forget(buffer: Tensor) -> None:
    """It is part of a state from which several models start, and which none of them changes."""
    _origins.pop(buffer, None)


def first_copy(buffer: Tensor, moved: Tensor) -> Tensor:
    """Modules that share a buffer share one at each place, though each moves alone."""
    is_plain = type(buffer) is Pointer or (type(buffer) is Tensor and buffer.is_cpu)
    if not is_plain or buffer.requires_grad or moved.is_meta:
        return moved
    place = moved._location[0].place.stream if isinstance(moved, Pointer) else moved.device
    copies = _firsts.setdefault(buffer, weakref.WeakValueDictionary())
    # A fetch has brought the values here. Between two sites only the count of writes is known.
    local = next((each for each in (buffer, moved) if each.is_cpu), None)
    key = place, _outline(moved), pytorch.count_writes(buffer), local is None or _digest(local)
    first: Tensor = copies.setdefault(key, moved)
    return first if _outline(first) == _outline(moved) and not first.requires_grad else moved


def _outline(tensor: Tensor) -> tuple[object, ...]:
    return tensor.device, tensor.dtype, tensor.shape, tensor.stride()


def _contents(buffer: Tensor) -> object:
    origin = _origins.get(buffer)
    is_uncounted = origin and any(copy.is_uncounted for copy in origin.copies)
    return pytorch.count_writes(buffer), is_uncounted and _digest(buffer)


def _digest(tensor: Tensor) -> bytes:
    """PyTorch does not count writes through NumPy or `data`, nor those of batch norm."""
    values = tensor.detach().reshape(-1).clone(memory_format=torch.contiguous_format)
    return hashlib.sha256(values.view(torch.uint8).numpy().data).digest()


def _has_values(copy: Tensor | None, buffer: Tensor) -> bool:
    """False too if nobody can tell. Only a yes or no leaves the site."""
    if copy is None or (copy.shape, copy.dtype) != (buffer.shape, buffer.dtype):
        return False
    try:
        with unwatched([copy]):
            sent = buffer.to(copy.device)
            return bool(((copy != sent) & ((copy == copy) | (sent == sent))).sum() == 0)
    except errors.FarpointError:
        return False


def _is_lost(tensor: Tensor) -> bool:
    if not isinstance(tensor, Pointer):
        return False
    place = tensor._location[0].place
    return bool(place.courier.is_stopped or place.stream.failure)
