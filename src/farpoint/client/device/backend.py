"""`torch.farpoint`: the module through which PyTorch seeds and queries the sites' devices."""

import contextlib
import functools
import threading
from collections.abc import Callable, Iterator

import torch

from farpoint.client import devices, pytorch
from farpoint.client.device import autocast, composites, derivatives, libraries, modules, node_hooks
from farpoint.client.dispatch import dispatch, repeats, special
from farpoint.client.pointer import Pointer, handlers, location_of, point_at
from farpoint.client.transport import issue
from farpoint.client.transport.storage import Storage
from farpoint.wire import instructions as ins
from farpoint.wire.layout import Layout
from farpoint.wire.limits import GENERATOR_STATE_BYTES
from farpoint.wire.tensors import interned

_STATE_LAYOUT = interned(Layout.contiguous("uint8", (GENERATOR_STATE_BYTES,)))

Device = torch.device | str | int | None


class Backend:
    _initialized = True
    """Without it, activation checkpointing would not restore a site's generator."""

    def __init__(self, seed_all: Callable[[int], None]) -> None:
        self.manual_seed_all = seed_all
        self._current = threading.local()

    def is_initialized(self) -> bool:
        return True

    def is_available(self) -> bool:
        """False, so that code which asks for "the accelerator" or pins memory stays on the CPU."""
        return False

    def device_count(self) -> int:
        """Zero, so that `fork_rng` and the like touch no site unless they are given one."""
        return 0

    def current_device(self) -> int:
        return getattr(self._current, "index", 0)

    @contextlib.contextmanager
    def device(self, device: Device) -> Iterator[None]:
        """Inside, the generator's state is this device's unless another is named."""
        outer, self._current.index = self.current_device(), self._device(device).index
        try:
            yield
        finally:
            self._current.index = outer

    def get_amp_supported_dtype(self) -> list[torch.dtype]:
        return [torch.bfloat16, torch.float16]

    def _is_in_bad_fork(self) -> bool:
        return False

    def get_rng_state(self, device: Device = None) -> torch.Tensor:
        """The generator's state, as a tensor at its site. Nothing waits."""
        place = devices.place_of(self._device(device))
        storage = Storage(place, GENERATOR_STATE_BYTES)
        issue.issue(place, ins.SaveGenerator(storage.id), issue.PLAIN, (storage,))
        return point_at(storage, _STATE_LAYOUT)

    def set_rng_state(self, state: torch.Tensor, device: Device = None) -> None:
        storage = location_of(state.to(self._device(device), copy=True))[0]
        issue.issue(storage.place, ins.LoadGenerator(storage.id), issue.PLAIN, (storage,))

    def _device(self, device: Device) -> torch.device:
        device = self.current_device() if device is None else device
        if isinstance(device, int):
            return torch.device(devices.DEVICE_TYPE, device)
        return torch.device(device)


@functools.cache
def register(seed_all: Callable[[int], None]) -> None:
    """Called at the first `connect`, never on import: it breaks CUDA backward in this process."""
    Pointer.handler_for = staticmethod(dispatch.handler_for)
    pytorch.dispatch_directly(Pointer, handlers)
    pytorch.register_backend(devices.DEVICE_TYPE, Backend(seed_all))
    repeats.start()
    special.register_kernels()
    composites.register_kernels()
    derivatives.register_kernels()
    autocast.register_kernels()
    modules.keep_parameters_when_moving()
    libraries.adapt_on_import()
    node_hooks.watch()
    pytorch.import_what_dispatch_needs()
