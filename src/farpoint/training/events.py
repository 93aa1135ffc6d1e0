"""What a Trainer reports."""

from dataclasses import dataclass


@dataclass(frozen=True)
class StepDone:
    step: int
    """How many steps have been taken, this one included."""
    losses: dict[str, float]
    """Each site's, on its own batch. A private run releases none."""


@dataclass(frozen=True)
class SiteLost:
    site: str
    step: int
    """The others go on from here. Later steps are taken, and reported, again."""
    cause: str
    extra_calls: int = 0
    """How often `loss` was called for the steps that were dropped. Of several sites that are lost
    together, the first event has them all."""

    def __str__(self) -> str:
        return f"lost {self.site}, and going on without it from step {self.step}: {self.cause}"


@dataclass(frozen=True)
class SiteReturned:
    site: str
    step: int
    """The last step taken without it."""

    def __str__(self) -> str:
        return f"{self.site} is back, and takes part after step {self.step}"


Event = StepDone | SiteLost | SiteReturned
