"""`LocalCluster` with real sites."""

import contextlib
import ipaddress
import os
import signal
import socket
import subprocess
import sys
import time

import psutil
import pytest
import torch

from farpoint.cluster import LocalCluster
from farpoint.config import load_profile
from farpoint.errors import AccessDenied, SetupError
from farpoint.trust import tls
from farpoint.wire.replies import Usage

PATIENCE_S = 60

# The cluster is started by a thread that then ends, and a forked child outlives the parent.
PARENT = """
import os, sys, threading, psutil
from farpoint.cluster import LocalCluster

made = []
thread = threading.Thread(target=lambda: made.append(LocalCluster(2, 0, root=sys.argv[1])))
thread.start()
thread.join()
(cluster,) = made
if os.fork() == 0:
    sys.exit()
os.wait()
cluster.stats("site-00")
cluster.pause("site-01")
print(*(child.pid for child in psutil.Process().children(recursive=True)), flush=True)
if os.fork() == 0:
    print("forked", flush=True)
sys.stdin.read()
"""


def greet(cluster, site, researcher="researcher", timeout_s=PATIENCE_S):
    """Who answers a TLS handshake at the site's address in a researcher's profile."""
    profile = load_profile(cluster.profile(researcher))
    address, context = profile.sites[site], tls.client_context(profile.credentials)
    with (
        socket.create_connection((address.host, address.port), timeout_s) as plain,
        context.wrap_socket(plain, server_hostname=tls.server_hostname(site)) as secure,
    ):
        return tls.peer_identity(secure).name


def is_alive(process):
    try:
        return process.is_running() and process.status() != psutil.STATUS_ZOMBIE
    except psutil.NoSuchProcess:
        return False


def survivors(processes):
    deadline = time.monotonic() + PATIENCE_S
    while any(map(is_alive, processes)) and time.monotonic() < deadline:
        time.sleep(0.01)
    return list(filter(is_alive, processes))


def children():
    return set(psutil.Process().children())


def started_since(before):
    """New children and all below them. An older cluster may replace an executor at any time."""
    new = children() - before
    return new.union(*(child.children(recursive=True) for child in new))


def test_sites_answer_by_name_on_loopback_only_and_go_when_closed():
    before = children()
    with LocalCluster(sites=2, rtt_ms=0, session_memory_bytes=1 << 20) as cluster:
        assert [greet(cluster, site) for site in cluster.site_names] == ["site-00", "site-01"]
        assert cluster.stats("site-00") == Usage()
        assert cluster.config("site-01").session_memory_bytes == 1 << 20
        assert list(load_profile(cluster.profile("ada", sites=["site-01"])).sites) == ["site-01"]
        assert cluster.resident_bytes("site-00") > 1 << 20
        started = started_since(before)
        hosts = {
            connection.laddr.ip
            for process in started
            for connection in process.net_connections("inet")
        }
        assert hosts and all(ipaddress.ip_address(host).is_loopback for host in hosts)
    assert not any(map(is_alive, started))
    assert not cluster.root.exists()


def test_round_trips_are_per_site(make_cluster):
    cluster = make_cluster(sites=2, rtt_ms=[0, 200])
    cluster.profile()
    dialled = time.monotonic()
    greet(cluster, "site-01")
    assert time.monotonic() - dialled >= 0.4


def test_a_killed_site_refuses_and_restarts_at_its_address(make_cluster):
    cluster = make_cluster(sites=1, rtt_ms=0)
    address, cpu_s = load_profile(cluster.profile()).sites, cluster.cpu_seconds()
    old = [psutil.Process(pid) for pid in cluster.pids("site-00")]
    cluster.kill("site-00")
    assert old and not any(map(is_alive, old))
    assert cluster.pids("site-00") == []
    with pytest.raises(ConnectionRefusedError):
        greet(cluster, "site-00")
    assert cluster.cpu_seconds()["sites"] >= cpu_s["sites"] > 0

    cluster.restart("site-00")
    assert greet(cluster, "site-00") == "site-00"
    assert load_profile(cluster.profile()).sites == address
    assert cluster.cpu_seconds()["sites"] > cpu_s["sites"]

    tree = [psutil.Process(pid) for pid in cluster.pids("site-00")]
    tree[0].kill()
    assert survivors(tree) == []
    # Opening a new researcher's link waits for the emulator, which has by then seen the death.
    with pytest.raises(ConnectionRefusedError):
        greet(cluster, "site-00", "ada")


