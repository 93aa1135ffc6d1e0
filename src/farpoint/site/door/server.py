"""A running site: the door on real sockets, and its executor processes."""

import contextlib
import fcntl
import importlib.metadata
import logging
import os
import resource
import shutil
import signal
import socket
import threading
import time
from collections.abc import Callable

import msgspec

from farpoint import native
from farpoint.config import SiteConfig
from farpoint.errors import SetupError
from farpoint.site import logs, orders, survivors
from farpoint.site.catalogue import Embedded
from farpoint.site.cores import table
from farpoint.site.cores.allowances import Allowances
from farpoint.site.door import admin, blocks, monitoring
from farpoint.site.door.door import Door
from farpoint.site.door.executors import ExecutorPipe, ForkServer
from farpoint.site.door.pool import Worker
from farpoint.site.kernels import trial_launcher
from farpoint.site.memory.allocator import Allocator
from farpoint.site.memory.ledger import Ledger
from farpoint.site.memory.share_folder import ShareFolder
from farpoint.site.policy.grants import Grants
from farpoint.sockets.endpoint import Endpoint
from farpoint.sockets.loop import Loop
from farpoint.sockets.network import Listener, TlsNetwork, bind
from farpoint.sockets.secure import TlsConnection
from farpoint.trust import tls
from farpoint.wire.builds import check_pytorch
from farpoint.wire.limits import TICK_S
from farpoint.wire.network import Connection

_SHUTDOWN_S_MAX = 60.0
_SWEEP_S = 1.0
_EARLY_TICK_S = TICK_S / 5
_BUSY_TRIM_TICKS = 40

_log = logging.getLogger(__name__)


class _Server:
    def __init__(self, config: SiteConfig, on_ready: Callable[[], None]) -> None:
        self._config = config
        self._on_ready = on_ready
        self._loop = Loop()
        self._server_context = tls.server_context(config.credentials)
        self._network = TlsNetwork(self._loop, tls.client_context(config.credentials), config.peers)
        self._ledger = Ledger.open(config.run_dir, config.memory_bytes)
        core_table = table.create()
        self._allowances = Allowances(table.CoreTable.mapped(core_table), config.executors_max)
        self._fork_server = ForkServer(config, (core_table, trial_launcher.start().detach()))
        self._door = Door(config, self._network, _identify, self._spawn, self._ledger)
        self._allocator = Allocator()
        self._shares = ShareFolder(config.run_dir, self._ledger, config.session_memory_bytes)
        self._ports = self._bind()
        self._listeners: list[Listener] = []
        self._has_started = self._is_stopping = False
        self._untrimmed_ticks = 0
        self._tick_due_at = 0.0
        self._failure: Exception | None = None

    def run(self) -> None:
        for number in (signal.SIGTERM, signal.SIGINT):
            signal.signal(number, lambda *_: self._loop.post(self._shut_down))
        self._tick()
        threading.Thread(target=self._sweep_shares, name="shares", daemon=True).start()
        while True:
            try:
                self._loop.run()
                break
            except Exception:
                _log.exception("the door met an internal error")
        self._loop.close()
        if self._failure:
            raise self._failure

    def _bind(self) -> list[socket.socket]:
        config = self._config
        try:
            monitoring.serve_metrics(config)
        except OSError as error:
            address = f"{config.metrics_host}:{config.metrics_port}"
            raise _cannot_listen("metrics_port", address, error) from None
        try:
            return bind(config.listen)
        except OSError as error:
            raise _cannot_listen("listen", config.listen, error) from None

    def _open(self, refusal: str | None) -> None:
        """Called once, with the first executor's word."""
        config, self._has_started = self._config, True
        try:
            if refusal:
                raise SetupError(refusal)
            if self._is_stopping:
                return
            self._follow_blocks()
            try:
                self._listeners = [Listener(self._loop, port, self._answer) for port in self._ports]
            except OSError as error:
                raise _cannot_listen("listen", config.listen, error) from None
            admin_port = socket.socket(socket.AF_UNIX)
            config.admin_socket.unlink(missing_ok=True)
            admin_port.bind(str(config.admin_socket))
            Listener(self._loop, admin_port, self._answer_admin)
            _log.info("site ready", extra={"site": config.name, "listen": config.listen})
            self._on_ready()
        except Exception as error:
            self._failure = error
            self._loop.stop()

    def _follow_blocks(self) -> None:
        def changed(names: list[str]) -> None:
            self._loop.post(lambda: self._door.block(names))

        grants = Grants(Embedded.of(self._config))
        self._door.block(blocked := grants.blocked())
        arguments = (grants, blocked, changed)
        threading.Thread(target=blocks.watch, args=arguments, name="blocks", daemon=True).start()

    def _shut_down(self) -> None:
        if not self._is_stopping:
            self._is_stopping = True
            for listener in self._listeners:
                listener.abort()
            self._door.shut_down()
            self._stop_when_alone(time.monotonic() + _SHUTDOWN_S_MAX)

    def _stop_when_alone(self, deadline: float) -> None:
        if self._door.pool.workers and time.monotonic() < deadline:
            self._loop.later(TICK_S, lambda: self._stop_when_alone(deadline))
        else:
            # Time for the last answers and refusals to leave.
            self._loop.later(TICK_S, self._loop.stop)

    def _spawn(self, worker: Worker) -> ExecutorPipe:
        pipe = ExecutorPipe(self._loop, self._report, lambda: self._exited(worker))
        pipe.quota_bytes = self._config.session_memory_bytes
        self._allowances.open(worker.slot)
        self._fork_server.fork(pipe, worker.slot, not self._has_started)
        return pipe

    def _report(self, report: orders.Report) -> None:
        if not self._has_started and isinstance(report, orders.Ready):
            self._open(report.refusal)
        elif (
            type(report) is orders.Transfer
            and time.monotonic() >= self._tick_due_at - _EARLY_TICK_S
        ):
            # A tick costs least now: the caches are warm, and the parcels have just left.
            self._loop.hurry(self._tick)
        self._door.report(report)

    def _exited(self, worker: Worker) -> None:
        self._ledger.clear(worker.slot)
        self._allowances.close(worker.slot)
        if not self._has_started:
            self._open("the first executor failed: see the log above")
        elif not worker.is_stopping:
            _log.error("executor crashed", extra={"executor": worker.pipe.pid})
        self._door.worker_exited(worker)

    def _tick(self) -> None:
        now = time.monotonic()
        self._tick_due_at = max(self._tick_due_at, now) + TICK_S
        self._loop.later(self._tick_due_at - now, self._tick)
        self._door.tick()
        sessions = self._door.sessions.values()
        self._allowances.pay([(s.identity.name, s.worker.slot) for s in sessions if s.worker], now)
        # What a door gives back while it forwards parcels, it faults in again at once.
        if not self._door.peers.undelivered or self._untrimmed_ticks >= _BUSY_TRIM_TICKS:
            self._untrimmed_ticks = 0
            self._allocator.trim_now_and_then(now)
        self._untrimmed_ticks += 1

    def _sweep_shares(self) -> None:
        """Off the loop, since even a write to the mapped ledger can wait for the disk."""
        while True:
            try:
                self._shares.sweep(time.monotonic())
            except OSError:
                _log.exception("expired shares could not be removed")
            time.sleep(_SWEEP_S)

    def _answer(self, sock: socket.socket) -> None:
        self._network.answer(sock, self._server_context, self._door)

    def _answer_admin(self, sock: socket.socket) -> None:
        report = admin.report(self._config.name, self._door, time.monotonic())
        endpoint = Endpoint(self._loop, None)
        endpoint.attach(sock)
        endpoint.write(msgspec.json.encode(report))
        endpoint.close()


