"""Generator objects that the researcher's loss or model owns. They are part of a run's state."""

import contextlib
import json
import random
from collections.abc import Iterator, Mapping
from typing import Any

import numpy as np
import torch

import farpoint as fp
from farpoint.training.reachable import reachable

_KINDS = (torch.Generator, np.random.Generator, np.random.RandomState, random.Random)
_SHARED = (torch.default_generator, np.random.mtrand._rand, random.random.__self__)  # type: ignore[attr-defined]
"""A run seeds these anew at each step."""


class OwnGenerators:
    def __init__(self, **roots: Any) -> None:
        self._roots = roots
        self.find()

    def find(self) -> None:
        """Look again, since a function may make its generator when it is first called."""
        self._found = {
            path: value
            for path, value, _ in reachable(self._roots)
            if isinstance(value, _KINDS)
            and not isinstance(value, random.SystemRandom)
            and not any(value is each for each in _SHARED)
        }

    def states(self) -> dict[str, str]:
        return {
            path: json.dumps(_state_of(each), default=lambda array: array.tolist())
            for path, each in self._found.items()
        }

    def load(self, states: Mapping[str, str]) -> None:
        if not states.keys() <= self._found.keys():
            self.find()
        for path, state in states.items():
            if path not in self._found:
                raise fp.SetupError(
                    f"the run drew from the generator {path}, which is not there to be restored: "
                    "make it before the Trainer, as the earlier run had it"
                )
            _set_state(self._found[path], json.loads(state))

    @contextlib.contextmanager
    def untouched(self) -> Iterator[None]:
        """What is drawn inside is drawn again afterwards."""
        states = self.states()
        try:
            yield
        finally:
            self.load(states)


def _state_of(generator: Any) -> Any:
    if isinstance(generator, torch.Generator):
        return generator.get_state().numpy().tobytes().hex()
    if isinstance(generator, np.random.Generator):
        return generator.bit_generator.state
    if isinstance(generator, np.random.RandomState):
        return generator.get_state(legacy=False)
    return generator.getstate()


def _set_state(generator: Any, state: Any) -> None:
    if isinstance(generator, torch.Generator):
        generator.set_state(torch.frombuffer(bytearray.fromhex(state), dtype=torch.uint8))
    elif isinstance(generator, np.random.Generator):
        generator.bit_generator.state = state
    elif isinstance(generator, np.random.RandomState):
        generator.set_state(state)
    else:
        generator.setstate((state[0], tuple(state[1]), state[2]))
