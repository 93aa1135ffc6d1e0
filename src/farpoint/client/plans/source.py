"""What a function's code names, and whose code it is."""

import dis
import functools
import importlib.util
import sys
from dataclasses import dataclass
from pathlib import PurePath
from types import CodeType, FrameType
from typing import Any

HEAP_TYPE = 1 << 9
"""The flag of a class that was made at run time."""
_INSTALLED = frozenset({"site-packages", "dist-packages"})
_OURS = ("farpoint.client", "farpoint.wire", "farpoint.cluster")
_GLOBAL_ACCESS = frozenset({"LOAD_GLOBAL", "STORE_GLOBAL", "DELETE_GLOBAL", "LOAD_NAME"})
_ATTRIBUTE_ACCESS = frozenset(
    {"LOAD_ATTR", "LOAD_METHOD", "LOAD_SUPER_ATTR", "STORE_ATTR", "DELETE_ATTR", "IMPORT_FROM"}
)
_OBJECT_LOADS = frozenset({"LOAD_FAST", "LOAD_DEREF", "LOAD_GLOBAL"})
_LOOK_UPS = frozenset({"getattr", "hasattr"})
REFLECTION = frozenset(
    {"getattr", "setattr", "vars", "attrgetter", "methodcaller", "getmembers", "eval"}
    | {"asdict", "astuple", "__dict__", "__getattribute__", "__match_args__"}
)


@dataclass(frozen=True, slots=True)
class Names:
    of_globals: tuple[str, ...]
    of_attributes: frozenset[str]
    """With the string constants, which `getattr` and the like may be given."""
    of_imports: tuple[str, ...]
    calls_a_type: bool
    """As `type(x)(...)` does, which runs the constructor of a class that it does not name."""


@functools.lru_cache(maxsize=4096)
def names_in(code: CodeType) -> Names:
    """Nested functions, lambdas and comprehensions included."""
    of_globals, of_attributes, of_imports = [], set(), []
    instructions = [each for each in dis.get_instructions(code) if each.opname != "EXTENDED_ARG"]
    calls_a_type = _calls_a_type(instructions)
    for index, instruction in enumerate(instructions):
        if instruction.opname in _GLOBAL_ACCESS:
            of_globals.append(instruction.argval)
        elif instruction.opname == "STORE_ATTR" and _is_to_new_object(code, instructions, index):
            continue
        elif instruction.opname in _ATTRIBUTE_ACCESS:
            of_attributes.add(instruction.argval)
        elif instruction.opname == "IMPORT_NAME":
            of_imports.append("." * instructions[index - 2].argval + instruction.argval)
        elif instruction.opname == "MATCH_CLASS" and instruction.arg:
            of_attributes.add("__match_args__")
    for constant in code.co_consts:
        if isinstance(constant, CodeType):
            inner = names_in(constant)
            of_globals += inner.of_globals
            of_attributes |= inner.of_attributes
            of_imports += inner.of_imports
            calls_a_type |= inner.calls_a_type
        else:
            items = constant if isinstance(constant, tuple) else (constant,)
            of_attributes.update(item for item in items if isinstance(item, str))
    return Names(
        tuple(dict.fromkeys(of_globals)), frozenset(of_attributes), tuple(of_imports), calls_a_type
    )


def _is_to_new_object(code: CodeType, instructions: list[dis.Instruction], index: int) -> bool:
    """A constructor's `self.count = 0` touches no object that existed before."""
    return code.co_name == "__init__" and instructions[index - 1].argval == "self"


def _calls_a_type(instructions: list[dis.Instruction]) -> bool:
    """Whether `type(x)` or `x.__class__` starts a call, or is kept in a variable."""
    for index, first in enumerate(instructions):
        if (first.opname, first.argval) == ("LOAD_GLOBAL", "type"):
            own_calls = 1
        elif first.opname in _ATTRIBUTE_ACCESS and first.argval == "__class__":
            own_calls = 0
        else:
            continue
        calls = [
            at
            for at, each in enumerate(instructions[index:], index)
            if each.opname.startswith("CALL") and _start_of(each) == _start_of(first)
        ]
        end = calls[0] if own_calls and calls else index
        if len(calls) > own_calls or instructions[end + 1].opname.startswith("STORE"):
            return True
    return False


@functools.lru_cache(maxsize=4096)
def computes_names(code: CodeType) -> bool:
    """Whether it may read an attribute whose name it does not hold."""
    if not (REFLECTION | {"dir"}).difference(_LOOK_UPS, ["setattr"]).isdisjoint(code.co_names):
        return True
    instructions = [] if _LOOK_UPS.isdisjoint(code.co_names) else list(dis.get_instructions(code))
    return any(
        each.opname != "LOAD_GLOBAL" or not _has_a_constant_name(each, instructions[index + 1 :])
        for index, each in enumerate(instructions)
        if each.opcode in dis.hasname and each.argval in _LOOK_UPS
    )


def _has_a_constant_name(look_up: dis.Instruction, rest: list[dis.Instruction]) -> bool:
    """Whether the call goes on as `(a.b, "name"`, and nothing more is done to that string."""
    at = next(at for at, each in enumerate(rest) if at and each.opname != "LOAD_ATTR")
    if rest[0].opname not in _OBJECT_LOADS or rest[at].opname != "LOAD_CONST":
        return False
    name, call = _start_of(rest[at]), _start_of(look_up)
    for each in rest[at + 1 :]:
        if (start := _start_of(each)) == call:
            return start != name
        if start is None or name is None or start <= name:
            return False
    return False


def _start_of(instruction: dis.Instruction) -> tuple[int, int] | None:
    where = instruction.positions
    return (where.lineno or 0, where.col_offset or 0) if where else None


def module_of(kind: type) -> str:
    """Cython's function type has a descriptor there."""
    return kind.__module__ if type(kind.__module__) is str else "builtins"


def imported(name: str, scope: dict[str, Any]) -> str | None:
    """The module that an import in code with these globals means."""
    try:
        return importlib.util.resolve_name(name, scope.get("__package__"))
    except ImportError:
        return None


@functools.cache
def is_runtime(module: str) -> bool:
    """Whether a module is part of Python or of the client. Their objects are not looked into."""
    is_standard = module.partition(".")[0] in sys.stdlib_module_names and not _is_script(module)
    return is_standard or module == "farpoint" or module.startswith(_OURS)


@functools.cache
def is_library(module: str) -> bool:
    """Whether a module is installed code. Its objects are guarded whole, and its globals not."""
    if is_runtime(module) or module.partition(".")[0] in ("torch", "numpy"):
        return True
    is_installed = not _INSTALLED.isdisjoint(PurePath(_file_of(module)).parts)
    return is_installed and module != "__main__" and not module.startswith("farpoint.")


def users_line(frame: FrameType | None = None) -> str:
    """The innermost line on the stack that is not a library's."""
    frame = frame or sys._getframe()
    while frame.f_back and is_library(frame.f_globals.get("__name__") or ""):
        frame = frame.f_back
    return f"{frame.f_code.co_filename}:{frame.f_lineno}"


def _file_of(module: str) -> str:
    return getattr(sys.modules.get(module), "__file__", None) or ""


def _is_script(module: str) -> bool:
    """A user's file may have the name of a standard module."""
    file = _file_of(module)
    return bool(file) and not file.startswith((sys.base_prefix, sys.base_exec_prefix))
