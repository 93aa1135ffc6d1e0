"""Runs a function op by op, and notes all that it did or why that cannot be done again."""

import hashlib
import random
import threading
from collections.abc import Callable, Hashable, Iterator
from dataclasses import dataclass
from typing import Any

import numpy as np
import torch

from farpoint.client.device import autocast
from farpoint.client.plans import casts, pytorch
from farpoint.client.plans.arguments import NUMBERS, Arguments, substitute
from farpoint.client.plans.call import Call
from farpoint.client.plans.exact import frozen, is_local_tensor
from farpoint.client.plans.gradients import grad_of
from farpoint.client.plans.numbers import track, untracked
from farpoint.client.plans.observer import Observer
from farpoint.client.plans.results import Describer, Node, Results
from farpoint.client.plans.scopes import Scopes
from farpoint.client.plans.stepping import OptimizerStep, StepWatcher, watchers
from farpoint.client.plans.tape import Tape, TapeWriter, deeply_frozen
from farpoint.client.plans.trace import MovingStorage, Refusal, Trace
from farpoint.client.plans.watches import MISSING, are_same
from farpoint.client.plans.witness import Witness
from farpoint.client.plans.world import location_of
from farpoint.client.pointer import Pointer, point_at
from farpoint.client.transport import issue
from farpoint.wire import frames


@dataclass(frozen=True, slots=True)
class Recording:
    trace: Trace
    tape: Tape
    source_numbers: list[int]
    steps: list[OptimizerStep]
    sources: list[Any]
    """The numbers that may have become scalars: those on the tape, then the optimizers'."""
    results: Results

    def outline(self) -> Hashable:
        """All but the values of the scalars and of the sources."""
        trace = self.trace
        events = frames.encode([event[:2] for event in trace.events])
        return (
            hashlib.blake2b(events).digest(),
            tuple(place.stream.id for place in trace.places),
            (tuple(trace.slots), tuple(trace.offsets), tuple(trace.uploads.items())),
            (self.tape.key(), tuple(self.source_numbers), tuple(self.steps), self.results),
        )


