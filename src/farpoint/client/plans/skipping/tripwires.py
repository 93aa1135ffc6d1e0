"""Lets a guard be skipped while the memory that it depends on has not been written.

The guards decide, and a tripwire only says when to ask them. Where the words lie is private to
Python and PyTorch, so each layout is found and tried on a sample. One that fails is None, as all
are without the native module, and then its guards run at every call.
"""

import ctypes
import functools
import importlib
import operator
import sys
import weakref
from array import array
from collections.abc import Callable, Iterable, Iterator
from itertools import starmap
from typing import Any, NamedTuple

import torch

from farpoint.client.pointer import Pointer

_OBJECT = -1
_WORD_BYTES = 8
_REFERENCES, _CLASS, _DICTIONARY, _VERSION_TAG = 0, 8, -24, 24
_TENSOR_REFERENCES = 8
_MANAGED_DICTIONARY = 1 << 4

FUNCTION_PARTS = ("__code__", "__defaults__", "__kwdefaults__", "__dict__", "__qualname__")

Words = bytes
"""Pairs of an earlier word's index, or `_OBJECT`, and an offset from where that points."""

try:
    _read: Any = importlib.import_module("farpoint.client.plans.skipping._tripwires").read
except ImportError:
    _read = None
BUILT = _read is not None


class Layouts(NamedTuple):
    entries: Words | None = None
    """Of a dictionary."""
    shell: Words | None = None
    """The class and the `__dict__` of an object for which `has_usual_shell` holds."""
    attributes: Words | None = None
    """Of a pointer."""
    autograd: Words | None = None
    """What gives a pointer's `requires_grad`, if it is no view."""
    gradient: Words | None = None
    references: Words | None = None
    tensor_references: Words | None = None
    """Those from C++, and the weak ones."""
    function: Words | None = None
    """Its `FUNCTION_PARTS`."""


