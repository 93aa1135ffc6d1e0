"""Random programs over records, made of operations under which no record's part can cancel."""

import random

import torch
from torch.nn import functional as F

ROWS, WIDTH = 24, 4


def chosen(rng, shape, put):
    """Zeros and ones that the researcher picked, sometimes the same along an axis."""
    shape = [size if rng.random() < 0.7 else 1 for size in shape]
    generator = torch.Generator().manual_seed(rng.randrange(1 << 30))
    with torch.utils._python_dispatch._disable_current_modes():
        mask = (torch.rand(shape, generator=generator) < rng.choice([0.1, 0.6])).double()
    return put(mask)


def some_slice(rng, size):
    start = rng.choice([0, 0, rng.randrange(size)])
    return slice(start, rng.choice([size, rng.randint(start + 1, size)]), rng.choice([1, 1, 2]))


def view_of(rng, a):
    axis = rng.randrange(a.dim())
    divisors = [d for d in range(1, a.shape[axis] + 1) if a.shape[axis] % d == 0]
    return rng.choice(
        [
            lambda: a[(slice(None),) * axis + (some_slice(rng, a.shape[axis]),)],
            lambda: a.select(axis, rng.randrange(a.shape[axis])),
            lambda: a.transpose(axis, 0),
            lambda: a.unflatten(axis, (rng.choice(divisors), -1)),
            lambda: a.flatten(axis),
            lambda: a.unsqueeze(axis).expand(*a.shape[:axis], rng.choice([2, 24]), *a.shape[axis:]),
            lambda: a.unfold(axis, rng.choice(divisors), rng.choice(divisors)),
            lambda: a.as_strided(
                (rng.choice([4, 12, 24]), rng.choice([1, 2, 4])),
                (rng.choice([0, 1, 3, 4, 5, 8]), rng.choice([0, 1, 2, 4])),
                rng.choice([0, 1, 2, 4]),
            ),
        ]
    )()


def written(rng, target, value):
    target = target.clone() if rng.random() < 0.5 else torch.zeros_like(target)
    for _ in range(rng.randint(1, 2)):
        state = rng.getstate()
        part = view_of(rng, target)
        if rng.random() < 0.7:
            rng.setstate(state)
        rng.choice([part.copy_, part.add_, part.mul_])(view_of(rng, value))
    return target


def index_for(rng, size, count, put):
    """A mask, or positions that are in order, all equal or random, for `count` places."""
    kind = rng.randrange(4)
    if kind == 0 and count <= size:
        places = rng.sample(range(size), count)
        return put(torch.tensor([place in places for place in range(size)]))
    pick = [lambda at: at % size, lambda at: 0, lambda at: rng.randrange(size)][kind % 3]
    return put(torch.tensor([pick(at) for at in range(count)]))


def indexed(rng, a, axis, put):
    sizes = a.shape[axis : axis + rng.randint(1, 2)]
    count = rng.choice([*sizes, 12])
    return a[(slice(None),) * axis + tuple(index_for(rng, size, count, put) for size in sizes)]


def placed(rng, a, axis, put):
    """One axis of `a`, written through one or two indices into zeros or ones."""
    count = a.shape[axis]
    sizes = [rng.choice([2, count, count + 1]) for _ in range(rng.randint(1, 2))]
    base = rng.choice([a.new_zeros, a.new_ones])(*a.shape[:axis], *sizes, *a.shape[axis + 1 :])
    indices = [None] * axis + [index_for(rng, size, count, put) for size in sizes]
    return torch.ops.aten.index_put(base, indices, a, rng.random() < 0.7)


def operation(rng, pool, put):
    a = rng.choice([*pool[-2:], rng.choice(pool)])
    alike = [b for b in pool if b is not a and b.shape[-1:] == a.shape[-1:]]
    b = rng.choice(alike if alike and rng.random() < 0.8 else pool)
    axis = rng.randrange(a.dim())
    size = a.shape[axis]

    def positions(count):
        spread = rng.choice([2, size, size])
        return put(torch.tensor([rng.randrange(min(spread, size)) for _ in range(count)]))

    return rng.choice(
        [
            *[lambda: view_of(rng, a)] * 5,
            *[lambda: a.sum(axis, keepdim=rng.random() < 0.3)] * 2,
            lambda: a.mean(axis),
            lambda: a + b,
            lambda: a * b,
            lambda: a * rng.choice([0, 2]),
            lambda: a * chosen(rng, a.shape, put),
            lambda: chosen(rng, a.shape, put),
            lambda: torch.ones_like(a),
            lambda: torch.zeros_like(a),
            lambda: a.clone(),
            lambda: a[: len(b)] * b[: len(a)],
            lambda: a[-len(b) :] + b[: len(a)],
            lambda: torch.ones_like(a[:1]).expand_as(a) * chosen(rng, a.shape[1:], put),
            lambda: a.unsqueeze(1) * a.unsqueeze(0),
            lambda: a.flip(axis),
            lambda: a.roll(1, axis),
            lambda: a.tril(),
            lambda: a.repeat([rng.choice([1, 2, 6]) for _ in a.shape]),
            lambda: F.pad(a, (rng.randint(-1, 2), rng.randint(0, 2))),
            lambda: torch.cat([a, b], axis),
            lambda: torch.stack([a, b], axis),
            lambda: torch.stack([part * rng.choice([0, 1]) for part in a.unbind(axis)], axis),
            lambda: torch.cat(a.split(rng.randint(1, size), axis), rng.randrange(a.dim())),
            lambda: sum(a.split(rng.choice([1, 2, 6]), axis)),
            lambda: a.index_select(axis, positions(rng.choice([size, 30]))),
            lambda: a[chosen(rng, a.shape[: axis + 1], put).expand(a.shape[: axis + 1]) > 0],
            lambda: torch.zeros_like(a).index_add(axis, positions(size), a),
            *[lambda: indexed(rng, a, axis, put), lambda: placed(rng, a, axis, put)] * 2,
            lambda: a.index_copy(axis, positions(size), b),
            lambda: a.gather(axis, chosen(rng, a.shape, put).long().expand_as(a)),
            lambda: a.scatter_add(axis, chosen(rng, a.shape, put).long(), b),
            lambda: torch.ops.aten.select_backward(a, (*a.shape, 12), -1, rng.randrange(12)),
            *[lambda: written(rng, a, b)] * 3,
        ]
    )()


def run(seed, records, put=lambda tensor: tensor, length=12):
    """Every value that the program of this seed makes, and its sums along each axis."""
    rng, pool = random.Random(seed), [records]
    for _ in range(length):
        try:
            value = operation(rng, pool, put)
        except (RuntimeError, IndexError, ValueError):
            continue
        if value.dim() and 0 < value.numel() <= 20_000 and value.dim() <= 5:
            pool.append(value)
    return pool + [value.sum(axis) for value in pool for axis in (None, *range(value.dim()))]
