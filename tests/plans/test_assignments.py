"""A function that assigns pointers to attributes, items and `.data`."""

import random
import types

import pytest
import torch

import farpoint as fp
from tests.plans.twins import compare, dataset, draw_rows, network, trainer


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
def test_assignments_are_replayed(device, assign):
    def program(plan):
        model, zero = network(device), torch.zeros((), device=device)
        train = trainer(model, torch.optim.AdamW(model.parameters()), *dataset(device))
        state = types.SimpleNamespace(total=zero + 0, same=zero + 1, pair=(zero + 2, zero + 3))
        step, seen = plan(lambda rows: assign(state, model, train(rows))), []
        for _ in range(20):
            step(draw_rows())
            seen.append(dict(vars(state)))
        return seen, [(each, each.grad) for each in model.parameters()]

    assert compare(program).replays >= 18


@pytest.mark.parametrize("seed", range(40))
def test_random_assignments_among_aliases(device, seed):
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

    assert compare(program).replays >= 15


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
        assert step.replays == 38
