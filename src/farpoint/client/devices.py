"""Sites as PyTorch devices: `farpoint:0` to `farpoint:127`, handed out on first use."""

import gc
import threading
from typing import Any, Protocol

import torch

from farpoint import errors
from farpoint.client.transport.storage import Place

DEVICE_TYPE = "farpoint"
_DEVICES_MAX = 128


class Tenant(Protocol):
    def place(self) -> Place: ...

    def current_place(self) -> Place | None: ...

    def is_vacated(self) -> bool:
        """Whether its session is closed and no pointer to it lives."""


_tenants: dict[int, Tenant] = {}
"""Oldest first."""
_lock = threading.RLock()


def claim(tenant: Tenant) -> torch.device:
    with _lock:
        index = len(_tenants) if len(_tenants) < _DEVICES_MAX else _oldest_vacated()
        _tenants.pop(index, None)
        _tenants[index] = tenant
        return torch.device(DEVICE_TYPE, index)


def _oldest_vacated() -> int:
    for _ in range(2):
        for index, tenant in _tenants.items():
            if tenant.is_vacated():
                return index
        gc.collect()
    raise errors.QuotaExceeded(
        f"one process can use {_DEVICES_MAX} site devices at a time: close sessions, and drop "
        "the pointers of those that are closed"
    )


def tenant_of(device: torch.device) -> Tenant:
    tenant = _tenants.get(device.index) if device.type == DEVICE_TYPE else None
    if tenant is None:
        raise errors.OperationFailed(f"{device} is no site's device: use `site.device`")
    return tenant


def place_of(device: torch.device) -> Place:
    return tenant_of(device).place()


def names_a_site(value: Any) -> bool:
    """Whether an argument of `Module.to` is a site's device, or a tensor on one."""
    device = value.device if isinstance(value, torch.Tensor) else value
    return isinstance(device, str | torch.device) and str(device).startswith(DEVICE_TYPE)
