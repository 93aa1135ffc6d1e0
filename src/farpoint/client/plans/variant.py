"""One way in which a function has been seen to run, ready to be replayed."""

import operator
from collections.abc import Iterable
from itertools import chain, compress
from typing import Any

from farpoint.client.plans import pytorch, succession
from farpoint.client.plans.call import Call, Table
from farpoint.client.plans.gradients import Gradients
from farpoint.client.plans.optimizers import Shadow, Undo
from farpoint.client.plans.program import programs_of
from farpoint.client.plans.recorder import Recording
from farpoint.client.plans.results import Materials, NewPointer
from farpoint.client.plans.scalars import Rule
from farpoint.client.plans.scopes import Binding, Scope
from farpoint.client.plans.trace import Slot
from farpoint.client.plans.world import World
from farpoint.client.pointer import Pointer
from farpoint.client.pytorch import increment_versions
from farpoint.client.transport.storage import Storage
from farpoint.client.transport.stream import Note, Stream
from farpoint.wire import instructions as ins
from farpoint.wire import tensors

MISS = object()
_failure_of = operator.attrgetter("stream.failure")
Entry = tuple[Stream, ins.Replay, Note]


class Variant:
    """It holds no storage but its programs: a call supplies them all."""

    def __init__(self, recording: Recording, rule: Rule, family: object) -> None:
        trace, results = recording.trace, recording.results
        self.family = family
        self._token = object()
        self._rule, self._tape, self._results = rule, recording.tape, results
        self._source_numbers = recording.source_numbers
        self._steps = recording.steps
        self._step_calls = [list(step.calls) for step in recording.steps]
        self._offset_numbers = list(trace.offsets)
        self._ticket_count = len(trace.tickets)
        input_count = len(trace.offsets) + len(rule.followed)
        self._programs = programs_of(trace, rule.scalars, results, input_count)
        self._places, self._slots = trace.places, trace.slots
        self._written_in_world = [n for table, n in results.written if table is Table.WORLD]
        self._written_elsewhere = [each for each in results.written if each[0] is not Table.WORLD]
        self._new_gradients = [s for s in sorted(results.gradient_slots) if self._is_created(s)]
        self._new_results = list(
            filter(self._is_created, results.kept_slots - results.gradient_slots)
        )
        reads_gradients = results.names_old_gradients or any(map(_is_of_a_gradient, trace.slots))
        self._ignores_gradients = not reads_gradients and not results.gradients
        self._can_refill_gradients = (
            not reads_gradients
            and all(isinstance(node, NewPointer) for _, node in results.gradients)
            and len(self._new_gradients) == len(results.gradient_slots)
            and results.kept_slots.isdisjoint(results.gradient_slots)
        )
        self._assigns = bool(results.stores or results.moves)
        self._uploaded = dict(trace.uploads.values())

    def is_lost(self) -> bool:
        return any(map(_failure_of, self._places))

    def replay(self, call: Call, scope: Scope) -> Any:
        """The function's result, or `MISS` with nothing done if a condition fails."""
        values = call.arguments.values + call.world.local_tensors
        if not self._tape.run(values):
            return MISS
        binding = scope.bindings.get(self) or self._bind(scope)
        undo: Undo = []
        entries: list[Entry] = []
        # Queueing exhausts it in one atomic step, so Ctrl-C cannot hide that the replay was sent.
        unsent = iter(entries)
        try:
            inputs = self._inputs(values, binding, undo)
            if inputs is None:
                _roll_back(undo)
                return MISS
            for cast in self._results.casts:
                cast.repeat(call)
            reused = self._reusable_ids(call, binding)
            new = self._new_results + (self._new_gradients if reused is None else [])
            materials = Materials(call, values, inputs, self._slots, self._allocate(new), {})
            held = reused or self._held_ids(materials)
            self._reserve(held, materials, entries)
            if reused is None or not self._results.gradients:
                self._submit(entries, unsent)
            elif not self._submit_if_unshared(entries, unsent, call.gradients):
                materials.new_storages.update(self._allocate(self._new_gradients))
                reused, held = None, self._held_ids(materials)
                for (_, replay, _), ids in zip(entries, held, strict=True):
                    replay.held = ids
                self._submit(entries, unsent)
        except BaseException:
            if not entries or next(unsent, None):
                _roll_back(undo)
            raise
        increment_versions([*binding.written, *map(call.pointer, self._written_elsewhere)])
        result, assigned = self._leave_results(materials)
        if reused is None:
            fresh = {leaf: node.build(materials) for leaf, node in self._results.gradients}
            # Its references must not be counted among those to the new gradients.
            del materials
            try:
                scope.gradients = self._remember_ids(call, binding, held, fresh)
            finally:
                # Only after the count, since from here on another thread can hold one.
                for leaf, gradient in fresh.items():
                    call.world.leaves[leaf].grad = gradient
        elif not (self._ignores_gradients and call.gradients.pointers):
            scope.gradients = call.gradients
        if self._assigns:
            self._follow_assignments(scope, assigned)
        return result

    def _follow_assignments(self, scope: Scope, assigned: list[Any]) -> None:
        """Spare the next call a snapshot, and keep only the cached ids that can be renewed."""
        world, gradients = scope.world, scope.gradients
        scope.is_torn = True
        with pytorch.plain_access():
            renewals = succession.follow(world, self._results, assigned)
        if renewals is None:
            return
        tables = [renewals.get(program.place.stream, {}) for program in self._programs]

        def renewed(held: list[tuple[int, ...]] | None) -> Any:
            return held and [
                own if ids.keys().isdisjoint(own) else tuple(map(ids.get, own, own))
                for ids, own in zip(tables, held, strict=True)
            ]

        for variant, binding in scope.bindings.items():
            assert isinstance(variant, Variant)
            binding.held = renewed(binding.held) if variant is self else None
            binding.written = variant._written_in(world)
        if gradients and gradients.are_apart_from(world):
            held = renewed(gradients.held.get(self._token))
            gradients.held = {} if held is None else {self._token: held}
        else:
            scope.gradients = None
        scope.is_torn = False

    def _written_in(self, world: World) -> list[Pointer]:
        return list(map(world.pointers.__getitem__, self._written_in_world))

    def _is_created(self, slot: int) -> bool:
        return self._slots[slot].origin is None

    def _allocate(self, slots: list[int]) -> dict[int, Storage]:
        places, known = self._places, self._slots
        return {slot: Storage(places[known[slot].site], known[slot].size_bytes) for slot in slots}

    def _bind(self, scope: Scope) -> Binding:
        world = scope.world
        binding = scope.bindings[self] = Binding(
            [Shadow(world.optimizers[step.optimizer], step.cohorts) for step in self._steps],
            self._written_in(world),
        )
        return binding

    def _held_ids(self, materials: Materials) -> list[tuple[int, ...]]:
        return [tuple(materials.ids(program.held)) for program in self._programs]

    def _reusable_ids(self, call: Call, binding: Binding) -> list[tuple[int, ...]] | None:
        """The last replay's held ids, unless it is plain that its gradients are in use."""
        held = binding.held or call.gradients.held.get(self._token)
        if held is None or not self._results.gradients:
            return held
        return held if call.gradients.may_be_unshared() else None

    def _remember_ids(
        self, call: Call, binding: Binding, ids: list[tuple[int, ...]], fresh: dict[int, Pointer]
    ) -> Gradients | None:
        """Gives the gradients that the next call will find, if the ids depend on them."""
        if self._ignores_gradients:
            binding.held = ids
            return None
        gradients = call.gradients
        if self._results.gradients:
            if not self._can_refill_gradients:
                return None
            gradients = Gradients(call.world, fresh)
        gradients.held[self._token] = ids
        return gradients

    def _inputs(self, values: list[Any], binding: Binding, undo: Undo) -> list[Any] | None:
        sources = [values[number] for number in self._source_numbers]
        for shadow, calls in zip(binding.shadows, self._step_calls, strict=True):
            outcome = shadow.run()
            if outcome is None or outcome[0] != calls:
                return None
            sources += outcome[1]
            shadow.advance(undo)
        scalars = self._rule.inputs(sources)
        return None if scalars is None else [values[n] for n in self._offset_numbers] + scalars

    def _reserve(
        self, held: list[tuple[int, ...]], materials: Materials, entries: list[Entry]
    ) -> None:
        if not self._programs:
            return
        courier = self._places[0].courier
        courier.loop.give_way()
        data = {
            number: bytes(tensors.value_bytes(materials.values[number], layout))
            for number, layout in self._uploaded.items()
        }
        for program, ids in zip(self._programs, held, strict=True):
            passed = materials.ids(program.passed) if program.passed else []
            uploads = [data[number] for number, _ in program.uploads]
            replay = ins.Replay(program.registered(), ids, passed, uploads, materials.inputs, 0)
            entries.append((program.place.stream, replay, program.note))
            courier.reserve(program.place.stream, program.note)

    def _submit_if_unshared(
        self, entries: list[Entry], unsent: Iterable[Entry], gradients: Gradients
    ) -> bool:
        """The test and the queueing are one C call, so nobody can take a gradient between them."""
        verdict = map(all, [gradients.proofs_of_being_unshared()])
        with pytorch.plain_access():
            self._submit(entries, chain.from_iterable(compress([unsent], verdict)))
        return not operator.length_hint(unsent)

    def _submit(self, entries: list[Entry], unsent: Iterable[Entry]) -> None:
        if not entries:
            return
        courier = self._places[0].courier
        with courier.ticket_order:
            if self._ticket_count:
                first_ticket = courier.new_ids(self._ticket_count)
                for _, replay, _ in entries:
                    replay.first_ticket = first_ticket
            courier.submit(unsent)

    def _leave_results(self, materials: Materials) -> tuple[Any, list[Any]]:
        """The function's result, and the values that it assigned."""
        results, world = self._results, materials.call.world
        assigned = []
        for watch, position, node in results.stores:
            assigned.append(node.build(materials))
            world.watches[watch].write(position, assigned[-1])
        for number, node in results.moves:
            world.pointers[number].data = node.build(materials)
        return results.returned.build(materials), assigned


def _is_of_a_gradient(slot: Slot) -> bool:
    return slot.origin is not None and slot.origin[0] is Table.GRADIENTS


def _roll_back(undo: Undo) -> None:
    for store, value in reversed(undo):
        store(value)
