"""A split sum of coded values, with error feedback in both directions.

The values are laid out in blocks. A route gives each run of blocks to one site, which adds up the
sites' codes for it and sends the code of their mean to all. Each of the two codings adds what it
left out to the next round's values. The bits do not depend on the route.
"""

import math
from collections.abc import Mapping, Sequence
from typing import Any, NamedTuple

import torch
from torch import Tensor

from farpoint.training import packing, quantising
from farpoint.training.averaging import PIECE_BYTES, Weights, mean_of
from farpoint.training.routes import summers_of

Route = tuple[tuple[int, int], ...]
"""For each share in order, the site that adds it up and its number of blocks."""

SHARE_BYTES_MIN = 2048
"""A smaller share would cost more in headers and calls than it spares its link."""
ROUTE_ROUNDS = 64
"""Divided by the bits, the rounds for which a route is kept. A new one moves 32-bit errors."""


class Coder:
    """Codes a value for each element of one site's parameters. With no bits, it is exact."""

    def __init__(self, parameters: list[Tensor], bits: int | None) -> None:
        if not all(each.is_floating_point() for each in parameters):
            raise TypeError("these settings are for real, floating-point parameters only")
        self.parameters, self.bits, self.device = parameters, bits, parameters[0].device
        is_double = any(each.dtype is torch.float64 for each in parameters)
        self.dtype = torch.float64 if is_double else torch.float32
        self._sizes = [each.numel() for each in parameters]
        self.count = sum(self._sizes)
        self.blocks, self.block = quantising.block_shape(self.count)
        self.error = self.zeros(self.blocks) if bits else None

    def zeros(self, blocks: int) -> Tensor:
        return torch.zeros(blocks, self.block, dtype=self.dtype, device=self.device)

    def joined(self, tensors: Sequence[Tensor], padding: Tensor | None = None) -> Tensor:
        if padding is None:
            padding = torch.zeros(self.blocks * self.block - self.count, device=self.device)
        flats = [each.detach().reshape(-1).to(self.dtype) for each in (*tensors, padding)]
        return torch.cat(flats).view(self.blocks, self.block)

    def split(self, blocks: Tensor) -> list[Tensor]:
        parts = blocks.view(-1)[: self.count].split(self._sizes)
        return [part.view(each.shape) for part, each in zip(parts, self.parameters, strict=True)]

    def coded(self, blocks: Tensor) -> Tensor:
        if self.bits is None or self.error is None:
            return blocks
        return quantising.encode_(self.error.add_(blocks), self.bits)

    def decoded(self, codes: Tensor) -> Tensor:
        return quantising.decode(codes, self.bits, self.dtype) if self.bits else codes

    def add_to(self, blocks: Tensor, codes: Tensor) -> None:
        if self.bits:
            blocks.addcmul_(*quantising.factors(codes, self.bits, self.dtype))
        else:
            blocks.add_(codes)


class Routing:
    """The route, and the errors of the means, which lie at the sites that add them up."""

    def __init__(self, coders: Sequence[Coder]) -> None:
        self._coders = coders
        self.route: Route = ()
        self.errors: list[Tensor] = []

    def review(self, rounds: int) -> None:
        """Before the round of that number."""
        coders = self._coders
        if self.route and rounds % math.ceil(ROUTE_ROUNDS / (coders[0].bits or 32)):
            return
        route = _route_for(coders)
        if route != self.route and self.errors:
            runs = packing.recut(self.errors, [length for _, length in route])
            homes = [coders[summer].device for summer, _ in route]
            self.errors = [torch.cat([part.to(home) for part in next(runs)]) for home in homes]
        elif coders[0].bits and not self.errors:
            self.errors = [coders[summer].zeros(length) for summer, length in route]
        self.route = route

    def states(self) -> list[dict[str, Any]]:
        """Each site's errors."""
        shares = list(enumerate(zip(self.route, self.errors, strict=False)))
        return [
            {
                "place": [site, len(self._coders)],
                "error": coder.error,
                "errors of means": {n: error for n, ((at, _), error) in shares if at == site},
            }
            for site, coder in enumerate(self._coders)
        ]

    def load(self, states: Sequence[Mapping[str, Any]]) -> None:
        """If the sites have changed, some of the means' errors may be gone, so all are dropped."""
        found: dict[int, tuple[int, Tensor]] = {}
        for site, (coder, state) in enumerate(zip(self._coders, states, strict=True)):
            if coder.error is not None:
                coder.error.copy_(state["error"])
            found |= {share: (site, error) for share, error in state["errors of means"].items()}
        places = [[site, len(states)] for site in range(len(states))]
        is_same = places == [state["place"] for state in states]
        shares = [found[share] for share in sorted(found)] if is_same else []
        self.route = tuple((site, error.shape[0]) for site, error in shares)
        self.errors = [error.to(self._coders[site].device) for site, error in shares]
        if not self.route:
            self.review(0)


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


