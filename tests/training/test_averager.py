"""`fp.Averager` in a hand-written loop."""

import copy
import io
import itertools
import time

import pytest
import torch
from torch import nn, optim

import farpoint as fp
from farpoint.training import coded_sum
from tests.training.one_machine import ChangesOnOneMachine, add_wards, loss, scans_of


def nadam(parameters):
    return optim.NAdam(parameters, lr=0.01)


CHOICES = [
    {"bits": 1},
    {"bits": 8, "overlap": True},
    {"overlap": True, "outer_optimizer": nadam},
    {"bits": 4, "outer_optimizer": nadam},
]
choices = pytest.mark.parametrize("choice", CHOICES, ids=lambda each: "-".join(each))


def wide(dtype=torch.float32):
    """Large enough that every site adds up a share, even in one bit."""
    with torch.random.fork_rng():
        torch.default_generator.manual_seed(1)
        return nn.Sequential(nn.Linear(12, 4001), nn.Tanh(), nn.Linear(4001, 2)).to(dtype)


class Loop:
    def __init__(self, models, datasets):
        self.models, self.datasets = models, datasets
        self.descend = fp.plan(self._descend)

    def _descend(self):
        for model, data in zip(self.models, self.datasets, strict=True):
            batch = {"scans": data["scans"][:16].to(model[0].bias.dtype)}
            loss(model, batch | {"labels": data["labels"][:16]}).backward()
            with torch.no_grad():
                for parameter in model.parameters():
                    parameter -= 0.01 * parameter.grad
            model.zero_grad()

    def run(self, steps, averager):
        for _ in range(steps):
            self.descend()
            averager.step()


def at_sites(session, wards, model):
    sites = list(session.sites.values())
    return Loop(fp.replicate(model, sites), [site.dataset(wards) for site in sites])


def assert_equals_one_machine(loop, model, steps, every, **choice):
    names = [f"site-0{number}" for number in range(len(loop.models))]
    plain = Loop([copy.deepcopy(model) for _ in names], list(map(scans_of, names)))
    parameters = {number: list(each.parameters()) for number, each in enumerate(plain.models)}
    rounds = ChangesOnOneMachine(parameters[0], lambda own: sum(own) / len(own), **choice)
    for step in range(1, steps + 1):
        plain._descend()
        if step % every == 0:
            rounds.end_round(parameters)
    for got, wanted in zip(loop.models, plain.models, strict=True):
        torch.testing.assert_close(
            got.state_dict(), wanted.state_dict(), rtol=0, atol=0, check_device=False
        )
    return rounds.common_weights(parameters)


@choices
def test_it_equals_one_machine_with_its_python_skipped(session, wards, choice):
    loop = at_sites(session, wards, wide())
    averager = fp.Averager(loop.models, 2, **choice)
    loop.run(24, averager)
    common = assert_equals_one_machine(loop, wide(), 24, 2, **choice)
    assert all(map(torch.equal, [each.cpu() for each in averager.common_weights()], common))
    assert all(plan.skips >= 4 for plan in averager._means.plans)


@pytest.mark.parametrize("dtype", [torch.float64, torch.bfloat16])
def test_other_types(session, wards, dtype):
    loop = at_sites(session, wards, wide(dtype))
    loop.run(4, fp.Averager(loop.models, bits=4, overlap=True))
    assert_equals_one_machine(loop, wide(dtype), 4, 1, bits=4, overlap=True)


