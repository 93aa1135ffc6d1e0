"""One site's share of the training: its model, optimizer and schedule."""

from collections.abc import Callable, Mapping
from dataclasses import dataclass
from typing import Any

import torch
from torch import Tensor, nn
from torch.optim import Optimizer
from torch.optim.lr_scheduler import LRScheduler, ReduceLROnPlateau

from farpoint.training.records import Reader, Records
from farpoint.training.replication import copy_on
from farpoint.training.settings import Loss, Settings


@dataclass(frozen=True)
class Recipe:
    """What every site's share is made from."""

    model: nn.Module
    loss: Loss
    optimizer: Callable[[Any], Optimizer]
    scheduler: Callable[[Optimizer], LRScheduler] | None
    settings: Settings


class Learner:
    """All that a step touches at one site. A plan guards this, so it holds no counters."""

    def __init__(self, recipe: Recipe, records: Records) -> None:
        self.device = records.site.device
        self.data = records.source
        self.model = copy_on(recipe.model, self.device)
        self.optimizer = recipe.optimizer(self.model)
        if not isinstance(self.optimizer, Optimizer):
            raise TypeError(f"optimizer gave a {type(self.optimizer).__name__}, not an Optimizer")
        held = {id(each) for group in self.optimizer.param_groups for each in group["params"]}
        if not held <= set(map(id, self.model.parameters())):
            raise ValueError(
                "the optimizer has parameters of another model: build it on the one that it is "
                "given, as in `lambda model: torch.optim.AdamW(model.parameters())`"
            )
        self.trained = [p for p in self.model.parameters() if p.requires_grad and id(p) in held]
        self._loss = recipe.loss
        self._micro_batch_size = recipe.settings.micro_batch_size
        self._max_grad_norm = recipe.settings.max_grad_norm

    @torch.enable_grad()
    def differentiate(self, rows: Tensor) -> tuple[Tensor, list[Tensor | None]]:
        """The batch's loss and gradients."""
        loss = in_passes(self._backward, self.data, rows, self._micro_batch_size)["loss"]
        if self._max_grad_norm is not None:
            nn.utils.clip_grad_norm_(self.trained, self._max_grad_norm)
        gradients = [parameter.grad for parameter in self.trained]
        self.model.zero_grad()
        return loss, gradients

    def descend(self, gradients: list[Tensor | None]) -> None:
        for parameter, gradient in zip(self.trained, gradients, strict=True):
            parameter.grad = gradient
        self.optimizer.step()
        self.optimizer.zero_grad()

    def _backward(self, batch: Mapping[str, Tensor], share: float) -> dict[str, Tensor]:
        loss = self._loss(self.model, batch)
        if not isinstance(loss, Tensor) or loss.dim():
            raise TypeError("loss must give one number as a tensor: the mean over the batch")
        (loss if share == 1 else loss * share).backward()
        return {"loss": loss.detach()}


def in_passes(
    measure: Callable[[Mapping[str, Tensor], float], Mapping[str, Tensor]],
    data: Reader,
    rows: Tensor,
    pass_size: int | None,
) -> Mapping[str, Tensor]:
    """Means over a batch, from means over its parts. `measure` is told each part's share."""
    rows = rows.to(data.device)
    totals: dict[str, Tensor] = {}
    for part in rows.split(pass_size or len(rows)):
        share = len(part) / len(rows)
        means = measure(data.batch(part), share)
        if share == 1:
            return means
        for name, mean in means.items():
            totals[name] = totals[name] + mean * share if name in totals else mean * share
    return totals


class Member:
    def __init__(self, recipe: Recipe, records: Records) -> None:
        self.site = records.site
        self.learner = Learner(recipe, records)
        self.scheduler = recipe.scheduler(self.learner.optimizer) if recipe.scheduler else None
        if isinstance(self.scheduler, ReduceLROnPlateau):
            raise ValueError("ReduceLROnPlateau would wait for a metric: use a schedule by steps")

    def state(self) -> dict[str, Any]:
        model = self.learner.model
        return {
            "parameters": list(model.parameters()),
            "buffers": list(model.buffers()),
            "optimizer": self.learner.optimizer.state_dict(),
            "scheduler": self.scheduler.state_dict() if self.scheduler else None,
        }

    @torch.no_grad()
    def load(self, state: Mapping[str, Any]) -> None:
        model, optimizer = self.learner.model, self.learner.optimizer
        own = [*model.parameters(), *model.buffers()]
        for tensor, value in zip(own, state["parameters"] + state["buffers"], strict=True):
            tensor.copy_(value)
        # `load_state_dict` would move and cast the state, NAdam's local `mu_product` included.
        optimizer.load_state_dict({**state["optimizer"], "state": {}})
        parameters = [each for group in optimizer.param_groups for each in group["params"]]
        for number, entries in state["optimizer"]["state"].items():
            optimizer.state[parameters[number]] = entries
        if self.scheduler:
            self.scheduler.load_state_dict(state["scheduler"])
