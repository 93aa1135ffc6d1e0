"""Assignments and new batches cost no snapshot, and leave the one that a new snapshot would be."""

import argparse
import collections
import dataclasses
import random
import types

import pytest
import torch

import farpoint as fp
from farpoint.client.plans import reach
from farpoint.client.plans.scopes import Scopes
from tests.plans.twins import compare, dataset, draw_rows, network, trainer


@pytest.fixture
def snapshots(monkeypatch):
    """Counts them, and checks each snapshot that a call relies on against a new one."""
    taken, snapshot, scope_of = [], reach.snapshot, Scopes._scope

    def checked(self, key, roots):
        scope = scope_of(self, key, roots)
        fresh, world = (
            snapshot(self._function, roots, self.package, self._fingerprints, self.leads),
            scope.world,
        )
        assert fresh.fingerprint is world.fingerprint
        for name in ("pointers", "leaves", "storages"):
            assert list(map(id, getattr(fresh, name))) == list(map(id, getattr(world, name)))
        for name in ("pointer_numbers", "storage_numbers", "locations", "revisits"):
            assert getattr(fresh, name) == getattr(world, name)
        return scope

    monkeypatch.setattr(reach, "snapshot", lambda *args: taken.append(1) or snapshot(*args))
    monkeypatch.setattr(Scopes, "_scope", checked)
    return taken


def keep_the_loss(state, model, loss):
    state.total = loss


def add_up(state, model, loss):
    state.total = state.total + loss


def carry_a_pair(state, model, loss):
    state.pair = state.pair[1] * 0.5 + loss, state.pair[0] + 1


def assign_twice(state, model, loss):
    state.total = state.same = state.total + state.same + loss


def replace_data(state, model, loss):
    for parameter in model.parameters():
        parameter.data = parameter.data * 0.9


@pytest.mark.parametrize(
    "assign", [keep_the_loss, add_up, carry_a_pair, assign_twice, replace_data]
)
def test_assignments_cost_no_snapshot(device, snapshots, assign):
    def program(plan):
        model, zero = network(device), torch.zeros((), device=device)
        train = trainer(model, torch.optim.AdamW(model.parameters()), *dataset(device))
        state = types.SimpleNamespace(total=zero + 0, same=zero + 1, pair=(zero + 2, zero + 3))
        step, seen = plan(lambda rows: assign(state, model, train(rows))), []
        for _ in range(20):
            step(draw_rows())
            seen.append(dict(vars(state)))
        return seen, [(each, each.grad) for each in model.parameters()]

    assert compare(program).replays >= 16
    assert len(snapshots) <= 5


@pytest.mark.parametrize("seed", range(40))
def test_random_assignments_among_aliases(device, snapshots, seed):
    def program(plan):
        chance, weight = random.Random(seed), torch.ones(2, device=device, requires_grad=True)
        slots = [torch.randn(2).to(device) for _ in range(3)]
        moves = [[chance.randrange(n) for n in (3, 3, 9)] for _ in range(chance.randint(1, 3))]

        def move(target, source, how, given):
            value = slots[source]
            if how == 8:
                slots[target].data = value * 0.5
            else:
                new = [value + 1, value + given, value * 2, value, value[:], given, weight.grad]
                slots[target] = [*new, weight.grad[:]][how]

        @plan
        def step(given, doubles):
            weight.grad = None
            (weight * slots[0] * (2 if doubles else 1)).sum().backward()
            for each in moves:
                move(*each, given)
            slots[2].add_(1)

        seen = []
        for _ in range(30):
            step(torch.randn(2).to(device), chance.random() < 0.2)
            seen.append([each.clone() for each in (*slots, weight.grad)])
            if chance.random() < 0.1:
                slots[chance.randrange(3)] = chance.choice([*slots, slots[0][:], slots[1] + 0])
        return seen

    compare(program, is_replayed=False)


@dataclasses.dataclass
class Batch:
    scans: torch.Tensor
    rows: torch.Tensor
    gain: float

    def scaled(self):
        return self.scans[self.rows] * self.gain


class Encoding(collections.UserDict):
    def scaled(self):
        return self["scans"][self["rows"]] * self["gain"]


@pytest.mark.parametrize("kind", [Batch, Encoding, types.SimpleNamespace, argparse.Namespace])
def test_a_new_batch_object_costs_no_snapshot(device, snapshots, kind):
    def program(plan):
        model, (scans, _) = network(device), dataset(device, 128)
        scaled = getattr(kind, "scaled", Batch.scaled)
        step, seen = plan(lambda n, batch, k: model(scaled(batch)).detach() * n + k), []
        for n in range(20):
            batch = kind(scans=scans[n + 1 : n + 65], rows=draw_rows(), gain=n / 7)
            seen += [step(n / 3, batch, k=n / 11), scaled(batch)]
        return seen

    assert compare(program).replays == 17
    assert len(snapshots) == 1


def _assign_to(batch, _):
    batch.scans = batch.scans + 1


@pytest.mark.parametrize(
    "function",
    [_assign_to, lambda batch, _: batch.scans * 2, lambda one, other: one.scans * (one is other)],
)
def test_a_batch_that_only_replays_as_an_object(device, function):
    def program(plan):
        step, seen = plan(function), []
        for n in range(40):
            one = types.SimpleNamespace(scans=torch.randn(2).to(device), name=f"scan {n}")
            other = one if n % 8 == 7 else types.SimpleNamespace(scans=one.scans, name=one.name)
            seen += [step(one, other if function.__code__.co_varnames[1] != "_" else 0), one.scans]
        return seen

    assert compare(program).replays >= 15


def test_a_batch_that_is_also_captured(device):
    def program(plan):
        x = torch.ones(2, device=device)
        own = types.SimpleNamespace(scans=x)
        step = plan(lambda batch: batch.scans * (2 if batch is own else own.scans.numel() * 5))
        return [step(types.SimpleNamespace(scans=x)) for _ in range(5)], step(own)

    assert compare(program).replays == 3


def test_a_function_that_swaps_an_object_among_its_arguments(device):
    def program(plan):
        x, layers = torch.ones(2, device=device), [torch.nn.Tanh(), torch.nn.Sigmoid()]
        step = plan(lambda layers, x: layers.reverse() or x + 1)
        return [(step(layers, x), layers[0](x)) for _ in range(9)]

    assert "changes its arguments" in compare(program, is_replayed=False).reason


def test_an_assigned_pointer_of_another_session_renews_no_id_of_this_one(cluster, device):
    with cluster.connect() as other:
        weights = [torch.full((2,), float(index), device=device) for index in range(40)]
        strangers = [torch.ones(2, device=other.sites["site-00"].device) for _ in weights]
        state, weight = types.SimpleNamespace(last=strangers[0]), weights[20]

        @fp.plan
        def step(stranger):
            state.last = stranger
            return weight * 2

        assert [step(each).tolist() for each in strangers[1:]] == [[40, 40]] * 39
        assert step.replays == 37
