"""A sum runs in processes of its own, which alone hold records, and which end with its session."""

import contextlib
import os
import re
import signal
import socket
import time
from pathlib import Path
from types import SimpleNamespace

import psutil
import pytest
import torch

import farpoint as fp
from farpoint.site.cores.table import RUNNING, CoreTable
from farpoint.site.door import admin
from farpoint.site.executor import sum_overseer
from farpoint.site.executor.sum_messages import Done, Link, Ready
from farpoint.site.policy.privacy import overruns
from tests.private.conftest import SITE

ROWS = 200_000


def soon(find, patience_s=30):
    deadline = time.monotonic() + patience_s
    while not (found := find()):
        assert time.monotonic() < deadline
        time.sleep(0.01)
    return found


def is_gone(process):
    try:
        return process.status() == psutil.STATUS_ZOMBIE
    except psutil.NoSuchProcess:
        return True


def holds(pid, secret):
    """Whether any memory that the process can read, other than its code, has these bytes."""
    with open(f"/proc/{pid}/mem", "rb", buffering=0) as memory:
        for line in Path(f"/proc/{pid}/maps").read_text().splitlines():
            start, end, modes = re.match(r"(\w+)-(\w+) (\S+)", line).groups()
            if modes.startswith("rw") or "memfd:" in line:
                with contextlib.suppress(OSError):
                    memory.seek(int(start, 16))
                    if secret in memory.read(int(end, 16) - int(start, 16)):
                        return True
    return False


@pytest.fixture
def running(clinic):
    """A sum of many minutes that has begun on its records, in a session of its own."""
    fields = {"x": torch.rand(ROWS, 8) + 1}
    name, cluster = clinic.add(fields), clinic.cluster
    with contextlib.closing(cluster.connect()) as session:
        data = session.sites[SITE].private(name)
        total = data.sum(lambda r: r["x"].repeat(1 << 18).sum(), range(ROWS), clip=1, noise=1)
        pending, secret = fp.fetch(total), fields["x"][0].numpy().tobytes()
        soon(lambda: clinic.steward.budgets.balance(name, "researcher").spent)
        executors = cluster.executor_pids(SITE)
        forked = psutil.Process(executors[0]).parent().children()
        (overseer,) = [each for each in forked if not is_gone(each) and each.children()]
        (worker,) = overseer.children()
        soon(lambda: holds(overseer.pid, secret))
        yield SimpleNamespace(**locals())
    soon(lambda: is_gone(overseer) and is_gone(worker))


def test_neither_an_executor_nor_the_fork_server_holds_a_record(clinic, running):
    secret = running.fields["x"][1].numpy().tobytes()
    other = clinic.open({"x": running.fields["x"][:8]})
    other.sum(lambda record: record["x"] * 1, range(8), clip=1, noise=1).cpu()
    assert holds(running.worker.pid, secret)
    for pid in (*clinic.cluster.executor_pids(SITE), running.overseer.ppid()):
        assert not holds(pid, secret)


@pytest.mark.filterwarnings("ignore:var")
def test_what_a_kernel_prints_on_a_record_does_not_reach_the_door(clinic):
    """The variance of one number warns, and only a real record gets as far as that."""
    data, table = clinic.open({"x": torch.full((50, 1), 7)}), torch.ones(2, device=clinic.device)
    log = clinic.cluster.log_path(SITE)
    data.sum(lambda r: table[r["x"] - 7].var(), range(50), clip=1, noise=9).cpu()
    # The log keeps its order, so a later line shows that the earlier ones have come.
    opened = log.read_text().count("session opened")
    with clinic.cluster.connect() as session:
        session.sites[SITE].datasets()
    soon(lambda: log.read_text().count("session opened") > opened)
    assert "degrees of freedom" not in log.read_text()


def test_it_holds_up_no_other_session_and_ends_with_its_own_at_no_cost(clinic, running):
    for number in range(20):
        assert torch.full((), number, device=clinic.device).item() == number
    assert not running.pending.done()
    running.session.close()
    soon(lambda: is_gone(running.overseer) and is_gone(running.worker), 5)
    soon(lambda: clinic.cluster.stats(SITE).bytes < 1000, 5)
    assert not clinic.overruns(running.name)


def test_time_off_the_core_is_no_overrun(clinic):
    """The worker stands still for longer than its turn is allowed."""
    data = clinic.open({"x": torch.ones(128, 8)})
    server = psutil.Process(clinic.cluster.executor_pids(SITE)[0]).parent()

    def spent():
        return clinic.steward.budgets.balance(data.name, "researcher").spent

    def is_paused_in_its_turn():
        before = spent()
        total = data.sum(lambda r: r["x"].repeat(1 << 17).sum(), range(128), clip=1, noise=99)
        pending, is_paused = fp.fetch(total), False
        soon(lambda: spent() > before)
        with contextlib.suppress(psutil.NoSuchProcess):
            for worker in [each for child in server.children() for each in child.children()]:
                worker.suspend()
                time.sleep(3)
                is_paused = worker.status() == psutil.STATUS_STOPPED
                worker.resume()
        assert pending.result().isfinite()
        return is_paused

    soon(is_paused_in_its_turn, 120)
    assert not clinic.overruns(data.name)


