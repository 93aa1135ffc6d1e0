"""Random programs with layers, forward and backward, against the records that move each result."""

import os
import random

import pytest
import torch
from torch.nn import functional as F
from torch.utils._python_dispatch import _disable_current_modes

from farpoint.site.policy.labels import Source
from farpoint.site.policy.labels.label import of_field
from tests.gate.programs import ROWS, WIDTH
from tests.gate.wards import MIN_RECORDS, LocalWard

PROGRAMS = int(os.environ.get("FARPOINT_GATE_PROGRAMS", 120))
SHARDS = 3


def layer(rng, a, weight):
    """Records lie along axis 0. No weight is zero, so no record's part can cancel."""
    cube = a.reshape(len(a), a.shape[1] if a.dim() > 1 else 1, -1)
    _, channels, length = cube.shape
    kernel = rng.choice([1, min(2, length), length])
    return rng.choice(
        [
            lambda: F.linear(a, weight(3, a.shape[-1]), weight(3)),
            lambda: F.conv1d(cube, weight(2, channels, kernel), weight(2)),
            lambda: F.conv1d(cube, weight(channels, 1, kernel), groups=channels),
            lambda: F.conv1d(weight(2, channels, length), cube),
            lambda: F.conv_transpose1d(cube, weight(channels, 2, 2), stride=2),
            lambda: F.batch_norm(cube, weight(channels).detach(), weight(channels).detach()),
            lambda: F.avg_pool1d(cube, kernel) * weight(1),
            lambda: F.interpolate(cube, size=rng.choice([1, 3]), mode="linear"),
            lambda: F.pad(cube, (1, 0), mode="replicate"),
            lambda: F.unfold(cube[..., None], (kernel, 1)),
            lambda: F.prelu(-cube.abs(), weight(channels)).neg(),
            lambda: cube @ weight(len(cube), length, 2),
            lambda: F.mse_loss(a, -weight(a.shape[-1]).expand_as(a), reduction="none"),
            lambda: a * weight(*[rng.choice([1, size]) for size in a.shape]),
        ]
    )()


def run(seed, records, put=lambda tensor: tensor):
    """A chain's values, their sums, and the gradients of the last sum."""
    rng, values, weights = random.Random(seed), [records], []

    def weight(*shape):
        with _disable_current_modes():
            drawn = torch.rand(shape, generator=torch.Generator().manual_seed(len(weights)))
            drawn = drawn.double() + 0.5
        weights.append(put(drawn).requires_grad_())
        return weights[-1]

    for _ in range(rng.randint(2, 6)):
        a = values[-1]
        make = rng.choice(
            [
                *[lambda a=a: layer(rng, a, weight)] * 4,
                lambda a=a: a[put(torch.tensor(rng.choices(range(len(a)), k=rng.choice([3, 30]))))],
            ]
        )
        try:
            value = make()
        except (RuntimeError, IndexError, ValueError):
            continue
        if value.dim() and 0 < value.numel() <= 5000:
            values.append(value)
    loss = values[-1].square().sum()
    if loss.requires_grad:
        loss.backward()
    sums = [value.sum(axis) for value in values for axis in range(value.dim())]
    return [loss, *values, *sums, *(w.grad for w in weights if w.grad is not None)]


@pytest.mark.parametrize("shard", range(SHARDS))
def test_no_released_element_depends_on_only_a_few_records(shard):
    records = torch.rand(ROWS, WIDTH, generator=torch.Generator().manual_seed(0)).double() + 1
    aggregates, leaks = 0, []
    for seed in range(shard, PROGRAMS, SHARDS):
        with LocalWard() as ward:
            ward.relabel(records, of_field(Source("ward", MIN_RECORDS), "x", ROWS, 8 * WIDTH))
            released = [
                at for at, v in enumerate(run(seed, records, ward.put)) if ward.may_leave(v)
            ]
        values = run(seed, records)
        counts = {at: torch.zeros(values[at].shape) for at in released}
        for row in range(ROWS):
            changed = records.clone()
            changed[row] *= 1.5
            others = run(seed, changed)
            for at in released:
                counts[at] += others[at] != values[at]
        aggregates += sum(bool(count.any()) for count in counts.values())
        leaks += [(seed, at) for at, n in counts.items() if ((n > 0) & (n < MIN_RECORDS)).any()]
    assert not leaks
    assert aggregates > PROGRAMS // SHARDS
