"""Brings the sites' weights together after every few steps, for the Trainer and the Averager."""

import functools
from collections.abc import Mapping, Sequence
from typing import Any

import torch
from torch import Tensor
from torch.optim import Optimizer

import farpoint as fp
from farpoint.training import changes
from farpoint.training.averaging import Weights, average
from farpoint.training.changes import Replica, Route, Sent, Summed
from farpoint.training.settings import OuterOptimizer
from farpoint.training.state import load_optimizer

COMMON_PART, _OWN_PART = "common weights", "own changes"
ROUTE_ROUNDS = 64
"""A route is kept this long, since another one moves the means' errors, which are not coded."""


class WeightMeans:
    """The plain mean of the weights. It keeps nothing from round to round."""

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
        if not all(each.is_floating_point() for each in parameters[0]):
            raise TypeError("only the changes of real, floating-point parameters can be averaged")
        self.steps, self._every, self._weights, self._overlap = 0, every, weights, overlap
        self.replicas = [Replica(own, bits, overlap, outer_optimizer) for own in parameters]
        self._whole_round = fp.plan(functools.partial(changes.whole_round, self.replicas, weights))
        self._overlapped_round = fp.plan(functools.partial(changes.overlapped_round, self.replicas))
        self._add_up = fp.plan(functools.partial(changes.add_up, self.replicas, weights))
        self.plans = [self._overlapped_round, self._add_up] if overlap else [self._whole_round]
        self._route: Route = ()
        self._errors: list[Tensor] = []
        """Of the last mean that was applied, along the route."""
        self._sent: Sent | None = None
        self._summed: Summed | None = None

    def step(self) -> None:
        self.steps += 1
        rounds, position = divmod(self.steps, self._every)
        # A mean makes two trips, and each gets half of the round.
        if self._sent and not self._summed and (not position or 2 * position >= self._every):
            self._summed = self._add_up(self._route, self._sent.terms, self._errors)
        if position:
            return
        due = None
        if self._summed:
            (due, self._errors), self._summed = self._summed, None
        if not self._route or rounds % ROUTE_ROUNDS == 0:
            self._choose_route()
        if self._overlap:
            self._sent = self._overlapped_round(self._route, due)
        else:
            self._errors = self._whole_round(self._route, self._errors)

    @torch.no_grad()
    def common_values(self) -> list[list[Tensor]]:
        """At each site, the weights that all stand for. Training is untouched."""
        parameters = [each.parameters for each in self.replicas]
        if self.steps % self._every:
            return average(parameters, self._weights)
        if not self._sent:
            return parameters
        # It is not kept, so a failure here cannot spoil training.
        summed = self._add_up(self._route, self._sent.terms, self._errors)
        pairs = zip(self.replicas, summed.means, strict=True)
        return [replica.common_with(shares) for replica, shares in pairs]

    def states(self) -> list[dict[str, Any]]:
        """Each site's. They hold nothing that is still on its way, so a copy waits for nothing."""
        states = []
        for site, replica in enumerate(self.replicas):
            outer = replica.outer and _outer_state(replica.outer)
            common = {"weights": replica.common, "outer optimizer": outer}
            shares = [share for share, (summer, _) in enumerate(self._route) if summer == site]
            own = {
                "place": [site, len(self.replicas)],
                "error": replica.error,
                "errors of the mean": {each: self._errors[each] for each in shares if self._errors},
                "start": replica.start if self._overlap else None,
                "sent": self._sent and self._sent.codes[site],
            }
            states.append({COMMON_PART: common, _OWN_PART: own})
        return states

    @torch.no_grad()
    def load(self, states: Sequence[Mapping[str, Any]]) -> None:
        """If the sites have changed, some of the mean's errors may be gone, so all are dropped."""
        errors: dict[int, tuple[int, Tensor]] = {}
        sent = []
        for site, (replica, state) in enumerate(zip(self.replicas, states, strict=True)):
            common, own, device = state[COMMON_PART], state[_OWN_PART], replica.device
            replica.common.copy_(common["weights"])
            if replica.outer:
                load_optimizer(replica.outer, _placed(common["outer optimizer"], device))
            if replica.error is not None:
                replica.error.copy_(own["error"])
            if self._overlap:
                replica.start.copy_(own["start"])
            if own["sent"] is not None:
                sent.append(own["sent"].to(device))
            errors |= {k: (site, v.to(device)) for k, v in own["errors of the mean"].items()}
        places = [[site, len(states)] for site in range(len(states))]
        is_same = places == [state[_OWN_PART]["place"] for state in states]
        shares = [errors[share] for share in sorted(errors)] if is_same else []
        self._route = tuple((site, error.shape[0]) for site, error in shares)
        self._errors = [error for _, error in shares]
        if not self._route:
            self._choose_route()
        self._sent = changes.send(self.replicas, self._route, sent) if sent else None
        self._summed = None

    def _choose_route(self) -> None:
        route = changes.route_for(self.replicas)
        if route != self._route:
            self._route = route
            self._errors = changes.errors_along(self.replicas, route, self._errors)


def round_means(
    parameters: Sequence[list[Tensor]],
    every: int,
    weights: Weights,
    bits: int | None,
    overlap: bool,
    outer_optimizer: OuterOptimizer | None,
) -> WeightMeans | ChangeMeans:
    has_values = any(each.numel() for each in parameters[0])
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


@torch.no_grad()
def _set_to_mean(parameters: Sequence[list[Tensor]], weights: Weights) -> None:
    for own, means in zip(parameters, average(parameters, weights), strict=True):
        for parameter, mean in zip(own, means, strict=True):
            parameter.copy_(mean)
