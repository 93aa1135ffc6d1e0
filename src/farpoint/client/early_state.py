"""Keeps a generator's state that is restored before the first `connect`, for its sites' part.

It is at work from the import of both Farpoint and PyTorch, and changes no call's result.
"""

import functools
from typing import Any

import torch

from farpoint.client import patching

PICKLED = "farpoint_sites"
"""The attribute of a pickled state that lists each site's name, with its seed or its state."""

_originals: dict[str, Any] = {}
_restored: list[torch.Tensor] = []


@functools.cache
def watch(_: object) -> None:
    """Only once, even if Farpoint is reloaded."""
    for name in ("manual_seed", "seed", "set_state"):
        original = _originals[name] = getattr(torch.Generator, name)
        patching.set_on_builtin(torch.Generator, name, _noting(original))


def stop() -> torch.Tensor | None:
    """Gives the last state that lists sites, unless a seed came after it."""
    while _originals:
        patching.set_on_builtin(torch.Generator, *_originals.popitem())
    return _restored.pop() if _restored else None


def _noting(original: Any) -> Any:
    @functools.wraps(original)
    def method(generator: torch.Generator, /, *args: Any) -> Any:
        result = original(generator, *args)
        if generator is torch.default_generator:
            if original.__name__ != "set_state":
                _restored.clear()
            elif hasattr(args[0], PICKLED):
                _restored[:] = args
        return result

    return method
