"""Watches the optimizers' steps during a recording, and checks each against its shadow."""

import functools
import threading
from collections.abc import Callable, Hashable
from dataclasses import dataclass
from typing import Any

from torch.optim.optimizer import (
    Optimizer,
    register_optimizer_step_post_hook,
    register_optimizer_step_pre_hook,
)

from farpoint.client.plans import optimizers
from farpoint.client.plans.trace import Trace
from farpoint.client.pointer import Pointer

watchers: dict[int, "StepWatcher"] = {}
"""By the id of the thread that is recording."""


@dataclass(frozen=True, slots=True)
class OptimizerStep:
    optimizer: int
    cohorts: optimizers.Cohorts
    calls: tuple[Hashable, ...]


class StepWatcher:
    def __init__(self, known: list[Optimizer], trace: Trace) -> None:
        self.taken: list[OptimizerStep] = []
        self.numbers: list[int | float] = []
        """What the shadows of those steps passed to their stand-ins."""
        self._known, self._trace = known, trace
        self._settings = list(map(optimizers.settings_of, known))
        self._counters = {id(each): each for one in known for each in optimizers.counters_of(one)}
        self._shadow: optimizers.Shadow | None = None
        self._is_stepping = False

    def is_off_limits(self, value: object) -> bool:
        """Whether it is a counter of an optimizer, which only that optimizer's step may touch."""
        return id(value) in self._counters and not self._is_stepping

    def check_settings(self) -> None:
        if list(map(optimizers.settings_of, self._known)) != self._settings:
            self._trace.refuse_function(
                "it changes an optimizer's settings. Step the scheduler after the call"
            )

    def begin(self, optimizer: Optimizer) -> None:
        """The gradients are ready, and the update comes next."""
        self._is_stepping = True
        self.check_settings()
        parameters = (each for group in optimizer.param_groups for each in group["params"])
        if optimizer not in self._known:
            self._trace.refuse("it steps an optimizer of its own making. Make that outside")
        elif any(type(each) is not Pointer for each in parameters):
            self._trace.refuse("it steps an optimizer of local tensors. Move them to a site")
        if not self._trace.refusal:
            cohorts = optimizers.cohorts_of(optimizer)
            shadow = optimizers.Shadow(optimizer, cohorts)
            if outcome := shadow.run():
                self._shadow = shadow
                number = self._known.index(optimizer)
                self.taken.append(OptimizerStep(number, cohorts, tuple(outcome[0])))
                self.numbers += outcome[1]

    def end(self, optimizer: Optimizer) -> None:
        shadow, self._shadow = self._shadow, None
        if not (
            shadow
            and shadow.agrees()
            and _members(optimizers.cohorts_of(optimizer)) == _members(self.taken[-1].cohorts)
        ):
            name = type(optimizer).__name__
            self._trace.refuse(f"the numbers of this {name} step cannot be worked out locally")
        optimizers.bring_counters_home(optimizer)
        self._is_stepping = False


@functools.cache
def watch_optimizers() -> None:
    """The hooks stay, since removing one could disturb another thread's step."""
    register_optimizer_step_pre_hook(_before_step)
    register_optimizer_step_post_hook(_after_step)


def _members(cohorts: optimizers.Cohorts) -> set[tuple[int, int]]:
    return {(group, position) for group, positions in cohorts for position in positions}


def _before_step(optimizer: Optimizer, args: tuple[Any, ...], kwargs: dict[str, Any]) -> Any:
    watcher = watchers.get(threading.get_ident())
    if watcher is None or not optimizers.is_stock(optimizer):
        return None
    closure: Callable[[], Any] | None = args[1] if len(args) > 1 else kwargs.get("closure")
    if closure is None:
        watcher.begin(optimizer)
        return None

    def closure_then_begin() -> Any:
        loss = closure()
        watcher.begin(optimizer)
        return loss

    return args[:1], kwargs | {"closure": closure_then_begin}


def _after_step(optimizer: Optimizer, args: Any, kwargs: Any) -> None:
    watcher = watchers.get(threading.get_ident())
    if watcher and optimizers.is_stock(optimizer):
        watcher.end(optimizer)
