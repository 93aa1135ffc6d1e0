"""Gradients and metrics under the private grant, where a site runs each record alone."""

import math
import weakref
from collections.abc import Collection, Mapping, Sequence
from typing import Any

import torch
from torch import Tensor, nn

import farpoint as fp
from farpoint import accounting
from farpoint.training.generators import drawing_afresh
from farpoint.training.learner import Learner, checked_loss
from farpoint.training.privacy import Spending
from farpoint.training.records import Records
from farpoint.training.results import as_numbers, named
from farpoint.training.settings import Batch, Metric, Settings
from farpoint.training.side_by_side import at_each

_FLAG = 0.5
"""What a record adds to say that it was measured. More would take room from its values."""
_DEVIATIONS = 6
"""Noise alone goes this far once in a billion times."""
_turns: "weakref.WeakKeyDictionary[fp.Site, dict[str, object]]" = weakref.WeakKeyDictionary()
"""For each dataset, the run that last summed over it."""


class PrivateLearner(Learner):
    """Its gradient is the noised mean of its records' clipped gradients."""

    clip = noise = 0.0

    def _loss_and_gradients(self, rows: Tensor) -> tuple[Tensor, list[Tensor | None]]:
        """No loss is released. An element of the sum stands in, to show when the step is done."""
        sums = self.data.sum(self._gradients_of, rows, clip=self.clip, noise=self.noise)
        means = [None if each is None else each / max(1, len(rows)) for each in sums]
        return next(each for each in sums if each is not None).reshape(-1)[:1].sum(), means

    def _gradients_of(self, record: Batch) -> tuple[Tensor | None, ...]:
        self._begin_loss(record)
        loss = checked_loss(self._loss(self.model, _batch_of(record)))
        trainable = [each for each in self.held if each.requires_grad]
        gradients = iter(torch.autograd.grad(loss, trainable, allow_unused=True))
        fp.section(None)
        return tuple(next(gradients) if each.requires_grad else None for each in self.held)


def planned_spending(settings: Settings, datasets: Collection[Records]) -> Spending:
    """Every record is used in every pass, so smaller sites have smaller batches."""
    assert settings.privacy
    counts = [each.count for each in datasets]
    steps_per_pass = min(math.ceil(max(counts) / (settings.batch_size or max(counts))), *counts)
    deltas = [each.info.budget.delta for each in datasets if each.info.budget]
    return Spending.planned(settings.privacy, min(deltas, default=accounting.DELTA), steps_per_pass)


def take_turn(datasets: Collection[Records], run: object) -> bool:
    """False if another run came between. A site counts passes for the session, not for a run."""
    is_unbroken = True
    for each in datasets:
        turns = _turns.setdefault(each.site, {})
        is_unbroken &= turns.get(each.selection.dataset) is run
        turns[each.selection.dataset] = run
    return is_unbroken


def check_budgets(datasets: Collection[Records], cost: float, purpose: str) -> None:
    """Before anything is spent at any site."""
    by_site = {each.site.name: each for each in datasets}
    for site, budget in at_each(by_site, lambda site: by_site[site].source.budget()).items():
        if budget and budget.remaining < cost:
            needed, left = (
                accounting.epsilon_of(x, budget.delta) for x in (cost, budget.remaining)
            )
            raise fp.ReleaseRefused(
                f"{purpose} needs epsilon {needed:.3g}, but your privacy budget for "
                f"{by_site[site].title} allows only {left:.3g} more. Spend less, leave the site "
                "out of `sites`, or ask its steward for a larger budget"
            )


@torch.no_grad()
def noised_means(
    metric: Metric,
    models: Sequence[nn.Module],
    datasets: Sequence[Records],
    *,
    bound: float,
    noise: float,
    seed: int,
) -> dict[str, Any]:
    """For each site, the mean of the records' values, each cut to the bound."""
    arrivals = []
    for model, records in zip(models, datasets, strict=True):
        with drawing_afresh(records.site, seed):
            values, flags = records.source.sum(
                lambda record, model=model: _bounded(metric(model, _batch_of(record)), bound),
                records.rows(torch.arange(records.count)),
                clip=1.0,
                noise=noise,
            )
        arrivals.append(({key: fp.fetch(each) for key, each in values.items()}, fp.fetch(flags)))
    results = {}
    for records, (arriving, flags) in zip(datasets, arrivals, strict=True):
        sums = {key: each.result() for key, each in arriving.items()}
        norm = _largest_norm(sums)
        missing = records.count - flags.result().item() * norm / _FLAG
        if missing > _DEVIATIONS * noise * norm / _FLAG:
            raise fp.OperationFailed(
                f"for about {min(missing, records.count):.0f} of the {records.count} records of "
                f"{records.title}, the metric failed, was not finite, or lay outside -{bound:g} "
                f"to {bound:g}. Correct it, or give a larger bound="
            )
        scale = norm * bound / records.count
        results[records.site.name] = as_numbers({key: each * scale for key, each in sums.items()})
    return results


def _batch_of(record: Batch) -> Batch:
    return {field: value[None] for field, value in record.items()}


def _bounded(result: Any, bound: float) -> tuple[dict[str, Tensor], Tensor]:
    """With a norm of 1 at most, so that the site's clip biases nothing."""
    values = {key: each.double() / bound for key, each in named(result, "metric").items()}
    is_within = torch.cat([each.reshape(-1) for each in values.values()]).abs().le(1).all()
    norm = _largest_norm(values)
    cut = {key: each.clamp(-1, 1) / norm for key, each in values.items()}
    return cut, is_within.double() * (_FLAG / norm)


def _largest_norm(values: Mapping[str, Tensor]) -> float:
    return math.sqrt(sum(each.numel() for each in values.values()) + _FLAG**2)
