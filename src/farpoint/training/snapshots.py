"""The copies of a run's state, at the sites, that it can go back to."""

import time
from collections import deque
from collections.abc import Callable
from concurrent.futures import Future
from typing import Any, NamedTuple, Self

from torch import Tensor

import farpoint as fp
from farpoint.training import packing
from farpoint.training.federation import Federation
from farpoint.training.roster import LOSSES
from farpoint.training.state import Frozen, Snapshot, frozen, tensors_at_sites

RESTORE_POINT_EVERY_S = 10.0
"""Going back to a step takes again the steps since the last restore point."""
_PROMPT_BYTES_MAX = 256 << 20
"""A larger state is copied that much less often, so that copying keeps its share of the time."""

States = dict[str, dict[str, Any]]
Parts = dict[str, dict[str, Frozen]]


class Unconfirmed(NamedTuple):
    snapshot: Snapshot
    proofs: list[Future[Tensor]]

    @classmethod
    def of(cls, snapshot: Snapshot) -> Self:
        """A failure spreads to all of a packed segment, so one element of each vouches for it."""
        parts = [part for own in snapshot.parts.values() for part in own.values()]
        return cls(snapshot, [fp.fetch(segment[:1]) for part in parts for segment in part.at_site])

    def confirmed(self) -> Snapshot:
        _wait_for(self.proofs)
        return self.snapshot


def _wait_for(proofs: list[Future[Tensor]]) -> None:
    """Every failure is looked at, so that none is left for the session to raise again."""
    for failure in filter(None, [proof.exception() for proof in proofs]):
        raise failure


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

    def confirmed_states(self, federation: Federation) -> States:
        """From then on, the loss of one site cannot keep another from copying its own state."""
        self.confirm(ahead=0)
        states = federation.states()
        corners = [
            packing.pack([each[(0,) * each.dim()] for each in tensors if each.numel()])
            for tensors in map(tensors_at_sites, states.values())
        ]
        _wait_for([fp.fetch(segment) for own in corners for segment in own])
        return states

    def copy(self, states: States, snapshot_of: Callable[[Parts], Snapshot]) -> Snapshot:
        """It becomes the last even if a site is lost meanwhile, which is then raised."""
        parts, losses = {}, []
        for site, state in states.items():
            try:
                parts[site] = frozen(state)
            except LOSSES as loss:
                losses.append(loss)
        self.last = snapshot = snapshot_of(parts)
        if losses:
            raise losses.pop()
        self.waiting.append(Unconfirmed.of(snapshot))
        return snapshot


class RestorePoint:
    """A finite state no later than the last reported step, for a NaN or a withdrawal."""

    def __init__(self, snapshot: Snapshot | None = None) -> None:
        self._snapshot = snapshot
        self._next: Unconfirmed | None = None
        self._due_s = time.monotonic() + RESTORE_POINT_EVERY_S

    @property
    def snapshot(self) -> Snapshot | None:
        """None if no site had room for one."""
        self.settle(waits=True)
        return self._snapshot

    @property
    def is_old(self) -> bool:
        return time.monotonic() > self._due_s

    @property
    def is_past_the_start(self) -> bool:
        return self._snapshot is not None and self._snapshot.step > 0

    def successor(self, snapshot: Snapshot) -> Unconfirmed:
        parts = next(iter(snapshot.parts.values())).values()
        size_bytes = sum(segment.nbytes for part in parts for segment in part.at_site)
        wait_s = RESTORE_POINT_EVERY_S * max(size_bytes / _PROMPT_BYTES_MAX, 1)
        self._due_s = time.monotonic() + wait_s
        return Unconfirmed.of(snapshot)

    def move_to(self, successor: Unconfirmed) -> None:
        """It takes effect once it is confirmed. Nothing waits for that."""
        self.settle(waits=True)
        self._next = successor

    def settle(self, *, waits: bool) -> None:
        if self._next and (waits or all(each.done() for each in self._next.proofs)):
            failures = [each.exception() for each in self._next.proofs]
            # A state that may not leave its site is whole all the same.
            if all(isinstance(each, fp.ReleaseRefused | None) for each in failures):
                self._snapshot = self._next.snapshot
            self._next = None
