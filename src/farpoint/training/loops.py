"""Finds a loop that begins at `trainer.step`, and that may edit what training reads.

Such a loop makes its edits before the Trainer has caught up, or leaves out one that was due after
the last fit. An edit that differs from the saved run's is found in the steps' digests. The others,
such as resetting a counter, leave no trace, so the means to make one is enough. The same holds for
a stage that a script skips by `trainer.step`.
"""

import dis
import inspect
import sys
import types
from collections.abc import Iterator
from typing import Any

import numpy as np
from torch import Tensor

from farpoint.training.reachable import (
    PLAIN,
    Found,
    is_own_function,
    mentioned_by,
    names_in,
    reachable,
)
from farpoint.training.timeline import Timeline
from farpoint.training.untouched import found_from

Places = dict[tuple[int, types.CodeType], int]
"""For each frame, the instruction that it is at."""
_LOADS = ("LOAD_NAME", "LOAD_GLOBAL", "LOAD_FAST", "LOAD_DEREF")
_CONTAINERS = (dict, list, set, np.ndarray, Tensor)
"""Their entries can be edited under any name, unlike attributes."""
_SETS_ENVIRONMENT, _READS_ENVIRONMENT = {"environ", "putenv"}, {"environ", "getenv"}

Used = tuple[set[str], list[Found]]


def places() -> Places:
    return {(id(each), each.f_code): each.f_lasti for each in _frames()}


def means_to_edit(timeline: Timeline, made_at: Places) -> str | None:
    """What a loop around this `fit`, or a stage that was skipped before it, could edit."""
    loops = [_left_out(frame, made_at) for frame in _frames()]
    named = {name for names, _ in loops for name in names}
    reached = [each.value for _, found in loops for each in found]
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
    ids, held = set(map(id, own)), {id(x) for x in reached if isinstance(x, _CONTAINERS)}
    for path, value, _ in found_from(makers | roots):
        if id(value) in ids:
            return path
    found = reachable(roots)
    named |= _names_in_functions(reached, [each.value for each in found])
    if named & _SETS_ENVIRONMENT and mentioned_by(found) & _READS_ENVIRONMENT:
        return "the environment"
    for path, value, _ in found:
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


def _left_out(frame: types.FrameType, made_at: Places) -> Used:
    """The loops that the frame is in, and the branches with a `fit` that it has passed by."""
    code, before = list(dis.get_instructions(frame.f_code)), made_at.get((id(frame), frame.f_code))
    spans = [range(x.argval, x.offset + 1) for x in code if "JUMP_BACKWARD" in x.opname]
    spans = [each for each in spans if frame.f_lasti in each and before not in each]
    jumps = [x for x in code if x.opcode in dis.hasjrel and (before or -1) < x.offset < x.argval]
    # The present call is the first, so no earlier one in these was made.
    passed = [range(x.offset, x.argval) for x in jumps if x.argval <= frame.f_lasti]
    stages = [span for span in passed if _is_a_stage(frame, [x for x in code if x.offset in span])]
    return _used_in(frame, [x for x in code if any(x.offset in span for span in spans + stages)])


def _is_a_stage(frame: types.FrameType, code: list[dis.Instruction]) -> bool:
    """Whether the branch may fit. A lone `fit` whose `else` has the present call is none."""
    last, fits = code[-1], sum(each.argval == "fit" for each in code)
    jumps_over = last.opname == "JUMP_FORWARD" and last.argval > frame.f_lasti
    if (jumps_over or last.opname.startswith("RETURN")) and fits == 1:
        return False
    names, scope = _names_of(code), frame.f_globals | dict(frame.f_locals)
    return "fit" in mentioned_by(reachable({x: scope[x] for x in names if x in scope}), names)


def _names_of(code: list[dis.Instruction]) -> set[str]:
    given = (each.argval for each in code)
    names = (x for each in given for x in (each if isinstance(each, tuple) else [each]))
    return {each for each in names if isinstance(each, str)}


def _used_in(frame: types.FrameType, code: list[dis.Instruction]) -> Used:
    """The names in those instructions, and all that they lead to."""
    scope = frame.f_globals | dict(frame.f_locals) if code else {}
    reads = {at + x for at in range(len(code)) for x in range(_read_of(code[at : at + 3], scope))}
    names = _names_of([each for at, each in enumerate(code) if at not in reads])
    found = reachable({name: scope[name] for name in names if name in scope})
    return names, found


def _names_in_functions(reached: list[Any], of_training: list[Any]) -> set[str]:
    """A loop that leads only to the class of training's object cannot call that object."""
    kinds = {type(each) for each in of_training} - {
        x for each in reached for x in type(each).__mro__
    }
    idle = {id(vars(kind).get(name)) for kind in kinds for name in ("__call__", "forward")}
    codes = [x.__code__ for x in reached if is_own_function(x) and id(x) not in idle]
    return {name for code in codes for name in (*names_in(code), *code.co_freevars)}


def _read_of(code: list[dis.Instruction], scope: dict[str, Any]) -> int:
    """How many of these only read a plain setting, as `args.steps` and `config["steps"]` do."""
    if len(code) < 3 or code[0].opname not in _LOADS:
        return 0
    owner, key = scope.get(code[0].argval), code[1].argval
    if code[1].opname == "LOAD_ATTR":
        return 2 if isinstance(inspect.getattr_static(owner, key, ...), PLAIN) else 0
    is_entry = (code[1].opname, code[2].opname) == ("LOAD_CONST", "BINARY_SUBSCR")
    return 3 if is_entry and type(owner) is dict and isinstance(owner.get(key, ...), PLAIN) else 0
