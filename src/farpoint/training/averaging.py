"""Means across sites, with equal bits at each.

Multiplying, adding and dividing real numbers each round an element once, in a kernel's vector body
as in its scalar tail. So the bits do not depend on how tensors are joined or cut, nor on which site
sums which part. Complex products and quotients do, so those tensors are left whole.
"""

import math
import numbers
from collections import deque
from collections.abc import Iterable, Iterator, Mapping, Sequence
from dataclasses import dataclass
from typing import Any, TypeVar, overload

import torch
from torch import Tensor

import farpoint as fp
from farpoint.training import nesting, packing
from farpoint.training.routes import summers_of

K = TypeVar("K")
V = TypeVar("V")
Weights = Sequence[float] | None

PIECE_BYTES, SUMMERS_A_PIECE = 4 << 20, 8
"""A short piece leaves early. With more summers it is longer, since each share is a transfer."""
AHEAD_BYTES = 16 << 20
"""Sent before the oldest piece is summed, so that the links stay busy while the sites add."""


@overload
def average(  # type: ignore[overload-overlap]
    values: Mapping[K, V], weights: Mapping[K, float] | Weights = None
) -> dict[K, V]: ...
@overload
def average(values: Iterable[V], weights: Weights = None) -> list[V]: ...
@torch.no_grad()
def average(values: Any, weights: Any = None) -> Any:
    """`((w0*t0 + w1*t1) + ...) / sum(w)`, with equal bits at each value's site. Nothing waits.

    `values` is a list or a mapping with one value for each site: a tensor, or lists, tuples and
    dicts of tensors. The result has the same structure, in new tensors with no autograd history.
    Integers and booleans keep their type, and their mean is rounded to the nearest, halves upwards.
    Types that are narrower than float32 are weighted and added in that, and rounded once.
    """
    if isinstance(values, Tensor):
        raise TypeError("values is one tensor: give a list or a mapping with each site's value")
    by_key = dict(values) if isinstance(values, Mapping) else dict(enumerate(values))
    if not by_key:
        raise ValueError("values is empty: give a value for each site")
    weights = checked_weights(weights, list(by_key))
    given = list(by_key.values())
    columns = nesting.columns(given, [f"values[{key!r}]" for key in by_key])
    means = _means(columns, weights)
    results = [
        nesting.rebuilt(value, given[0], (column[site] for column in means))
        for site, value in enumerate(given)
    ]
    return dict(zip(by_key, results, strict=True)) if isinstance(values, Mapping) else results


def exchange(tensors: Sequence[Tensor]) -> list[list[Tensor]]:
    """All the tensors at each one's site. Only an operation that reads an arrival waits for it."""
    return [[tensor.to(home.device) for tensor in tensors] for home in tensors]


def mean_of(terms: Sequence[Tensor], weights: Weights) -> Tensor:
    """The weighted mean of tensors that are on one device."""
    first = terms[0]
    if not first.is_floating_point() and not first.is_complex():
        # As offsets from the first, so that equal values stay as they are, however large.
        base = first.long()
        offset = mean_of([(term.long() - base).double() for term in terms], weights)
        return (base + (offset + 0.5).floor().long()).to(first.dtype)
    wide = torch.complex64 if first.is_complex() else torch.float32
    if first.itemsize < wide.itemsize:
        return mean_of([term.to(wide) for term in terms], weights).to(first.dtype)
    if weights is not None:
        terms = [weight * term for weight, term in zip(weights, terms, strict=True)]
    return sum(terms[1:], terms[0]) / (len(terms) if weights is None else sum(weights))


def checked_weights(weights: Any, keys: list[Any]) -> Weights:
    if weights is None:
        return None
    if isinstance(weights, Mapping):
        if weights.keys() != set(keys):
            raise ValueError(f"the weights are for {list(weights)}, but the values for {keys}")
        weights = [weights[key] for key in keys]
    plain: list[Any] = [each.tolist() if isinstance(each, Tensor) else each for each in weights]
    if len(plain) != len(keys):
        raise ValueError(f"there are {len(plain)} weights for {len(keys)} values: give one each")
    if not all(isinstance(each, numbers.Real) for each in plain):
        raise TypeError(f"the weights are {plain}: give real numbers")
    floats = [float(each) for each in plain]
    if not all(each >= 0 for each in floats) or not 0 < sum(floats) < math.inf:
        raise ValueError(f"the weights are {plain}: give finite numbers of 0 or more, not all 0")
    return floats


