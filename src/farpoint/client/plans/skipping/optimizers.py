"""Runs a stock optimizer's own `step` on stand-ins, to learn the numbers that it would pass.

Parameters of one group whose local state (such as `step`) is equal get equal numbers, so one
stand-in serves for them all. An observation checks that against the real step.
"""

import inspect
import operator
from collections.abc import Callable, Hashable
from typing import Any

import torch

from farpoint.client.plans.skipping.exact import PLAIN, READING_ERRORS, frozen, is_local_tensor
from farpoint.client.pointer import Pointer
from farpoint.wire import tensors

Cohorts = tuple[tuple[int, tuple[int, ...]], ...]
"""Each is the index of a parameter group, and positions among its parameters."""

_IGNORING_SHAPES = frozenset(
    {"ASGD", "Adadelta", "Adagrad", "Adam", "AdamW", "Adamax"}
    | {"NAdam", "RAdam", "RMSprop", "Rprop", "SGD"}
)
_METADATA = ("shape", "ndim", "dtype", "device", "layout", "is_sparse", "is_cuda", "requires_grad")
_QUERIES = frozenset({"size", "dim", "numel", "is_complex", "is_floating_point"})
_OPERATORS = ("add", "sub", "mul", "truediv", "matmul", "pow")


def is_stock(value: object) -> bool:
    package = type(value).__module__.split(".")[:2]
    return isinstance(value, torch.optim.Optimizer) and package == ["torch", "optim"]


def is_tunable(setting: object) -> bool:
    """Whether a group's setting is one that a schedule may change from one replay to the next."""
    if type(setting) is tuple:
        return all(map(is_tunable, setting))
    return isinstance(setting, int | float) and type(setting) is not bool


def members_of(cohorts: Cohorts) -> set[tuple[int, int]]:
    return {(group, position) for group, positions in cohorts for position in positions}


def cohorts_of(optimizer: torch.optim.Optimizer) -> Cohorts:
    """For the parameters that a step would update now."""
    members: dict[tuple[int, Hashable], list[int]] = {}
    ignores_shapes = type(optimizer).__name__ in _IGNORING_SHAPES
    for index, group in enumerate(optimizer.param_groups):
        for position, parameter in enumerate(group["params"]):
            if parameter.grad is not None:
                state = optimizer.state.get(parameter, {})
                local = tuple(frozen(value) for value in state.values() if is_local_tensor(value))
                kind = (parameter.dtype, ignores_shapes or parameter.shape, tuple(state), local)
                members.setdefault((index, kind), []).append(position)
    return tuple((index, tuple(positions)) for (index, _), positions in members.items())


class _Log:
    def __init__(self) -> None:
        self.calls: list[Hashable] = []
        self.numbers: list[int | float] = []

    def add(self, name: str, args: tuple[Any, ...], kwargs: dict[str, Any] | None) -> None:
        self.calls.append(name)
        for value in (*args, *kwargs.values()) if kwargs else args:
            kind = type(value)
            if kind is float or kind is int:
                self.numbers.append(value)
            elif kind is _StandIn:
                continue
            elif issubclass(kind, float):
                self.numbers.append(float(value))
            else:
                self.calls.append(frozen(value))


class _StandIn:
    """Takes any operation, logs it, and gives itself as the result."""

    def __init__(self, model: torch.Tensor, log: _Log) -> None:
        self.log = log
        self.meta = torch.empty(model.shape, dtype=model.dtype, device="meta")
        self.grad = self.T = self.mT = self
        vars(self).update({name: getattr(model, name) for name in _METADATA})

    def __getattr__(self, name: str) -> Any:
        if name in _QUERIES:
            return getattr(self.meta, name)
        if name == "item" or not callable(getattr(torch.Tensor, name)):
            raise AttributeError(f"it reads {name} of a tensor at a site")
        _define_operation(name)
        return getattr(self, name)

    def __bool__(self) -> bool:
        raise TypeError("it reads a value at a site")

    @classmethod
    def __torch_function__(
        cls, func: Any, types: Any, args: tuple[Any, ...] = (), kwargs: Any = None
    ) -> Any:
        name, own = func.__name__, args[0]
        if name in _QUERIES:
            return func(own.meta, *args[1:])
        own.log.add(name, args, kwargs)
        return own


def _define_operation(name: str) -> None:
    def operation(own: _StandIn, *args: Any, **kwargs: Any) -> _StandIn:
        own.log.add(name, args, kwargs)
        return own

    setattr(_StandIn, name, operation)


