"""One way in which a function has been seen to run, ready to be replayed without its Python."""

import operator
from collections.abc import Callable, Iterable
from dataclasses import dataclass, field
from itertools import accumulate, chain, compress, pairwise
from typing import Any

import numpy as np

from farpoint import errors
from farpoint.client import generators
from farpoint.client.plans.matching.program import Program
from farpoint.client.plans.skipping import pytorch
from farpoint.client.plans.skipping.arguments import Arguments
from farpoint.client.plans.skipping.exact import NotClosed, frozen
from farpoint.client.plans.skipping.gradients import Gradients
from farpoint.client.plans.skipping.observation import Effects, Origin, Sample, Table, sources_of
from farpoint.client.plans.skipping.optimizers import Shadow, Undo
from farpoint.client.plans.skipping.results import Materials, NewPointer
from farpoint.client.plans.skipping.scalars import Rule, infer_rule
from farpoint.client.plans.skipping.snapshot import Snapshot
from farpoint.client.pointer import Pointer
from farpoint.client.pytorch import increment_versions
from farpoint.client.transport.courier import Courier, Entry, is_dry
from farpoint.client.transport.holding import has_room_for
from farpoint.client.transport.storage import Storage
from farpoint.client.transport.stream import Stream
from farpoint.wire import instructions as ins
from farpoint.wire.replies import Failure

MISS = object()
NO_ROOM = "a site has too little spare memory for it"
HeldIds = list[tuple[int, ...]]
"""For each site."""
_failure_of = operator.attrgetter("stream.failure")


@dataclass(slots=True)
class _Lookups:
    """What a case has found in one snapshot."""

    shadows: list[Shadow]
    written: list[Any]
    """Pointers, and the optimizers' local tensors."""
    held: HeldIds | None = None
    """If the case leaves the gradients alone."""


@dataclass(slots=True, eq=False, weakref_slot=True)
class Scope:
    """A snapshot, and what is cached for as long as it is current."""

    snapshot: Snapshot
    roots: list[Any]
    """Its key has their ids."""
    let_go: Callable[[], None]
    """Has its skipper drop it."""
    sizes: dict[Stream, int]
    """Of the snapshot's storages."""
    gradients: Gradients | None = None
    """Kept only after a replay that uses them, since it holds them."""
    lookups: dict[object, _Lookups] = field(default_factory=dict)
    used_at: float = 0.0

    def break_off(self, failure: Failure) -> None:
        """Its session has ended, and with it the timer that would have dropped it."""
        self.let_go()


@dataclass(frozen=True, slots=True)
class _Share:
    """How one site's replay is filled in."""

    program: Program
    plan_id: int
    held: list[Origin]
    passed: list[Origin]
    uploads: list[int | bytes]
    values: slice


