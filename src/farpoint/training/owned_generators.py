"""Generator objects that the researcher's code owns. Like initial weights, they may be unseeded.

A checkpoint keeps the states with which they began, so that its steps draw the same again. One that
is missed here makes those steps differ, which is refused. So is another seed.
"""

import json
import random
import sys
from typing import Any

import numpy as np
import torch
import xxhash

import farpoint as fp
from farpoint.training.reachable import Found, is_own
from farpoint.training.roster import log
from farpoint.training.unseeded import CHOSEN_SEED_MAX

_ENTROPY_MIN = 1 << 96
"""NumPy draws 128 bits for a generator that is given no seed."""

Made = dict[str, tuple[str, bool, str]]


class Draws:
    """Those of a metric. An answer from a checkpoint must leave them as the call did."""

    def __init__(self, found: list[Found], of_training: list[Found]) -> None:
        """`evaluate` sets back the generators that training uses, so they are left out."""
        shared = set(map(id, _generators_in(of_training).values()))
        self._own = {k: x for k, x in _generators_in(found).items() if id(x) not in shared}
        self._before = {path: _state_of(each) for path, each in self._own.items()}
        self._unseeded = unseeded_among(found).keys()

    def made(self) -> Made:
        """Since it was made."""
        after = {path: _state_of(each) for path, each in self._own.items()}
        return {
            path: (self._digest(path), path in self._unseeded, state)
            for path, state in after.items()
            if state != self._before[path]
        }

    def could_be(self, made: Made) -> bool:
        return all(
            path in self._own
            and (before == self._digest(path) or (was_unseeded and path in self._unseeded))
            for path, (before, was_unseeded, _) in made.items()
        )

    def repeat(self, made: Made) -> None:
        for path, (_, _, state) in made.items():
            _load(self._own[path], json.loads(state))

    def _digest(self, path: str) -> str:
        return xxhash.xxh3_64_hexdigest(self._before[path].encode())


def states_of(found: list[Found]) -> dict[str, str]:
    return {path: _state_of(each) for path, each in _generators_in(found).items()}


def unseeded_among(found: list[Found]) -> dict[str, str]:
    """Their paths, each with the seed that it drew, as far as that shows."""
    seeds = {path: _drawn_seed(each) for path, each in _generators_in(found).items()}
    drawn = {path: seed for path, seed in seeds.items() if seed}
    # A library's object, such as MONAI's `Compose`, seeds those of its parts from its own.
    holders = {
        path: drawn[own]
        for path, value, _ in (found if drawn else ())
        for own in drawn
        if own.rpartition(".")[0] == path and _is_a_library_s(value)
    }
    return {
        x: seed for at, seed in holders.items() for x in seeds if x.startswith(f"{at}.")
    } | drawn


def restore(
    found: list[Found],
    states: dict[str, str],
    unseeded: dict[str, str] | None,
    source: str,
    *,
    is_strict: bool,
) -> None:
    """`unseeded` is None if the checkpoint's release did not look."""
    now = unseeded_among(found)
    for path, each in _generators_in(found).items():
        if path not in states or states[path] == _state_of(each):
            continue
        # With the same seed as before, it was chosen, however large it is.
        was_unseeded = unseeded is None or unseeded.get(path) not in (None, now.get(path))
        if is_strict and not (path in now and was_unseeded):
            raise fp.SetupError(
                f"{source} is of a run that began with another state of the generator {path}, and "
                "the two are not both new and unseeded. Use another checkpoint to start afresh, "
                "or give check_code=False to go on with the checkpoint's draws"
            )
        log.warning("%s goes on with the draws that %s began with", path, source)
        _load(each, json.loads(states[path]))


def _is_a_library_s(value: Any) -> bool:
    kind = type(value)
    is_neutral = kind.__module__.partition(".")[0] in (*sys.stdlib_module_names, "torch")
    return not is_own(kind) and not is_neutral


def _drawn_seed(generator: Any) -> str | None:
    if isinstance(generator, torch.Generator):
        seed = generator.initial_seed()
        is_drawn = seed >= CHOSEN_SEED_MAX and seed != torch.Generator().initial_seed()
        return str(seed) if is_drawn else None
    if isinstance(generator, random.Random):
        return _drawn_key(generator.getstate()[1])
    is_legacy = isinstance(generator, np.random.RandomState)
    bits = generator._bit_generator if is_legacy else generator.bit_generator
    entropy = getattr(bits.seed_seq, "entropy", None)
    return str(entropy) if isinstance(entropy, int) and entropy >= _ENTROPY_MIN else None


def _drawn_key(state: tuple[int, ...]) -> str | None:
    """Undoes the Mersenne Twister's seeding. A chosen key is short, and so repeats itself."""
    *words, position = state
    if words[0] != 1 << 31 or position != len(words):
        return None

    def mixed(values: Any, factor: int) -> Any:
        return (values ^ values >> 30) * np.uint32(factor)

    last, places = np.array(words, np.uint32), np.arange(len(words), dtype=np.uint32)
    first = (last + places)[3:] ^ mixed(last[2:-1], 1566083941)
    base: Any = np.random.RandomState(19650218).get_state()
    key = first[1:] - (base[1][4:] ^ mixed(first[:-1], 1664525))
    return str(key[:4].tolist()) if len(set(key.tolist())) > len(key) // 2 else None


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
