"""Limits and measures what one call of a kernel allocates. No other thread feels it."""

from types import TracebackType

import torch

from farpoint.site.kernels.internals import tensor_memory


class Metered:
    """Use it in `with`, on the thread that runs kernels. It swallows the error of a refusal."""

    def __init__(self, limit_bytes: int) -> None:
        self.peak_bytes = 0
        """The most that was held or asked for at a time."""
        self.refused_bytes = 0
        """The largest allocation that was refused. Any result is then void."""
        self._limit_bytes = limit_bytes

    def __enter__(self) -> "Metered":
        self._had_onednn = torch.backends.mkldnn.enabled
        tensor_memory.start_meter(self._limit_bytes)
        return self

    def __exit__(
        self, kind: object, error: BaseException | None, traceback: TracebackType | None
    ) -> bool:
        self.peak_bytes, self.refused_bytes = tensor_memory.stop_meter()
        if not self.refused_bytes:
            return False
        # A batched product that fails in oneDNN switches it off for good, and takes another way.
        torch.backends.mkldnn.enabled = self._had_onednn
        return isinstance(error, MemoryError | RuntimeError)
