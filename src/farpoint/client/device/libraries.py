"""Keeps records at their site where a library would move them to the CPU for its own convenience.

MONAI's AUROC loops over the scores in NumPy, for example, although all it returns is one number.
Each replacement acts only on pointers, and only once the researcher has imported its library.
"""

import functools
from collections.abc import Callable
from types import ModuleType
from typing import Any

import torch
import wrapt

from farpoint.client.pointer import Pointer

Function = Callable[..., Any]


def _roc_auc(scores: torch.Tensor, labels: torch.Tensor) -> float:
    """The Mann-Whitney statistic, in which tied scores share their ranks."""
    ranked = scores.sort().values
    twice_ranks = sum(torch.searchsorted(ranked, scores, right=side) for side in (False, True)) + 1
    positives, twice_total = int(labels.sum()), int((twice_ranks * labels.long()).sum())
    wins = (twice_total - positives * (positives + 1)) / 2
    return wins / (positives * (len(labels) - positives))


def _average_precision(scores: torch.Tensor, labels: torch.Tensor) -> float:
    ranked, order = (-scores.double()).sort()
    found = labels[order].double()
    at_least = torch.searchsorted(ranked, ranked, right=True)
    return float((found.cumsum(0)[at_least - 1] / at_least * found).sum() / found.sum())


def _scoring(measure: Function, original: Function, scores: Any, labels: Any) -> Any:
    """The original answers for anything but two classes, and does so without reading records."""
    if isinstance(scores, Pointer) and scores.dim() == 1 and scores.shape == labels.shape:
        labels = labels.to(scores.device)
        if labels.unique().tolist() == [0, 1]:
            return measure(scores.detach().contiguous(), labels)
    return original(scores, labels)


def _convert_data_type(original: Function, data: Any, *args: Any, **kwargs: Any) -> Any:
    """MONAI's crops move the positions of a mask's voxels to the CPU, and then read one."""
    if isinstance(data, Pointer) and kwargs.get("device") == torch.device("cpu"):
        del kwargs["device"]
    return original(data, *args, **kwargs)


def _searchsorted(original: Function, ordered: Any, values: Any, right: bool = False) -> Any:
    """TorchSurv does this on the CPU whenever times are tied."""
    if isinstance(ordered, Pointer):
        return torch.searchsorted(ordered, values.to(ordered.device), right=right)
    return original(ordered, values, right)


_REPLACEMENTS: list[tuple[str, str, Function]] = [
    ("monai.metrics.rocauc", "_calculate", functools.partial(_scoring, _roc_auc)),
    (
        "monai.metrics.average_precision",
        "_calculate",
        functools.partial(_scoring, _average_precision),
    ),
    ("monai.transforms.utils", "convert_data_type", _convert_data_type),
    ("torchsurv.loss.cox", "_searchsorted", _searchsorted),
]


def adapt_on_import() -> None:
    for module, name, replacement in _REPLACEMENTS:
        wrapt.register_post_import_hook(functools.partial(_replace, name, replacement), module)


def _replace(name: str, replacement: Function, module: ModuleType) -> None:
    """A release that no longer has the function is left as it is."""
    if (original := getattr(module, name, None)) is not None:
        setattr(module, name, functools.partial(replacement, original))
