"""No process of a site's last run goes on beside the next."""

import contextlib
import subprocess
import threading
import time

import psutil
import pytest
import torch

import farpoint as fp

SITE = "site-00"
pytestmark = pytest.mark.timeout(180)


@pytest.fixture
def cluster(make_cluster, monkeypatch):
    """Its site leads a session, as a service does. Linux hangs up on a mere group's orphans."""

    class InSession(subprocess.Popen):
        def __init__(self, *arguments, process_group=None, **options):
            super().__init__(*arguments, start_new_session=process_group == 0, **options)

    monkeypatch.setattr(subprocess, "Popen", InSession)
    return make_cluster(sites=1, rtt_ms=0)


def is_alive(process):
    with contextlib.suppress(psutil.NoSuchProcess):
        return process.is_running() and process.status() != psutil.STATUS_ZOMBIE
    return False


def wait_for(condition):
    while not (found := condition()):
        time.sleep(0.01)
    return found


@contextlib.contextmanager
def stopped_through_a_restart(cluster, pids):
    """Only the door is killed, as by the kernel when memory runs out. Call what this gives."""
    group, processes = cluster._group(SITE), list(map(psutil.Process, pids))

    def restart():
        cluster._network.site_down(SITE)
        psutil.Process(group.pid).kill()
        group.wait(10)
        cluster._start([SITE])
        return processes

    try:
        for process in processes:
            process.suspend()
        wait_for(lambda: all(each.status() == psutil.STATUS_STOPPED for each in processes))
        yield restart
    finally:
        group.kill()


def attempt(action, *arguments, **options):
    def run():
        with contextlib.suppress(fp.FarpointError):
            action(*arguments, **options)

    (thread := threading.Thread(target=run)).start()
    return thread


def is_waiting_for_a_lock(pid):
    """It has a second descriptor for the lock's file."""
    paths = [each.path for each in psutil.Process(pid).open_files() if "lock" in each.path]
    return len(paths) > len(set(paths))


def test_a_stopped_save_cannot_undo_one_of_a_later_run(cluster):
    with contextlib.closing(cluster.connect()) as first, contextlib.ExitStack() as stack:
        site, pids = first.sites[SITE], cluster.executor_pids
        site.save("w", {"w": torch.zeros(1)})
        with cluster._steward(SITE).store._copies("w").data_lock():
            saving = attempt(site.save, "w", {"w": torch.ones(1)}, overwrite=True)
            waiting = wait_for(lambda: list(filter(is_waiting_for_a_lock, pids(SITE))))
            restart = stack.enter_context(stopped_through_a_restart(cluster, waiting))
        (executor,) = restart()
        saving.join()
        with cluster.connect() as second:
            second.sites[SITE].save("w", {"w": torch.full((1,), 2.0)}, overwrite=True)
        cluster.restart(SITE)
        if has_survived := is_alive(executor):
            executor.resume()
            wait_for(lambda: not is_alive(executor))
        with cluster.connect() as third:
            assert third.sites[SITE].dataset("w")["w"].item() == 2
        assert not has_survived


def test_nothing_that_may_hold_records_outlives_the_next_start(cluster):
    cluster.add_dataset(SITE, "scans", {"x": torch.ones(4000, 2048)})
    cluster.grant(SITE, "scans", release="aggregates")
    door = psutil.Process(cluster.pids(SITE)[0])

    def slow(record):
        return record["x"].outer(record["x"]).sin().sum()

    def forked():
        servers = [each for each in door.children() if "fork_server" in " ".join(each.cmdline())]
        return [*servers, *servers[0].children(recursive=True)]

    with contextlib.closing(cluster.connect()) as session:
        data = session.sites[SITE].private("scans")
        summing = attempt(lambda: data.sum(slow, range(4000), noise=0).item())
        wait_for(lambda: any(each.children() for each in forked()[1:]))
        with stopped_through_a_restart(cluster, [each.pid for each in forked()]) as restart:
            assert not list(filter(is_alive, restart()))
        summing.join()
