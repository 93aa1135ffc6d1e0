"""One real call, run under the tracer, and all that a replay of it would have to do."""

import enum
import inspect
import sys
from collections import Counter
from collections.abc import Callable, Hashable
from dataclasses import dataclass
from types import CodeType, FrameType
from typing import Any, NamedTuple

import numpy as np
import torch

from farpoint import errors
from farpoint.client.plans.matching.capture import CallCapture, Matchers
from farpoint.client.plans.matching.matcher import Matcher
from farpoint.client.plans.matching.trace import Trace, ranks_of_tickets
from farpoint.client.plans.skipping import optimizers, pytorch
from farpoint.client.plans.skipping.arguments import Arguments
from farpoint.client.plans.skipping.closed_set import Author
from farpoint.client.plans.skipping.exact import PLAIN, Identity, NotClosed, copied, frozen
from farpoint.client.plans.skipping.gradients import Gradients
from farpoint.client.plans.skipping.passing import Passing
from farpoint.client.plans.skipping.results import Describer, Node
from farpoint.client.plans.skipping.snapshot import Snapshot, StorageKey, storage_key
from farpoint.client.plans.skipping.tracer import Code, Tracer, line_of
from farpoint.client.pointer import Pointer
from farpoint.client.transport.storage import Place, Storage
from farpoint.wire import tensors


class Table(enum.IntEnum):
    SNAPSHOT = 0
    GRADIENTS = 1
    ARGUMENTS = 2
    NEW = 3


Origin = tuple[Table, int]
"""Where a call finds a pointer or a storage."""


class OptimizerStep(NamedTuple):
    optimizer: int
    cohorts: optimizers.Cohorts
    calls: tuple[Hashable, ...]


class Consultation(NamedTuple):
    function: Callable[..., Any]
    args: tuple[Any, ...]
    frozen_args: Hashable
    answer: Hashable


class Effects(NamedTuple):
    """All of a call but its numbers. Two observations agree if these are equal."""

    traces: tuple[Hashable, ...]
    origins: tuple[tuple[tuple[int, Origin], ...], ...]
    """For each site, those of its inputs and outputs, by slot."""
    uploads: tuple[tuple[int | bytes, ...], ...]
    """For each site: the position of a CPU argument, or a constant."""
    returned: Node
    result_count: int
    """The first new storages are the results', and the rest the gradients'."""
    gradients: tuple[tuple[int, Node], ...]
    """By index among the snapshot's pointers."""
    allocations: tuple[tuple[Place, int], ...]
    written: tuple[Origin, ...]
    """The pointers whose version counters rose, each as often as it did."""
    steps: tuple[OptimizerStep, ...]
    consultations: tuple[Consultation, ...]


@dataclass(frozen=True, slots=True)
class Sample:
    effects: Effects
    matcher: Matcher
    traces: list[Trace]
    sources: list[Any]


def sources_of(arguments: Arguments) -> list[Any]:
    """The values of its CPU tensors, and then its offsets. The optimizers' numbers follow."""
    values = map(tensors.value_bytes, arguments.local_tensors, arguments.local_layouts)
    return [*map(bytes, values), *arguments.offsets]


class Tracing(CallCapture):
    """A call that shows only which code runs."""

    def __init__(self, matchers: Matchers, known: Code, *, keeps_log: bool = False) -> None:
        super().__init__(matchers, keeps_log=keeps_log)
        self.tracer = Tracer(known, self.on_surprise)
        self.consultations: list[Consultation] = []

    def on_surprise(self) -> None:
        """Code is about to run that the snapshot does not cover."""

    def run(self, function: Callable[..., Any], args: Any, kwargs: Any) -> Any:
        return super().run(self.tracer.run, (function, args, kwargs), {})

    def consult(self, function: Callable[..., Any], args: tuple[Any, ...]) -> Any:
        hook, is_noted = sys.gettrace(), False
        try:
            sys.settrace(None)
            answer = super().consult(function, args)
            # A replay calls this very object, so it must not be a closure that the call made.
            if _is_lasting(function) and _is_immutable((args, answer)):
                self.consultations.append(
                    Consultation(function, copied(args), frozen(args), frozen(answer))
                )
                is_noted = True
            return answer
        finally:
            if is_noted:
                sys.settrace(hook)
            else:
                self.tracer.refuse("it consults other than a module's function of plain values")


