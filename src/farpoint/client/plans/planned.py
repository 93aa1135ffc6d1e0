"""The decorator, and the choice at each call between replaying, recording and just running."""

import functools
import inspect
import threading
import warnings
from collections.abc import Callable, Hashable
from types import MethodType
from typing import Any, Generic, ParamSpec, TypeVar

from farpoint import errors
from farpoint.client.plans import pytorch, reach, witness
from farpoint.client.plans.arguments import Arguments, holds_a_batch
from farpoint.client.plans.call import Call
from farpoint.client.plans.leads import Leads
from farpoint.client.plans.numbers import is_named_in
from farpoint.client.plans.observer import Observer
from farpoint.client.plans.program import TooLarge
from farpoint.client.plans.recorder import Recorder, Recording
from farpoint.client.plans.repertoire import Repertoire
from farpoint.client.plans.scopes import SCOPES_MAX, Scopes, remember
from farpoint.client.plans.stepping import watch_optimizers
from farpoint.client.plans.trace import Refusal
from farpoint.client.plans.variant import MISS
from farpoint.client.transport import issue

P = ParamSpec("P")
R = TypeVar("R")

_REFUSALS_TOLERATED = 3
"""A first call often builds state, such as an optimizer's, and is refused only for that."""
_RECORDINGS_TOLERATED = 12
_PAUSE_CALLS_MAX = 256


class PlanWarning(UserWarning):
    """A plan keeps running op by op, which gives the same results more slowly."""


class _Patience:
    """Recording costs more than running, so it pauses for ever longer while it leads nowhere."""

    def __init__(self) -> None:
        self.refusals = self.recordings = self.calls_to_skip = 0
        self._pause = 1

    def has_run_out(self, *, is_refusal: bool) -> bool:
        self.refusals += is_refusal
        self.recordings += 1
        if self.refusals < _REFUSALS_TOLERATED and self.recordings < _RECORDINGS_TOLERATED:
            return False
        if self.recordings % 2:  # in pairs, since it takes two to confirm
            self.calls_to_skip, self._pause = self._pause, min(self._pause * 2, _PAUSE_CALLS_MAX)
        return True


