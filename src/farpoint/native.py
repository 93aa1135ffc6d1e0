"""The native modules without which Farpoint would be unsafe, and so does not run."""

import importlib.util
from importlib.machinery import ModuleSpec
from pathlib import Path
from typing import Any

from farpoint.errors import SetupError

DEVICE_GUARD = "farpoint.client._device_guard"
"""Without it a signal in a backward pass could abort the client."""
TENSOR_MEMORY = "farpoint.site.memory._tensor_memory"
"""Without it no quota would count a kernel's workspace."""
GUARD_ALLOCATOR = "farpoint.site.kernels._guard_allocator"
"""Without it a trial would pass a kernel that leaves its buffers."""


def load(name: str) -> Any:
    _find(name)
    return importlib.import_module(name)


def path_of(name: str) -> Path:
    return Path(str(_find(name).origin))


def check_site() -> None:
    """It loads neither module, and so not PyTorch."""
    _find(TENSOR_MEMORY)
    _find(GUARD_ALLOCATOR)


def _find(name: str) -> ModuleSpec:
    spec = importlib.util.find_spec(name)
    if spec is None:
        raise SetupError(
            f"this installation lacks the native module {name}: install a C compiler and "
            "Python's headers, and then Farpoint again"
        )
    return spec
