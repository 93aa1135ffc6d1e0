"""What the researcher chose."""

import math
import numbers
from collections.abc import Callable, Mapping, Sequence
from dataclasses import dataclass
from typing import Any

from numpy.typing import NDArray
from torch import Tensor

Batch = Mapping[str, Tensor]
Loss = Callable[[Any, Batch], Tensor]
Metric = Callable[[Any, Batch], Tensor | Mapping[str, Tensor]]
Rows = Sequence[int] | Tensor | NDArray[Any]

DELAY_MAX = 64


@dataclass(frozen=True, kw_only=True)
class Privacy:
    """Training with differential privacy, which is what the private grant allows."""

    epsilon: float
    """The most that the run spends at each site, its evaluations included."""
    passes: int
    """Over the records. More passes mean more noise in each."""
    clip: float
    """Each record's gradient is scaled down to at most this norm."""
    evaluations: int = 4
    """How often `evaluate` may be called."""

    def __post_init__(self) -> None:
        check_positive("epsilon", self.epsilon)
        check_positive("clip", self.clip)
        check_count("passes", self.passes, least=1)
        check_count("evaluations", self.evaluations, least=0)
        # A checkpoint holds them as JSON, which NumPy's numbers are not.
        object.__setattr__(self, "epsilon", float(self.epsilon))
        object.__setattr__(self, "clip", float(self.clip))


@dataclass(frozen=True)
class Settings:
    """Those on which the bits depend."""

    batch_size: int | None
    micro_batch_size: int | None
    average_every: int
    delay: int
    weighting: str
    max_grad_norm: float | None
    seed: int
    privacy: Privacy | None

    def __post_init__(self) -> None:
        for name in ("batch_size", "micro_batch_size"):
            if getattr(self, name) is not None:
                check_count(name, getattr(self, name), least=1)
        check_count("average_every", self.average_every, least=1)
        check_count("delay", self.delay, least=0)
        check_count("seed", self.seed, least=0)
        check_choice("weighting", self.weighting, "records", "equal")
        if not isinstance(self.privacy, Privacy | None):
            raise TypeError("privacy must be an fp.Privacy(epsilon=..., passes=..., clip=...)")
        if self.delay > DELAY_MAX:
            raise ValueError(f"delay is {self.delay}: give {DELAY_MAX} steps at most")
        if self.delay and self.average_every > 1:
            raise ValueError("delay is for averaging at every step: give it or average_every")
        if self.max_grad_norm is not None and not self.max_grad_norm > 0:
            raise ValueError(f"max_grad_norm is {self.max_grad_norm}: give a positive number")


def check_count(name: str, value: object, least: int) -> None:
    if type(value) is not int or value < least:
        raise ValueError(f"{name} is {value!r}: give an int of {least} or more")


def check_positive(name: str, value: object) -> None:
    if not isinstance(value, numbers.Real) or not 0 < float(value) < math.inf:
        raise ValueError(f"{name} is {value!r}: give a finite number above 0")


def check_choice(name: str, value: object, *choices: str) -> None:
    if value not in choices:
        raise ValueError(f"{name} is {value!r}: give {' or '.join(map(repr, choices))}")
