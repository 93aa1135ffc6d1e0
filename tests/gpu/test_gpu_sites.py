"""Sites that compute on a GPU, through the public interface."""

import copy
import subprocess
import sys
import time

import pytest
import torch
import torch.nn.functional as F
from torch import nn

import farpoint as fp
from farpoint import reference
from tests.system.helpers import MB, within

pytestmark = pytest.mark.skipif(not torch.cuda.is_available(), reason="needs a GPU")
SCANS = reference.synthetic_scans(0)


@pytest.fixture(scope="module")
def cluster():
    """All of a site's sessions share one executor, and so one CUDA context."""
    settings = {"device": "cuda", "executors_max": 1, "session_memory_bytes": 4096 * MB}
    with fp.LocalCluster(sites=2, rtt_ms=0, **settings) as shared:
        for name in shared.site_names:
            shared.add_dataset(name, "chest", SCANS)
            shared.grant(name, "chest", release="aggregates")
        yield shared


@pytest.fixture
def site(session):
    return session.sites["site-00"]


def seeded(*shape):
    return torch.randn(shape, generator=torch.Generator().manual_seed(0))


def test_results_are_those_of_plain_pytorch_on_the_gpu(site):
    def work(x):
        return torch.tanh(x @ x.T / 16).softmax(1)[:, 3:].sum(0)

    x = seeded(300, 256)
    assert torch.equal(work(x.to(site.device)).cpu(), work(x.cuda()).cpu())


def test_a_storage_keeps_its_values_between_the_host_and_the_gpu(site):
    def work(x):
        x = x.clone()
        row = x[2]
        x.mul_(2)
        x.tril_()
        row.add_(1)
        return x[x > 0].sum() + x.median() + x.view(torch.int32)[1, 1] % 7

    x = seeded(6, 6).round()
    assert work(x.to(site.device)).item() == work(x).item()


def test_transfers_saves_and_shares(cluster, session, site):
    x = seeded(40, 3)
    doubled = (x.to(site.device) * 2).T
    there = doubled.to(session.sites["site-01"].device) + 1
    assert torch.equal(there.cpu(), (x * 2).T + 1)
    site.save("kept", {"x": doubled * 2}, overwrite=True)
    assert torch.equal((site.dataset("kept")["x"] + 1).cpu(), (x * 4).T + 1)
    token = fp.share(doubled * 4)
    with cluster.connect() as other:
        assert torch.equal((other.adopt(token) + 1).cpu(), (x * 8).T + 1)


def test_datasets_are_read_and_gated(site):
    scans, rows = site.dataset("chest")["scans"], torch.arange(0, 640, 10)
    local = SCANS["scans"].cuda()
    for work in (
        lambda x: x[rows].mean(0),
        lambda x: x[32:96].sum(0),
        lambda x: (x * 2)[rows].sum(),
    ):
        assert torch.equal(work(scans).cpu(), work(local).cpu())
    with pytest.raises(fp.ReleaseRefused):
        (scans * 2)[3].cpu()


BAD = {
    "index": lambda x, bad: x[bad],
    "index_select": lambda x, bad: x.index_select(1, bad),
    "gather": lambda x, bad: x.gather(1, bad[None]),
    "scatter": lambda x, bad: x.scatter(1, bad[None], 1.0),
    "index_add": lambda x, bad: x.index_add(0, bad, x),
    "index_put": lambda x, bad: x.index_put((bad,), x),
    "take": lambda x, bad: x.take(bad * 100),
    "embedding": lambda x, bad: F.embedding(bad, x),
    "cross_entropy": lambda x, bad: F.cross_entropy(x, bad),
    "binary_cross_entropy": lambda x, bad: F.binary_cross_entropy(x + 9, x * 0),
    "bernoulli": lambda x, bad: torch.bernoulli(x + 9),
    "multinomial": lambda x, bad: torch.multinomial(x * 0, 1),
    "poisson": lambda x, bad: torch.poisson(x - 9),
    "normal": lambda x, bad: torch.normal(x, x - 9),
    "division": lambda x, bad: bad // (bad * 0),
}


