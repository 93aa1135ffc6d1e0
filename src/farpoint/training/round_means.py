"""The kinds of mean that have rounds or a memory, for the Trainer and the Averager."""

import functools
from collections.abc import Callable, Mapping, Sequence
from typing import Any, TypeVar

import torch
from torch import Tensor
from torch.optim import Optimizer

import farpoint as fp
from farpoint.training import changes
from farpoint.training.averaging import Weights, average
from farpoint.training.changes import Replica
from farpoint.training.coded_sum import (
    Coder,
    Route,
    Routing,
    Sent,
    Summed,
    add_up,
    mean_gradients,
    send,
)
from farpoint.training.settings import OuterOptimizer
from farpoint.training.state import load_optimizer

COMMON_PART, OWN_PART = "common weights", "own changes"
T = TypeVar("T")


class WeightMeans:
    """The plain mean of the weights. It keeps nothing, so each site's list may grow."""

    def __init__(self, parameters: Sequence[list[Tensor]], every: int, weights: Weights) -> None:
        self.steps, self._every = 0, every
        self.plans = [fp.plan(functools.partial(_set_to_mean, parameters, weights))]
        self._parameters, self._weights = list(parameters), weights

    def step(self) -> None:
        self.steps += 1
        if self.steps % self._every == 0:
            self.plans[0]()

    def common_values(self) -> list[list[Tensor]]:
        is_mid_round = self.steps % self._every
        return average(self._parameters, self._weights) if is_mid_round else self._parameters

    def states(self) -> list[dict[str, Any]]:
        return [{} for _ in self._parameters]

    def load(self, states: Sequence[Mapping[str, Any]]) -> None:
        pass


class ChangeMeans:
    """The mean of the weights' changes, which may be coded, late, or given to an optimizer."""

    def __init__(
        self,
        parameters: Sequence[list[Tensor]],
        every: int,
        weights: Weights,
        bits: int | None,
        overlap: bool,
        outer_optimizer: OuterOptimizer | None,
    ) -> None:
        self.steps, self._every, self._weights, self._overlap = 0, every, weights, overlap
        self.replicas = [Replica(own, bits, overlap, outer_optimizer) for own in parameters]
        self._whole_round = fp.plan(functools.partial(changes.whole_round, self.replicas, weights))
        self._overlapped_round = fp.plan(functools.partial(changes.overlapped_round, self.replicas))
        self._add_up = fp.plan(functools.partial(add_up, self.replicas, weights))
        self.plans = [self._overlapped_round, self._add_up] if overlap else [self._whole_round]
        self._routing = Routing(self.replicas)
        """Its errors are those of the last mean that was applied."""
        self._sent: Sent | None = None
        self._summed: Summed | None = None

    def step(self) -> None:
        self.steps += 1
        routing, (rounds, position) = self._routing, divmod(self.steps, self._every)
        # A mean makes two trips, and each gets half of the round.
        if self._sent and not self._summed and (not position or 2 * position >= self._every):
            self._summed = self._add_up(routing.route, self._sent.terms, routing.errors)
        if position:
            return
        due = None
        if self._summed:
            (due, routing.errors), self._summed = self._summed, None
        routing.review(rounds)
        if self._overlap:
            self._sent = self._overlapped_round(routing.route, due)
        else:
            routing.errors = self._whole_round(routing.route, routing.errors)

    @torch.no_grad()
    def common_values(self) -> list[list[Tensor]]:
        """At each site, the weights that all stand for. Training is untouched."""
        parameters = [each.parameters for each in self.replicas]
        if self.steps % self._every:
            return average(parameters, self._weights)
        if not self._sent:
            return parameters
        # It is not kept, so a failure here cannot spoil training.
        summed = self._add_up(self._routing.route, self._sent.terms, self._routing.errors)
        pairs = zip(self.replicas, summed.means, strict=True)
        return [replica.common_with(shares) for replica, shares in pairs]

    def states(self) -> list[dict[str, Any]]:
        """Each site's. They hold nothing that is still on its way, so a copy waits for nothing."""
        states = []
        for site, (replica, own) in enumerate(
            zip(self.replicas, self._routing.states(), strict=True)
        ):
            outer = replica.outer and _outer_state(replica.outer)
            common = {"weights": replica.common, "outer optimizer": outer}
            own["start"] = replica.start if self._overlap else None
            own["sent"] = self._sent and self._sent.codes[site]
            states.append({COMMON_PART: common, OWN_PART: own})
        return states

    @torch.no_grad()
    def load(self, states: Sequence[Mapping[str, Any]]) -> None:
        self._routing.load([state[OWN_PART] for state in states])
        sent = []
        for replica, state in zip(self.replicas, states, strict=True):
            common, own, device = state[COMMON_PART], state[OWN_PART], replica.device
            replica.common.copy_(common["weights"])
            if replica.outer:
                load_optimizer(replica.outer, _placed(common["outer optimizer"], device))
            if self._overlap:
                replica.start.copy_(own["start"])
            if own["sent"] is not None:
                sent.append(own["sent"].to(device))
        self._sent = send(self.replicas, self._routing.route, sent) if sent else None
        self._summed = None