def test_gradients_between_two_plans_with_all_python_skipped(session, wards):
    def train(loop, average, wrap):
        def backward():
            for model, data in zip(loop.models, loop.datasets, strict=True):
                model.zero_grad()
                loss(model, {field: values[:16] for field, values in data.items()}).backward()

        optimizers = [optim.AdamW(model.parameters()) for model in loop.models]
        plans = wrap(backward), wrap(lambda: [each.step() for each in optimizers])
        for _ in range(12):
            plans[0](), average(), plans[1]()
        return plans

    def plain_average():
        parameters = dict(enumerate(list(model.parameters()) for model in plain.models))
        means = rounds.mean_gradients(parameters)
        for own in parameters.values():
            torch._foreach_copy_([each.grad for each in own], means)

    loop = at_sites(session, wards, wide())
    averager = fp.Averager(loop.models, bits=4, gradients=True)
    plans = train(loop, averager.step, fp.plan)
    plain = Loop([wide() for _ in session.sites], list(map(scans_of, session.sites)))
    rounds = ChangesOnOneMachine(list(wide().parameters()), lambda own: sum(own) / 3, bits=4)
    train(plain, plain_average, lambda step: step)
    assert torch.equal(loop.models[2][0].weight.cpu(), plain.models[2][0].weight)
    assert all(plan.skips >= 4 for plan in (*plans, *averager._means.plans))


def test_it_may_be_called_inside_a_plan(session, wards):
    loop = at_sites(session, wards, wide())
    averager = fp.Averager(loop.models, 3, bits=1, overlap=True)
    step = fp.plan(lambda: loop.run(1, averager))
    for _ in range(20):
        step()
    assert_equals_one_machine(loop, wide(), 20, 3, bits=1, overlap=True)


@pytest.mark.parametrize("overlap", [False, True])
def test_the_route_changes_no_bit(session, wards, monkeypatch, overlap):
    summers, routes = itertools.cycle([(0, 1, 2), (2,), (0, 1)]), set()
    monkeypatch.setattr(coded_sum, "summers_of", lambda *_: next(summers))
    monkeypatch.setattr(coded_sum, "PIECE_BYTES", 50_000)
    monkeypatch.setattr(coded_sum, "ROUTE_ROUNDS", 2)
    loop = at_sites(session, wards, wide())
    averager = fp.Averager(loop.models, bits=1, overlap=overlap)
    for _ in range(8):
        loop.run(1, averager)
        routes.add(averager._means._routing.route)
    assert len(routes) == 3
    assert_equals_one_machine(loop, wide(), 8, 1, bits=1, overlap=overlap)


@choices
def test_a_file_resumes_it_at_any_step(session, wards, choice):
    loop = at_sites(session, wards, wide())
    averager = fp.Averager(loop.models, 3, **choice)
    for steps in (2, 2, 4, 1):
        loop.run(steps, averager)
        states = [each.state_dict() for each in (averager, *loop.models)]
        torch.save(states, file := io.BytesIO())
        states = torch.load(io.BytesIO(file.getvalue()), map_location="cpu")
        loop = at_sites(session, wards, wide())
        for model, state in zip(loop.models, states[1:], strict=True):
            model.load_state_dict(state)
        averager = fp.Averager(loop.models, 3, **choice)
        averager.load_state_dict(states[0])
    loop.run(6, averager)
    assert_equals_one_machine(loop, wide(), averager.steps, 3, **choice)


def test_with_overlap_sites_compute_while_the_mean_cannot_arrive(make_cluster):
    cluster = make_cluster(sites=2, rtt_ms=2)
    add_wards(cluster)
    with cluster.connect() as session:
        loop = at_sites(session, "ward", wide())
        averager = fp.Averager(loop.models, 6, bits=1, overlap=True)
        loop.run(11, averager)
        session.synchronize()
        cluster.cut("site-00", "site-01")
        loop.run(3, averager)
        for model in loop.models:
            assert fp.fetch(model[0].weight.isfinite().all()).result(timeout=20)
        cluster.heal()
        loop.run(10, averager)
        assert_equals_one_machine(loop, wide(), 24, 6, bits=1, overlap=True)


def test_fewer_bytes_cross_the_link(make_cluster):
    def received_bytes():
        session.synchronize()
        since_s = site.activity().at_s
        # The second report from now was made after all had arrived.
        for _ in range(2):
            while site.activity().at_s == since_s:
                time.sleep(0.05)
            since_s = site.activity().at_s
        return site.activity().received_bytes

    cluster = make_cluster(sites=3, rtt_ms=0)
    with cluster.connect() as session:
        site, model = session.sites["site-00"], nn.Linear(1000, 1000)
        models = fp.replicate(model, session.sites)
        averager, before = fp.Averager(models, bits=1), received_bytes()
        for _ in range(10):
            for each in models.values():
                each.weight.data.add_(torch.randn_like(each.weight))
            averager.step()
        exact_bytes = 10 * model.weight.nbytes * 4 / 3
        assert exact_bytes / 50 < received_bytes() - before < exact_bytes / 28


