"""What an installed package's code may read of the user's objects, such as a model's options."""

import functools
import inspect
import types
from collections.abc import Iterator
from typing import Any

from farpoint.client.plans import source

ENTRANCES = frozenset({"forward", "__call__"})
"""Methods that run without being named."""


def is_third_party(module: str) -> bool:
    """For a library. Python, NumPy and PyTorch read no options from an object of the user's."""
    return not source.is_runtime(module) and module.partition(".")[0] not in ("torch", "numpy")


@functools.lru_cache(maxsize=4096)
def names_behind(code_owner: types.FunctionType, kind: type | None = None) -> frozenset[str]:
    """Every name in a function, and in the functions and methods of `kind` that it leads to."""
    names: set[str] = set()
    seen, pending = {code_owner}, [code_owner]
    while pending:
        function = pending.pop()
        own = set(_names_in(function.__code__))
        names |= own
        scope = function.__globals__
        found = [scope.get(name) for name in own] + [vars(function).get("__wrapped__")]
        for owner in (*getattr(kind, "__mro__", ()), *filter(inspect.ismodule, found)):
            found += map(vars(owner).get, own)
        for each in map(function_in, found):
            if each and each not in seen and is_third_party(each.__globals__.get("__name__", "")):
                seen.add(each)
                pending.append(each)
    return frozenset(names)


def function_in(member: Any) -> types.FunctionType | None:
    if type(member) is property:
        member = member.fget
    elif type(member) in (staticmethod, classmethod):
        member = member.__func__
    return member if type(member) is types.FunctionType else None


def _names_in(code: types.CodeType) -> Iterator[str]:
    yield from code.co_names
    for constant in code.co_consts:
        if isinstance(constant, types.CodeType):
            yield from _names_in(constant)
        elif isinstance(constant, str) and constant.isidentifier():
            yield constant
