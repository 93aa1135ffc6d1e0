"""The rules against an independent measure: which records move each element of a result."""

import itertools
import os
import random

import pytest
import torch
from torch.nn import functional as F
from torch.utils._python_dispatch import _disable_current_modes

from farpoint.site.policy.labels import Source, holds_any
from farpoint.site.policy.labels.label import of_field
from tests.gate import programs
from tests.gate.programs import ROWS, WIDTH, some_slice
from tests.gate.wards import DATASET, MIN_RECORDS, LocalWard

PROGRAMS = int(os.environ.get("FARPOINT_GATE_PROGRAMS", 160))
SHARDS = 2
RECORDS = torch.rand(ROWS, WIDTH, generator=torch.Generator().manual_seed(0)).double() + 1


def ordinary(seed, records):
    """A batch through layers and augmentation, with all sums and gradients. Nothing can cancel."""
    rng, weights = random.Random(seed), []
    values = [records.clone().requires_grad_()]

    def weight(*shape):
        with _disable_current_modes():
            drawn = torch.rand(shape, generator=torch.Generator().manual_seed(len(weights)))
            weights.append((drawn.double() + 0.5).requires_grad_())
        return weights[-1]

    def some_rows(a):
        return torch.tensor(rng.choices(range(len(a)), k=rng.choice([1, 3, 30])))

    def mask(a):
        return torch.tensor([rng.random() < 0.4 for _ in range(len(a) - 1)] + [True])

    def piece_by_piece(a):
        buffer, size = torch.zeros_like(a), rng.choice([1, 5])
        for start in range(0, len(a), size):
            buffer[start : start + size] = a[start : start + size] * 2
        return buffer

    steps = [
        lambda a: F.linear(a, weight(3, a.shape[1]), weight(3)),
        lambda a: F.conv1d(a[:, None], weight(2, 1, 1), weight(2)).flatten(1),
        lambda a: F.interpolate(a[:, None], size=5, mode="linear")[:, 0],
        lambda a: F.pad(a, (1, 0), value=1.0).flip(1) * weight(a.shape[1] + 1),
        lambda a: a[some_slice(rng, len(a))],
        lambda a: a[some_rows(a)],
        lambda a: a[mask(a)],
        lambda a: a.flip(0),
        lambda a: a.repeat(2, 1),
        lambda a: a.repeat_interleave(3, 0),
        lambda a: a.t().contiguous().t(),
        lambda a: torch.cat([a, a.square()], rng.randrange(2)),
        lambda a: torch.cat([part * 2 for part in a.split(rng.choice([1, 5]))]),
        lambda a: torch.stack([row.square() for row in a]),
        lambda a: torch.stack([a, a * 3]).mean(0),
        piece_by_piece,
    ]
    for _ in range(rng.randint(2, 6)):
        values.append(rng.choice(steps)(values[-1]))
    # A mask is counted only where each record still has one row.
    growing = (a for a, b in itertools.pairwise(values) if len(b) > len(a))
    single = next(growing, values[-1])
    masked = (single * mask(single)[:, None]).sum(0)
    values[-1].square().sum().backward()
    sums = [value.sum(axis) for value in values for axis in (None, 0, 1)]
    return [*values, masked, *sums, values[0].grad, *(each.grad for each in weights)]


def labelled(run, seed):
    """Each value's label, whether it may leave, and the records behind its few-record elements."""
    with LocalWard() as ward:
        ward.relabel(RECORDS, of_field(Source(DATASET, MIN_RECORDS), "x", ROWS, 8 * WIDTH))
        found = [(ward.label(value), ward.may_leave(value)) for value in run(seed, RECORDS)]
    factors = 1 + torch.eye(ROWS)[:, :, None] / 2
    values, *changed = (run(seed, RECORDS * factor) for factor in (1, *factors))
    for at, (label, may_leave) in enumerate(found):
        moved = torch.stack([others[at] != values[at] for others in changed]).reshape(ROWS, -1)
        exposed = moved[:, moved.sum(0) < MIN_RECORDS].any(1).nonzero().flatten().tolist()
        yield label, may_leave, exposed


@pytest.mark.parametrize("shard", range(SHARDS))
def test_no_released_element_of_an_ordinary_program_rests_on_few_records(shard):
    released, leaks = 0, []
    for seed in range(shard, PROGRAMS, SHARDS):
        for at, (label, may_leave, exposed) in enumerate(labelled(ordinary, seed)):
            released += may_leave and not label.is_open
            leaks += [(seed, at)] * (may_leave and bool(exposed))
    assert not leaks
    assert released > PROGRAMS


@pytest.mark.parametrize("run", [ordinary, programs.run], ids=["ordinary", "contrived"])
@pytest.mark.parametrize("shard", range(SHARDS))
def test_a_withdrawal_finds_every_record_that_a_value_holds(run, shard):
    checked, missed = 0, []
    for seed in range(shard, PROGRAMS, SHARDS):
        for at, (label, may_leave, exposed) in enumerate(labelled(run, seed)):
            if may_leave and exposed:
                break  # The program has passed a record off as an aggregate on purpose.
            checked += len(exposed)
            missed += [(seed, at, row) for row in exposed if not holds_any(label, DATASET, [row])]
    assert not missed
    assert checked > 10 * PROGRAMS
