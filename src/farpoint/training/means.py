"""Tells from its operations whether a metric is a mean over records, or treats each alone.

Comparing batches' values is only evidence: the precision among the top 100 is a plain mean on any
batch of up to 100. So the metric is also traced, on tensors that have shapes and no memory, for a
small batch and for all the records. The sizes that differ show which axes are the records'. It is
a mean if it treats each record alone, sums over them, and from then on only adds and scales.
"""

import enum
import math
import re
from collections.abc import Callable, Mapping, Sequence
from typing import Any, NamedTuple

import torch
from torch import Tensor, nn
from torch.overrides import TorchFunctionMode
from torch.utils._python_dispatch import TorchDispatchMode
from torch.utils._pytree import tree_leaves, tree_map_only

from farpoint.training.generators import local_generators
from farpoint.training.replication import copy_on
from farpoint.training.results import named
from farpoint.training.settings import Metric

_META = torch.device("meta")
_FEW = 2
_MEAN, _NO_LABEL = 1, -100
"""PyTorch's number for that reduction, and its default `ignore_index`."""
_SUMS = {"sum", "mean", "binary_cross_entropy", "binary_cross_entropy_with_logits"}
_COPIES = {"_to_copy", "clone", "_unsafe_view"}
_SCALINGS = {"mul", "div"}
_LINEAR = {"add", "sub", "rsub", "neg", "sum", "mean", "stack", "cat"} | _COPIES | _SCALINGS
_RANGES = ("arange", "linspace")
_BATCH_FIRST = re.compile(r"conv|pool|upsample|grid|group_norm|im2col|col2im|shuffle|attention")
"""They name no axis, and work along all but the first."""
_LOOKUPS = {"isin": "test_elements", "bucketize": "boundaries", "searchsorted": "sorted_sequence"}
"""The argument in which each looks for a value."""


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

    @property
    def values(self) -> list[Any]:
        """Its arguments, but for sizes, axes and options."""
        kinds = {each.name: str(each.type) for each in self.operation._schema.arguments}
        return tree_leaves([it for name, it in self.arguments.items() if "int" not in kinds[name]])

    @property
    def name(self) -> str:
        return str(self.operation.overloadpacket.__name__).rstrip("_")

    @property
    def is_mean_of_labels(self) -> bool:
        return self.name.startswith("nll_loss") and self.arguments["reduction"] == _MEAN


class _Whole(NamedTuple):
    batch: dict[str, Tensor]
    calls: list[_Traced]
    results: dict[str, Tensor]
    few: Sequence[_Traced] = ()
    """The same calls for a small batch."""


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
        # A pointer that the metric names, such as class weights, is as good as a constant.
        plain, options = tree_map_only(Tensor, _without_site, (args, kwargs or {}))
        result = func(*plain, **options)
        arguments = {each.name: each.default_value for each in func._schema.arguments}
        arguments |= dict(zip(arguments, args, strict=False)) | (kwargs or {})
        self.calls.append(_Traced(func, arguments, _tensors(result)))
        return result


class _ValuesInSight(TorchFunctionMode):
    """Python's numbers become a tensor on the CPU first, since on meta they have no values."""

    def __torch_function__(self, func: Any, types: Any, args: Any = (), kwargs: Any = None) -> Any:
        kwargs = kwargs or {}
        if getattr(func, "__name__", "") not in ("tensor", "as_tensor", "asarray", "new_tensor"):
            return func(*args, **kwargs)
        made = func(*args, **kwargs)
        if not made.is_meta or _tensors((args[func.__name__ == "new_tensor" :], kwargs)):
            return made
        return func(*args, **kwargs | {"device": "cpu"}).to(_META)


def doubt_about(
    metric: Metric, model: nn.Module, layouts: Mapping[str, Any], count: int
) -> str | None:
    """None if it is a mean over that many records, and otherwise why it may not be."""
    if count <= _FEW:
        return "there are too few records to tell"
    return _doubt(metric, copy_on(model, _META).eval(), layouts, count, lambda *_: None)


def doubt_about_alone(
    function: Metric, model: nn.Module, layouts: Mapping[str, Any], count: int
) -> str | None:
    """Likewise, for a mean whose terms are what it gives for each record as a batch of one."""
    return _doubt(function, copy_on(model, _META), layouts, count, _check_divisors)


def doubt_about_each(
    metric: Metric, model: nn.Module, layouts: Mapping[str, Any], count: int
) -> str | None:
    """None if what it gives for a record does not depend on the other records of its batch."""
    return _doubt(metric, copy_on(model, _META).eval(), layouts, count, _check_results)