class GradientMeans:
    """The mean of coded gradients, at every step."""

    def __init__(self, parameters: Sequence[list[Tensor]], weights: Weights, bits: int) -> None:
        self.steps = 0
        self.coders = [Coder(own, bits) for own in parameters]
        self.plans = [fp.plan(functools.partial(_set_gradients, self.coders, weights))]
        self._routing = Routing(self.coders)

    def step(self) -> None:
        self.step_with(self.plans[0])

    def step_with(self, plan: Callable[..., tuple[T, list[Tensor]]], *arguments: Any) -> T:
        """The plan first takes the route and the means' errors, and last gives the new errors."""
        self.steps += 1
        self._routing.review(self.steps)
        result, self._routing.errors = plan(self._routing.route, self._routing.errors, *arguments)
        return result

    def common_values(self) -> list[list[Tensor]]:
        return [each.parameters for each in self.coders]

    def states(self) -> list[dict[str, Any]]:
        return [{OWN_PART: own} for own in self._routing.states()]

    def load(self, states: Sequence[Mapping[str, Any]]) -> None:
        self._routing.load([state[OWN_PART] for state in states])


def round_means(
    parameters: Sequence[list[Tensor]],
    every: int,
    weights: Weights,
    bits: int | None,
    overlap: bool,
    outer_optimizer: OuterOptimizer | None,
    *,
    of_gradients: bool,
) -> WeightMeans | ChangeMeans | GradientMeans:
    has_values = any(each.numel() for each in parameters[0])
    if has_values and bits and of_gradients:
        return GradientMeans(parameters, weights, bits)
    if has_values and (bits or overlap or outer_optimizer):
        return ChangeMeans(parameters, every, weights, bits, overlap, outer_optimizer)
    return WeightMeans(parameters, every, weights)


def _outer_state(optimizer: Optimizer) -> dict[str, Any]:
    """It names the entries that belong in the researcher's process, as a file forgets that."""
    state = optimizer.state_dict()
    entries = [pair for own in state["state"].values() for pair in own.items()]
    return state | {"local": sorted({k for k, v in entries if isinstance(v, Tensor) and v.is_cpu})}


def _placed(saved: Mapping[str, Any], device: torch.device) -> dict[str, Any]:
    def placed(key: str, value: Any) -> Any:
        home = "cpu" if key in saved["local"] else device
        return value.to(home, copy=True) if isinstance(value, Tensor) else value

    state = {n: {k: placed(k, v) for k, v in own.items()} for n, own in saved["state"].items()}
    return {"param_groups": saved["param_groups"], "state": state}


def _set_gradients(
    coders: Sequence[Coder], weights: Weights, route: Route, errors: list[Tensor]
) -> tuple[None, list[Tensor]]:
    gradients = [[each.grad for each in coder.parameters] for coder in coders]
    means, errors = mean_gradients(coders, weights, route, errors, gradients)
    for coder, own in zip(coders, means, strict=True):
        for parameter, mean in zip(coder.parameters, own, strict=True):
            parameter.grad = mean
    return None, errors


@torch.no_grad()
def _set_to_mean(parameters: Sequence[list[Tensor]], weights: Weights) -> None:
    for own, means in zip(parameters, average(parameters, weights), strict=True):
        for parameter, mean in zip(own, means, strict=True):
            parameter.copy_(mean)
