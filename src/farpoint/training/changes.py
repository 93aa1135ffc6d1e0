"""The bodies of the plans that average a round's change of weights.

The change is laid out in blocks. A route gives each run of blocks to one site, which adds up the
sites' codes for it and sends the code of their mean to all. Each of the two codings adds what it
left out to the next round's values, which is error feedback. The bits do not depend on the route.
"""

import math
from collections.abc import Sequence
from typing import NamedTuple

import torch
from torch import Tensor, nn
from torch.optim import Optimizer

from farpoint.training import packing, quantising
from farpoint.training.averaging import PIECE_BYTES, Weights, mean_of, summers_of
from farpoint.training.settings import OuterOptimizer

Route = tuple[tuple[int, int], ...]
"""For each share in order, the site that adds it up and its number of blocks."""

SHARE_BYTES_MIN = 2048
"""A smaller share would cost more in headers and calls than it spares its link."""


class Replica:
    """One site's parameters, and what it keeps from round to round. Plans guard this whole."""

    def __init__(
        self,
        parameters: list[Tensor],
        bits: int | None,
        overlap: bool,
        outer_optimizer: OuterOptimizer | None,
    ) -> None:
        self.parameters, self.bits, self.device = parameters, bits, parameters[0].device
        is_double = any(each.dtype is torch.float64 for each in parameters)
        self.dtype = torch.float64 if is_double else torch.float32
        self._sizes = [each.numel() for each in parameters]
        shape = quantising.block_shape(sum(self._sizes))
        padding = torch.zeros(math.prod(shape) - sum(self._sizes), device=self.device)
        self.common = self._joined(padding).view(shape)
        """The weights that have equal bits at every site."""
        self.start = self.common.clone() if overlap else self.common
        """Those at which this site began the round."""
        self.error = torch.zeros_like(self.common) if bits else None
        self.outer, self._outer_parameters = None, []
        if outer_optimizer:
            # Copies, since a plan that writes to one of several views is never skipped.
            parts = self._split(self.common)
            self._outer_parameters = [nn.Parameter(each.clone()) for each in parts]
            self.outer = built_on(self._outer_parameters, outer_optimizer)

    def coded_change(self) -> Tensor:
        padding = self.start.view(-1)[sum(self._sizes) :]
        change = self._joined(padding).view(self.start.shape).sub_(self.start)
        if self.bits is None or self.error is None:
            return change
        return quantising.encode_(self.error.add_(change), self.bits)

    def add_to(self, weights: Tensor, codes: Tensor) -> None:
        if self.bits:
            weights.addcmul_(*quantising.factors(codes, self.bits, self.dtype))
        else:
            weights.add_(codes)

    def apply_mean(self, shares: list[Tensor]) -> None:
        codes = torch.cat(shares)
        if self.outer is None:
            return self.add_to(self.common, codes)
        mean = quantising.decode(codes, self.bits, self.dtype) if self.bits else codes
        parts = list(zip(self._outer_parameters, self._split(self.common), strict=True))
        for (parameter, weights), change in zip(parts, self._split(mean), strict=True):
            parameter.copy_(weights).grad = change.neg()
        self.outer.step()
        self.outer.zero_grad()
        for parameter, weights in parts:
            weights.copy_(parameter)

    def common_with(self, shares: list[Tensor]) -> list[Tensor]:
        """Each parameter's common value plus its part of a mean. Nothing changes."""
        self.add_to(weights := self.common.clone(), torch.cat(shares))
        return self._split(weights)

    def begin_round(self) -> None:
        for parameter, values in zip(self.parameters, self._split(self.start), strict=True):
            parameter.copy_(values)

    def _joined(self, padding: Tensor) -> Tensor:
        flats = [each.detach().reshape(-1) for each in self.parameters]
        return torch.cat([each.to(self.dtype) for each in (*flats, padding)])

    def _split(self, blocks: Tensor) -> list[Tensor]:
        parts = blocks.view(-1)[: sum(self._sizes)].split(self._sizes)
        return [part.view(each.shape) for part, each in zip(parts, self.parameters, strict=True)]


class Sent(NamedTuple):
    codes: list[Tensor]
    """Each site's, where it was made."""
    terms: list[list[Tensor]]
    """For each share, every site's part of it, at the site that adds it up."""


