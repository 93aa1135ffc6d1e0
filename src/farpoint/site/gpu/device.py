"""The GPU of one executor. Every call of CUDA itself is here, and its private names in PyTorch."""

import ctypes
import gc
import importlib
import warnings
from collections.abc import Callable
from typing import Any

import torch
from torch import Tensor

from farpoint.errors import SetupError
from farpoint.wire.layout import Layout
from farpoint.wire.tensors import view

GPU, HOST = torch.device("cuda", 0), torch.device("cpu")
ALIGNMENT_BYTES = 512
"""That of CUDA's allocator. A kernel may add in another order at another alignment."""

_C: Any = torch._C

Pool = Any
"""Memory that graphs share for their intermediates. It ends with the last of them."""


class DeviceLost(BaseException):
    """CUDA has met an error that lasts until the process ends. No value on the GPU is usable."""


class _FilledAllocations:
    """Inside, all that CUDA's allocator hands out is filled first, in a capture too.

    The allocator has no such switch. But it tells a tracer each new address, and its running
    total gives the size.
    """

    byte = 0

    def __init__(self) -> None:
        self._total_bytes: int | None = None
        self._unfilled = 0

    def start(self, stream: int) -> None:
        self._stream = stream
        self._fill = ctypes.CDLL("libcuda.so.1").cuMemsetD8Async
        self._fill.argtypes = (ctypes.c_uint64, ctypes.c_ubyte, ctypes.c_size_t, ctypes.c_void_p)
        _C._activate_gpu_trace()
        tracer = importlib.import_module("torch.cuda._gpu_trace")
        tracer.register_callback_for_memory_allocation(self._allocated)

    def __enter__(self) -> None:
        self._total_bytes, self._unfilled = _requested_bytes(), 0

    def __exit__(self, kind: object, *_: object) -> None:
        seen_bytes, self._total_bytes = self._total_bytes, None
        # PyTorch swallows what a tracer raises.
        if kind is None and (self._unfilled or seen_bytes != _requested_bytes()):
            raise RuntimeError("new memory on the GPU could not be zeroed")

    def _allocated(self, address: int) -> None:
        if self._total_bytes is not None:
            self._unfilled += 1
            before_bytes, self._total_bytes = self._total_bytes, _requested_bytes()
            if not self._fill(address, self.byte, self._total_bytes - before_bytes, self._stream):
                self._unfilled -= 1


zeroed_allocations = _FilledAllocations()


def _requested_bytes() -> int:
    return int(_C._cuda_memoryStats(GPU.index)["requested_bytes"]["all"]["allocated"])


def start() -> None:
    """For an executor's main thread. A process that has done this can no longer fork."""
    try:
        # Graphs cannot be captured on the default stream.
        stream = torch.cuda.Stream(GPU)
    except (AssertionError, RuntimeError) as error:
        cause = str(error).partition("\n")[0]
        raise SetupError(
            f"there is no usable GPU ({cause}): install a driver and a CUDA build of PyTorch, "
            'or set `device` to "cpu"'
        ) from None
    torch.cuda.set_stream(stream)
    # Otherwise one small tensor can keep a large freed block from going back to the driver.
    _C._accelerator_setAllocatorSettings("expandable_segments:True")
    zeroed_allocations.start(stream.cuda_stream)
    torch.backends.cudnn.deterministic = True
    warnings.filterwarnings("ignore", "Synchronization debug mode is a prototype")


def wait() -> None:
    """Returns once the GPU has finished all its work, and only if none of that failed."""
    try:
        torch.cuda.current_stream(GPU).synchronize()
    except RuntimeError as error:
        raise DeviceLost from error


def generator() -> torch.Generator:
    return torch.cuda.default_generators[GPU.index]


def holds(tensor: Tensor) -> bool:
    return tensor.is_cuda


def to_gpu(tensor: Tensor, layout: Layout) -> Tensor:
    """The host's memory is not pinned, so CUDA has read it by the time that this returns."""
    return view(_span(tensor, layout).to(GPU, non_blocking=True, copy=True), layout)


def to_gpu_in_line(tensor: Tensor, layout: Layout) -> Tensor:
    """For a view: the copy is aligned as the view would be if its whole storage had moved."""
    lead_bytes = int(tensor.storage_offset()) * layout.item_bytes % ALIGNMENT_BYTES
    if not (lead_bytes and layout.span_bytes):
        return to_gpu(tensor, layout)
    whole = torch.zeros(lead_bytes + layout.span_bytes, dtype=torch.uint8, device=GPU)
    whole[lead_bytes:].copy_(_span(tensor, layout), non_blocking=True)
    return view(whole, layout, lead_bytes)


def to_host(tensor: Tensor, layout: Layout) -> Tensor:
    wait()
    return view(_span(tensor, layout).to(HOST, copy=True), layout)


def _span(tensor: Tensor, layout: Layout) -> Tensor:
    """Every byte that the tensor spans, gaps included, since other views may reach those."""
    span = torch.empty(0, dtype=torch.uint8, device=tensor.device)
    if layout.span_bytes:
        start = tensor.storage_offset() * layout.item_bytes
        span.set_(tensor.untyped_storage(), start, (layout.span_bytes,), (1,))
    return span


def trains_with_cudnn(values: Tensor, weight: Tensor, epsilon: float) -> bool:
    """For batch normalisation. The weight stands in for the bias and the running statistics."""
    backend = _C._select_batch_norm_backend(values, *[weight] * 4, True, epsilon)
    return bool(backend == _C._BatchNormBackend.Cudnn)


def new_pool() -> Pool:
    return torch.cuda.graph_pool_handle()


def capture(work: Callable[[], None], pool: Pool) -> Callable[[], None]:
    """A function that repeats `work`'s kernels. None runs now, so a failure changes nothing."""
    graph = torch.cuda.CUDAGraph()
    # The graph needs a workspace in its own pool: since PyTorch 2.13 at the latest, the end of any
    # graph frees the stream's, and a replay would then write on whatever came to lie there.
    _C._cuda_clearCublasWorkspaces()
    graph.capture_begin(pool, capture_error_mode="thread_local")
    # A kernel that would wait for the GPU then raises before it can spoil the capture.
    torch.cuda.set_sync_debug_mode("error")
    # So would the collector, if it destroyed another graph.
    was_collecting = gc.isenabled()
    gc.disable()
    try:
        work()
    finally:
        torch.cuda.set_sync_debug_mode("default")
        try:
            graph.capture_end()
        except RuntimeError as error:
            # PyTorch's generator and allocator stay as if the capture went on.
            raise DeviceLost from error
        _C._cuda_clearCublasWorkspaces()
        if was_collecting:
            gc.enable()
    return graph.replay


def total_bytes() -> int:
    return int(torch.cuda.get_device_properties(GPU).total_memory)


def reserved_bytes() -> int:
    """What the allocator has from the driver, in use or not."""
    return torch.cuda.memory_reserved(GPU)


def recent_peak_bytes() -> int:
    """The most that tensors and workspaces took since the last call."""
    peak_bytes = torch.cuda.max_memory_allocated(GPU)
    torch.cuda.reset_peak_memory_stats(GPU)
    return peak_bytes


def limit(size_bytes: int) -> None:
    torch.cuda.set_per_process_memory_fraction(min(size_bytes / total_bytes(), 1.0), GPU)


def trim() -> None:
    wait()
    torch.cuda.empty_cache()
