"""The choice, at each call of a plan, between skipping its Python, observing it and running it."""

import functools
import gc
import sys
import weakref
from collections.abc import Callable, Hashable
from dataclasses import dataclass
from typing import Any, TypeVar

from farpoint.client.plans.matching import room
from farpoint.client.plans.matching.capture import CallCapture, Matchers
from farpoint.client.plans.skipping import pytorch, walk
from farpoint.client.plans.skipping.arguments import Arguments
from farpoint.client.plans.skipping.case import MISS, NO_ROOM, Case, Scope, case_from
from farpoint.client.plans.skipping.exact import Fingerprints, NotClosed
from farpoint.client.plans.skipping.gradients import Gradients
from farpoint.client.plans.skipping.observation import Holdings, Observation, Sample, Tracing
from farpoint.client.plans.skipping.snapshot import Snapshot
from farpoint.client.plans.skipping.tracer import Code, Tracer
from farpoint.client.transport import issue
from farpoint.client.transport.courier import Courier
from farpoint.client.transport.storage import add_cache
from farpoint.wire.limits import HOLD_S

T = TypeVar("T")
Run = Callable[[CallCapture, Any, Any], Any]
"""Runs the function with these arguments, under a capture."""

CASES_MAX = 256
_RIVALS_MAX, _SAMPLES_MAX, _SCOPES_MAX = 8, 6, 8
_SIGHTINGS_MAX, _RECENT_CALLS = 1024, 8
_SAVED, _SPARED, _CREDIT_MAX = 0.5, 0.05, 64.0
"""In observations: what a skip saves, and what a call that runs may lose."""
_IDLE_S_MAX = 30.0
_UNCOLLECTED_S_MAX = 10.0
_FREE_FAILURES, _PAUSE_CALLS_MAX = 4, 1024


def _remember(table: dict[Any, T], key: Hashable, value: T, size_max: int) -> T:
    """Set an entry as the newest, and forget the oldest beyond a limit."""
    table.pop(key, None)
    table[key] = value
    if len(table) > size_max:
        table.pop(next(iter(list(table))), None)
    return value


@dataclass(slots=True)
class _Sighting:
    call: int | None = None
    """The number of the last call with its key."""
    was_observed: bool = False


class _Backoff:
    """Something that costs more than running pauses for ever longer while it leads nowhere."""

    def __init__(self) -> None:
        self._failures = self._pause = 0

    def is_due(self) -> bool:
        self._pause -= 1
        return self._pause < 0

    def fail(self) -> None:
        self._failures += 1
        if self._failures >= _FREE_FAILURES:
            self._pause = min(1 << min(self._failures - _FREE_FAILURES, 16), _PAUSE_CALLS_MAX)

    def give_up(self) -> None:
        self._pause = sys.maxsize

    def succeed(self) -> None:
        self._failures = self._pause = 0


