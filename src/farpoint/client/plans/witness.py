"""Sees which code really runs in a recording, through Python's profile hook.

A call whose answer no guard covers refuses the recording. Code or an object that the snapshot did
not cover becomes a lead for the next one, and this recording does not count.
"""

import contextlib
import enum
import functools
import gc
import itertools
import sys
import types
import weakref
from collections import deque
from collections.abc import Callable, Iterable
from typing import Any

import torch

from farpoint.client import engine
from farpoint.client.plans import leads, libraries, opaque, outside, source
from farpoint.client.plans.exact import PLAIN
from farpoint.client.plans.trace import Refusal
from farpoint.client.plans.watches import MAPPINGS, views_of
from farpoint.client.pytorch import run_composite


class _Author(enum.Enum):
    USER = enum.auto()
    PACKAGE = enum.auto()
    STANDARD = enum.auto()
    """It counts as its caller's."""
    PYTORCH = enum.auto()
    CLIENT = enum.auto()
    ASIDE = enum.auto()
    """Nothing that it does or calls reaches the function unguarded."""


_USER, _PACKAGE, _STANDARD, _PYTORCH, _CLIENT, _ASIDE = _Author
_ASIDE_MODULES = frozenset(
    {"importlib._bootstrap", "_frozen_importlib", "warnings", "farpoint.client.dispatch.rehearsal"}
)
_ASIDE_FUNCTIONS = {
    "farpoint.client.plans.planned": {"consult"},
    "farpoint.client.engine": {"hold_or_handle"},
    "logging": {"debug", "info", "warning", "warn", "error", "exception", "critical", "fatal"}
    | {"log", "getLogger", "getChild"},
    "weakref": {"remove", "__call__"},
}
_LEVEL_READERS = frozenset({"Logger.isEnabledFor", "Logger.getEffectiveLevel"})
_UNREACHED_DEPTH_MAX, _UNREACHED_ITEMS_MAX = 4, 1000


def can_watch() -> bool:
    """Python has one such hook, and a profiler that is written in C cannot be put back."""
    return (hook := sys.getprofile()) is None or callable(hook) or _is_cprofile(hook)


def _is_cprofile(hook: object) -> bool:
    return any(base.__module__ == "_lsprof" for base in type(hook).__mro__)