@torch.no_grad()
def _doubt(
    metric: Metric,
    model: nn.Module,
    layouts: Mapping[str, Any],
    count: int,
    check: Callable[[_Whole, Mapping[int, _Kind]], None],
) -> str | None:
    count = max(count, _FEW + 1)
    try:
        # A first call may fill caches, and so differ from later ones.
        _traced(metric, model, layouts, _FEW, math.inf)
        few = _traced(metric, model, layouts, _FEW, math.inf).calls
        whole = _traced(metric, model, layouts, count, len(few))
        if [each.operation for each in few] != [each.operation for each in whole.calls]:
            raise _NoMean("its operations depend on the number of records")
        kinds = {id(field): _Kind.EACH for field in whole.batch.values()}
        for small, large in zip(few, whole.calls, strict=True):
            _follow(small, large, kinds, count)
        check(whole._replace(few=few), kinds)
    except _NoMean as reason:
        return str(reason)
    except Exception as error:
        return f"it cannot be traced without values ({type(error).__name__}: {error})"
    return None


def _traced(
    metric: Metric, model: nn.Module, layouts: Mapping[str, Any], count: int, length_max: float
) -> _Whole:
    batch = {
        field: torch.empty(count, *each.shape[1:], dtype=getattr(torch, each.dtype), device=_META)
        for field, each in layouts.items()
    }
    with local_generators(0), _ValuesInSight(), _Trace(length_max) as trace:
        results = named(metric(model, dict(batch)), "metric")
    return _Whole(batch, trace.calls, results)


def _check_results(whole: _Whole, kinds: Mapping[int, _Kind]) -> None:
    if {kinds.get(id(each)) for each in whole.results.values()} & {_Kind.POOLED, _Kind.POSITIONS}:
        raise _NoMean("it gives a sum over the records, or their positions")
    for small, large in zip(whole.few, whole.calls, strict=True):
        is_changed = not all(map(_are_same, small.values, large.values))
        if (is_changed and large.name not in _RANGES) or _counts_records(small, large):
            raise _NoMean(f"{large.name} computes with the number of records")


def _gains_records(small: _Traced, large: _Traced) -> bool:
    return not _varies(small.operands, large.operands)


def _counts_records(small: _Traced, large: _Traced) -> bool:
    """As a sum of ones along them does."""
    has_lost_them = not _varies(small.results, large.results) and not large.name.startswith("new_")
    return has_lost_them and bool(large.results) and _varies(small.operands, large.operands)


def _varies(few: Sequence[Tensor], whole: Sequence[Tensor]) -> bool:
    return [each.shape for each in few] != [each.shape for each in whole]


def _are_same(one: Any, other: Any) -> bool:
    if isinstance(one, Tensor):
        is_unknown = not one.is_cpu or one.shape != other.shape
        return is_unknown or bool(torch.allclose(one, other, 0, 0, equal_nan=True))
    return not isinstance(one, int | float) or one == other


def _check_divisors(whole: _Whole, kinds: Mapping[int, _Kind]) -> None:
    """A count that depends on the records differs between a batch and each of them alone."""
    means = [each for each in whole.calls if each.is_mean_of_labels]
    if any(each.arguments["ignore_index"] != _NO_LABEL for each in means):
        raise _NoMean("it divides by the number of the batch's labels that are not ignored")
    makers = {id(result): each for each in whole.calls for result in each.results}
    divisors = [x.operands[-1] for x in whole.calls if x.name == "div" and len(x.operands) > 1]
    pooled = [each for each in divisors if kinds.get(id(each)) is _Kind.POOLED]
    # Smoothed labels bring one division, by the number of labels.
    if len(pooled) > len(means) or not all(_counts_labels(each, makers) for each in pooled):
        raise _NoMean("it divides by a sum over the records")


def _counts_labels(divisor: Tensor, makers: Mapping[int, _Traced]) -> bool:
    """Whether it is `(~(labels == -100)).sum()`."""
    for name in ("sum", "bitwise_not", "eq"):
        if (call := makers.get(id(divisor))) is None or call.name != name:
            return False
        divisor, label = call.operands[0], call.arguments.get("other")
    return isinstance(label, int) and label == _NO_LABEL


