"""Generator objects that the researcher's code owns. Like initial weights, they may be unseeded.

A checkpoint keeps the states with which they began, so that its steps draw the same again. One that
is missed here makes those steps differ, which is refused.
"""

import json
import random
from typing import Any

import numpy as np
import torch

from farpoint.training.reachable import Found
from farpoint.training.roster import log


def states_of(found: list[Found]) -> dict[str, str]:
    return {path: _state_of(each) for path, each in _generators_in(found).items()}


def restore(found: list[Found], states: dict[str, str], source: str) -> None:
    for path, each in _generators_in(found).items():
        if path in states and states[path] != _state_of(each):
            log.warning(
                "%s is of a run that began with another state of the generator %s, and training "
                "goes on with that run's draws",
                *(source, path),
            )
            _load(each, json.loads(states[path]))


def _generators_in(found: list[Found]) -> dict[str, Any]:
    kinds = (torch.Generator, np.random.RandomState, np.random.Generator)
    # A run seeds the libraries' own at each step.
    seeded = (torch.default_generator, np.random.rand.__self__, random.seed.__self__)  # type: ignore[attr-defined]
    return {
        path: value
        for path, value, _ in found
        if (isinstance(value, kinds) or type(value) is random.Random)
        and not any(value is each for each in seeded)
    }


def _state_of(generator: Any) -> str:
    state: Any
    if isinstance(generator, torch.Generator):
        state = generator.get_state().numpy().tobytes().hex()
    elif isinstance(generator, np.random.RandomState):
        state = generator.get_state(legacy=False)
    elif isinstance(generator, np.random.Generator):
        state = generator.bit_generator.state
    else:
        state = generator.getstate()
    return json.dumps(state, default=np.ndarray.tolist)


def _load(generator: Any, state: Any) -> None:
    if isinstance(generator, torch.Generator):
        generator.set_state(torch.tensor(list(bytes.fromhex(state)), dtype=torch.uint8))
    elif isinstance(generator, np.random.RandomState):
        generator.set_state(state)
    elif isinstance(generator, np.random.Generator):
        generator.bit_generator.state = state
    else:
        generator.setstate((state[0], tuple(state[1]), state[2]))
