"""Finds a loop that begins at `trainer.step`, and that may edit what training reads.

Such a loop makes its edits before the Trainer has caught up, or leaves out one that was due after
the last fit. An edit that differs from the saved run's is found in the steps' digests. The others,
such as resetting a counter, leave no trace, so the means to make one is enough.
"""

import dis
import inspect
import sys
import types
from collections.abc import Iterator
from typing import Any

import numpy as np
from torch import Tensor

from farpoint.training.reachable import PLAIN, is_own_function, names_in, reachable
from farpoint.training.timeline import Timeline
from farpoint.training.untouched import found_from

Places = dict[tuple[int, types.CodeType], int]
"""For each frame, the instruction that it is at."""
_LOADS = ("LOAD_NAME", "LOAD_GLOBAL", "LOAD_FAST", "LOAD_DEREF")
_CONTAINERS = (dict, list, set, np.ndarray, Tensor)
"""Their entries can be edited under any name, unlike attributes."""


def places() -> Places:
    return {(id(each), each.f_code): each.f_lasti for each in _frames()}


def means_to_edit(timeline: Timeline, made_at: Places) -> str | None:
    """What a loop around this `fit`, and not around the making of its Trainer, could edit."""
    loops = [_used_in_loops(frame, made_at) for frame in _frames()]
    named = {name for names, _ in loops for name in names}
    if not named:
        return None
    recipe, members = timeline.recipe, timeline.members.values()
    learners = [each.learner for each in members]
    layers = [layer for each in learners for layer in each.model.modules()]
    optimizers = [each.optimizer for each in learners] + [x.outer[0] for x in members if x.outer]
    own = [*layers, *optimizers, *(each.scheduler for each in members if each.scheduler)]
    own += [group for each in optimizers for group in each.param_groups]
    own += [tensor for each in learners for tensor in each.model.parameters()]
    makers = {"optimizer": recipe.optimizer, "outer_optimizer": recipe.settings.outer_optimizer}
    roots = {"loss": recipe.loss, "scheduler": recipe.scheduler, "model": recipe.model}
    ids, held = set(map(id, own)), {id(each) for _, containers in loops for each in containers}
    for path, value, _ in found_from(makers | roots):
        if id(value) in ids:
            return path
    for path, value, _ in reachable(roots):
        is_code = isinstance(value, type | types.ModuleType) or inspect.isroutine(value)
        is_named = "." in path and path.rpartition(".")[2].partition("[")[0] in named
        if id(value) in held or (is_named and not is_code):
            return path
    return None


def _frames() -> Iterator[types.FrameType]:
    frame: types.FrameType | None = sys._getframe()
    while frame:
        if frame.f_globals.get("__package__") != __package__:
            yield frame
        frame = frame.f_back


def _used_in_loops(frame: types.FrameType, made_at: Places) -> tuple[set[str], list[object]]:
    """The names and containers of those that the frame is in, and of functions that they name."""
    code, before = list(dis.get_instructions(frame.f_code)), made_at.get((id(frame), frame.f_code))
    spans = [range(x.argval, x.offset + 1) for x in code if "JUMP_BACKWARD" in x.opname]
    spans = [each for each in spans if frame.f_lasti in each and before not in each]
    code = [each for each in code if any(each.offset in span for span in spans)]
    scope = frame.f_globals | dict(frame.f_locals) if code else {}
    reads = {at + x for at in range(len(code)) for x in range(_read_of(code[at : at + 3], scope))}
    given = [each.argval for at, each in enumerate(code) if at not in reads]
    names = {x for each in given for x in (each if isinstance(each, tuple) else [each])}
    names = {each for each in names if isinstance(each, str)}
    found = reachable({name: scope[name] for name in names if name in scope})
    codes = [each.value.__code__ for each in found if is_own_function(each.value)]
    names.update(*map(names_in, codes), *(each.co_freevars for each in codes))
    return names, [each.value for each in found if isinstance(each.value, _CONTAINERS)]


def _read_of(code: list[dis.Instruction], scope: dict[str, Any]) -> int:
    """How many of these only read a plain setting, as `args.steps` and `config["steps"]` do."""
    if len(code) < 3 or code[0].opname not in _LOADS:
        return 0
    owner, key = scope.get(code[0].argval), code[1].argval
    if code[1].opname == "LOAD_ATTR":
        return 2 if isinstance(inspect.getattr_static(owner, key, ...), PLAIN) else 0
    is_entry = (code[1].opname, code[2].opname) == ("LOAD_CONST", "BINARY_SUBSCR")
    return 3 if is_entry and type(owner) is dict and isinstance(owner.get(key, ...), PLAIN) else 0
