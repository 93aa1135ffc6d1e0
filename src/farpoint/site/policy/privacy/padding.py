"""How long a private sum must seem to take, given how long made-up records take.

A function can be built to be slow on some records only, and then each overrun tells its author a
bit. So every such overrun lengthens that researcher's padding, until nothing overruns.
"""

import math
import time

import msgspec

from farpoint.site.catalogue import Catalogue, Transaction, View

FIRST_MULTIPLE = 3
GROWTH = 4
"""Each further multiple is this many times the last, so a sum's time has few possible values."""
SLACK_S = 0.002
"""Covers what does not shrink with the work, such as a failure's unwinding or a lost time slice."""
OVERRUNS_A_DOUBLING = 4
FORGIVEN_AFTER_S = 600.0
"""One overrun is forgotten in this time, so that chance ones do not slow a researcher for good."""

_decode = msgspec.json.Decoder(tuple[float, float]).decode


def allowance_s(record_s: float, rows: int, overruns: float) -> float:
    """The time of a sum that does not overrun."""
    multiple = FIRST_MULTIPLE * math.exp2(overruns / OVERRUNS_A_DOUBLING)
    return multiple * (record_s * rows + SLACK_S)


def padded_s(allowed_s: float, taken_s: float) -> float:
    while allowed_s < taken_s:
        allowed_s *= GROWTH
    return allowed_s


def is_own_work(allowed_s: float, processor_s: float) -> bool:
    """Whether the records are to blame for an overrun. The margin covers a little waiting."""
    return processor_s > allowed_s * 2 / 3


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