@dataclass
class _Bundle:
    """Tensors of one type that travel together."""

    positions: list[int]
    tensors: list[list[Tensor]]
    """For each site."""
    means: list[list[Tensor]]
    """For each site, the segments of the mean so far."""


@dataclass
class _Piece:
    """A part of a bundle that has been sent and not yet summed."""

    bundle: _Bundle
    terms: list[list[Tensor]]
    """What each adding site has: the whole piece, or its own share of it."""
    summers: tuple[int, ...]
    size_bytes: int


def _means(columns: list[list[Tensor]], weights: Weights) -> list[list[Tensor]]:
    bundles = _bundles(columns)
    sent: deque[_Piece] = deque()
    for bundle in bundles:
        for piece in _send(bundle):
            sent.append(piece)
            while sum(each.size_bytes for each in sent) - sent[0].size_bytes >= AHEAD_BYTES:
                _add_up(sent.popleft(), weights)
    while sent:
        _add_up(sent.popleft(), weights)
    means: list[list[Tensor]] = [[] for _ in columns]
    for bundle in bundles:
        for tensors, segments in zip(bundle.tensors, bundle.means, strict=True):
            forms = [packing.Form.of(tensor) for tensor in tensors]
            if len(segments) == len(forms) == 1:
                results = [packing.shaped(segments[0], forms[0])]
            else:
                results = packing.unpack(segments, forms)
            for position, result in zip(bundle.positions, results, strict=True):
                means[position].append(result.detach())
    return means


def _bundles(columns: list[list[Tensor]]) -> list[_Bundle]:
    positions: dict[object, list[int]] = {}
    for position, column in enumerate(columns):
        kind = position if column[0].is_complex() else column[0].dtype
        positions.setdefault((kind, *[tensor.device for tensor in column]), []).append(position)
    bundles = []
    for group in positions.values():
        # A backward pass makes the last gradients first, and a plan sends them meanwhile.
        group.reverse()
        tensors = [list(own) for own in zip(*[columns[each] for each in group], strict=True)]
        bundles.append(_Bundle(group, tensors, [[] for _ in tensors]))
    return bundles


def _send(bundle: _Bundle) -> Iterator[_Piece]:
    """Sends one more piece each time that it is resumed."""
    flats = [[tensor.reshape(-1) for tensor in tensors] for tensors in bundle.tensors]
    first, homes = flats[0][0], tuple(own[0].device for own in flats)
    total = sum(flat.shape[0] for flat in flats[0])
    summers = () if first.is_complex() else fp.consult(summers_of, homes, total * first.itemsize)
    piece_bytes = PIECE_BYTES * math.ceil((len(summers) or 1) / SUMMERS_A_PIECE)
    longest = total + 1 if first.is_complex() else piece_bytes // first.itemsize
    pieces = [
        packing.equal_lengths(length, len(summers) or 1)
        for length in packing.lengths_up_to(total, longest)
    ]
    runs = [packing.recut(own, [length for piece in pieces for length in piece]) for own in flats]
    for piece in pieces:
        shares = [[_joined(next(own)) for own in runs] for _ in piece]
        if summers:
            pairs = zip(summers, shares, strict=True)
            terms = [[part.to(homes[summer]) for part in share] for summer, share in pairs]
        else:
            terms = exchange(shares[0])
        yield _Piece(bundle, terms, summers, sum(piece) * first.itemsize)


def _joined(run: list[Tensor]) -> Tensor:
    return run[0].contiguous() if len(run) == 1 else torch.cat(run)


def _add_up(piece: _Piece, weights: Weights) -> None:
    means = [mean_of(terms, weights) for terms in piece.terms]
    for site, segments in enumerate(piece.bundle.means):
        if piece.summers:
            home, pairs = (
                piece.bundle.tensors[site][0].device,
                zip(piece.summers, means, strict=True),
            )
            segments += [mean.to(home, copy=summer != site) for summer, mean in pairs]
        else:
            segments.append(means[site])
