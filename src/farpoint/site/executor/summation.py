"""Runs a function on one record after another, and keeps their sum. It knows nothing of grants.

Its methods are generators that yield wherever other sessions may have a turn. While they run, the
default generator must be the sum's own.
"""

import itertools
import time
import weakref
from collections.abc import Callable, Generator, Iterator, Sequence

import torch
from torch import Tensor

from farpoint.site.compiler import Runner, StepFailed
from farpoint.site.executor.record_function import BoundFunction, RecordFunction
from farpoint.site.kernels.internals import trim_tensor_memory
from farpoint.site.policy.privacy.clipping import ClippedSum
from farpoint.wire import tensors

_WARM_UP_RUNS, _WARM_UP_S = 40, 0.02
"""Kernels are slower for their first calls, which would lengthen the padding."""
_SHORT_S = 0.002
"""A record this short takes several times as long on cold caches, so it gets one untimed run."""
_PART_S_MIN = 1e-5
"""A coarse clock may say 0, and then a turn would have no end."""
_ROWS_A_TRIAL, _TRIALS_MAX = 16, 64
_MADE_UP_INTEGERS = (0, 1)
"""Tried in turn, since classes are numbered from either."""

_record_s: weakref.WeakKeyDictionary[Runner, float] = weakref.WeakKeyDictionary()
"""At each function's last rehearsal."""


class Summation:
    def __init__(
        self, function: RecordFunction, captured: Sequence[Tensor], clip: float | None
    ) -> None:
        self.sum = ClippedSum(function.output.elements, clip)
        self.part_s: list[float] = []
        """The processor time of each part on a made-up record, once `rehearse` has run."""
        self._function = function
        self._bound = BoundFunction(function, captured)
        self._buffers = [tensors.memory(field) for field in self._bound.fields]
        self._hides_failures = clip is not None

    def add(self, fields: Sequence[Tensor], seeds: Sequence[int]) -> Iterator[None]:
        """Each field has a row for each seed. It yields once for each part, failed or not."""
        pairs = list(zip(self._buffers, map(tensors.memory, fields), strict=True))
        for index, seed in enumerate(seeds):
            for buffer, source in pairs:
                buffer[:] = source[index * len(buffer) : (index + 1) * len(buffer)]
            if self._function.is_random:
                torch.default_generator.manual_seed(seed)
            parts_left = len(self._function.parts)
            try:
                for _ in self._bound.run():
                    parts_left -= 1
                    yield
            except Exception:
                if not self._hides_failures:
                    raise
                self.sum.add(None)
            else:
                self.sum.add(self._bound.output)
            if index == len(seeds) - 1:
                self.sum.flush()
            yield from itertools.repeat(None, parts_left)

    def rehearse(self, rows: int) -> Iterator[None]:
        """Times made-up records. Raises a failure that every record would have."""
        trials = min(max(rows // _ROWS_A_TRIAL, 1), _TRIALS_MAX)
        for integer in _MADE_UP_INTEGERS:
            self._make_up(integer)
            try:
                yield from self._time(self._bound.run, trials)
                break
            except StepFailed as failed:
                if self._function.fails_on_any_record(self._bound.part, failed.index):
                    raise
        else:
            yield from self._time(self._bound.run_past_failures, trials)
        self.sum.clear()

    def _time(self, run: Callable[[], Iterator[None]], trials: int) -> Iterator[None]:
        runner = self._function.parts[0].runner
        runs = _WARM_UP_RUNS if runner not in _record_s else int(_record_s[runner] < _SHORT_S)
        warmed_s = 0.0
        for _ in range(runs):
            _record_s[runner] = sum((yield from self._timed(run, 1, is_cold=False)))
            warmed_s += _record_s[runner]
            if warmed_s > _WARM_UP_S:
                break
        self.part_s = yield from self._timed(run, trials, _record_s.get(runner, 0) >= _SHORT_S)
        _record_s[runner] = sum(self.part_s)

    def _timed(
        self, run: Callable[[], Iterator[None]], trials: int, is_cold: bool
    ) -> Generator[None, None, list[float]]:
        """Each part's mean time. A long one fills a turn, and so finds no memory kept for it."""
        cool = trim_tensor_memory if is_cold else lambda: None
        cool()
        part_s = [0.0] * len(self._function.parts)
        for trial in range(trials):
            began_s = time.thread_time()
            for part, _ in enumerate(run()):
                cool()
                part_s[part] += time.thread_time() - began_s
                yield
                began_s = time.thread_time()
            self.sum.add(self._bound.output)
            if trial == trials - 1:
                self.sum.flush()
            cool()
            part_s[-1] += time.thread_time() - began_s
            yield
        return [max(each / trials, _PART_S_MIN) for each in part_s]

    def _make_up(self, integer: int) -> None:
        torch.default_generator.manual_seed(0)
        for field in self._bound.fields:
            field.uniform_() if field.is_floating_point() else field.fill_(integer)
