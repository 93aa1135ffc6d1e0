"""Random generators of a run's own, which stand in for the session's and the process's."""

import contextlib
import hashlib
import random
import threading
from collections.abc import Iterator, Mapping
from typing import Any

import numpy as np
import torch
from torch import Tensor

import farpoint as fp

_turn = threading.RLock()
"""Held while a run draws, since all threads share the generators that it stands in for."""
_installed: "dict[fp.Site, tuple[SiteGenerators, Tensor]]" = {}
"""Whose generator a site has now, and the state of the session's own."""
_set_aside: list[Any] = []
"""The states of the process's own generators, while a run has seeded them."""


def derived_seed(*parts: int | str) -> int:
    """The first 8 bytes of the SHA-256 of the parts, joined by slashes."""
    return int.from_bytes(hashlib.sha256("/".join(map(str, parts)).encode()).digest()[:8], "big")


@contextlib.contextmanager
def local_generators(seed: int) -> Iterator[None]:
    """Inside, PyTorch, NumPy and `random` draw from this seed. Outside, nothing has changed."""
    with _turn:
        _seed_locally(seed)
        try:
            yield
        finally:
            _restore_locally()


class SiteGenerators:
    """One for each site. They stay installed from step to step, so a step pays nothing for them."""

    def __init__(self, seeds: "Mapping[fp.Site, int]") -> None:
        self._states = {
            site: torch.Generator().manual_seed(seed).get_state().to(site.device)
            for site, seed in seeds.items()
        }

    @contextlib.contextmanager
    def drawing(self, local_seed: int) -> Iterator[None]:
        """The local generators draw from this seed. Call `put_away` before other code runs."""
        with _turn:
            _seed_locally(local_seed)
            for site in self._states:
                if not self._is_installed(site):
                    _give_back(site)
                    _installed[site] = self, _state_at(site)
                    _install(site, self._states[site])
            yield

    def put_away(self) -> None:
        """Give the session and the process their own generators back."""
        with _turn:
            _restore_locally()
            for site in filter(self._is_installed, self._states):
                # A lost site has no generator left to restore.
                with contextlib.suppress(fp.FarpointError):
                    _give_back(site)

    def state(self, site: "fp.Site") -> Tensor:
        with _turn:
            return _state_at(site) if self._is_installed(site) else self._states[site]

    def load(self, site: "fp.Site", state: Tensor) -> None:
        assert not self._is_installed(site)
        self._states[site] = state

    def _is_installed(self, site: "fp.Site") -> bool:
        return site in _installed and _installed[site][0] is self


@contextlib.contextmanager
def drawing_afresh(site: "fp.Site", run_seed: int) -> Iterator[None]:
    """A metric that draws random numbers gives the same each time, and changes no training."""
    seed = derived_seed(run_seed, site.name, "evaluation")
    generators = SiteGenerators({site: seed})
    try:
        with generators.drawing(seed):
            yield
    finally:
        generators.put_away()


@contextlib.contextmanager
def made_usable(site: "fp.Site") -> Iterator[None]:
    """Seeds a generator that `reopen` left unusable, since its state could not be put back.

    The question travels along with whatever the block waits for.
    """
    answer = fp.fetch(_state_at(site)[:1])
    try:
        yield
    finally:
        failure = answer.exception()
    if failure:
        site.manual_seed(torch.initial_seed())


def _seed_locally(seed: int) -> None:
    if not _set_aside:
        of_torch = torch.default_generator.get_state()
        _set_aside[:] = of_torch, np.random.get_state(legacy=False), random.getstate()
    torch.default_generator.manual_seed(seed)
    np.random.seed(seed & 0xFFFFFFFF)
    random.seed(seed)


def _restore_locally() -> None:
    if _set_aside:
        torch.default_generator.set_state(_set_aside[0])
        np.random.set_state(_set_aside[1])
        random.setstate(_set_aside[2])
        _set_aside.clear()


def _give_back(site: "fp.Site") -> None:
    if site in _installed:
        owner, sessions_own = _installed.pop(site)
        owner._states[site] = _state_at(site)
        _install(site, sessions_own)


def _state_at(site: "fp.Site") -> Tensor:
    state: Tensor = torch.get_device_module(site.device).get_rng_state(site.device)
    return state


def _install(site: "fp.Site", state: Tensor) -> None:
    torch.get_device_module(site.device).set_rng_state(state, site.device)
