"""One call as its rule sees it."""

from collections.abc import Callable
from dataclasses import dataclass, field
from typing import Any

from farpoint.site.policy.labels.trace import Ref, Trace
from farpoint.site.policy.labels.view import Shape, View


class ValuesNeeded(Exception):
    """A block is labelled before it runs, but this step's rule reads a value that it computes."""

    def __init__(self, step: int, slot: int) -> None:
        self.step, self.slot = step, slot


def _no_values(operand: int) -> Ref:
    raise LookupError


@dataclass(slots=True)
class RuleCall:
    trace: Trace
    name: str
    """As the researcher would look it up, such as "add_"."""
    family: str = ""
    """The name without what marks an in-place or `_foreach_` variant, such as "add"."""
    arguments: dict[str, Any] = field(default_factory=dict)
    """By schema name, without `out=`. Tensors are `View`s, and changing scalars are `Ref`s."""
    values: Callable[[int], Ref] = _no_values
    """Gives an operand's tensor, from `View.operand`."""
    shapes: list[Shape | None] = field(default_factory=list)
    """Of each returned tensor, wherever it is written. None if it is undefined."""
    updates: dict[str, View] = field(default_factory=dict)
    """Filled by the rule: other arguments that the call writes."""
    has_sum_of_all: bool = False
    """Whether an argument that passes for a plain sum is a whole dataset's uneven one."""

    def __getitem__(self, name: str) -> Any:
        return self.arguments[name]

    @property
    def shape(self) -> Shape:
        return self.shapes[0] or ()

    def tensors(self, *without: str) -> list[View]:
        values = [value for name, value in self.arguments.items() if name not in without]
        items = [item for value in values for item in (value if type(value) is list else [value])]
        return [item for item in items if isinstance(item, View)]

    def axes(self, dimensions: int) -> set[int]:
        """Those that the `dim`, `dims` or `pad` argument names. Without one it is all of them."""
        if widths := self.arguments.get("pad"):
            return {dimensions - 1 - at // 2 for at, width in enumerate(widths) if width}
        dim = self.arguments.get("dim", self.arguments.get("dims"))
        dims = [dim] if isinstance(dim, int) else dim or range(dimensions)
        return {item % max(dimensions, 1) for item in dims}
