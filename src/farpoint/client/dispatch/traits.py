"""What is true of every call of one overload."""

from dataclasses import dataclass
from typing import Any

import torch

from farpoint.client import pytorch
from farpoint.wire import operations

_UNDECLARED_VIEWS = frozenset({"_unsafe_view", "unsafe_split", "unsafe_split_with_sizes"})
_POSITIONAL_VIEWS = frozenset(
    {"as_strided.default", "as_strided_.default", "view.dtype", "view_as_complex.default"}
)
_SCALAR_TYPES = ("number", "Optional[number]", "List[number]", "Tensor", "Optional[Tensor]")
_LOCAL_INDICES = ("index.", "index_put", "unsafe_index", "ctc_loss")


@dataclass(frozen=True, slots=True, eq=False)
class Traits:
    overload: Any
    name: str
    parameters: tuple[str, ...]
    return_count: int
    is_view: bool
    """It changes or makes views only, so the site never hears of it."""
    is_positional: bool
    """Its outcome depends on where its operand lies in the storage."""
    scalar_parameters: frozenset[str]
    """Those whose int or float values travel in the call, not in the signature."""
    takes_local_indices: bool
    """As on a GPU, its indices or lengths may be on the CPU."""

    def named(self, args: tuple[Any, ...], kwargs: dict[str, Any] | None) -> dict[str, Any]:
        return dict(zip(self.parameters, args, strict=False), **kwargs or {})


def traits_of(overload: Any) -> Traits:
    """Raises for an operation that sites do not run."""
    name, schema = overload.__name__, pytorch.schema_of(overload)
    is_view = (
        overload.is_view
        or torch.Tag.inplace_view in overload.tags
        or name.partition(".")[0] in _UNDECLARED_VIEWS
    )
    scalars: frozenset[str] = frozenset()
    if not is_view and not (operation := operations.lookup(name)).fixed_scalars:
        scalars = frozenset(p.name for p in operation.parameters if p.type in _SCALAR_TYPES)
    return Traits(
        overload,
        name,
        tuple(argument.name for argument in schema.arguments),
        len(schema.returns),
        is_view,
        name in _POSITIONAL_VIEWS,
        scalars,
        name.lstrip("_").startswith(_LOCAL_INDICES),
    )