def send(coders: Sequence[Coder], route: Route, codes: list[Tensor]) -> Sent:
    parts = [own.split([length for _, length in route]) for own in codes]
    terms = [
        [own[share].to(coders[summer].device, copy=True) for own in parts]
        for share, (summer, _) in enumerate(route)
    ]
    return Sent([own.detach() for own in codes], terms)


@torch.no_grad()
def add_up(
    coders: Sequence[Coder],
    weights: Weights,
    route: Route,
    terms: list[list[Tensor]],
    errors: list[Tensor],
) -> Summed:
    summed = Summed([[] for _ in coders], [])
    for share, (summer, _) in enumerate(route):
        home, parts = coders[summer], terms[share]
        if home.bits:
            values = home.decoded(torch.stack(parts))
            summed.errors.append(mean_of(values.unbind(), weights).add_(errors[share]))
            codes = quantising.encode_(summed.errors[-1], home.bits)
        else:
            codes = mean_of(parts, weights)
        for coder, shares in zip(coders, summed.means, strict=True):
            shares.append(codes.to(coder.device))
    return summed


@torch.no_grad()
def mean_gradients(
    coders: Sequence[Coder],
    weights: Weights,
    route: Route,
    errors: list[Tensor],
    gradients: Sequence[Sequence[Tensor | None]],
) -> tuple[list[list[Tensor | None]], list[Tensor]]:
    """Each site's means, and the new errors. A gradient that no site has stays None."""
    codes = []
    for coder, own in zip(coders, gradients, strict=True):
        pairs = zip(own, coder.parameters, strict=True)
        filled = [torch.zeros_like(like) if each is None else each for each, like in pairs]
        codes.append(coder.coded(coder.joined(filled)))
    summed = add_up(coders, weights, route, send(coders, route, codes).terms, errors)
    is_used = [any(each is not None for each in column) for column in zip(*gradients, strict=True)]
    means: list[list[Tensor | None]] = []
    for coder, shares in zip(coders, summed.means, strict=True):
        parts = coder.split(coder.decoded(torch.cat(shares)))
        triples = zip(coder.parameters, parts, is_used, strict=True)
        means.append([torch.empty_like(p).copy_(x) if used else None for p, x, used in triples])
    return means, summed.errors


def _route_for(coders: Sequence[Coder]) -> Route:
    """Always a split sum: who chooses these settings has a thin link, so bytes outweigh delays."""
    first = coders[0]
    blocks, plain_bytes = first.blocks, first.block * first.dtype.itemsize
    row_bytes = quantising.code_bytes(first.block, first.bits) if first.bits else plain_bytes
    summers = summers_of([each.device for each in coders], 1 << 40) or range(len(coders))
    summers = summers[: max(1, min(blocks, blocks * row_bytes // SHARE_BYTES_MIN))]
    pieces = math.ceil(blocks * plain_bytes / (len(summers) * PIECE_BYTES))
    lengths = packing.equal_lengths(blocks, pieces * len(summers))
    return tuple((summers[share % len(summers)], length) for share, length in enumerate(lengths))
