"""The decorator, and its counts."""

import contextlib
import functools
import inspect
import operator
import threading
import warnings
import weakref
from collections import deque
from collections.abc import Callable
from types import MethodType
from typing import Any, Generic, ParamSpec, TypeVar

from farpoint import errors
from farpoint.client.plans.matching.capture import CallCapture, CallHold, Matchers
from farpoint.client.plans.skipping.skipper import Skipper
from farpoint.client.plans.turns import TurnTaker
from farpoint.client.transport import issue

P = ParamSpec("P")
R = TypeVar("R")

_is_settled = operator.attrgetter("is_settled")
_MISSES_TO_EXPLAIN, _MISSES_TO_WARN = 3, 256
_NO_REPEATS = "its calls do not issue the same operations, on the same shapes, as earlier ones"
_NO_ROOM = "a site has too little spare memory, or its allowance for recordings is used up"


class PlanWarning(UserWarning):
    """A plan's operations never repeat, so it runs op by op, with the same results."""


class _Tally:
    """How the calls whose Python ran were sent. Their sessions' loops decide that later."""

    def __init__(self) -> None:
        self.replays = self.recordings = self.misses_in_a_row = 0
        self.is_busy = False
        """Whether a thread is using the skipper."""
        self.pending: deque[list[CallHold]] = deque()
        self._counting = threading.RLock()

    def count_settled(self) -> None:
        with self._counting:
            for hold in self.pending[0] if self.pending else ():
                hold.end()
            while self.pending and all(map(_is_settled, self.pending[0])):
                outcomes = {each for hold in self.pending.popleft() for each in hold.outcomes}
                if False in outcomes:
                    self.recordings += 1
                    self.misses_in_a_row += 1
                elif True in outcomes:
                    self.replays += 1
                if True in outcomes:
                    self.misses_in_a_row = 0

    def settled(self) -> "_Tally":
        holds = [hold for call in list(self.pending) for hold in call]
        for hold in holds:
            hold.end()
        for courier in {hold.matcher.courier for hold in holds if not hold.has_ended}:
            with contextlib.suppress(errors.FarpointError):
                if not courier.is_stopped:
                    courier.run(lambda: None)
        self.count_settled()
        return self


