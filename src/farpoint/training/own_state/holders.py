"""One way to read and write every kind of object that code can change in place."""

import contextlib
import inspect
import io
import random
import types
from collections import deque
from collections.abc import Callable, Collection, Iterable, Iterator
from typing import Any, NamedTuple

import numpy as np
import torch
import xxhash
from torch import Tensor

import farpoint as fp
from farpoint.training.reachable import is_own
from farpoint.training.roster import LOSSES

ABSENT = object()
"""The value of a name that is not bound."""
WHOLE = ""
"""The only key of an object that is read and written in one piece."""
GENERATORS = (torch.Generator, np.random.Generator, np.random.RandomState, random.Random)
LOG_LENGTH_MIN = 256
"""A sequence that a run grows past this is a log: its elements are kept, but not looked into."""
_CHEAPER_LOCALLY = 16
"""A copy at a site counts against the session's quota."""


class Uncopied(NamedTuple):
    """Stands for contents that were too large to copy on suspicion."""

    stamp: Any


class Holder:
    def __init__(self, owner: Any) -> None:
        self.owner = owner

    def objects_among(self, values: dict[Any, Any]) -> Iterable[Any]:
        """Those to which these values, as read, refer."""
        return values.values()

    def stamp(self) -> Any:
        """Cheap, and different after any change, as long as the values last read are kept."""
        raise NotImplementedError

    def read(self) -> dict[Any, Any]:
        raise NotImplementedError

    def write(self, key: Any, value: Any) -> None:
        raise NotImplementedError


class Items(Holder):
    """A dictionary, or those names in a module's globals that the code uses."""

    def __init__(self, owner: dict[Any, Any], keys: Collection[str] | None = None) -> None:
        super().__init__(owner)
        self._keys = keys

    def stamp(self) -> Any:
        if self._keys is None:
            return list(map(id, self.owner)), list(map(id, self.owner.values()))
        return list(map(id, map(self.owner.get, self._keys)))

    def read(self) -> dict[Any, Any]:
        keys = list(self.owner) if self._keys is None else self._keys
        return {key: self.owner[key] for key in keys if key in self.owner}

    def write(self, key: Any, value: Any) -> None:
        if value is ABSENT:
            self.owner.pop(key, None)
        else:
            self.owner[key] = value


class Attributes(Holder):
    def __init__(self, owner: Any, counts: Callable[[str], bool], *, has_slots: bool) -> None:
        super().__init__(owner)
        self._counts = counts
        members = [each for base in type(owner).__mro__ for each in vars(base).items()]
        self._slots = [name for name, it in members if has_slots and inspect.ismemberdescriptor(it)]

    def stamp(self) -> Any:
        return list(map(id, self._all().values()))

    def read(self) -> dict[Any, Any]:
        # Copied at once, since a log's writer may have a thread that adds attributes.
        return {name: value for name, value in dict(self._all()).items() if self._counts(name)}

    def write(self, key: Any, value: Any) -> None:
        # Past any `__setattr__`, which has already had its say about this value.
        plain: Any = type if isinstance(self.owner, type) else object
        if value is not ABSENT:
            plain.__setattr__(self.owner, key, value)
        elif key in self._all():
            plain.__delattr__(self.owner, key)

    def _all(self) -> Any:
        attributes = vars(self.owner) if type(self.owner).__dictoffset__ else {}
        if not self._slots:
            return attributes
        bound = [name for name in self._slots if hasattr(self.owner, name)]
        return {**attributes, **{name: getattr(self.owner, name) for name in bound}}


class Cell(Holder):
    def stamp(self) -> Any:
        return id(self.read().get(WHOLE, ABSENT))

    def read(self) -> dict[Any, Any]:
        try:
            return {WHOLE: self.owner.cell_contents}
        except ValueError:
            return {}

    def write(self, key: Any, value: Any) -> None:
        self.owner.cell_contents = value
        if value is ABSENT:
            del self.owner.cell_contents


class Elements(Holder):
    """A list, a deque or a set."""

    def objects_among(self, values: dict[Any, Any]) -> Iterable[Any]:
        return values[WHOLE] if len(values[WHOLE]) <= LOG_LENGTH_MIN else ()

    def stamp(self) -> Any:
        return list(map(id, self.owner))

    def read(self) -> dict[Any, Any]:
        return {WHOLE: tuple(self.owner)}

    def write(self, key: Any, value: Any) -> None:
        self.owner.clear()
        (self.owner.update if isinstance(self.owner, set) else self.owner.extend)(value)