def test_it_ends_with_its_executor(clinic, running):
    clinic.session.close()
    for pid in clinic.cluster.executor_pids(SITE):
        with contextlib.suppress(psutil.NoSuchProcess):
            psutil.Process(pid).kill()
    soon(lambda: is_gone(running.overseer) and is_gone(running.worker), 5)
    assert not clinic.overruns(running.name)


def test_it_ends_when_records_are_withdrawn(clinic, running):
    clinic.steward.withdraw(running.name, [0])
    assert isinstance(running.pending.exception(), fp.ObjectLost)
    assert not clinic.overruns(running.name)


def test_it_ends_with_its_grant(clinic, running):
    clinic.cluster.revoke(SITE, running.name)
    assert isinstance(running.pending.exception(), fp.AccessDenied)
    assert not clinic.overruns(running.name)


def test_a_cancellation_does_not_wait_while_the_worker_frees_its_memory(clinic, tmp_path):
    """The next sum would wait too, and so show when the work on the records was over."""
    with contextlib.ExitStack() as stack:
        to_executor, executor, to_worker, worker = (
            stack.enter_context(contextlib.closing(Link(end)))
            for end in (*socket.socketpair(), *socket.socketpair())
        )
        lock = stack.enter_context((tmp_path / "lock").open("wb"))
        request = SimpleNamespace(calls=[])
        order = SimpleNamespace(researcher="ada", dataset="d", request=request, size_bytes=0)
        exiting = SimpleNamespace(
            link=to_worker, used_s=lambda: 0.0, end=lambda: pytest.fail("it waited")
        )
        overseer = sum_overseer._Overseer(
            clinic.cluster.config(SITE), order, to_executor, exiting, lock.fileno()
        )
        worker.send(Done(0.0))
        executor.close()
        with pytest.raises(sum_overseer._Abandoned):
            overseer._padded_turn(Ready(), 1, is_last=True)


def test_a_site_stops_without_waiting_for_it(make_cluster):
    cluster = make_cluster(sites=1, rtt_ms=0)
    cluster.add_dataset(SITE, "d", {"x": torch.zeros(ROWS, 8)})
    cluster.grant(SITE, "d")
    steward = cluster._steward(SITE)
    with contextlib.closing(cluster.connect()) as session:
        data = session.sites[SITE].private("d")
        data.sum(lambda r: r["x"].repeat(1 << 18).sum(), range(ROWS), clip=1, noise=1)
        soon(lambda: steward.budgets.balance("d", "researcher").spent)
        cluster._group(SITE).terminate()
        soon(lambda: not cluster._group(SITE).pids())
    assert not any(entry.event == "overrun" for entry in steward.audit.entries())


@pytest.mark.parametrize("number", [signal.SIGKILL, signal.SIGSTOP])
def test_the_overseers_death_counts_as_an_overrun_and_fails_only_the_sum(clinic, running, number):
    running.overseer.send_signal(number)
    assert isinstance(running.pending.exception(), fp.OperationFailed)
    assert clinic.overruns(running.name) == [overruns.DIED]
    running.data.sum(lambda record: record["x"], [0], clip=1, noise=9).cpu()


def test_the_workers_death_shows_only_after_the_padding_and_counts_though_nobody_waits(
    clinic, running
):
    running.worker.kill()
    soon(lambda: not psutil.pid_exists(running.worker.pid))
    time.sleep(0.5)
    assert not running.pending.done() and not clinic.overruns(running.name)
    running.session.close()
    assert soon(lambda: clinic.overruns(running.name)) == [overruns.DIED]


def test_it_keeps_its_executors_place_on_a_core(clinic, running):
    door = Path(f"/proc/{clinic.cluster.pids(SITE)[0]}/fd")
    path = next(each for each in door.iterdir() if "memfd:cores" in os.path.realpath(each))
    with open(path, "r+b") as file:
        cores = CoreTable.mapped(file.fileno())
    began = time.monotonic()
    soon(lambda: max(cores.computed_at) > began + 1, 10)
    assert RUNNING in cores.states()


def test_a_cancelled_one_is_charged_its_time(clinic, running):
    def charged_s():
        return admin.query(clinic.cluster.config(SITE)).researchers["researcher"].cpu_s

    before_s = charged_s()
    time.sleep(4)
    running.session.close()
    soon(lambda: charged_s() >= before_s + 4, 10)


@pytest.mark.parametrize("act", ["withdraw", "delete"])
def test_it_has_ended_when_an_erasure_of_its_records_returns(clinic, running, act):
    clinic.steward.withdraw(clinic.add({"x": torch.ones(4, 2)}), [0])
    assert not is_gone(running.worker)
    running.overseer.suspend()
    try:
        if act == "withdraw":
            clinic.steward.withdraw(running.name, [0])
        else:
            clinic.steward.delete_dataset(running.name)
        assert is_gone(running.worker)
        with contextlib.suppress(FileNotFoundError, ProcessLookupError, PermissionError):
            assert not holds(running.overseer.pid, running.secret)
    finally:
        with contextlib.suppress(psutil.NoSuchProcess):
            running.overseer.resume()