class Plan(Generic[P, R]):
    """A function that is replayed at its sites whenever that must give the same results."""

    # The dictionary is left to the attributes that users set, which the guards cover.
    __slots__ = (
        *("__dict__", "__weakref__", "replays", "recordings", "reason", "_function", "_line"),
        *("_repertoire", "_scopes", "_patience", "_busy", "_has_warned", "_tracks_numbers"),
        "_opens_batches",
    )

    def __init__(self, function: Callable[P, R]) -> None:
        if not callable(function):
            raise TypeError(f"fp.plan takes a function, not a {type(function).__name__}")
        functools.update_wrapper(self, function, updated=())
        self.replays = 0
        self.recordings = 0
        """Calls that ran op by op while being recorded."""
        self.reason: str | None = None
        """Why the last recording could not be replayed, with the line and the cure."""
        self._function = function
        self._line, package = _definition_of(function)
        self._repertoire = Repertoire()
        self._scopes = Scopes(function, package)
        self._patience: dict[Hashable, _Patience] = {}
        self._busy = threading.Lock()
        self._has_warned = False
        self._tracks_numbers = self._opens_batches = True
        watch_optimizers()

    def __call__(self, *args: P.args, **kwargs: P.kwargs) -> R:
        # A recording must see every operation: this call may be part of it, on any thread.
        if issue.tracers or self._busy.locked():
            return self._function(*args, **kwargs)
        if pytorch.is_intercepted():
            # An interrupted recording's mode comes back when its traceback goes.
            pytorch.leave_modes(Observer)
            self.reason = f"{self._line}: it is called under a mode that must see each operation"
            return self._function(*args, **kwargs)
        with self._busy:
            result: R = self._call(args, kwargs)
        return result

    def __get__(self, instance: object, owner: type | None = None) -> Any:
        """Each instance gets a plan of its own, which goes when the instance does."""
        if instance is None or not inspect.isfunction(self._function):
            return self
        if not hasattr(instance, "__dict__") or isinstance(instance, type):
            return MethodType(self, instance)
        plans = vars(instance).get(reach.OWN_ATTRIBUTE)
        if plans is None or plans.owner != id(instance):
            plans = vars(instance)[reach.OWN_ATTRIBUTE] = _InstancePlans(id(instance))
        if self not in plans:
            plans[self] = Plan(self._function.__get__(instance, owner))
        return plans[self]

    def __reduce__(self) -> str | tuple[Any, ...]:
        """A plan of a function is copied by name, as a function is. Others start afresh."""
        if inspect.isfunction(self._function):
            return str(self._function.__qualname__)
        return Plan, (self._function,)

    def reset(self) -> None:
        """Forget every recording, and let go of what the function captured."""
        with self._busy:
            self._repertoire, self._patience = Repertoire(), {}
            self._scopes.leads = Leads()
            self._scopes.clear()

    def _call(self, args: tuple[Any, ...], kwargs: dict[str, Any]) -> Any:
        arguments = Arguments(args, kwargs, self._opens_batches)
        is_lasting = not any(map(holds_a_batch, arguments.roots))
        key = (threading.current_thread(), *map(id, arguments.roots)) if is_lasting else None
        patience = self._patience.get(key)
        is_paused = patience is not None and patience.calls_to_skip > 0
        if self._repertoire or not is_paused:
            scope, gradients = self._scopes.current(key, arguments.roots)
            if arguments.batches and arguments.shares_a_batch(scope.world):
                self._opens_batches = False
                return self._call(args, kwargs)
            arguments.locate(scope.world, gradients)
            call = Call(scope.world, gradients, arguments, pytorch.ambient())
            if (result := self._repertoire.replay(call, scope)) is not MISS:
                self.replays += 1
                if patience:
                    del self._patience[key]
                return result
            if not is_paused:
                return self._record(call, key, args, kwargs)
        assert patience
        patience.calls_to_skip -= 1
        return self._function(*args, **kwargs)

    def _record(
        self, call: Call, key: Hashable, args: tuple[Any, ...], kwargs: dict[str, Any]
    ) -> Any:
        if not witness.can_watch():
            self.reason = f"{self._line}: it cannot be recorded under this profiler"
            return self._function(*args, **kwargs)
        self.recordings += 1
        varying = self._repertoire.varying_numbers(call.arguments)
        if call.world.looks_at_types or call.shares_containers() or not self._tracks_numbers:
            varying = set()
        try:
            recorder = Recorder(call, varying, self._line, self._scopes)
            result, outcome = recorder.run(self._function, args, kwargs)
        except Exception as error:
            if not varying or not (isinstance(error, TypeError) or is_named_in(str(error))):
                raise
            self._tracks_numbers = False
            raise errors.PlanError(
                f"{self._line}: {error}. If a number argument went to code that takes only the "
                "built-in type, write float(x) or int(x) there"
            ) from error
        self._learn(call, key, outcome)
        return result

    def _learn(self, call: Call, key: Hashable, outcome: Recording | Refusal) -> None:
        self.reason = None
        if isinstance(outcome, Recording):
            try:
                if self._repertoire.learn(call, outcome):
                    return
            except TooLarge as error:
                outcome = Refusal(self._line, f"it is too large, with {error}. Plan a part of it")
        is_refusal = isinstance(outcome, Refusal) and not outcome.may_pass
        patience = remember(self._patience, key, self._patience.get(key, _Patience()), SCOPES_MAX)
        has_run_out = patience.has_run_out(is_refusal=is_refusal)
        if has_run_out and call.arguments.batches:
            # As objects they may be assigned to, and only the attributes that are named count.
            self._opens_batches = False
            del self._patience[key]
            return
        if isinstance(outcome, Refusal):
            self.reason = str(outcome)
        elif has_run_out:
            self.reason = f"{self._line}: {_why_never_alike(call, outcome)}"
        if has_run_out and not self._has_warned:
            self._has_warned = True
            warnings.warn(f"a plan runs op by op: {self.reason}", PlanWarning, stacklevel=5)


class _InstancePlans(dict[Plan[..., Any], Plan[..., Any]]):
    def __init__(self, owner: int = 0) -> None:
        self.owner = owner

    def __reduce__(self) -> tuple[Any, ...]:
        """A copy of the instance makes its own."""
        return _InstancePlans, ()


def plan(function: Callable[P, R]) -> Plan[P, R]:
    """Record a function while it runs, and replay it with one small message for each site."""
    return Plan(function)


def consult(function: Callable[..., R], *args: Any) -> R:
    """Call `function`. Inside a plan, it is called again before each replay, and a different
    answer is a new case. It must change nothing, and take and give plain values.
    """
    tracer = issue.tracers.get(threading.get_ident())
    try:
        answer = function(*args)
    except Exception as error:
        # The plan's function may catch it, and so depend on an outcome that is no plain value.
        if tracer:
            tracer.consulted(error, function, *args)
        raise
    if tracer:
        tracer.consulted(answer, function, *args)
    return answer


def _definition_of(function: Any) -> tuple[str, str]:
    """A callable's first line, and its top-level package if that may be the user's."""
    while isinstance(function, functools.partial):
        function = function.func
    function = inspect.unwrap(function)
    if not inspect.isroutine(function):
        function = inspect.unwrap(getattr(function, "forward", type(function).__call__))
    code = getattr(function, "__code__", None)
    line = f"{code.co_filename}:{code.co_firstlineno}" if code else repr(function)
    package = (getattr(function, "__module__", None) or "").partition(".")[0]
    return line, "" if package in ("torch", "farpoint") else package


def _why_never_alike(call: Call, recording: Recording) -> str:
    for watch, position, _ in recording.results.stores:
        changed = call.world.watches[watch].describe(position)
        return f"it changes {changed} at each call. Do that after the call"
    return (
        "no two calls ran alike. Pass the values that change as numbers or tensors, "
        "and use them only in arithmetic, comparisons and indexing"
    )
