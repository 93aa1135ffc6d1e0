"""Sees each PyTorch call of a recording, and follows the numbers and CPU tensors through it.

Such a value may reach a site through the functions listed here, which pass it on unchanged. Work
on the CPU goes on the tape. After any other use, its value is a condition of the replay.
"""

import operator
from collections.abc import Callable, Hashable
from typing import Any

import torch
from torch.overrides import TorchFunctionMode

from farpoint.client.plans import pytorch
from farpoint.client.plans.arguments import assemble, items_of
from farpoint.client.plans.exact import PLAIN, is_local_tensor, is_plain
from farpoint.client.plans.numbers import is_tracked, pinned, untracked
from farpoint.client.plans.tape import TapeWriter, Unsupported, Value, form_of
from farpoint.client.plans.trace import MovingStorage, Trace
from farpoint.client.pointer import Pointer
from farpoint.wire import tensors

_ARITHMETIC = frozenset(
    form + name for name in ("add", "sub", "mul", "div", "truediv") for form in ("", "r", "i")
)
_PASSING_NUMBERS = _ARITHMETIC | {
    *("addcmul", "addcdiv", "addmm", "lerp", "pow", "multiply", "subtract", "divide"),
    *("clamp", "clamp_min", "clamp_max", "clip", "leaky_relu", "where", "masked_fill"),
    *("fill", "full", "full_like", "new_full", "lt", "le", "gt", "ge", "eq", "ne"),
}
_DERIVING_IN_BACKWARD = frozenset({"pow", "lerp", "addcdiv"})
"""Their gradients use n - 1, 1 - n or -n, which could equal another number by chance."""
_PASSING_TENSORS = _ARITHMETIC | {"to", "copy", "getitem", "setitem", "as_tensor", "tensor"}
_FORM = frozenset({"shape", "size", "dim", "ndim", "numel", "len", "dtype", "device", "is_cuda"})
_POSITIONAL = frozenset({"as_strided", "as_strided_copy", "as_strided_scatter", "storage_offset"})
_INERT = PLAIN | {Pointer}
_BACKWARD = frozenset({torch.Tensor.backward, torch.autograd.backward, torch.autograd.grad})
_TRANSFORMED = "it gives `torch.func` a CPU tensor or a changing number. Move that to a site first"


