"""What the researcher chose."""

import math
import numbers
from collections.abc import Callable, Mapping, Sequence
from dataclasses import dataclass
from typing import Any

from numpy.typing import NDArray
from torch import Tensor
from torch.optim import Optimizer

from farpoint.training.quantising import BITS

Batch = Mapping[str, Tensor]
Loss = Callable[[Any, Batch], Tensor]
Metric = Callable[[Any, Batch], Tensor | Mapping[str, Tensor]]
OuterOptimizer = Callable[[Any], Optimizer]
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
    average_bits: int | None
    overlap_rounds: bool
    outer_optimizer: OuterOptimizer | None
    keep_local: tuple[str, ...]
    """The names of parameters and buffers."""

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
        check_bits("average_bits", self.average_bits)
        check_flag("overlap_rounds", self.overlap_rounds)
        check_outer_optimizer(self.outer_optimizer)
        if self.delay and (self.average_bits or not self.averages_gradients):
            raise ValueError(
                "delay is for averaging at every step, and exactly. With average_every, "
                "average_bits, outer_optimizer or keep_local, give overlap_rounds=True instead"
            )
        if self.max_grad_norm is not None:
            if not self.max_grad_norm > 0:
                raise ValueError(f"max_grad_norm is {self.max_grad_norm}: give a positive number")
            object.__setattr__(self, "max_grad_norm", float(self.max_grad_norm))

    @property
    def averages_gradients(self) -> bool:
        """Otherwise each site steps on its own gradients, and the weights are averaged."""
        chosen = self.overlap_rounds, self.outer_optimizer, self.keep_local
        return self.average_every == 1 and not any(chosen)


def check_bits(name: str, value: object) -> None:
    if value is not None and (type(value) is not int or value not in BITS):
        raise ValueError(f"{name} is {value!r}: give 8, 4 or 1, or None for exact means")


def check_flag(name: str, value: object) -> None:
    if type(value) is not bool:
        raise ValueError(f"{name} is {value!r}: give True or False")


def check_outer_optimizer(value: object) -> None:
    if value is not None and (not callable(value) or isinstance(value, type)):
        raise TypeError(
            "outer_optimizer must be a function, such as "
            "`lambda parameters: torch.optim.Adam(parameters, lr=0.01)`"
        )


def check_count(name: str, value: object, least: int) -> None:
    if type(value) is not int or value < least:
        raise ValueError(f"{name} is {value!r}: give an int of {least} or more")


def check_positive(name: str, value: object) -> None:
    if not isinstance(value, numbers.Real) or not 0 < float(value) < math.inf:
        raise ValueError(f"{name} is {value!r}: give a finite number above 0")


def check_choice(name: str, value: object, *choices: str) -> None:
    if value not in choices:
        raise ValueError(f"{name} is {value!r}: give {' or '.join(map(repr, choices))}")
