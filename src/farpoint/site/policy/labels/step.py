"""Applies one kernel's rule to the labels of its storages, within a trace."""

from collections.abc import Hashable, Iterator, Sequence
from dataclasses import dataclass
from typing import Any

from farpoint.site.kernels.kernels import Kernel
from farpoint.site.policy.labels import arithmetic, table
from farpoint.site.policy.labels.call import Call, NoRule
from farpoint.site.policy.labels.geometry import Factor, span
from farpoint.site.policy.labels.trace import Ref, Trace, Value
from farpoint.site.policy.labels.view import Shape, View, read
from farpoint.site.policy.labels.write import Destination, write
from farpoint.wire.layout import Layout
from farpoint.wire.signature import Operand

_MISFITS = (
    NoRule,
    LookupError,
    ValueError,
    TypeError,
    ArithmeticError,
    StopIteration,
    RuntimeError,
)
"""Rules run before the kernel has checked its arguments, so any of these may mean a bad call."""


@dataclass(slots=True)
class Storage:
    """Operands that share a storage share this object, so each sees the others' writes."""

    value: Value
    size_bytes: int


@dataclass(frozen=True, slots=True)
class Step:
    trace: Trace
    kernel: Kernel
    storages: Sequence[Storage]
    offsets: Sequence[int]
    scalars: Sequence[Hashable]
    tensors: Sequence[Ref | None]

    def run(self, returned: Sequence[Layout | None]) -> list[Value]:
        """Updates the written storages, and gives the labels of the new ones."""
        values: list[Value] = []
        for arguments, layouts in self._parts(returned):
            values += self._run_part(arguments, layouts)
        return values

    def call(self, arguments: dict[str, Any] | None = None) -> Call:
        """The call with its operands read, and no results yet."""
        operation = self.kernel.operation
        arguments = self._arguments() if arguments is None else arguments
        outs = {parameter.name for parameter in operation.parameters if parameter.is_out}
        views = {name: self._read(item) for name, item in arguments.items() if name not in outs}
        return Call(self.trace, operation.packet, table.family_of(operation.packet), views, [])

    def _arguments(self) -> dict[str, Any]:
        operands = [Operand(index) for index in range(len(self.storages))]
        return self.kernel.arguments(operands, self.scalars)

    def _parts(
        self, returned: Sequence[Layout | None]
    ) -> Iterator[tuple[dict[str, Any], Sequence[Layout | None]]]:
        """A `_foreach_` or fused call is one call for each tensor in its lists."""
        arguments = self._arguments()
        lists = [item for item in arguments.values() if isinstance(item, list) and item]
        counts = {len(item) for item in lists} | ({len(returned)} if returned else set())
        if (
            not self.kernel.operation.packet.startswith(("_foreach_", "_fused_"))
            or len(counts) != 1
        ):
            yield arguments, returned
            return
        for index in range(counts.pop()):
            part = {k: v[index] if isinstance(v, list) and v else v for k, v in arguments.items()}
            yield part, returned[index : index + 1]

    def _read(self, item: object) -> object:
        if isinstance(item, list):
            return [self._read(element) for element in item]
        if not isinstance(item, Operand):
            return item
        storage, layout = self.storages[item.index], self.kernel.operands[item.index]
        name, offset = self.kernel.operation.packet, self.offsets[item.index]
        view = read(self.trace, storage.value, storage.size_bytes, offset, layout, name)
        for target in self.kernel.written:
            if self.storages[target] is storage and target != item.index:
                view = self._under_write(view, item.index, target)
        return view.but(tensor=self.tensors[item.index]) if self.tensors else view

    def _under_write(self, view: View, source: int, target: int) -> View:
        """A kernel that reads what it has just written can make equal rows unequal."""
        places = [(self.kernel.operands[at], self.offsets[at]) for at in (source, target)]
        even: list[Factor] = []
        if self.kernel.operation.elementwise:
            if places[0] == places[1]:
                return view
            for tiling in self.storages[source].value.form.even:
                read_along, written_along = (span(*place, tiling) for place in places)
                if read_along and read_along == written_along:
                    even.append(read_along)
        return view.but(form=view.form.but(zero=False, recipe=None), even=tuple(even))

    def _run_part(
        self, arguments: dict[str, Any], returned: Sequence[Layout | None]
    ) -> list[Value]:
        call = self.call(arguments)
        written = {
            name: [o.index for o in (item if isinstance(item, list) else [item]) if o is not None]
            for name, item in arguments.items()
            if self._is_written(item)
        }
        targets = [
            index for name in written if name not in call.arguments for index in written[name]
        ]
        if not targets and call.name.endswith("_") and len(written.get("self", ())) == 1:
            targets, call.target = written["self"], call.arguments["self"]
        layouts = [self.kernel.operands[index] for index in targets] or returned
        call.shapes = [layout.shape if layout else None for layout in layouts]
        others = {name: found for name, found in written.items() if found[0] not in targets}
        results = _results(call)
        for name, indices in others.items():
            for index in indices:
                shape = self.kernel.operands[index].shape
                self._write(call, index, call.updates.get(name) or _unruled(call, shape))
        if targets:
            for index, result in zip(targets, results, strict=True):
                self._write(call, index, result)
            results = [_unruled(call, layout.shape if layout else ()) for layout in returned]
        return [
            write(self.trace, call.name, Destination.fresh(layout), result)
            for layout, result in zip(returned, results, strict=True)
            if layout is not None
        ]

    def _is_written(self, item: object) -> bool:
        first = item[0] if isinstance(item, list) and item else item
        return isinstance(first, Operand) and first.index in self.kernel.written

    def _write(self, call: Call, index: int, view: View) -> None:
        storage, layout = self.storages[index], self.kernel.operands[index]
        to = Destination(storage.value, storage.size_bytes, self.offsets[index], layout)
        storage.value = write(self.trace, call.name, to, view)


def _results(call: Call) -> list[View]:
    """One view for each of the call's shapes, whatever its rule does."""
    try:
        if call.family not in table.TAKES_PAIRS and any(v.peers for v in call.tensors().values()):
            raise NoRule
        results = table.RULES.get(call.family, arithmetic.without_rule)(call)
    except _MISFITS:
        results = []
        call.updates.clear()
    found = dict(enumerate(results))
    return [
        view if (view := found.get(i)) and _fits(view, shape) else _unruled(call, shape or ())
        for i, shape in enumerate(call.shapes)
    ]


def _fits(view: View, shape: Shape | None) -> bool:
    return view.shape == shape or not (view.factor or view.even)


def _unruled(call: Call, shape: Shape) -> View:
    [view] = arithmetic.without_rule(Call(call.trace, call.name, "", call.arguments, [shape]))
    assert view is not None
    return view
