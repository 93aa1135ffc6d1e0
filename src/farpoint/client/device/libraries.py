"""Keeps records at their site where a library would move them to the CPU for its own convenience.

MONAI's AUROC loops over the scores in NumPy, for example, although all it returns is one number.
Each replacement acts only on pointers, and only once the researcher has imported its library.
It takes only the inputs that are tested against the library. For others the library's own code
runs, which gives its own result or is refused at the gate.
"""

import functools
import importlib
import math
import threading
from collections.abc import Callable
from types import ModuleType
from typing import Any

import numpy as np
import torch
import wrapt

from farpoint import errors
from farpoint.client import patching, pytorch
from farpoint.client.device import facades
from farpoint.client.pointer import Pointer
from farpoint.client.transport import issue

Function = Callable[..., Any]

_MONAI_QUANTILE_MAX = 1_000_000
_RANKED_DTYPES = (torch.float32, torch.float64, torch.uint8, torch.int16, torch.int32, torch.int64)
_SCALARS: dict[torch.dtype, Any] = {torch.float32: np.float32, torch.float64: np.float64}


class _Assumed(threading.local):
    """In a function of one record, which can read nothing, Kornia's filters run both ways."""

    has_extremes = False
    truth: torch.Tensor | None = None
    """Whether the record has any, if the filter has asked."""


_assumed = _Assumed()


def _ties(scores: torch.Tensor, labels: torch.Tensor) -> tuple[torch.Tensor, ...]:
    """For each score, lowest first: its ties' start and end, and the positives before those."""
    ranked, order = scores.sort()
    start, end = (torch.searchsorted(ranked, ranked, right=side) for side in (False, True))
    positives = torch.nn.functional.pad(labels[order].long().cumsum(0), (1, 0))
    return start, end, positives[start], positives[end]


def _sum_in_order(terms: torch.Tensor) -> float:
    """As a loop rounds it. `sum` adds in a tree, and `cumsum` in float64."""
    slots = torch.zeros(terms.shape, dtype=torch.int64, device=terms.device)
    return float(slots.bincount(terms))


def _roc_auc(scores: torch.Tensor, labels: torch.Tensor, dtype: torch.dtype) -> Any:
    """The Mann-Whitney statistic. MONAI's is exact until the first tie, and then in `dtype`."""
    start, end, below, through = _ties(scores, labels)
    is_last = end == torch.arange(1, len(end) + 1, device=end.device)
    wins = (through - below).double() * (start - below + end - through) / 2 * is_last
    is_exact = (end - start > 1).cumsum(0) == 0
    positives = int(labels.long().sum())
    pairs = positives * (len(labels) - positives)
    if dtype is torch.float64 or (~is_exact).sum() == 0:
        return float(wins.sum()) / pairs
    terms = torch.cat([(wins * is_exact).sum()[None], wins * ~is_exact])
    return _SCALARS[dtype](_sum_in_order(terms.to(dtype))) / pairs


def _average_precision(scores: torch.Tensor, labels: torch.Tensor, dtype: torch.dtype) -> Any:
    start, _, below, through = _ties(scores, labels)
    is_first = start == torch.arange(len(start), device=start.device)
    positives = int(labels.long().sum())
    found = (through - below).to(dtype) * (positives - below).to(dtype)
    terms = found / (len(start) - start).to(dtype) * is_first
    return _SCALARS[dtype](_sum_in_order(terms.flip(0))) / positives


def _scoring(measure: Function, original: Function, scores: Any, labels: Any) -> Any:
    """The original answers for anything but two classes, and does so without reading records."""
    if isinstance(scores, Pointer) and scores.dim() == 1 and scores.shape == labels.shape:
        labels = labels.to(scores.device)
        if labels.unique().tolist() == [0, 1]:
            if scores.isnan().sum():
                raise errors.OperationFailed(
                    "some scores are NaN, and have no rank: leave them out, or use `nan_to_num`"
                )
            return measure(scores.detach().contiguous(), labels.detach(), _counting_dtype(labels))
    return original(scores, labels)


def _counting_dtype(labels: torch.Tensor) -> torch.dtype:
    """MONAI counts in the type that NumPy gives the sum of a Python float and a label."""
    label = torch.zeros(1, dtype=labels.dtype, device="cpu").numpy()[0]
    dtype = torch.from_numpy(np.asarray(0.0 + label)).dtype
    if dtype not in _SCALARS or len(labels) * torch.finfo(dtype).eps > 1:
        raise errors.OperationFailed(
            f"MONAI would count {len(labels)} labels in {dtype}, which is too narrow: use `long()`"
        )
    return dtype