class Summed(NamedTuple):
    means: list[list[Tensor]]
    """For each site, every share's code."""
    errors: list[Tensor]
    """For each share, what its code has left out."""


def built_on(parameters: Sequence[nn.Parameter], outer_optimizer: OuterOptimizer) -> Optimizer:
    # A `ParameterList` also suits a function that was written for a model.
    optimizer = outer_optimizer(nn.ParameterList(parameters))
    if not isinstance(optimizer, Optimizer):
        raise TypeError(f"outer_optimizer gave a {type(optimizer).__name__}, not an Optimizer")
    held = {id(each) for group in optimizer.param_groups for each in group["params"]}
    if held != set(map(id, parameters)):
        raise ValueError(
            "the outer optimizer must have exactly the parameters that it is given, as in "
            "`lambda parameters: torch.optim.Adam(parameters, lr=0.01)`"
        )
    return optimizer


def route_for(replicas: Sequence[Replica]) -> Route:
    """Always a split sum: who chooses these settings has a thin link, so bytes outweigh delays."""
    first = replicas[0]
    blocks, block = first.common.shape
    plain_bytes = block * first.dtype.itemsize
    size_bytes = blocks * (quantising.code_bytes(block, first.bits) if first.bits else plain_bytes)
    summers = summers_of([each.device for each in replicas], 1 << 40) or range(len(replicas))
    summers = summers[: max(1, min(blocks, size_bytes // SHARE_BYTES_MIN))]
    pieces = math.ceil(blocks * plain_bytes / (len(summers) * PIECE_BYTES))
    lengths = packing.equal_lengths(blocks, pieces * len(summers))
    return tuple((summers[share % len(summers)], length) for share, length in enumerate(lengths))


def errors_along(replicas: Sequence[Replica], route: Route, errors: list[Tensor]) -> list[Tensor]:
    """The means' errors, moved to the sites of a new route. With none given, they are zeros."""
    homes = [(replicas[summer], length) for summer, length in route]
    if not errors:
        return [torch.zeros_like(home.common[:length]) for home, length in homes if home.bits]
    runs = packing.recut(errors, [length for _, length in route])
    return [torch.cat([part.to(home.device) for part in next(runs)]) for home, _ in homes]


@torch.no_grad()
def whole_round(
    replicas: Sequence[Replica], weights: Weights, route: Route, errors: list[Tensor]
) -> list[Tensor]:
    sent = send(replicas, route, [each.coded_change() for each in replicas])
    summed = add_up(replicas, weights, route, sent.terms, errors)
    for replica, shares in zip(replicas, summed.means, strict=True):
        replica.apply_mean(shares)
        replica.begin_round()
    return summed.errors


@torch.no_grad()
def overlapped_round(
    replicas: Sequence[Replica], route: Route, due: list[list[Tensor]] | None
) -> Sent:
    """Sends this round's changes, and applies the last round's mean. Each site keeps its own."""
    sent = send(replicas, route, [each.coded_change() for each in replicas])
    for site, replica in enumerate(replicas):
        if due is not None:
            replica.apply_mean(due[site])
        replica.add_to(replica.start.copy_(replica.common), sent.codes[site])
        replica.begin_round()
    return sent


def send(replicas: Sequence[Replica], route: Route, codes: list[Tensor]) -> Sent:
    parts = [own.split([length for _, length in route]) for own in codes]
    terms = [
        [own[share].to(replicas[summer].device, copy=True) for own in parts]
        for share, (summer, _) in enumerate(route)
    ]
    return Sent([own.detach() for own in codes], terms)


@torch.no_grad()
def add_up(
    replicas: Sequence[Replica],
    weights: Weights,
    route: Route,
    terms: list[list[Tensor]],
    errors: list[Tensor],
) -> Summed:
    summed = Summed([[] for _ in replicas], [])
    for share, (summer, _) in enumerate(route):
        home, parts = replicas[summer], terms[share]
        if home.bits:
            values = quantising.decode(torch.stack(parts), home.bits, home.dtype)
            summed.errors.append(mean_of(values.unbind(), weights).add_(errors[share]))
            codes = quantising.encode_(summed.errors[-1], home.bits)
        else:
            codes = mean_of(parts, weights)
        for replica, shares in zip(replicas, summed.means, strict=True):
            shares.append(codes.to(replica.device))
    return summed