class Skipper:
    """One thread uses it at a time. A session's loop drops its idle snapshots."""

    def __init__(self, function: Callable[..., Any], matchers: Matchers, is_method: bool) -> None:
        self._is_method = is_method
        self.skips = 0
        self.obstacle: str | None = None
        self._function, self._matchers = function, matchers
        self._ran: Code = {}
        self._fingerprints = Fingerprints()
        self._scopes: dict[Hashable, Scope] = {}
        self._cases: dict[Hashable, list[Case]] = {}
        self._samples: dict[Hashable, list[Sample]] = {}
        self._sighted: dict[Hashable, _Sighting] = {}
        self._calls, self._credit = 0, 0.0
        self._snapshots, self._observations = _Backoff(), _Backoff()

    def call(self, args: Any, kwargs: Any, run: Run) -> Any:
        matchers = self._matchers
        self._calls += 1
        # A first call builds state and imports code, which later ones do not.
        if not matchers.last_used or matchers.last_used[0].is_stopped or pytorch.is_intercepted():
            return run(CallCapture(matchers), args, kwargs)
        if not self._ran:
            if not self._observations.is_due():
                return run(CallCapture(matchers), args, kwargs)
            return self._trace(Tracing(matchers, self._ran), None, run, args, kwargs)
        result, capture, key = self._try_to_skip(args, kwargs)
        if isinstance(capture, Observation):
            return self._trace(capture, key, run, args, kwargs)
        return result if capture is None else run(capture, args, kwargs)

    def _trace(self, tracing: Tracing, key: Hashable, run: Run, args: Any, kwargs: Any) -> Any:
        """Collections wait, or what other garbage's finalizers do would pass for the call's own.

        If one comes all the same, the tracer sees its code and objects.
        """
        tracer = tracing.tracer
        _later(self._matchers.last_used[0], _allow_collections, tracer, _UNCOLLECTED_S_MAX)
        try:
            if gc.isenabled():
                tracer.holds_collections = True
                gc.disable()
            result = run(tracing, args, kwargs)
            if self._learn_code(tracing) and isinstance(tracing, Observation):
                self._learn_case(tracing, key, result, args, kwargs)
            return result
        finally:
            # No call of Python's comes before this, so Ctrl-C cannot.
            if tracer.holds_collections:
                tracer.holds_collections = False
                gc.enable()
            for hold in tracing.holds:
                hold.log = None  # Its parts lead back to it.

    def _try_to_skip(self, args: Any, kwargs: Any) -> tuple[Any, CallCapture | None, Hashable]:
        """The result, or else how to run the call. By then nothing here holds a gradient."""
        try:
            with pytorch.plain_access():
                arguments = Arguments(args, kwargs, self._is_method)
                if (scope := self._scope(arguments.roots)) is None:
                    return None, CallCapture(self._matchers), None
                gradients, scope.gradients = scope.gradients, None
                if gradients is None or not gradients.is_current():
                    gradients = Gradients(scope.snapshot)
                if not gradients.are_plain:
                    raise NotClosed("it finds a gradient with a graph or with attributes")
                arguments.locate(scope.snapshot, gradients)
        except NotClosed as obstacle:
            self.obstacle = str(obstacle)
            return None, CallCapture(self._matchers), None
        key = scope.snapshot.fingerprint, gradients.fingerprint, pytorch.ambient(), *arguments.key
        watcher = issue.current_watcher()
        if watcher and not watcher.admits_skip(scope, key) and key in self._cases:
            return None, CallCapture(self._matchers), None
        for case in self._cases.get(key, ()):
            if case.is_lost():
                continue
            if not case.has_room():
                self.obstacle = NO_ROOM
                return None, CallCapture(self._matchers), None
            if (result := case.replay(scope, gradients, arguments)) is not MISS:
                self.skips += 1
                self._credit += _SAVED
                self.obstacle = None
                self._snapshots.succeed()
                return result, None, None
        if not self._is_worth_observing(key):
            return None, CallCapture(self._matchers), None
        if not room.may_keep(
            room.sizes_by_stream(arguments.storages if arguments.mutables else ())
        ):
            self._refuse(NO_ROOM)
            return None, CallCapture(self._matchers), None
        observation = Observation(self._matchers, self._ran, scope.snapshot, gradients, arguments)
        add_cache(observation.holdings)
        _later(self._matchers.last_used[0], _watch, observation.holdings)
        return None, observation, key

    def _is_worth_observing(self, key: Hashable) -> bool:
        """A call that comes round seldom, as one of many shapes, waits until time is saved."""
        is_first = not self._sighted
        sighting = self._sighted.get(key) or _Sighting()
        _remember(self._sighted, key, sighting, _SIGHTINGS_MAX)
        last, sighting.call = sighting.call, self._calls
        self._credit += _SPARED
        if last is None and not is_first:
            self.obstacle = "its arguments or its state differ from those of every earlier call"
            return False
        is_frequent = last is None or self._calls - last <= _RECENT_CALLS
        # Half-learnt cases come first, since they save nothing until they are finished.
        price = 1 if sighting.was_observed else 2
        if not ((is_frequent or self._credit >= price) and self._observations.is_due()):
            return False
        self._credit = max(min(self._credit, _CREDIT_MAX) - 1, 0)
        return True

    def _scope(self, roots: list[Any]) -> Scope | None:
        key, courier = tuple(map(id, roots)), self._matchers.last_used[0]
        scope = self._scopes.get(key)
        if scope is None or not scope.snapshot.guards.hold():
            self._scopes.pop(key, None)
            if not self._snapshots.is_due():
                return None
            self._snapshots.fail()
            forget = functools.partial(_forget, weakref.ref(self), key)
            snapshot = self._snapshot(roots, courier)
            scope = Scope(snapshot, roots, forget, room.sizes_by_stream(snapshot.storages))
            _remember(self._scopes, key, scope, _SCOPES_MAX)
            add_cache(scope)
            if ending := courier.guard(scope):
                scope.break_off(ending)
            _later(courier, _expire, scope)
        if not room.may_keep(scope.sizes):
            scope.let_go()
            raise NotClosed(NO_ROOM)
        scope.used_at = courier.loop.now()
        return scope

    def _snapshot(self, roots: list[Any], courier: Courier) -> Snapshot:
        try:
            snapshot = walk.take([self._function, *roots], self._ran, self._fingerprints)
        except NotClosed:
            # The code that loads it may not run again, as a signal's handler or a warm-up does not.
            if not self._cases:
                self._ran = {}
                self._observations.fail()
            raise
        if any(each.place.courier is not courier for each in snapshot.storages):
            raise NotClosed("it can reach the pointers of another session")
        # While it replaced them again, the snapshot would keep the old ones too.
        if any(each.id in self._matchers.last_ids for each in snapshot.storages):
            raise NotClosed("it keeps tensors of its own making")
        return snapshot

    def _learn_code(self, tracing: Tracing) -> bool:
        """Whether all the code that ran was closed, and known beforehand."""
        tracer = tracing.tracer
        if tracer.objection:
            self._refuse(tracer.objection)
            # Python shows most warnings once, so a later observation would not see it.
            if tracer.has_warned:
                self._observations.give_up()
        elif tracer.is_surprised:
            if self._ran:
                self._observations.fail()
            self._ran = self._ran | tracer.ran
            self._scopes, self._sighted = {}, {}
        return not (tracer.objection or tracer.is_surprised)

    def _learn_case(
        self, observation: Observation, key: Hashable, result: Any, args: Any, kwargs: Any
    ) -> None:
        sighting = self._sighted[key]
        was_observed, sighting.was_observed = sighting.was_observed, True
        try:
            sample = observation.sample(result, args, kwargs)
            family = key, sample.effects
            samples = _remember(self._samples, family, self._samples.get(family, []), CASES_MAX)
            samples.append(sample)
            del samples[1 : -_SAMPLES_MAX + 1]
            if len(samples) > 1:
                self._add(key, case_from(samples), is_first=len(samples) == 2)
            elif was_observed:
                self._refuse("no two of its calls have done the same")
        except NotClosed as obstacle:
            self._refuse(str(obstacle))

    def _add(self, key: Hashable, case: Case, *, is_first: bool) -> None:
        """It replaces the case from its earlier samples, which saw fewer numbers vary."""
        if is_first:
            self._observations.succeed()
        else:
            self._observations.fail()
        self._cases = {k: its for k, its in self._cases.items() if not all(map(Case.is_lost, its))}
        rivals = [each for each in self._cases.get(key, ()) if each.effects != case.effects]
        _remember(self._cases, key, [case, *rivals][:_RIVALS_MAX], CASES_MAX)

    def _refuse(self, obstacle: str) -> None:
        self.obstacle = obstacle
        self._observations.fail()


