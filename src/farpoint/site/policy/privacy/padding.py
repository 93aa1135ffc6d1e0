"""How much processor time a turn of a private sum must take, given what made-up records take.

A function can be built to be slow on some records only, and then each overrun tells its author
something. So every overrun lengthens that researcher's padding, until nothing overruns.
"""

import math
import time

import msgspec

from farpoint.site.catalogue import Catalogue, Transaction, View

FIRST_MULTIPLE = 2
GROWTH = 4
"""Each further multiple is this many times the last, so a turn's time has few possible values."""
SLACK_S = 0.002
"""Covers what does not shrink with the work, such as a failure's unwinding or cold caches."""
OVERRUNS_A_DOUBLING = 4
FORGIVEN_AFTER_S = 3600.0
"""One overrun is forgotten in this time, so that chance ones do not slow a researcher for good."""

_decode = msgspec.json.Decoder(tuple[float, float]).decode


def allowance_s(expected_s: float, overruns: float) -> float:
    """The time of a turn that does not overrun."""
    return FIRST_MULTIPLE * math.exp2(overruns / OVERRUNS_A_DOUBLING) * (expected_s + SLACK_S)


def padded_s(allowed_s: float, taken_s: float) -> float:
    while allowed_s < taken_s:
        allowed_s *= GROWTH
    return allowed_s


class Overruns:
    """Kept in the catalogue, so that a new session, grant or import resets nothing."""

    def __init__(self, catalogue: Catalogue, researcher: str) -> None:
        self._catalogue = catalogue
        self._prefix = f"overruns/{researcher}/"

    def count(self, dataset: str) -> float:
        return self._count(self._catalogue, dataset)

    def add(self, dataset: str) -> None:
        def change(transaction: Transaction) -> None:
            entry = (self._count(transaction, dataset) + 1, time.time())
            transaction.put(self._prefix + dataset, msgspec.json.encode(entry))

        self._catalogue.update(change)

    def _count(self, view: View, dataset: str) -> float:
        stored = view.get(self._prefix + dataset)
        count, counted_at = _decode(stored) if stored else (0.0, 0.0)
        return max(count - max(time.time() - counted_at, 0) / FORGIVEN_AFTER_S, 0.0)
