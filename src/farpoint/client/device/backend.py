"""`torch.farpoint`: the module through which PyTorch seeds and queries the sites' devices."""

import contextlib
import functools
import threading
from collections.abc import Iterator

import torch

from farpoint.client import default_generator, devices, generators, pytorch
from farpoint.client.device import (
    autocast,
    composites,
    cpu_branches,
    derivatives,
    libraries,
    modules,
    node_hooks,
    registration,
)
from farpoint.client.dispatch import dispatch, repeats, special
from farpoint.client.pointer import Pointer, handlers, location_of, point_at

Device = torch.device | str | int | None


class Backend:
    _initialized = True
    """Without it, activation checkpointing would not restore a site's generator."""

    manual_seed_all = staticmethod(generators.seed_all)

    def __init__(self) -> None:
        self._current = threading.local()

    def is_initialized(self) -> bool:
        return True

    def is_available(self) -> bool:
        """False, so that code which asks for "the accelerator" or pins memory stays on the CPU."""
        return False

    def device_count(self) -> int:
        """Zero, or `fork_rng` would dial every site. `generators` covers those that draw."""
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
        state = generators.save(devices.place_of(self._device(device)))
        return point_at(state, generators.STATE_LAYOUT)

    def set_rng_state(self, state: torch.Tensor, device: Device = None) -> None:
        copy = location_of(state.to(self._device(device), copy=True))[0]
        original = location_of(state)[0] if isinstance(state, Pointer) else None
        generators.load(copy, original, is_afresh=original is None)

    def _device(self, device: Device) -> torch.device:
        device = self.current_device() if device is None else device
        if isinstance(device, int):
            return torch.device(devices.DEVICE_TYPE, device)
        return torch.device(device)


@functools.cache
def register() -> None:
    """Called at the first `connect`, never on import: it breaks CUDA backward in this process."""
    Pointer.handler_for = staticmethod(dispatch.handler_for)
    pytorch.dispatch_directly(Pointer, handlers)
    registration.register_backend(devices.DEVICE_TYPE, Backend())
    generators.watch_threads()
    default_generator.cover_the_sites()
    repeats.start()
    special.register_kernels()
    composites.register_kernels()
    derivatives.register_kernels()
    autocast.register_kernels()
    modules.keep_parameters_when_moving()
    libraries.adapt_on_import()
    cpu_branches.adapt_on_import()
    node_hooks.watch()
    registration.hide_from_the_compiler("farpoint.client")
    registration.import_what_dispatch_needs()
