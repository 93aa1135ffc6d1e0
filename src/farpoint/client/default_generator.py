"""Makes the methods of `torch.default_generator` cover the sites.

`torch.get_rng_state` and `torch.set_rng_state` call them, and `fork_rng` and `checkpoint` call
those. The object itself stays, since libraries have imported it by name.
"""

import functools
import sys
from collections.abc import Callable
from typing import Any

import torch

from farpoint.client import early_state, generators, patching

_SEEDING_SITES_ITSELF = "torch.random"


def cover_the_sites() -> None:
    if (state := early_state.stop()) is not None:
        generators.restore(state)
    _cover("manual_seed", _seed)
    _cover("seed", _seed)
    _cover("get_state", _get_state)
    _cover("set_state", _set_state)
    _cover("__setstate__", _set_pickled_state)


def _cover(name: str, covering: Callable[..., Any]) -> None:
    original = getattr(torch.Generator, name)

    @functools.wraps(original)
    def method(generator: torch.Generator, /, *args: Any) -> Any:
        result = original(generator, *args)
        if generator is not torch.default_generator:
            return result
        frame = sys._getframe().f_back
        caller = str(frame and frame.f_globals.get("__name__"))
        # Farpoint's own code names this generator when it means the CPU's alone.
        return result if caller.startswith("farpoint.") else covering(caller, result, *args)

    patching.set_on_builtin(torch.Generator, name, method)


def _seed(caller: str, result: Any, *_: Any) -> Any:
    """Libraries do this unasked: each new MONAI loader gives the seed that it already had."""
    if caller != _SEEDING_SITES_ITSELF:
        generators.seed_all(torch.initial_seed(), spares_others=True)
    return result


def _get_state(_: str, state: torch.Tensor) -> torch.Tensor:
    return generators.covering_the_sites(state)


def _set_state(_: str, generator: torch.Generator, state: torch.Tensor) -> torch.Generator:
    generators.restore(state)
    return generator


def _set_pickled_state(_: str, result: None, pickled: tuple[int, None, torch.Tensor]) -> None:
    generators.restore(pickled[-1])
