"""The mix: who runs what, where and when, drawn from a seed."""

import math
import random
from collections import Counter
from collections.abc import Sequence

import torch
from msgspec.structs import replace
from torch import nn

from benchmarks.consortium.load import Load, Researcher, popular_sites
from benchmarks.consortium.mixed.models import ALL_KINDS, HEAVY, KINDS, RECORDS

PERIOD_S = 5
"""Researchers arrive during a period and leave at the end of one."""
OPENING_PERIODS = 5
"""Before the measured window."""
CLOSING_PERIODS = 2
"""After it the load goes on, so that a step under way at its end is timed under load too."""
STARTING_PERIODS = 3
"""A rate counts from this long after the start of the period of arrival: 10 s or more to start."""
MEAN_BYTES = (1_000, 10_000_000)
RESEARCHERS_PER_HEAVY = 150
SLOW_MEANS_SHARE = 0.05
"""Those whose means take longest stay throughout: a short visit would not hold one of them."""
MIN_RECORDS = 4
HELD_OUT = 32


class Job(Researcher, frozen=True, kw_only=True):
    model: str
    sizes: tuple[int, int, int]
    """Width, depth and the extent of the input."""
    batch: int
    epoch_records: int
    """By hand, this leaves a short last batch. The Trainer takes all records, in whole batches."""
    mean_bytes: int
    optimizer: str
    schedule: str | None
    max_grad_norm: float | None
    reads_loss: bool
    """Waits for the loss of every step."""
    checkpoint_every: int | None
    """Steps between evaluations, each with a checkpoint. These researchers also log losses."""
    arrives: int = 0
    leaves: int = 0
    """Like `arrives`, a period's number. The job is present in `range(arrives, leaves)`."""
    is_checked: bool = False
    """Fetches its weights before it leaves, to be compared with one machine's."""
    average_bits: int | None = None
    """Set only by advice."""

    @property
    def link_bytes(self) -> float:
        """What a mean takes of each site's link, each way, if every site sums an equal part."""
        sent_bytes = self.mean_bytes * (self.average_bits or 32) / 32
        return 2 * (len(self.sites) - 1) / len(self.sites) * sent_bytes

    @property
    def uses_trainer(self) -> bool:
        return ALL_KINDS[self.model].uses_trainer

    @property
    def judged(self) -> range:
        """The periods in which this job's rate and stalls count."""
        return range(max(OPENING_PERIODS, self.arrives + STARTING_PERIODS), self.leaves)

    def build(self) -> nn.Module:
        with torch.random.fork_rng(devices=[]):
            torch.default_generator.manual_seed(self.seed)
            return ALL_KINDS[self.model].build(*self.sizes)


class Mix(Load, frozen=True):
    researchers: list[Job]
    mbit_s: list[float | None]
    """Each site's link, each way. None is a link with no cap."""
    zipf: float
    periods: int
    stampede: int
    """The period in which a third of the researchers arrive."""

    @property
    def seconds(self) -> int:
        return (self.periods - OPENING_PERIODS) * PERIOD_S

    def uncapped(self) -> "Mix":
        return replace(self, mbit_s=[None] * len(self.mbit_s))

    def leaving_period(self, job: Job) -> int:
        return job.leaves + CLOSING_PERIODS * (job.leaves == self.periods)


def draw(
    sites: int,
    researchers: int,
    seconds: float,
    seed: int,
    *,
    checked: int = len(ALL_KINDS),
    heavy: int | None = None,
    mbit_s: Sequence[float] | None = None,
) -> Mix:
    """`mbit_s`, if given, is dealt out to the sites in place of drawn links."""
    if sites < 2 or researchers < 1:
        raise SystemExit("the mix needs two sites and one researcher, or more")
    if seconds % PERIOD_S or seconds <= STARTING_PERIODS * PERIOD_S:
        least = (STARTING_PERIODS + 1) * PERIOD_S
        raise SystemExit(f"seconds is {seconds}: give a multiple of {PERIOD_S}, {least} or more")
    source = random.Random(seed)
    zipf = source.uniform(0.6, 1.0)
    window = int(seconds) // PERIOD_S
    periods, stampede = OPENING_PERIODS + window, OPENING_PERIODS + window // 5
    models = [list(KINDS)[number % len(KINDS)] for number in range(researchers)]
    heavy = researchers // RESEARCHERS_PER_HEAVY if heavy is None else min(heavy, researchers)
    for number in source.sample(range(researchers), heavy):
        models[number] = HEAVY
    jobs = []
    for number, model in enumerate(models):
        chosen = popular_sites(source, sites, source.randint(2, min(8, sites)), zipf)
        jobs.append(_job(source, f"r{number:03}", chosen, model))
    rtt_ms, links = [source.uniform(20, 80) for _ in range(sites)], _links(source, sites)
    links = (list(mbit_s) * sites)[:sites] if mbit_s else links
    jobs = _with_checks(source, _with_stays(source, jobs, links, stampede, periods), checked)
    return Mix(rtt_ms, jobs, links, zipf, periods, stampede)


