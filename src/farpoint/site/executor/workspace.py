"""The memory that a kernel takes beside its results, such as a converted copy of an operand.

PyTorch does not say how much that is, so the first call of a large signature finds out. It runs
with the process's growth limited to what it has been charged. If an allocation fails, it is
charged more and runs again. Later calls are charged what sufficed.
"""

import re
from collections.abc import Callable, Sequence
from contextlib import AbstractContextManager

import torch

from farpoint import errors
from farpoint.site.executor.heap import Heap
from farpoint.site.kernels.internals import HAS_TENSOR_MEMORY, headroom, trim_tensor_memory
from farpoint.site.kernels.kernels import Kernel
from farpoint.wire import allow_list
from farpoint.wire.limits import MIB

Results = Sequence[torch.Tensor | None]

_FREE_BYTES = 32 * MIB
"""An executor runs one kernel at a time, and this much workspace counts as its own overhead."""
CODE_BYTES = 16 * MIB
"""Kept from tensors. Short of memory for its code, oneDNN fails for good or gives other bits."""
_THREAD_BYTES = 16 * MIB
_ELEMENTS_MIN = 1 << 19
_ELEMENTWISE_ELEMENTS_MIN = 1 << 22
_TRIM_ELEMENTS_MIN = 1 << 23
"""A kernel this large must not hide its workspace in memory that is kept for tensors to come."""
_PARALLEL_ELEMENTS = 1 << 17
_OUT_OF_MEMORY = re.compile(
    r"bad_alloc|llocate memory|ot enough memory|could not (?:create|execute) a primitive$"
)
_WANTED = re.compile(r"tried to allocate (\d+) bytes")
_NEVER_CONVERT = ("copy_", "fill_", "masked_fill_")
_PRODUCTS = ("mm", "addmm", "bmm", "baddbmm")
_USE_ONEDNN = ("convolution", "mkldnn_rnn")
_MAY_USE_MKL = allow_list.LINEAR_ALGEBRA | allow_list.LAYERS | {"linalg_lstsq"}
"""Short of memory, MKL takes another algorithm with no error, and that gives other bits."""


class Workspace:
    """For one signature. The sessions of an executor share it."""

    def __init__(self, kernel: Kernel) -> None:
        operation = kernel.operation
        self._kernel = kernel
        self._can_repeat = not (kernel.written or operation.random)
        self._may_use_mkl = operation.packet in _MAY_USE_MKL
        # Only our allocator can keep room for oneDNN's code.
        self._can_repeat &= HAS_TENSOR_MEMORY or not operation.packet.startswith(_USE_ONEDNN)
        self.size_bytes = _converted_bytes(kernel) if kernel.written else 0
        self.least_bytes = 0
        """Its largest allocation that has failed."""
        self.known_threads: set[int] = set()
        """The thread counts at which `size_bytes` has sufficed."""

    @classmethod
    def of(cls, kernel: Kernel) -> "Workspace | None":
        """None for a kernel that needs too little to count."""
        operation, layouts = kernel.operation, (*kernel.operands, *(kernel.results or ()))
        if kernel.results is None:
            return cls(kernel)
        if operation.packet in _PRODUCTS and all(
            each.dtype in ("float32", "float64") and len(each.shape) <= 2 and each.is_dense
            for each in layouts
        ):
            return None
        least = _ELEMENTWISE_ELEMENTS_MIN if operation.elementwise else _ELEMENTS_MIN
        return cls(kernel) if sum(each.elements for each in layouts) >= least else None

    def run(
        self,
        work: Callable[[], Results],
        heap: Heap,
        threads: int,
        confine: Callable[[int], AbstractContextManager[object]],
    ) -> Results:
        """Charge for the kernel and run it. It has changed nothing if it must wait for room."""
        result_bytes = self._kernel.result_bytes
        heap.make_room(result_bytes)
        most_bytes = heap.quota_left_bytes - result_bytes
        if threads in self.known_threads and self.size_bytes <= most_bytes:
            heap.make_room(result_bytes + self.size_bytes)
            return work()
        free_bytes = _FREE_BYTES + _THREAD_BYTES * (threads - 1)
        if self.least_bytes > result_bytes + most_bytes + free_bytes:
            raise self._refusal(heap)
        if sum(each.elements for each in self._kernel.operands) >= _TRIM_ELEMENTS_MIN:
            trim_tensor_memory()
        while True:
            charged_bytes = min(max(self.size_bytes, self.least_bytes), most_bytes)
            heap.make_room(result_bytes + charged_bytes)
            limit_bytes = charged_bytes if self._can_repeat else most_bytes
            if self._may_use_mkl and not self._can_repeat:
                results = work()
                break
            _start_threads(threads)
            try:
                with (
                    confine(result_bytes + limit_bytes + free_bytes + CODE_BYTES),
                    headroom(CODE_BYTES),
                ):
                    results = work()
            except (MemoryError, RuntimeError) as error:
                self.least_bytes = max(self.least_bytes, _wanted_bytes(error))
                if limit_bytes == most_bytes:
                    raise self._refusal(heap) from None
                self.size_bytes = max(charged_bytes * 3 // 2, _FREE_BYTES)
                continue
            if self._may_use_mkl:
                del results
                results = work()
            break
        self.size_bytes = max(self.size_bytes, self.least_bytes)
        self.known_threads.add(threads)
        self._forget_if_values_decide()
        return results

    def _refusal(self, heap: Heap) -> errors.QuotaExceeded:
        self._forget_if_values_decide()
        return heap.over_quota("the memory that this kernel works in")

    def _forget_if_values_decide(self) -> None:
        if self._kernel.results is None:
            self.size_bytes = self.least_bytes = 0
            self.known_threads.clear()


def _converted_bytes(kernel: Kernel) -> int:
    """An elementwise kernel first copies its operands to their common type."""
    if not kernel.operation.elementwise or kernel.operation.packet in _NEVER_CONVERT:
        return 0
    layouts = [each for each in kernel.operands if each.shape]
    if len({each.dtype for each in layouts}) < 2:
        return 0
    widest = max(layouts, key=lambda each: ("float" in each.dtype, each.item_bytes))
    return sum(each.elements * widest.item_bytes for each in layouts if each.dtype != widest.dtype)


def _wanted_bytes(error: Exception) -> int:
    """The size of the allocation that failed, or 0 if it is not known. Other errors are raised."""
    if isinstance(error, MemoryError):
        return 0
    if isinstance(error, errors.FarpointError) or not _OUT_OF_MEMORY.search(str(error)):
        raise error
    return int(match[1]) if (match := _WANTED.search(str(error))) else 0


def _start_threads(threads: int) -> None:
    """OpenMP ends the process if it has no memory for a thread's stack."""
    if threads > 1:
        torch.zeros(_PARALLEL_ELEMENTS).add_(1)
