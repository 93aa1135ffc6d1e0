"""The CPU in a GPU's place, so that the code around CUDA is tested on every machine.

A storage is "on the GPU" if it carries a mark, and the host may not read one that does. A graph is
replayed by calling its kernels again. This says nothing about CUDA itself.
"""

import struct

import torch

from farpoint.site import kernel_internals
from farpoint.site.gpu import device, graphs, kernels
from farpoint.wire import tensors


class _Generator:
    """The CPU's, with states of CUDA's size: numbers that stand for its own."""

    def __init__(self):
        self._states = [torch.Generator().get_state()]
        self.manual_seed = torch.default_generator.manual_seed

    def get_state(self):
        self._states.append(torch.get_rng_state())
        return torch.tensor([0, len(self._states) - 1]).view(torch.uint8)

    def set_state(self, state):
        torch.set_rng_state(self._states[struct.unpack("2q", bytes(state.tolist()))[1]])


def _holds(tensor):
    return "on_gpu" in vars(tensor.untyped_storage())


def _marked(function):
    def marking(*arguments):
        results = function(*arguments)
        for tensor in tensors.flatten(results):
            if tensor is not None:
                vars(tensor.untyped_storage())["on_gpu"] = True
        return results

    return marking


def _for_the_host(function):
    def checked(tensor, *arguments):
        assert not _holds(tensor), "the host read the GPU's memory"
        return function(tensor, *arguments)

    return checked


def install():
    generator = _Generator()
    vars(device).update(
        GPU=device.HOST,
        zeroed_allocations=kernel_internals.zeroed_allocations,
        holds=_holds,
        to_gpu=_marked(device.to_gpu),
        to_gpu_in_line=_marked(device.to_gpu_in_line),
        generator=lambda: generator,
        capture=lambda work, pool: work,
        total_bytes=lambda: 1 << 40,
        **dict.fromkeys(("start", "wait", "new_pool", "limit", "trim"), lambda *_: None),
        **dict.fromkeys(("reserved_bytes", "recent_peak_bytes"), lambda: 0),
    )
    kernels.GpuKernel._run_checked = _marked(kernels.GpuKernel._run_checked)
    graphs._allocate = _marked(graphs._allocate)
    tensors.memory = _for_the_host(tensors.memory)
