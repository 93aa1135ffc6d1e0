"""A site in the simulation: the production door and executors, with no process and no socket."""

import functools
import shutil
import types
from concurrent.futures import Future
from pathlib import Path

import msgspec
import torch

from farpoint.config import Address, Credentials, SiteConfig
from farpoint.site import orders
from farpoint.site.catalogue import Embedded
from farpoint.site.cores.allowances import Allowances
from farpoint.site.cores.queue import CoreQueue
from farpoint.site.cores.table import CoreTable
from farpoint.site.door.door import Door
from farpoint.site.executor.executor import Executor
from farpoint.site.executor.host import Host
from farpoint.site.memory.ledger import Ledger
from farpoint.site.memory.reservations import RoomQueue
from farpoint.site.memory.share_folder import ShareFolder
from farpoint.site.memory.shares import Shares
from farpoint.site.policy.audit import Audit
from farpoint.site.policy.budgets import Budgets
from farpoint.site.policy.grants import Grants
from farpoint.site.policy.recovery import recover_policy
from farpoint.site.store import Store
from farpoint.trust.tls import Identity
from farpoint.wire import frames
from farpoint.wire.limits import GIB, TICK_S
from tests.simulation.clock import Process
from tests.simulation.disk import Disk

_UNUSED = Path("unused")
_PIPE_S = 0.0005
_POLL_S = 0.02


class _Killed(BaseException):
    """The executor died in a kernel."""


class _Lazy:
    """Most runs touch no file, and making the folders would be a large part of their cost."""

    def __init__(self, make):
        self._make = make

    def __getattr__(self, name):
        return getattr(self._make(), name)


class _NoSteward:
    """Grants and audit log of a site with no protected data."""

    def find(self, *_, **__):
        return None

    def datasets(self, researcher):
        return []

    def record(self, *_, **__):
        pass

    tally = record_done = record


class ExecutorProcess(Process):
    """It is the door's pipe and the host's lock too."""

    pid = 0

    def __init__(self, site, worker):
        super().__init__(site.world.clock, site.name)
        self.worker, self._site, self._door = worker, site, site.process
        self._is_in_turn = self._is_turn_due = False
        self._is_poll_due = False
        self._computed_s = 0.0
        self.executor = Executor(
            Host(
                config=site.config,
                now=self.clock.now,
                report=self._report,
                offload=self._offload,
                lock=self,
                room=RoomQueue(site.ledger, worker.slot, self.clock.now),
                catalogue=_Lazy(lambda: site.catalogue),
                grants=site.policy.grants,
                budgets=site.policy.budgets,
                audit=site.policy.audit,
                store=_Lazy(lambda: site.store),
                shares=_Lazy(lambda: Shares(site.share_folder)),
            ),
            types.SimpleNamespace(used_s=lambda: self._computed_s, preempted_s=lambda: 0.0),
            CoreQueue(
                site.cores, worker.slot, site.config.executors_max, self.clock.now, site.ring
            ),
        )
        self.every(TICK_S, self._tick)

    def send(self, order):
        encoded = frames.encode(order)
        self.after(_PIPE_S, lambda: self._handle(orders.decode_order(encoded)), True)

    def is_computing(self):
        return False

    def kill(self):
        """As the door's pipe."""
        if not self.is_dead:
            self.exit()

    def release(self):
        pass

    def acquire(self):
        """A kernel's time passes here, after its work, since all share one default generator."""
        if duration_s := self._site.kernel_s():
            self._site.world.expect_delay(duration_s)
            self.clock.run(duration_s, lambda: self.is_dead)
            self._computed_s += duration_s
        if self.is_dead:
            raise _Killed
        return True

    def exit(self):
        site, door = self._site, self._site.door

        def notice():
            site.ledger.clear(self.worker.slot)
            site.allowances.close(self.worker.slot)
            site.world.excuses.lose(self.worker.streams, self.clock.time)
            door.worker_exited(self.worker)

        if not self.executor.sessions:
            site.orphaned_bytes += site.ledger.reserved[self.worker.slot]
        super().kill()
        site.executors.remove(self)
        self._door.after(_PIPE_S, notice, True)

    def _report(self, report, *tail):
        data, door = b"".join(tail), self._site.door
        encoded = frames.lead(report, len(data)) + data if tail else frames.encode(report)
        self._door.after(_PIPE_S, lambda: door.report(orders.decode_report(encoded)), True)

    def _offload(self, work):
        site, future = self._site, Future()

        def finish(future):
            try:
                future.set_result(work())
            except Exception as error:
                future.set_exception(error)
            del future  # As a thread pool does, so that an error is in no cycle.
            site.finish_disk_work()
            self._wake()

        duration_s = site.disk_s()
        site.world.expect_delay(duration_s)
        waiting = [future]
        self.after(duration_s, lambda: finish(waiting.pop()))
        return future

    def _handle(self, order):
        self.executor.handle(order)
        self._wake()

    def _tick(self):
        self.executor.tick()
        if self.executor.sessions:
            self._site.world.observe(self.executor)
            self._turn()

    def _wake(self):
        self._site.world.observe(self.executor)
        if not self._is_turn_due:
            self._is_turn_due = True
            self.after(0, self._turn)

    def _turn(self):
        self._is_turn_due = False
        if self._is_in_turn:
            if self.executor.is_finished:
                self.exit()
            return
        self._is_in_turn = True
        try:
            with torch.inference_mode():
                has_run = self.executor.run_turn()
        except _Killed:
            return
        finally:
            self._site.world.generator.install()
        self._is_in_turn = False
        if self.executor.is_finished:
            self.exit()
        elif has_run:
            self._wake()
        elif not self._is_poll_due and (
            self.executor.is_waiting_for_room or self.executor.rest_s() < TICK_S
        ):
            self._is_poll_due = True
            self.after(_POLL_S, self._poll)

    def _poll(self):
        self._is_poll_due = False
        self._wake()