@pytest.mark.parametrize("name", BAD)
def test_a_bad_value_fails_alone(cluster, site, name):
    site.manual_seed(0)
    executors = cluster.executor_pids(site.name)
    x, bad = seeded(3, 4).to(site.device) * 1, torch.tensor([0, 9, 1]).to(site.device) * 1
    with pytest.raises(fp.OperationFailed):
        BAD[name](x, bad).cpu()
    assert torch.equal((x + 1).cpu(), seeded(3, 4) + 1)
    assert cluster.executor_pids(site.name) == executors


def test_kernels_for_the_cpu_alone_name_their_cure(site):
    lstm, x = nn.LSTM(4, 5), seeded(3, 2, 4)
    remote, there = copy.deepcopy(lstm).to(site.device), x.to(site.device)
    with pytest.raises(fp.OperationFailed, match=r"mkldnn\.enabled = False"):
        remote(there)[0].cpu()
    with torch.backends.mkldnn.flags(enabled=False, allow_tf32=None):
        torch.testing.assert_close(remote(there)[0].cpu(), lstm(x)[0])
    with pytest.raises(fp.OperationFailed, match=r"SDPBackend\.MATH"):
        F.scaled_dot_product_attention(*[there[None]] * 3).cpu()
    with nn.attention.sdpa_kernel(nn.attention.SDPBackend.MATH):
        attended = F.scaled_dot_product_attention(*[there[None]] * 3).cpu()
    torch.testing.assert_close(attended, F.scaled_dot_product_attention(*[x[None]] * 3))


def test_new_memory_is_zeroed(session, site):
    for elements in (100, 1 << 22):
        torch.full((elements,), 7.0, device=site.device)
        session.synchronize()
        assert not torch.empty(elements, device=site.device).cpu().any()


def test_each_session_has_its_own_generator(cluster, site):
    expected = torch.Generator("cuda").manual_seed(3)
    site.manual_seed(3)
    with cluster.connect() as other:
        rival = other.sites[site.name]
        rival.manual_seed(4)
        for _ in range(3):
            drawn = torch.empty(50, device=site.device).normal_().cpu()
            assert torch.equal(drawn, torch.randn(50, generator=expected, device="cuda").cpu())
            torch.randn(9, device=rival.device).cpu()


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


def _network(dropout):
    torch.manual_seed(0)
    return nn.Sequential(
        nn.Unflatten(1, (1, 16, 16)),
        nn.Conv2d(1, 8, 3, padding=1),
        nn.BatchNorm2d(8),
        nn.ReLU(),
        nn.MaxPool2d(2),
        nn.Conv2d(8, 8, 3),
        nn.GroupNorm(2, 8),
        nn.Flatten(),
        nn.Dropout(dropout),
        nn.LayerNorm(288),
        nn.Linear(288, 4),
    )


def _train(model, data, wrap, make_optimizer, between=lambda: None):
    optimizer = make_optimizer(model.parameters())
    schedule = torch.optim.lr_scheduler.CosineAnnealingLR(optimizer, 12)

    @wrap
    def step(rows):
        optimizer.zero_grad()
        loss = F.cross_entropy(model(data["scans"][rows]), data["labels"][rows])
        loss.backward()
        optimizer.step()
        return loss.detach()

    losses = []
    for rows in reference.shuffled_batches(0)[:12]:
        losses.append(step(rows))
        schedule.step()
        between()
    return [item.detach().cpu() for item in (*losses, *model.state_dict().values())], step


@pytest.mark.parametrize("optimizer", [torch.optim.AdamW, torch.optim.SGD])
def test_replay_equals_op_by_op_beside_another_session(cluster, site, optimizer):
    outcomes = []
    with cluster.connect() as other:
        rival = other.sites[site.name]

        def disturb():
            site.dataset("chest")
            torch.rand(3, device=rival.device).cpu()

        for wrap in (lambda step: step, fp.plan):
            model = _network(0.3).to(site.device)
            site.manual_seed(7)
            outcome, step = _train(model, site.dataset("chest"), wrap, optimizer, disturb)
            outcomes.append(outcome)
    assert step.replays > 6
    assert all(map(torch.equal, *outcomes))


