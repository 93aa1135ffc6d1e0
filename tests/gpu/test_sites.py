"""Sites that compute on a GPU, through the public interface."""

import json
import os
import subprocess
import sys
import time

import pytest
import torch
import torch.nn.functional as F

import farpoint as fp
from farpoint import reference
from farpoint.config import load_site_config
from farpoint.site.audit import Audit
from tests.gpu import programs
from tests.gpu.machine import gpu_cluster, needs_gpu
from tests.gpu.programs import Place, fetched, seeded
from tests.system.helpers import MB, within


def assert_equal(ours, theirs):
    torch.testing.assert_close(fetched(ours), fetched(theirs), rtol=0, atol=0)


def logged(cluster, message):
    lines = cluster.log_path("site-00").read_text().splitlines()
    return [json.loads(line) for line in lines if f'"{message}"' in line]


@pytest.mark.parametrize(
    "program",
    [
        programs.arithmetic,
        programs.from_datasets,
        programs.under_switches,
        pytest.param(programs.draws, marks=needs_gpu),
    ],
)
def test_results_are_those_of_plain_pytorch(site, plain, program):
    assert_equal(program(Place(site)), plain(program))


@pytest.mark.parametrize(
    ("network", "optimizer"),
    [
        ("reference", "SGD"),
        ("CNN", "AdamW"),
        ("CNN, channels last", "SGD"),
        ("U-Net", "AdamW, foreach"),
        ("Transformer", "AdamW"),
    ],
)
def test_training_equals_plain_pytorch_op_by_op_and_replayed(
    cluster, site, plain, network, optimizer
):
    op_by_op = fetched(programs.training(Place(site), network, optimizer))
    known, place = len(logged(cluster, "graph captured")), Place(site, fp.plan)
    assert_equal(programs.training(place, network, optimizer), op_by_op)
    assert place.step.replays > 5
    assert max(entry["steps"] for entry in logged(cluster, "graph captured")[known:]) > 20
    assert not logged(cluster, "steps run without a graph")
    assert_equal(op_by_op, plain(programs.training, network, optimizer))


def test_draws_under_replay_are_not_disturbed_by_another_session(cluster, site):
    with cluster.connect() as other:
        rival = other.sites[site.name]

        def disturb():
            site.dataset("chest")
            torch.rand(3, device=rival.device).cpu()

        replayed = programs.training(Place(site, fp.plan), "Transformer", "SGD", 0.3, disturb)
    assert_equal(replayed, programs.training(Place(site), "Transformer", "SGD", 0.3))


@pytest.mark.parametrize("program", [programs.recurrence, programs.groups_last])
def test_what_takes_another_path_is_close_to_plain_pytorch(site, plain, program):
    torch.testing.assert_close(fetched(program(Place(site))), plain(program))


def test_sessions_that_run_one_plan_keep_their_own_values(cluster, site, plain):
    with cluster.connect() as other:
        devices = (site.device, other.sites[site.name].device)
        states = [(seeded(64) + start).to(device) for start, device in enumerate(devices)]
        plans = [fp.plan(programs.chain) for _ in states]
        kept = [[plan(state) for plan, state in zip(plans, states, strict=True)] for _ in range(8)]
        for start, ours in enumerate(zip(*kept, strict=True)):
            assert_equal(ours, plain(programs.chains, start))


def test_the_end_of_one_sessions_graphs_leaves_anothers_alone(cluster, site):
    state, step = seeded(16, 1 << 15).to(site.device), fp.plan(programs.products)
    expected = programs.products(state).cpu()
    with cluster.connect() as other:
        theirs, ended = state.cpu().to(other.sites[site.name].device), fp.plan(programs.products)
        for _ in range(6):
            assert_equal([ended(theirs), step(state)], [expected] * 2)
    until = time.monotonic() + 1.5
    while time.monotonic() < until:
        bystanders = [torch.ones(8 * MB, device=site.device) for _ in range(4)]
        assert_equal([step(state)], [expected])
        assert all((each == 1).all().item() for each in bystanders)


def test_a_plan_that_averages_equals_op_by_op(session):
    sites, outcomes = list(session.sites.values()), []
    for wrap in (lambda step: step, fp.plan):
        models = fp.replicate(reference.Classifier(), sites)
        federation = reference.Federation(models, [s.dataset("chest") for s in sites], fp.average)
        step = wrap(federation.shared_step)
        for rows in reference.shuffled_batches(0)[:8]:
            step(rows)
        outcomes += federation.weights()
    assert step.replays > 3
    assert_equal(outcomes, [outcomes[0]] * 4)


