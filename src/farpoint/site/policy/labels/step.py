"""Applies one kernel's rule to the labels of its storages, within a trace."""

import dataclasses
from collections.abc import Callable, Hashable, Iterator, Sequence
from dataclasses import dataclass
from typing import Any

from farpoint.site.kernels.kernels import Kernel
from farpoint.site.policy.labels import arithmetic, census, geometry, table, uneven
from farpoint.site.policy.labels.call import RuleCall
from farpoint.site.policy.labels.label import Form
from farpoint.site.policy.labels.trace import Ref, Trace, Value
from farpoint.site.policy.labels.view import Shape, View, read
from farpoint.site.policy.labels.write import Destination, write
from farpoint.wire.layout import Layout
from farpoint.wire.signature import Operand

_MISFITS = (LookupError, ValueError, TypeError, ArithmeticError, RuntimeError)
"""Rules run before the kernel has checked its arguments, so any of these may mean a bad call."""


@dataclass(slots=True)
class LabelledStorage:
    """Operands that share a storage share this object, so each sees the others' writes."""

    value: Value
    size_bytes: int


@dataclass(frozen=True, slots=True)
class TracedStep:
    trace: Trace
    kernel: Kernel
    storages: Sequence[LabelledStorage]
    offsets: Sequence[int]
    scalars: Sequence[Hashable]
    values: Callable[[int], Ref]

    def run(self, returned: Sequence[Layout | None]) -> list[Value]:
        """Updates the written storages, and gives the labels of the new ones."""
        return [value for part in self._parts(returned) for value in self._run_part(*part)]

    def _parts(
        self, returned: Sequence[Layout | None]
    ) -> Iterator[tuple[dict[str, Any], Sequence[Layout | None]]]:
        """A `_foreach_` or fused call is one call for each tensor in its lists."""
        operands = [Operand(index) for index in range(len(self.storages))]
        arguments = self.kernel.arguments(operands, self.scalars)
        lists = [item for item in arguments.values() if isinstance(item, list) and item]
        counts = {len(item) for item in lists} | ({len(returned)} if returned else set())
        is_listed = self.kernel.operation.packet.startswith(("_foreach_", "_fused_"))
        if not is_listed or len(counts) != 1:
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
        return view.but(operand=item.index)

    def _run_part(
        self, arguments: dict[str, Any], returned: Sequence[Layout | None]
    ) -> list[Value]:
        operation = self.kernel.operation
        outs = {parameter.name for parameter in operation.parameters if parameter.is_out}
        views = {name: self._read(item) for name, item in arguments.items() if name not in outs}
        family = table.family_of(operation.packet)
        call = RuleCall(self.trace, operation.packet, family, views, self.values)
        if uneven.are_features(call):
            call.has_sum_of_all = any(map(uneven.is_sum_of_all, call.tensors()))
            call.arguments = {name: _as_sums(item) for name, item in views.items()}
        written = {
            name: [o.index for o in (item if isinstance(item, list) else [item]) if o is not None]
            for name, item in arguments.items()
            if self._is_written(item)
        }
        targets = [index for name in written if name in outs for index in written[name]]
        if not targets and call.name.endswith("_") and len(written.get("self", ())) == 1:
            targets = written["self"]
        layouts = [self.kernel.operands[index] for index in targets] or returned
        call.shapes = [layout.shape if layout else None for layout in layouts]
        results = _results(call)
        for name, indices in written.items():
            for index in indices if indices[0] not in targets else ():
                shape = self.kernel.operands[index].shape
                self._write(call, index, call.updates.get(name) or _unruled(call, shape))
        if targets:
            for index, result in zip(targets, results, strict=True):
                self._write(call, index, result)
            results = [
                _unruled(call, layout.shape) if layout else results[0] for layout in returned
            ]
        return [
            _written(call, Destination.fresh(layout), result)
            for layout, result in zip(returned, results, strict=True)
            if layout is not None
        ]

    def _is_written(self, item: object) -> bool:
        first = item[0] if isinstance(item, list) and item else item
        return isinstance(first, Operand) and first.index in self.kernel.written

    def _write(self, call: RuleCall, index: int, view: View) -> None:
        storage, layout = self.storages[index], self.kernel.operands[index]
        to = Destination(storage.value, storage.size_bytes, self.offsets[index], layout)
        if view.factors and view.shape != layout.shape:
            view = _unruled(call, layout.shape)
        storage.value = _written(call, to, view, to.old.form)


def _written(call: RuleCall, to: Destination, view: View, old: Form | None = None) -> Value:
    value = uneven.carried(call, census.carried(call, write(call, to, view), to.layout, old))
    beside = None if geometry.fills(to.layout, to.offset_bytes, to.size_bytes) else old
    return uneven.fitted(call, value, to.size_bytes // to.layout.item_bytes, beside)


def _as_sums(item: object) -> object:
    if isinstance(item, list):
        return [_as_sums(element) for element in item]
    return uneven.as_sum(item) if isinstance(item, View) else item


def _results(call: RuleCall) -> list[View]:
    """One view for each of the call's shapes, whatever its rule does."""
    try:
        found = dict(enumerate(table.rule_of(call.family)(call)))
    except _MISFITS:
        found = {}
        call.updates.clear()
    return [
        view if (view := found.get(at)) and _fits(view, shape) else _unruled(call, shape or ())
        for at, shape in enumerate(call.shapes)
    ]


def _fits(view: View, shape: Shape | None) -> bool:
    return view.shape == shape or not view.factors


def _unruled(call: RuleCall, shape: Shape) -> View:
    arguments = {"operands": call.tensors()}
    [view] = arithmetic.without_rule(
        dataclasses.replace(call, family="", arguments=arguments, shapes=[shape])
    )
    assert view is not None
    return view
