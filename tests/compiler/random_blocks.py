"""Seeded random programs over views of a few storages, rich in steps that have recipes."""

import random

import torch
from torch.nn import functional

from tests.compiler.blocks import Tracer

aten = torch.ops.aten

SMALL_SHAPES = ((), (1,), (7,), (33,), (5, 4), (4, 5), (32, 32), (32, 4), (17, 64), (1, 32))
SMALL_SHAPES += ((12, 7), (3, 8, 20))
LARGE_SHAPES = ((), (2049,), (70, 96), (96, 70), (300, 256), (76_800,), (5, 12, 700), (132, 500))
ONE_THREAD_ELEMENTS_MAX = 32_768
SPECIAL = (0.0, -0.0, 1.0, float("inf"), -float("inf"), 1e-40, -1e-45, 3e38)
SCALARS = (0.1, -0.7, 0.5, 2.5, 0.0, -0.0, 1.0, 1e-8, 1e-42, 0, 1, -1, 3, 259, -70_001, 2**25 + 3)
RARE_SCALARS = (float("nan"), -float("nan"), float("inf"), 1e39, 2**60 + 2**36 + 1)
OTHER_DTYPES = (torch.float64, torch.bfloat16, torch.float16, torch.int64, torch.int32, torch.uint8)
UNARY = "neg abs relu tanh sqrt exp log sin cos erf sigmoid".split()  # noqa: SIM905
UNARY += "sigmoid reciprocal rsqrt expm1 log2 atan erfc sign round sinh".split()  # noqa: SIM905
BINARY = ("add", "sub", "mul", "div")


