"""Tells from its operations whether a metric is a mean over records.

Comparing batches' values is only evidence: the precision among the top 100 is a plain mean on any
batch of up to 100. So the metric is also traced, on tensors that have shapes and no memory, for a
small batch and for all the records. The sizes that differ show which axes are the records'. It is
a mean if it treats each record alone, sums over them, and from then on only adds and scales.
"""

import enum
import math
from collections.abc import Mapping
from typing import Any, NamedTuple

import torch
from torch import Tensor, nn
from torch.utils._python_dispatch import TorchDispatchMode
from torch.utils._pytree import tree_leaves

from farpoint.training.generators import local_generators
from farpoint.training.replication import copy_on
from farpoint.training.results import named
from farpoint.training.settings import Metric

_META = torch.device("meta")
_FEW = 2
_SUMS = {"sum", "mean", "binary_cross_entropy", "binary_cross_entropy_with_logits"}
_COPIES = {"_to_copy", "clone", "_unsafe_view"}
_SCALINGS = {"mul", "div"}
_LINEAR = {"add", "sub", "rsub", "neg", "sum", "mean", "stack", "cat"} | _COPIES | _SCALINGS


class _Kind(enum.Enum):
    CONSTANT = enum.auto()
    POSITIONS = enum.auto()
    EACH = enum.auto()
    """From the records, with each record's values apart."""
    POOLED = enum.auto()


class _Traced(NamedTuple):
    operation: Any
    arguments: dict[str, Any]
    results: list[Tensor]

    @property
    def operands(self) -> list[Tensor]:
        return _tensors(self.arguments)


class _NoMean(Exception):
    pass


class _Trace(TorchDispatchMode):
    def __init__(self, length_max: float) -> None:
        super().__init__()  # type: ignore[no-untyped-call]
        self.calls: list[_Traced] = []
        self._length_max = length_max

    def __torch_dispatch__(self, func: Any, types: Any, args: Any = (), kwargs: Any = None) -> Any:
        if len(self.calls) >= self._length_max:
            raise _NoMean("its operations depend on the number of records")
        result = func(*args, **(kwargs or {}))
        arguments = {each.name: each.default_value for each in func._schema.arguments}
        arguments |= dict(zip(arguments, args, strict=False)) | (kwargs or {})
        self.calls.append(_Traced(func, arguments, _tensors(result)))
        return result


@torch.no_grad()
def doubt_about(
    metric: Metric, model: nn.Module, layouts: Mapping[str, Any], count: int
) -> str | None:
    """None if it is a mean over that many records, and otherwise why it may not be."""
    if count <= _FEW:
        return "there are too few records to tell"
    model = copy_on(model, _META).eval()
    try:
        # A first call may fill caches, and so differ from later ones.
        _traced(metric, model, layouts, _FEW, math.inf)
        _, few = _traced(metric, model, layouts, _FEW, math.inf)
        batch, whole = _traced(metric, model, layouts, count, len(few))
        if [each.operation for each in few] != [each.operation for each in whole]:
            raise _NoMean("its operations depend on the number of records")
        kinds = {id(field): _Kind.EACH for field in batch.values()}
        for small, large in zip(few, whole, strict=True):
            _follow(small, large, kinds, count)
    except _NoMean as reason:
        return str(reason)
    except Exception as error:
        return f"it cannot be traced without values ({type(error).__name__})"
    return None


def _traced(
    metric: Metric, model: nn.Module, layouts: Mapping[str, Any], count: int, length_max: float
) -> tuple[dict[str, Tensor], list[_Traced]]:
    batch = {
        field: torch.empty(count, *each.shape[1:], dtype=getattr(torch, each.dtype), device=_META)
        for field, each in layouts.items()
    }
    with local_generators(0), _Trace(length_max) as trace:
        named(metric(model, dict(batch)), "metric")
    return batch, trace.calls


def _follow(small: _Traced, large: _Traced, kinds: dict[int, _Kind], count: int) -> None:
    """Give a call's results their kinds, or raise if no mean makes such a call."""
    name, is_view = large.operation.overloadpacket.__name__.rstrip("_"), large.operation.is_view
    given = [kinds.get(id(each), _Kind.CONSTANT) for each in large.operands]
    numbers = zip(tree_leaves(small.arguments), tree_leaves(large.arguments), strict=True)
    for one, other in numbers:
        if isinstance(one, int | float) and one != other and not _scales(one, other, count):
            raise _NoMean(f"{name} is given a number that does not keep step with the records")
    if _Kind.POSITIONS in given and not (is_view or name in {"index", *_COPIES}):
        raise _NoMean(f"{name} uses the records' positions")
    if _Kind.POOLED in given:
        is_product = name in _SCALINGS and _Kind.POOLED in given[1:]
        is_product &= name == "div" or given[0] is _Kind.POOLED
        # Cross-entropy divides by a count of labels. Batches' values show if any are ignored.
        is_product &= name != "div" or large.operands[-1].is_floating_point()
        is_rounded = any(each.is_floating_point() for each in large.operands) and not all(
            each.is_floating_point() for each in large.results
        )
        is_rounded |= large.arguments.get("rounding_mode") is not None
        if _Kind.EACH in given or is_product or is_rounded or not (is_view or name in _LINEAR):
            raise _NoMean(f"{name} computes on a sum over the records")
    for few, whole in zip(small.results, large.results, strict=True):
        has_records = _records_axis(few, whole, count, name) is not None
        if _Kind.EACH in given and name.startswith("new_"):
            kind = _Kind.CONSTANT
        elif _Kind.EACH in given and has_records:
            kind = _Kind.EACH
            if not is_view and _works_along_records(small, large, count, name):
                raise _NoMean(f"{name} works across the records")
        elif _Kind.EACH in given and whole.numel():
            kind = _Kind.POOLED
            if name not in _SUMS and "_loss" not in name and not _is_spare(large, whole):
                raise _NoMean(f"{name} combines the records, and is no sum")
        elif has_records and (name in ("arange", "linspace") or _Kind.POSITIONS in given):
            kind = _Kind.POSITIONS
        else:
            kind = _Kind.POOLED if _Kind.POOLED in given else _Kind.CONSTANT
        kinds[id(whole)] = kind


def _is_spare(call: _Traced, result: Tensor) -> bool:
    """Such as the statistics that a normalisation gives beside its output."""
    return "norm" in call.operation.__name__ and result is not call.results[0]


def _works_along_records(small: _Traced, large: _Traced, count: int, name: str) -> bool:
    first = large.operands[0]
    axis = _records_axis(small.operands[0], first, count, name)
    dims = tree_leaves([large.arguments.get(key) for key in ("dim", "dims")])
    return name != "stack" and any(dim is not None and dim % first.dim() == axis for dim in dims)


def _records_axis(few: Tensor, whole: Tensor, count: int, name: str) -> int | None:
    sizes = list(zip(few.shape, whole.shape, strict=True))
    axes = [axis for axis, (one, other) in enumerate(sizes) if one != other]
    if len(axes) > 1 or any(sizes[axis][0] * count != sizes[axis][1] * _FEW for axis in axes):
        raise _NoMean(f"{name} does not keep one value for each record")
    return axes[0] if axes else None


def _scales(one: float, other: float, count: int) -> bool:
    return math.isclose(one * count, other * _FEW) or math.isclose(one * _FEW, other * count)


def _tensors(nested: Any) -> list[Tensor]:
    return [each for each in tree_leaves(nested) if isinstance(each, Tensor)]