def test_transfers_saves_and_shares(cluster, session, site):
    x = seeded(40, 3)
    doubled = (x.to(site.device) * 2).T
    there = doubled[:, ::2].to(session.sites["site-01"].device) + 1
    assert torch.equal(there.cpu(), (x * 2).T[:, ::2] + 1)
    site.save("kept", {"x": doubled * 2}, overwrite=True)
    assert torch.equal((site.dataset("kept")["x"] + 1).cpu(), (x * 4).T + 1)
    token = fp.share(doubled * 4, lifetime_s=2)
    with cluster.connect() as other:
        assert torch.equal(other.adopt(token).add_(1).cpu(), (x * 8).T + 1)
        assert torch.equal(other.adopt(token).cpu(), (x * 8).T)


def test_the_gate_decides_and_the_audit_log_records(cluster, site):
    audit = Audit(load_site_config(cluster.config_path(site.name)).state)
    scans = site.dataset("chest")["scans"]
    for value in ((scans * 2)[3], scans[torch.arange(3).to(site.device) + 1].sum(0)):
        with pytest.raises(fp.ReleaseRefused):
            value.cpu()
    assert (scans * 0).sum().item() == 0
    with pytest.raises(fp.AccessDenied):
        scans.add_(1).sum().item()
    assert within(10, lambda: {"release", "refusal"} <= {entry.event for entry in audit.entries()})


BAD = {
    "index": lambda x, bad: x[bad],
    "index_select": lambda x, bad: x.index_select(1, bad),
    "gather": lambda x, bad: x.gather(1, bad[None].expand(3, 3)),
    "scatter": lambda x, bad: x.scatter(1, bad[None], 1.0),
    "index_add": lambda x, bad: x.index_add(0, bad, x),
    "index_put": lambda x, bad: x.index_put((bad,), x),
    "take": lambda x, bad: x.take(bad * 100),
    "embedding": lambda x, bad: F.embedding(bad, x),
    "one_hot": lambda x, bad: F.one_hot(bad, 4),
    "cross_entropy": lambda x, bad: F.cross_entropy(x, bad),
    "multi_margin_loss": lambda x, bad: F.multi_margin_loss(x, bad),
    "binary_cross_entropy": lambda x, bad: F.binary_cross_entropy(x / 0 * 0, x * 0),
    "bernoulli": lambda x, bad: torch.bernoulli(x + 9),
    "multinomial": lambda x, bad: torch.multinomial(x * 0, 1),
    "poisson": lambda x, bad: torch.poisson(x - 9),
    "normal": lambda x, bad: torch.normal(x, x - 9),
    "masked_scatter": lambda x, bad: x.masked_scatter(x > -9, x[0]),
    "repeat_interleave": lambda x, bad: x.repeat_interleave(bad, 0, output_size=3),
    "division": lambda x, bad: bad // (bad * 0),
}


def test_a_bad_value_fails_alone(site):
    x, bad = seeded(3, 4).to(site.device) * 1, torch.tensor([0, 9, 1]).to(site.device) * 1
    for call in BAD.values():
        site.manual_seed(0)
        with pytest.raises(fp.OperationFailed):
            call(x, bad).cpu()
        assert torch.equal((x + 1).cpu(), seeded(3, 4) + 1)


def test_a_bad_value_in_a_graph_fails_as_it_does_op_by_op(cluster, site):
    def step(state, classes):
        state.add_(torch.rand_like(state))
        loss = F.cross_entropy(programs.chain(state), classes)
        state.add_(torch.rand_like(state))
        return loss

    outcomes, known = [], len(logged(cluster, "graph captured"))
    for run in (step, fp.plan(step)):
        site.manual_seed(0)
        state = seeded(3, 4).to(site.device)
        losses = [run(state, torch.tensor([0, c, 1]).to(site.device)) for c in [2] * 6 + [9, 3]]
        with pytest.raises(fp.OperationFailed, match="target holds a value outside"):
            losses.pop(6).item()
        outcomes.append([state, *losses])
    assert_equal(*outcomes)
    assert logged(cluster, "graph captured")[known:]


def test_new_memory_is_zeroed(cluster, site):
    def step(secret):
        programs.chain(secret)
        return torch.empty_like(secret) + 0

    with cluster.connect() as other:
        for elements in (100, 1 << 20):
            torch.full((elements,), 7.0, device=other.sites[site.name].device)
            other.synchronize()
            assert not torch.empty(elements, device=site.device).cpu().any()
            plan, secret = fp.plan(step), torch.ones(elements, device=site.device)
            assert not any(plan(secret).cpu().any() for _ in range(7))


