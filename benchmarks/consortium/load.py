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
    dataset: str = "chest"


class Load(msgspec.Struct, frozen=True):
    rtt_ms: list[float]
    researchers: list[Researcher]

    def sessions(self) -> Counter[int]:
        return Counter(site for researcher in self.researchers for site in researcher.sites)

    def datasets(self) -> list[str]:
        return sorted({researcher.dataset for researcher in self.researchers})


def site_name(number: int) -> str:
    return f"site-{number:02}"


def popular_sites(source: random.Random, sites: int, count: int, zipf: float) -> list[int]:
    popularity = [1 / rank**zipf for rank in range(1, sites + 1)]
    chosen: set[int] = set()
    while len(chosen) < count:
        chosen.update(source.choices(range(sites), popularity))
    return sorted(chosen)


def draw(sites: int, researchers: int, average_every: int, seed: int) -> Load:
    """Round trips of 20 to 80 ms, and four sites a researcher with Zipf 1.0 popularity."""
    source = random.Random(seed)
    drawn = []
    for number in range(researchers):
        chosen = popular_sites(source, sites, min(SITES_EACH, sites), 1)
        drawn.append(Researcher(f"r{number:03}", chosen, source.getrandbits(31), average_every))
    return Load([source.uniform(20, 80) for _ in range(sites)], drawn)
