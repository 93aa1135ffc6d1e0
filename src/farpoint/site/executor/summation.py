"""Runs a function on one record after another, and keeps their sum. It knows nothing of grants.

Its methods are generators that yield wherever other sessions may have a turn. While they run, the
default generator must be the sum's own.
"""

import weakref
from collections.abc import Callable, Generator, Iterator, Sequence

import torch
from torch import Tensor

from farpoint.site.compiler import Runner, StepFailed
from farpoint.site.executor.record_function import BoundFunction, RecordFunction
from farpoint.site.policy.privacy.clipping import ClippedSum
from farpoint.wire import tensors

_WARM_UP_RUNS, _WARM_UP_S = 40, 0.02
"""Kernels are slower for their first calls, which would lengthen the padding."""
_SHORT_S = 0.002
"""A record this short takes several times as long on cold caches, so it gets one untimed run."""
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
        self.record_s = 0.0
        """What a made-up record took, once `rehearse` has run."""
        self._function = function
        self._bound = BoundFunction(function, captured)
        self._buffers = [tensors.memory(field) for field in self._bound.fields]
        self._hides_failures = clip is not None

    def add(self, fields: Sequence[Tensor], seeds: Sequence[int]) -> Iterator[None]:
        """Each field has a row for each seed."""
        pairs = list(zip(self._buffers, map(tensors.memory, fields), strict=True))
        for index, seed in enumerate(seeds):
            for buffer, source in pairs:
                buffer[:] = source[index * len(buffer) : (index + 1) * len(buffer)]
            if self._function.is_random:
                torch.default_generator.manual_seed(seed)
            try:
                yield from self._bound.run()
            except Exception:
                if not self._hides_failures:
                    raise
                self.sum.add(None)
                yield
            else:
                self.sum.add(self._bound.output)

    def rehearse(self, rows: int, worked_s: Callable[[], float]) -> Iterator[None]:
        """Times made-up records. Raises a failure that every record would have."""
        runner = self._function.parts[0].runner
        trials = min(max(rows // _ROWS_A_TRIAL, 1), _TRIALS_MAX)
        for integer in _MADE_UP_INTEGERS:
            self._make_up(integer)
            runs = _WARM_UP_RUNS if runner not in _record_s else int(_record_s[runner] < _SHORT_S)
            until_s = worked_s() + _WARM_UP_S
            for _ in range(runs):
                if not (yield from self._try()) or worked_s() > until_s:
                    break
            self.sum.total()
            began_s, has_worked = worked_s(), True
            for _ in range(trials):
                has_worked &= yield from self._try()
            self.sum.total()
            self.record_s = (worked_s() - began_s) / trials
            if has_worked:
                break
        _record_s[runner] = self.record_s
        self.sum.clear()

    def _make_up(self, integer: int) -> None:
        torch.default_generator.manual_seed(0)
        for field in self._bound.fields:
            field.uniform_() if field.is_floating_point() else field.fill_(integer)

    def _try(self) -> Generator[None, None, bool]:
        try:
            yield from self._bound.run()
        except StepFailed as failed:
            if self._function.fails_on_any_record(self._bound.part, failed.index):
                raise
            return False
        self.sum.add(self._bound.output)
        return True