def test_a_generators_state_is_saved_and_a_cpus_is_refused(site):
    generators = torch.get_device_module(site.device)
    site.manual_seed(1)
    torch.rand(5, device=site.device)
    state = generators.get_rng_state(site.device).cpu()
    noise = torch.rand(5, device=site.device)
    generators.set_rng_state(state, site.device)
    assert torch.equal(noise.cpu(), torch.rand(5, device=site.device).cpu())
    with pytest.raises(RuntimeError):
        torch.Generator().set_state(state)
    generators.set_rng_state(torch.get_rng_state(), site.device)
    with pytest.raises(fp.OperationFailed, match="not the state of a GPU"):
        torch.rand(5, device=site.device).cpu()


@needs_gpu
def test_a_mark_waits_for_the_gpu(session, site):
    """The GPU needs far longer for this product than the site needs to queue it."""
    x = torch.ones(8192, 8192, device=site.device)
    (x @ x)[0, 0].item()
    began = time.perf_counter()
    product = x @ x
    session.synchronize()
    operations, operations_s_max = 2 * 8192**3, 200e12
    assert time.perf_counter() - began > operations / operations_s_max
    assert product[5, 5].item() == 8192


def test_graphs_are_charged_but_give_way_to_tensors(cluster, site):
    step, state = fp.plan(programs.chain), torch.ones(MB // 4, device=site.device)
    expected = state.clone()

    def replay():
        for _ in range(6):
            assert_equal([step(state), state], [programs.chain(expected), expected])
        return len(logged(cluster, "graph captured"))

    captured = replay()
    assert replay() == captured
    rest = torch.empty(1021 * MB, dtype=torch.uint8, device=site.device)
    assert rest[-1].item() == 0
    with pytest.raises(fp.QuotaExceeded):
        torch.empty(2 * MB, dtype=torch.uint8, device=site.device)[0].item()
    del rest
    assert within(20, lambda: replay() > captured)


@needs_gpu
@pytest.mark.skipif("PYTEST_XDIST_WORKER" in os.environ, reason="needs the GPU to itself")
def test_frees_and_teardown_give_the_gpus_memory_back(tmp_path, plain):
    """The executor stays busy with another session throughout."""

    def taken_bytes():
        assert small.sum().item() == 3
        return free_bytes - int(plain(programs.memory)[0])

    def spread(state):
        return sum([state + number for number in range(64)])

    with gpu_cluster(tmp_path, sites=1, executors_max=1) as cluster, cluster.connect() as other:
        small = torch.ones(3, device=other.sites["site-00"].device)
        small.sum().item()
        free_bytes, session = int(plain(programs.memory)[0]), cluster.connect()
        device = session.sites["site-00"].device
        held = torch.zeros(1024 * MB, dtype=torch.uint8, device=device)
        session.synchronize()
        assert taken_bytes() > 900 * MB
        del held
        assert within(5, lambda: taken_bytes() < 200 * MB)
        step, state = fp.plan(spread), torch.ones(4 * MB, device=device)
        for leave in (lambda: None, session.close):
            known = len(logged(cluster, "graph captured"))
            assert [step(state)[0].item() for _ in range(6)] == [64 * 65 / 2] * 6
            assert logged(cluster, "graph captured")[known:] and taken_bytes() > 900 * MB
            leave()
            assert within(5, lambda: taken_bytes() < 200 * MB)


def test_a_killed_site_loses_objects_and_keeps_saves(tmp_path):
    with gpu_cluster(tmp_path, sites=1) as cluster, cluster.connect() as session:
        site = session.sites["site-00"]
        held = seeded(5).to(site.device) * 2
        site.save("kept", {"x": held})
        cluster.kill(site.name)
        cluster.restart(site.name)
        with pytest.raises((fp.ObjectLost, fp.SiteUnreachable)):
            held.cpu()
        site = session.reopen(site)
        assert torch.equal((site.dataset("kept")["x"] * 2).cpu(), seeded(5) * 4)


@needs_gpu
def test_a_device_side_assertion_ends_one_executor_and_gives_no_data(tmp_path):
    """The site is started without its check of indices, as if that had a gap."""
    gap = "stand_in.kernels.checks.ranges_for = lambda kernel: []"
    with gpu_cluster(tmp_path, gap, sites=1) as cluster, cluster.connect() as other:
        bystander = torch.ones(3, device=other.sites["site-00"].device)
        other.synchronize()
        session = cluster.connect()
        site = session.sites["site-00"]
        picked = torch.ones(3, device=site.device).take(torch.tensor([9]).to(site.device))
        with pytest.raises(fp.ObjectLost):
            picked.cpu()
        assert bystander.sum().item() == 3
        assert torch.ones(3, device=session.reopen(site).device).sum().item() == 3
        session.close()


def test_the_fork_server_leaves_cuda_alone():
    program = "import torch, farpoint.site.executor_process; assert not torch.cuda.is_initialized()"
    subprocess.run([sys.executable, "-c", program], check=True)