def _is_lasting(function: Any) -> bool:
    module = sys.modules.get(getattr(function, "__module__", None) or "")
    return getattr(module, getattr(function, "__name__", ""), None) is function


def _is_immutable(value: Any) -> bool:
    return type(value) in PLAIN or (type(value) is tuple and all(map(_is_immutable, value)))


class Holdings:
    """What an observation keeps alive while its call runs. Any thread may look, or take it away."""

    def __init__(self, snapshot: Snapshot, arguments: Arguments) -> None:
        self.kept: tuple[Snapshot, Arguments] | None = snapshot, arguments
        containers = (each for each in arguments.mutables if type(each) in (list, dict))
        self._contents = [(each, _ids_in(each)) for each in containers]

    def is_all_reachable(self) -> bool:
        kept = self.kept
        are_same = all(_ids_in(container) == ids for container, ids in self._contents)
        return kept is not None and are_same and kept[0].guards.is_all_reachable()

    def let_go(self) -> None:
        self.kept, self._contents = None, []


def _ids_in(container: Any) -> list[int]:
    return list(map(id, container.values() if type(container) is dict else container))


class Observation(Tracing):
    def __init__(
        self,
        matchers: Matchers,
        known: Code,
        snapshot: Snapshot,
        gradients: Gradients,
        arguments: Arguments,
    ) -> None:
        super().__init__(matchers, known, keeps_log=True)
        self.holdings = Holdings(snapshot, arguments)
        self._optimizer_ids = list(map(id, snapshot.optimizers))
        self._passing = Passing(arguments.local_tensors, self.tracer.refuse)
        self._sources = sources_of(arguments)
        self._steps: list[OptimizerStep] = []
        self._step: tuple[Any, optimizers.Cohorts, optimizers.Shadow] | None = None
        self._ambient, self._generator = (
            pytorch.ambient(),
            frozen(torch.default_generator.get_state()),
        )
        # No gradient is kept, since the call may drop it.
        self._gradient_storages = gradients.storage_numbers
        self._old_gradients = [None if it is None else _state_of(it) for it in gradients.of_leaves]
        self._gradient_numbers = gradients.pointer_numbers
        self._old_states = list(map(_state_of, snapshot.pointers + arguments.pointers))
        local = snapshot.local_tensors + arguments.mutables
        self._local = [(it, pytorch.version_of(it)) for it in local if isinstance(it, torch.Tensor)]
        self.tracer.step_watchers = self._begin_step, self._end_step

    def on_surprise(self) -> None:
        self._passing.end()

    def uploaded(self, tensor: torch.Tensor, storage: Storage) -> None:
        self._passing.uploaded(tensor, storage)

    def run(self, function: Callable[..., Any], args: Any, kwargs: Any) -> Any:
        try:
            self._passing.begin()
            return super().run(function, args, kwargs)
        finally:
            try:
                self._passing.end()
            except BaseException:
                self._passing.end()
                raise

    def sample(self, result: Any, args: Any, kwargs: Any) -> Sample:
        """Raises `NotClosed`."""
        if (kept := self.holdings.kept) is None:
            raise NotClosed("it changes Python's state")
        self._snapshot, self._arguments = kept
        if pytorch.ambient() != self._ambient or pytorch.is_intercepted():
            raise NotClosed("it leaves a setting or a cache of PyTorch changed")
        with pytorch.plain_access():
            return self._sample(result, args, kwargs)

    def _sample(self, result: Any, args: Any, kwargs: Any) -> Sample:
        self._check_code()
        self._check_unchanged(Arguments(args, kwargs, self._arguments.is_method))
        describer = Describer(self._snapshot, self._arguments)
        returned = describer.describe(result)
        result_count = len(describer.new)
        gradients = Gradients(self._snapshot)
        changed, written = self._gradient_effects(gradients, describer)
        matcher, traces = self._traces(describer.new)
        effects = Effects(
            (*[trace.key for trace in traces], *ranks_of_tickets(traces)),
            tuple(self._origins(trace, describer.new) for trace in traces),
            tuple(
                tuple(self._passing.uploads.get(each.result, each.data) for each in trace.uploads)
                for trace in traces
            ),
            *(returned, result_count, changed, tuple(describer.allocations)),
            self._written(written, gradients),
            *(tuple(self._steps), tuple(self.consultations)),
        )
        return Sample(effects, matcher, traces, self._sources)

    def _begin_step(self, frame: FrameType) -> None:
        optimizer, self._step = frame.f_locals["self"], None
        if id(optimizer) not in self._optimizer_ids:
            return
        own_code = inspect.unwrap(type(optimizer).step).__code__
        if frame.f_code is not own_code or frame.f_locals["closure"] is not None:
            return self.tracer.refuse("it steps an optimizer with a closure, or as another kind")
        cohorts = optimizers.cohorts_of(optimizer)
        self._step = optimizer, cohorts, optimizers.Shadow(optimizer, cohorts)
        self._step[2].load()

    def _end_step(self) -> None:
        """Only now is it known that the step runs no code of the user's, which would run twice."""
        if self._step is None or self.tracer.is_surprised:
            return
        optimizer, cohorts, shadow = self._step
        members = optimizers.members_of(optimizers.cohorts_of(optimizer))
        outcome = shadow.run()
        if outcome and shadow.agrees() and members == optimizers.members_of(cohorts):
            number = self._optimizer_ids.index(id(optimizer))
            self._steps.append(OptimizerStep(number, cohorts, tuple(outcome[0])))
            self._sources += outcome[1]
        else:
            name = type(optimizer).__name__
            self.tracer.refuse(f"the numbers of its {name} step cannot be worked out beforehand")

    def _check_code(self) -> None:
        """Each function of the user's must be in the snapshot, or be defined by one that ran."""
        ran = self.tracer.ran.values()
        inner = {id(it) for each in ran for it in each.code.co_consts if type(it) is CodeType}
        for code, scope, _, author in ran:
            is_known = id(code) in self._snapshot.functions or id(code) in inner
            if author is Author.USER and not is_known:
                raise NotClosed(f"{line_of(code)} ran, and no guard leads to it")
            # Python shows such a warning again whenever the filters have been touched.
            warned = {key[-1] for key in list(scope.get("__warningregistry__", ()))}
            if warned and not warned.isdisjoint(line for _, _, line in code.co_lines()):
                raise NotClosed(f"{line_of(code)} gives a warning")
        if self._snapshot.copies_unseen and self._arguments.local_tensors:
            raise NotClosed("it takes a CPU tensor, and builds tensors in a way that could read it")

    def _check_unchanged(self, after: Arguments) -> None:
        before = self._arguments
        if not self._snapshot.guards.hold():
            raise NotClosed("it changes Python's state")
        if any(pytorch.version_of(tensor) != version for tensor, version in self._local):
            raise NotClosed("it writes to a CPU tensor")
        if frozen(torch.default_generator.get_state()) != self._generator:
            raise NotClosed("it draws random numbers on the CPU")
        pairs = zip(before.pointers, self._old_states[len(self._snapshot.pointers) :], strict=True)
        if (
            after.key != before.key[: len(after.key)]
            or _identities(after) != _identities(before)
            or any(_state_of(pointer)[:2] != state[:2] for pointer, state in pairs)
            or sources_of(after) != self._sources[: len(after.local_tensors)]
        ):
            raise NotClosed("it changes its arguments")

    def _gradient_effects(
        self, gradients: Gradients, describer: Describer
    ) -> tuple[tuple[tuple[int, Node], ...], list[Origin]]:
        changed, rises = [], Counter[Origin]()
        for leaf, (now, old) in enumerate(
            zip(gradients.of_leaves, self._old_gradients, strict=True)
        ):
            state = None if now is None else _state_of(now)
            if (state and state[:2]) != (old and old[:2]):
                changed.append((leaf, describer.describe(now)))
            elif state and old:
                rises[Table.GRADIENTS, self._gradient_numbers[id(now)]] = state[2] - old[2]
        if not gradients.are_plain:
            raise NotClosed("it leaves a gradient with a graph or with attributes")
        return tuple(changed), list(rises.elements())

    def _written(self, old_gradients: list[Origin], gradients: Gradients) -> tuple[Origin, ...]:
        pointers, count = (
            self._snapshot.pointers + self._arguments.pointers,
            len(self._snapshot.pointers),
        )
        firsts = {id(each): at for at, each in reversed(list(enumerate(pointers)))}
        risen = [
            at
            for at, state in enumerate(self._old_states)
            if firsts[state[0]] == at
            for _ in range(pytorch.version_of(pointers[at]) - state[2])
        ]
        # Two views may or may not share a version counter, and nothing tells which.
        every = {id(each): each._location[0] for each in pointers + gradients.pointers}
        sharers = Counter(map(storage_key, every.values()))
        written = [pointers[at] for at in risen] + gradients.pointers * bool(old_gradients)
        if any(sharers[storage_key(each._location[0])] > 1 for each in written):
            raise NotClosed("it writes to a tensor of which it can reach two views")
        return *old_gradients, *[
            (Table.SNAPSHOT, at) if at < count else (Table.ARGUMENTS, at - count) for at in risen
        ]

    def _traces(self, new: dict[StorageKey, int]) -> tuple[Matcher, list[Trace]]:
        if len(self) != 1:
            raise NotClosed("it uses no session, or more than one")
        (hold,) = (each for each in self.holds if each.matcher.courier in self)
        matcher, kept, traces = hold.matcher, {key[0] for key in new}, list[Trace]()

        def trace_log() -> None:
            with matcher.surviving_faults():
                traces.extend(matcher.traces_of(hold.log or {}, kept))

        try:
            matcher.courier.run(trace_log)
        except errors.FarpointError as error:
            raise NotClosed(str(error)) from None
        if not traces:
            raise NotClosed("it reads a value from a site, seeds one, or asks it for something")
        if any(trace.ahead for trace in traces):
            raise NotClosed("it uploads a large tensor, or keeps one as it came")
        if sum(int(trace.is_output.sum()) for trace in traces) != len(new):
            raise NotClosed("a result or a gradient is a view of a tensor from before the call")
        for trace in traces:
            dead = trace.ids[trace.outline.is_created & ~trace.is_output].tolist()
            if any(map(trace.stream.live.__contains__, dead)):
                raise NotClosed("a tensor that it makes stays alive, and is not among its results")
        return matcher, traces

    def _origins(self, trace: Trace, new: dict[StorageKey, int]) -> tuple[tuple[int, Origin], ...]:
        known = self._snapshot.storage_numbers, self._gradient_storages
        tables = list(zip(Table, (*known, self._arguments.storage_numbers, new), strict=True))
        bound = np.flatnonzero(trace.is_output | ~trace.outline.is_created)
        origins = []
        for slot, object_id in zip(bound.tolist(), trace.ids[bound].tolist(), strict=True):
            key = object_id, trace.stream
            origin = next(((table, it[key]) for table, it in tables if key in it), None)
            if origin is None:
                raise NotClosed("it uses a pointer that no guard leads to")
            origins.append((slot, origin))
        return tuple(origins)


def _state_of(pointer: Pointer) -> tuple[int, Hashable, int]:
    storage, layout, offset = pointer._location
    return id(pointer), (storage_key(storage), layout, offset), pytorch.version_of(pointer)


def _identities(arguments: Arguments) -> list[Identity]:
    return list(map(Identity, arguments.pointers + arguments.mutables + arguments.roots))
