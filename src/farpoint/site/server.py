"""A running site: the door on real sockets, and its executor processes."""

import asyncio
import contextlib
import fcntl
import logging
import multiprocessing
import os
import resource
import shutil
import signal
import socket
import time
from collections.abc import Callable, Coroutine
from typing import cast

import msgspec
import uvloop

from farpoint import sockets
from farpoint.config import SiteConfig
from farpoint.errors import SetupError
from farpoint.site import admin, ledger, monitoring, orders
from farpoint.site.allocator import Allocator
from farpoint.site.door import Door
from farpoint.site.pool import Worker
from farpoint.site.share_folder import ShareFolder
from farpoint.trust import tls
from farpoint.wire import frames
from farpoint.wire.limits import MIB, TICK_S
from farpoint.wire.network import Connection

_EXECUTOR_MODULE = "farpoint.site.executor_process"
_LISTEN_BACKLOG = 4096
_SHUTDOWN_S_MAX = 60.0
_SWEEP_S = 1.0
_PARKING_SLOT = -1
"""The door's place in the memory ledger. Executors take theirs from the other end."""
_DOOR_PRIORITY = 10
"""Leases and all traffic pass the one door, so it runs this far ahead of the executors."""
_PIPE_BUFFER_BYTES = 4 * MIB

_log = logging.getLogger(__name__)
_processes = multiprocessing.get_context("forkserver")


def _run_executor(config: SiteConfig, slot: int, pipe: socket.socket, is_first: bool) -> None:
    # Imported here, so that the door never loads PyTorch. The fork server has it loaded.
    from farpoint.site import executor_process

    os.nice(_DOOR_PRIORITY)
    executor_process.main(config, slot, pipe, is_first)


class _ExecutorPipe(asyncio.Protocol):
    def __init__(self, report: Callable[[orders.Report], None], exited: Callable[[], None]) -> None:
        self.pid: int | None = None
        self._report = report
        self._exited = exited
        self._reader = frames.FrameReader(orders.decode_report, orders.PIPE_FRAME_BYTES_MAX)
        self._transport: asyncio.Transport | None = None
        self._early: list[bytearray] = []

    async def start(self, config: SiteConfig, slot: int, is_first: bool) -> None:
        ours, theirs = socket.socketpair()
        for end in (ours, theirs):
            end.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, _PIPE_BUFFER_BYTES)
        process = _processes.Process(target=_run_executor, args=(config, slot, theirs, is_first))
        try:
            await asyncio.to_thread(process.start)
        except (OSError, EOFError):
            _log.exception("an executor could not be started")
        theirs.close()
        self.pid = process.pid
        await asyncio.get_running_loop().create_unix_connection(lambda: self, sock=ours)

    def send(self, order: orders.Order) -> None:
        if self._transport is None:
            self._early.append(frames.framed(order))
        elif not self._transport.is_closing():
            self._transport.write(frames.framed(order))

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._transport = cast(asyncio.Transport, transport)
        self._transport.write(b"".join(self._early))
        self._early.clear()

    def data_received(self, data: bytes) -> None:
        for report in self._reader.feed(data):
            self._report(report)

    def connection_lost(self, exc: Exception | None) -> None:
        self._exited()