class Plan(Generic[P, R]):
    """A function whose repeated operations its sites replay by reference."""

    # The dictionary is left to the attributes that users set, which the guards cover.
    __slots__ = (
        *("__dict__", "__weakref__", "_function", "_matchers", "_skipper", "_tally"),
        *("_turns", "_earlier_skips", "_has_warned", "_is_method", "_of_instances"),
    )

    __wrapped__: Callable[..., Any]

    def __init__(self, function: Callable[P, R], *, is_method: bool = False) -> None:
        if not callable(function):
            raise TypeError(f"fp.plan takes a function, not a {type(function).__name__}")
        functools.update_wrapper(self, function, updated=())
        self._function, self._is_method = function, is_method
        self._of_instances: dict[int, tuple[weakref.ref[object], Plan[..., Any]]] = {}
        self._matchers = Matchers()
        self._skipper = Skipper(function, self._matchers, is_method)
        self._tally, self._turns = _Tally(), TurnTaker()
        self._earlier_skips = 0
        self._has_warned = False

    @property
    def replays(self) -> int:
        """Calls that the sites replayed by reference, whether or not their Python ran."""
        return self._tally.settled().replays + self.skips

    @property
    def recordings(self) -> int:
        """Calls that sent some operations one by one."""
        return self._tally.settled().recordings

    @property
    def skips(self) -> int:
        """Replays whose Python did not run."""
        return self._earlier_skips + self._skipper.skips

    @property
    def reason(self) -> str | None:
        """Why its calls keep going op by op, or None if they do not."""
        if self._tally.settled().misses_in_a_row < _MISSES_TO_EXPLAIN:
            return None
        lacks_room = any(each.lacks_room for each in list(self._matchers.values()))
        return f"{_line_of(self._function)}: {_NO_ROOM if lacks_room else _NO_REPEATS}"

    @property
    def why_not_skipped(self) -> str | None:
        """Why its Python still runs, once that is known."""
        return self._skipper.obstacle

    def __call__(self, /, *args: P.args, **kwargs: P.kwargs) -> R:
        outer = issue.current_capture() if issue.captures else None
        if outer is not None and not outer.makes_way():
            return self._function(*args, **kwargs)
        result: R
        # Python changes threads only at calls and loops, so the test and the store are atomic.
        if self._tally.is_busy:
            result = self._run(CallCapture(self._matchers), args, kwargs)
            return result
        try:
            self._tally.is_busy = True
            result = self._skipper.call(args, kwargs, self._run)
            return result
        finally:
            self._tally.is_busy = False

    def __get__(self, instance: object, owner: type | None = None) -> Any:
        """Each instance gets a plan of its own, which neither holds it nor shows in it."""
        function = self._function
        if instance is None or isinstance(function, staticmethod | MethodType):
            return self
        if not inspect.isfunction(function):
            bind = getattr(type(function), "__get__", None)
            if bind is None or bind(function, instance, owner) is function:
                return self
        key = id(instance) if type(instance).__weakrefoffset__ else 0
        if key not in self._of_instances:
            self._add_plan_for(key, instance if key else type(instance))
        return MethodType(self._of_instances[key][1], instance)

    def __getattr__(self, name: str) -> Any:
        """The function's own, such as those that another decorator keeps on it."""
        if name in Plan.__slots__ or name.startswith("__"):
            raise AttributeError(f"'Plan' object has no attribute {name!r}")
        return getattr(self.__wrapped__, name)

    def __setattr__(self, name: str, value: Any) -> None:
        is_own = hasattr(Plan, name) or name.startswith("__")
        if not is_own and hasattr(self.__wrapped__, name):
            setattr(self.__wrapped__, name, value)
        else:
            object.__setattr__(self, name, value)

    def __reduce__(self) -> str | tuple[Any, ...]:
        """A plan of a function is copied by name, as a function is. Others start afresh."""
        if inspect.isfunction(self._function):
            return str(self._function.__qualname__)
        return Plan, (self._function,)

    def reset(self) -> None:
        """Forget every recording, so that the sites free them."""
        self._tally.settled()
        self._earlier_skips, self._matchers = self.skips, Matchers()
        self._skipper = Skipper(self._function, self._matchers, self._is_method)

    def _add_plan_for(self, key: int, holder: object) -> None:
        """Instances that take no weak reference share one."""
        plans, function = self._of_instances, self.__wrapped__
        function = function if inspect.isfunction(function) else _calling_bound(function)
        own: Plan[..., Any] = Plan(function, is_method=True)
        own.__dict__ = self.__dict__
        plans.setdefault(key, (weakref.ref(holder, functools.partial(plans.pop, key)), own))

    def _run(self, capture: CallCapture, args: Any, kwargs: Any) -> Any:
        tally = self._tally
        tally.count_settled()
        if tally.misses_in_a_row >= _MISSES_TO_WARN and not self._has_warned:
            self._has_warned = True
            warnings.warn(f"a plan runs op by op: {self.reason}", PlanWarning, stacklevel=4)
        try:
            for courier in self._matchers.last_used:
                courier.loop.give_way()
            call = functools.partial(capture.run, self._function, args, kwargs)
            return self._turns.run(call, capture.holds, self._matchers)
        finally:
            tally.pending.append(capture.holds)


def _calling_bound(descriptor: Any) -> Callable[..., Any]:
    def call(instance: object, /, *args: Any, **kwargs: Any) -> Any:
        return descriptor.__get__(instance, type(instance))(*args, **kwargs)

    return call


def plan(function: Callable[P, R]) -> Plan[P, R]:
    """Have the sites replay a function's repeated operations, with one small message for each."""
    return Plan(function)


def consult(function: Callable[..., R], *args: Any) -> R:
    """Call `function`. A plan calls it again before it skips its own Python, and takes another
    answer for another case. It must change nothing, and take and give plain values.
    """
    capture = issue.receiving_capture()
    answer: R = (
        capture.consult(function, args) if isinstance(capture, CallCapture) else function(*args)
    )
    return answer


def _line_of(function: Any) -> str:
    while isinstance(function, functools.partial):
        function = function.func
    function = inspect.unwrap(function)
    if not inspect.isroutine(function):
        function = inspect.unwrap(getattr(function, "forward", type(function).__call__))
    code = getattr(function, "__code__", None)
    return f"{code.co_filename}:{code.co_firstlineno}" if code else type(function).__name__