def test_pauses_and_cuts_are_silent_and_end(make_cluster):
    cluster = make_cluster(sites=1, rtt_ms=0)
    cluster.pause("site-00")
    states = {psutil.Process(pid).status() for pid in cluster.pids("site-00")}
    assert states == {psutil.STATUS_STOPPED}
    with pytest.raises(TimeoutError):
        greet(cluster, "site-00", timeout_s=0.3)
    cluster.resume("site-00")

    cluster.cut("ada", "site-00")
    with pytest.raises(TimeoutError):
        greet(cluster, "site-00", "ada", timeout_s=0.3)
    assert greet(cluster, "site-00", "bob") == "site-00"
    cluster.heal()
    assert greet(cluster, "site-00", "ada") == "site-00"


def test_no_process_outlives_a_killed_parent(tmp_path):
    command = [sys.executable, "-c", PARENT, tmp_path]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as parent:
        started = [psutil.Process(int(pid)) for pid in parent.stdout.readline().split()]
        assert parent.stdout.readline() == b"forked\n"
        assert len(started) >= 3
        os.kill(parent.pid, signal.SIGKILL)
        assert survivors(started) == []


def test_a_root_serves_one_cluster_at_a_time(tmp_path):
    with LocalCluster(sites=1, rtt_ms=0, root=tmp_path) as first:
        authority = first.config("site-00").credentials.authority.read_bytes()
        with pytest.raises(SetupError, match="a cluster is running in"):
            LocalCluster(sites=1, root=tmp_path)
        assert greet(first, "site-00") == "site-00"
    with LocalCluster(sites=1, rtt_ms=0, root=tmp_path) as second:
        assert second.config("site-00").credentials.authority.read_bytes() == authority


def test_a_site_that_cannot_start_is_reported_with_its_log(tmp_path):
    (tmp_path / "site-01").mkdir()
    (tmp_path / "site-01" / "state").write_text("a file where the folder belongs")
    before = children()
    with pytest.raises(SetupError, match=r"(?s)site-01 did not start.*site-01\.log:.*state"):
        LocalCluster(sites=2, root=tmp_path)
    assert not started_since(before)


@pytest.mark.parametrize(
    ("arguments", "cause"),
    [
        ({"sites": 0}, "give a number from 1"),
        ({"sites": 2, "rtt_ms": [20]}, "give one round trip"),
        ({"rtt_ms": -1}, "give one round trip"),
        ({"mbit_s": 0}, "give a positive rate"),
        ({"sites": 2, "mbit_s": [100]}, "or 2 of those"),
        ({"sites": 2, "mbit_s": [None, -1]}, "give a positive rate"),
        ({"memory": 1}, "no setting memory"),
        ({"sessions_max": -1}, "at `sessions_max`"),
    ],
)
def test_bad_arguments_are_refused(arguments, cause):
    with pytest.raises(SetupError, match=cause):
        LocalCluster(**arguments)


def test_wrong_names_are_refused(cluster):
    for call, cause in [
        (lambda: cluster.kill("site-9"), "there is no site"),
        (lambda: cluster.profile("../ada"), "not a valid researcher name"),
        (lambda: cluster.profile("site-00"), "is a site"),
        (lambda: cluster.cut("ada", "bob"), "no link joins"),
    ]:
        with pytest.raises(SetupError, match=cause):
            call()


def test_data_and_grants_outlive_the_cluster_in_their_root(tmp_path):
    scans = torch.arange(64.0).reshape(16, 4)
    with LocalCluster(sites=1, rtt_ms=0, root=tmp_path) as first:
        first.add_dataset("site-00", "chest", {"scans": scans})
        first.grant("site-00", "chest", release="aggregates")
    with LocalCluster(sites=1, rtt_ms=0, root=tmp_path) as second, second.connect() as session:
        site = session.sites["site-00"]
        assert site.dataset("chest")["scans"].sum().item() == scans.sum().item()
        second.revoke("site-00", "chest")
        with second.connect() as later, pytest.raises(AccessDenied):
            later.sites["site-00"].dataset("chest")


def test_a_dead_executors_time_is_still_counted(make_cluster):
    cluster = make_cluster(sites=1, rtt_ms=0)
    with contextlib.closing(cluster.connect()) as session:
        assert torch.ones(2).to(session.sites["site-00"].device).sum().item() == 2
        executors = [psutil.Process(pid) for pid in cluster.executor_pids("site-00")]
        assert executors and {each.pid for each in executors} < set(cluster.pids("site-00"))
        tree = map(psutil.Process, cluster.pids("site-00"))
        spent_s = sum(sum(process.cpu_times()[:4]) for process in tree)
        for executor in executors:
            executor.kill()
        psutil.wait_procs(executors, PATIENCE_S)
        assert cluster.cpu_seconds()["sites"] >= spent_s - 1e-6


def test_the_session_fixture_gives_working_pointers(cluster, session):
    pointer = torch.arange(4).to(session.sites["site-02"].device)
    assert pointer.tolist() == [0, 1, 2, 3]
    assert cluster.stats("site-02").sessions == 1