class Recorder:
    def __init__(self, call: Call, varying: set[int], line: str, scopes: Scopes) -> None:
        """`varying` are the positions, among the arguments' values, of the numbers to track."""
        self._call, self._varying, self._line = call, varying, line
        world = call.world
        self._writer = TapeWriter(call.arguments.values + world.local_tensors)
        self._trace = Trace(call, self._writer, line)
        self._steps = StepWatcher(world.optimizers, self._trace)
        self._observer = Observer(self._trace, self._writer, self._steps.is_off_limits)
        self._scopes = scopes
        self._witness = Witness(scopes.leads, world.coverage, line, scopes.package)
        self._randomness = self._generator_states()
        self._pointers = call.pointers()
        self._versions = list(map(pytorch.version_of, self._pointers.values()))
        self._cached_casts = dict(autocast.cached_casts())
        if world.obstacle:
            self._refuse(f"{world.obstacle}. Use that outside, and pass what it gives")

    def run(
        self, function: Callable[..., Any], args: tuple[Any, ...], kwargs: dict[str, Any]
    ) -> tuple[Any, Recording | Refusal]:
        """The function's result, and what was learnt."""
        arguments, thread = self._call.arguments, threading.get_ident()
        originals = list(map(location_of, arguments.pointers))
        result, described = None, None
        try:
            self._mark_moving_pointers()
            locations = list(map(location_of, arguments.pointers))
            given = self._with_tracked_numbers(args, kwargs)
            watchers[thread], issue.tracers[thread] = self._steps, self._trace
            with self._observer:
                result = self._witness.run(function, *given)
            if list(map(location_of, arguments.pointers)) != locations:
                self._refuse("it replaces an argument's shape or data. Use a view, or copy_")
            described = self._describe(result)
        finally:
            issue.tracers.pop(thread, None)
            watchers.pop(thread, None)
            pytorch.leave_modes(Observer)
            self._writer.is_open = False
            if not self._witness.was_covered:
                self._scopes.clear()
            result = substitute((result, args), _ordinary)[0]
            substitute((*kwargs.values(), *arguments.batches.values()), _ordinary)
            self._clean_world()
            for pointer, location in zip(arguments.pointers, originals, strict=True):
                if _ordinary(pointer)._location == location:
                    pointer._location = location
        self._check_unchanged(Arguments(args, kwargs, arguments.opens_batches))
        return result, self._trace.refusal or self._witness.refusal or self._finish(described)

    def _refuse(self, cause: str) -> None:
        self._trace.refuse_function(cause)

    def _generator_states(self) -> list[Any]:
        states = [frozen(torch.get_rng_state()), random.getstate()]
        states += map(frozen, np.random.get_state())
        return states + [state_of() for state_of in self._call.world.generators]

    def _mark_moving_pointers(self) -> None:
        arguments = self._call.arguments
        first = len(arguments.values) - len(arguments.moving)
        for number, pointer in enumerate(arguments.moving, first):
            storage, layout, offset = pointer._location
            pointer._location = (MovingStorage(storage, self._trace, number), layout, offset)

    def _with_tracked_numbers(self, args: tuple[Any, ...], kwargs: dict[str, Any]) -> Any:
        numbers = iter(range(len(self._call.arguments.values)))

        def change(value: Any) -> Any:
            if type(value) in NUMBERS:
                if (number := next(numbers)) in self._varying:
                    return track(self._writer, number)
                self._writer.check(number)
            elif is_local_tensor(value):
                next(numbers)
            return value

        batches = self._call.arguments.batches
        return substitute(args, change, -1, batches), substitute(dict(kwargs), change, 0, batches)

    def _describe(self, result: Any) -> Results | None:
        if self._trace.refusal:
            return None
        world = self._call.world
        describer = Describer(self._call, self._trace, self._observer)
        cache = autocast.cached_casts()
        added = {key: entry for key, entry in cache.items() if key not in self._cached_casts}
        try:
            for key in added:
                del cache[key]
            is_untouched = world.is_current()
            stores = () if is_untouched else tuple(self._stores(describer))
        finally:
            cache.update(added)
        moves = () if is_untouched else tuple(self._moves(describer))
        returned = describer.describe(result)
        kept_slots = describer.take_slots()
        pairs = zip(map(grad_of, world.leaves), self._call.gradients.of_leaves, strict=True)
        gradients = tuple(
            (index, describer.describe(now))
            for index, (now, before) in enumerate(pairs)
            if now is not before
        )
        versions = zip(self._pointers.items(), self._versions, strict=True)
        written = tuple(key for (key, each), old in versions if pytorch.version_of(each) != old)
        slots = kept_slots, describer.take_slots()
        made = casts.describe(list(added.values()), self._call, self._trace)
        return Results(
            returned, stores, moves, gradients, written, *slots, describer.names_old_gradients, made
        )

    def _stores(self, describer: Describer) -> list[tuple[int, int, Node]]:
        stores = []
        for index, watch in enumerate(self._call.world.watches):
            values = watch.read()
            if values is None:
                self._refuse(f"it adds to or takes from {watch.describe()}. Do that after the call")
                continue
            for position, (now, before) in enumerate(zip(values, watch.values, strict=True)):
                if now is before:
                    continue
                if now is MISSING or not watch.is_writable:
                    self._refuse(f"it changes {watch.describe(position)}. Do that after the call")
                stores.append((index, position, describer.describe(now)))
        return stores

    def _moves(self, describer: Describer) -> Iterator[tuple[int, Node]]:
        world = self._call.world
        for index, (pointer, before) in enumerate(
            zip(world.pointers, world.locations, strict=True)
        ):
            if pointer._location[1] != before[1]:
                self._refuse("it changes the shape or type of a captured tensor. Use a view")
            elif pointer._location != before:
                yield index, describer.describe(point_at(*pointer._location))

    def _clean_world(self) -> None:
        """Leave no stand-in where the function stored one."""
        if not (self._varying or self._call.arguments.moving):
            return
        for watch in self._call.world.watches:
            values = watch.read()
            if values is None and watch.is_whole:
                substitute((watch.target,), _ordinary)
            for position, (now, before) in enumerate(zip(values or (), watch.values, strict=False)):
                cleaned = now if now is before else substitute((now,), _ordinary)[0]
                if cleaned is not now and watch.is_writable:
                    watch.write(position, cleaned)

    def _check_unchanged(self, after: Arguments) -> None:
        world, gradients, arguments, ambient = self._call
        if self._generator_states() != self._randomness:
            self._refuse("it draws random numbers locally. Draw at the site, or pass them in")
        self._steps.check_settings()
        if world.has_altered_tensors():
            self._refuse("it freezes or thaws a tensor, or writes an array. Do that outside")
        if gradients.has_moved():
            self._refuse("it replaces the data of an earlier gradient. Use copy_")
        if any(not each.is_leaf and self._trace.uses(each._location[0]) for each in world.pointers):
            self._refuse("it uses a graph from outside. Compute that inside, or detach it")
        if pytorch.ambient() != ambient:
            self._refuse("it leaves a global PyTorch setting changed. Change that outside")
        if (
            after.key != arguments.key[: len(after.key)]
            or not are_same(after.roots, arguments.roots)
            or not are_same(after.pointers, arguments.pointers)
            or not are_same(after.values, arguments.values[: len(after.values)])
            or any(each.requires_grad or each.grad is not None for each in after.pointers)
        ):
            self._refuse("it changes its arguments. Return new values instead")

    def _finish(self, results: Results | None) -> Recording | Refusal:
        assert results
        if not self._witness.was_covered:
            cause = "it ran code that the guards did not cover yet. Define that code outside"
            return Refusal(self._line, cause, may_pass=True)
        writer, call = self._writer, self._call
        again = call.arguments.values + call.world.local_tensors
        if not writer.tape.run(again) or any(
            one is not other and is_local_tensor(one) and frozen(one) != frozen(other)
            for one, other in zip(again, writer.values, strict=True)
        ):
            if not all(_gives(*each) for each in self._trace.consultations):
                cause = "what it consults changes during each call. Pass that as an argument"
                return Refusal(self._line, cause, may_pass=True)
            return Refusal(self._line, "it writes to a CPU tensor. Keep that tensor at a site")
        # An offset counts as movable only once recordings with different ones have agreed.
        writer.sources.update(dict.fromkeys(self._trace.offsets))
        sources = [writer.values[number] for number in writer.sources] + self._steps.numbers
        return Recording(
            self._trace, writer.tape, list(writer.sources), self._steps.taken, sources, results
        )


def _gives(answer: object, ask: Callable[..., object], args: tuple[object, ...]) -> bool:
    try:
        return deeply_frozen(ask(*args)) == answer
    except Exception:
        return False


def _ordinary(value: Any) -> Any:
    if type(value) is Pointer and type(storage := value._location[0]) is MovingStorage:
        value._location = (storage.real, *value._location[1:])
    return untracked(value)
