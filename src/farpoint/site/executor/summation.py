"""Runs a function on one record after another, and keeps their sum. It knows nothing of grants."""

import time
from collections.abc import Callable, Sequence

import torch
from torch import Tensor

from farpoint.site.compiler import StepFailed
from farpoint.site.executor.record_function import BoundFunction, RecordFunction
from farpoint.site.kernels import kernels
from farpoint.site.kernels.internals import free_mkl_buffers
from farpoint.site.policy.privacy.clipping import ClippedSum
from farpoint.wire import tensors

_WARM_UP_S = 0.1
"""Kernels are slower for their first calls, which would lengthen the padding."""
_TIMED_S = 0.01
_MADE_UP_INTEGERS = (0, 1)
"""Tried in turn, since classes are numbered from either."""


class Summation:
    def __init__(
        self,
        function: RecordFunction,
        captured: Sequence[Tensor],
        records: Sequence[memoryview],
        clip: float | None,
    ) -> None:
        """`records` has, for each field, the memory in which `add` finds its rows."""
        self.sum = ClippedSum(function.output.elements, clip)
        self._function = function
        self._bound = BoundFunction(function, captured)
        self._pairs = list(zip(map(tensors.memory, self._bound.fields), records, strict=True))
        self._hides_failures = clip is not None

    def add(self, seeds: Sequence[int]) -> None:
        """One row for each seed."""
        for index, seed in enumerate(seeds):
            self._load(index, seed)
            try:
                output = self._bound.run()
            except Exception:
                if not self._hides_failures:
                    raise
                output = None
            self.sum.add(output)
            del output
        self.sum.flush()

    def rehearse(self, rows: int) -> float:
        """The processor time of a made-up record. Raises a failure that every record would have."""
        run = self._run_that_ends()
        if rows > kernels.CALLS_BEFORE_SPECIALISING:
            self._mean_s(run, kernels.CALLS_BEFORE_SPECIALISING, _WARM_UP_S)
        kernels.freeze()
        return self._mean_s(run, max(rows, 1), _TIMED_S)

    def _run_that_ends(self) -> Callable[[], Tensor]:
        for integer in _MADE_UP_INTEGERS:
            self._make_up(integer)
            try:
                self._bound.run()
                return self._bound.run
            except StepFailed as failed:
                if self._function.fails_on_any_record(failed.index):
                    raise
        self._load(0, 0)
        self._bound.run_past_failures()
        return self._bound.run_past_failures

    def _mean_s(self, run: Callable[[], Tensor], runs_max: int, enough_s: float) -> float:
        began_s, runs = time.process_time(), 0
        while runs < runs_max and not (runs and time.process_time() - began_s > enough_s):
            self._load(0, 0)
            self.sum.add(run())
            runs += 1
        self.sum.flush()
        return (time.process_time() - began_s) / runs

    def _load(self, index: int, seed: int) -> None:
        free_mkl_buffers()
        for buffer, source in self._pairs:
            buffer[:] = source[index * len(buffer) : (index + 1) * len(buffer)]
        if self._function.is_random:
            torch.default_generator.manual_seed(seed)

    def _make_up(self, integer: int) -> None:
        torch.default_generator.manual_seed(0)
        for field in self._bound.fields:
            field.uniform_() if field.is_floating_point() else field.fill_(integer)
        for buffer, source in self._pairs:
            source[: len(buffer)] = buffer
