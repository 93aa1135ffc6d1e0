"""The bodies of the Trainer's plans. Each takes a step at every site, and gives the losses."""

from collections.abc import Sequence
from typing import NamedTuple

import torch
from torch import Tensor

from farpoint.training import packing
from farpoint.training.averaging import Weights, average, exchange, mean_of
from farpoint.training.coded_sum import Coder, Route, mean_gradients
from farpoint.training.learner import Learner

Gradients = list[Tensor | None]


class Underway(NamedTuple):
    """One step's gradients, sent and not yet summed."""

    is_used: tuple[bool, ...]
    """For each of the optimizer's parameters, whether it has a gradient."""
    terms: list[list[list[Tensor]]]
    """For each site and each packed segment, what is to be averaged there."""

    @classmethod
    def of_means(cls, is_used: tuple[bool, ...], means: list[list[Tensor]]) -> "Underway":
        return cls(is_used, [[[segment] for segment in own] for own in means])

    def means(self, weights: Weights) -> list[list[Tensor]]:
        return [
            [terms[0] if len(terms) == 1 else mean_of(terms, weights) for terms in own]
            for own in self.terms
        ]


def local_step(learners: Sequence[Learner], rows: Sequence[Tensor]) -> list[Tensor]:
    losses = []
    for learner, own_rows in zip(learners, rows, strict=True):
        loss, gradients = learner.differentiate(own_rows)
        learner.descend(gradients)
        losses.append(loss)
    return losses


def shared_step(
    learners: Sequence[Learner], weights: Weights, rows: Sequence[Tensor]
) -> list[Tensor]:
    losses, gradients = _differentiate(learners, rows)
    for learner, mean in zip(learners, average(gradients, weights), strict=True):
        learner.descend(mean)
    return losses


def coded_step(
    learners: Sequence[Learner],
    coders: Sequence[Coder],
    places: Sequence[int],
    weights: Weights,
    route: Route,
    errors: list[Tensor],
    rows: Sequence[Tensor],
) -> tuple[list[Tensor], list[Tensor]]:
    """`places` are those of the coded parameters among all that an optimizer holds."""
    losses, gradients = _differentiate(learners, rows)
    coded = [[own[place] for place in places] for own in gradients]
    means, errors = mean_gradients(coders, weights, route, errors, coded)
    for learner, own in zip(learners, means, strict=True):
        by_place = dict(zip(places, own, strict=True))
        learner.descend([by_place.get(place) for place in range(len(learner.held))])
    return losses, errors


def delayed_step(
    learners: Sequence[Learner], weights: Weights, rows: Sequence[Tensor], due: Underway | None
) -> tuple[list[Tensor], Underway]:
    """Sends this step's gradients, then descends along the mean of those that are due."""
    losses, gradients = _differentiate(learners, rows)
    packed = [packing.pack([each for each in own if each is not None]) for own in gradients]
    arrived = [exchange(segments) for segments in zip(*packed, strict=True)]
    sent = Underway(
        tuple(each is not None for each in gradients[0]),
        [[segment[site] for segment in arrived] for site in range(len(learners))],
    )
    if due is not None:
        for learner, segments in zip(learners, due.means(weights), strict=True):
            pairs = zip(learner.held, due.is_used, strict=True)
            forms = [packing.Form.of(parameter) for parameter, is_used in pairs if is_used]
            means = iter(packing.unpack(segments, forms))
            learner.descend([next(means) if is_used else None for is_used in due.is_used])
    return losses, sent


def _differentiate(
    learners: Sequence[Learner], rows: Sequence[Tensor]
) -> tuple[list[Tensor], list[Gradients]]:
    """A parameter that only some sites used has a gradient of zero at the others."""
    results = [learner.differentiate(own) for learner, own in zip(learners, rows, strict=True)]
    gradients = [own for _, own in results]
    for position, column in enumerate(zip(*gradients, strict=True)):
        if any(each is not None for each in column):
            for learner, own in zip(learners, gradients, strict=True):
                if own[position] is None:
                    own[position] = torch.zeros_like(learner.held[position])
    return [loss for loss, _ in results], gradients