class Witness:
    def __init__(
        self, known: leads.Leads, coverage: leads.Coverage, line: str, package: str
    ) -> None:
        self.refusal: Refusal | None = None
        self.was_covered = True
        self._leads, self._coverage, self._line, self._package = known, coverage, line, package
        self._authors: dict[int, _Author] = {}
        self._kept: list[types.CodeType] = []
        """So that no other code takes an `id` in `_authors`."""
        self._noted: set[tuple[int, type | None]] = set()
        self._exposed: set[int] = set()
        self._with_cells: list[types.CodeType] = []
        self._reads = outside.Reads()

    def run(self, function: Callable[..., Any], args: Any, kwargs: Any) -> Any:
        before: Any = sys.getprofile()
        restore = (
            before.enable if _is_cprofile(before) else functools.partial(sys.setprofile, before)
        )
        # Raised in the hook, a signal's exception could keep a `with` block from calling its exit.
        with engine.holding_interrupts(_is_in_the_hook) as held:
            hook, has_run = self._hook(before if callable(before) else None, held)
            self._reads.resume()
            try:
                sys.setprofile(hook)
                result = function(*args, **kwargs)
                was_watched = sys.getprofile() is hook and has_run()
            finally:
                restore()
        self._reads.pause()
        self._find_closures()
        if not was_watched:
            self.refusal = Refusal(self._line, "a profiler or a debugger hides what it calls")
        elif self._reads.count and not self.refusal:
            self.refusal = Refusal(self._line, f"it reads a file. {outside.CURE}")
        return result

    def _find_closures(self) -> None:
        """A frame does not show its function, so this searches the heap."""
        holders = gc.get_referrers(*self._with_cells) if self._with_cells else []
        for each in holders:
            if type(each) is types.FunctionType and id(each) not in self._coverage.reached:
                self.was_covered = False
                self._leads.closures[weakref.ref(each)] = None
        for gone in [each for each in self._leads.closures if each() is None]:
            del self._leads.closures[gone]

    def _hook(self, other: Any, held: list[int]) -> tuple[Any, Callable[[], bool]]:
        authors, reads = self._authors, self._reads
        aside: types.FrameType | None = None
        is_printing = has_run = False

        def witness_hook(frame: types.FrameType, event: str, arg: Any) -> None:
            nonlocal aside, is_printing, has_run
            if other:
                other(frame, event, arg)
            if aside is not None:
                if frame is aside and (is_printing or event == "return"):
                    aside, is_printing = None, False
                    reads.resume()
            elif event == "call" or event == "c_call":
                has_run = True
                author = authors.get(id(frame.f_code)) or self._author_of(frame)
                if author is _ASIDE or arg is print:
                    aside, is_printing = frame, arg is print
                    reads.pause()
                elif author is not _CLIENT and (author is not _PYTORCH or arg is open):
                    try:
                        # In Python 3.12, the call of a generator can come with an exception.
                        self._see(frame, author, None if event == "call" else arg)
                    except Exception as error:  # from some object's own code
                        self.refusal = Refusal(self._line, f"watching it raised {error!r}")
            # These are the points at which Python itself would run a handler.
            if held and event in ("call", "c_return"):
                engine.deliver(held, frame)

        return witness_hook, lambda: has_run

    def _author_of(self, frame: types.FrameType) -> _Author:
        code = frame.f_code
        if author := self._authors.get(id(code)):
            return author
        author = self._classify(code, _module_of(frame))
        is_foreign = author in (_USER, _PACKAGE) and id(code) not in self._coverage.code
        if is_foreign and _wraps_the_client(frame):
            return _ASIDE
        self._kept.append(code)
        self._authors[id(code)] = author
        return author

    def _classify(self, code: types.CodeType, module: str) -> _Author:
        top = module.partition(".")[0]
        if id(code) in self._coverage.code:
            return _USER
        if module in _ASIDE_MODULES or code.co_name in _ASIDE_FUNCTIONS.get(module, ()):
            return _ASIDE
        if code.co_name == "__del__" or _is_told_of_collections(code):
            return _ASIDE
        if top == "farpoint":
            return _CLIENT
        is_generated = module not in sys.modules and code.co_filename.startswith("<")
        # That package replaces parts of `typing`.
        if source.is_runtime(module) or is_generated or module == "typing_extensions":
            return _STANDARD
        if top in ("torch", "numpy"):
            return _PYTORCH
        return _PACKAGE if source.is_library(module) and top != self._package else _USER

    def _see(self, frame: types.FrameType, author: _Author, built_in: Any) -> None:
        caller, responsible = frame, author
        while responsible is _STANDARD and caller.f_back:
            caller = caller.f_back
            responsible = self._author_of(caller)
        if responsible is _CLIENT or (responsible is _PYTORCH and built_in is not open):
            return
        if built_in is not None:
            if not self.refusal and (cause := outside.objection_to(built_in)):
                self.refusal = Refusal(source.users_line(frame), cause)
        elif author is _USER:
            self._note(frame, author, None)
        else:
            self._see_a_library_call(frame, author)

    def _see_a_library_call(self, frame: types.FrameType, author: _Author) -> None:
        code = frame.f_code
        if author is _PACKAGE:
            self._note(frame, author, _class_of_self(frame))
        elif (id(code), None) not in self._noted:
            self._noted.add((id(code), None))
            names = libraries.names_in(code)
            self._leads.standard_names |= names
            self.was_covered &= names.isdisjoint(self._coverage.standard_names_left_out)
        if code.co_qualname in _LEVEL_READERS and author is _STANDARD:
            logger = frame.f_locals["self"]
            self.was_covered &= id(logger) in self._coverage.reached
            self._leads.loggers[logger] = None
        if source.computes_names(code):
            self._expose(frame.f_locals.values())

    def _note(self, frame: types.FrameType, author: _Author, kind: type | None) -> None:
        code = frame.f_code
        if (id(code), kind) in self._noted:
            return
        self._noted.add((id(code), kind))
        if (run := (code, _module_of(frame), kind)) not in self._coverage.runs:
            if id(code) in self._coverage.code:
                return
            self.was_covered = False
            if len(self._leads.code) < leads.CODE_MAX:
                self._leads.code[run] = frame.f_globals
        if author is _USER and code.co_freevars:
            self._with_cells.append(code)

    def _expose(self, values: Iterable[Any]) -> None:
        """Any attribute of these objects may be read, and of those that they hold."""
        coverage = self._coverage
        pending = [(value, 0) for value in values]
        while pending:
            value, depth = pending.pop()
            if type(value) in PLAIN or id(value) in self._exposed:
                continue
            if is_reached := id(value) in coverage.reached:
                self._exposed.add(id(value))
            elif depth >= _UNREACHED_DEPTH_MAX:
                continue
            parts, has_attributes = _parts_of(value)
            if has_attributes:
                self._leads.exposed.add(leads.shape_of(value))
                self.was_covered &= id(value) not in coverage.taken_in_part
            parts = parts if is_reached else itertools.islice(parts, _UNREACHED_ITEMS_MAX)
            with contextlib.suppress(RuntimeError):  # another thread's change to a container
                pending += zip(parts, itertools.repeat(0 if is_reached else depth + 1))


