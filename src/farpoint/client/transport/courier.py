"""The hand-over from a session's threads to its loop.

A thread commits work with one `append` or `extend` on a deque. That is atomic against other
threads, Ctrl-C and finalizers, takes no lock, and fixes the order: a free is queued only after
every use, since the thread that queues a use still holds the pointer.
"""

import itertools
import threading
import weakref
from collections import deque
from collections.abc import Callable, Iterable
from typing import Protocol

from farpoint import errors
from farpoint.client.transport.holding import Held, Hold, Holds
from farpoint.client.transport.stream import Note, Run, Stream, Waiter
from farpoint.wire import instructions as ins
from farpoint.wire.builds import Build
from farpoint.wire.caller import Caller
from farpoint.wire.limits import TICK_S
from farpoint.wire.network import Network
from farpoint.wire.replies import Answer, Failure, Reached, Undelivered

_FLUSH_DELAY_S = 0.004
_BUSY_FLUSH_DELAY_S = 0.016
"""Each flush takes the interpreter from the issuing thread several times, so a busy one waits."""
_BUSY_INSTRUCTIONS = 128
_UNSEEN_MAX = 10_000
_LOSSES_REMEMBERED = 256
_CLOSE_WAITS_MAX = 5
_CLOSE_PASSES_AFTER_S = 1.0
_CLOSED = Failure.of(errors.ObjectLost, "the session is closed")

dry_threads: set[int] = set()
"""Those whose instructions are not sent. They need no credit, and no living site."""


def is_dry() -> bool:
    return bool(dry_threads) and threading.get_ident() in dry_threads


class Loop(Network, Protocol):
    """The thread that does a session's I/O, or a simulation of it."""

    def post(self, action: Callable[[], None]) -> None:
        """Run `action` on the loop. Any thread may call this."""

    def wait(self, waiter: Waiter, timeout_s: float = -1) -> None: ...

    def give_way(self) -> None:
        """Let the loop and the futures' callbacks catch up, if this thread is holding them up."""

    def notify(self, action: Callable[[], None]) -> None:
        """Run `action`, which may call the user's code, in order and off the loop."""

    def on_exit(self, action: Callable[[Failure], None]) -> None:
        """Run `action` as the loop's last, whatever stops it."""

    def stop(self) -> None: ...


class Promise(Protocol):
    def break_off(self, failure: Failure) -> None:
        """Fail, unless an outcome is on its way."""


class Release(weakref.ref[object]):
    """Queues itself when its object dies. No Python code runs then, so nothing can interrupt it."""

    __slots__ = ("id", "stream")
    id: int
    stream: Stream


Entry = tuple[Stream, ins.Instruction, Note]


