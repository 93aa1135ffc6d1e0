"""Programs as researchers write them, whose results must leave under an aggregates grant.

Each takes a ward and returns what it fetched. Those marked `exact` draw nothing at the site, so
they must give what they give on plain tensors.
"""

from tests.gate.honest import architectures, augmentation, statistics, training, validation
from tests.gate.honest.common import EXACT, PROGRAMS

__all__ = [
    "EXACT",
    "PROGRAMS",
    "architectures",
    "augmentation",
    "statistics",
    "training",
    "validation",
]
