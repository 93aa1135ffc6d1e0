"""Runs rules once for a combination of forms, and compiles what is left to do for each batch.

Rules may branch on forms freely. They reach rows, scalars and index values only through a
`Trace`, which records each computation and each answer. The compiled program repeats those, and
gives up as soon as an answer differs. So a program equals its rules by construction.
"""

import functools
from collections.abc import Callable, Hashable, Sequence
from dataclasses import dataclass
from types import CodeType
from typing import Any, NamedTuple, TypeVar

from farpoint.site.policy.labels import rows
from farpoint.site.policy.labels.label import Form, Label, bare, interned
from farpoint.wire.layout import Layout
from farpoint.wire.tensors import layout_of, view

SOURCES_CACHED_MAX = 4096

Program = Callable[[Sequence[Label], Sequence[Any], Sequence[Any]], Sequence[Label] | None]
"""From labels, scalars and tensors to labels, or None if it was compiled for other answers."""

_Answer = TypeVar("_Answer")


@dataclass(frozen=True, slots=True, eq=False)
class Ref:
    """Something that differs from call to call: its expression, and its value in this one."""

    code: str
    value: Any


class Value(NamedTuple):
    """A storage's label during a trace."""

    form: Form
    rows: Ref | None = None

    def label(self) -> Label:
        """As it is in the call that is being traced."""
        return Label(interned(self.form), self.rows.value) if self.rows else bare(self.form)


class Trace:
    def __init__(self) -> None:
        self._lines: list[str] = []
        self._constants: list[object] = []
        self._known: dict[Hashable, Ref] = {}
        self._checked: set[Ref] = set()

    def label(self, index: int, label: Label) -> Value:
        return Value(label.form, Ref(f"labels[{index}].rows", label.rows) if label.rows else None)

    def scalar(self, index: int, value: object) -> Ref:
        return Ref(f"scalars[{index}]", value)

    def fixed(self, value: object) -> Ref:
        """A scalar that a block never changes, which its rules must not be able to tell."""
        return Ref(self._constant(value), value)

    def tensor(self, index: int, value: object) -> Ref:
        return self._known.setdefault(index, Ref(f"tensors[{index}]", value))

    def view(self, tensors: Sequence[Any], index: int, layout: Layout, offset: int) -> Ref:
        """A view of a block's input, which a program makes only where a rule reads it."""
        key = (index, layout, offset)
        if key not in self._known and (layout, offset) == (layout_of(tensors[index]), 0):
            self._known[key] = self.tensor(index, tensors[index])
        elif key not in self._known:
            make = functools.partial(view, layout=layout, offset_bytes=offset)
            code = f"{self._constant(make)}(tensors[{index}])"
            self._known[key] = Ref(code, make(tensors[index]))
        return self._known[key]

    def compute(self, function: Callable[..., object], *arguments: Hashable) -> Ref:
        key = (function, *arguments)
        if key not in self._known:
            values = [item.value if isinstance(item, Ref) else item for item in arguments]
            ref = Ref(f"v{len(self._lines)}", function(*values))
            codes = [
                item.code if isinstance(item, Ref) else self._constant(item) for item in arguments
            ]
            self._lines.append(f"{ref.code} = {self._constant(function)}({', '.join(codes)})")
            self._known[key] = ref
        return self._known[key]

    def ask(self, function: Callable[..., _Answer], *arguments: Hashable) -> _Answer:
        """An answer that the rule may branch on."""
        ref = self.compute(function, *arguments)
        if ref not in self._checked:
            self._checked.add(ref)
            self._lines.append(f"if {ref.code} != {self._constant(ref.value)}: return None")
        answer: _Answer = ref.value
        return answer

    def holds(self, relation: Callable[..., bool], a: Ref | None, b: Ref | None) -> bool:
        """Asks about a reflexive relation between rows."""
        return a is b or self.ask(relation, a, b)

    def rows(self, form: Form, function: Callable[..., rows.Rows], *arguments: Hashable) -> Value:
        """New rows, and `form` updated to match."""
        ref = self.compute(function, *arguments)
        return Value(form.but(support=self.ask(rows.support, ref)), ref)

    def compile(self, outputs: Sequence[Value]) -> Program:
        """The source holds only names and numbers made here, never a client's text."""
        fixed = [bare(value.form) for value in outputs]
        made = {
            index: f"Label({self._constant(fixed[index].form)}, {value.rows.code})"
            for index, value in enumerate(outputs)
            if value.rows
        }
        lines = self._lines.copy()
        if len(made) == len(outputs):
            lines.append(f"result = [{', '.join(made.values())}]")
        else:
            lines.append(f"result = {self._constant(fixed)}{'.copy()' if made else ''}")
            lines += [f"result[{index}] = {code}" for index, code in made.items()]
        names = {f"c{index}": constant for index, constant in enumerate(self._constants)}
        scope: dict[str, Any] = {"Label": Label, **names}
        exec(_compiled("\n    ".join(["def run(labels, scalars, tensors):", *lines])), scope)
        program: Program = scope["run"]
        return program

    def _constant(self, value: object) -> str:
        self._constants.append(value)
        return f"c{len(self._constants) - 1}"


@functools.lru_cache(maxsize=SOURCES_CACHED_MAX)
def _compiled(source: str) -> CodeType:
    return compile(f"{source}\n    return result", "<label program>", "exec")