def _with_stays(
    source: random.Random, jobs: list[Job], links: list[float], stampede: int, periods: int
) -> list[Job]:
    sessions = Counter(site for job in jobs for site in job.sites)

    def mean_time(job: Job) -> float:
        return job.link_bytes * max(sessions[site] / links[site] for site in job.sites)

    slowest = sorted(jobs, key=mean_time, reverse=True)[: round(SLOW_MEANS_SHARE * len(jobs))]
    order = source.sample(jobs, len(jobs))
    order.sort(key=lambda job: job.model != HEAVY and job not in slowest)
    stays = [_stay(source, number, stampede, periods) for number in range(len(jobs))]
    stays.sort(key=lambda stay: stay != (0, periods))
    pairs = zip(order, stays, strict=True)
    staying = [replace(job, arrives=arrives, leaves=leaves) for job, (arrives, leaves) in pairs]
    return sorted(staying, key=lambda job: job.name)


def _with_checks(source: random.Random, jobs: list[Job], count: int) -> list[Job]:
    """One of each kind before a second of any."""
    seen, turns = Counter(), {}
    for job in source.sample(jobs, len(jobs)):
        turns[job.name] = seen[job.model]
        seen[job.model] += 1
    chosen = sorted(turns, key=turns.get)[:count]
    return [replace(job, is_checked=job.name in chosen) for job in jobs]


def _stay(source: random.Random, number: int, stampede: int, periods: int) -> tuple[int, int]:
    """Of six, two stay throughout, two come in the stampede, one leaves early and one visits."""
    least = STARTING_PERIODS + 1
    match number % 6:
        case 0 | 3:
            return 0, periods
        case 1 | 4:
            return stampede, periods
        case 2:
            return 0, source.randint((OPENING_PERIODS + periods) // 2, periods - 1)
    arrives = source.randint(1, periods - least - 1)
    return arrives, source.randint(max(arrives + least, OPENING_PERIODS) + 1, periods)


def _links(source: random.Random, sites: int) -> list[float]:
    slow = source.randint(math.ceil(sites / 5), max(sites // 3, math.ceil(sites / 5)))
    fast = round(sites / 10)
    links = [100.0] * slow + [10_000.0] * fast + [1000.0] * (sites - slow - fast)
    return source.sample(links, sites)


def _log_uniform(source: random.Random, least: int, greatest: int) -> int:
    return min(int(math.exp(source.uniform(math.log(least), math.log(greatest + 1)))), greatest)


def _job(source: random.Random, name: str, sites: list[int], model: str) -> Job:
    kind = ALL_KINDS[model]
    mean_bytes = 0
    while not MEAN_BYTES[0] <= mean_bytes <= MEAN_BYTES[1]:
        width = _log_uniform(source, *kind.width)
        sizes = width, source.randint(*kind.depth), source.randint(*kind.extent)
        mean_bytes = sum(parameter.nbytes for parameter in kind.build(*sizes).parameters())
    batch = source.randint(*kind.batch)
    whole = ((RECORDS - HELD_OUT) // batch - 1) * batch
    short = source.randint(MIN_RECORDS, batch - 1)
    every = _log_uniform(source, 1, 100)
    reads_loss = not kind.uses_trainer and source.random() < 1 / 3
    checkpoints = not reads_loss and source.random() < 2 / 3
    return Job(
        name,
        sites,
        source.getrandbits(31),
        every,
        dataset=kind.dataset,
        model=model,
        sizes=sizes,
        batch=batch,
        epoch_records=RECORDS if kind.uses_trainer else whole + short,
        mean_bytes=mean_bytes,
        optimizer=source.choice(["AdamW", "SGD"]),
        schedule=source.choice(["cosine", "steps", None]),
        max_grad_norm=source.choice([1.0, None]),
        reads_loss=reads_loss,
        checkpoint_every=max(500, 100 * every) + source.randrange(500) if checkpoints else None,
    )
