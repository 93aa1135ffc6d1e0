"""Values and completions that arrive later."""

import contextlib
import functools
import threading
from collections.abc import Callable
from concurrent.futures import Future
from typing import NoReturn, TypeVar

import torch

from farpoint import errors
from farpoint.client.transport import issue, loop
from farpoint.client.transport.courier import Courier
from farpoint.client.transport.storage import Storage
from farpoint.client.transport.stream import Waiter
from farpoint.wire import instructions as ins
from farpoint.wire import tensors
from farpoint.wire.layout import Layout
from farpoint.wire.replies import Answer, Failure

T = TypeVar("T")


class SiteFuture(Future[T]):
    """Its work is in a stream already, so it cannot be cancelled."""

    def __init__(self, courier: Courier) -> None:
        super().__init__()
        self.set_running_or_notify_cancel()
        self._courier = courier
        self._failure: Failure | None = None
        self._is_open = threading.Lock()
        """Taken by the first outcome, which alone counts."""

    def settle(self, failure: Failure | None, value: Callable[[], T]) -> None:
        """Called on the loop. The user's callbacks run elsewhere, so they cannot stop renewals."""
        self._courier.loop.notify(functools.partial(self._complete, failure, value))

    def guard(self) -> None:
        """Call once its work is issued, so that it fails if the loop exits without an answer."""
        if failure := self._courier.guard(self):
            self.fail(failure)

    def break_off(self, failure: Failure) -> None:
        self.settle(failure, _no_value)

    def fail(self, failure: Failure) -> None:
        if self._is_open.acquire(blocking=False):
            self._failure = failure
            self.set_exception(failure.error())

    def exception(self, timeout: float | None = None) -> BaseException | None:
        if not self.done():
            self._courier.loop.post(self._courier.flush)
        super().exception(timeout)
        # A new exception each time: a stored one would keep its traceback's pointers alive.
        return self._courier.error(self._failure) if self._failure else None

    def result(self, timeout: float | None = None) -> T:
        if self.exception(timeout) and self._failure:
            raise self._courier.error(self._failure)
        return super().result()

    def add_done_callback(self, fn: Callable[[Future[T]], object]) -> None:
        super().add_done_callback(lambda done: loop.call_back(functools.partial(fn, done)))

    def _complete(self, failure: Failure | None, value: Callable[[], T]) -> None:
        if failure:
            self.fail(failure)
        else:
            self._succeed(value)

    def _succeed(self, value: Callable[[], T]) -> None:
        try:
            result = value()
        except Exception as error:
            message = f"this process could not hold the value ({error!r}): fetch it in slices"
            self.fail(Failure.of(errors.OperationFailed, message))
        else:
            if self._is_open.acquire(blocking=False):
                self.set_result(result)


def wait_for_callbacks(courier: Courier) -> None:
    """Those of the futures that have been answered so far. A callback does not wait for itself."""
    if not loop.is_calling_back():
        waiter = Waiter()
        courier.loop.notify(lambda: loop.call_back(lambda: waiter.finish(Answer(0))))
        # A loop that has ended runs what is left by itself, and `close` waits for that.
        with contextlib.suppress(errors.ObjectLost):
            courier.loop.wait(waiter)


def _no_value() -> NoReturn:
    raise AssertionError("a failed future has no value")


def _request_value(
    storage: Storage, layout: Layout, offset: int, on_answer: Callable[[Answer], None] | None
) -> Waiter:
    return issue.request(
        storage.place,
        lambda number: ins.Fetch(number, storage.id, offset, layout),
        (storage,),
        issue.carrying(tensors.packed(layout)),
        on_answer,
    )


def _value(layout: Layout, answer: Answer) -> torch.Tensor:
    return tensors.from_bytes(tensors.packed(layout), *answer.data)


def value_now(storage: Storage, layout: Layout, offset: int) -> torch.Tensor:
    waiter = _request_value(storage, layout, offset, None)
    return _value(layout, issue.outcome(storage.place, waiter))


def value_later(storage: Storage, layout: Layout, offset: int) -> Future[torch.Tensor]:
    future: SiteFuture[torch.Tensor] = SiteFuture(storage.place.courier)

    def settle(answer: Answer) -> None:
        future.settle(answer.failure, lambda: _value(layout, answer))

    if failure := storage.place.stream.failure:
        future.fail(failure)
    else:
        _request_value(storage, layout, offset, settle)
        future.guard()
    return future
