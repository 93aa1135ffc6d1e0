"""The memoised entry points: labels for one call, and for a block of calls."""

import functools
import operator
from collections.abc import Hashable, Sequence

from torch import Tensor

from farpoint.site.kernels.block import Block, exactly
from farpoint.site.kernels.kernels import Kernel
from farpoint.site.policy.labels import census, rows, table
from farpoint.site.policy.labels.call import ValuesNeeded
from farpoint.site.policy.labels.label import (
    UNLIMITED,
    Form,
    Label,
    Role,
    Tiling,
    interned,
    of_aggregate,
)
from farpoint.site.policy.labels.step import LabelledStorage, TracedStep
from farpoint.site.policy.labels.trace import Program, Ref, Trace, Value
from farpoint.wire.instructions import Input
from farpoint.wire.layout import Layout
from farpoint.wire.tensors import flatten, layout_of

RULES_CACHED_MAX = 16_384
SLICES_CACHED_MAX = 4096
KEYS_MAX = 128
"""Combinations of forms that a rule or block remembers."""
PROGRAMS_MAX = 24
"""For each combination: it has one for each number of distinct records, for example."""

Scalars = Sequence[int | float]

_NONE: list[Program] = []
_PLACING = ("gather", "scatter", "scatter_add", "scatter_reduce")
_form = operator.attrgetter("form")


class _Memo(dict[Hashable, list[Program]]):
    """The program that fitted last comes first, since each that does not fit costs its work."""

    def add(self, key: Hashable, program: Program) -> None:
        if key not in self and len(self) >= KEYS_MAX:
            self.clear()
        self[key] = [program, *self.get(key, ())][:PROGRAMS_MAX]


def _promote(programs: list[Program], program: Program) -> None:
    programs.remove(program)
    programs.insert(0, program)


class Rule:
    """Gives the labels of the storages that a kernel writes, then of those that it creates."""

    def __init__(self, kernel: Kernel) -> None:
        self._kernel = kernel
        self._family = table.family_of(kernel.operation.packet)
        self._may_alias = len(kernel.written) > 1
        self._memo = _Memo()
        self._sliced: frozenset[tuple[int, int]] = frozenset()
        self._counted: frozenset[int] = frozenset()
        self.reads_values = self._family in table.READS_VALUES
        self.indices = _indices(kernel) if self.reads_values else ()
        """The operands that are indices. `apply` may read their values."""
        self._placing = _indices(kernel) if self._family in _PLACING else self.indices

    def may_read(self, operand: int, label: Label) -> bool:
        """Whether `apply` needs that operand's true values, however large it is."""
        is_classes = label.form.role is Role.GROUPS or (self._family, operand) == ("bincount", 0)
        return is_classes or operand in self._placing

    def apply(
        self,
        labels: Sequence[Label],
        offsets: Sequence[int],
        sizes: Sequence[int],
        scalars: Scalars,
        tensors: Sequence[Tensor],
    ) -> Sequence[Label]:
        """Call this just before the kernel runs. The caller must not change the answer.

        Of the tensors it reads only the values of indices, masks, classes and the terms of sums.
        It reads their addresses if the kernel writes several."""
        if self._counted:
            labels, layouts = list(labels), self._kernel.operands
            for at in self._counted:
                labels[at] = census.taken(labels[at], sizes[at], layouts[at], tensors[at])
        given = labels, offsets, sizes
        if self._sliced:
            labels, offsets, sizes = list(labels), list(offsets), list(sizes)
            for at, span_bytes in self._sliced:
                narrow = _narrowed(labels[at], offsets[at], span_bytes, sizes[at])
                labels[at], offsets[at], sizes[at] = narrow
        key = (*map(_form, labels), *offsets, *sizes)
        if self._may_alias:
            key += _aliases(tensors)
        programs = self._memo.get(key, _NONE)
        for program in programs:
            result = program(labels, scalars, tensors)
            if result is not None:
                if program is not programs[0]:
                    _promote(programs, program)
                return result
        if self._learns_of_classes(given[0], given[2]) or self._learns_of_slices(*given):
            return self.apply(*given, scalars, tensors)
        step = self._step(labels, offsets, sizes, scalars, tensors)
        created = step.run(self._kernel.signature.results or ())
        outputs = [step.storages[index].value for index in self._kernel.written] + created
        self._memo.add(key, step.trace.compile(outputs))
        return [value.label() for value in outputs]

    def shape_label(self, labels: Sequence[Label]) -> Label:
        """What must be released for the client to learn shapes that depend on values.

        A size may leave however few records it rests on, or `scan[mask]` would need a batch."""
        deciding = [labels[at] for at in self.indices] or labels
        return of_aggregate([source for label in deciding for source in label.sources], UNLIMITED)

    def measured_labels(
        self,
        results: Sequence[Tensor | None],
        labels: Sequence[Label],
        offsets: Sequence[int],
        sizes: Sequence[int],
        scalars: Scalars,
        tensors: Sequence[Tensor],
    ) -> list[Label]:
        """In place of `apply`, for the defined results of a kernel whose shapes depend on values.

        Call it afterwards: where the records lie depends on strides that only the kernel knows."""
        operands = zip(labels, sizes, self._kernel.operands, tensors, strict=True)
        step = self._step(
            [census.taken(*each) for each in operands], offsets, sizes, scalars, tensors
        )
        values = step.run([None if item is None else layout_of(item) for item in results])
        return [value.label() for value in values]

    def _step(
        self,
        labels: Sequence[Label],
        offsets: Sequence[int],
        sizes: Sequence[int],
        scalars: Scalars,
        tensors: Sequence[Tensor],
    ) -> TracedStep:
        trace = Trace()
        storages = [
            LabelledStorage(trace.label(i, label), sizes[i]) for i, label in enumerate(labels)
        ]
        if self._may_alias:
            storages = [storages[first] for first in _aliases(tensors)]
        return TracedStep(
            trace,
            self._kernel,
            storages,
            offsets,
            [trace.scalar(index, value) for index, value in enumerate(scalars)],
            lambda operand: trace.tensor(operand, tensors[operand]),
        )

    def _learns_of_classes(self, labels: Sequence[Label], sizes: Sequence[int]) -> bool:
        """Notes the operands whose storages need a census, and says whether any is new."""
        found = {
            at
            for at, layout in enumerate(self._kernel.operands)
            if census.is_due(labels[at].form, sizes[at], layout)
        }
        is_new = not found <= self._counted
        self._counted |= found
        return is_new

    def _learns_of_slices(
        self, labels: Sequence[Label], offsets: Sequence[int], sizes: Sequence[int]
    ) -> bool:
        """Notes the operands that are slices of a dataset, and says whether any is new."""
        found = {
            (at, layout.span_bytes)
            for at, layout in enumerate(self._kernel.operands)
            if not self._kernel.written
            and _narrowed(labels[at], offsets[at], layout.span_bytes, sizes[at])[2] != sizes[at]
        }
        is_new = not found <= self._sliced
        self._sliced |= found
        return is_new


