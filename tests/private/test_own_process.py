"""A sum runs in processes of its own, which alone hold records, and which end with its session."""

import contextlib
import re
import signal
import time
from pathlib import Path
from types import SimpleNamespace

import psutil
import pytest
import torch

import farpoint as fp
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


def test_it_holds_up_no_other_session_and_ends_with_its_own_at_no_cost(clinic, running):
    for number in range(20):
        assert torch.full((), number, device=clinic.device).item() == number
    assert not running.pending.done()
    running.session.close()
    soon(lambda: is_gone(running.overseer) and is_gone(running.worker), 5)
    soon(lambda: clinic.cluster.stats(SITE).bytes < 1000, 5)
    assert not clinic.overruns(running.name)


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
