"""Which bytes of a dataset's field a call needs, and reading them in the background."""

import functools
import itertools
import time
from collections.abc import Callable, Sequence
from concurrent.futures import Future
from typing import Any, NamedTuple

import numpy as np
import torch
from msgspec.structs import replace

from farpoint.site.kernels.kernels import Kernel
from farpoint.site.kernels.results import ALIGNMENT_BYTES, copy_as
from farpoint.site.store.reader import Reader
from farpoint.wire import tensors
from farpoint.wire.layout import Layout
from farpoint.wire.limits import KIB, MIB

_SEEK_BYTES = 64 * KIB
"""What one more place to read from costs, in bytes that could be read meanwhile."""
_JOB_BYTES_MIN = 2 * MIB
_JOBS_MAX = 4
_GATHERS = ("index.Tensor", "_unsafe_index.Tensor", "index_select.default", "index_select")
_INDEX_TYPES = ("int64", "int32")
_MEMORY_TRIES, _MEMORY_PAUSE_S = 200, 0.05


class Stretches(NamedTuple):
    """Equally long stretches of a field. Equal ones have equal bytes, whenever they are read."""

    reader: Reader
    starts: bytes
    """As 64-bit integers."""
    each_bytes: int

    @classmethod
    def under(cls, reader: Reader, layout: Layout, offset: int) -> "Stretches":
        """A view's span, starting early so that it is aligned as in the whole field."""
        before = offset % ALIGNMENT_BYTES
        return cls(reader, np.int64(offset - before).tobytes(), before + layout.span_bytes)

    @property
    def size_bytes(self) -> int:
        return len(self.starts) // 8 * self.each_bytes

    @property
    def cost_bytes(self) -> int:
        return len(self.starts) // 8 * max(self.each_bytes, _SEEK_BYTES)


class Read:
    """Stretches on their way into memory, end to end."""

    def __init__(
        self, stretches: Stretches, offload: Callable[[Callable[[], Any]], Future[Any]]
    ) -> None:
        self._buffer = torch.empty(stretches.size_bytes, dtype=torch.uint8, device="cpu")
        memory = tensors.memory(self._buffer)
        jobs = min(-(-stretches.cost_bytes // _JOB_BYTES_MIN), _JOBS_MAX)
        starts, each_bytes = np.frombuffer(stretches.starts, np.int64), stretches.each_bytes
        if len(starts) == 1:
            step = -(-each_bytes // jobs // MIB) * MIB or each_bytes
            shares = [
                [(int(starts[0]) + at, memory[at : at + step])] for at in range(0, each_bytes, step)
            ]
        else:
            firsts = [0, *(np.flatnonzero(np.diff(starts) != each_bytes) + 1).tolist(), len(starts)]
            parts = [
                (int(starts[first]), memory[first * each_bytes : stop * each_bytes])
                for first, stop in itertools.pairwise(firsts)
            ]
            shares = [parts[first::jobs] for first in range(min(jobs, len(parts)))]
        self._jobs = [offload(functools.partial(_read, stretches.reader, each)) for each in shares]

    def is_done(self) -> bool:
        return all(job.done() for job in self._jobs)

    def result(self) -> torch.Tensor:
        for job in self._jobs:
            if error := job.exception():
                # A new one, since a traceback through here would keep the buffer in a cycle.
                raise type(error)(*error.args)
        return self._buffer


def _read(reader: Reader, parts: Sequence[tuple[int, memoryview]]) -> None:
    for start, into in parts:
        for _ in range(_MEMORY_TRIES):
            try:
                reader.read(start, into)
                break
            except MemoryError:
                # Another session's kernel is being tried with the process's growth limited.
                time.sleep(_MEMORY_PAUSE_S)
        else:
            raise MemoryError


class Gather(NamedTuple):
    """A call that picks along its first operand's leading axes, and so only copies."""

    indices: tuple[int, ...]
    """The operands that index those axes."""
    part: Layout
    """Of what one index picks."""
    result: Layout
    may_wrap: bool
    """Whether negative indices count from the end."""

    def stretches(
        self, reader: Reader, base: Layout, offset: int, indices: Sequence[torch.Tensor]
    ) -> Stretches:
        """Raises `IndexError` as the kernel would."""
        starts: Any = np.int64(offset)
        for axis, index in enumerate(indices):
            picks, size = index.resolve_neg().numpy().astype(np.int64), base.shape[axis]
            for extreme in (int(picks.min()), int(picks.max())):
                if not (-size if self.may_wrap else 0) <= extreme < size:
                    raise IndexError(
                        f"index {extreme} is out of bounds for dimension {axis} with size {size}"
                    )
            starts = starts + picks % size * (base.stride[axis] * base.item_bytes)
        return Stretches(reader, starts.tobytes(), self.part.span_bytes)

    def result_from(self, buffer: torch.Tensor) -> torch.Tensor:
        if self.is_end_to_end:
            return tensors.view(buffer, self.result)
        return copy_as(tensors.view(buffer, self._found), self.result)

    @property
    def is_end_to_end(self) -> bool:
        """Whether the result's bytes are just those of the stretches."""
        found, result = self._found, self.result
        return (
            result.is_dense
            and found.has_order_of(result)
            and not (found.is_signed or result.is_signed)
        )

    @property
    def _found(self) -> Layout:
        part, result = self.part, self.result
        picks = result.shape[: len(result.shape) - len(part.shape)]
        step = part.span_bytes // part.item_bytes
        strides = [step * each for each in Layout.contiguous(part.dtype, picks).stride]
        return replace(part, shape=result.shape, stride=(*strides, *part.stride))

    @property
    def size_bytes(self) -> int:
        return self.result.elements // self.part.elements * self.part.span_bytes


def gather_of(kernel: Kernel, scalars: Sequence[object]) -> Gather | None:
    return _gather_of(kernel, tuple(scalars)) if kernel.operation.name in _GATHERS else None


@functools.lru_cache(maxsize=1024)
def _gather_of(kernel: Kernel, scalars: tuple[object, ...]) -> Gather | None:
    layouts = kernel.operands
    if not kernel.results or not all(each.elements for each in layouts):
        return None
    base, result = layouts[0], kernel.results[0]
    arguments = kernel.arguments(range(len(layouts)), scalars)
    may_wrap = "indices" in arguments
    indices = arguments["indices"] if may_wrap else [arguments["index"]]
    if arguments["self"] != 0 or not 0 < len(indices) <= len(base.shape) or None in indices:
        return None
    if any(layouts[at].dtype not in _INDEX_TYPES for at in indices):
        return None
    shapes = [layouts[at].shape for at in indices]
    if not may_wrap and (arguments["dim"] not in (0, -len(base.shape)) or len(shapes[0]) != 1):
        return None
    try:
        picks = np.broadcast_shapes(*shapes)
    except ValueError:
        return None
    part = replace(base, shape=base.shape[len(indices) :], stride=base.stride[len(indices) :])
    if (result.dtype, result.shape) != (base.dtype, (*picks, *part.shape)):
        return None
    return Gather(tuple(indices), part, result, may_wrap)
