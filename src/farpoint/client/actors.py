"""Who works for whom. Python keeps neither which thread started another, nor who submitted a task.

An actor is a thread, or one task of a pool, whose threads serve anybody in turn.
"""

import functools
import queue
import threading
import weakref
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from multiprocessing.pool import ThreadPool
from typing import Any

import wrapt

_SUBMITTING = [
    (ThreadPoolExecutor, "submit"),
    *((ThreadPool, name) for name in ("apply_async", "_map_async", "imap", "imap_unordered")),
]


class Task:
    def __init__(self) -> None:
        self.is_running = True

    def is_alive(self) -> bool:
        return self.is_running


Actor = threading.Thread | Task


class _OfThread(threading.local):
    task: Task | None = None
    inbox: Callable[[], object] | None = None
    """A weak reference to the queue from which it last took an item."""


_thread = _OfThread()
_families: weakref.WeakKeyDictionary["Family", None] = weakref.WeakKeyDictionary()


class Family:
    """Some actors, those that any of them has started since, and the queues that they have fed."""

    def __init__(self, *founders: Actor) -> None:
        self._members: weakref.WeakSet[object] = weakref.WeakSet(founders)
        _families[self] = None

    def __contains__(self, member: object) -> bool:
        return member in self._members

    def add(self, member: object) -> None:
        self._members.add(member)


def current() -> Actor:
    return _thread.task or threading.current_thread()


def inbox() -> object:
    """The queue from which this thread last took an item, if any."""
    return _thread.inbox and _thread.inbox()


def watch() -> None:
    wrapt.wrap_function_wrapper(threading.Thread, "start", _adopting)
    wrapt.wrap_function_wrapper(queue.Queue, "put", _adopting)
    wrapt.wrap_function_wrapper(queue.Queue, "get", _get)
    for kind, name in _SUBMITTING:
        wrapt.wrap_function_wrapper(kind, name, _submit)


def _own_families() -> list[weakref.ref[Family]]:
    actor = current()
    return [each for each in _families.keyrefs() if actor in (each() or ())]


def _join(families: list[weakref.ref[Family]], member: object) -> None:
    for reference in families:
        if (family := reference()) is not None:
            family.add(member)


def _adopting(method: Any, instance: object, args: Any, kwargs: Any) -> Any:
    _join(_own_families(), instance)
    return method(*args, **kwargs)


def _get(get: Any, instance: object, args: Any, kwargs: Any) -> Any:
    item = get(*args, **kwargs)
    _thread.inbox = weakref.ref(instance)
    return item


def _submit(submit: Any, pool: object, args: Any, kwargs: Any) -> Any:
    as_task = functools.partial(functools.partial, _run_task, _own_families())
    if args:
        args = as_task(args[0]), *args[1:]
    elif "func" in kwargs:
        kwargs = kwargs | {"func": as_task(kwargs["func"])}
    return submit(*args, **kwargs)


def _run_task(
    families: list[weakref.ref[Family]], function: Any, /, *args: Any, **kwargs: Any
) -> Any:
    task = _thread.task = Task()
    try:
        _join(families, task)
        return function(*args, **kwargs)
    finally:
        _thread.task, task.is_running = None, False