class Numbers(Holder):
    """The values of a tensor or an array."""

    def __init__(self, owner: Any, copied_max: float) -> None:
        """One with more elements than that is copied only once it has been seen to change."""
        super().__init__(owner)
        size = owner.numel() if isinstance(owner, Tensor) else owner.size
        if not isinstance(owner, Tensor) or owner.is_cpu:
            size //= _CHEAPER_LOCALLY
        self._uncopied = None if size <= copied_max else Uncopied(self.stamp())

    def objects_among(self, values: dict[Any, Any]) -> Iterable[Any]:
        return ()

    def stamp(self) -> Any:
        if isinstance(self.owner, Tensor):
            return self.owner._version
        return xxhash.xxh3_128_digest(np.ascontiguousarray(self.owner).reshape(-1).view("u1").data)

    def read(self) -> dict[Any, Any]:
        if self._uncopied and self._uncopied.stamp == self.stamp():
            return {WHOLE: self._uncopied}
        if not isinstance(self.owner, Tensor):
            return {WHOLE: self.owner.copy()}
        try:
            return {WHOLE: self.owner.detach().clone()}
        except LOSSES:
            return {WHOLE: self.owner}

    def write(self, key: Any, value: Any) -> None:
        if isinstance(value, Uncopied):
            if value.stamp != self.stamp():
                raise fp.OperationFailed(
                    f"training cannot go back, because loss has written to a large "
                    f"{type(self.owner).__name__} of its own: make that a buffer of the model"
                )
        elif isinstance(self.owner, Tensor):
            # A run that outlives a site has nothing there to set back.
            with contextlib.suppress(*LOSSES):
                self.owner.detach().copy_(value)
        else:
            self.owner[...] = value

    def mend(self, value: Any) -> None:
        """A tensor that took in a lost site's failure stays failed whatever is written to it."""
        if not isinstance(value, Tensor) or value.is_cpu or self.owner._base is not None:
            return
        with contextlib.suppress(*LOSSES):
            probe = self.owner.detach().isnan().any()
            if isinstance(fp.fetch(probe).exception(), LOSSES):
                self.owner.data = value.clone()
                self.owner.detach().copy_(value)


class GeneratorState(Holder):
    def objects_among(self, values: dict[Any, Any]) -> Iterable[Any]:
        return ()

    def stamp(self) -> Any:
        state = self.read()[WHOLE]
        return state.numpy().tobytes() if isinstance(state, Tensor) else _comparable(state)

    def read(self) -> dict[Any, Any]:
        if isinstance(self.owner, torch.Generator):
            return {WHOLE: self.owner.get_state()}
        if isinstance(self.owner, np.random.Generator):
            return {WHOLE: self.owner.bit_generator.state}
        if isinstance(self.owner, np.random.RandomState):
            return {WHOLE: self.owner.get_state(legacy=False)}
        return {WHOLE: self.owner.getstate()}

    def write(self, key: Any, value: Any) -> None:
        if isinstance(self.owner, np.random.Generator):
            self.owner.bit_generator.state = value
        elif isinstance(self.owner, random.Random):
            self.owner.setstate(value)
        else:
            self.owner.set_state(value)


def holder_of_data(value: Any, copied_max: float = 0) -> Holder | None:
    """For the kinds whose contents all count, whatever the code names."""
    if isinstance(value, Tensor):
        is_writable = value.layout is torch.strided and not value.is_inference()
        return Numbers(value, copied_max) if is_writable else None
    if isinstance(value, np.ndarray):
        return None if value.dtype.hasobject else Numbers(value, copied_max)
    if isinstance(value, GENERATORS):
        return None if isinstance(value, random.SystemRandom) else GeneratorState(value)
    if isinstance(value, list | deque | set | bytearray):
        return Elements(value)
    if isinstance(value, types.CellType):
        return Cell(value)
    return Items(value) if isinstance(value, dict) else None


def is_opaque_iterator(value: Any) -> bool:
    """Python's or a library's, so that its position can be neither read nor set."""
    return (
        isinstance(value, Iterator) and not isinstance(value, io.IOBase) and not is_own(type(value))
    )


def _comparable(state: Any) -> Any:
    if isinstance(state, dict):
        return [_comparable(each) for each in state.values()]
    return state.tobytes() if isinstance(state, np.ndarray) else state
