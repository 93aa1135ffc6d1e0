"""Copies of a model at several sites, and means across them."""

import copy
from collections.abc import Iterable, Mapping, Sequence
from typing import Any, TypeVar

import torch

import farpoint as fp

M = TypeVar("M", bound=torch.nn.Module)


def replicate(module: M, sites: "Iterable[fp.Site] | Mapping[str, fp.Site]") -> list[M]:
    """A copy of the module at each site."""
    targets = sites.values() if isinstance(sites, Mapping) else sites
    return [copy.deepcopy(module).to(site.device) for site in targets]


@torch.no_grad()
def average(values: Sequence[Any], weights: Sequence[float] | None = None) -> list[Any]:
    """`((w0*t0 + w1*t1) + ...) / sum(w)`, with equal bits at each value's site."""
    first = values[0]
    if isinstance(first, Mapping):
        means = average([[value[key] for key in first] for value in values], weights)
        return [dict(zip(first, mean, strict=True)) for mean in means]
    if not isinstance(first, torch.Tensor):
        means = [average(column, weights) for column in zip(*values, strict=True)]
        return [[mean[index] for mean in means] for index in range(len(values))]
    # Every transfer is issued before any sum, so that no send waits behind an arrival.
    gathered = [[tensor.to(home.device) for tensor in values] for home in values]
    return [_mean(terms, weights) for terms in gathered]


def _mean(terms: list[torch.Tensor], weights: Sequence[float] | None) -> torch.Tensor:
    if weights is not None:
        terms = [weight * term for weight, term in zip(weights, terms, strict=True)]
    total = terms[0]
    for term in terms[1:]:
        total = total + term
    return total / (len(terms) if weights is None else sum(weights))
