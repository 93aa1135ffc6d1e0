"""The reference step on four sites at 40 ms, with TLS and the gate on."""

import re
import subprocess
import sys

import pytest
import torch

import farpoint as fp
from benchmarks import harness
from benchmarks.researcher import large_step
from farpoint import reference
from tests.system.helpers import MB, private_bytes


@pytest.fixture(scope="module")
def four_sites():
    with harness.cluster_with_scans(4, 40) as cluster:
        yield cluster


@pytest.mark.parametrize("as_plan", [False, True])
def test_200_steps_equal_one_machine(four_sites, as_plan):
    expected = reference.Federation.on_one_machine(range(4), seed=3)
    with four_sites.connect() as session:
        federation = harness.federation_at(list(session.sites.values()), seed=3)
        step = fp.plan(federation.shared_step) if as_plan else federation.shared_step
        losses = [(step(rows), expected.shared_step(rows)) for rows in harness.schedule(200, 3)]
        fetched = [(fp.fetch(remote), local) for remote, local in losses]
        assert all(torch.equal(future.result(), local) for future, local in fetched)
        harness.check_equal(federation.weights(), expected.weights())
        assert not as_plan or step.replays > 190


def test_a_step_op_by_op_waits_for_no_answer():
    """A whole step is issued while every site is stopped, so it holds no round trip."""
    with harness.cluster_with_scans(4, 40) as cluster, cluster.connect() as session:
        federation = harness.federation_at(list(session.sites.values()), seed=0)
        session.synchronize()
        for name in cluster.site_names:
            cluster.pause(name)
        rows = reference.shuffled_batches(0)[0]
        loss = federation.shared_step(rows)
        for name in cluster.site_names:
            cluster.resume(name)
        assert loss.cpu() == reference.Federation.on_one_machine(range(4)).shared_step(rows)


def test_site_memory_is_flat_over_5000_steps():
    with harness.cluster_with_scans(2, 0) as cluster, cluster.connect() as session:
        step = fp.plan(harness.federation_at(list(session.sites.values()), 0).shared_step)
        readings = []
        for number, rows in enumerate(harness.schedule(5000, 0), 1):
            step(rows)
            if number % 1000 == 0:
                session.synchronize()
                readings.append((cluster.stats("site-00"), private_bytes(cluster)))
        assert len({usage for usage, _ in readings}) == 1
        assert readings[-1][1] < readings[0][1] + 16 * MB


@pytest.mark.parametrize("as_plan", [False, True])
def test_site_memory_is_flat_with_1500_intermediates_of_4_mb(make_cluster, as_plan):
    cluster = make_cluster(sites=1, rtt_ms=40)
    expected = torch.randn(1024, 1024, generator=torch.Generator().manual_seed(0))
    with cluster.connect() as session:
        state, idle = expected.to(session.sites["site-00"].device), private_bytes(cluster)
        step = fp.plan(large_step) if as_plan else large_step
        with harness.peak_of(lambda: private_bytes(cluster)) as peak:
            for _ in range(5):
                step(state)
                large_step(expected)
            assert torch.equal(state.cpu(), expected)
        # One step's intermediates come to 6,000 MB.
        assert peak() < idle + 150 * MB


def test_demo_runs():
    command = [
        sys.executable,
        "-c",
        "from farpoint.cli import main; main()",
        "demo",
        "--steps",
        "20",
    ]
    output = subprocess.run(command, capture_output=True, text=True, check=True).stdout
    assert output.count("bit for bit") == 2
    assert output.count("ReleaseRefused") == 2
    scores = re.search(r"with noise: (.*) \(chance", output)[1].split(", ")
    assert min(int(score[:-1]) for score in scores) > 70


def test_a_small_consortium_gives_right_answers():
    options = "full --sites 5 --researchers 4 --seconds 2 --checked 1 --settle-s 8"
    command = [sys.executable, "-m", "benchmarks.consortium", *options.split()]
    output = subprocess.run(command, capture_output=True, text=True, check=True).stdout
    assert "bit-equal" in output
    assert "errors: none" in output


def test_rows_taken_many_times_follow_pytorchs_indexing(session):
    table = torch.arange(40.0).view(10, 4)
    pointer = table.to(session.sites["site-00"].device)
    for rows in [[3, 1, 9]] * 50 + [[-1, 0, -10]]:
        assert torch.equal(pointer[torch.tensor(rows)].cpu(), table[rows])
    with pytest.raises(fp.OperationFailed, match="out of bounds"):
        pointer[torch.tensor([0, 1, 10])].cpu()


def test_a_replayed_gather_counts_the_rows_of_each_replay(four_sites):
    with four_sites.connect() as session:
        scans = session.sites["site-00"].dataset("chest")["scans"]
        shift = torch.zeros(12, dtype=torch.int64, device=scans.device)

        @fp.plan
        def means(rows):
            direct = (scans[rows] * 2).mean(0)
            shift.copy_(rows.to(scans.device))
            return direct, (scans[shift] * 2).mean(0)

        local = reference.synthetic_scans(0)["scans"]
        for start in range(6):
            rows = torch.arange(start, start + 12)
            harness.check_equal(means(rows), [(local[rows] * 2).mean(0)] * 2)
        for mean in means(torch.full((12,), 7)):
            with pytest.raises(fp.ReleaseRefused):
                mean.cpu()
        assert means.replays >= 4
