"""The vocabulary in which checks are written, and the table that holds them."""

import math
from collections.abc import Callable, Mapping, Sequence
from typing import Any

import torch

from farpoint.errors import OperationFailed

INDEX_TYPES = ("int32", "int64")
LOW_PRECISION_TYPES = ("float16", "bfloat16")


class Arguments:
    """A call's arguments as attributes.

    A rule sees a `Layout` for each tensor and `int` or `float` for each scalar. A value check sees
    the tensors and numbers themselves. The methods take arguments' names, pass over absent
    tensors, and never quote an operand's values.
    """

    def __init__(self, operation: str, values: Mapping[str, Any]) -> None:
        self.operation = operation
        self.by_name = values

    def __getattr__(self, name: str) -> Any:
        return self.by_name.get(name)

    def require(self, condition: object, what: str) -> None:
        if not condition:
            raise OperationFailed(f"{self.operation}: {what}")

    def present(self, names: str) -> list[tuple[str, Any]]:
        """Each name with its value, or with each item of its list, unless that is None."""
        found = ((name, self.by_name.get(name)) for name in names.split())
        return [
            (name, item)
            for name, value in found
            for item in (value if isinstance(value, list) else [value])
            if item is not None
        ]

    def given(self, names: str) -> None:
        for name in names.split():
            self.require(self.by_name[name] is not None, f"{name} must be given")

    def ranked(self, names: str, *ranks: int) -> None:
        for name, item in self.present(names):
            wanted = " or ".join(map(str, ranks))
            self.require(len(item.shape) in ranks, f"{name} must have {wanted} dimensions")

    def shaped(self, names: str, shape: Sequence[int]) -> None:
        for name, item in self.present(names):
            self.require(
                tuple(item.shape) == tuple(shape),
                f"{name} must have the shape {tuple(shape)}, not {tuple(item.shape)}",
            )

    def sized(self, names: str, elements: int) -> None:
        for name, item in self.present(names):
            self.require(math.prod(item.shape) == elements, f"{name} must have {elements} elements")

    def not_empty(self, names: str) -> None:
        for name, item in self.present(names):
            self.require(0 not in item.shape, f"{name} must not be empty")

    def typed(self, names: str, *dtypes: str) -> None:
        for name, item in self.present(names):
            self.require(item.dtype in dtypes, f"{name} must be of type {' or '.join(dtypes)}")

    def dense(self, names: str) -> None:
        for name, item in self.present(names):
            self.require(item.is_dense, f"{name} must have no gaps or overlaps in memory")

    def contiguous(self, names: str) -> None:
        for name, item in self.present(names):
            self.require(item.is_contiguous(), f"{name} must be contiguous")

    def between(self, names: str, low: float, high: float) -> None:
        """Numbers, or lists of them, from `low` to `high` inclusive."""
        for name, item in self.present(names):
            self.require(low <= item <= high, f"{name} must lie between {low} and {high}")

    def counted(self, names: str, *lengths: int) -> None:
        for name in names.split():
            wanted = " or ".join(map(str, lengths))
            self.require(len(self.by_name[name]) in lengths, f"{name} must have {wanted} entries")

    def checked_axis(self, name: str, rank: int) -> int:
        self.between(name, -max(rank, 1), max(rank, 1) - 1)
        return int(self.by_name[name]) % max(rank, 1)

    def values_between(self, names: str, low: float, high: float) -> None:
        """For value checks: every element is from `low` to `high` inclusive, and is not NaN."""
        for name, tensor in self.present(names):
            if tensor.numel():
                least, most = torch.aminmax(tensor)
                inside = low <= least.item() and most.item() <= high
                self.require(inside, f"{name} holds a value outside the range {low} to {high}")


ValueCheck = Callable[[Arguments], None]
Rule = Callable[[Arguments], ValueCheck | None]

RULES: dict[str, list[Rule]] = {}


def rule(packets: str) -> Callable[[Rule], Rule]:
    """Registers a rule. It refuses a bad signature, and may return a check for every call."""

    def register(function: Rule) -> Rule:
        for packet in packets.split():
            RULES.setdefault(packet, []).append(function)
        return function

    return register
