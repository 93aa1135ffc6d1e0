"""The GPU of one executor: starting it, waiting for it, and copying to and from it."""

import warnings

import torch
from torch import Tensor

from farpoint.errors import SetupError
from farpoint.wire.layout import Layout
from farpoint.wire.tensors import view

GPU, HOST = torch.device("cuda", 0), torch.device("cpu")


class DeviceLost(BaseException):
    """CUDA has met an error that lasts until the process ends. No value on the GPU is usable."""


def start() -> None:
    """For an executor's main thread. A process that has done this can no longer fork."""
    try:
        # Graphs cannot be captured on the default stream.
        torch.cuda.set_stream(torch.cuda.Stream(GPU))
    except (AssertionError, RuntimeError) as error:
        cause = str(error).partition("\n")[0]
        raise SetupError(
            f"there is no usable GPU ({cause}): install a driver and a CUDA build of PyTorch, "
            'or set `device` to "cpu"'
        ) from None
    torch.backends.cudnn.deterministic = True
    # Otherwise a float32 convolution keeps 10 bits of each factor, unlike at other sites.
    torch.backends.cudnn.allow_tf32 = False
    warnings.filterwarnings("ignore", "Synchronization debug mode is a prototype")


def wait() -> None:
    """Returns once the GPU has finished all its work, and only if none of that failed."""
    try:
        torch.cuda.current_stream(GPU).synchronize()
    except RuntimeError as error:
        raise DeviceLost from error


def generator() -> torch.Generator:
    return torch.cuda.default_generators[GPU.index]


def copy_to(device: torch.device, tensor: Tensor, layout: Layout) -> Tensor:
    """Every byte that the tensor spans, gaps included, since other views may reach those."""
    span = torch.empty(0, dtype=torch.uint8, device=tensor.device)
    start = tensor.storage_offset() * layout.item_bytes
    if layout.span_bytes:
        span.set_(tensor.untyped_storage(), start, (layout.span_bytes,), (1,))
    return view(span.to(device, copy=True), layout)