def _later(
    courier: Courier,
    check: Callable[[weakref.ref[T], Courier], None],
    target: T,
    delay_s: float = HOLD_S,
) -> None:
    action = functools.partial(check, weakref.ref(target), courier)
    courier.loop.post(functools.partial(courier.loop.later, delay_s, action))


def _allow_collections(target: weakref.ref[Tracer], courier: Courier) -> None:
    if tracer := target():
        tracer.allow_collections()


def _watch(target: weakref.ref[Holdings], courier: Courier) -> None:
    """A long call that has dropped something will not be skipped, so it need not be observed."""
    if holdings := target():
        if holdings.is_all_reachable():
            _later(courier, _watch, holdings)
        else:
            holdings.let_go()


def _forget(own: weakref.ref[Skipper], key: Hashable) -> None:
    if skipper := own():
        skipper._scopes.pop(key, None)


def _expire(target: weakref.ref[Scope], courier: Courier) -> None:
    """A snapshot holds what the function captured, which the program may have dropped since."""
    if not (scope := target()):
        return
    idle_s = courier.loop.now() - scope.used_at
    wait_s = HOLD_S - idle_s
    if wait_s < HOLD_S / 100:
        # A plan that averages once a round must not take a snapshot each time.
        holds_arguments = not all(
            isinstance(it, type) and issubclass(it, tuple) for it in scope.roots
        )
        if holds_arguments or idle_s > _IDLE_S_MAX or not scope.snapshot.guards.is_all_reachable():
            return scope.let_go()
        # New gradients would have the sites bind afresh, and hide the old ones from the collector.
        if (gradients := scope.gradients) and not gradients.is_all_reachable():
            scope.gradients = None
        wait_s = HOLD_S
    courier.loop.later(wait_s, functools.partial(_expire, target, courier))