def test_with_no_choice_it_takes_the_weighted_mean_of_what_it_is_given():
    models = {"a": nn.Linear(2, 2), "b": nn.Linear(2, 2)}
    before = {key: copy.deepcopy(model) for key, model in models.items()}
    given = {key: [model.weight] for key, model in models.items()}
    averager = fp.Averager(given, 2, weights={"b": 3, "a": 1})
    averager.step()
    assert torch.equal(models["b"].weight, before["b"].weight)
    averager.step()
    for key, model in models.items():
        assert torch.equal(model.weight, (before["a"].weight + 3 * before["b"].weight) / 4)
        assert torch.equal(model.bias, before[key].bias)


def test_error_feedback_loses_nothing_in_either_direction():
    """Later rounds with no change of their own deliver what the first one left out."""
    weights = [torch.zeros(512) for _ in range(3)]
    averager = fp.Averager([[each] for each in weights], bits=4)
    moves = torch.randn(3, 512, generator=torch.Generator().manual_seed(0))
    torch._foreach_add_(weights, list(moves))
    for _ in range(8):
        averager.step()
    torch.testing.assert_close(weights[0], moves.mean(0), rtol=0, atol=1e-5)


def test_the_gate_holds_back_a_change_from_too_few_records(session, wards):
    loop = at_sites(session, wards, wide())
    averager = fp.Averager(loop.models, bits=1)
    loop.datasets[1] = {field: values[:1] for field, values in loop.datasets[1].items()}
    loop.run(1, averager)
    with pytest.raises(fp.ReleaseRefused):
        loop.models[0][0].weight.cpu()
    with pytest.raises(fp.ReleaseRefused):
        for _ in range(20):
            session.synchronize()


def test_sites_that_start_apart_are_refused_before_any_change():
    models = [nn.Linear(2, 2), nn.Linear(2, 2)]
    averager = fp.Averager(models, bits=4)
    with pytest.raises(ValueError, match="weights differed"):
        averager.step()
    assert averager.steps == 0


def test_another_averager_s_state_is_refused():
    models = [wide(), wide()]
    with pytest.raises(ValueError, match="differs in bits: 4, not 1"):
        fp.Averager(models, bits=1).load_state_dict(fp.Averager(models, bits=4).state_dict())


@pytest.mark.parametrize(
    ("arguments", "message"),
    [
        ({"bits": 2}, "give 8, 4 or 1"),
        ({"bits": True}, "give 8, 4 or 1"),
        ({"gradients": True}, "takes bits"),
        ({"gradients": True, "bits": 4, "every": 2}, "no every"),
        ({"every": 0}, "every is 0"),
        ({"overlap": 1}, "True or False"),
        ({"weights": [1]}, "1 weights for 2"),
        ({"outer_optimizer": optim.Adam}, "must be a function"),
        ({"outer_optimizer": lambda _: None}, "not an Optimizer"),
        ({"outer_optimizer": lambda own: optim.Adam(own[:1])}, "exactly the parameters"),
        ({"models": wide()}, "one site's"),
        ({"models": []}, "nothing to average"),
        ({"models": [torch.ones(2), torch.ones(2)]}, "a module or a list of tensors"),
        ({"models": [nn.Linear(2, 2), nn.Linear(2, 3)]}, "shape"),
        ({"models": [[torch.ones(2).long()]] * 2, "bits": 1}, "floating-point"),
    ],
)
def test_mistakes(arguments, message):
    with pytest.raises((TypeError, ValueError), match=message):
        fp.Averager(**{"models": [wide(), wide()]} | arguments)
