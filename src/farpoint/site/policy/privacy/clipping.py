"""Adds up records' vectors in float64, each scaled down to a norm of at most the clip."""

import math

import torch
from torch import Tensor

_CHUNK_BYTES = 1 << 20
"""Short vectors are clipped several at a time, as many as stay in the processor's cache."""
_CHUNK_ROWS_MAX = 64


class ClippedSum:
    """With no clip it is a plain sum, which a value that is not finite spoils as usual."""

    def __init__(self, elements: int, clip: float | None) -> None:
        self._clip = clip
        self._total = torch.zeros(elements, dtype=torch.float64)
        self._chunk = torch.empty(_chunk_rows(elements), elements, dtype=torch.float64)
        self._rows = self._chunk.unbind()
        self._count = 0

    @staticmethod
    def size_bytes(elements: int) -> int:
        return 8 * elements * (1 + _chunk_rows(elements))

    def add(self, vector: Tensor | None) -> None:
        """None is a record that failed. It keeps its place, so the others add up as they would."""
        row = self._rows[self._count]
        if vector is None:
            row.zero_()
        else:
            row.copy_(vector)
        self._count += 1
        if self._count == len(self._rows):
            self.flush()

    def total(self) -> Tensor:
        self.flush()
        return self._total

    def clear(self) -> None:
        self._count = 0
        self._total.zero_()

    def flush(self) -> None:
        if not self._count:
            return
        chunk, self._count = self._chunk[: self._count], 0
        if self._clip is None:
            self._total += chunk.sum(0)
            return
        scales = []
        for row, norm in zip(
            self._rows, torch.linalg.vector_norm(chunk, dim=1).tolist(), strict=False
        ):
            scales.append(_scale(row, norm, self._clip))
        self._total.addmv_(chunk.t(), torch.tensor(scales, dtype=torch.float64))


def _scale(row: Tensor, norm: float, clip: float) -> float:
    """What to multiply the row by. It changes a row whose norm is not finite."""
    if math.isfinite(norm):
        return clip / norm if norm > clip else 1.0
    largest = torch.linalg.vector_norm(row, math.inf).item()
    if not math.isfinite(largest):
        row.zero_()
        return 1.0
    # Only the squares have overflowed.
    return clip / float(torch.linalg.vector_norm(row.div_(largest)))


def _chunk_rows(elements: int) -> int:
    return min(max(_CHUNK_BYTES // (8 * max(elements, 1)), 1), _CHUNK_ROWS_MAX)