class Program:
    """Runs random calls under a tracer. Those that PyTorch refuses are left out."""

    def __init__(self, seed, shapes):
        self.random = random.Random(seed)
        self.generator = torch.Generator().manual_seed(seed)
        self.shapes = self.random.sample(shapes, 3)
        self.special_share = self.random.choice((0, 0, 0.0002, 0.01, 0.3))
        self.elements = 3 * max(torch.Size(shape).numel() for shape in self.shapes) + 40
        usual = self.random.choice((torch.float32,) * 4 + (torch.float64, torch.bfloat16))
        self.pool = [self.data().to(usual) for _ in range(4)]
        if usual == torch.float64:
            self.pool = [tensor / 3 for tensor in self.pool]
        self.pool.append(self.data().nan_to_num().to(self.random.choice(OTHER_DTYPES)))
        self.indices = torch.randint(4, (400,), generator=self.generator)
        self.indices[self.random.randrange(400)] = self.random.choice((0, 0, -1, -100))
        self.made = []

    def data(self):
        values = torch.randn(self.elements, generator=self.generator)
        special = torch.tensor(SPECIAL)
        nans = torch.tensor([0x7FC00001, -0x3FFF00, 0x7F800123], dtype=torch.int32)
        choices = torch.cat([special, nans.view(torch.float32)])
        picks = choices[torch.randint(len(choices), values.shape, generator=self.generator)]
        chosen = torch.rand(values.shape, generator=self.generator) < self.special_share
        return torch.where(chosen, picks, values)

    def tensor(self, shape):
        count, pick = torch.Size(shape).numel(), self.random
        recent = [tensor for tensor in self.made[-6:] if tensor.shape == shape]
        if recent and pick.random() < 0.65:
            return pick.choice(recent)
        fitting = [t for t in self.made if t.numel() >= count and t.is_contiguous()]
        common = self.pool[: 4 if pick.random() < 0.9 else 5]
        flat = pick.choice(fitting if fitting and pick.random() < 0.5 else common).view(-1)
        room = len(flat) - count
        start = min(room, pick.choice((0, 0, count, 1, 16, count // 2, pick.randrange(40))))
        kind = pick.random()
        if kind < 0.1 and self.elements > ONE_THREAD_ELEMENTS_MAX:
            flat = flat.clone()  # PyTorch lets a write overlap such a view, and its threads race.
        if kind < 0.05 and 2 * count <= len(flat):
            return flat[: 2 * count : 2].view(shape)
        if kind < 0.1:
            return flat[start].expand(shape)
        if kind < 0.25 and len(shape) == 2:
            return flat[start : start + count].view(shape[::-1]).t()
        return flat[start : start + count].view(shape)

    def scalar(self):
        if self.random.random() < 0.2:
            size = 10 ** self.random.uniform(-3, 9)
            return self.random.choice((size, -size, round(size), -round(size)))
        return self.random.choice(RARE_SCALARS if self.random.random() < 0.02 else SCALARS)

    def other(self, shape, writes=False):
        kind = self.random.random()
        if kind < 0.3:
            return self.scalar()
        if 0.45 < kind < 0.6:
            whole = self.tensor(shape)
            if writes and self.elements > ONE_THREAD_ELEMENTS_MAX:
                whole = whole.clone()  # As above: PyTorch's own threads would race.
            part = whole[tuple(slice(self.random.choice((1, None))) for _ in shape)]
            return self.random.choice((part, part.expand(shape), self.tensor(part.shape)))
        return self.tensor(() if kind < 0.4 else shape[-1:] if kind < 0.45 else shape)

    def rows(self, count):
        start = self.random.randrange(100)
        return self.indices[start : start + count]

    def elementwise(self, x):
        pick, shape = self.random, x.shape
        suffix = pick.choice(("", "", "_"))

        def method(name):
            return getattr(x, name + suffix)

        return pick.choice(
            (
                lambda: method(pick.choice(UNARY))(),
                lambda: method(pick.choice(BINARY))(self.other(shape, suffix)),
                lambda: method(pick.choice(BINARY))(self.other(shape, suffix)),
                lambda: method(pick.choice(BINARY[:2]))(
                    self.other(shape, suffix), alpha=self.scalar()
                ),
                lambda: self.other(shape) * x,
                lambda: self.other(shape) + x,
                lambda: self.scalar() - x,
                lambda: method("lerp")(self.tensor(shape), self.scalar()),
                lambda: method(pick.choice(("addcmul", "addcdiv")))(
                    self.tensor(shape), self.tensor(shape), value=self.scalar()
                ),
                lambda: getattr(aten, pick.choice(("gelu", "silu", "elu", "mish")) + suffix)(x),
                lambda: functional.gelu(x, approximate="tanh"),
                lambda: method(pick.choice(("pow", "clamp_min", "fmod", "copysign")))(
                    self.other(shape, suffix)
                ),
                lambda: method("pow")(pick.choice((2, 3.0, 0.5, -1.0, 1.0, 0))),
                lambda: torch.where(
                    x > self.other(shape), x, self.tensor(pick.choice((shape, ())))
                ),
                lambda: (x * 1).masked_fill_(self.tensor(shape) < 0, self.scalar()),
                lambda: aten.silu_backward(x, self.tensor(shape)),
                lambda: aten.tanh_backward(x, self.tensor(shape)),
                lambda: aten.sigmoid_backward(x, self.tensor(shape)),
                lambda: aten.threshold_backward(x, self.tensor(shape), self.scalar()),
            )
        )()

    def structured(self, x):
        pick, shape = self.random, x.shape
        width = pick.choice((1, 4, 32, 32, 20, 52))
        axis = pick.randrange(-1, max(len(shape), 1))
        return pick.choice(
            (
                lambda: x.mm(self.tensor((shape[1], width))),
                lambda: torch.addmm(self.tensor((width,)), x, self.tensor((shape[1], width))),
                lambda: x.bmm(self.tensor((shape[0], shape[2], width))),
                lambda: functional.max_pool2d(x, (pick.randint(1, 3), pick.randint(1, 3))),
                lambda: aten._prelu_kernel_backward(x, self.tensor(shape), self.tensor(()))[axis],
                lambda: x.log_softmax(-1),
                lambda: aten._log_softmax_backward_data(x, self.tensor(shape), 1, x.dtype),
                lambda: torch.zeros_like(x),
                lambda: x.zero_(),
                lambda: x.sum([0], keepdim=pick.random() < 0.5),
                lambda: x.mean(),
                lambda: torch.cat([x, self.tensor(shape)], axis),
                lambda: torch.stack([x, self.tensor(shape)], axis),
                lambda: x.clone(),
                lambda: x.copy_(self.tensor(shape)),
                lambda: x[self.rows(width)],
                lambda: x.index_select(0, self.rows(width)),
                lambda: torch.ones_like(x),
                lambda: torch.rand_like(x),
                lambda: x.normal_(),
                lambda: x.to(pick.choice(OTHER_DTYPES)),
                lambda: functional.cross_entropy(x, self.rows(shape[0])),
                lambda: aten.nll_loss_backward(
                    self.tensor(()), x, self.rows(shape[0]), None, 1, -100, self.tensor(())
                ),
            )
        )()

    def trace(self, calls):
        pick = self.random
        with Tracer(as_input=lambda: pick.random() < 0.5) as tracer:
            shape = self.shapes[0]
            for _ in range(calls):
                shape = pick.choice(self.shapes) if pick.random() < 0.2 else shape
                call = self.elementwise if pick.random() < 0.7 else self.structured
                try:
                    self.made.append(call(self.tensor(shape)))
                except (RuntimeError, IndexError, ValueError):
                    continue
        return tracer.finish([tensor for tensor in self.made if pick.random() < 0.2])

    def spoiled(self, traced):
        """Other inputs and values, with which some steps may fail."""
        inputs, values = traced.fresh_inputs(), list(traced.values)
        for tensor in inputs:
            if tensor.dtype == torch.int64:
                tensor.view(-1)[self.random.randrange(min(130, tensor.numel()))] = 10**9
        for index, value in enumerate(values):
            if type(value) is float and self.random.random() < 0.1:
                values[index] = 1e39
        return inputs, values
