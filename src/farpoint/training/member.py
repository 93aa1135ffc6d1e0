"""One site's share of the training: its model, optimizer and schedule.

They last for as long as the site takes part. Going back and resuming change only their values.
"""

import contextlib
from collections.abc import Iterator, Mapping, Sequence
from typing import Any

import torch
from torch import Tensor, nn
from torch.optim.lr_scheduler import ReduceLROnPlateau

import farpoint as fp
from farpoint.training.kept_local import named_tensors, not_kept
from farpoint.training.learner import Learner, Recipe
from farpoint.training.private_steps import PrivateLearner
from farpoint.training.replication import copy_on, leaving, loose_tensors, renaming, with_views
from farpoint.training.shared_memory import TIES, Ties, check_apart
from farpoint.training.state import (
    Frozen,
    load_groups,
    load_moments,
    tensors_at_sites,
    update_group,
)

_GRADIENTS = "gradients"


class Member:
    def __init__(self, recipe: Recipe, site: "fp.Site", model: nn.Module) -> None:
        self.site, given = site, _hooks_of(model)
        self._ties = Ties(model) if with_views(recipe.model) else None
        self.learner = (PrivateLearner if recipe.settings.privacy else Learner)(recipe, model)
        self._keep_local = recipe.settings.keep_local
        self.first_trained = [each for each in self.learner.held if each.requires_grad]
        self.averaged: list[Tensor] = []
        """The parameters that a round averages."""
        self.kept: list[Tensor] = []
        held, named = set(map(id, self.learner.held)), model.named_parameters()
        self.frozen = {name: x for name, x in named if id(x) in held and not x.requires_grad}
        """Those that the optimizer holds, and that were frozen when the model was given."""
        self.outer: tuple[torch.optim.Optimizer, list[Tensor]] | None = None
        """The outer optimizer, and the parameters that it was last given."""
        self.scheduler = recipe.scheduler(self.learner.optimizer) if recipe.scheduler else None
        if isinstance(self.scheduler, ReduceLROnPlateau):
            raise ValueError("ReduceLROnPlateau would wait for a metric: use a schedule by steps")
        self.makers_hooks = _hooks_of(model) - given
        """Their ids. A newcomer gets its own from the makers, and so no copy of these."""

    @classmethod
    def made(cls, recipe: Recipe, site: "fp.Site", like: "Member | None") -> "Member":
        """In a witness's call. A newcomer's model is a copy of another's, attributes included."""
        model = _copy_for(site.device, like, recipe.model)
        fp.section("maker")
        member = cls(recipe, site, model)
        fp.section(None)
        return member

    def begin(self, source: Any) -> None:
        """For a new federation, which then adds the parameters that were unfrozen."""
        self.learner.data, self.learner.trained, self.averaged, self.kept = source, [], [], []
        self.add_trained(self.first_trained)

    def add_trained(self, parameters: Sequence[Tensor]) -> None:
        if self._ties:
            check_apart(self.learner.model)
        averaged = not_kept(self.learner.model, parameters, self._keep_local)
        ids = set(map(id, averaged))
        self.learner.trained += parameters
        self.averaged += averaged
        self.kept += [each for each in parameters if id(each) not in ids]

    def tensors(self) -> list[Tensor]:
        """Those of its state that are at the site."""
        own = [each for _, each in named_tensors(self.learner.model) if not each.is_cpu]
        return own + tensors_at_sites([*self.learner.optimizer.state.values(), self._gradients()])

    def _gradients(self) -> dict[int, Tensor]:
        """By position, those that the optimizer's `zero_grad` has left for the next step."""
        parameters = enumerate(self.learner.model.parameters())
        return {at: each.grad for at, each in parameters if each.grad is not None}

    def state(self) -> dict[str, Any]:
        model = self.learner.model
        return {
            "parameters": list(model.parameters()),
            "requires_grad": bytes(each.requires_grad for each in model.parameters()).hex(),
            "buffers": list(model.buffers()),
            **({TIES: self._ties.state()} if self._ties else {}),
            **({_GRADIENTS: gradients} if (gradients := self._gradients()) else {}),
            "optimizer": self.learner.optimizer.state_dict(),
            "scheduler": self.scheduler.state_dict() if self.scheduler else None,
        }

    def groups(self) -> list[dict[str, Any]]:
        groups = self.learner.optimizer.param_groups
        return [{key: value for key, value in each.items() if key != "params"} for each in groups]

    def settings(self) -> Frozen:
        return Frozen.of([self.groups(), self.scheduler and self.scheduler.state_dict()])

    def adjust(self, settings: Frozen) -> None:
        groups, schedule = settings.thawed(self.site.device)
        for group, values in zip(self.learner.optimizer.param_groups, groups, strict=True):
            update_group(group, values)
        if self.scheduler:
            self.scheduler.load_state_dict(schedule)

    def load(self, parts: Mapping[str, Frozen], witness: fp.Witness, *, settings: bool) -> None:
        """Without `settings`, the optimizer's groups and the schedule stay as Python has them.

        So does `requires_grad` in any case, since the Python that sets it does not go back.
        """
        optimizer = self.learner.optimizer
        # First, since the old and the new need not fit together.
        optimizer.state.clear()
        self.load_model(parts, witness)
        if _GRADIENTS in parts:
            parameters = list(self.learner.model.parameters())
            for at, gradient in parts[_GRADIENTS].thawed(self.site.device).items():
                parameters[at].grad = gradient
        saved = parts["optimizer"].thawed(self.site.device)
        if settings:
            self.load_settings(parts, saved)
        load_moments(optimizer, saved)

    def load_settings(self, parts: Mapping[str, Frozen], of_optimizer: Any = None) -> None:
        saved = of_optimizer or parts["optimizer"].thawed(torch.device("cpu"))
        load_groups(self.learner.optimizer, saved)
        if self.scheduler:
            self.scheduler.load_state_dict(parts["scheduler"].thawed(self.site.device))

    def load_flags(self, parts: Mapping[str, Frozen]) -> None:
        """A checkpoint of release 0.1.0 has none."""
        flags = bytes.fromhex(parts["requires_grad"].outline if "requires_grad" in parts else "")
        for parameter, flag in zip(self.learner.model.parameters(), flags, strict=False):
            parameter.requires_grad_(bool(flag))

    @torch.no_grad()
    def load_model(self, parts: Mapping[str, Frozen], witness: fp.Witness) -> None:
        model = self.learner.model
        model.zero_grad()
        own = [*model.parameters(), *model.buffers()]
        values = [
            x for part in ("parameters", "buffers") for x in parts[part].thawed(self.site.device)
        ]
        if len(own) != len(values):
            raise fp.SetupError(
                "the model gained or lost parameters or buffers while it trained, so its state "
                "cannot be restored: give each a tensor when the model is made"
            )
        ties = parts[TIES].thawed(self.site.device) if TIES in parts else []
        loaded, parting = self._ties.load(ties, witness) if self._ties else ((), ())
        for position, (tensor, value) in enumerate(zip(own, values, strict=True)):
            if position in loaded:
                continue
            if tensor.device != value.device:
                _replace_buffer(model, tensor, value)
            elif tensor.is_cpu or position in parting or not witness.replace(tensor, value):
                tensor.data = value


