"""The private and experimental PyTorch names that the client relies on."""

import contextlib
import functools
import threading
from collections.abc import Callable, Iterator
from typing import Any, TypeVar

import torch
from torch.utils import backend_registration

from farpoint.wire.layout import Layout
from farpoint.wire.tensors import DTYPES

T = TypeVar("T", bound=torch.Tensor)

NO_TORCH_FUNCTION: Any = torch._C._disabled_torch_function_impl
TENSOR_DATA: Any = vars(torch._C.TensorBase)["data"]

_make_wrapper: Any = torch.Tensor._make_wrapper_subclass
_moving_a_module = threading.RLock()


def wrapper(kind: type[T], layout: Layout, offset_bytes: int, device: torch.device) -> T:
    """A tensor with a shape and a device, and no data."""
    offset = offset_bytes and offset_bytes // layout.item_bytes
    dtype = DTYPES[layout.dtype]
    tensor: T = _make_wrapper(
        kind, layout.shape, layout.stride, offset, None, dtype, torch.strided, device
    )
    if layout.conjugated or layout.negated:
        set_signs(tensor, layout)
    return tensor


def set_signs(tensor: torch.Tensor, layout: Layout) -> None:
    torch._C._set_conj(tensor, layout.conjugated)
    torch._C._set_neg(tensor, layout.negated)


def restride(tensor: torch.Tensor, layout: Layout, offset_bytes: int) -> None:
    """Change a wrapper's shape in place."""
    offset = offset_bytes // layout.item_bytes
    model = _make_wrapper(
        type(tensor),
        layout.shape,
        layout.stride,
        offset,
        None,
        tensor.dtype,
        torch.strided,
        tensor.device,
    )
    set_signs(model, layout)
    with torch._C._DisableTorchDispatch():
        TENSOR_DATA.__set__(tensor, model)


def register_backend(name: str, module: object, is_ours: Callable[[Any], bool]) -> None:
    """Make `name` a device type. `is_ours` tells whether a tensor or argument names a site."""
    backend_registration._setup_privateuseone_for_python_backend(name, module)
    _run_backward_on_calling_thread()
    for method in ("to", "cpu"):
        _keep_parameters_when_moving(method, is_ours)


def _run_backward_on_calling_thread() -> None:
    """Autograd has a worker for device 0 only, and the switch that avoids it is per thread."""
    autograd: Any = torch.autograd
    run_backward = autograd._engine_run_backward

    @functools.wraps(run_backward)
    def run_here(*args: Any, **kwargs: Any) -> Any:
        with torch.autograd.set_multithreading_enabled(False):
            return run_backward(*args, **kwargs)

    autograd._engine_run_backward = run_here


@contextlib.contextmanager
def _swapping_parameters() -> Iterator[None]:
    with _moving_a_module:
        before = torch.__future__.get_swap_module_params_on_conversion()
        torch.__future__.set_swap_module_params_on_conversion(True)
        try:
            yield
        finally:
            torch.__future__.set_swap_module_params_on_conversion(before)


def _keep_parameters_when_moving(method: str, is_ours: Callable[[Any], bool]) -> None:
    """Without swapping, a move unties tied weights and leaves optimizers with the old ones."""
    move = getattr(torch.nn.Module, method)

    @functools.wraps(move)
    def move_in_place(module: torch.nn.Module, *args: Any, **kwargs: Any) -> Any:
        involved = (*args, *kwargs.values(), *module.parameters())
        with _swapping_parameters() if any(map(is_ours, involved)) else contextlib.nullcontext():
            return move(module, *args, **kwargs)

    setattr(torch.nn.Module, method, move_in_place)
