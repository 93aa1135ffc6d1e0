"""Steps that are issued and not yet reported, and the fetching of their losses."""

import time
from collections import deque
from collections.abc import Sequence
from concurrent.futures import Future
from dataclasses import dataclass, field
from typing import Any

import torch
from torch import Tensor

import farpoint as fp
from farpoint.training.journal import Stepped
from farpoint.training.snapshots import Unconfirmed

RECENT_S = 2.0
TOGETHER_S, TOGETHER_MAX = 0.02, 16
"""Fetching its losses is a third of a fast step's cost, so those of this long travel as one."""


@dataclass
class Issued:
    step: int
    losses: dict[str, Tensor]
    """At the sites, until they are asked for."""
    arrivals: dict[str, Future[Tensor]] = field(default_factory=dict)
    position: int | None = None
    """Of this step's loss, if the arrivals hold several."""
    finiteness: list[tuple[str, Future[Tensor]]] = field(default_factory=list)
    restore_point: Unconfirmed | None = None
    entry: Stepped = field(default_factory=lambda: Stepped(None))

    @property
    def has_arrived(self) -> bool:
        return bool(self.arrivals) and all(each.done() for each in self.arrivals.values())

    def loss_values(self) -> dict[str, float]:
        values: dict[str, Any] = {
            name: each.result().tolist() for name, each in self.arrivals.items()
        }
        at = self.position
        return values if at is None else {name: each[at] for name, each in values.items()}


def fetch_losses(steps: Sequence[Issued]) -> None:
    """For those of these steps that have not asked yet, which are the last."""
    due = []
    for issued in reversed(steps):
        if issued.arrivals:
            break
        due.append(issued)
    if not due:
        return
    is_one = len(due) == 1
    arrivals = {
        name: fp.fetch(loss if is_one else torch.stack([issued.losses[name] for issued in due]))
        for name, loss in due[0].losses.items()
    }
    for position, issued in enumerate(due):
        issued.arrivals, issued.position, issued.losses = arrivals, None if is_one else position, {}


class Pace:
    """How fast the sites have lately finished steps."""

    def __init__(self) -> None:
        self._finished_s: deque[float] = deque(maxlen=round(TOGETHER_MAX * RECENT_S / TOGETHER_S))

    def note_step(self) -> None:
        self._finished_s.append(time.monotonic())

    @property
    def recent_steps(self) -> int:
        while self._finished_s and self._finished_s[0] < time.monotonic() - RECENT_S:
            self._finished_s.popleft()
        return len(self._finished_s)

    @property
    def steps_together(self) -> int:
        return max(1, int(self.recent_steps * TOGETHER_S / RECENT_S))
