"""Writes checkpoints while training goes on.

The values come from a snapshot, a portion after each step, so a site's link carries them mostly
during the next forward pass, when no mean is on its way. Every site sends a share of what they
have alike. A thread writes the file once they have all come.
"""

import contextlib
import math
from collections import deque
from collections.abc import Callable, Iterator, Mapping, Sequence
from concurrent.futures import Future, ThreadPoolExecutor
from typing import Any

import torch
from torch import Tensor

import farpoint as fp
from farpoint.training import packing
from farpoint.training.checkpoint_fields import copies_of_fields
from farpoint.training.checkpoints import AtSites, Keeper, OnDisk
from farpoint.training.state import Snapshot

PORTION_BYTES_MIN, PORTION_BYTES_MAX = 256 << 10, 32 << 20
"""For one site and step. A site stops computing while twice the larger waits for its link."""
PORTIONS_MAX = 64
PORTIONS_A_MEAN = 8
"""Where means are large, a portion is this many times smaller than a step's."""


class _Download:
    """Brings a snapshot's fields to this process, in slices."""

    def __init__(self, fields: Mapping[str, Sequence[Tensor]]) -> None:
        """Each field is given as its equal copies at one or more sites."""
        self._unasked: dict[torch.device, deque[tuple[list[Future[Tensor]], Tensor]]] = {}
        self._shares: dict[str, list[list[Future[Tensor]]]] = {}
        self._asked: deque[Future[Tensor]] = deque()
        for name, copies in fields.items():
            lengths = packing.equal_lengths(len(copies[0]), len(copies))
            self._shares[name] = [[] for _ in copies]
            for number, (copy, slices) in enumerate(zip(copies, self._shares[name], strict=True)):
                share = copy.split(lengths)[number]
                self._unasked.setdefault(share.device, deque()).append((slices, share))

    @property
    def unasked_bytes(self) -> int:
        """At the site that has the most left to send."""
        sizes = (sum(share.nbytes for _, share in own) for own in self._unasked.values())
        return max(sizes, default=0)

    def ask(self, size_bytes: float) -> None:
        """For about this much more from each site. Nothing waits."""
        for own in self._unasked.values():
            left_bytes = size_bytes
            while own and left_bytes > 0:
                slices, share = own[0]
                part = share[: math.ceil(min(left_bytes, share.nbytes) / share.itemsize)]
                slices.append(fp.fetch(part))
                self._asked.append(slices[-1])
                left_bytes -= part.nbytes
                if len(part) < len(share):
                    own[0] = slices, share[len(part) :]
                else:
                    own.popleft()

    def has_come(self, *, waits: bool) -> bool:
        """Raises the failure of a slice. It waits only once all have been asked for."""
        is_asked = not any(self._unasked.values())
        while self._asked and ((waits and is_asked) or self._asked[0].done()):
            self._asked.popleft().result()
        return is_asked and not self._asked

    def values(self) -> dict[str, Tensor]:
        values = {}
        while self._shares:
            name, shares = self._shares.popitem()
            values[name] = torch.cat([each.result() for slices in shares for each in slices])
        return values


class Saving:
    """At most one checkpoint is under way. Whatever fails, the last one stays whole."""

    def __init__(self, keeper: Keeper, every: int, terms: Callable[[], dict[str, Any]]) -> None:
        self.keeper, self.every, self.terms = keeper, every, terms
        self.step = 0
        """That of the newest checkpoint that is whole."""
        self.is_owed = False
        """Whether the last that was begun was given up."""
        self._begun_step = 0
        self._download: _Download | None = None
        self._portion_bytes = 0.0
        self._writing: Future[None] | None = None

    @property
    def is_under_way(self) -> bool:
        return bool(self._download or self._writing)

    def begin(self, snapshot: Snapshot, mean_bytes: float) -> None:
        """The last must be finished. `mean_bytes` is what a round averages, for each step."""
        assert not self.is_under_way
        self._begun_step, self.is_owed = snapshot.step, False
        if isinstance(self.keeper, AtSites):
            self.keeper.write(snapshot)
            self.step = snapshot.step
            return
        self._download = _Download(copies_of_fields(snapshot, list(snapshot.parts)))
        size_bytes = self._download.unasked_bytes
        least_bytes = size_bytes / min(PORTIONS_MAX, max(self.every // 2, 1))
        portion_bytes = max(least_bytes, mean_bytes / PORTIONS_A_MEAN, PORTION_BYTES_MIN)
        self._portion_bytes = min(portion_bytes, PORTION_BYTES_MAX)
        if size_bytes <= PORTION_BYTES_MIN:
            self.finish()
        self.go_on()

    def go_on(self) -> None:
        """Call after each step. Raises if the checkpoint has failed."""
        if self._download:
            with self._given_up_on_failure():
                self._download.ask(self._portion_bytes)
                if self._download.has_come(waits=False):
                    self._write()
        elif self._writing and self._writing.done():
            self.finish()

    def finish(self) -> None:
        """Returns once what is under way is on disk."""
        with self._given_up_on_failure():
            if self._download:
                while not self._download.has_come(waits=True):
                    self._download.ask(PORTION_BYTES_MAX)
                self._write()
            if self._writing:
                self._writing.result()
                self._writing, self.step = None, self._begun_step

    def give_up(self) -> None:
        """A file that is being written is waited for, or it could replace a later one."""
        self.is_owed, self._download = self.is_owed or self.is_under_way, None
        if self._writing:
            self._writing.exception()
            self._writing = None

    @contextlib.contextmanager
    def _given_up_on_failure(self) -> Iterator[None]:
        try:
            yield
        except BaseException:
            self.give_up()
            raise

    def _write(self) -> None:
        keeper, download = self.keeper, self._download
        assert download and isinstance(keeper, OnDisk)
        writer = ThreadPoolExecutor(1, "checkpoint")
        self._download, self._writing = None, writer.submit(lambda: keeper.write(download.values()))
        writer.shutdown(wait=False)