class Site:
    def __init__(self, world, name, peers, settings):
        self.world, self.name = world, name
        self.config = SiteConfig(
            name=name,
            listen=Address(name, 1),
            credentials=Credentials(_UNUSED, _UNUSED, _UNUSED),
            stores=[_UNUSED],
            state=_UNUSED,
            peers={peer: Address(peer, 1) for peer in peers},
            **{"memory_bytes": GIB, "executors_max": 2, "threads_max": 1, **settings},
        )
        self.kernel_s = lambda: 0.0
        """How long the next kernel takes."""
        self.disk_s = lambda: 0.002
        self.on_power_loss = self.lose_power
        """Called when the disk's `syncs_left` runs out."""
        self.on_disk_work = lambda: None
        """Called after disk work during which the power stayed on."""
        self.orphaned_bytes = 0
        """What executors with no session had in the ledger when they exited."""
        self.disk = self._share_folder = None
        self.start()

    @property
    def is_up(self):
        return not self.process.is_dead

    @property
    def sessions(self):
        """The executors' sessions, by stream."""
        return {key: each for ex in self.executors for key, each in ex.executor.sessions.items()}

    @property
    def objects(self):
        return sum(session.objects for session in self.sessions.values())

    @property
    def reserved_bytes(self):
        return sum(self.ledger.reserved)

    @functools.cached_property
    def catalogue(self):
        self.disk = self.disk or Disk(self.world.folder / self.name / "disk")
        return Embedded(self.disk.folders)

    @functools.cached_property
    def store(self):
        root = self.world.folder / self.name
        self.disk = self.disk or Disk(root / "disk")
        store = Store(
            [self.disk.root / "a", self.disk.root / "b"],
            root / "run",
            self.catalogue,
            None,
            self.config.cache_bytes,
        )
        if any(self.disk.root.iterdir()):
            store.recover()
        return store

    @property
    def share_folder(self):
        if self._share_folder is None:
            run_dir = self.world.folder / self.name / "run"
            run_dir.mkdir(parents=True, exist_ok=True)
            folder = self._share_folder = ShareFolder(
                run_dir, self.ledger, self.config.session_memory_bytes
            )
            self.process.every(1.0, lambda: folder.sweep(self.now()))
        return self._share_folder

    @property
    def share_files(self):
        return (
            list(self.world.folder.glob(f"{self.name}/run/shares/*")) if self._share_folder else []
        )

    def appoint_steward(self):
        """Keep real grants and an audit log from the next start on. It gives the settings.

        The simulated disk does not see the log's syncs, so such a site must not lose power.
        """
        self.disk = self.disk or Disk(self.world.folder / self.name / "disk")
        state, *stores = self.disk.folders
        self.config = msgspec.structs.replace(self.config, state=state, stores=stores)
        return self.config

    def now(self):
        return self.world.clock.time

    def later(self, delay_s, action):
        self.process.after(delay_s, action)

    def dial(self, site, handler):
        return self.world.network.dial(self.process, site, handler)

    def start(self):
        if self._share_folder or self.disk:
            shutil.rmtree(self.world.folder / self.name / "run", ignore_errors=True)
        self._share_folder = None
        vars(self).pop("store", None)
        vars(self).pop("catalogue", None)
        self.policy = self._open_policy()
        self.process = Process(self.world.clock, self.name)
        self.executors = []
        self.ledger = Ledger(self.config.memory_bytes)
        self.cores = CoreTable.private(len(self.ledger.reserved))
        self.allowances = Allowances(self.cores, self.config.executors_max)
        self.door = Door(self.config, self, self._identify, self._spawn, self.ledger)
        self.world.network.listeners[self.name] = (self.process, self.door)
        self.process.every(TICK_S, self._tick)

    def ring(self, slot):
        for executor in self.executors:
            if executor.worker.slot == slot:
                executor.after(0, executor._wake)

    def crash(self):
        self._stop(silently=False)

    def lose_power(self):
        self._stop(silently=True)
        self.world.network.listeners.pop(self.name, None)
        if self.disk:
            self.disk.lose_power()
            vars(self).pop("store", None)
        vars(self).pop("catalogue", None)

    def finish_disk_work(self):
        if self.disk and self.disk.syncs_left < 0:
            self.on_power_loss()
        elif self.disk:
            self.on_disk_work()

    def pause(self):
        for process in (self.process, *self.executors):
            process.pause()

    def resume(self, input_first=False):
        for process in (self.process, *self.executors):
            process.resume(input_first)

    def _open_policy(self):
        if self.config.state == _UNUSED:
            nobody = _NoSteward()
            return types.SimpleNamespace(grants=nobody, budgets=nobody, audit=nobody)
        catalogue, state = self.catalogue, self.config.state
        recover_policy(state, catalogue, audit := Audit(state, catalogue))
        return types.SimpleNamespace(
            grants=Grants(catalogue), budgets=Budgets(catalogue), audit=audit
        )

    def _stop(self, *, silently):
        for process in (self.process, *self.executors):
            Process.kill(process)
        self.executors = []
        self.world.network.drop(self.process, silently=silently)

    def _tick(self):
        self.door.tick()
        sessions = self.door.sessions.values()
        self.allowances.pay([(s.identity.name, s.worker.slot) for s in sessions], self.now())

    def _spawn(self, worker):
        self.allowances.open(worker.slot)
        self.executors.append(ExecutorProcess(self, worker))
        return self.executors[-1]

    def _identify(self, connection):
        if connection.remote in self.world.sites:
            return Identity("site", connection.remote)
        return Identity("researcher", connection.remote.partition("#")[0])
