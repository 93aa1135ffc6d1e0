"""Which sites add up a mean. The bits are the same by any route."""

import functools
from collections.abc import Sequence
from dataclasses import dataclass

import torch

import farpoint as fp

SPLIT_SAVING_BYTES = 2 << 20
"""A split sum takes a second one-way delay, in which a link of 1 Gbit/s carries about this much."""
FULL_BYTES = 8 << 20
"""What such a link carries in both delays of a split sum between distant sites."""
_GAIN_MIN = 1.2
"""A smaller gain is no reason for another route."""
_ALIKE = 2
"""Equal links can be measured up to this factor apart."""
_SPLIT_KEPT_SIZES = 2
"""A sum stays split while one this many times as large would be."""


@dataclass
class _LastRoute:
    summers: tuple[int, ...] = ()


@functools.lru_cache(maxsize=1024)
def _last_route(homes: tuple[torch.device, ...], size_bytes: int) -> _LastRoute:
    return _LastRoute()


def summers_of(homes: Sequence[torch.device], size_bytes: int) -> tuple[int, ...]:
    """The sites that each add up an equal share and send its mean. None, if all send to all.

    A route is kept while it is about as good as the best, since a change records a plan again.
    """
    sharers, last = [fp.link_sharers(home) for home in homes], _last_route(tuple(homes), size_bytes)
    best = best_summers(sharers, size_bytes * (_SPLIT_KEPT_SIZES if last.summers else 1))
    kept = last.summers
    # Equal shares are the best for equal links, so a passing difference must not outlast itself.
    is_even = len(best) == len(homes)
    if not (best and kept) or is_even or _load(sharers, kept) > _GAIN_MIN * _load(sharers, best):
        last.summers = best
    return last.summers


def best_summers(sharers: Sequence[float], size_bytes: int) -> tuple[int, ...]:
    """The choice that leaves the most crowded link the least to carry."""
    sites, most = len(sharers), max(sharers)
    sharers = [most if _ALIKE * each > most else each for each in sharers]
    quietest = sorted(range(sites), key=sharers.__getitem__)
    choices = [quietest[:count] for count in range(1, sites + 1)]
    summers = min(choices, key=lambda each: _load(sharers, each))
    if _load(sharers, quietest) < _GAIN_MIN * _load(sharers, summers):
        summers = quietest
    whole_bytes = most * (sites - 1) * size_bytes
    saving_bytes = whole_bytes - _load(sharers, summers) * size_bytes
    # Others' bytes pass while this mean is on its way, so they count only on a link that is full.
    is_worth = saving_bytes > SPLIT_SAVING_BYTES * (1 if whole_bytes > FULL_BYTES else most)
    return tuple(sorted(summers)) if is_worth else ()


def _load(sharers: Sequence[float], summers: Sequence[int]) -> float:
    """A summer sends its share to all and the rest once. Any other site sends one whole."""
    copies = 1 + (len(sharers) - 2) / len(summers)
    return max(*sharers, *(sharers[summer] * copies for summer in summers))