def _follow(small: _Traced, large: _Traced, kinds: dict[int, _Kind], count: int) -> None:
    """Give a call's results their kinds, or raise if no mean makes such a call."""
    name, is_view = large.name, large.operation.is_view
    given = [kinds.get(id(each), _Kind.CONSTANT) for each in large.operands]
    numbers = zip(tree_leaves(small.arguments), tree_leaves(large.arguments), strict=True)
    for one, other in numbers:
        if isinstance(one, int | float) and one != other and not _scales(one, other, count):
            raise _NoMean(f"{name} is given a number that does not keep step with the records")
    if large.is_mean_of_labels and large.arguments["weight"] is not None:
        raise _NoMean("it divides by the sum of the batch's class weights")
    if _mixes_records(small, large, kinds, count):
        raise _NoMean(f"{name} works across the records")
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
        axis = _records_axis(few, whole, count, name)
        has_records = axis is not None
        if (
            has_records
            and given
            and not is_view
            and _works_along_records(small, large, count, name)
        ):
            raise _NoMean(f"{name} works across the records")
        if _Kind.EACH in given and name.startswith("new_"):
            kind = _Kind.CONSTANT
        elif _Kind.EACH in given and has_records:
            kind = _Kind.EACH
            if whole.shape[axis or 0] < count:
                raise _NoMean(f"{name} parts the records")
        elif _Kind.EACH in given and whole.numel():
            kind = _Kind.POOLED
            if name not in _SUMS and "_loss" not in name and not _is_spare(large, whole):
                raise _NoMean(f"{name} combines the records, and is no sum")
        elif has_records and name == "lift_fresh":
            raise _NoMean("it makes a value for each record in Python")
        elif has_records and (name in _RANGES or _Kind.POSITIONS in given):
            kind = _Kind.POSITIONS
        elif has_records and name == "slice" and _gains_records(small, large):
            raise _NoMean("it takes a table's rows by the records' positions")
        else:
            kind = _Kind.POOLED if _Kind.POOLED in given else _Kind.CONSTANT
        kinds[id(whole)] = kind


def _mixes_records(small: _Traced, large: _Traced, kinds: Mapping[int, _Kind], count: int) -> bool:
    """For the calls that do so with no argument that names the records' axis."""
    name, arguments = large.name, large.arguments
    if name in _LOOKUPS and kinds.get(id(table := arguments[_LOOKUPS[name]])) is _Kind.EACH:
        return name != "searchsorted" or table.dim() == 1
    if not large.operands or kinds.get(id(large.operands[0])) not in (_Kind.EACH, _Kind.POSITIONS):
        return False
    axis = _records_axis(small.operands[0], large.operands[0], count, name)
    if "batch_norm" in name:
        # InstanceNorm lays the records along the channels.
        return bool(arguments.get("training", "with_update" in name)) and axis != 1
    if name in ("index", "index_put"):
        index = dict(enumerate(arguments["indices"])).get(-1 if axis is None else axis)
        return index is not None and kinds.get(id(index)) is not _Kind.POSITIONS
    return name in ("take", "embedding") or (name == "roll" and not arguments["dims"])


def _without_site(tensor: Tensor) -> Tensor:
    if tensor.is_cpu or tensor.is_meta:
        return tensor
    return torch.empty_strided(tensor.shape, tensor.stride(), dtype=tensor.dtype, device=_META)


def _is_spare(call: _Traced, result: Tensor) -> bool:
    """Such as the statistics that a normalisation gives beside its output."""
    return "norm" in call.operation.__name__ and result is not call.results[0]


def _works_along_records(small: _Traced, large: _Traced, count: int, name: str) -> bool:
    first = large.operands[0]
    axis = _records_axis(small.operands[0], first, count, name)
    dims = tree_leaves([large.arguments.get(key) for key in ("dim", "dims")])
    if name not in ("stack", "cat") and any(dim is not None for dim in dims):
        return any(dim is not None and dim % first.dim() == axis for dim in dims)
    if axis is None:
        return False
    if (last := _last_axes(large)) is not None:
        return axis >= first.dim() - last
    return axis != 0 and bool(_BATCH_FIRST.search(name))


def _last_axes(call: _Traced) -> int | None:
    """How many it works along, if it is known to work along its operand's last axes."""
    if "pad" in call.arguments:
        return len(call.arguments["pad"]) // 2
    if "normalized_shape" in call.arguments:
        return len(call.arguments["normalized_shape"])
    if call.name in ("triu", "tril") or "linalg" in call.name:
        return 2
    return int(axes[1]) if (axes := re.search(r"(?:pool|pad)(\d)d", call.name)) else None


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
