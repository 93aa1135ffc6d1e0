"""Where a program on pointers still differs from the CPU in silence."""

import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor

import pytest
import torch
from torch import nn

import farpoint as fp
from tests.coverage.comparison import assert_matches
from tests.pointers.test_generators import draw, through_a_file

pytestmark = pytest.mark.timeout(120)


def differs(reason):
    return pytest.mark.xfail(raises=AssertionError, strict=True, reason=reason)


@differs("a thread that lives on may be driving a site of its own")
def test_fork_rng_undoes_the_draws_of_a_pool_that_outlives_it(session):
    def program(device):
        with ThreadPoolExecutor(1) as pool:
            with torch.random.fork_rng():
                pool.submit(torch.rand, 2, device=device).result()
            return torch.rand(2, device=device)

    assert_matches(program, session)


@differs("a state covers the draws of the thread that took it")
@pytest.mark.parametrize("form", ["taken in a pool", "bytes alone", "seeded"])
def test_going_back_undoes_the_draws_of_another_thread(session, form):
    def program(device):
        with ThreadPoolExecutor(1) as pool:
            if form == "taken in a pool":
                state = pool.submit(torch.get_rng_state).result()
                torch.rand(2, device=device)
                pool.submit(torch.set_rng_state, state).result()
            else:
                state = torch.tensor(torch.get_rng_state().tolist(), dtype=torch.uint8)
                pool.submit(torch.rand, 2, device=device).result()
                if form == "seeded":
                    torch.default_generator.manual_seed(torch.initial_seed())
                else:
                    torch.set_rng_state(state)
            return torch.rand(2, device=device)

    assert_matches(program, session)


@differs("a move copies, and not every write to the original can be seen")
@pytest.mark.parametrize("form", ["in place", "through data", "to a slice"])
def test_a_write_to_a_reference_to_a_buffer_reaches_its_module(session, form):
    def program(device):
        weight = torch.ones(3)
        loss = nn.CrossEntropyLoss(weight).to(device)
        {"in place": weight, "through data": weight.data, "to a slice": weight[1:]}[form].mul_(2)
        return loss.weight

    assert_matches(program, session)


@differs("a buffer may have been given to modules at several sites, so it cannot follow one")
def test_a_reference_to_a_buffer_follows_its_module(session):
    def program(device):
        norm = nn.BatchNorm1d(4)
        mean = norm.running_mean
        norm.to(device)(torch.randn(3, 4).to(device))
        return mean

    assert_matches(program, session)


@differs("a site's device is not the CPU")
def test_any_code_that_tests_for_the_cpu_takes_that_branch(session):
    def program(device):
        x = torch.randn(64).to(device)
        return x / 3 if x.device.type == "cpu" else x * (1 / 3)

    assert_matches(program, session)


@differs("the number of casts differs, and so the precision in which gradients are added")
@pytest.mark.parametrize("form", ["copied view", "moved for each use", "fetched view"])
def test_a_moved_weight_is_cast_as_often_as_on_the_cpu(session, form):
    def program(device):
        leaf = torch.randn(8, 8)
        if form == "copied view":
            leaf = leaf.t().to(device, copy=True)
        elif form == "fetched view":
            leaf = leaf.to(device).t().cpu()
        leaf.requires_grad_()
        uses = [leaf.to(device) if form == "moved for each use" else leaf for _ in range(3)]
        with torch.autocast("cpu"):
            product = uses[0] @ uses[1] @ uses[2]
        return torch.autograd.grad(product.float().square().sum(), leaf)

    assert_matches(program, session)


@differs("autograd rebuilds a subclass's view by its own call, and the CPU's with `as_strided`")
def test_the_gradient_of_a_view_of_a_written_base_has_that_base_s_strides(session):
    def program(device):
        leaf = torch.randn(3, 4).to(device).t().requires_grad_()
        base = leaf * 2
        row = base[1]
        base.mul_(3)
        return torch.autograd.grad(row.sum(), leaf)

    assert_matches(program, session)


@differs("whether it was written at the first site between the two moves is not known")
def test_modules_that_go_to_another_site_one_by_one_go_on_sharing_a_buffer(session):
    def program(device):
        last = "cpu" if device.type == "cpu" else session.sites["site-01"].device
        one, other = nn.BatchNorm1d(4), nn.BatchNorm1d(4)
        other.running_mean = one.running_mean
        for target in (device, last):
            one.to(target)
            other.to(target)
        one(torch.randn(3, 4).to(last))
        return other.running_mean

    assert_matches(program, session)


