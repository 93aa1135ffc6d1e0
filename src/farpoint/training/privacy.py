"""What a private run may spend, and what it has spent. Costs are `farpoint.accounting`'s."""

import dataclasses
import math
from dataclasses import dataclass
from typing import Any

import farpoint as fp
from farpoint import accounting
from farpoint.training.settings import Privacy

EVALUATION_SHARE = 0.1
"""Of a run's cost. It raises the noise of training by 5%."""
SUM_COST_MIN = 1e-6
"""What a site charges for a sum, however much noise it has."""
_LEAST_SHARE = 1e-3
"""With less of its cost left than this, for each pass to come, a run would learn only noise."""


@dataclass(frozen=True)
class Spending:
    """It holds for each site's records, since every site makes the same passes."""

    privacy: Privacy
    delta: float
    steps_per_pass: int
    noise: float
    """The multiplier of the clip, in the pass under way or the first."""
    training_cost: float = 0.0
    evaluations: int = 0
    """Those made so far."""

    @classmethod
    def planned(cls, privacy: Privacy, delta: float, steps_per_pass: int) -> "Spending":
        passes = privacy.passes / _training_share(privacy)
        noise = accounting.noise_for(privacy.epsilon, passes, delta)
        planned = cls(privacy, delta, steps_per_pass, noise)
        of_evaluation = planned.evaluation_noise**-2 if privacy.evaluations else math.inf
        if min(noise**-2 / steps_per_pass, of_evaluation) < SUM_COST_MIN:
            raise ValueError(
                f"epsilon={privacy.epsilon:g} is spread so thin that a site would charge more than "
                "that, since each sum has a least cost: give larger batches, fewer passes or "
                "evaluations, or a larger epsilon"
            )
        return planned

    @classmethod
    def from_notes(cls, privacy: Privacy, notes: dict[str, Any]) -> "Spending":
        fields: dict[str, Any] = notes | {"privacy": privacy}
        return cls(**fields)

    def __str__(self) -> str:
        privacy = self.privacy
        return (
            f"this run spends at most epsilon {privacy.epsilon:g}, with delta {self.delta:g}, at "
            f"each site (passes: {privacy.passes}, steps: {self.steps}, evaluations: "
            f"{privacy.evaluations}, noise: {self.noise:.3g} times the clip). "
            f"It has spent {self.epsilon:.3g}"
        )

    @property
    def steps(self) -> int:
        """How many the run has in all."""
        return self.privacy.passes * self.steps_per_pass

    @property
    def epsilon(self) -> float:
        """What the run has spent so far. A site may have charged less."""
        return accounting.epsilon_of(self.cost, self.delta)

    @property
    def cost(self) -> float:
        return self.training_cost + (
            self.evaluations and self.evaluations / self.evaluation_noise**2
        )

    @property
    def whole_cost(self) -> float:
        return accounting.noise_for(self.privacy.epsilon, 1, self.delta) ** -2

    @property
    def evaluation_noise(self) -> float:
        passes = self.privacy.evaluations / EVALUATION_SHARE
        return accounting.noise_for(self.privacy.epsilon, passes, self.delta)

    def with_pass(self, step: int) -> "Spending":
        """After paying for the pass that this step lies in.

        A pass that was interrupted is paid for again. The rest of the run then has more noise.
        """
        passes = self.privacy.passes - step // self.steps_per_pass
        allowed = accounting.cost_of(self.privacy.epsilon, self.delta) * _training_share(
            self.privacy
        )
        left, noise = allowed - self.training_cost, self.noise
        if left < _LEAST_SHARE * passes * allowed / self.privacy.passes:
            raise fp.ReleaseRefused(
                f"this run has spent what epsilon={self.privacy.epsilon:g} allows for training, "
                f"part of it on steps that were cut short. Its model is that of step {step}"
            )
        if passes / noise**2 > left:
            noise = math.sqrt(passes / left) * (1 + 1e-9)
        self._check_least(noise**-2 / self.steps_per_pass)
        return dataclasses.replace(self, noise=noise, training_cost=self.training_cost + noise**-2)

    def with_evaluation(self, step: int | None) -> "Spending":
        """Give the step if the evaluation is on the dataset of training, whose pass it ends."""
        if step is not None and self.steps - self.steps_per_pass < step < self.steps:
            raise fp.ReleaseRefused(
                "an evaluation within the last pass would leave nothing to finish that pass with: "
                f"evaluate after step {self.steps}"
            )
        if self.evaluations >= self.privacy.evaluations:
            raise fp.ReleaseRefused(
                f"this run has made the {self.evaluations} evaluations that its epsilon covers. "
                "For more in another run, give fp.Privacy(evaluations=...)"
            )
        self._check_least(self.evaluation_noise**-2)
        return dataclasses.replace(self, evaluations=self.evaluations + 1)

    def _check_least(self, sum_cost: float) -> None:
        """Passes that were paid for twice, or an earlier release's plan, may leave too little."""
        if sum_cost < SUM_COST_MIN:
            raise fp.ReleaseRefused(
                f"what is left of epsilon={self.privacy.epsilon:g} does not cover the least that "
                "a site charges for each sum. `model()` gives the model so far"
            )


def _training_share(privacy: Privacy) -> float:
    return 1 - EVALUATION_SHARE if privacy.evaluations else 1.0
