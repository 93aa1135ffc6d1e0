"""What the researcher chose."""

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

    def __post_init__(self) -> None:
        for name in ("batch_size", "micro_batch_size"):
            if getattr(self, name) is not None:
                check_count(name, getattr(self, name), least=1)
        check_count("average_every", self.average_every, least=1)
        check_count("delay", self.delay, least=0)
        check_count("seed", self.seed, least=0)
        check_choice("weighting", self.weighting, "records", "equal")
        if self.delay > DELAY_MAX:
            raise ValueError(f"delay is {self.delay}: give {DELAY_MAX} steps at most")
        if self.delay and self.average_every > 1:
            raise ValueError("delay is for averaging at every step: give it or average_every")
        if self.max_grad_norm is not None and not self.max_grad_norm > 0:
            raise ValueError(f"max_grad_norm is {self.max_grad_norm}: give a positive number")


def check_count(name: str, value: object, least: int) -> None:
    if type(value) is not int or value < least:
        raise ValueError(f"{name} is {value!r}: give an int of {least} or more")


def check_choice(name: str, value: object, *choices: str) -> None:
    if value not in choices:
        raise ValueError(f"{name} is {value!r}: give {' or '.join(map(repr, choices))}")
