"""PyTorch's own Python picks some formulas by device. A site gets those of the CPU."""

import importlib
import itertools
from typing import Any

import torch

_C: Any = torch._C


def use_those_of_the_cpu(name: str) -> None:
    _tune_linear_cross_entropy_as_on_the_cpu(name)
    _interpolate_as_on_the_cpu(name)
    _average_weights_as_on_the_cpu(name)
    _sum_norms_as_on_the_cpu(name)


def _interpolate_as_on_the_cpu(name: str) -> None:
    """With deterministic algorithms on, `interpolate` sends all other devices to this function."""
    module: Any = importlib.import_module("torch._decomp.decompositions")
    decomposed = module._upsample_linear_vec

    def upsample(image: torch.Tensor, *args: Any) -> Any:
        kernel = _C._nn.upsample_bilinear2d if image.dim() == 4 else _C._nn.upsample_trilinear3d
        return (kernel if image.device.type == name else decomposed)(image, *args)

    module._upsample_linear_vec = upsample


def _average_weights_as_on_the_cpu(name: str) -> None:
    """`AveragedModel` has another formula for devices with `foreach` kernels."""
    module: Any = importlib.import_module("torch.optim.swa_utils")
    others = [each for each in module._get_foreach_kernels_supported_devices() if each != name]
    module._get_foreach_kernels_supported_devices = others.copy


def _sum_norms_as_on_the_cpu(name: str) -> None:
    """Clipping groups the gradients by device, which changes the order in which it adds norms."""
    module: Any = importlib.import_module("torch.nn.utils.clip_grad")
    group = module._group_tensors_by_device_and_dtype

    def group_neighbours(lists: Any, *args: Any, **kwargs: Any) -> Any:
        groups = group(lists, *args, **kwargs)
        devices = {device for device, _ in groups}
        if len(devices) < 2 or all(device.type != name for device in devices):
            return groups
        [given] = lists
        dtypes = list(dict.fromkeys(each.dtype for each in given))
        if len(dtypes) > 1:
            samples = [torch.empty(0, dtype=dtype, device="cpu") for dtype in dtypes]
            dtypes = [dtype for _, dtype in group([samples])]
        ordered = sorted(given, key=lambda each: dtypes.index(each.dtype))
        runs = itertools.groupby(ordered, lambda each: (each.device, each.dtype))
        # Its callers read only the device from a key.
        return {(key[0], at): ([list(run)], []) for at, (key, run) in enumerate(runs)}

    module._group_tensors_by_device_and_dtype = group_neighbours


def _tune_linear_cross_entropy_as_on_the_cpu(name: str) -> None:
    """It picks its precision by device. Older releases lack it."""
    options: Any = getattr(torch.nn, "LinearCrossEntropyOptions", None)
    if options is None:
        return
    adjust = options._adjust

    def adjust_as_on_the_cpu(*args: Any, device: torch.device | None = None, **kwargs: Any) -> Any:
        is_ours = device is not None and device.type == name
        return adjust(*args, device=torch.device("cpu") if is_ours else device, **kwargs)

    options._adjust = adjust_as_on_the_cpu