def _copy_for(device: torch.device, like: Member | None, template: nn.Module) -> nn.Module:
    """The values of its parameters and buffers are no part of the digest."""
    if like is None:
        fp.section("model", False)
        return copy_on(template, device)
    source = like.learner.model
    loose = [each for each in loose_tensors(source) if each.device == like.site.device]
    fp.section("probes", False)
    # One that may not leave stays where it is, and raises if it is used. The probes are reads.
    allowed = leaving(loose, like.site.device)
    fp.section("attributes", False)
    copies = {id(each): each for each in loose}
    copies |= {id(each): each.detach().to(device) for each in allowed}
    fp.section("model", False)
    with _without_hooks(source, like.makers_hooks):
        model = renaming(device, copy_on(source, device, copies), like.site.device)
    for parameter, given in zip(model.parameters(), template.parameters(), strict=False):
        parameter.requires_grad_(given.requires_grad)
    return model


def _hook_tables(model: nn.Module) -> list[dict[int, Any]]:
    tables = [
        x for layer in model.modules() for k, x in vars(layer).items() if k.endswith("_hooks")
    ]
    for each in model.parameters():
        tables += [each._backward_hooks, each._post_accumulate_grad_hooks]
    return [each for each in tables if isinstance(each, dict)]


def _hooks_of(model: nn.Module) -> set[int]:
    return {key for table in _hook_tables(model) for key in table}


@contextlib.contextmanager
def _without_hooks(model: nn.Module, ids: set[int]) -> Iterator[None]:
    whole = [(table, dict(table)) for table in _hook_tables(model) if ids & table.keys()]
    try:
        for table, _ in whole:
            for key in ids & table.keys():
                del table[key]
        yield
    finally:
        for table, hooks in whole:
            table.clear()
            table.update(hooks)


def _replace_buffer(model: nn.Module, old: Tensor, new: Tensor) -> None:
    for layer in model.modules():
        for name, buffer in list(layer.named_buffers(recurse=False, remove_duplicate=False)):
            if buffer is old:
                setattr(layer, name, new)
