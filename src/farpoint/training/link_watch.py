"""Notices from the sites' own figures that a run is bound by a link, and says so once."""

import contextlib
import time
from collections.abc import Mapping, Sequence
from dataclasses import dataclass
from typing import NamedTuple

import farpoint as fp
from farpoint.training.advice import Advice, RoundTimes, coded_share
from farpoint.training.member import Member
from farpoint.training.roster import log
from farpoint.training.settings import Settings

WINDOW_S, WINDOW_ROUNDS = 8.0, 2
"""A verdict rests on at least this much training, since a site's figures are up to 2 s old."""
QUEUED_SHARE_MIN = 0.25
"""Of the time. A site sees its bytes queue, which is only a part of their time on the link."""
DELAYS_S = 0.06
"""A split sum's two one-way delays, between sites at a usual distance."""


@dataclass(frozen=True)
class LinkBound:
    site: str
    steps_per_s: float
    advice: Advice | None

    def __str__(self) -> str:
        found = f"the link of {self.site} holds training to {self.steps_per_s:.3g} steps/s"
        if self.advice:
            return f"{found}. In a new Trainer, {self.advice}"
        return f"{found}. No setting is known to be faster at the same accuracy"


class _Reading(NamedTuple):
    step: int
    at_s: float
    sites: "dict[str, fp.Activity]"


class LinkWatch:
    def __init__(self, settings: Settings, checkpoint_every: int | None) -> None:
        self.found: LinkBound | None = None
        self._settings, self._checkpoint_every = settings, checkpoint_every
        self._first: _Reading | None = None

    def restart(self) -> None:
        self._first = None

    def note_step(self, step: int, members: Sequence[Member]) -> None:
        # A checkpoint also fills the links, and no setting of the means would help with that.
        if self._checkpoint_every and (step - 1) % self._checkpoint_every == 0:
            self.restart()
        first, every, now_s = self._first, self._settings.average_every, time.monotonic()
        if self.found or step % every or len(members) < 2:
            return
        if first and (now_s < first.at_s + WINDOW_S or step < first.step + WINDOW_ROUNDS * every):
            return
        sites, self._first = {each.site.name: each.site for each in members}, None
        # Training itself finds out that a site is lost.
        with contextlib.suppress(fp.FarpointError):
            self._first = last = _Reading(step, now_s, {k: v.activity() for k, v in sites.items()})
            if first and first.sites.keys() == sites.keys():
                self.found = verdict(
                    self._settings,
                    sum(each.numel() for each in members[0].averaged),
                    (now_s - first.at_s) / (step - first.step),
                    {name: now.since(first.sites[name]) for name, now in last.sites.items()},
                    {name: fp.link_sharers(site.device) for name, site in sites.items()},
                )
        if self.found:
            log.warning("%s", self.found)


def verdict(
    settings: Settings,
    parameters: int,
    step_s: float,
    used: "Mapping[str, fp.Activity]",
    sharers: Mapping[str, float],
) -> LinkBound | None:
    """A run is bound by a link if its means take longer there than its steps take to compute."""
    if not all(each.at_s > 0 for each in used.values()):
        return None
    every, bits = settings.average_every, settings.average_bits
    queued = {name: each.link_wait_s / each.at_s for name, each in used.items()}
    busy = max((x.cpu_s + x.core_wait_s + x.disk_wait_s) / x.at_s for x in used.values())
    waited = max(max(each.transfer_wait_s / each.at_s for each in used.values()), *queued.values())
    round_s = every * step_s
    link_s = max(min(waited, 1 - busy) * round_s - DELAYS_S, max(queued.values()) * round_s)
    if max(queued.values()) < QUEUED_SHARE_MIN or link_s < max(busy * round_s, round_s / 3):
        return None
    # The peers of a thin link see its queue too.
    site = max(used, key=lambda name: (queued[name] * sharers[name], sharers[name]))
    # An exact mean may go from all to all, but a coded one is always a split sum.
    carried = max(used[site].sent_bytes, used[site].received_bytes) * round_s / used[site].at_s
    split = 2 * (len(used) - 1) / len(used) * 4 * parameters * coded_share(bits)
    mean_s = link_s * min(1, split / max(carried, 1))
    times = RoundTimes(every, bits, busy * step_s, mean_s, DELAYS_S)
    # The comparison of accuracies had no noised or delayed gradients.
    is_compared = not settings.privacy and not settings.delay
    return LinkBound(site, 1 / step_s, times.advice(1 / step_s) if is_compared else None)