class Tripwires:
    """It keeps the list that it is given, and so adds no reference to the objects."""

    __slots__ = ("arguments",)

    def __init__(self, objects: list[Any], words: Words) -> None:
        seen = bytearray((len(words) // 2 + _WORD_BYTES) * len(objects))
        self.arguments = objects, words, seen
        self.tripped()

    def tripped(self) -> list[int]:
        """The indices of the objects written since the last call, some perhaps repeated."""
        indices: list[int] = _read(*self.arguments)
        return indices


_arguments_of = operator.attrgetter("arguments")


class Shortcut:
    """Remembers that a test passed, for as long as none of its tripwires trips."""

    __slots__ = ("_parts", "_wires", "has_passed")

    def __init__(self, *parts: tuple[list[Any], Words | None]) -> None:
        self._parts = [(objects, words) for objects, words in parts if words]
        self._wires: list[Tripwires] | None = None if len(self._parts) == len(parts) else []
        self.has_passed = False

    def holds(self, test: Callable[[], bool]) -> bool:
        # Cleared first, since Ctrl-C could lose the news that a wire has tripped.
        had_passed, self.has_passed = self.has_passed, False
        if self._wires is None:
            self._wires = [Tripwires(*part) for part in self._parts]
        if not self._has_tripped() and had_passed:
            self.has_passed = True
            return True
        holds = test()
        self.has_passed = holds and bool(self._wires) and not self._has_tripped()
        return holds

    def recheck(self, test: Callable[[], Iterator[bool]]) -> Iterator[bool]:
        """Verdicts that are reached only as they are read. After a false one, drop the shortcut."""
        if not (self.has_passed and self._wires):
            return test()
        return map(operator.not_, starmap(_read, map(_arguments_of, self._wires)))

    def _has_tripped(self) -> bool:
        has_tripped = False
        for wires in self._wires or ():
            if wires.tripped():
                has_tripped = True
        return has_tripped


def has_usual_shell(kind: type) -> bool:
    return bool(kind.__flags__ & _MANAGED_DICTIONARY)


@functools.cache
def layouts() -> Layouts:
    if _read is None or sys.maxsize < 2**32:
        return Layouts()
    with torch._C.DisableTorchFunction(), torch.inference_mode(False), torch.enable_grad():
        return Layouts(*[*_python_layouts(), *_tensor_layouts(), _function_layout()])


class _Sample:
    value = 0


def _python_layouts() -> tuple[Words | None, ...]:
    table: dict[str, Any] = {"value": 0}
    one, other = _Sample(), _Sample()
    pointer = torch.Tensor._make_subclass(Pointer, torch.zeros((), device="cpu"))

    def assign(target: Any) -> None:
        target._location = object()

    for each in (one, other, pointer):
        assign(each)
        vars(each)
    shell = _tried(
        other,
        [(_OBJECT, _CLASS), (_OBJECT, _DICTIONARY)],
        lambda: setattr(other, "__dict__", {}),
        lambda: setattr(other, "__class__", type("Child", (_Sample,), {})),
    )
    # From 3.13, setting an attribute leaves the tag of the instance's dictionary as it was.
    if sys.version_info >= (3, 13):
        return None, shell, None
    tag = [(_OBJECT, _VERSION_TAG)]
    # Often enough for the interpreter to specialise the assignment.
    entries = _tried(vars(one), tag, *[lambda: assign(one)] * 100)
    entries = entries and _tried(table, tag, lambda: table.update(value=1), table.clear)
    is_managed = has_usual_shell(Pointer) and _word(id(pointer) + _DICTIONARY) == id(vars(pointer))
    words = [(_OBJECT, _DICTIONARY), (0, _VERSION_TAG)]
    attributes = _tried(pointer, words, *[lambda: assign(pointer)] * 100) if is_managed else None
    return entries, shell, attributes


def _function_layout() -> Words | None:
    def sample(one: object = (), *, other: object = ()) -> None:
        pass

    offsets = range(0, type(sample).__basicsize__, _WORD_BYTES)
    parts = {id(getattr(sample, name)) for name in FUNCTION_PARTS}
    others: Any = (lambda: None).__code__, (0,), {}, {}, "other"
    changes = [
        functools.partial(setattr, sample, *it) for it in zip(FUNCTION_PARTS, others, strict=True)
    ]
    return _tried(
        sample, [(_OBJECT, at) for at in offsets if _word(id(sample) + at) in parts], *changes
    )


def _tensor_layouts() -> tuple[Words | None, ...]:
    tensor, gradient, holder = (torch.zeros((), device="cpu") for _ in range(3))
    held: list[object] = []
    references = _tried(held, [(_OBJECT, _REFERENCES)], lambda: held.append(held), held.clear)
    try:
        body = _offset(id(tensor), 6, lambda _, word: word == tensor._cdata)
        before = [_word(tensor._cdata + _WORD_BYTES * index) for index in range(8)]
        tensor.grad = gradient
        meta = _offset(tensor._cdata, 8, lambda index, word: word and not before[index])
        address = _word(tensor._cdata + meta)
        grad = _offset(address, 16, lambda _, word: word == gradient._cdata)
        flag = _offset(address, 48, lambda index, _: _is_flag(tensor, address, index))
    except StopIteration:
        return None, None, references, None
    path = [(_OBJECT, body), (0, meta)]
    uses = [(_OBJECT, body), (0, _TENSOR_REFERENCES), (_OBJECT, Pointer.__weakrefoffset__)]
    return (
        _tried(
            tensor,
            [*path, (1, flag), (1, grad + _WORD_BYTES)],  # `grad_fn` follows `grad`
            tensor.requires_grad_,
            lambda: tensor.requires_grad_(False),
            lambda: tensor.add_(torch.zeros((), device="cpu", requires_grad=True)),
            tensor.detach_,
        ),
        _tried(tensor, [*path, (1, grad)], lambda: setattr(tensor, "grad", None)),
        references,
        _tried(
            gradient,
            uses,
            lambda: setattr(holder, "grad", gradient),
            lambda: held.append(weakref.ref(gradient)),
        ),
    )


def _word(address: int) -> int:
    return ctypes.c_uint64.from_address(address).value


def _offset(address: int, count_max: int, is_it: Callable[[int, int], object]) -> int:
    """Of the first word that passes a test. No word after it is read."""
    offsets = range(0, count_max * _WORD_BYTES, _WORD_BYTES)
    return next(at for index, at in enumerate(offsets) if is_it(index, _word(address + at)))


def _is_flag(tensor: torch.Tensor, address: int, index: int) -> bool:
    words = set()
    for requires_grad in (True, False):
        tensor.requires_grad_(requires_grad)
        words.add(_word(address + _WORD_BYTES * index))
    return len(words) > 1


def _tried(
    sample: Any, pairs: Iterable[tuple[int, int]], *changes: Callable[[], object]
) -> Words | None:
    """The words, if each change trips them."""
    words = array("q", [number for pair in pairs for number in pair]).tobytes()
    wires = Tripwires([sample], words)
    for change in changes:
        change()
        if not wires.tripped():
            return None
    return words