def _identify(connection: Connection) -> tls.Identity:
    assert isinstance(connection, TlsConnection)
    return connection.identity()


def _cannot_listen(setting: str, address: object, error: OSError) -> SetupError:
    reason = os.strerror(error.errno) if error.errno and error.errno > 0 else error.strerror
    return SetupError(
        f"cannot listen on {address} ({reason}): stop what uses the port, or change `{setting}`"
    )


def _claim_state(config: SiteConfig) -> None:
    """Lock the state folder for as long as the process lives, and clear the last run away."""
    # It refuses folders that are missing, or another site's.
    Embedded.of(config)
    try:
        lock = os.open(config.state / "site.lock", os.O_RDWR | os.O_CREAT, 0o600)
        fcntl.flock(lock, fcntl.LOCK_EX | fcntl.LOCK_NB)
        survivors.end_all(config.run_dir)
        shutil.rmtree(config.run_dir, ignore_errors=True)
        config.run_dir.mkdir(mode=0o700, exist_ok=True)
    except BlockingIOError:
        raise SetupError(f"a site is already running from {config.state}: stop it first") from None
    except OSError as error:
        raise SetupError(f"cannot use {config.state} ({error.strerror}): change `state`") from None


def serve(config: SiteConfig, on_ready: Callable[[], None] = lambda: None) -> None:
    """Run a site until SIGTERM or SIGINT."""
    check_pytorch(importlib.metadata.version("torch"))
    native.check_site()
    holder = tls.own_identity(config.credentials)
    if holder != tls.Identity("site", config.name):
        raise SetupError(
            f"the certificate is for the {holder.role} {holder.name}, not for the site "
            f"{config.name}: correct `name`, or the paths under [credentials]"
        )
    _claim_state(config)
    logs.log_as_json()
    with contextlib.suppress(PermissionError):
        os.nice(-orders.DOOR_PRIORITY)
    most_files = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (most_files, most_files))
    with logs.never_blocking():
        _Server(config, on_ready).run()
