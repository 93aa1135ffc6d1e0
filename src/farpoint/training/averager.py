"""Rounds of averaging for a hand-written loop."""

from collections.abc import Iterable, Mapping, Sequence
from typing import Any

import torch
from torch import Tensor, nn

import farpoint as fp
from farpoint.training import nesting
from farpoint.training.averaging import checked_weights
from farpoint.training.round_means import ChangeMeans, round_means
from farpoint.training.settings import (
    OuterOptimizer,
    check_bits,
    check_count,
    check_flag,
    check_outer_optimizer,
)
from farpoint.training.unfreezing import Unfreezing, too_late

Copy = nn.Module | Iterable[Tensor]


class Averager:
    """Averages the sites' weights after every few steps, as the Trainer's settings do.

    `models` has each site's model, or those of its parameters that are to be averaged. Call `step`
    after each step of the optimizers, or with `gradients` just before it. `docs/thin-links.md`
    describes the settings.
    """

    def __init__(
        self,
        models: Iterable[Copy] | Mapping[Any, Copy],
        # Rounds of local steps: in the Trainer, every 50 gave 742 steps/s against 40.9. Off, since
        # they cost accuracy. Raise it if links or delay bound the loop. See
        # journal/trainer-failures.md and journal/coded-means.md.
        every: int = 1,
        *,
        weights: Sequence[float] | Mapping[Any, float] | None = None,
        # Sends 4, 7.9 or 31 times fewer bytes at 8, 4 or 1 bit. Off, since the means are then
        # inexact. Give 4 if a link bounds the loop. See journal/coded-means.md.
        bits: int | None = None,
        # Codes gradients in place of weights, which kept 3.6 points more on texts at 4 bits. Off,
        # since `step` must then come before the optimizers' steps. Turn it on to average at every
        # step with `bits`. See journal/coded-means.md.
        gradients: bool = False,
        # At best halves a round's time. Off, since the late mean cost up to 2.2 points. Turn it on
        # only if a round's compute and its mean take about equally long. See
        # journal/coded-means.md.
        overlap: bool = False,
        # With Nesterov momentum and rounds of 50 steps in 4 bits, runs reached their accuracy 3.0
        # to 7.6 times sooner. Off, since momentum multiplies the learning rate, and diverged with 1
        # bit. Give it for such rounds. See journal/coded-means.md.
        outer_optimizer: OuterOptimizer | None = None,
    ) -> None:
        check_count("every", every, least=1)
        check_bits("bits", bits)
        check_flag("overlap", overlap)
        check_outer_optimizer(outer_optimizer)
        check_flag("gradients", gradients)
        if gradients and (every > 1 or overlap or outer_optimizer or not bits):
            raise ValueError(
                "gradients=True takes bits, and no every, overlap or outer_optimizer. For exact "
                "means of gradients, call fp.average"
            )
        is_one = isinstance(models, nn.Module) and not isinstance(models, nn.ModuleList)
        if is_one or isinstance(models, Tensor):
            raise TypeError("models is one site's: give a list or a mapping with each site's")
        by_key = dict(models) if isinstance(models, Mapping) else dict(enumerate(models))
        names = [f"models[{key!r}]" for key in by_key]
        parameters = list(map(_parameters_of, by_key.values(), names))
        if not parameters or not nesting.columns(parameters, names):
            raise ValueError("there is nothing to average: give each site's model or parameters")
        self._parameters = parameters
        self._unfreezing = Unfreezing(map(_frozen_in, by_key.values()))
        self._has_layout = bool(bits or overlap or outer_optimizer)
        shares = checked_weights(weights, list(by_key))
        self._means = round_means(
            parameters, every, shares, bits, overlap, outer_optimizer, of_gradients=gradients
        )
        self._terms = {
            "every": every,
            "bits": bits,
            "gradients": gradients,
            "overlap": overlap,
            "outer_optimizer": outer_optimizer is not None,
            "sites": len(parameters),
            "parameters": sum(each.numel() for each in parameters[0]),
        }
        self._is_checked = False

    @property
    def steps(self) -> int:
        """How often `step` has been called."""
        return self._means.steps

    def step(self) -> None:
        """Count a step, and average if it ends a round. Only the first call waits."""
        if not self._is_checked:
            self._check_equal_starts()
        self._take_unfrozen(self._unfreezing.newly_unfrozen())
        self._means.step()

    def common_weights(self) -> list[Tensor]:
        """A copy, at the first site, of the weights that the sites stand for together now."""
        pairs = zip(self._means.common_values()[0], self._parameters[0], strict=True)
        return [values.detach().to(like.dtype, copy=True) for values, like in pairs]

    def state_dict(self) -> dict[str, Any]:
        """As a module's does, it holds the tensors themselves, at their sites."""
        state = {"terms": dict(self._terms), "steps": self.steps, "sites": self._means.states()}
        return state | {"unfrozen": list(self._unfreezing.unfrozen)}

    def load_state_dict(self, state: Mapping[str, Any]) -> None:
        """Its tensors may be at the sites or on the CPU. Load the models' states too."""
        for name, value in self._terms.items():
            if state["terms"][name] != value:
                raise ValueError(
                    f"the state is of an Averager that differs in {name}: "
                    f"{state['terms'][name]}, not {value}"
                )
        known = self._unfreezing.unfrozen
        self._take_unfrozen([name for name in state.get("unfrozen", ()) if name not in known])
        self._means.load(state["sites"])
        self._means.steps, self._is_checked = state["steps"], True

    def _take_unfrozen(self, names: list[str]) -> None:
        if names and self._has_layout:
            raise ValueError(too_late(names[0]))
        for own, unfrozen in zip(self._parameters, self._unfreezing.take(names), strict=True):
            own += unfrozen

    def _check_equal_starts(self) -> None:
        """Only changes travel, so a difference between the starts would stay for good."""
        if isinstance(self._means, ChangeMeans):
            sums = [fp.fetch(each.common.view(torch.int32).sum()) for each in self._means.replicas]
            if len({each.result().item() for each in sums}) > 1:
                raise ValueError(
                    "the sites' weights differed when this Averager was made: copy one model with "
                    "fp.replicate, or load this Averager's state_dict too"
                )
        self._is_checked = True


def _frozen_in(given: Copy) -> dict[str, Tensor]:
    named = given.named_parameters() if isinstance(given, nn.Module) else ()
    return {name: each for name, each in named if not each.requires_grad}


def _parameters_of(given: Copy, name: str) -> list[Tensor]:
    if isinstance(given, nn.Module):
        return [each for each in given.parameters() if each.requires_grad]
    tensors = list(given) if isinstance(given, Iterable) and not isinstance(given, Tensor) else None
    if tensors is None or not all(isinstance(each, Tensor) for each in tensors):
        raise TypeError(f"{name} is a {type(given).__name__}: give a module or a list of tensors")
    return list({id(each): each for each in tensors}.values())
