"""The load: who works where, drawn from a seed."""

import random
from collections import Counter
from typing import Literal

import msgspec

SITES_EACH = 4
Kind = Literal["plan", "op by op", "large", "hoarder"]


class Researcher(msgspec.Struct, frozen=True):
    name: str
    sites: list[int]
    seed: int
    average_every: int
    """1 averages gradients in every step. More averages weights after that many."""
    kind: Kind = "plan"


class Load(msgspec.Struct, frozen=True):
    rtt_ms: list[float]
    researchers: list[Researcher]

    def sessions(self) -> Counter[int]:
        return Counter(site for researcher in self.researchers for site in researcher.sites)


def site_name(number: int) -> str:
    return f"site-{number:02}"


def draw(sites: int, researchers: int, average_every: int, seed: int) -> Load:
    """Round trips of 20 to 80 ms, and four sites a researcher with Zipf 1.0 popularity."""
    source = random.Random(seed)
    popularity = [1 / rank for rank in range(1, sites + 1)]
    drawn = []
    for number in range(researchers):
        chosen: set[int] = set()
        while len(chosen) < min(SITES_EACH, sites):
            chosen.update(source.choices(range(sites), popularity))
        drawn.append(
            Researcher(f"r{number:03}", sorted(chosen), source.getrandbits(31), average_every)
        )
    return Load([source.uniform(20, 80) for _ in range(sites)], drawn)
