"""The memory that a kernel takes beside its results, such as a converted copy of an operand.

PyTorch does not say how much that is, so the first call of a large signature finds out. It runs
metered, and may allocate what it has been charged. If it is refused more, it is charged more and
runs again. Later calls are charged what it took. MKL's transforms allocate out of the meter's
sight and survive no refusal, so they are charged by a formula.
"""

from collections.abc import Callable, Sequence

import torch

from farpoint import errors
from farpoint.site.executor.heap import Heap
from farpoint.site.kernels.internals import trim_tensor_memory
from farpoint.site.kernels.kernels import Kernel
from farpoint.site.memory.metering import Metered
from farpoint.wire.limits import MIB

Results = Sequence[torch.Tensor | None]

_FREE_BYTES = 32 * MIB
"""An executor runs one kernel at a time, and this much workspace counts as its own overhead."""
_THREAD_BYTES = 16 * MIB
_ELEMENTS_MIN = 1 << 19
_ELEMENTWISE_ELEMENTS_MIN = 1 << 22
_TRIM_ELEMENTS_MIN = 1 << 23
"""Before a kernel this large, the memory that is kept for tensors to come is given back."""
_NEVER_CONVERT = ("copy_", "fill_", "masked_fill_")
_PRODUCTS = ("mm", "addmm", "bmm", "baddbmm")
_SMALL_PRIMES = 2 * 3 * 5 * 7
_TRANSFORM_COPIES, _PADDED_TRANSFORM_COPIES = 4, 26
"""Numbers for each of a signal's samples. A length with a large prime factor is padded."""


class Workspace:
    """For one signature."""

    def __init__(self, kernel: Kernel) -> None:
        self._kernel = kernel
        self._can_repeat = not (kernel.written or kernel.operation.random)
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

    def run(self, work: Callable[[], Results], heap: Heap, threads: int) -> Results:
        """Charge for the kernel and run it. It has changed nothing if it must wait for room."""
        result_bytes = self._kernel.result_bytes
        heap.make_room(result_bytes)
        most_bytes = heap.quota_left_bytes - result_bytes
        if threads in self.known_threads and self.size_bytes <= most_bytes:
            heap.make_room(result_bytes + self.size_bytes)
            return work()
        # What the meter allows beside the charge.
        free_bytes = result_bytes + _FREE_BYTES + _THREAD_BYTES * (threads - 1)
        free_bytes -= (unseen_bytes := _transform_bytes(self._kernel, threads))
        if max(self.least_bytes, result_bytes) > most_bytes + free_bytes:
            raise self._refusal(heap)
        if sum(each.elements for each in self._kernel.operands) >= _TRIM_ELEMENTS_MIN:
            trim_tensor_memory()
        while True:
            charged_bytes = min(max(self.size_bytes, unseen_bytes), most_bytes)
            heap.make_room(result_bytes + charged_bytes)
            limit_bytes = charged_bytes if self._can_repeat else most_bytes
            results: Results = ()
            with Metered(limit_bytes + free_bytes) as metered:
                results = work()
            needed_bytes = metered.peak_bytes - free_bytes
            self.least_bytes = max(self.least_bytes, metered.refused_bytes)
            if not metered.refused_bytes:
                break
            del results
            if limit_bytes == most_bytes:
                raise self._refusal(heap)
            self.size_bytes = max(needed_bytes, charged_bytes * 3 // 2, _FREE_BYTES)
        if needed_bytes > most_bytes:
            # A library took it, which cannot be refused. The next call can.
            self.least_bytes = metered.peak_bytes
        self.size_bytes = max(needed_bytes, self.size_bytes)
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


def _transform_bytes(kernel: Kernel, threads: int) -> int:
    """A little more than the most that MKL was seen to take for a Fourier transform."""
    if not kernel.operation.packet.startswith("_fft_") or not kernel.results:
        return 0
    signal = max(kernel.operands[0], kernel.results[0], key=lambda each: each.elements)
    number_bytes = signal.item_bytes // (2 if "complex" in signal.dtype else 1)
    axes, most_bytes = kernel.signature.arguments.get("dim"), 0
    for axis, length in enumerate(signal.shape):
        is_named = not isinstance(axes, tuple) or axis in axes or axis - len(signal.shape) in axes
        if is_named and length:
            is_padded = pow(_SMALL_PRIMES, length.bit_length(), length)
            copies = _PADDED_TRANSFORM_COPIES if is_padded else _TRANSFORM_COPIES
            workers = min(threads, signal.elements // length)
            most_bytes += length * number_bytes * copies * (workers + 1) // 2
    return most_bytes