def _parts_of(value: Any) -> tuple[Iterable[Any], bool]:
    """What it holds, and whether a snapshot may leave some of its attributes out."""
    kind = type(value)
    if issubclass(kind, type):
        return value.__bases__, not source.is_runtime(source.module_of(value))
    if issubclass(kind, types.ModuleType):
        return (), True
    module, parts = source.module_of(kind), list[Iterable[Any]]()
    if issubclass(kind, MAPPINGS):
        parts.append(views_of(value)[1])
    elif base := next((each for each in (list, tuple, set, deque) if issubclass(kind, each)), None):
        parts.append(base.__iter__(value))
    is_open = not source.is_runtime(module) or module in opaque.OPEN_RUNTIME_MODULES
    if issubclass(kind, torch.Tensor):
        return (), True
    if is_open:
        # The collector's view has the slots too.
        parts += [(opaque.attributes_of(value) or {}).values(), gc.get_referents(value), (kind,)]
    return itertools.chain(*parts), is_open


def _class_of_self(frame: types.FrameType) -> type | None:
    """A class that a function defines may be new at each call, so a base stands for it."""
    code = frame.f_code
    if not code.co_argcount or code.co_varnames[0] not in ("self", "cls"):
        return None
    owner = frame.f_locals.get(code.co_varnames[0])
    kind: Any = owner if issubclass(type(owner), type) else type(owner)
    lasting: type = next(base for base in kind.__mro__ if "<locals>" not in base.__qualname__)
    return lasting


def _module_of(frame: types.FrameType) -> str:
    return str(frame.f_globals.get("__name__") or "")


def _is_told_of_collections(code: types.CodeType) -> bool:
    return any(getattr(callback, "__code__", None) is code for callback in gc.callbacks)


def _wraps_the_client(frame: types.FrameType) -> bool:
    """As an instrument does that stands in for a part of it.

    A plan calls the user's own code, and so does a composite that the user has registered.
    """
    caller = frame.f_back or frame
    module = _module_of(caller)
    is_the_clients = module.startswith("farpoint.client.") and not module.startswith(__package__)
    return is_the_clients and caller.f_code is not run_composite.__code__


def _is_in_the_hook(frame: types.FrameType | None) -> bool:
    while frame and frame.f_code.co_name != "witness_hook":
        frame = frame.f_back
    return frame is not None