def _indices(kernel: Kernel) -> tuple[int, ...]:
    arguments = kernel.arguments(range(len(kernel.operands)), kernel.scalar_kinds)
    named = flatten([arguments.get(name) for name in ("index", "indices", "mask")])
    return tuple(at for at in named if at is not None)


def _narrowed(
    label: Label, offset: int, span_bytes: int, size_bytes: int
) -> tuple[Label, int, int]:
    """A slice of a dataset as a storage of its own, so that all batches share one key."""
    held, tiling = label.rows, label.form.tiling
    if not (tiling and held) or type(held.entries) not in (range, rows.Ids) or label.form.peers:
        return label, offset, size_bytes
    return _slice(label, offset, span_bytes, size_bytes)


@functools.lru_cache(maxsize=SLICES_CACHED_MAX)
def _slice(label: Label, offset: int, span_bytes: int, size_bytes: int) -> tuple[Label, int, int]:
    assert label.rows and label.form.tiling
    period, total = label.form.tiling.period_bytes, label.form.tiling.count
    first, within = divmod(offset, period)
    count = -(-(within + span_bytes) // period)
    if period * total != size_bytes or not 0 < count < total or first + count > total:
        return label, offset, size_bytes
    held = rows.Rows(label.rows.entries[first : first + count], label.rows.also, distinct=True)
    return Label(_with_count(label.form, period, count), held), within, count * period


@functools.lru_cache(maxsize=RULES_CACHED_MAX)
def _with_count(form: Form, period_bytes: int, count: int) -> Form:
    return interned(form.but(tiling=Tiling(period_bytes, count), support=count))


@functools.lru_cache(maxsize=RULES_CACHED_MAX)
def rule_for(kernel: Kernel) -> Rule:
    return Rule(kernel)


def _aliases(tensors: Sequence[Tensor]) -> tuple[int, ...]:
    """For each operand, the first one that has the same storage."""
    firsts: dict[int, int] = {}
    return tuple(
        firsts.setdefault(tensor.untyped_storage().data_ptr() or -index - 1, index)
        for index, tensor in enumerate(tensors)
    )


class BlockRule:
    """Gives the labels of a block's written inputs, then of its outputs, as its rules would."""

    def __init__(self, block: Block, sizes: Sequence[int], has_run: bool = False) -> None:
        self._block = block
        self._has_run = has_run
        """Then it is too late to split it, and a rule that needs a value does without."""
        self._sizes = tuple(sizes)
        self._memo = _Memo()
        self._counted: dict[int, Layout] = {}
        """The inputs that need a census, each as some step reads it."""
        self._last: tuple[list[Label], list[Program]] = ([], _NONE)
        """Labels, and programs for their forms. In training the same labels come every time."""

    def apply(
        self, labels: Sequence[Label], values: Scalars, tensors: Sequence[Tensor] = ()
    ) -> Sequence[Label]:
        """The caller must not change the answer.

        It raises `ValuesNeeded` if a rule reads what the block creates or writes.
        The tensors must have the same layouts at every call."""
        if self._counted:
            labels = list(labels)
            for at, layout in self._counted.items():
                labels[at] = census.taken(labels[at], self._sizes[at], layout, tensors[at])
        if labels != self._last[0]:
            self._last = list(labels), self._memo.get(tuple(map(_form, labels)), _NONE)
        programs = self._last[1]
        for program in programs:
            result = program(labels, values, tensors)
            if result is not None:
                if program is not programs[0]:
                    _promote(programs, program)
                return result
        key = tuple(map(_form, labels))
        block, trace = self._block, Trace()
        slots = {
            slot: LabelledStorage(trace.label(index, labels[index]), self._sizes[index])
            for index, slot in enumerate(block.inputs)
        }
        inputs = [trace.scalar(index, value) for index, value in enumerate(values)]
        # A model's layers repeat a few calls on the same labels, and each is traced once.
        known: dict[Hashable, tuple[list[Value], list[Value]]] = {}
        for number, step in enumerate(block.steps):
            kernel = step.kernel
            storages = [slots[slot] for slot in step.operands]
            if tensors and self._learns_of_classes(number, storages):
                return self.apply(labels, values, tensors)
            before = [(each.value, each.size_bytes) for each in storages]
            aliases = map(step.operands.index, step.operands)
            call = (kernel, step.offsets, exactly(step.scalars), *before, *aliases)
            if call in known:
                created, after = known[call]
                for storage, value in zip(storages, after, strict=True):
                    storage.value = value
            else:
                scalars = [
                    inputs[item.index] if isinstance(item, Input) else trace.fixed(item)
                    for item in step.scalars
                ]
                reads: list[int] = []
                read = functools.partial(self._values, trace, tensors, reads, number)
                traced = TracedStep(trace, kernel, storages, step.offsets, scalars, read)
                created = traced.run(kernel.signature.results or ())
                if not reads:
                    known[call] = created, [each.value for each in storages]
            for slot, layout, value in zip(
                step.results, kernel.results or (), created, strict=True
            ):
                slots[slot] = LabelledStorage(value, layout.span_bytes)
        outputs = [slots[slot].value for slot in (*block.written, *block.outputs)]
        self._memo.add(key, trace.compile(outputs))
        self._last = list(labels), self._memo[key]
        return [value.label() for value in outputs]

    def _learns_of_classes(self, number: int, storages: Sequence[LabelledStorage]) -> bool:
        """Notes the inputs of which this step needs a census, and says whether any is new."""
        step, known = self._block.steps[number], len(self._counted)
        family = table.family_of(step.kernel.operation.packet)
        for slot, storage, layout in zip(
            step.operands, storages, step.kernel.operands, strict=True
        ):
            form, size_bytes = storage.value.form, storage.size_bytes
            if not census.is_due(form, size_bytes, layout):
                continue
            if self._is_given(slot, number):
                self._counted.setdefault(self._block.inputs.index(slot), layout)
            elif not self._has_run and census.is_needed(form, size_bytes, layout, family):
                raise ValuesNeeded(number, slot)
        return len(self._counted) > known

    def _is_given(self, slot: int, number: int) -> bool:
        """Whether this step finds the slot as it is before the block runs."""
        block = self._block
        earlier = (s.operands[at] for s in block.steps[:number] for at in s.kernel.written)
        return slot in block.inputs and not (slot in block.written and slot in earlier)

    def _values(
        self, trace: Trace, tensors: Sequence[Tensor], reads: list[int], number: int, operand: int
    ) -> Ref:
        reads.append(operand)
        block, step = self._block, self._block.steps[number]
        slot = step.operands[operand]
        if not self._is_given(slot, number):
            raise LookupError if self._has_run else ValuesNeeded(number, slot)
        layout, offset = step.kernel.operands[operand], step.offsets[operand]
        return trace.view(tensors, block.inputs.index(slot), layout, offset)
