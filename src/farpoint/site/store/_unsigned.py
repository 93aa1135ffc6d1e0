"""Tells whether a change that an earlier release left, unsigned and beyond the catalogue, is the
site's own. The first start decides that once. What it does not believe stays as it is, until the
steward removes or claims it.
"""

from collections.abc import Callable, Mapping, Sequence
from typing import NamedTuple


class LoggedWrite(NamedTuple):
    """The last entry of the audit log that wrote or deleted a dataset."""

    time: float
    is_import: bool


Log = Callable[[], Mapping[str, LoggedWrite]]
"""By the dataset's name."""


def is_attested(generation: int, marks: Sequence[set[int]], logged: LoggedWrite | None) -> bool:
    """`marks` has the generations in each store. A generation is the time of its commit."""
    if logged and logged.time * 1e9 >= generation:
        return True
    # The log may lack it, after a crash or if `state` came back old. But a commit removes what it
    # replaces and reaches every store, which a copy that was made by mistake does not.
    has_rival = any(each < generation for found in marks for each in found)
    if logged and not has_rival:
        return True
    is_everywhere = len(marks) > 1 and all(generation in found for found in marks)
    return is_everywhere and not (logged and logged.is_import)
