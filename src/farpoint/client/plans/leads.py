"""What recordings have shown a function to depend on, beyond all that its code names."""

import types
import weakref
from collections.abc import Hashable
from dataclasses import dataclass, field
from typing import Any

from farpoint.client.plans import opaque, source

CODE_MAX = 20_000

Run = tuple[types.CodeType, str, type | None]
"""Code, its module's name, and the class of its `self`."""


@dataclass(slots=True)
class Leads:
    """A plan's snapshots follow these. They only grow, so that its fingerprints settle."""

    code: dict[Run, dict[str, Any]] = field(default_factory=dict)
    """With its globals: a package's that ran, and the user's that no name led to."""
    closures: dict[weakref.ref[types.FunctionType], None] = field(default_factory=dict)
    """The functions that have such code of the user's, for their cells."""
    standard_names: set[str] = field(default_factory=set)
    """Those in the standard library's code that ran."""
    exposed: set[Hashable] = field(default_factory=set)
    """The `shape_of` each object that reached a library's code that computes attribute names."""
    loggers: dict[Any, None] = field(default_factory=dict)
    """Those whose level was asked."""


@dataclass(slots=True)
class Coverage:
    """What a snapshot took and left out. Objects are given by `id`."""

    code: set[int] = field(default_factory=set)
    runs: set[Run] = field(default_factory=set)
    """The leads that it followed."""
    reached: set[int] = field(default_factory=set)
    taken_in_part: set[int] = field(default_factory=set)
    standard_names_left_out: set[str] = field(default_factory=set)

    def add_code(self, code: types.CodeType) -> None:
        self.code.add(id(code))
        for constant in code.co_consts:
            if type(constant) is types.CodeType:
                self.add_code(constant)


def shape_of(target: Any) -> Hashable:
    """Equal for an object, its class and its likely replacements."""
    kind: Any = type(target)
    if issubclass(kind, type | types.ModuleType):
        return id(target)
    if source.is_runtime(source.module_of(kind)):
        return id(kind), tuple(opaque.attributes_of(target) or ())
    return id(kind)
