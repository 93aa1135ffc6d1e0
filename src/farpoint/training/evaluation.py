"""Means of a metric over all of each site's records."""

import functools
from collections.abc import Mapping, Sequence
from concurrent.futures import Future
from itertools import zip_longest
from typing import Any

import torch
from torch import Tensor, nn

import farpoint as fp
from farpoint.training.batches import Batches
from farpoint.training.member import Member, in_passes
from farpoint.training.settings import Batch, Metric, Settings

_UNNAMED = ""
_Measured = tuple[int, dict[str, Future[Tensor]]]
"""A batch's size and its means."""


@torch.no_grad()
def evaluate(
    members: Sequence[Member],
    models: Sequence[nn.Module],
    datasets: Mapping[str, str],
    metric: Metric,
    settings: Settings,
) -> dict[str, Any]:
    plans, batches = [], []
    for member, model in zip(members, models, strict=True):
        site, dataset = member.site, datasets[member.site.name]
        batches.append(Batches(site, dataset, settings.batch_size, settings.seed).covering())
        measure = functools.partial(_measure, metric, model)
        body = functools.partial(in_passes, measure, site.dataset(dataset))
        plans.append(fp.plan(functools.partial(body, pass_size=settings.micro_batch_size)))
    measured: list[list[_Measured]] = [[] for _ in members]
    # A metric that draws random numbers must not change what training draws next.
    generators = [member.generator for member in members]
    try:
        for turn in zip_longest(*batches):
            for plan, rows, own in zip(plans, turn, measured, strict=True):
                if rows is not None:
                    own.append((len(rows), {k: fp.fetch(mean) for k, mean in plan(rows).items()}))
    finally:
        for member, generator in zip(members, generators, strict=True):
            member.generator = generator
    # Every failure is looked at, so that none is left for the session to raise again.
    failures = [mean.exception() for own in measured for _, means in own for mean in means.values()]
    for failure in filter(None, failures):
        raise failure
    return {member.site.name: _pooled(own) for member, own in zip(members, measured, strict=True)}


def _measure(metric: Metric, model: nn.Module, batch: Batch, share: float) -> dict[str, Tensor]:
    result = metric(model, batch)
    means = dict(result) if isinstance(result, Mapping) else {_UNNAMED: result}
    if not all(isinstance(mean, Tensor) for mean in means.values()):
        raise TypeError("metric must give a tensor or a dict of tensors: means over the batch")
    return means


def _pooled(batches: list[_Measured]) -> Any:
    records = sum(size for size, _ in batches)
    pooled = {}
    for name in batches[0][1]:
        totals = [size * means[name].result().double() for size, means in batches]
        pooled[name] = (torch.stack(totals).sum(0) / records).tolist()
    return pooled.get(_UNNAMED, pooled)