def test_a_plan_that_averages_equals_op_by_op(session):
    sites, outcomes = list(session.sites.values()), []
    for wrap in (lambda step: step, fp.plan):
        models = fp.replicate(reference.Classifier(), sites)
        federation = reference.Federation(models, [s.dataset("chest") for s in sites], fp.average)
        step = wrap(federation.shared_step)
        for rows in reference.shuffled_batches(0)[:8]:
            step(rows)
        outcomes += [weights.cpu() for weights in federation.weights()]
    assert step.replays > 3
    assert all(torch.equal(outcome, outcomes[0]) for outcome in outcomes)


def test_training_is_close_to_the_cpus(site):
    model = _network(0).to(site.device)
    remote, _ = _train(model, site.dataset("chest"), fp.plan, torch.optim.SGD)
    local, _ = _train(_network(0), SCANS, lambda step: step, torch.optim.SGD)
    torch.testing.assert_close(remote, local, rtol=1e-3, atol=1e-4)


def test_sessions_that_share_a_graph_keep_their_own_values(cluster, site):
    def step(state):
        state.add_(torch.tanh(state * 1.5 + 1) * 0.1)
        return state * 2

    with cluster.connect() as other:
        states = [seeded(64).to(site.device), (seeded(64) + 1).to(other.sites[site.name].device)]
        expected = [state.cpu().cuda() for state in states]
        plans, kept = [fp.plan(step), fp.plan(step)], []
        for _ in range(8):
            kept += [(p(s), step(e)) for p, s, e in zip(plans, states, expected, strict=True)]
        assert all(torch.equal(ours.cpu(), theirs.cpu()) for ours, theirs in kept)


def test_a_mark_waits_for_the_gpu(session, site):
    """The GPU needs far longer for these products than the site needs to queue them."""
    x = torch.ones(8192, 8192, device=site.device)
    (x @ x)[0, 0].item()
    began = time.perf_counter()
    total = (x @ x).sum()
    session.synchronize()
    elapsed_s = time.perf_counter() - began
    operations, operations_s_max = 2 * 8192**3, 200e12
    assert elapsed_s > operations / operations_s_max
    assert total.item() == 8192**3


def test_the_quota_counts_gpu_memory_and_it_goes_back(session, site):
    def free_bytes():
        return torch.cuda.mem_get_info()[0]

    torch.zeros(1, device=site.device).item()
    before = free_bytes()
    held = torch.zeros(3072 * MB, dtype=torch.uint8, device=site.device)
    session.synchronize()
    assert free_bytes() < before - 2500 * MB
    with pytest.raises(fp.QuotaExceeded):
        (held + 1)[0].item()
    del held
    assert within(10, lambda: free_bytes() > before - 100 * MB)


def test_a_device_side_assertion_loses_objects_and_gives_no_data(
    make_cluster, monkeypatch, tmp_path
):
    """The site is started without its check of indices, as if that had a gap."""
    (tmp_path / "sitecustomize.py").write_text(
        "from farpoint.site.gpu import checks\nchecks._CHECKS.clear()\n"
    )
    monkeypatch.setenv("PYTHONPATH", ":".join([str(tmp_path), *sys.path]))
    cluster = make_cluster(sites=1, rtt_ms=0, device="cuda", executors_max=1)
    first, second = cluster.connect(), cluster.connect()
    site = first.sites["site-00"]
    bystander = torch.ones(3, device=second.sites["site-00"].device)
    second.synchronize()
    torch.ones(3, device=site.device).index_select(0, torch.tensor([9]).to(site.device))
    with pytest.raises(fp.ObjectLost):
        first.synchronize()
    with pytest.raises(fp.ObjectLost):
        bystander.cpu()
    assert torch.ones(3, device=first.reopen(site).device).sum().item() == 3
    first.close()
    second.close()


def test_the_fork_server_leaves_cuda_alone():
    program = "import torch, farpoint.site.executor_process; assert not torch.cuda.is_initialized()"
    subprocess.run([sys.executable, "-c", program], check=True)
