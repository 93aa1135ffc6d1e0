"""A failure inside a replay poisons exactly what it would op by op."""

import random

import pytest
import torch
from torch import nn, optim

import farpoint as fp
from tests.plans.twins import compare, dataset, draw_rows, network


def outcome(tensor):
    try:
        return tensor.detach().cpu()
    except fp.FarpointError as error:
        return type(error).__name__, str(error).partition(" (first issued")[0]


def test_a_bad_label_spares_the_forward_pass_and_the_generator(device):
    def program(plan):
        model = network(device, nn.BatchNorm1d(8), nn.Dropout())
        optimizer, (scans, _) = optim.AdamW(model.parameters()), dataset(device)

        @plan
        def step(rows, labels):
            optimizer.zero_grad()
            logits = model(scans[rows])
            nn.functional.cross_entropy(logits, labels.to(device)).backward()
            optimizer.step()
            return logits.detach()

        logits = [step(draw_rows(), torch.full((8,), label)) for label in [0, 1, 2] * 4 + [99]]
        spared = [logits, model[1].running_mean, torch.rand(2, device=device)]
        with pytest.raises(fp.OperationFailed, match="Target 99"):
            model[0].weight.cpu()
        return spared

    assert compare(program).skips >= 6


def _bump(index, source):
    source.view(-1)[index]
    index.add_(1).remainder_(4)
    return source * 2


MOVES = [
    lambda a, b, place, scale: a + b,
    lambda a, b, place, scale: torch.tanh(a) * 0.5,
    lambda a, b, place, scale: a.mul_(0.75),
    lambda a, b, place, scale: a.add_(b * 0.25),
    lambda a, b, place, scale: torch.add(a, b, alpha=scale),
    lambda a, b, place, scale: a.add_(b + 1, alpha=scale),
    lambda a, b, place, scale: a + torch.rand_like(b),
    lambda a, b, place, scale: a + b.view(-1)[place],
    lambda a, b, place, scale: a.index_fill_(1, place, 2.0),
    lambda a, b, place, scale: a + b.sum(0),
    lambda a, b, place, scale: _bump(place * 1, a),
]
LENT_MOVES = [
    lambda a, b, place, scale: (a * 0.5).sigmoid() + b,
    lambda a, b, place, scale: nn.functional.gelu(a + b) * 0.5,
    lambda a, b, place, scale: (a - b).clamp_max(scale).neg(),
]


@pytest.mark.parametrize("seed", range(50))
def test_random_programs_fail_as_they_do_op_by_op(device, seed):
    # Wide tensors go through the native loop a tile at a time.
    shape = (4, 4) if seed % 2 else (4, 2048)
    moves = MOVES
    if seed >= 40:  # Wider ones go tile by tile, and reuse a block's spent inputs.
        shape, moves = (4, 17_001), MOVES + LENT_MOVES
    draw = random.Random(seed).randrange
    script = [(draw(len(moves)), draw(n), draw(n), draw(3), draw(3)) for n in range(4, 28)]

    def program(plan):
        state = [torch.randn(shape, device=device) for _ in range(4)]

        @plan
        def step(places, scales):
            values, places = list(state), [place.to(device) for place in places]
            for move, a, b, place, scale in script:
                values.append(moves[move](values[a], values[b], places[place], scales[scale]))
            return values[::3]

        for number in range(6):
            places = [torch.tensor([(number + each) % 4]) for each in range(3)]
            scales = [0.1 * number + each for each in (0.01, 0.02, 0.03)]
            if number == 5:
                places[seed % 3].fill_(10**6)
                scales[seed % 3] = 1e300
            results = step(places, scales)
        return [outcome(each) for each in (*results, *state, torch.rand(2, device=device))]

    assert compare(program).recordings == 1


def test_what_a_failed_replay_spares_keeps_its_label(cluster, session):
    cluster.add_dataset("site-00", "spared", {"scans": torch.randn(64, 4)})
    cluster.grant("site-00", "spared", release="aggregates")
    site = session.sites["site-00"]
    scans = site.dataset("spared")["scans"]

    def program(plan):
        copy, table = torch.zeros(16, 4, device=site.device), torch.ones(4, device=site.device)

        @plan
        def step(rows, place):
            rows = rows.to(site.device) + 0
            repeated = rows.remainder(2)
            few, many = scans[repeated] * 2, scans[rows] * 2
            copy.copy_(many)
            repeated.copy_(rows)
            early = many.sum(0)
            return table[place], early, few.sum(0), many.sum(0), many + 1, copy

        for place in [0, 1, 2, 3] * 2 + [99]:
            results = step(torch.arange(16) + place % 7, torch.tensor([place, place]))
        seen = list(map(outcome, results))
        kinds = [each[0] if type(each) is tuple else None for each in seen]
        refused = "ReleaseRefused"
        assert kinds == ["OperationFailed", None, refused, None, refused, refused]
        return seen

    assert compare(program).skips >= 2
