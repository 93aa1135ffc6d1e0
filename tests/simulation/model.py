"""What one machine would hold, and how a fault or a failure may have changed that."""

import dataclasses

import torch

import farpoint as fp
from tests.simulation import checkers
from tests.simulation.excuses import merged


@dataclasses.dataclass(eq=False)
class Fate:
    """Of a storage or a generator: whether it must be an error, and what could excuse one."""

    is_poisoned: bool
    dependencies: dict

    def absorb(self, *others):
        self.is_poisoned = self.is_poisoned or any(other.is_poisoned for other in others)
        self.dependencies = merged(self.dependencies, *(other.dependencies for other in others))
        return self


@dataclasses.dataclass(eq=False)
class Stay:
    """One stream at one site, as the model sees it."""

    site: fp.Site
    stream: str
    dependencies: dict
    generator: torch.Generator
    generator_fate: Fate

    def fate(self, *others):
        return Fate(False, self.dependencies).absorb(*others)


@dataclasses.dataclass(eq=False)
class Value:
    pointer: torch.Tensor
    local: torch.Tensor
    stay: Stay
    fate: Fate
    """Shared by all the views of a storage."""

    def expectation(self):
        return None if self.fate.is_poisoned else self.local.clone(), self.fate.dependencies


@dataclasses.dataclass(eq=False)
class Planned:
    function: object
    state: Value
    """What it captures and writes."""
    target: Stay
    """Where its result goes."""


class Versions:
    """Of one dataset. A save that ended in an error may land until a later is confirmed."""

    def __init__(self):
        self.confirmed = None
        self.unconfirmed = []

    def check(self, found):
        """`found` is None if there is no such dataset."""
        if found is None and self.confirmed is None:
            return
        allowed = [each for each in (self.confirmed, *self.unconfirmed) if each is not None]
        if found is None or not any(checkers.same_bits(found, each) for each in allowed):
            raise checkers.LostSave(f"the store has {found}, and {self.confirmed} was confirmed")
