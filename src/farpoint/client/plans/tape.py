"""The local work on a call's numbers and CPU tensors, which a replay does again on the client.

Values are numbered: the call's arguments, the captured CPU tensors, then each step's result.
A check is a value that the recorded function depended on in a way that no step describes.
"""

from collections.abc import Callable, Hashable
from dataclasses import dataclass, field
from typing import Any, NamedTuple

import torch

from farpoint.client.plans.arguments import assemble, items_of
from farpoint.client.plans.exact import frozen, is_local_tensor, is_plain

Builder = Callable[[list[Any]], Any]


class Unsupported(Exception):
    """A value that no replay can build."""


class Step(NamedTuple):
    function: Callable[..., Any]
    args: list[Builder]
    kwargs: dict[str, Builder]


@dataclass(slots=True)
class Tape:
    steps: list[Step] = field(default_factory=list)
    checks: dict[tuple[int, Callable[[Any], Hashable]], Hashable] = field(default_factory=dict)
    """By a value's number and a function: what that function must give for it."""
    description: list[Hashable] = field(default_factory=list)

    def run(self, values: list[Any]) -> bool:
        """Append the steps' results, and tell whether all checks hold."""
        try:
            for function, args, kwargs in self.steps:
                named = {name: build(values) for name, build in kwargs.items()}
                values.append(function(*[build(values) for build in args], **named))
            for (number, measure), expected in self.checks.items():
                if measure(values[number]) != expected:
                    return False
        except Exception:
            # The function itself will run next, and raise this where it belongs.
            return False
        return True

    def key(self) -> Hashable:
        return tuple(self.description), tuple(self.checks.items())


class Value(NamedTuple):
    """Stands for a value on the tape among a step's arguments."""

    number: int


class TapeWriter:
    def __init__(self, values: list[Any]) -> None:
        self.tape = Tape()
        self.values = values
        self.sources: dict[int, None] = {}
        """The numbers that were handed to operations at a site."""
        self.is_open = True

    def add(self, result: Any, function: Callable[..., Any], *args: Any, **kwargs: Any) -> int:
        """Note that `function` gave `result`."""
        described: list[Hashable] = [function, *kwargs]
        step = Step(
            function,
            [_builder(arg, described) for arg in args],
            {name: _builder(arg, described) for name, arg in kwargs.items()},
        )
        self.tape.steps.append(step)
        self.tape.description.append(tuple(described))
        self.values.append(result)
        return len(self.values) - 1

    def compute(self, function: Callable[..., Any], *args: Any) -> int:
        given = [self.values[arg.number] if type(arg) is Value else arg for arg in args]
        return self.add(function(*given), function, *args)

    def check(self, number: int, measure: Callable[[Any], Hashable] = frozen) -> None:
        self.tape.checks.setdefault((number, measure), measure(self.values[number]))


def form_of(tensor: torch.Tensor) -> Hashable:
    flags = tensor.is_conj(), tensor.is_neg(), tensor.requires_grad
    return tensor.dtype, tensor.shape, tensor.stride(), flags


def deeply_frozen(value: Any) -> Hashable:
    """Like `frozen`, but also for the contents of tuples, lists and dictionaries."""
    if is_plain(value) or is_local_tensor(value):
        return frozen(value)
    if (items := items_of(value)) is None:
        raise Unsupported(type(value).__name__)
    kind: Any = type(value)
    keys = tuple(map(frozen, value)) if kind is dict else None
    return kind, keys, tuple(map(deeply_frozen, items))


def _builder(value: Any, described: list[Hashable]) -> Builder:
    if type(value) is Value:
        described.append(value)
        number = value.number
        return lambda values: values[number]
    if is_plain(value) or is_local_tensor(value):
        described.append(frozen(value))
        if is_plain(value):
            return lambda values: value
        constant = value.detach().clone()
        return lambda values: constant.clone()
    items = items_of(value)
    if items is None:
        raise Unsupported(type(value).__name__)
    kind: Any = type(value)
    keys = tuple(value) if kind is dict else None
    described.append((kind, keys, len(items)))
    builders = [_builder(item, described) for item in items]
    return lambda values: assemble(kind, keys, [build(values) for build in builders])
