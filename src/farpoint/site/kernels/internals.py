"""The private parts of PyTorch that running kernels needs."""

import ctypes
import functools
import threading
from collections.abc import Callable
from pathlib import Path
from typing import Any, NoReturn

import torch

from farpoint import native
from farpoint.wire.operations import Operation

Function = Callable[..., Any]

_M_PERTURB = -6
_BINDING_MODULES = (torch._C._VariableFunctions, torch._C._nn, torch._C.TensorBase)

tensor_memory = native.load(native.TENSOR_MEMORY)


def library(name: str) -> ctypes.CDLL:
    return ctypes.CDLL(str(next((Path(torch.__file__).parent / "lib").glob(f"{name}.*"))))


class _ZeroedAllocations:
    """While any thread is inside, PyTorch's CPU allocator zeroes all that it hands out."""

    def __init__(self) -> None:
        self.flag = ctypes.c_bool.in_dll(
            library("libc10"), "FLAGS_caffe2_cpu_allocator_do_zero_fill"
        )
        self._lock = threading.Lock()
        self._inside = 0

    def __enter__(self) -> None:
        with self._lock:
            self._inside += 1
            self.flag.value = True

    def __exit__(self, *exception: object) -> None:
        with self._lock:
            self._inside -= 1
            self.flag.value = self._inside > 0

    def around(self, function: Function) -> Function:
        def zeroed(*arguments: Any, **keywords: Any) -> Any:
            with self:
                return function(*arguments, **keywords)

        return zeroed


zeroed_allocations = _ZeroedAllocations()


@functools.cache
def zero_all_allocations() -> None:
    """For the rest of the process's life, with no exemption, and in libraries' own buffers too."""
    zeroed_allocations.__enter__()
    # glibc fills what is freed with this byte, and what it hands out with its complement.
    ctypes.CDLL(None).mallopt(_M_PERTURB, 0xFF)


free_mkl_buffers: Callable[[], object] = getattr(
    library("libtorch_cpu"), "mkl_serv_free_buffers", lambda: None
)
"""MKL keeps copies of operands in them, and reuses them as they are. Some builds have no MKL."""


def adopt_tensor_memory() -> None:
    """Route PyTorch's allocations through `_tensor_memory.c`.

    Call it on the thread that runs kernels, before any has run.
    """
    tensor_memory.install(library("libc10")._handle, library("libtorch_cpu")._handle)
    torch.empty(1)
    if address := tensor_memory.begin():
        zeroed_allocations.flag = ctypes.c_bool.from_address(address)


def trim_tensor_memory() -> None:
    """Give the system the pages that `_tensor_memory.c` keeps for tensors to come."""
    tensor_memory.trim()


def wraps_numbers(packet: str) -> bool:
    """Whether the operation takes a Python number where its schema says Tensor."""
    return bool(torch._C._should_allow_numbers_as_tensors(packet))


def dispatcher_entry(operation: Operation) -> Function:
    entry: Function = operation.overload._op
    return entry


def direct_bindings(operation: Operation) -> list[Function]:
    """Python bindings of the operation's name. They pick an overload by their own rules."""
    found = (getattr(module, operation.packet, None) for module in _BINDING_MODULES)
    return [binding for binding in found if callable(binding)]


class _Intercepted(Exception):
    pass


class _Interceptor:
    """Not a `TorchDispatchMode`, whose first use spends two seconds importing Dynamo."""

    def __torch_dispatch__(
        self, overload: object, types: object, args: object = (), kwargs: object = None
    ) -> NoReturn:
        raise _Intercepted(overload, args, kwargs)


def first_dispatch(call: Callable[[], object]) -> tuple[object, ...] | None:
    """The overload and arguments that `call` hands to the dispatcher. No kernel runs."""
    torch._C._push_on_torch_dispatch_stack(_Interceptor())  # type: ignore[arg-type]
    try:
        call()
    except _Intercepted as intercepted:
        return intercepted.args
    except (TypeError, RuntimeError):
        return None
    finally:
        torch._C._pop_torch_dispatch_stack(None)
    return None
