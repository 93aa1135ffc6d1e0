"""Which settings would relieve a thin link, among those that keep a model's accuracy."""

from dataclasses import dataclass
from typing import NamedTuple

from farpoint.training import quantising
from farpoint.training.settings import check_bits, check_count, check_positive

ENOUGH = 0.8
"""Of the rate that compute allows. A setting that reaches this is preferred to a coarser one."""
GAIN_MIN = 1.2
_FOUR_BIT_EVERY_MAX, _ONE_BIT_EVERY = 200, 10
"""With these, the accuracy was within a point of exact means' on every task."""


@dataclass(frozen=True)
class Advice:
    average_every: int
    average_bits: int
    steps_per_s: float
    """An estimate, for steps that take as long to compute as they do now."""

    def __str__(self) -> str:
        return (
            f"average_every={self.average_every} with average_bits={self.average_bits} would give "
            f"about {self.steps_per_s:.3g} steps/s, if the sites' cores keep up"
        )


class RoundTimes(NamedTuple):
    every: int
    bits: int | None
    step_s: float
    mean_s: float
    delay_s: float

    def steps_per_s(self, every: int, bits: int | None) -> float:
        mean_s = self.mean_s * coded_share(bits) / coded_share(self.bits)
        return every / (every * self.step_s + mean_s + self.delay_s)

    def advice(self, present_steps_per_s: float) -> Advice | None:
        ways = [(min(self.every, _FOUR_BIT_EVERY_MAX), 4)]
        # Any round of local steps may be less accurate than averaging the gradients.
        ways += [(_ONE_BIT_EVERY, 1)] if self.every > 1 else []
        options = [Advice(*way, self.steps_per_s(*way)) for way in ways]
        options = [each for each in options if each.steps_per_s >= GAIN_MIN * present_steps_per_s]
        enough = [each for each in options if each.steps_per_s * self.step_s >= ENOUGH]
        return enough[0] if enough else max(options, key=lambda x: x.steps_per_s, default=None)


def advise(
    *, step_s: float, mean_s: float, every: int = 1, bits: int | None = None, delay_s: float = 0.0
) -> Advice | None:
    """What a Trainer would advise a loop with these settings, or None if little can be gained.

    A step computes for `step_s`. Each mean fills the thinnest link for `mean_s`, and spends
    `delay_s` on the way.
    """
    check_count("every", every, least=1)
    check_bits("bits", bits)
    check_positive("step_s", step_s)
    for name, seconds in (("mean_s", mean_s), ("delay_s", delay_s)):
        if seconds != 0:
            check_positive(name, seconds)
    times = RoundTimes(every, bits, step_s, mean_s, delay_s)
    is_link_bound = mean_s > (1 / ENOUGH - 1) * (every * step_s + delay_s)
    return times.advice(times.steps_per_s(every, bits)) if is_link_bound else None


def coded_share(bits: int | None) -> float:
    """Of the bytes of float32."""
    block = quantising.BLOCK_MAX
    return quantising.code_bytes(block, bits) / (4 * block) if bits else 1.0
