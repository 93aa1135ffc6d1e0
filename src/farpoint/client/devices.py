"""Sites as PyTorch devices: `farpoint:0` to `farpoint:127`, handed out on first use."""

import threading
from typing import Any, Protocol

import torch

from farpoint import errors
from farpoint.client.transport.collector import collect_all
from farpoint.client.transport.storage import Place

DEVICE_TYPE = "farpoint"
_DEVICES_MAX = 128
_FRESH_DEVICES = 32
"""Beyond so many, a site takes back an index that it has had, which leaves some for other sites."""


class Tenant(Protocol):
    name: str

    @property
    def is_in_use(self) -> bool:
        """Whether the program holds its device or a pointer, or waits for it."""

    def place(self) -> Place: ...

    def current_place(self) -> Place | None: ...

    def is_vacated(self) -> bool:
        """Whether its session is closed and no pointer to it lives."""


_tenants: dict[int, Tenant] = {}
"""Oldest first."""
_lock = threading.RLock()


def claim(tenant: Tenant) -> torch.device:
    with _lock:
        index = _free_index(tenant.name)
        _tenants.pop(index, None)
        _tenants[index] = tenant
        return torch.device(DEVICE_TYPE, index)


def _free_index(name: str) -> int:
    """An index stays with its site, since a program may keep a closed session's device."""
    if len(_tenants) < _FRESH_DEVICES:
        return len(_tenants)
    for _ in range(2):
        for index, tenant in _tenants.items():
            if tenant.name == name and tenant.is_vacated():
                return index
        if len(_tenants) < _DEVICES_MAX:
            return len(_tenants)
        collect_all()
    for index, tenant in _tenants.items():
        if tenant.is_vacated() and not tenant.is_in_use:
            return index
    raise errors.QuotaExceeded(
        f"one process can use {_DEVICES_MAX} site devices at a time: close sessions, and drop "
        "the pointers and devices of those that are closed"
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
