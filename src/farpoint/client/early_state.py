"""Keeps a generator's state that is restored before the first `connect`, for its sites' part.

It is at work from the import of both Farpoint and PyTorch, and changes no generator's numbers.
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
    for name in ("manual_seed", "seed", "get_state", "set_state"):
        original = _originals[name] = getattr(torch.Generator, name)
        patching.set_on_builtin(torch.Generator, name, _noting(original))


def stop() -> torch.Tensor | None:
    """Gives the last state that was restored, if it lists sites and no seed came after it."""
    while _originals:
        patching.set_on_builtin(torch.Generator, *_originals.popitem())
    return _restored.pop() if _restored else None


def _noting(original: Any) -> Any:
    @functools.wraps(original)
    def method(generator: torch.Generator, /, *args: Any) -> Any:
        result = original(generator, *args)
        if generator is torch.default_generator:
            if original.__name__ != "get_state":
                _restored[:] = [state for state in args if hasattr(state, PICKLED)]
            elif _restored:
                # So that the end of a `fork_rng` brings the sites' part back.
                vars(result).update(vars(_restored[0]))
        return result

    return method
