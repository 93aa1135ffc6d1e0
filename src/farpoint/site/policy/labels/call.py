"""One call as its rule sees it."""

from dataclasses import dataclass, field
from typing import Any

from farpoint.site.policy.labels.trace import Ref, Trace
from farpoint.site.policy.labels.view import Shape, View

_AXIS_ARGUMENTS = frozenset({"dim", "keepdim", "memory_format", "non_blocking"})


class NoRule(Exception):
    """The rule does not cover this use of its operation, so records are sealed."""


@dataclass(slots=True)
class Call:
    trace: Trace
    name: str
    """As the researcher would look it up, such as "add_"."""
    family: str
    """The name without what marks an in-place or `_foreach_` variant, such as "add"."""
    arguments: dict[str, Any]
    """By schema name, without `out=`. Tensors are `View`s, and changing scalars are `Ref`s."""
    shapes: list[Shape | None]
    """Of each returned tensor, wherever it is written. None if it is undefined."""
    target: View | None = None
    """The operand that an in-place call updates."""
    updates: dict[str, View] = field(default_factory=dict)
    """Filled by the rule: other arguments that the call writes."""

    def __getitem__(self, name: str) -> Any:
        return self.arguments[name]

    @property
    def shape(self) -> Shape:
        shape = self.shapes[0]
        if shape is None:
            raise NoRule
        return shape

    def tensors(self, *without: str) -> dict[str, View]:
        """The tensor arguments. Those in a list are named like "indices.0"."""
        found = {}
        for name, value in self.arguments.items():
            if name in without:
                continue
            if isinstance(value, View):
                found[name] = value
            elif isinstance(value, list):
                found |= {f"{name}.{i}": v for i, v in enumerate(value) if isinstance(v, View)}
        return found

    def axis(self, dim: object, dimensions: int) -> int:
        if not isinstance(dim, int) or not -max(dimensions, 1) <= dim < max(dimensions, 1):
            raise NoRule
        return dim % max(dimensions, 1)

    def settings(self) -> str | None:
        """The arguments that decide what is done to a record. None if one may change."""
        values = [
            item
            for name, value in self.arguments.items()
            if name not in _AXIS_ARGUMENTS
            for item in (value if isinstance(value, list) else [value])
            if not isinstance(item, View)
        ]
        return None if any(isinstance(item, Ref) for item in values) else repr(values)