class Observer(TorchFunctionMode):
    def __init__(
        self, trace: Trace, writer: TapeWriter, is_off_limits: Callable[[object], bool]
    ) -> None:
        self._trace = trace
        self._numerics = pytorch.numerics()
        self._writer = writer
        self._is_off_limits = is_off_limits
        self._numbers: dict[int, int] = {}
        self._by_memory: dict[int, list[int]] = {}
        for number, value in enumerate(list(writer.values)):
            if is_local_tensor(value):
                self._learn(number)

    def __exit__(self, *exception: object) -> None:
        pytorch.leave_modes(Observer)

    def number_of(self, tensor: torch.Tensor) -> int | None:
        """A CPU tensor's place on the tape."""
        return self._numbers.get(id(tensor))

    def __torch_function__(
        self, func: Any, types: Any, args: tuple[Any, ...] = (), kwargs: Any = None
    ) -> Any:
        kwargs = kwargs or {}
        leaves = [*args, *kwargs.values()]
        if not _INERT.issuperset(map(type, leaves)):
            leaves = _leaves(leaves)
            if pytorch.is_transforming() and any(map(_is_on_the_client, leaves)):
                self._trace.refuse(_TRANSFORMED)
                return func(*_mapped(args, untracked), **_mapped(kwargs, untracked))
            if sum(map(self._is_followed, leaves)):
                return self._follow(func, args, kwargs, leaves)
        if _name_of(func) in _POSITIONAL:
            self._pin_offsets(leaves)
        if func in _BACKWARD and pytorch.redispatch and (self._numbers or self._writer.sources):
            # Hooks and checkpointed code run inside, and may use such values too.
            with self:
                return pytorch.redispatch(func, types, args, kwargs)
        return func(*args, **kwargs)

    def _is_followed(self, leaf: Any) -> bool:
        if type(leaf) is Pointer:
            return False
        if self._is_off_limits(leaf):
            self._trace.refuse("it uses an optimizer's step count. Pass the step as a number")
        if id(leaf) in self._numbers:
            return True
        if is_local_tensor(leaf):
            # A view made where no mode sees it, as by `torch.Tensor(rows)`.
            for number in self._by_memory.get(leaf.untyped_storage().data_ptr(), ()):
                self._writer.check(number)
        return is_tracked(leaf)

    def _follow(self, func: Any, args: tuple[Any, ...], kwargs: Any, leaves: list[Any]) -> Any:
        trace, name = self._trace, _name_of(func)
        followed = [self._numbers[id(leaf)] for leaf in leaves if id(leaf) in self._numbers]
        for number in followed:
            self._writer.check(number, form_of)
        local = list(filter(is_local_tensor, leaves))
        versions = list(map(pytorch.version_of, local))
        trace.recent_uploads.clear()
        event_count = len(trace.events)
        result = func(*_mapped(args, untracked), **_mapped(kwargs, untracked))
        if list(map(pytorch.version_of, local)) != versions or name == "set":
            trace.refuse("it writes to a CPU tensor. Keep that tensor at a site")
        elif any(leaf.requires_grad for leaf in local) and torch.is_grad_enabled():
            trace.refuse("it uses a CPU tensor that requires grad. Move that to a site")
        involved = (*leaves, result)
        if len(trace.events) > event_count or any(type(each) is Pointer for each in involved):
            self._after_site_call(name, args, kwargs, followed, result)
        elif name not in _FORM or any(map(is_tracked, leaves)):
            self._after_local_call(func, args, kwargs, followed, result)
        return result

    def _after_site_call(
        self, name: str, args: tuple[Any, ...], kwargs: Any, followed: list[int], result: Any
    ) -> None:
        uploads = self._trace.recent_uploads
        for number in followed:
            if name not in _PASSING_TENSORS or number not in uploads or None in uploads:
                self._writer.check(number)
        if name in _POSITIONAL:
            self._pin_offsets(_leaves([args, kwargs]))
        if name == "getitem" and self._follow_window(args[0], args[1], result):
            return
        name = name.removeprefix("foreach_")
        passes = name in _PASSING_NUMBERS and not (
            name in _DERIVING_IN_BACKWARD and _has_graph([result, args[0] if args else None])
        )
        for value in (*args, *kwargs.values()):
            if passes and is_tracked(value) and value.writer is self._writer:
                plain = int if hasattr(value.value, "__index__") else float
                self._writer.sources[self._writer.compute(plain, Value(value.number))] = None
            else:
                _mapped(value, pinned)

    def _follow_window(self, pointer: Any, index: Any, view: Any) -> bool:
        """Make `pointer[start:stop]` or `pointer[row]` a view whose offset follows the tape."""
        first, *rest = index if type(index) is tuple and index else (index,)
        bounds = [first.start, first.stop] if type(first) is slice else [first]
        if (
            type(pointer) is not Pointer
            or view is pointer
            or view.requires_grad
            or view._location[0] is not pointer._location[0]
            or (type(first) is slice and first.step is not None)
            or not any(map(is_tracked, bounds))
            or not all(is_tracked(bound) or type(bound) in (int, type(None)) for bound in bounds)
        ):
            return False
        writer, (storage, layout, _) = self._writer, pointer._location
        _mapped(rest, pinned)
        on_tape = _mapped(bounds, self._on_tape)
        rows = writer.compute(_rows, layout.shape[0], *on_tape)
        writer.check(rows, len)
        earlier = self._trace.number_behind(storage)
        start = 0 if earlier is None else Value(earlier)
        number = writer.compute(_offset, start, Value(rows), layout.stride[0] * layout.item_bytes)
        view._location = (MovingStorage(storage, self._trace, number), *view._location[1:])
        return True

    def _after_local_call(
        self, func: Any, args: tuple[Any, ...], kwargs: Any, followed: list[int], result: Any
    ) -> None:
        writer = self._writer
        parts = items_of(result) if isinstance(result, tuple) else None
        try:
            if not (is_plain(result) or all(map(is_local_tensor, parts or [result]))):
                raise Unsupported
            # The tape runs under the caller's switches, not those of a `with` in the function.
            if pytorch.numerics() != self._numerics or any(
                writer.values[number].requires_grad for number in followed
            ):
                raise Unsupported
            number = writer.add(
                result, func, *_mapped(args, self._on_tape), **_mapped(kwargs, self._on_tape)
            )
        except Unsupported:
            _mapped((args, kwargs), pinned)
            for number in followed:
                writer.check(number)
            return
        if is_plain(result):
            writer.check(number)
        elif parts:
            writer.check(number, len)
            for position in range(len(parts)):
                self._learn(writer.compute(operator.getitem, Value(number), position))
        else:
            self._learn(number)

    def _on_tape(self, leaf: Any) -> Any:
        if is_tracked(leaf) and leaf.writer is self._writer:
            return Value(leaf.number)
        return Value(self._numbers[id(leaf)]) if id(leaf) in self._numbers else pinned(leaf)

    def _learn(self, number: int) -> None:
        """Follow a CPU tensor. An upload is known by its memory, which two of them may share."""
        writer, tensor = self._writer, self._writer.values[number]
        self._numbers.setdefault(id(tensor), number)
        self._by_memory.setdefault(tensor.untyped_storage().data_ptr(), []).append(number)
        address = tensor.data_ptr(), tensors.layout_of(tensor)
        earlier = self._trace.local_numbers.setdefault(address, number)
        if earlier != number:
            writer.check(writer.compute(_are_aliases, Value(earlier), Value(number)))

    def _pin_offsets(self, leaves: list[Any]) -> None:
        for leaf in leaves:
            number = self._trace.number_behind(leaf._location[0]) if type(leaf) is Pointer else None
            if number is not None:
                self._writer.check(number)


def _name_of(func: Any) -> str:
    name = getattr(func, "__name__", "")
    return str(getattr(func.__self__, "__name__", "") if name == "__get__" else name.strip("_"))


def _leaves(values: list[Any]) -> list[Any]:
    found = []
    for value in values:
        items = None if type(value) in _INERT else items_of(value)
        found += [value] if items is None else _leaves(items)
    return found


def _has_graph(values: list[Any]) -> bool:
    return any(type(leaf) is Pointer and leaf.grad_fn for leaf in _leaves(values))


def _mapped(value: Any, change: Any) -> Any:
    items = items_of(value)
    if items is None:
        return change(value)
    return assemble(type(value), value, [_mapped(item, change) for item in items])


def _rows(count: int, *bounds: int | None) -> range:
    if len(bounds) == 2:
        return range(count)[bounds[0] : bounds[1]]
    row = range(count)[bounds[0] or 0]
    return range(row, row + 1)


def _offset(start: int, rows: range, row_bytes: int) -> int:
    return start + rows.start * row_bytes


def _are_aliases(one: torch.Tensor, other: torch.Tensor) -> Hashable:
    return one.data_ptr() == other.data_ptr() and form_of(one) == form_of(other)


def _is_on_the_client(leaf: Any) -> bool:
    return is_local_tensor(leaf) or is_tracked(leaf)