def _convert_data_type(original: Function, data: Any, *args: Any, **kwargs: Any) -> Any:
    """MONAI's crops move the positions of a mask's voxels to the CPU, and then read one."""
    if isinstance(data, Pointer) and kwargs.get("device") == torch.device("cpu"):
        del kwargs["device"]
    return original(data, *args, **kwargs)


def _normalize(
    original: Function, transform: Any, image: Any, sub: Any = None, div: Any = None
) -> Any:
    """`NormalizeIntensity` reads a scan's mean and deviation, unless it is given them."""
    if isinstance(image, Pointer):
        # To MONAI they are numbers, so no gradient passes through them.
        voxels = image.detach().float()
        voxels = voxels[voxels != 0] if transform.nonzero else voxels
        if sub is None and voxels.numel():
            sub = voxels.mean().expand(image.shape)
        if div is None and voxels.numel():
            div = voxels.std(correction=0).expand(image.shape).clone()
    return original(transform, image, sub, div)


def _percentile(original: Function, image: Any, q: Any, *args: Any, **kwargs: Any) -> Any:
    """MONAI hands a large scan to NumPy, since `torch.quantile` has a limit on size."""
    is_plain = isinstance(q, int | float) and 0 <= q <= 100 and not args and not kwargs
    is_large = isinstance(image, Pointer) and image.numel() > _MONAI_QUANTILE_MAX
    if not (is_plain and is_large and image.dtype in _RANKED_DTYPES):
        return original(image, q, *args, **kwargs)
    voxels = image.detach().flatten()
    below, share = divmod((len(voxels) - 1) * (q / 100), 1)
    ranks = (int(below) + 1, min(int(below) + 2, len(voxels)))
    low, high = (voxels.kthvalue(rank).values for rank in ranks)
    # NumPy's formula, which subtracts in the scan's own type.
    gap = (high - low).double()
    result = low.double() + gap * share if share < 0.5 else high.double() - gap * (1 - share)
    return result.masked_fill(voxels.isnan().any(), math.nan).to(image.dtype)


def _adjust_contrast(original: Function, transform: Any, img: Any, gamma: Any = None) -> Any:
    """The gamma transform, which in MONAI reads the scan's range as a Python number."""
    if not isinstance(img, Pointer):
        return original(transform, img, gamma)
    given = -img if transform.invert_image else img
    statistics = (given.mean(), given.std()) if transform.retain_stats else None
    low = given.min()
    span = given.max() - low
    unit = (given - low) / (span.detach() + 1e-7)
    result = unit ** (transform.gamma if gamma is None else gamma) * span + low
    if statistics:
        result = result - result.mean()
        result = statistics[1] * (result / (result.std() + 1e-8)) + statistics[0]
    return -result if transform.invert_image else result


def _bias_field(original: Function, transform: Any, img: Any, *args: Any, **kwargs: Any) -> Any:
    """MONAI multiplies by the field in NumPy, in float64, so it is given ones for the scan."""
    if not isinstance(img, Pointer):
        return original(transform, img, *args, **kwargs)
    ones = torch.ones(img.shape, dtype=torch.float64, device="cpu")
    dtype, transform.dtype = transform.dtype, None
    try:
        field = original(transform, ones, *args, **kwargs)
    finally:
        transform.dtype = dtype
    if not transform._do_transform:
        return img
    product = img.detach().contiguous().double() * field.to(img.device)
    convert = importlib.import_module("monai.utils").convert_to_dst_type
    return convert(product, img, dtype=dtype or img.dtype)[0]


def _resample(
    original: Function, transform: Any, img: Any, grid: Any = None, *args: Any, **kwargs: Any
) -> Any:
    """It compares the addresses of a tensor grid and its copy at the site, which has none."""
    if isinstance(img, Pointer) and isinstance(grid, torch.Tensor) and not grid.requires_grad:
        grid = grid.cpu().numpy()
    return original(transform, img, grid, *args, **kwargs)


def _searchsorted(original: Function, ordered: Any, values: Any, right: bool = False) -> Any:
    """TorchSurv does this on the CPU whenever times are tied."""
    if isinstance(ordered, Pointer):
        return torch.searchsorted(ordered, values.to(ordered.device), right=right)
    return original(ordered, values, right)


