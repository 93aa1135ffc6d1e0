"""Recovery and scrubbing read everybody's records, so no session's process does them."""

import shutil

import psutil
import torch

from tests.system.helpers import within
from tests.system.test_executor_processes import helpers_of

SITE = "site-00"


def keepers(cluster):
    (server,) = helpers_of(cluster, "fork_server")
    return [each for each in server.children() if each.pid not in cluster.executor_pids(SITE)]


def files_in(folder):
    return sum(each.stat().st_size > 1 << 16 for each in folder.rglob("*") if each.is_file())


def test_restoring_a_store_reads_no_record_in_a_strangers_process(make_cluster):
    cluster = make_cluster(sites=1, rtt_ms=0)
    records = torch.rand(256, 1024, generator=torch.Generator().manual_seed(0))
    cluster.add_dataset(SITE, "scans", {"x": records})
    emptied = cluster.config(SITE).stores[-1]
    cluster.kill(SITE)
    shutil.rmtree(emptied)
    emptied.mkdir()
    cluster.restart(SITE)
    with cluster.connect("stranger") as session:
        assert torch.ones(1, device=session.sites[SITE].device).item() == 1
        assert within(20, lambda: files_in(emptied))
        (executor,), (keeper,) = cluster.executor_pids(SITE), keepers(cluster)
        assert psutil.Process(executor).io_counters().read_chars < records.nbytes
        assert keeper.io_counters().read_chars >= records.nbytes


def test_a_dead_keeper_is_replaced(make_cluster):
    cluster = make_cluster(sites=1, rtt_ms=0)
    (first,) = keepers(cluster)
    first.kill()
    assert within(20, lambda: [each for each in keepers(cluster) if each != first])