class Case:
    """It holds no storage but its programs: a call supplies them all."""

    def __init__(
        self, effects: Effects, programs: list[Program], rule: Rule, courier: Courier
    ) -> None:
        self.effects, self.courier = effects, courier
        self._token, self._rule, self._programs = object(), rule, programs
        self._receivers = [each for each in programs if each.received_bytes]
        ends = pairwise(accumulate((each.pattern.input_count for each in programs), initial=0))
        self._shares = [
            _Share(
                *(program, program.register(courier)),
                [origins[slot] for slot in program.held.tolist()],
                [origins[slot] for slot in program.passed.tolist()],
                *([uploads[index] for index in program.uploads], slice(*span)),
            )
            for program, origins, uploads, span in zip(
                programs, map(dict, effects.origins), effects.uploads, ends, strict=True
            )
        ]
        self._step_calls = [list(step.calls) for step in effects.steps]
        self._ticket_count = 1 + max(max(it.placement.tickets, default=-1) for it in programs)
        self._written_elsewhere = [it for it in effects.written if it[0] is not Table.SNAPSHOT]
        self._new_results = effects.allocations[: effects.result_count]
        self._new_gradients = effects.allocations[effects.result_count :]
        self._gradient_form = effects.gradients, self._new_gradients
        named = chain(effects.written, *(share.held for share in self._shares))
        self._reads_gradients = reads_gradients = any(
            table is Table.GRADIENTS for table, _ in named
        )
        keeps_old_gradients = reads_gradients and bool(effects.gradients)
        self._lavish = [it for it in programs if it.placement.rounds or keeps_old_gradients]
        """Those that may need more memory than the function's own calls."""
        self._ignores_gradients = not reads_gradients and not effects.gradients
        self._can_refill_gradients = not reads_gradients and all(
            isinstance(node, NewPointer) for _, node in effects.gradients
        )

    def is_lost(self) -> bool:
        return any(map(_failure_of, self._programs))

    def has_room(self) -> bool:
        """Matching sends a call in parts, each of which waits for credit, and frees on time."""
        return all(map(Program.fits, self._lavish)) and all(
            has_room_for(each.stream, each.received_bytes) for each in self._receivers
        )

    def replay(self, scope: Scope, gradients: Gradients, arguments: Arguments) -> Any:
        """The function's result, or `MISS` with nothing done if a condition fails."""
        effects, snapshot = self.effects, scope.snapshot
        if effects.consultations and not self._gets_the_same_answers():
            return MISS
        lookups = scope.lookups.get(self._token) or self._look_up(scope)
        sources = sources_of(arguments)
        undo: Undo = []
        entries: list[Entry] = []
        # Queueing exhausts it in one atomic step, so Ctrl-C cannot hide that the replay was sent.
        unsent = iter(entries)
        try:
            if (values := self._values(sources, lookups, undo)) is None:
                _roll_back(undo)
                return MISS
            reused = self._reusable_ids(snapshot, gradients, lookups)
            if reused is None and effects.gradients and not self._reads_gradients:
                # As the function does, so that the old and the new need not fit together.
                for leaf, _ in effects.gradients:
                    snapshot.pointers[leaf].grad = None
                gradients.let_go()
            new = _allocate(effects.allocations if reused is None else self._new_results)
            tables = snapshot.storages, gradients.storages, arguments.storages, new
            held = reused or self._held_ids(tables)
            self._reserve(held, tables, sources, values, entries)
            self._count_writes(lookups, gradients, arguments)
            if reused is None or not effects.gradients:
                self._submit(entries, unsent)
            elif not self._submit_if_unshared(entries, unsent, gradients):
                new += _allocate(self._new_gradients)
                reused, held = None, self._held_ids(tables)
                for (_, replay, _), ids in zip(entries, held, strict=True):
                    replay.held = ids  # type: ignore[union-attr]
                self._submit(entries, unsent)
        except BaseException:
            if not entries or next(unsent, None):
                _roll_back(undo)
            raise
        materials = Materials(snapshot, arguments, new)
        result = effects.returned.build(materials)
        if reused is None:
            fresh = {leaf: node.build(materials) for leaf, node in effects.gradients}
            # These references must not be counted among those to the new gradients.
            new.clear()
            try:
                scope.gradients = self._remember_ids(snapshot, gradients, lookups, held, fresh)
            finally:
                # Only after the count, since from here on another thread can hold one.
                for leaf, gradient in fresh.items():
                    snapshot.pointers[leaf].grad = gradient
        elif not (self._ignores_gradients and gradients.pointers):
            scope.gradients = gradients
        return result

    def _count_writes(self, lookups: _Lookups, gradients: Gradients, arguments: Arguments) -> None:
        """Before the replay is queued, or Ctrl-C could hide its writes from an earlier graph."""
        pointers: Any = None, gradients.pointers, arguments.pointers
        elsewhere = [pointers[table][number] for table, number in self._written_elsewhere]
        increment_versions(lookups.written + elsewhere)

    def _gets_the_same_answers(self) -> bool:
        try:
            return all(
                frozen(it.function(*it.args)) == it.answer for it in self.effects.consultations
            )
        except Exception:  # The function itself will run next, and raise this where it belongs.
            return False

    def _look_up(self, scope: Scope) -> _Lookups:
        snapshot, effects = scope.snapshot, self.effects
        lookups = scope.lookups[self._token] = _Lookups(
            [Shadow(snapshot.optimizers[step.optimizer], step.cohorts) for step in effects.steps],
            [snapshot.pointers[at] for table, at in effects.written if table is Table.SNAPSHOT],
        )
        lookups.written += chain.from_iterable(each.written for each in lookups.shadows)
        return lookups

    def _values(self, sources: list[Any], lookups: _Lookups, undo: Undo) -> list[Any] | None:
        for shadow, calls in zip(lookups.shadows, self._step_calls, strict=True):
            shadow.load()
            outcome = shadow.run()
            if outcome is None or outcome[0] != calls:
                return None
            sources += outcome[1]
            shadow.advance(undo)
        return self._rule.values(sources)

    def _held_ids(self, tables: tuple[list[Storage], ...]) -> HeldIds:
        return [tuple([tables[table][at].id for table, at in it.held]) for it in self._shares]

    def _reusable_ids(
        self, snapshot: Snapshot, gradients: Gradients, lookups: _Lookups
    ) -> HeldIds | None:
        """The last replay's held ids, unless it is plain that its gradients are in use."""
        held = lookups.held or gradients.held.get(self._token)
        if not self.effects.gradients:
            return held
        if held is None and self._can_refill_gradients and gradients.form == self._gradient_form:
            # Another case made them, as that of an epoch's short last batch does.
            new: Any = [None] * self.effects.result_count + gradients.own_storages()
            held = gradients.held[self._token] = self._held_ids((snapshot.storages, [], [], new))
            del new
        return held if held and gradients.may_be_unshared() else None

    def _remember_ids(
        self,
        snapshot: Snapshot,
        gradients: Gradients,
        lookups: _Lookups,
        ids: HeldIds,
        fresh: dict[int, Pointer],
    ) -> Gradients | None:
        """Gives the gradients that the next call will find, if the ids depend on them."""
        if self._ignores_gradients:
            lookups.held = ids
            return None
        if fresh:
            if not self._can_refill_gradients:
                return None
            gradients = Gradients(snapshot, fresh)
            gradients.form = self._gradient_form
        gradients.held[self._token] = ids
        return gradients

    def _reserve(
        self,
        held: HeldIds,
        tables: tuple[list[Storage], ...],
        sources: list[Any],
        values: list[Any],
        entries: list[Entry],
    ) -> None:
        self.courier.loop.give_way()
        for share, ids in zip(self._shares, held, strict=True):
            passed = [tables[table][at].id for table, at in share.passed]
            uploads = [it if isinstance(it, bytes) else sources[it] for it in share.uploads]
            replay = ins.Replay(share.plan_id, ids, passed, uploads, values[share.values], 0)
            stream, note = share.program.stream, share.program.note
            if share.program.draws:
                generators.before_drawing(stream)
            entries.append((stream, replay, note))
            self.courier.reserve(stream, note)

    def _submit_if_unshared(
        self, entries: list[Entry], unsent: Iterable[Entry], gradients: Gradients
    ) -> bool:
        """The test and the queueing are one C call, so nobody can take a gradient between them."""
        verdict = map(all, [gradients.proofs_of_being_unshared()])
        with pytorch.plain_access():
            self._submit(entries, chain.from_iterable(compress([unsent], verdict)))
        return not operator.length_hint(unsent)

    def _submit(self, entries: list[Entry], unsent: Iterable[Entry]) -> None:
        if is_dry():
            list(unsent)
            return
        with self.courier.ticket_order:
            if self._ticket_count:
                first_ticket = self.courier.new_ids(self._ticket_count)
                for _, replay, _ in entries:
                    replay.first_ticket = first_ticket  # type: ignore[union-attr]
            self.courier.submit(unsent)


