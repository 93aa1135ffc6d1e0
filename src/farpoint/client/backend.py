"""`torch.farpoint`: the module through which PyTorch seeds and queries the sites' devices."""

import functools
from collections.abc import Callable

import torch

from farpoint.client import devices, issue, pytorch, special
from farpoint.client.pointer import location_of, point_at
from farpoint.client.storage import Storage
from farpoint.wire import instructions as ins
from farpoint.wire.layout import Layout
from farpoint.wire.limits import GENERATOR_STATE_BYTES
from farpoint.wire.tensors import interned

_STATE_LAYOUT = interned(Layout.contiguous("uint8", (GENERATOR_STATE_BYTES,)))

Device = torch.device | str | int


def _device(device: Device) -> torch.device:
    if isinstance(device, int):
        return torch.device(devices.DEVICE_TYPE, device)
    return torch.device(device)


class Backend:
    def __init__(self, seed_all: Callable[[int], None]) -> None:
        self.manual_seed_all = seed_all

    def is_initialized(self) -> bool:
        return True

    def is_available(self) -> bool:
        return True

    def current_device(self) -> int:
        return 0

    def device_count(self) -> int:
        """Zero, so that `fork_rng` and the like touch no site unless they are given one."""
        return 0

    def _is_in_bad_fork(self) -> bool:
        return False

    def get_rng_state(self, device: Device) -> torch.Tensor:
        """The generator's state, as a tensor at its site. Nothing waits."""
        place = devices.place_of(_device(device))
        storage = Storage(place, GENERATOR_STATE_BYTES)
        issue.issue(place, ins.SaveGenerator(storage.id), issue.PLAIN, (storage,))
        return point_at(storage, _STATE_LAYOUT)

    def set_rng_state(self, state: torch.Tensor, device: Device) -> None:
        storage = location_of(state.to(_device(device), copy=True))[0]
        issue.issue(storage.place, ins.LoadGenerator(storage.id), issue.PLAIN, (storage,))


@functools.cache
def register(seed_all: Callable[[int], None]) -> None:
    """Called at the first `connect`, never on import: it breaks CUDA backward in this process."""
    pytorch.register_backend(devices.DEVICE_TYPE, Backend(seed_all), devices.names_a_site)
    special.register_kernels()