@pytest.mark.xfail(raises=TypeError, strict=True, reason="on the CPU it would miss later writes")
def test_a_plain_view_of_a_constant_is_an_array_in_a_replica(session):
    model = nn.Module()
    model.register_buffer("grid", torch.ones(2))
    model.spacing = model.grid[:1]
    (replica,) = fp.replicate(model, [session.sites["site-00"]])
    assert replica.spacing.numpy().tolist() == [1]


@differs("the bytes hold nothing of a site's generator, and may be newer than the seed")
def test_bytes_that_are_restored_after_a_seed_reach_the_site(session):
    def program(device):
        torch.rand(2, device=device)
        saved = torch.get_rng_state().tolist()
        torch.manual_seed(5)
        torch.set_rng_state(torch.tensor(saved, dtype=torch.uint8))
        return torch.rand(2, device=device)

    assert_matches(program, session)


@differs("it cannot be told from what `weight_norm` leaves behind")
def test_a_kept_result_of_a_parameter_passes_gradients_in_a_replica(session):
    model = nn.Linear(2, 2)
    model.shifted = model.bias + 1
    (replica,) = fp.replicate(model, [session.sites["site-00"]])
    (replica.bias.cpu() + replica.shifted).sum().backward()
    assert replica.bias.grad.tolist() == [2, 2]


class ViewedOnce(nn.Linear):
    gain = None

    def forward(self, x):
        if self.gain is None:
            self.gain = self.bias[0]
        return super().forward(x) * self.gain


@differs("it cannot be told from a view that each forward pass makes anew")
def test_a_view_that_the_first_forward_keeps_is_tied_in_a_trainer_s_model(make_cluster):
    cluster = make_cluster(sites=1, rtt_ms=0)
    cluster.add_dataset("site-00", "d", {"x": torch.ones(128, 2)})
    cluster.grant("site-00", "d", release="aggregates")
    with cluster.connect() as session:
        trainer = fp.Trainer(
            session,
            ViewedOnce(2, 2),
            "d",
            loss=lambda model, batch: model(batch["x"]).square().mean(),
            optimizer=lambda model: torch.optim.SGD(model.parameters(), 0.1),
        )
        trainer.fit(2)
        model = trainer.model()
    nn.init.constant_(model.bias, 7)
    assert model.gain.item() == 7


@pytest.mark.xfail(raises=fp.SiteUnreachable, strict=True, reason="a restore dials each site in it")
def test_a_restored_state_needs_no_site_that_is_not_used():
    with fp.LocalCluster(sites=2, rtt_ms=0) as cluster:
        with cluster.connect() as session:
            draw(session.sites["site-01"])
            state = through_a_file(torch.get_rng_state())
        cluster.kill("site-01")
        torch.set_rng_state(state)
        with cluster.connect() as session:
            draw(session.sites["site-00"])
            session.synchronize()


@differs("a session's sites start from the seed, of which a state has no part")
def test_a_state_that_is_taken_between_sessions_repeats_the_next_one_s_draws(cluster):
    torch.manual_seed(1)
    state, draws = torch.get_rng_state(), []
    for _ in range(2):
        torch.set_rng_state(state)
        with cluster.connect() as session:
            draws.append(draw(session.sites["site-00"]))
    assert draws[0] == draws[1]


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="Dynamo traces Farpoint's wrapper")
def test_compiled_code_reads_a_state_that_was_restored_before_connecting(session, tmp_path):
    draw(session.sites["site-00"])
    torch.save(torch.get_rng_state(), tmp_path / "state")
    program = """
import sys, torch, farpoint
torch.set_rng_state(torch.load(sys.argv[1]))
torch.compile(lambda x: x + torch.get_rng_state()[0], backend="eager")(torch.ones(1))
"""
    assert subprocess.run([sys.executable, "-c", program, tmp_path / "state"]).returncode == 0


@differs("the view is rebuilt on a gradient that has no offset")
def test_a_write_through_as_strided_with_an_offset_into_a_base_that_has_one(session):
    def program(device):
        weight = torch.arange(8.0, device=device).requires_grad_()
        base = (weight * 2)[1:].detach()
        base.copy_(weight[1:])
        base[1:4].as_strided([1], [1], 3).mul_(3)
        return torch.autograd.grad(base.square().sum(), weight)

    assert_matches(program, session)


@differs("the view is rebuilt on the new data, whatever its offset")
def test_a_kept_view_s_gradient_after_its_base_took_data_at_another_offset(session):
    def program(device):
        weight = torch.ones(4, device=device, requires_grad=True)
        view = weight[:2]
        weight.data = torch.ones(8, device=device)[4:]
        with torch.no_grad():
            weight.add_(1)
        return torch.autograd.grad(view.sum(), weight)

    assert_matches(program, session)
