"""What a piece of code can load, from its bytecode. Branches that did not run count too."""

import dis
import functools
import sys
from dataclasses import dataclass
from itertools import accumulate, pairwise
from types import CodeType
from typing import NamedTuple

from farpoint.client.plans.skipping import closed_set

_ATTRIBUTE_LOADS = ("LOAD_ATTR", "LOAD_METHOD")
_ATTRIBUTE_USES = (*_ATTRIBUTE_LOADS, "STORE_ATTR", "DELETE_ATTR", "LOAD_SUPER_ATTR")
_NAME_SHIFTS = {
    "LOAD_GLOBAL": 1,
    "LOAD_ATTR": int(sys.version_info >= (3, 12)),
    "LOAD_SUPER_ATTR": 2,
}
"""The low bits of these arguments are flags."""
_IGNORED = frozenset(dis.opmap.get(name) for name in ("CACHE", "PRECALL", "NOP"))
_SINGLETONS = (None, True, False, ...)

Path = tuple[str, ...]
"""A global, and the attributes that are loaded from it straight away."""


class _Step(NamedTuple):
    name: str
    argument: int
    is_joined: bool
    """A jump lands on it, so what is on the stack need not come from the step before."""


@dataclass(frozen=True, slots=True)
class Loads:
    paths: tuple[Path, ...]
    tested: tuple[Path, ...]
    """Those that are only the second argument of `isinstance`."""
    imports: tuple[str, ...]
    """The modules that it imports, with their packages."""
    attributes: frozenset[str]
    assigns_data: bool
    objection: str | None
    """Why the user's code may not be this."""


@functools.lru_cache(maxsize=4096)
def loads_of(code: CodeType, is_users: bool) -> Loads:
    steps = _steps(code, finds_jumps=is_users)
    paths: dict[Path, None] = {}
    tested: dict[Path, None] = {}
    tested_until = 0
    for at, step in enumerate(steps):
        if step.name == "LOAD_GLOBAL":
            path, end = _path(code, steps, at)
            (tested if at < tested_until else paths)[path] = None
            if path == ("isinstance",):
                tested_until = _end_of_classes(code, steps, end)
    uses = [(s.name, _name(code, s)) for s in steps if s.name in _ATTRIBUTE_USES]
    attributes = frozenset(name for _, name in uses)
    objection = _objection(code, steps, attributes) if is_users else None
    modules = (_name(code, step).split(".") for step in steps if step.name == "IMPORT_NAME")
    imports = dict.fromkeys(name for parts in modules for name in accumulate(parts, "{}.{}".format))
    assigns_data = ("STORE_ATTR", "data") in uses
    return Loads(tuple(paths), tuple(tested), tuple(imports), attributes, assigns_data, objection)


def _steps(code: CodeType, *, finds_jumps: bool) -> list[_Step]:
    """`dis.get_instructions` would take 60 ms for the code of one training step."""
    raw, steps = code.co_code, []
    targets = set(dis.findlabels(raw)) if finds_jumps else ()  # type: ignore[arg-type]
    high, is_joined = 0, False
    for offset in range(0, len(raw), 2):
        opcode = raw[offset]
        is_joined |= offset in targets
        if opcode == dis.EXTENDED_ARG:
            high = (high | raw[offset + 1]) << 8
        elif opcode in _IGNORED:
            high = 0
        else:
            steps.append(_Step(dis.opname[opcode], high | raw[offset + 1], is_joined))
            high, is_joined = 0, False
    return steps


def _name(code: CodeType, step: _Step) -> str:
    return code.co_names[step.argument >> _NAME_SHIFTS.get(step.name, 0)]


def _path(code: CodeType, steps: list[_Step], start: int) -> tuple[Path, int]:
    end = _after_attributes(steps, start + 1)
    return tuple(_name(code, step) for step in steps[start:end]), end


def _after_attributes(steps: list[_Step], at: int) -> int:
    while steps[at].name in _ATTRIBUTE_LOADS and not steps[at].is_joined:
        at += 1
    return at


def _end_of_classes(code: CodeType, steps: list[_Step], at: int) -> int:
    """For `isinstance(x.y, (A, b.C))` and the like, the position of its call. Otherwise 0."""
    if steps[at].name not in ("LOAD_FAST", "LOAD_DEREF") or steps[at].is_joined:
        return 0
    at, depth = _after_attributes(steps, at + 1), 0
    while not (step := steps[at]).is_joined:
        if step.name == "CALL":
            return at if depth == 1 and step.argument == 2 else 0
        if step.name == "LOAD_GLOBAL":
            at, depth = _path(code, steps, at)[1], depth + 1
        elif step.name == "BUILD_TUPLE" and step.argument == depth:
            at, depth = at + 1, 1
        else:
            break
    return 0


def _objection(code: CodeType, steps: list[_Step], attributes: frozenset[str]) -> str | None:
    for before, step in pairwise(steps):
        if step.name in closed_set.BARRED_OPCODES:
            return "imports, assigns a global, or defines or matches a class"
        # A skipped call would raise a site's loss or a timeout outside the handler.
        if before.name == "PUSH_EXC_INFO" and step.name != "WITH_EXCEPT_START":
            return "has an `except` or a `finally`"
        # Equal numbers and strings may or may not be one object, and no guard tells which.
        if step.name == "IS_OP" and (step.is_joined or not _is_singleton(code, before)):
            return "uses `is` on other than None, True or False"
    barred = sorted(filter(closed_set.is_barred_attribute, attributes))
    return f"uses .{barred[0]}" if barred else None


def _is_singleton(code: CodeType, step: _Step) -> bool:
    return step.name == "LOAD_CONST" and any(
        code.co_consts[step.argument] is it for it in _SINGLETONS
    )