def _normalize_logits(original: Function, tensor: Any, normalization: Any) -> Any:
    """On the CPU alone, TorchMetrics takes a NaN to show that the scores are no probabilities."""
    if not (isinstance(tensor, Pointer) and tensor.is_floating_point() and normalization):
        return original(tensor, normalization)
    missing = tensor.isnan()
    result = original(tensor.masked_fill(missing, 2), normalization)
    spoilt = missing if normalization == "sigmoid" else missing.any(1, keepdim=True)
    return result.masked_fill(spoilt, math.nan)


def _pearson(original: Function, *args: Any) -> Any:
    """On the CPU alone, TorchMetrics turns float16 into bfloat16."""
    is_half = any(isinstance(each, Pointer) and each.dtype is torch.float16 for each in args)
    return facades.run(original, *args) if is_half else original(*args)


def _has_extremes(original: Function, image: Any, terms: int) -> Any:
    """Kornia reads the extremes themselves. Only a yes or no about them may leave a site."""
    if not isinstance(image, Pointer):
        return original(image, terms)
    if not original(torch.full((min(image.numel(), 1),), math.nan, device="cpu"), terms):
        return False
    is_within = image.detach().abs().double() <= torch.finfo(image.dtype).max / (2 * terms)
    truth = (~is_within).sum() > 0
    if issue.diversion_id() is None:
        return bool(truth)
    _assumed.truth = truth
    return _assumed.has_extremes


def _filter_both_ways(original: Function, *args: Any, **kwargs: Any) -> Any:
    """The filters are linear, so the way that is not chosen adds only zeros to a gradient."""
    if torch.compiler.is_compiling() or issue.diversion_id() is None:
        return original(*args, **kwargs)
    try:
        usual = original(*args, **kwargs)
        if _assumed.truth is None:
            return usual
        _assumed.has_extremes = True
        careful = torch.empty_like(usual).copy_(original(*args, **kwargs))
        return torch.where(_assumed.truth, careful, usual)
    finally:
        _assumed.has_extremes, _assumed.truth = False, None


def _ransac(original: Function, ransac: Any, *args: Any, **kwargs: Any) -> Any:
    """Its branch for the CPU reads memory. It reads the matches anyway, so it runs here."""
    given = [each for each in (*args, *kwargs.values()) if isinstance(each, Pointer)]
    if not given:
        return original(ransac, *args, **kwargs)
    args, kwargs = pytorch.map_only(Pointer, torch.Tensor.cpu, (args, kwargs))
    return tuple(each.to(given[0].device) for each in original(ransac, *args, **kwargs))


_REPLACEMENTS: list[tuple[str, str, Function]] = [
    ("monai.metrics.rocauc", "_calculate", functools.partial(_scoring, _roc_auc)),
    (
        "monai.metrics.average_precision",
        "_calculate",
        functools.partial(_scoring, _average_precision),
    ),
    ("monai.transforms.utils", "convert_data_type", _convert_data_type),
    ("monai.transforms.intensity.array", "NormalizeIntensity._normalize", _normalize),
    ("monai.transforms.intensity.array", "percentile", _percentile),
    ("monai.transforms.intensity.array", "AdjustContrast.__call__", _adjust_contrast),
    ("monai.transforms.intensity.array", "RandBiasField.__call__", _bias_field),
    ("monai.transforms.spatial.array", "Resample.__call__", _resample),
    ("torchmetrics.utilities.compute", "normalize_logits_if_needed", _normalize_logits),
    ("torchmetrics.functional.regression.pearson", "_pearson_corrcoef_compute", _pearson),
    ("kornia.filters.blur", "_needs_convolution_for_extreme_cpu_values", _has_extremes),
    ("kornia.filters.blur", "box_blur", _filter_both_ways),
    ("kornia.filters.laplacian", "laplacian", _filter_both_ways),
    ("kornia.geometry.ransac", "RANSAC.forward", _ransac),
    ("torchsurv.loss.cox", "_searchsorted", _searchsorted),
]


def adapt_on_import() -> None:
    for module, name, replacement in _REPLACEMENTS:
        wrapt.register_post_import_hook(functools.partial(_replace, name, replacement), module)


def _replace(name: str, replacement: Function, module: ModuleType) -> None:
    """A release that no longer has the function is left as it is."""
    try:
        owner, attribute, original = wrapt.resolve_path(module, name)
    except AttributeError:
        return

    if module.__name__.startswith(("kornia.filters", "torchmetrics")):
        # Their other modules import these by name.
        patching.redefine(original, replacement, is_compiled=replacement is _filter_both_ways)
        return

    @functools.wraps(original)
    def replaced(*args: Any, **kwargs: Any) -> Any:
        return replacement(original, *args, **kwargs)

    setattr(owner, attribute, replaced)
