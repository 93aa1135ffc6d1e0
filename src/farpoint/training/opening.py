"""Decides whether a checkpoint is this run's, and fixes the terms that its successors state."""

import json
from collections.abc import Callable, Mapping
from typing import Any

from torch import nn

from farpoint.training import kept, owned_generators, terms
from farpoint.training.fingerprint import Fingerprint
from farpoint.training.learner import Recipe
from farpoint.training.reachable import Found
from farpoint.training.records import Pin, Records
from farpoint.training.state import Snapshot
from farpoint.training.untouched import untouched


class Opening:
    def __init__(
        self,
        recipe: Recipe,
        where: Callable[..., Any] | None,
        datasets: Mapping[str, Records],
        start: Snapshot | None,
        found: list[Found],
    ) -> None:
        """`found` is what the researcher's code reaches."""
        self._recipe, self._datasets, self._start, self._found = recipe, datasets, start, found
        saved = self._saved = start.notes["terms"] if start else {}
        self._code = Fingerprint(
            recipe.model, loss=recipe.loss, scheduler=recipe.scheduler, where=where
        )
        # No digest of a step has the outer optimizer's operations.
        self._outer = Fingerprint(nn.Identity(), outer_optimizer=recipe.settings.outer_optimizer)
        with untouched(found):
            self._terms = terms.terms_of(recipe, datasets, saved)
        if terms.GENERATORS in saved:
            draws, unseeded = saved[terms.GENERATORS], saved.get(terms.UNSEEDED)
        else:
            draws, unseeded = (
                owned_generators.states_of(found),
                owned_generators.unseeded_among(found),
            )
        self._terms |= {terms.GENERATORS: draws, terms.UNSEEDED: unseeded}
        # Now, so that a term which cannot be written costs no training.
        json.dumps(self._terms)

    def terms(self) -> terms.Terms:
        return self._terms | {terms.CODE: _of_outer(self._outer.lasting()) | self._code.lasting()}

    def loss_has_state(self) -> bool:
        """A checkpoint leaves out of its fingerprint whatever the run has changed."""
        code = self._code.at_start()
        has_tensors = self._start and any(map(kept.are_among, self._start.parts.values()))
        return bool(has_tensors or code.keys() - self._saved.get(terms.CODE, code).keys())

    def check(self, pins: Mapping[str, Pin], title: str, *, is_strict: bool) -> None:
        """Raises for another run's checkpoint. Unseeded generators get that run's first states."""
        if not self._start:
            return
        code = _of_outer(self._outer.at_start()) | self._code.at_start()
        compared = {terms.CODE: code} if is_strict else {terms.CONDITION: {}}
        terms.check_same(self._saved, self._terms | compared, self._datasets, title)
        terms.check_same_records(pins, self._datasets, is_strict=is_strict)
        if is_strict:
            terms.check_same_start(self._start, self._recipe.model, title)
        draws, unseeded = self._terms[terms.GENERATORS], self._terms[terms.UNSEEDED]
        owned_generators.restore(self._found, draws, unseeded, title, is_strict=is_strict)


def _of_outer(code: dict[str, str]) -> dict[str, str]:
    return {path: text for path, text in code.items() if path.startswith("outer_optimizer")}
