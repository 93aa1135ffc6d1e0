"""The copies of a run's state, at the sites, that it can go back to."""

import time
from collections import deque
from concurrent.futures import Future
from typing import NamedTuple, Self

from torch import Tensor

import farpoint as fp
from farpoint.training.federation import Federation
from farpoint.training.state import Snapshot

RESTORE_POINT_EVERY_S = 10.0
"""Going back to a step takes again the steps since the last restore point."""


class Unconfirmed(NamedTuple):
    snapshot: Snapshot
    proofs: list[Future[Tensor]]

    @classmethod
    def of(cls, federation: Federation) -> Self:
        """A failure spreads to all of a packed segment, so one element of each vouches for it."""
        snapshot = federation.snapshot()
        parts = [part for own in snapshot.parts.values() for part in own.values()]
        return cls(snapshot, [fp.fetch(segment[:1]) for part in parts for segment in part.at_site])

    def confirmed(self) -> Snapshot:
        """Every failure is looked at, so that none is left for the session to raise again."""
        for failure in filter(None, [proof.exception() for proof in self.proofs]):
            raise failure
        return self.snapshot


class Rounds:
    """The newest round that every site has finished, from which they go on if one is lost."""

    def __init__(self) -> None:
        self.last: Snapshot | None = None
        self.waiting: deque[Unconfirmed] = deque()

    def confirm(self, ahead: int) -> None:
        """Take in those that are confirmed, and wait for all but the newest `ahead`."""
        waiting = self.waiting
        while len(waiting) > ahead or (waiting and all(each.done() for each in waiting[0].proofs)):
            self.last = waiting[0].confirmed()
            waiting.popleft()

    def restart(self, snapshot: Snapshot | None) -> None:
        self.last = snapshot
        self.waiting.clear()


class RestorePoint:
    """A finite state no later than the last reported step.

    Training is deterministic, so any step since then can be reached again. That lets it run ahead
    of its reports and checks, and still stop exactly where one of them says.
    """

    def __init__(self, snapshot: Snapshot | None) -> None:
        self.snapshot = snapshot
        """None for the model as it was given."""
        self._due_s = time.monotonic() + RESTORE_POINT_EVERY_S

    @property
    def step(self) -> int:
        return self.snapshot.step if self.snapshot else 0

    @property
    def is_old(self) -> bool:
        return time.monotonic() > self._due_s

    def successor(self, federation: Federation) -> Unconfirmed | None:
        """None if the state cannot be copied, which only makes going back slower."""
        self._due_s = time.monotonic() + RESTORE_POINT_EVERY_S
        try:
            return Unconfirmed.of(federation)
        except TypeError:
            return None

    def move_to(self, successor: Unconfirmed) -> None:
        try:
            self.snapshot = successor.confirmed()
        except (fp.QuotaExceeded, fp.ReleaseRefused):
            self._due_s = float("inf")

    def renew(self, federation: Federation) -> None:
        if successor := self.successor(federation):
            self.move_to(successor)
