"""Sees which code runs in one call, through Python's trace hook, until some is not closed."""

import gc
import sys
from collections.abc import Callable
from types import CodeType, FrameType
from typing import Any, NamedTuple

from farpoint.client import engine
from farpoint.client.plans.skipping import closed_set
from farpoint.client.plans.skipping.bytecode import loads_of
from farpoint.client.plans.skipping.closed_set import Author

_USER, _LISTED, _HELPER, _CLIENT, _BARRED = Author


class Ran(NamedTuple):
    code: CodeType
    scope: dict[str, Any]
    """Its globals."""
    builtins: dict[str, Any]
    author: Author


Code = dict[int, Ran]
"""By the `id` of the code."""


def line_of(code: CodeType) -> str:
    return f"{code.co_filename}:{code.co_firstlineno}: {code.co_qualname}"


class Tracer:
    def __init__(self, known: Code, on_surprise: Callable[[], None]) -> None:
        """`on_surprise` runs before any code that is not `known`, and when tracing stops."""
        self.ran: Code = {}
        self.objection: str | None = None
        self.is_surprised = self.has_warned = False
        self.step_watchers: tuple[Callable[[FrameType], None], Callable[[], None]] | None = None
        """Told when the step of one of PyTorch's optimizers begins and ends."""
        self.holds_collections = False
        """Whether Python's automatic collections are off for its sake."""
        self._is_stepping = False
        self._steps: set[int] = set()
        self._known, self._on_surprise = known, on_surprise
        self._authors: dict[int, Author] = {}
        self._entries: set[int] = set()
        self._kept: list[CodeType] = []
        """So that no other code takes an `id` in these tables."""

    def run(self, function: Callable[..., Any], args: Any, kwargs: Any) -> Any:
        # Raised in the hook, a signal's exception could keep a `with` block from calling its exit.
        with engine.holding_interrupts(_is_in_the_hook) as held:
            hook = self._hook(held)
            try:
                sys.settrace(hook)
                return function(*args, **kwargs)
            finally:
                is_unbroken = sys.gettrace() is hook
                if is_unbroken:
                    sys.settrace(None)
                elif not self.objection:
                    self.objection = "a debugger or a signal interrupted its tracing"
                # They lead back here, and the cycle would keep the call's pointers.
                self._on_surprise = _do_nothing
                self.step_watchers = None

    def refuse(self, objection: str) -> None:
        self.objection = self.objection or objection
        sys.settrace(None)
        self.allow_collections()
        self._on_surprise()

    def allow_collections(self) -> None:
        if self.holds_collections:
            gc.enable()
            self.holds_collections = False

    def _hook(self, held: list[int]) -> Callable[[FrameType, str, Any], Any]:
        authors, steps, entries = self._authors, self._steps, self._entries

        def trace_call(frame: FrameType, event: str, arg: Any) -> Any:
            key, local = id(frame.f_code), None
            author = authors.get(key) or self._meet(frame)
            if author is _USER:
                local, frame.f_trace_lines = self._trace_users, False
                if frame.f_globals is not self.ran[key].scope:
                    self.refuse(f"{line_of(frame.f_code)} runs with two sets of globals")
                elif self._is_stepping:
                    self.refuse(f"{line_of(frame.f_code)} runs inside an optimizer's step")
            elif author is _LISTED:
                if key not in self.ran:
                    self._note(frame, author)
                if key in steps:
                    local, frame.f_trace_lines, self._is_stepping = self._trace_step, False, True
                    if self.step_watchers:
                        self.step_watchers[0](frame)
            elif author is not _CLIENT or key not in entries:
                self._check_caller(frame, author)
            # Python itself would run a handler here.
            if held:
                engine.deliver(held, frame)
            return local

        return trace_call

    def _trace_users(self, frame: FrameType, event: str, arg: Any) -> Any:
        if event == "exception" and arg[0] not in (StopIteration, GeneratorExit):
            self.refuse(f"{line_of(frame.f_code)} met a {arg[0].__name__}")
        return self._trace_users

    def _trace_step(self, frame: FrameType, event: str, arg: Any) -> Any:
        if event == "return":
            self._is_stepping = False
            if self.step_watchers:
                self.step_watchers[1]()
        return self._trace_step

    def _meet(self, frame: FrameType) -> Author:
        author = self._author_of(frame)
        if author is _USER:
            # The client works out layouts with whatever packages PyTorch uses for that.
            if self._is_the_clients_own(frame):
                del self._authors[id(frame.f_code)]
                return _HELPER
            self._note(frame, author)
            if objection := loads_of(frame.f_code, True).objection:
                self.refuse(f"{line_of(frame.f_code)} {objection}")
        return author

    def _author_of(self, frame: FrameType) -> Author:
        code, module = frame.f_code, frame.f_globals.get("__name__")
        author = self._authors[id(code)] = closed_set.author_of(module, code.co_qualname)
        self._kept.append(code)
        if author is _CLIENT and closed_set.is_client_entry(str(module), code.co_qualname):
            self._entries.add(id(code))
        elif code.co_name == "step" and str(module).startswith("torch.optim"):
            self._steps.add(id(code))
        return author

    def _is_the_clients_own(self, frame: FrameType | None) -> bool:
        while frame and frame.f_code is not Tracer.run.__code__:
            if frame.f_globals.get("__name__") == "farpoint.client.dispatch.inference":
                return True
            frame = frame.f_back
        return False

    def _note(self, frame: FrameType, author: Author) -> None:
        key = id(frame.f_code)
        self.ran[key] = Ran(frame.f_code, frame.f_globals, frame.f_builtins, author)
        if key not in self._known or self._known[key].scope is not frame.f_globals:
            self.is_surprised = True
            self._on_surprise()

    def _check_caller(self, frame: FrameType, author: Author) -> None:
        # The client's weak tables forget a tensor wherever it dies. The user's code can reach none.
        if frame.f_code.co_qualname == "WeakValueDictionary.__init__.<locals>.remove":
            return
        caller, responsible = frame.f_back, None
        while caller and (responsible := self._authors.get(id(caller.f_code))) is _HELPER:
            caller = caller.f_back
        if author is _HELPER and responsible is _LISTED:
            if id(frame.f_code) not in self.ran:
                self._note(frame, author)
            return
        is_allowed = responsible is _CLIENT and author is not _BARRED
        # An inner plan calls its function for the user.
        if author is _HELPER and caller and caller.f_code.co_qualname == "Plan.__call__":
            is_allowed = False
        if not (is_allowed or self._is_the_clients_own(frame)):
            self.has_warned = "warnings" in str(frame.f_globals.get("__name__"))
            self.refuse(f"it calls {line_of(frame.f_code)}")


def _do_nothing() -> None:
    pass


def _is_in_the_hook(frame: FrameType | None) -> bool:
    while frame and frame.f_code.co_name not in ("trace_call", "_trace_users", "_trace_step"):
        frame = frame.f_back
    return frame is not None
