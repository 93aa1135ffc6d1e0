"""The door's end of its executor processes: it has them forked, and holds a pipe to each."""

import contextlib
import logging
import math
import os
import pickle
import signal
import socket
import subprocess
import threading
from collections import deque
from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor

import psutil

from farpoint.config import SiteConfig
from farpoint.site import children, orders
from farpoint.site.door import envelopes
from farpoint.site.memory import kernel_caches
from farpoint.sockets.endpoint import Buffer, Endpoint
from farpoint.sockets.loop import Loop
from farpoint.wire import frames
from farpoint.wire.limits import BACKLOG_BYTES_MAX, CREDIT_BYTES, MESSAGE_OVERHEAD_BYTES, MIB
from farpoint.wire.network import Connection, Handler
from farpoint.wire.replies import Failure

_PIPE_BUFFER_BYTES = 4 * MIB
_KEEPER_REPLACED_AFTER_S = 5.0
_COMPUTING_PERCENT_MIN = 10
"""Timers alone take far less of a core."""
_FORK_SERVER = "farpoint.site.executor.fork_server"
_QUIET = {"TORCH_CPP_LOG_LEVEL": "ERROR"}
"""Some kernels print a warning at every call, with which any session could fill the site's log."""

_Request = orders.Fork | orders.ForkSum

_log = logging.getLogger(__name__)


def _weight(parts: Sequence[Buffer]) -> int:
    return sum(map(len, parts)) + MESSAGE_OVERHEAD_BYTES


class _TwoLanes(Endpoint):
    """While the socket is full, bulk waits apart, so that what is written next passes it."""

    def __init__(self, loop: Loop, handler: Handler) -> None:
        super().__init__(loop, handler)
        self._bulk: deque[Sequence[Buffer]] = deque()
        self.bulk_bytes = 0

    def write_bulk(self, *parts: Buffer) -> None:
        if self._is_blocked:
            self._bulk.append(parts)
            self.bulk_bytes += _weight(parts)
        else:
            for part in parts:
                self.write(part)

    def _drain(self, sock: socket.socket) -> None:
        super()._drain(sock)
        while self._bulk:
            self._queue.extend(parts := self._bulk.popleft())
            self.bulk_bytes -= _weight(parts)
            super()._drain(sock)

    def _detach(self) -> None:
        self._bulk.clear()
        self.bulk_bytes = 0
        self._is_blocked = False
        super()._detach()


class ExecutorPipe:
    def __init__(
        self, loop: Loop, report: Callable[[orders.Report], None], exited: Callable[[], None]
    ) -> None:
        self.pid: int | None = None
        self.quota_bytes = math.inf
        """Its session's. Parcels that wait for a slow executor may take that and their credit."""
        self._process: psutil.Process | None = None
        self.loop, self.report = loop, report
        self._exited = exited
        self._reader = frames.FrameReader(orders.decode_report, orders.PIPE_FRAME_BYTES_MAX)
        ours, self.far_end = socket.socketpair()
        for end in (ours, self.far_end):
            end.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, _PIPE_BUFFER_BYTES)
        self._endpoint = _TwoLanes(loop, self)
        self._endpoint.attach(ours)

    def started(self, pid: int) -> None:
        self.pid = pid

    def is_computing(self) -> bool:
        with contextlib.suppress(psutil.Error, OSError):
            if self.pid:
                process = self._process = self._process or psutil.Process(self.pid)
                is_busy = process.cpu_percent() >= _COMPUTING_PERCENT_MIN
                return is_busy or process.status() == psutil.STATUS_RUNNING
        return False

    def kill(self) -> None:
        """It needs no descriptor. The id is the executor's own for as long as its pipe is open."""
        with contextlib.suppress(ProcessLookupError):
            if self.pid:
                os.kill(self.pid, signal.SIGKILL)

    def send(self, order: orders.Order) -> None:
        if type(order) is orders.Arrive:
            parcel, order.parcel = order.parcel, frames.NO_BYTES
            excess_bytes = self._endpoint.bulk_bytes - self.quota_bytes - 2 * CREDIT_BYTES
            if excess_bytes > BACKLOG_BYTES_MAX:
                # Not even the refusals fit, and a parcel that vanished would be awaited for ever.
                self.kill()
                return
            if excess_bytes > 0:
                message = "tensors came faster than their session took them, and passed its quota"
                parcel = memoryview(envelopes.refused(frames.decode_parcel(parcel), message))
            self._endpoint.write_bulk(frames.framed_lead(order, len(parcel)), parcel)
        elif type(order) is orders.Deliver:
            self._endpoint.write_bulk(frames.framed(order))
        else:
            self._endpoint.write(frames.framed(order))

    def opened(self, connection: Connection) -> None:
        """A pipe is open from the start."""

    def received(self, connection: Connection, data: bytes) -> None:
        for report in self._reader.feed(data):
            self.report(report)

    def closed(self, connection: Connection, failure: Failure | None) -> None:
        self._exited()


