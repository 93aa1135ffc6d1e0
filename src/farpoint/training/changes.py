"""The bodies of the plans that average a round's change of weights."""

from collections.abc import Sequence

import torch
from torch import Tensor, nn
from torch.optim import Optimizer

from farpoint.training.averaging import Weights
from farpoint.training.coded_sum import Coder, Route, Sent, add_up, send
from farpoint.training.settings import OuterOptimizer


class Replica(Coder):
    """One site's parameters, and what it keeps from round to round. Plans guard this whole."""

    def __init__(
        self,
        parameters: list[Tensor],
        bits: int | None,
        overlap: bool,
        outer_optimizer: OuterOptimizer | None,
    ) -> None:
        super().__init__(parameters, bits)
        self.common = self.joined(parameters)
        """The weights that have equal bits at every site."""
        self.start = self.common.clone() if overlap else self.common
        """Those at which this site began the round."""
        self.outer, self._outer_parameters = None, []
        if outer_optimizer:
            # Copies, since a plan that writes to one of several views is never skipped.
            parts = self.split(self.common)
            self._outer_parameters = [nn.Parameter(each.clone()) for each in parts]
            self.outer = built_on(self._outer_parameters, outer_optimizer)

    def coded_change(self) -> Tensor:
        padding = self.start.view(-1)[self.count :]
        return self.coded(self.joined(self.parameters, padding).sub_(self.start))

    def apply_mean(self, shares: list[Tensor]) -> None:
        codes = torch.cat(shares)
        if self.outer is None:
            return self.add_to(self.common, codes)
        pairs = list(zip(self._outer_parameters, self.split(self.common), strict=True))
        for (parameter, values), change in zip(pairs, self.split(self.decoded(codes)), strict=True):
            parameter.copy_(values).grad = change.neg()
        self.outer.step()
        self.outer.zero_grad()
        for parameter, values in pairs:
            values.copy_(parameter)

    def common_with(self, shares: list[Tensor]) -> list[Tensor]:
        """Each parameter's common value plus its part of a mean. Nothing changes."""
        self.add_to(values := self.common.clone(), torch.cat(shares))
        return self.split(values)

    def begin_round(self) -> None:
        for parameter, values in zip(self.parameters, self.split(self.start), strict=True):
            parameter.copy_(values)


def built_on(parameters: Sequence[nn.Parameter], outer_optimizer: OuterOptimizer) -> Optimizer:
    # A `ParameterList` also suits a function that was written for a model.
    optimizer = outer_optimizer(nn.ParameterList(parameters))
    if not isinstance(optimizer, Optimizer):
        raise TypeError(f"outer_optimizer gave a {type(optimizer).__name__}, not an Optimizer")
    held = {id(each) for group in optimizer.param_groups for each in group["params"]}
    if held != set(map(id, parameters)):
        raise ValueError(
            "the outer optimizer must have exactly the parameters that it is given, as in "
            "`lambda parameters: torch.optim.Adam(parameters, lr=0.01)`"
        )
    return optimizer


@torch.no_grad()
def whole_round(
    replicas: Sequence[Replica], weights: Weights, route: Route, errors: list[Tensor]
) -> list[Tensor]:
    sent = send(replicas, route, [each.coded_change() for each in replicas])
    summed = add_up(replicas, weights, route, sent.terms, errors)
    for replica, shares in zip(replicas, summed.means, strict=True):
        replica.apply_mean(shares)
        replica.begin_round()
    return summed.errors


@torch.no_grad()
def overlapped_round(
    replicas: Sequence[Replica], route: Route, due: list[list[Tensor]] | None
) -> Sent:
    """Sends this round's changes, and applies the last round's mean. Each site keeps its own."""
    sent = send(replicas, route, [each.coded_change() for each in replicas])
    for site, replica in enumerate(replicas):
        if due is not None:
            replica.apply_mean(due[site])
        replica.add_to(replica.start.copy_(replica.common), sent.codes[site])
        replica.begin_round()
    return sent
