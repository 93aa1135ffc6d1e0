"""Whatever stops or fills a site, the others' calls and everybody's drops keep their times."""

import contextlib
import itertools
import signal
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor

import psutil
import pytest
import torch

import farpoint as fp
from farpoint.site.door.admin import query
from tests.history import run, stops
from tests.history.check import PROMPT_S, RECLAIM_S, Checker
from tests.history.programs import DATASET, scans_of
from tests.history.test_under_load import repeating
from tests.history.timeline import LEASE_S
from tests.system.helpers import MB, start_client, within

SITE = "site-00"
BALLAST_BYTES = 128 * MB
STEWARD = """
import sys, torch
from farpoint.config import load_site_config
from farpoint.site.policy.steward import Steward
steward = Steward(load_site_config(sys.argv[1]))
while True:
    steward.withdraw("registry", list(steward.append("registry", {"x": torch.rand(1, 4)})))
"""


def test_five_sites_keep_every_promise_beside_stopped_executors_and_floods(tmp_path):
    history = run.run(tmp_path, 1, 22, "neighbours", clients=2, sites=5)
    checker = Checker(history)
    assert checker.violations() == []
    assert "flood" in {fault.kind for fault in history.faults}
    assert checker.judged["values"]


def executor_of(cluster, researcher):
    sessions = query(cluster.config(SITE)).sessions
    return psutil.Process(next(each.executor for each in sessions if each.researcher == researcher))


@contextlib.contextmanager
def busy_executor(cluster):
    with cluster.connect("holder") as session:
        site = session.sites[SITE]

        def work():
            site.save("w", {"x": torch.ones(4, device=site.device)}, overwrite=True)
            site.dataset(DATASET)["scans"].sum(0).cpu()

        work()
        with repeating(work):
            yield executor_of(cluster, "holder")


@contextlib.contextmanager
def busy_steward(cluster):
    with subprocess.Popen([sys.executable, "-c", STEWARD, cluster.config_path(SITE)]) as command:
        try:
            yield psutil.Process(command.pid)
        finally:
            command.kill()


@pytest.mark.parametrize("busy", [busy_executor, busy_steward])
def test_a_process_stopped_inside_each_lock_holds_up_nobody(make_cluster, busy):
    cluster, values, names = make_cluster(sites=1, rtt_ms=0), scans_of(SITE), itertools.count()
    cluster.add_dataset(SITE, DATASET, values)
    cluster.add_dataset(SITE, "registry", {"x": torch.rand(16, 4)})
    for researcher in ("holder", "neighbour"):
        cluster.grant(SITE, DATASET, researcher, release="aggregates")

    def work_beside_it():
        cluster.grant(SITE, DATASET, name := f"guest-{next(names)}", release="aggregates")
        cluster.revoke(SITE, DATASET, name)
        cluster.withdraw(
            SITE, "registry", cluster.append(SITE, "registry", {"x": torch.rand(1, 4)})
        )
        for researcher in ("neighbour", "holder"):
            with cluster.connect(researcher) as session:
                site = session.sites[SITE]
                total = site.dataset(DATASET)["scans"].sum(0)
                site.save(name := f"{researcher}-total", {"x": total}, overwrite=True)
                kept = session.adopt(fp.share(site.dataset(name)["x"]))
                assert torch.equal(kept.cpu(), values["scans"].sum(0))

    with busy(cluster) as holder, ThreadPoolExecutor(1) as pool:
        for lock in ("audit.lock", "catalogue", "lock"):
            try:
                assert lock in stops.stop_inside([holder], run.PATIENCE_S, {lock})[1]
                pool.submit(work_beside_it).result(PROMPT_S)
            finally:
                stops.send(holder, signal.SIGCONT)


def start_bulk(session, elements):
    """A fetch, an upload and a transfer, which take the first site's link for a minute or so."""
    here, there = (site.device for site in session.sites.values())
    fetched = fp.fetch(torch.randn(elements, device=here))
    return fetched, torch.randn(elements, device=there).to(here), torch.randn(elements).to(here)


@pytest.mark.parametrize(("mbit_s", "strangers"), [(1, 0), (20, 4)], ids=["thin", "full"])
def test_a_drop_passes_the_bulk_on_its_link(make_cluster, mbit_s, strangers):
    cluster = make_cluster(sites=2, rtt_ms=40, mbit_s=[mbit_s, None])
    with contextlib.ExitStack() as stack:
        names = ["researcher", *(f"stranger-{number}" for number in range(strangers))]
        sessions = [stack.enter_context(contextlib.closing(cluster.connect(n))) for n in names]
        ballast = torch.ones(BALLAST_BYTES // 4, device=sessions[0].sites[SITE].device)
        assert ballast[-1].item() == 1
        executor = executor_of(cluster, "researcher")
        held_bytes = executor.memory_info().rss
        bulk = [start_bulk(each, mbit_s * MB // len(names)) for each in sessions]
        time.sleep(2)
        del ballast

        def is_free():
            own = (s for s in query(cluster.config(SITE)).sessions if s.researcher == "researcher")
            is_uncounted = next(own).bytes < BALLAST_BYTES
            return is_uncounted and executor.memory_info().rss < held_bytes - BALLAST_BYTES // 4

        assert within(RECLAIM_S, is_free)
        assert not bulk[0][0].done()


def test_a_killed_clients_transfer_on_a_thin_link_goes_with_its_lease(make_cluster):
    """The client never reaches the receiving site, which so has no lease of its own to go by."""
    cluster = make_cluster(sites=2, rtt_ms=40, mbit_s=[1, None])
    cluster.profile()
    cluster.cut("researcher", SITE)
    body = """
        sent = torch.randn(1 << 18, device=other[0].device).to(site.device)
        time.sleep(2)
        print(flush=True)
        input()
    """
    with start_client(cluster, body) as client:
        assert client.stdout.readline(), client.stderr.read()
        client.kill()
    assert within(LEASE_S, lambda: all(run.is_empty(cluster, s) for s in cluster.site_names))
