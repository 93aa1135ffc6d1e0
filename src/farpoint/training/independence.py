"""Refuses what would mean something else if each record ran alone, as under the private grant.

A function must pass a trace of its operations. Trials on made-up records can only add a refusal.
"""

from collections.abc import Sequence

import torch
from torch import Tensor, nn
from torch.nn.modules.batchnorm import _BatchNorm
from torch.nn.modules.instancenorm import _InstanceNorm

from farpoint.training.made_up import made_up_batch, tried
from farpoint.training.means import doubt_about_alone
from farpoint.training.records import Records
from farpoint.training.replication import copy_on
from farpoint.training.settings import Metric

_CLASSES = (0, 0, 1, 0, 1, 0, 1, 1, 0, 1, 0, 1)
"""Four groups of three. The first two have fewer of class 1, which shows up class weights."""
_BY_TRIAL = "made-up records show it"
_ROUNDING = 1e-5
_SEEDS, _SPREADS = 6, 5
_SCALE_ROUNDING = 0.02
"""Enough for a loss in 16 bits."""
_CPU = torch.device("cpu")


def check_layers(model: nn.Module) -> None:
    for name, parameter in model.named_parameters():
        if parameter._post_accumulate_grad_hooks:
            raise ValueError(
                f"{name} has a hook for its accumulated gradient, and with privacy none is "
                "accumulated. Use `register_hook`, which sees each record's"
            )
    for name, layer in model.named_modules():
        title = f"the model's layer {name!r} is a {type(layer).__name__}"
        if isinstance(layer, _BatchNorm) and (layer.training or layer.running_mean is None):
            raise ValueError(
                f"{title}, which mixes a batch's records, and with privacy each record runs alone. "
                "Use GroupNorm or LayerNorm, or freeze pretrained statistics with `layer.eval()`"
            )
        if isinstance(layer, _InstanceNorm) and layer.training and layer.track_running_stats:
            raise ValueError(
                f"{title} whose running statistics would carry one record's values to the next, "
                "and with privacy each record runs alone. Give it track_running_stats=False"
            )


def check_loss(loss: Metric, model: nn.Module, records: Records) -> None:
    doubt = doubt_about_alone(loss, model, records.info.fields, records.count)
    if doubt or _couples_records(loss, model, records):
        raise ValueError(
            f"loss may compute across a batch's records: {doubt or _BY_TRIAL}. With privacy each "
            "record runs alone, so contrastive and Cox losses and Dice over a whole batch do not "
            "fit. With class weights or ignored labels, use "
            "`F.cross_entropy(..., reduction='none').mean()`"
        )


def check_scale(loss: Metric, model: nn.Module, records: Records) -> None:
    """A mean stays as it is if every record comes four times. Draws widen what passes."""
    rows, model = torch.tensor([0, 2]), copy_on(model, _CPU).eval()
    values = []
    for seed, batch in [(0, rows.repeat(4)), *((seed, rows) for seed in range(_SEEDS))]:
        if (value := _tried_on(loss, model, records, [batch], seed)) is None:
            return
        values.append(value.double().sum())
    repeated, once = values[0], torch.stack(values[1:])
    allowed = _SCALE_ROUNDING * once.abs().max() + _SPREADS * (once.max() - once.min())
    if (repeated - once[0]).abs() > allowed + _ROUNDING:
        raise ValueError(
            f"loss, or a term of it, depends on the number of records: {_BY_TRIAL}. With privacy "
            "each record runs alone, and the gradients are averaged, so a sum would lose its "
            "weight and `len(batch[...])` is 1. Give the mean over the batch, and scale it by a "
            "fixed number"
        )


def check_metric(metric: Metric, model: nn.Module, records: Records) -> None:
    model = copy_on(model, _CPU).eval()
    doubt = doubt_about_alone(metric, model, records.info.fields, records.count)
    if (
        doubt
        or _couples_records(metric, model, records)
        or _differs_from_mean(metric, model, records)
    ):
        raise ValueError(
            f"metric is not a mean over the batch's records, as far as can be told: "
            f"{doubt or _BY_TRIAL}. With privacy each record runs alone. Measure means, such as "
            "the shares of true and false positives at a few thresholds, and compute the rest "
            "from those"
        )


def _couples_records(function: Metric, model: nn.Module, records: Records) -> bool:
    """If each record adds a term of its own, it cannot matter which halves share a batch.

    That holds with random draws too, since a record keeps its place in the batch.
    """
    a, b, c, d = torch.arange(len(_CLASSES)).split(3)
    halves = [torch.cat(pair) for pair in ((a, b), (c, d), (a, d), (c, b))]
    values = _tried_on(function, model, records, halves)
    return values is not None and _differ(values[:2].mean(0), values[2:].mean(0), values)


def _differs_from_mean(metric: Metric, model: nn.Module, records: Records) -> bool:
    rows = torch.arange(6)
    values = _tried_on(metric, model, records, [rows, *rows.split(1)])
    again = _tried_on(metric, model, records, [rows], seed=1)
    if values is None or again is None or not torch.equal(values[0], again[0]):
        return False
    return _differ(values[0], values[1:].mean(0), values)


def _tried_on(
    function: Metric, model: nn.Module, records: Records, batches: Sequence[Tensor], seed: int = 0
) -> Tensor | None:
    """A row for each batch, or None if made-up records tell nothing."""
    fields = made_up_batch(records.info.fields, _CLASSES)
    values: list[Tensor] = []
    for rows in batches:
        batch = {field: each[rows] for field, each in fields.items()}
        value = tried(function, copy_on(model, _CPU), batch, seed)
        if value is None or (values and value.shape != values[0].shape):
            return None
        values.append(value)
    return torch.stack(values)


def _differ(one: Tensor, other: Tensor, values: Tensor) -> bool:
    rounding = max(_ROUNDING, 2 * torch.finfo(values.dtype).eps)
    return bool(((one - other).abs() > 2 * rounding * values.abs().amax(0)).any())
