"""What the audit log and a steward's acts do to sessions that are running."""

import fcntl
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
import torch

import farpoint as fp
from farpoint.site.policy.steward import Steward
from tests.steward.helpers import released

SITE = "site-00"


@pytest.fixture(scope="module")
def cluster():
    with fp.LocalCluster(2, rtt_ms=0) as cluster:
        cluster.add_dataset(SITE, "chest", {"x": torch.ones(64, 4)})
        yield cluster


@pytest.fixture
def steward(cluster):
    cluster.grant(SITE, "chest", "ada", release="aggregates")
    return Steward(cluster.config(SITE))


@pytest.fixture
def locked_log(cluster):
    """Locking it stands for a disk that does not answer."""
    with (cluster.config(SITE).state / "audit.lock").open("a") as file:
        yield file


def is_refused(value):
    with pytest.raises(fp.ReleaseRefused):
        value.cpu()
    return True


def test_a_revoked_researcher_is_told_once_at_their_next_wait(cluster, steward):
    with cluster.connect("ada") as session:
        derived = session.sites[SITE].dataset("chest")["x"] * 2
        session.synchronize()
        steward.revoke("chest", "ada")
        with pytest.raises(fp.AccessDenied, match="no grant, or one that has ended"):
            session.synchronize()
        session.synchronize()
        with pytest.raises(fp.AccessDenied):
            derived.sum().item()


def test_so_is_one_whose_grant_was_private(cluster, steward):
    steward.grant("chest", "ada")
    with cluster.connect("ada") as session:
        session.sites[SITE].private("chest")
        session.synchronize()
        steward.revoke("chest", "ada")
        with pytest.raises(fp.AccessDenied, match="no grant, or one that has ended"):
            session.synchronize()


def test_a_fetch_that_is_denied_is_notice_enough(cluster, steward):
    with cluster.connect("ada") as session:
        x = session.sites[SITE].dataset("chest")["x"]
        steward.revoke("chest", "ada")
        with pytest.raises(fp.AccessDenied):
            x.sum().item()
        session.synchronize()


@pytest.mark.parametrize("way", ["fetch", "transfer", "shape", "refusal"])
def test_a_session_that_waits_for_the_log_holds_up_no_neighbour(cluster, steward, locked_log, way):
    with (
        cluster.connect("ada") as ada,
        cluster.connect("bob") as bob,
        ThreadPoolExecutor(2) as threads,
    ):
        x, own = ada.sites[SITE].dataset("chest")["x"], torch.ones(2).to(bob.sites[SITE].device)
        work = {
            "fetch": lambda: x.sum().item(),
            "transfer": lambda: x.sum().to(ada.sites["site-01"].device).item(),
            "shape": lambda: x.sum(0).nonzero().shape,
            "refusal": lambda: is_refused(x[0]),
        }
        fcntl.flock(locked_log, fcntl.LOCK_EX)
        try:
            waiting = threads.submit(work[way])
            time.sleep(0.3)
            assert threads.submit(lambda: own.sum().item()).result(20) == 2
            assert not waiting.done()
        finally:
            fcntl.flock(locked_log, fcntl.LOCK_UN)
        assert waiting.result()


def test_a_value_that_waited_for_the_log_stays_if_releases_were_stopped(
    cluster, steward, locked_log
):
    with cluster.connect("ada") as ada, ThreadPoolExecutor(1) as threads:
        x = ada.sites[SITE].dataset("chest")["x"]
        fcntl.flock(locked_log, fcntl.LOCK_EX)
        waiting = threads.submit(lambda: x.sum().item())
        time.sleep(0.3)
        steward.grants.stop_releases(True)
        time.sleep(0.2)
        fcntl.flock(locked_log, fcntl.LOCK_UN)
        try:
            with pytest.raises(fp.ReleaseRefused, match="stopped all releases"):
                waiting.result()
        finally:
            steward.stop_releases(False)


@pytest.mark.parametrize("ending", ["close", "crash"])
def test_the_log_is_exact_after_a_session_and_never_less_after_a_crash(ending):
    with fp.LocalCluster(1, rtt_ms=0) as cluster:
        cluster.add_dataset(SITE, "chest", {"x": torch.ones(200, 4)})
        cluster.grant(SITE, "chest", release="aggregates")
        log, session = Steward(cluster.config(SITE)).audit, cluster.connect()
        x = session.sites[SITE].dataset("chest")["x"]
        for row in range(100):
            x[row : row + 20].sum(0).cpu()
        if ending == "crash":
            cluster.kill(SITE)
            count, size_bytes = released(log)
            assert 100 <= count <= 300 and size_bytes == 16 * count
            cluster.restart(SITE)
            assert released(log) == (count, size_bytes)
        session.close()
        deadline = time.monotonic() + 30
        while any(not entry.number for entry in log.entries()):
            assert time.monotonic() < deadline
        assert ending == "crash" or released(log) == (100, 1600)
        assert log.verify().problem is None