for _name in ("neg", "setitem", *[form + name for name in _OPERATORS for form in ("", "r", "i")]):
    _define_operation(f"__{_name}__")


class _Counter:
    """One piece of local state: the stand-in's own copy, and the memory of the real ones."""

    def __init__(self, members: list[torch.Tensor]) -> None:
        self.own = members[0].clone()
        self.memory = tensors.memory(self.own)
        self.members = members
        self.addresses = list(map(torch.Tensor.data_ptr, members))
        self.memories = list(map(tensors.memory, members))

    def load(self) -> bytes | None:
        """The members' value, if they still have one in common."""
        value = bytes(self.memories[0])
        self.memory[:] = value
        is_common = b"".join(self.memories) == value * len(self.memories)
        is_same = list(map(torch.Tensor.data_ptr, self.members)) == self.addresses
        return value if is_common and is_same else None

    def store(self, value: bytes | memoryview) -> None:
        for memory in self.memories:
            memory[:] = value


Undo = list[tuple[Callable[[bytes], None], bytes]]


class Shadow:
    def __init__(self, optimizer: torch.optim.Optimizer, cohorts: Cohorts) -> None:
        self._log = _Log()
        self._counters: list[_Counter] = []
        self._step = inspect.unwrap(type(optimizer).step)
        self._twin: Any = object.__new__(type(optimizer))
        self._groups: dict[int, tuple[dict[str, Any], dict[str, Any]]] = {}
        self._last_settings: list[Any] = []
        self._is_settled = False
        """Whether the log holds for as long as the settings are the last ones."""
        self._before: list[bytes | None] = []
        states: dict[_StandIn, dict[str, Any]] = {}
        vars(self._twin).update(vars(optimizer), state=states)
        for index, positions in cohorts:
            group = optimizer.param_groups[index]
            # The list form computes the same numbers, but only on real tensors.
            own = self._groups.setdefault(index, (group, {"params": [], "foreach": False}))[1]
            members = [group["params"][position] for position in positions]
            own["params"].append(stand_in := _StandIn(members[0], self._log))
            states[stand_in] = self._merge([optimizer.state.get(m, {}) for m in members])

    @property
    def written(self) -> list[torch.Tensor]:
        """The local tensors that `advance` writes to, which leaves their versions as they are."""
        return [member for counter in self._counters for member in counter.members]

    def load(self) -> None:
        """Take the real optimizer's local state."""
        self._before = [counter.load() for counter in self._counters]

    def run(self) -> tuple[list[Hashable], list[int | float]] | None:
        """The operations and numbers of the step after `load`. None if they cannot be known."""
        log = self._log
        settings = [value for group, _ in self._groups.values() for value in group.values()]
        is_unchanged = not self._counters and _are_same_plain(settings, self._last_settings)
        if is_unchanged and self._is_settled:
            return log.calls, log.numbers
        if None in self._before:
            return None
        log.calls, log.numbers, self._is_settled, self._last_settings = [], [], False, settings
        self._twin.param_groups = [group | own for group, own in self._groups.values()]
        try:
            self._step(self._twin)
        except READING_ERRORS:
            # The real step comes next. It may read values, or make its state, or raise this too.
            return None
        # A list of parameters is guarded. Any other value that can change in place is not.
        self._is_settled = is_unchanged and all(
            is_tunable(each) or type(each) in PLAIN or each is group["params"]
            for group, _ in self._groups.values()
            for each in group.values()
        )
        return log.calls, log.numbers

    def advance(self, undo: Undo) -> None:
        """Give the real optimizer the local state that `run` arrived at."""
        for position, counter in enumerate(self._counters):
            undo.append((counter.store, self._before[position] or b""))
            counter.store(counter.memory)

    def agrees(self) -> bool:
        """Whether the real step has arrived at the same local state as `run`."""
        return all(bytes(counter.memory) == counter.load() for counter in self._counters)

    def _merge(self, states: list[dict[str, Any]]) -> dict[str, Any]:
        merged = dict(states[0])
        for key, value in states[0].items():
            if type(value) is Pointer:
                merged[key] = _StandIn(value, self._log)
            elif is_local_tensor(value):
                self._counters.append(_Counter([state[key] for state in states]))
                merged[key] = self._counters[-1].own
        return merged


def _are_same_plain(settings: list[Any], earlier: list[Any]) -> bool:
    return len(settings) == len(earlier) > 0 and all(map(operator.is_, settings, earlier))
