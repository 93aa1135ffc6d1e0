"""One site's share of the training: its model, optimizer and schedule."""

from collections.abc import Mapping
from typing import Any

import torch
from torch import Tensor, nn
from torch.optim.lr_scheduler import ReduceLROnPlateau

import farpoint as fp
from farpoint.training.kept_local import not_kept
from farpoint.training.learner import Learner, Recipe
from farpoint.training.own_state.search import leave_to_trainer
from farpoint.training.private_steps import PrivateLearner
from farpoint.training.records import Records
from farpoint.training.state import load_optimizer


class Member:
    def __init__(self, recipe: Recipe, records: Records) -> None:
        self.site = records.site
        self.learner = (PrivateLearner if recipe.settings.privacy else Learner)(recipe, records)
        self._keep_local = recipe.settings.keep_local
        self.averaged: list[Tensor] = []
        """The parameters that a round averages."""
        self.kept: list[Tensor] = []
        self.add_trained([each for each in self.learner.held if each.requires_grad])
        held, named = set(map(id, self.learner.held)), self.learner.model.named_parameters()
        self.frozen = {name: x for name, x in named if id(x) in held and not x.requires_grad}
        """Those that the optimizer holds, and that were frozen when the model was given."""
        self.scheduler = recipe.scheduler(self.learner.optimizer) if recipe.scheduler else None
        for each in filter(None, (self.learner.optimizer, self.scheduler)):
            leave_to_trainer(each)
        if isinstance(self.scheduler, ReduceLROnPlateau):
            raise ValueError("ReduceLROnPlateau would wait for a metric: use a schedule by steps")

    def add_trained(self, parameters: list[Tensor]) -> None:
        averaged = not_kept(self.learner.model, parameters, self._keep_local)
        ids = set(map(id, averaged))
        self.learner.trained += parameters
        self.averaged += averaged
        self.kept += [each for each in parameters if id(each) not in ids]

    def state(self) -> dict[str, Any]:
        model = self.learner.model
        return {
            "parameters": list(model.parameters()),
            "requires_grad": bytes(each.requires_grad for each in model.parameters()).hex(),
            "buffers": list(model.buffers()),
            "optimizer": self.learner.optimizer.state_dict(),
            "scheduler": self.scheduler.state_dict() if self.scheduler else None,
        }

    @torch.no_grad()
    def load(self, state: Mapping[str, Any]) -> None:
        model = self.learner.model
        own = [*model.parameters(), *model.buffers()]
        if len(own) != len(state["parameters"]) + len(state["buffers"]):
            raise fp.SetupError(
                "the model gained or lost parameters or buffers while it trained, so its state "
                "cannot be restored: give each a tensor when the model is made"
            )
        # A checkpoint of release 0.1.0 has no flags.
        flags = bytes.fromhex(state.get("requires_grad", ""))
        for parameter, flag in zip(model.parameters(), flags, strict=False):
            parameter.requires_grad_(bool(flag))
        for tensor, value in zip(own, state["parameters"] + state["buffers"], strict=True):
            if tensor.device != value.device:
                _replace_buffer(model, tensor, value)
            elif _form_of(tensor) != _form_of(value):
                tensor.data = value
            else:
                tensor.copy_(value)
        load_optimizer(self.learner.optimizer, state["optimizer"])
        if self.scheduler:
            self.scheduler.load_state_dict(state["scheduler"])


def _form_of(tensor: Tensor) -> tuple[Any, ...]:
    return tensor.dtype, tensor.shape, tensor.is_contiguous() or tensor.stride()


def _replace_buffer(model: nn.Module, old: Tensor, new: Tensor) -> None:
    for layer in model.modules():
        for name, buffer in list(layer.named_buffers(recurse=False, remove_duplicate=False)):
            if buffer is old:
                setattr(layer, name, new)