class ForkServer:
    """A process with PyTorch loaded. It is replaced if it dies or stops, and ends with the door."""

    def __init__(self, config: SiteConfig, shared: Sequence[int]) -> None:
        """Every executor gets the `shared` descriptors."""
        self._config, self._shared = config, shared
        self._running: tuple[socket.socket, subprocess.Popen[bytes]] | None = None
        self._thread = ThreadPoolExecutor(1, "spawn")
        self._for_sums, asked = socket.socketpair(type=socket.SOCK_SEQPACKET)
        threading.Thread(target=self._relay, args=[asked], name="sums", daemon=True).start()

    def fork(self, pipe: ExecutorPipe, slot: int, is_first: bool) -> None:
        """A site's first executor waits for the keeper to recover the disks, or has its refusal."""

        def start_executor(refusal: str | None = None) -> None:
            if refusal:
                pipe.report(orders.Ready(refusal))
            else:
                self.start(pipe, orders.Fork(slot))

        if is_first:
            _Keeper(pipe.loop, self, start_executor).start()
        else:
            start_executor()

    def start(self, pipe: ExecutorPipe, request: orders.Fork) -> None:
        """It returns at once. If the fork fails, the pipe closes."""
        self._thread.submit(self._fork, pipe.far_end, request, pipe.started)

    def _relay(self, asked: socket.socket) -> None:
        """An executor asks for a sum's process by sending one end of a pipe."""
        while (request := socket.recv_fds(asked, 1, 1))[0]:
            for pipe in request[1]:
                self._thread.submit(self._fork, socket.socket(fileno=pipe), orders.ForkSum(), int)

    def _fork(
        self, far_end: socket.socket, request: _Request, started: Callable[[int], object]
    ) -> None:
        with far_end:
            # Once more with a new server. A second executor on one pipe would corrupt it, so only
            # if the first server never read the request, which a reset shows.
            for _ in range(2):
                try:
                    started(self._ask(request, far_end))
                    return
                except (OSError, ValueError) as error:
                    _log.exception("an executor could not be started")
                    if not isinstance(error, ConnectionError):
                        return

    def _ask(self, request: _Request, far_end: socket.socket) -> int:
        (requests, server), watchdog = self._server(), children.Watchdog()
        try:
            descriptors = [far_end.fileno(), self._for_sums.fileno()]
            socket.send_fds(requests, [frames.encode(request)], descriptors)
            while True:
                with contextlib.suppress(TimeoutError):
                    return int(requests.recv(orders.FORK_MESSAGE_BYTES_MAX))
                watchdog.look(server.pid)
        except ConnectionError:
            server.kill()
            server.wait()
            raise

    def _server(self) -> "tuple[socket.socket, subprocess.Popen[bytes]]":
        if self._running and self._running[1].poll() is not None:
            self._running[0].close()
            self._running = None
        if self._running is None:
            ours, theirs = socket.socketpair(type=socket.SOCK_SEQPACKET)
            with theirs:
                descriptors = (theirs.fileno(), *self._shared)
                caches = kernel_caches.environment(self._config.session_memory_bytes)
                process = children.start_module(_FORK_SERVER, descriptors, _QUIET | caches)
            self._running = ours, process
            ours.send(pickle.dumps(self._config))
            ours.settimeout(children.LOOK_S)
        return self._running


class _Keeper:
    """The door's end of the process that recovers and scrubs the disks. A dead one is replaced."""

    def __init__(
        self, loop: Loop, fork_server: ForkServer, recovered: Callable[[str | None], None]
    ) -> None:
        """`recovered` is called once, with the reason if the site cannot serve."""
        self._loop, self._fork_server = loop, fork_server
        self._recovered: Callable[[str | None], None] | None = recovered

    def start(self) -> None:
        try:
            pipe = ExecutorPipe(self._loop, self._report, self._exited)
        except OSError:
            _log.exception("the keeper could not be started")
            self._exited()
        else:
            self._fork_server.start(pipe, orders.Fork(None, recovers=self._recovered is not None))

    def _report(self, report: orders.Report) -> None:
        assert isinstance(report, orders.Ready)
        recovered, self._recovered = self._recovered, None
        if recovered:
            recovered(report.refusal)
        elif report.refusal:
            _log.error("%s", report.refusal)

    def _exited(self) -> None:
        self._report(orders.Ready("the process that checks the disks failed: see the log above"))
        self._loop.later(_KEEPER_REPLACED_AFTER_S, self.start)