class _Server:
    def __init__(self, config: SiteConfig) -> None:
        self._config = config
        self._loop = asyncio.get_running_loop()
        self._server_context = tls.server_context(config.credentials)
        network = sockets.TlsNetwork(tls.client_context(config.credentials), config.peers)
        self._door = Door(config, network, _identify, self._spawn)
        self._ledger = ledger.open_entries(config.run_dir)
        self._allocator = Allocator()
        self._shares = ShareFolder(config.run_dir, self._ledger)
        self._started: asyncio.Future[str | None] = self._loop.create_future()
        self._tasks: set[asyncio.Task[None]] = set()

    async def run(self, on_ready: Callable[[], None]) -> None:
        stop = asyncio.Event()
        for number in (signal.SIGTERM, signal.SIGINT):
            self._loop.add_signal_handler(number, stop.set)
        listener = await self._bind()
        self._tick()
        self._run_in_background(self._sweep())
        if refusal := await self._started:
            raise SetupError(refusal)
        await listener.start_serving()
        admin_listener = await asyncio.start_unix_server(
            self._answer_admin, self._config.admin_socket
        )
        _log.info("site ready", extra={"site": self._config.name, "listen": self._config.listen})
        on_ready()
        await stop.wait()
        listener.close()
        self._door.shut_down()
        deadline = time.monotonic() + _SHUTDOWN_S_MAX
        while self._door.pool.workers and time.monotonic() < deadline:
            await asyncio.sleep(TICK_S)
        # Time for the last answers and refusals to leave.
        await asyncio.sleep(TICK_S)
        admin_listener.close()

    async def _bind(self) -> asyncio.Server:
        config = self._config
        try:
            monitoring.serve_metrics(config)
        except OSError as error:
            address = f"{config.metrics_host}:{config.metrics_port}"
            raise _cannot_listen("metrics_port", address, error) from None
        try:
            return await self._loop.create_server(
                lambda: sockets.TlsConnection(self._door),
                config.listen.host,
                config.listen.port,
                ssl=self._server_context,
                ssl_handshake_timeout=sockets.HANDSHAKE_TIMEOUT_S,
                ssl_shutdown_timeout=sockets.SHUTDOWN_TIMEOUT_S,
                backlog=_LISTEN_BACKLOG,
                start_serving=False,
            )
        except OSError as error:
            raise _cannot_listen("listen", config.listen, error) from None

    def _spawn(self, worker: Worker) -> _ExecutorPipe:
        pipe = _ExecutorPipe(self._report, lambda: self._exited(worker))
        start = pipe.start(self._config, worker.slot, is_first=not self._started.done())
        self._run_in_background(start)
        return pipe

    def _run_in_background(self, work: Coroutine[None, None, None]) -> None:
        task = self._loop.create_task(work)
        self._tasks.add(task)
        task.add_done_callback(self._tasks.discard)

    def _report(self, report: orders.Report) -> None:
        if isinstance(report, orders.Ready) and not self._started.done():
            self._started.set_result(report.refusal)
        self._door.report(report)

    def _exited(self, worker: Worker) -> None:
        self._ledger[worker.slot] = 0
        if not self._started.done():
            self._started.set_exception(SetupError("the first executor failed: see the log above"))
        elif not worker.is_stopping:
            _log.error("executor crashed", extra={"executor": worker.pipe.pid})
        self._door.worker_exited(worker)

    def _tick(self) -> None:
        self._loop.call_later(TICK_S, self._tick)
        self._door.tick()
        self._allocator.trim_now_and_then(time.monotonic())

    async def _sweep(self) -> None:
        """A task and not a timer, so that it is cancelled before the loop's threads are."""
        while True:
            try:
                await asyncio.to_thread(self._keep_books)
            except OSError:
                _log.exception("expired shares could not be removed")
            await asyncio.sleep(_SWEEP_S)

    def _keep_books(self) -> None:
        """Off the loop, since even a write to the mapped ledger can wait for the disk."""
        if self._ledger[_PARKING_SLOT] != (parked_bytes := self._door.parking.size_bytes):
            self._ledger[_PARKING_SLOT] = parked_bytes
        self._shares.sweep(time.monotonic())

    def _answer_admin(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        report = admin.report(self._config.name, self._door, time.monotonic())
        writer.write(msgspec.json.encode(report))
        writer.close()


def _identify(connection: Connection) -> tls.Identity:
    assert isinstance(connection, sockets.TlsConnection)
    return connection.identity()


def _cannot_listen(setting: str, address: object, error: OSError) -> SetupError:
    reason = os.strerror(error.errno) if error.errno and error.errno > 0 else error.strerror
    return SetupError(
        f"cannot listen on {address} ({reason}): stop what uses the port, or change `{setting}`"
    )


def _claim_state(config: SiteConfig) -> None:
    """Lock the state folder for as long as the process lives, and empty the last run's files."""
    try:
        config.state.mkdir(mode=0o700, parents=True, exist_ok=True)
        lock = os.open(config.state / "site.lock", os.O_RDWR | os.O_CREAT, 0o600)
        fcntl.flock(lock, fcntl.LOCK_EX | fcntl.LOCK_NB)
        shutil.rmtree(config.run_dir, ignore_errors=True)
        config.run_dir.mkdir(mode=0o700, exist_ok=True)
    except BlockingIOError:
        raise SetupError(f"a site is already running from {config.state}: stop it first") from None
    except OSError as error:
        raise SetupError(f"cannot use {config.state} ({error.strerror}): change `state`") from None


def serve(config: SiteConfig, on_ready: Callable[[], None] = lambda: None) -> None:
    """Run a site until SIGTERM or SIGINT."""
    holder = tls.own_identity(config.credentials)
    if holder != tls.Identity("site", config.name):
        raise SetupError(
            f"the certificate is for the {holder.role} {holder.name}, not for the site "
            f"{config.name}: correct `name`, or the paths under [credentials]"
        )
    _claim_state(config)
    monitoring.log_as_json()
    with contextlib.suppress(PermissionError):
        os.nice(-_DOOR_PRIORITY)
    most_files = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (most_files, most_files))
    # NumPy would start a thread for each core in the fork server, and nothing here uses them.
    os.environ["OPENBLAS_NUM_THREADS"] = "1"
    _processes.set_forkserver_preload([_EXECUTOR_MODULE])

    async def run() -> None:
        await _Server(config).run(on_ready)

    uvloop.run(run())
