"""Generates, for one signature, the shortest Python function that calls its kernel.

Only indices and the schema's own names enter the source. Every value from the client is bound as
a constant, so no text of the client's is ever compiled.
"""

import functools
import types
from collections.abc import Callable, Mapping, Sequence
from typing import Any

from torch import Tensor

from farpoint.site.kernels import internals as kernel_internals
from farpoint.site.kernels.internals import Function
from farpoint.wire.operations import Operation
from farpoint.wire.signature import Operand, Scalar, Signature

Run = Callable[[Sequence[Tensor], Sequence[int | float]], Sequence[Tensor | None]]

INTEGER_MAX = 2**63 - 1
"""PyTorch gives a larger integer another type, and so perhaps the result too."""
_SOURCES_CACHED_MAX = 1024


class CallSource:
    """The argument list of a call, in terms of the tensors `t` and the scalars `s`."""

    def __init__(
        self, operation: Operation, signature: Signature, bound: Mapping[str, object]
    ) -> None:
        self._operation = operation
        self._signature = signature
        self._constants: dict[str, object] = {}
        given = signature.arguments
        positional = [item.name for item in operation.parameters if not item.keyword_only]
        while positional and positional[-1] not in given:
            positional.pop()
        parts = [self._expression(bound[name]) for name in positional]
        parts += [
            f"{item.name}={self._expression(bound[item.name])}"
            for item in operation.parameters
            if item.keyword_only and item.name in given
        ]
        self._call = f"f({', '.join(parts)})"

    def caller(self, function: Function) -> Function:
        """`function` as a function of the tensors and scalars."""
        return self._define(f"return {self._call}", f=function)

    def fastest_function(self, tensors: Sequence[Tensor], scalars: Sequence[object]) -> Function:
        """A direct binding, if it is seen to make the very dispatch that the overload makes."""

        def dispatch_of(function: Function) -> object:
            call = functools.partial(self.caller(function), tensors, scalars)
            return _comparable(kernel_internals.first_dispatch(call))

        entry = kernel_internals.dispatcher_entry(self._operation)
        expected = dispatch_of(entry)
        for binding in kernel_internals.direct_bindings(self._operation):
            if dispatch_of(binding) == expected:
                return binding
        return entry

    def runner(
        self, function: Function, scalar_kinds: Sequence[type], single: bool, otherwise: Run
    ) -> Run:
        """Checks the scalars alone. `single` says that `function` returns one bare tensor."""
        lines = []
        for index, kind in enumerate(scalar_kinds):
            large = f" or s[{index}] > {INTEGER_MAX}" if kind is int else ""
            lines.append(
                f"if type(s[{index}]) is not {kind.__name__}{large}: return otherwise(t, s)"
            )
        results = self._signature.results or ()
        kept = [index for index, layout in enumerate(results) if layout is not None]
        lines.append(f"r = {self._call}")
        picks = "".join("r, " if single else f"r[{index}], " for index in kept)
        lines.append(f"return ({picks})")
        return self._define(*lines, f=function, otherwise=otherwise)

    def _define(self, *lines: str, **names: object) -> Function:
        namespace: dict[str, Any] = self._constants | names
        exec(_compiled("\n    ".join(("def run(t, s):", *lines))), namespace)
        function: Function = namespace.pop("run")
        return function

    def _expression(self, value: object) -> str:
        if type(value) is Operand:
            return f"t[{value.index:d}]"
        if type(value) is Scalar:
            return f"s[{value.index:d}]"
        if type(value) is list and any(type(item) in (Operand, Scalar) for item in value):
            return f"[{', '.join(map(self._expression, value))}]"
        name = f"c{len(self._constants)}"
        self._constants[name] = value
        return name


@functools.lru_cache(maxsize=_SOURCES_CACHED_MAX)
def _compiled(source: str) -> types.CodeType:
    return compile(source, "<kernel call>", "exec")


def _comparable(value: object) -> object:
    """Tensors by identity and the rest by `repr`, since `1 == 1.0 == True`."""
    if isinstance(value, dict):
        return {key: _comparable(item) for key, item in value.items()}
    if isinstance(value, tuple | list):
        return [_comparable(item) for item in value]
    return id(value) if isinstance(value, Tensor) else repr(value)