class Courier:
    def __init__(self, loop: Loop, threads: int) -> None:
        self.loop = loop
        self.queue: deque[Entry | Release | Run | Held | Hold] = deque()
        self._holds = Holds(loop.now)
        self.streams: dict[str, Stream] = {}
        """The open ones, by id."""
        self.ticket_order = threading.RLock()
        """Held from taking a transfer's ticket to queueing it, so that tickets rise."""
        self.builds: dict[str, Build] = {}
        """By site. The loop replaces it, and never changes it."""
        self.on_builds: Callable[[dict[str, Build]], None] = lambda _: None
        """Called when there are new ones, on the next thread that has waited for an answer."""
        self._told_builds = self.builds
        self.is_flush_due = False
        self._end: Failure | None = None
        self._flush_delay_s = _FLUSH_DELAY_S
        self._last_flush_count = 0
        self.threads = threads
        self._ids = itertools.count(1)
        self.new_id = self._ids.__next__
        self.enqueue = self.queue.append
        self._unseen: dict[str, tuple[str, Failure]] = {}
        """By origin, each with the site that it came from."""
        self._losses: deque[tuple[str, Failure]] = deque(maxlen=_LOSSES_REMEMBERED)
        self._idle_losses: set[str] = set()
        self._cancelling_losses: set[str] = set()
        self._last_callers: dict[str, Caller] = {}
        self._abandoned: list[Caller] = []
        """Those whose sites may not know yet, and would hold their objects for a whole lease."""
        self._on_all_ended: Waiter | None = None
        self._promises: set[weakref.ref[Promise]] = set()
        self._exit: Failure | None = None
        loop.on_exit(self._exited)
        loop.post(self._tick)

    @property
    def is_stopped(self) -> bool:
        return self._end is not None

    def new_ids(self, count: int) -> int:
        """The first of `count` consecutive ids. No other thread can run inside the C loop."""
        return deque(itertools.islice(self._ids, count), maxlen=1)[0] - count + 1

    def check_open(self) -> None:
        if self._end:
            raise self._end.error()

    def open(self, site: str) -> Stream:
        self.check_open()
        stream = Stream(self.loop, site, self.threads, self)

        def start() -> None:
            if last := self._last_callers.get(site):
                stream.caller.predecessor = last.id if last.incarnation else last.predecessor
            self._last_callers[site] = stream.caller
            self.streams[stream.id] = stream
            stream.caller.tick()
            # A transfer may have been queued for this stream before its source was lost.
            for source, failure in self._losses:
                stream.cancel(source, None, failure)

        self.loop.post(start)
        return stream

    def abandon(self, stream: Stream, failure: Failure) -> None:
        """End a stream, and count its loss as seen."""
        ended = Waiter()

        def end() -> None:
            stream.caller.abandon(failure)
            self._hurry_close(stream.caller)
            self._abandoned.append(stream.caller)
            self._unseen.pop(stream.id, None)
            self._idle_losses.discard(stream.id)
            ended.finish(Answer(0))

        self.loop.post(end)
        self.loop.wait(ended)

    def disown(self, failure: Failure) -> None:
        """In a forked child: refuse all use, and touch no connection."""
        self._end = failure
        for stream in self.streams.values():
            stream.failure = failure

    def own(self, holder: object, stream: Stream, object_id: int) -> None:
        """Free the site's object when `holder` dies."""
        release = Release(holder, self.enqueue)
        release.stream, release.id = stream, object_id
        stream.live[object_id] = release

    def reserve(self, stream: Stream, note: Note) -> None:
        """Wait for credit and take it. Raises if the stream is lost."""
        if dry_threads and is_dry():
            return
        while stream.room <= 0 or stream.room_bytes <= 0 or stream.failure:
            if stream.failure:
                raise self.error(stream.failure)
            self._wait_for_credit(stream)
        stream.room -= note.work
        stream.room_bytes -= note.size_bytes

    def submit(self, entries: Iterable[Entry | Held | Hold]) -> None:
        """Queue reserved entries, all or none. Iterating over them must run no Python code."""
        self.queue.extend(entries)
        if not self.is_flush_due:
            self.is_flush_due = True
            self.loop.post(lambda: self.loop.later(self._flush_delay_s, self._timed_flush))

    def wait(self, waiter: Waiter) -> Answer:
        """Flush every stream, since what is awaited may hang on another, and wait."""
        self.loop.post(self.flush)
        self.loop.wait(waiter)
        if self.builds is not self._told_builds:
            self._told_builds = self.builds
            self.on_builds(self._told_builds)
        return waiter.answer

    def run(self, action: Callable[[], None]) -> None:
        """Run `action` on the loop, after all that is queued, and wait for it."""
        done = Waiter()

        def flush_and_run() -> None:
            self.flush()
            action()
            done.finish(Answer(0))

        self.loop.post(flush_and_run)
        self.loop.wait(done)

    def guard(self, promise: Promise) -> Failure | None:
        """Break it off when the loop exits. If the loop has exited, this gives the cause."""
        self._promises.add(weakref.ref(promise, self._promises.discard))
        return self._exit

    def error(self, failure: Failure) -> errors.FarpointError:
        """The exception for a failure, which from now on counts as seen."""
        self._unseen.pop(failure.origin, None)
        for stream in list(self.streams.values()):
            if failure.definition and (definition := stream.defined.get(failure.definition)):
                return failure.error(f" (first issued at {definition.line})")
        return failure.error()

    def unseen_origins(self) -> frozenset[str]:
        return frozenset(list(self._unseen))

    def raise_unseen(
        self,
        *,
        idle_losses: bool = True,
        sites: set[str] | None = None,
        besides: frozenset[str] = frozenset(),
    ) -> None:
        """`idle_losses` includes the loss of a stream that had no work outstanding."""
        for site, failure in list(self._unseen.values()):
            is_asked = (sites is None or site in sites) and failure.origin not in besides
            if is_asked and (idle_losses or failure.origin not in self._idle_losses):
                raise self.error(failure)

    def unseen_loss(self) -> Failure | None:
        """The loss of a stream with work outstanding, if nobody has seen it."""
        for origin, failure in list(self._losses):
            if origin in self._unseen and origin not in self._idle_losses:
                return failure
        return None

    def lost_transfer(self, sources: Iterable[Stream]) -> Failure | None:
        """The loss of one of them with a tensor on its way, whether or not it has been seen."""
        return next((it.failure for it in sources if it.id in self._cancelling_losses), None)

    def close(self, timeout_s: float, cause: Failure | None = None) -> None:
        """End every stream. A site that does not answer in time reclaims at the lease's end.

        One that is still heard gets longer, since hanging up would lose a `Close` on its way.
        """
        self._end = cause or _CLOSED
        all_ended, stopped = Waiter(), Waiter()

        def ask() -> None:
            self._on_all_ended = all_ended
            for stream in list(self.streams.values()):
                stream.caller.close()
                self._hurry_close(stream.caller)
            self._check_all_ended()

        def stop() -> None:
            self.flush()
            for stream in list(self.streams.values()):
                stream.caller.end(_CLOSED)
            for caller in self._abandoned:
                caller.end(_CLOSED)
            stopped.finish(Answer(0))

        try:
            self.loop.post(ask)
            for _ in range(_CLOSE_WAITS_MAX):
                stamps = {caller: caller.stamp for caller in self._unclosed()}
                self.loop.wait(all_ended, timeout_s)
                if all(stamps.get(caller) == caller.stamp for caller in self._unclosed()):
                    break
        finally:
            self.loop.post(stop)
            self.loop.wait(stopped, timeout_s)
            self.loop.stop()

    def flush(self) -> None:
        queue, holds = self.queue, self._holds
        count = len(queue)
        for _ in range(count):
            entry = queue.popleft()
            if isinstance(entry, tuple):
                if holds:
                    holds.clear_way(entry[0])
                entry[0].add(entry[1], entry[2])
            elif isinstance(entry, Release):
                holds.free(entry.stream, entry.id)
            elif isinstance(entry, Held):
                holds.add(entry)
            elif isinstance(entry, Hold):
                holds.begin_or_end(entry)
            else:
                holds.add_run(entry)
                count += entry.count - 1
        self._last_flush_count = count
        for stream in self.streams.values():
            stream.flush()

    def failed(self, site: str, failure: Failure) -> None:
        if any(failure.origin == loss.origin for _, loss in self._losses):
            # It has cancelled a receive there. It is on record already, unless it has been seen.
            self._idle_losses.discard(failure.origin)
            self._cancelling_losses.add(failure.origin)
        elif len(self._unseen) < _UNSEEN_MAX:
            self._unseen.setdefault(failure.origin, (site, failure))

    def undelivered(self, source: Stream, report: Undelivered) -> None:
        if target := self.streams.get(report.stream):
            self.failed(source.site, report.failure)
            target.cancel(source.id, report.ticket, report.failure)

    def reached(self, report: Reached) -> None:
        if target := self.streams.get(report.stream):
            target.caller.require_incarnation(report.incarnation)

    def welcomed(self, site: str, build: Build) -> None:
        self.builds = {**self.builds, site: build}

    def lost(self, stream: Stream, failure: Failure, had_work: bool) -> None:
        self.streams = {key: other for key, other in self.streams.items() if other is not stream}
        # First, or another thread could take an idle loss for one with work outstanding.
        if not (had_work or self._holds.has_work_for(stream)):
            self._idle_losses.add(failure.origin)
        self._unseen[failure.origin] = stream.site, failure
        self._losses.append((stream.id, failure))
        for other in self.streams.values():
            other.cancel(stream.id, None, failure)
        self._check_all_ended()

    def _exited(self, failure: Failure) -> None:
        """A bug may have stopped the loop anywhere, so this relies on no stream's books."""
        self._exit, self._end = failure, self._end or failure
        for stream in self.streams.values():
            stream.failure = stream.failure or failure
        for reference in self._promises.copy():
            if promise := reference():
                promise.break_off(failure)

    def _hurry_close(self, caller: Caller) -> None:
        """A `Close` that is behind chunks in the connection's buffers takes a fresh connection."""

        def pass_the_queue() -> None:
            if not caller.flows.channel.is_all_acknowledged:
                caller.reconnect()

        self.loop.later(_CLOSE_PASSES_AFTER_S, pass_the_queue)

    def _unclosed(self) -> list[Caller]:
        callers = [*[stream.caller for stream in list(self.streams.values())], *self._abandoned]
        return [caller for caller in callers if not caller.is_ended]

    def _check_all_ended(self) -> None:
        if self._on_all_ended and not self._unclosed():
            waiter, self._on_all_ended = self._on_all_ended, None
            waiter.finish(Answer(0))

    def _wait_for_credit(self, stream: Stream) -> None:
        waiter = Waiter()

        def enlist() -> None:
            self.flush()
            stream.await_credit(waiter)

        self.loop.post(enlist)
        self.loop.wait(waiter)

    def _timed_flush(self) -> None:
        self.is_flush_due = False
        self.flush()
        is_busy = self._last_flush_count >= _BUSY_INSTRUCTIONS
        self._flush_delay_s = _BUSY_FLUSH_DELAY_S if is_busy else _FLUSH_DELAY_S

    def _tick(self) -> None:
        self._check_all_ended()
        if self.is_stopped and not self._unclosed():
            return
        self.loop.later(TICK_S, self._tick)
        self.flush()
        self._holds.send_overdue()
        self._timed_flush()
        for stream in list(self.streams.values()):
            stream.tick()
        self._abandoned = [caller for caller in self._abandoned if not caller.is_ended]
        for caller in self._abandoned:
            caller.tick()
