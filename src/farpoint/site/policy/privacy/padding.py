"""How much processor time a turn of a private sum must take, given what made-up records take."""

import math

MULTIPLE = 4
"""A core whose sibling and memory are busy is two or three times slower than it is alone."""
SLACK_S = 0.05
"""Covers what does not shrink with the work, such as page faults, cold caches and the exit."""
RECORD_SLACK_S = 0.0002
"""Covers the unwinding of a record that fails."""
MARGIN_S = 0.01
"""A turn is padded for this long past its allowance, so an overrun is found before it can show."""
_FREEING_S_A_BYTE = 1e-10
_HEADROOM = 1.5


def allowance_s(expected_s: float, records: int) -> float:
    """A turn whose worker needs more is an overrun."""
    return MULTIPLE * expected_s + SLACK_S + records * RECORD_SLACK_S


def freeing_s(size_bytes: int) -> float:
    return size_bytes * _FREEING_S_A_BYTE


def multiple(allowed_s: float, taken_s: float) -> int:
    """How many allowances an overrun is padded to: a power of two, so that it has few values."""
    return 1 << math.ceil(math.log2(max(_HEADROOM * taken_s / allowed_s, 2)))