def case_from(samples: list[Sample]) -> Case:
    """For observations that agree. Raises `NotClosed`."""
    effects, matcher, traces = samples[-1].effects, samples[-1].matcher, samples[-1].traces
    held = [np.zeros(len(trace.ids), np.bool_) for trace in traces]
    for is_held, origins in zip(held, effects.origins, strict=True):
        is_held[[slot for slot, origin in origins if _is_lasting(origin, effects)]] = True
    programs: list[Program] = []

    def register() -> None:
        with matcher.surviving_faults():
            for sample in samples[:-1]:
                matcher.cover(sample.traces)
            programs.extend(matcher.programs_for(traces, held) or ())

    try:
        matcher.courier.run(register)
    except errors.FarpointError as error:
        raise NotClosed(str(error)) from None
    if not programs and matcher.lacks_room:
        raise NotClosed(NO_ROOM)
    if not programs:
        raise NotClosed("it is too large for one replay, or has too many cases")
    rows = [
        [
            it.pattern.values_for(trace.numbers)
            for it, trace in zip(programs, each.traces, strict=True)
        ]
        for each in samples
    ]
    if not any(None in row for row in rows):
        values = [list(chain.from_iterable(filter(None, row))) for row in rows]
        if rule := infer_rule(values, [each.sources for each in samples]):
            return Case(effects, programs, rule, matcher.courier)
    raise NotClosed("a number changes from call to call, and follows no optimizer or argument")


def _is_lasting(origin: Origin, effects: Effects) -> bool:
    """A gradient is, since a replay writes over the last one's."""
    table, number = origin
    return number >= effects.result_count if table is Table.NEW else table is not Table.ARGUMENTS


def _allocate(allocations: Iterable[tuple[Any, int]]) -> list[Storage]:
    return [Storage(place, size_bytes) for place, size_bytes in allocations]


def _roll_back(undo: Undo) -> None:
    for store, value in reversed(undo):
        store(value)
