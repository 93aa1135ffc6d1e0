"""Converts between ε and the cost in which privacy budgets are kept.

A cost is Gaussian differential privacy's μ². A pass over the records costs 1 / noise², and costs
add up, even when each pass is chosen in the light of the earlier ones.
"""

import functools
import math
from collections.abc import Callable

EPSILON = 8.0
DELTA = 1e-5
"""With `EPSILON`, the default budget of one researcher on one dataset."""

_SERIES_FROM = 30.0
"""A normal tail underflows not far beyond this many deviations."""
_MARGIN = 1 + 1e-9
"""Keeps the rounding of many added costs inside the budget."""


@functools.lru_cache(maxsize=1024)
def cost_of(epsilon: float, delta: float = DELTA) -> float:
    """The largest cost that is (ε, δ)-private. An ε of zero allows nothing."""
    _check("epsilon", epsilon, delta)
    if epsilon == 0:
        return 0.0
    return _boundary(lambda cost: _delta(epsilon, cost) > delta)[0]


def epsilon_of(cost: float, delta: float = DELTA) -> float:
    """The least ε for which that cost is (ε, δ)-private."""
    _check("a cost", cost, delta)
    if cost == 0 or _delta(0.0, cost) <= delta:
        return 0.0
    return _boundary(lambda epsilon: _delta(epsilon, cost) <= delta)[1]


def noise_for(epsilon: float, passes: float, delta: float = DELTA) -> float:
    """The least noise multiplier with which that many passes stay within ε."""
    if not (epsilon > 0 and 0 < passes < math.inf):
        raise ValueError(f"epsilon and passes must be above 0, not {epsilon} and {passes}")
    return math.sqrt(passes / cost_of(epsilon, delta)) * _MARGIN


def _check(name: str, value: float, delta: float) -> None:
    if not 0 <= value < math.inf:
        raise ValueError(f"{name} must be a finite number, 0 or more, not {value}")
    if not 0 < delta < 1:
        raise ValueError(f"delta must lie between 0 and 1, not {delta}")


def _delta(epsilon: float, cost: float) -> float:
    """Φ(μ/2 - ε/μ) - exp(ε) Φ(-μ/2 - ε/μ), written so that no factor overflows."""
    mu = math.sqrt(cost)
    near, far = epsilon / mu - mu / 2, epsilon / mu + mu / 2
    return _tail(near) - math.exp(-near * near / 2) * _scaled_tail(far)


def _tail(deviations: float) -> float:
    return math.erfc(deviations / math.sqrt(2)) / 2


def _scaled_tail(x: float) -> float:
    """exp(x² / 2) times the tail. The series ends below the true value, which overstates δ."""
    if x < _SERIES_FROM:
        return math.exp(x * x / 2) * _tail(x)
    step = 1 / (x * x)
    return (1 - step * (1 - 3 * step * (1 - 5 * step))) / (x * math.sqrt(2 * math.pi))


def _boundary(is_past: Callable[[float], bool]) -> tuple[float, float]:
    """The neighbouring numbers between which a condition turns true."""
    low, high = 0.0, 1.0
    while not is_past(high):
        low, high = high, 2 * high
    while low < (middle := low + (high - low) / 2) < high:
        low, high = (low, middle) if is_past(middle) else (middle, high)
    return low, high
