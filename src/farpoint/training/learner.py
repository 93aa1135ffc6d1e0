"""A model and its optimizer at one site."""

import functools
from collections.abc import Callable, Mapping
from dataclasses import dataclass
from typing import Any

import torch
from torch import Tensor, nn
from torch.optim import Optimizer
from torch.optim.lr_scheduler import LRScheduler
from torch.optim.optimizer import _global_optimizer_post_hooks, _global_optimizer_pre_hooks

import farpoint as fp
from farpoint.training.kept_local import named_tensors
from farpoint.training.records import Reader
from farpoint.training.settings import Loss, Settings

LOSS = "loss"
"""The label of the sections that call the researcher's loss."""


@dataclass(frozen=True)
class Recipe:
    """What every site's share is made from."""

    model: nn.Module
    loss: Loss
    optimizer: Callable[[Any], Optimizer]
    scheduler: Callable[[Optimizer], LRScheduler] | None
    settings: Settings
    marks_fields: bool = False
    """Whether a step's digest shows which of several like fields the loss has used."""
    ignores_global_hooks: bool = False
    """As the digests of a run do that release 0.3.0 or an earlier one began."""

    @functools.cached_property
    def names_with_nan(self) -> set[str]:
        """Of the tensors in which the given model has one, as a mark for a missing value."""
        untrained = [(name, x) for name, x in named_tensors(self.model) if not x.requires_grad]
        return {name for name, x in untrained if x.layout is torch.strided and x.isnan().any()}


class Learner:
    """All that a step touches at one site. A plan guards this, so it holds no counters."""

    def __init__(self, recipe: Recipe, model: nn.Module) -> None:
        self.data: Any = None
        self.model = model
        self.optimizer = recipe.optimizer(self.model)
        if not isinstance(self.optimizer, Optimizer):
            raise TypeError(f"optimizer gave a {type(self.optimizer).__name__}, not an Optimizer")
        self.held = held_by(self.optimizer, self.model)
        self._held_count = _count_of(self.optimizer)
        self.is_stock = False
        """Whether the optimizer's groups say all about its update. Set before each step."""
        self.trained: list[Tensor] = []
        """Those of them that require a gradient, or did at any step so far."""
        self._loss, self._marks_fields = recipe.loss, recipe.marks_fields
        self._micro_batch_size = recipe.settings.micro_batch_size
        self._max_grad_norm = recipe.settings.max_grad_norm

    @property
    def holds_others(self) -> bool:
        return _count_of(self.optimizer) != self._held_count

    def for_each_held(self, is_used: tuple[bool, ...]) -> tuple[bool, ...]:
        """A checkpoint of format 1 has these flags only for the parameters that were not frozen."""
        if len(is_used) == len(self.held):
            return is_used
        used = {id(each) for each, flag in zip(self.trained, is_used, strict=True) if flag}
        return tuple(id(each) in used for each in self.held)

    def drop_stray_gradients(self) -> None:
        """Those of a report or the script. Only an optimizer's own `zero_grad` may keep any."""
        if getattr(self.optimizer.zero_grad, "__func__", None) is Optimizer.zero_grad:
            for each in self.held:
                if each.grad is not None:
                    each.grad = None

    @torch.enable_grad()
    def differentiate(self, rows: Tensor) -> tuple[Tensor, list[Tensor | None]]:
        """The batch's loss and gradients."""
        loss, gradients = self._loss_and_gradients(rows)
        if self._max_grad_norm is not None:
            for parameter, gradient in zip(self.held, gradients, strict=True):
                parameter.grad = gradient
            nn.utils.clip_grad_norm_(self.held, self._max_grad_norm)
        self.model.zero_grad()
        return loss, gradients

    def descend(self, gradients: list[Tensor | None]) -> None:
        for parameter, gradient in zip(self.held, gradients, strict=True):
            parameter.grad = gradient
        fp.section("optimizer", not self.is_stock)
        self.optimizer.step()
        fp.section(None)
        self.optimizer.zero_grad()

    def _loss_and_gradients(self, rows: Tensor) -> tuple[Tensor, list[Tensor | None]]:
        loss = in_passes(self._backward, self.data, rows, self._micro_batch_size)["loss"]
        return loss, [parameter.grad for parameter in self.held]

    def _begin_loss(self, batch: Mapping[str, Tensor]) -> None:
        """A digest numbers tensors by their first use, so like fields are used in a fixed order."""
        fp.section(LOSS)
        if self._marks_fields:
            fields = [batch[name] for name in sorted(batch)]
            forms = [(each.dtype, each.shape) for each in fields]
            for each, form in zip(fields, forms, strict=True):
                if forms.count(form) > 1:
                    each.new_zeros(())

    def _backward(self, batch: Mapping[str, Tensor], share: float) -> dict[str, Tensor]:
        self._begin_loss(batch)
        loss = checked_loss(self._loss(self.model, batch))
        (loss if share == 1 else loss * share).backward()
        fp.section(None)
        return {"loss": loss.detach()}


def held_by(optimizer: Optimizer, model: nn.Module) -> list[nn.Parameter]:
    held = {id(each) for group in optimizer.param_groups for each in group["params"]}
    if not held <= set(map(id, model.parameters())):
        raise ValueError(
            "the optimizer has parameters of another model: build it on the one that it is "
            "given, as in `lambda model: torch.optim.AdamW(model.parameters())`"
        )
    return [each for each in model.parameters() if id(each) in held]


def is_stock(optimizer: Optimizer, *, ignores_global_hooks: bool) -> bool:
    """Whether it is one of PyTorch's own, and its `step` runs none of the researcher's code."""
    step = vars(optimizer).get("step")
    return (
        type(optimizer).__module__.startswith("torch.optim.")
        and not (optimizer._optimizer_step_pre_hooks or optimizer._optimizer_step_post_hooks)
        and (
            ignores_global_hooks
            or not (_global_optimizer_pre_hooks or _global_optimizer_post_hooks)
        )
        and (step is None or hasattr(step, "_wrapped_by_lr_sched"))
    )


def _count_of(optimizer: Optimizer) -> int:
    return sum(len(group["params"]) for group in optimizer.param_groups)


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


def checked_loss(loss: object) -> Tensor:
    if not isinstance(loss, Tensor) or loss.dim():
        raise TypeError("loss must give one number as a tensor: the mean over the batch")
    return loss
