"""Finds a loss that trains tensors of its own, whose Python a plan must therefore not skip.

A skipped call counts as the last one that was watched. That would hide an inner optimizer's
settings from the journal, and the gradients that the call leaves from every snapshot.
"""

from collections.abc import Sequence

from torch import Tensor
from torch.optim import Optimizer

import farpoint as fp
from farpoint.training.learner import Learner
from farpoint.training.settings import Loss
from farpoint.training.untouched import found_from


class InnerTraining:
    def __init__(self, loss: Loss, learners: Sequence[Learner]) -> None:
        self.is_found = False
        self._loss, self._learners = loss, learners
        self._runs = 0
        """Calls in a row whose Python ran."""

    def note_call(self, *, is_skipped: bool) -> None:
        """Any change makes the Python run a few times before it is skipped, so few need a look."""
        self._runs = 0 if is_skipped else self._runs + 1
        if self._runs.bit_count() == 1 and not self.is_found:
            self.is_found = self._search()

    def _search(self) -> bool:
        models = [each.model for each in self._learners]
        own = {id(each.optimizer) for each in self._learners}
        own |= {id(each) for model in models for each in model.parameters()}
        found = found_from({"loss": self._loss, "models": models})
        return any(_trains(each.value) for each in found if id(each.value) not in own)


def _trains(value: object) -> bool:
    if isinstance(value, Optimizer):
        groups = vars(value).get("param_groups", ())
        return any(fp.Witness.is_at_a_site(x) for group in groups for x in group["params"])
    if not isinstance(value, Tensor):
        return False
    # A teacher under `no_grad` requires gradients too, and gets none.
    return value.is_leaf and value.grad is not None and fp.Witness.is_at_a_site(value)
