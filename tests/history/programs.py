"""What each step of a program means, in plain PyTorch. Clients and the reference both run this."""

import contextlib
import hashlib
import math
from concurrent.futures import ThreadPoolExecutor

import torch
import torch.nn.functional as F
from torch.utils.checkpoint import checkpoint

DATASET = "chest"
RECORDS, FEATURES, CLASSES, BATCH = 256, 24, 4, 16
PLAN_SIZE = 32
BALLAST_BYTES = 16 << 20
"""More than all of a session's other objects together, so that a site's byte count shows it."""


def _autocast_gradient(a, b):
    """The first pass leaves a cast of the weight in autocast's cache."""
    weight = a.clone().requires_grad_()
    with torch.autocast("cpu"):
        with torch.no_grad():
            target = (b @ weight).sin()
        loss = ((b @ weight).tanh() * target).mean()
    return torch.autograd.grad(loss, weight)[0].tanh()


COMPUTATIONS = {
    "product": lambda a, b: torch.tanh(a @ b),
    "blend": lambda a, b: a * 0.25 - b.sigmoid(),
    "softmax": lambda a, b: (a + b).softmax(0),
    "select": lambda a, b: torch.where(a > b, a, b.cumsum(1).sin()),
    "centre": lambda a, b: a - b.mean(1, keepdim=True),
    "autocast": _autocast_gradient,
}
VIEWS = {
    "transpose": (1, lambda a: a.t()),
    "detach": (1, lambda a: a.detach()),
    "corner": (4, lambda a: a[1 : 1 + len(a) // 4, -(len(a) // 4) :]),
    "sparse": (4, lambda a: a[::4, 1::4]),
}
"""By how much each divides the size of a square, and the view."""
# None is idempotent, so a write that runs twice shows.
WRITES = {
    "add": lambda a, b: a.add_(b.tanh()),
    "scale": lambda a, b: a.mul_(b.sigmoid() + 0.5),
    "row": lambda a, b: a[1].sub_(b[:, 0].cos()),
}
PLAN_STYLES = ("plain", "plain", "counting", "reading", "looping", "threaded", "raising")
"""Only a plain plan's Python can be skipped. The others run theirs, and are matched."""


def noise(seed, *shape):
    return torch.randn(shape, generator=torch.Generator().manual_seed(seed))


def scans_of(site):
    seed = sum(site.encode())
    labels = noise(seed + 1, RECORDS, CLASSES).argmax(1)
    return {"scans": noise(seed, RECORDS, FEATURES), "labels": labels}


def digest(tensor):
    described = f"{tensor.dtype}{tuple(tensor.shape)}".encode()
    return hashlib.sha256(described + tensor.detach().numpy().tobytes()).hexdigest()[:16]


class Machine:
    """Steps take their operands, then the call's sites and arguments, and return their results.

    A subclass says where tensors live: `to`, `device`, `plan`, `mean`, `scans` and `generator`.
    """

    def upload(self, sites, size, seed):
        return [self.to(noise(seed, size, size), sites[0])]

    def compute(self, a, b, sites, kind):
        return [COMPUTATIONS[kind](a, b)]

    def view(self, a, sites, kind):
        return [VIEWS[kind][1](a)]

    def write(self, b, a, sites, kind):
        WRITES[kind](a, b)

    def move(self, a, sites):
        return [self.to(a, sites[1])]

    def average(self, *values, sites, weights):
        # No layout is promised for a mean, and later sums depend on it in their last bit.
        return [mean.contiguous() for mean in self.mean(values, weights)]

    def draw(self, generator, sites, size):
        with self.generator(generator):
            return [torch.randn(size, size, device=self.device(sites[0]))]

    def scramble(self, a, generator, sites):
        with self.generator(generator):
            a.add_(torch.bernoulli(a.sigmoid()))

    def recompute(self, a, generator, sites):
        """The backward pass must draw the forward pass's mask again."""
        leaf = a.clone().requires_grad_()
        with self.generator(generator):
            checkpoint(lambda x: F.dropout(x).sin(), leaf, use_reentrant=False).sum().backward()
        a.add_(leaf.grad)

    def define(self, sites, style):
        home, away = sites[0], sites[-1]
        total = torch.zeros(PLAN_SIZE, PLAN_SIZE, device=self.device(home))

        def body(a, b, scale, noisy):
            mixed = torch.tanh(a @ b) * scale
            if noisy:
                mixed = mixed + torch.rand_like(mixed)
            total.t().mul_(0.5).add_(mixed)
            result = total.sin()
            return (result if away == home else self.to(result, away)) + 1

        calls = []

        def counting(a, b, scale, noisy):
            calls.append(scale)
            return body(a, b, math.sin(len(calls)), noisy) + len(calls) % 3

        def reading(a, b, scale, noisy):
            total.add_(a.cos())
            corner = total[0, 0].item()
            result = body(b, a, math.tanh(corner), noisy)
            return result * scale if result[1, 1] > 1 else result.cos()

        def looping(a, b, scale, noisy):
            for _ in range(1 + int(scale * 3)):
                result = body(a, b, scale, noisy)
            return result

        def threaded(a, b, scale, noisy):
            total.mul_(0.9)
            with ThreadPoolExecutor(1) as helper:
                shifted = helper.submit(lambda: total.add_(b.sin()).cos()).result()
            return body(a, shifted, scale, noisy)

        def stops_half_way(a, scale):
            total.sub_(a.tanh())
            if scale > 0.6:
                raise ArithmeticError
            total.mul_(scale)

        inner = self.plan(stops_half_way)

        def raising(a, b, scale, noisy):
            with contextlib.suppress(ArithmeticError):
                inner(a, scale)
            return body(a, b, scale, noisy)

        styles = {each.__name__: each for each in (counting, reading, looping, threaded, raising)}
        return [self.plan(styles.get(style, body))]

    def replay(self, a, b, planned, generator=None, *, sites, scale):
        if generator is None:
            return [planned(a, b, scale, False)]
        with self.generator(generator):
            return [planned(a, b, scale, True)]

    def federate(self, sites, seed, adam):
        return [[self._learner(site, seed, adam) for site in sites]]

    def train(self, learners, sites, seed, averaged):
        rows = noise(seed, RECORDS).argsort()[:BATCH]
        losses = [step(rows) for _, step in learners]
        if averaged:
            with torch.no_grad():
                weights = [list(model.parameters()) for model, _ in learners]
                for column in zip(*weights, strict=True):
                    for weight, mean in zip(column, self.mean(column, None), strict=True):
                        weight.copy_(mean)
        return [losses[0]]

    def _learner(self, site, seed, adam):
        model = torch.nn.Sequential(
            torch.nn.Linear(FEATURES, 16), torch.nn.ReLU(), torch.nn.Linear(16, CLASSES)
        )
        with torch.no_grad():
            for index, weight in enumerate(model.parameters()):
                weight.copy_(noise(seed + index, *weight.shape) * 0.2)
        model.to(self.device(site))
        if adam:
            optimizer = torch.optim.AdamW(model.parameters(), lr=0.01)
        else:
            optimizer = torch.optim.SGD(model.parameters(), lr=0.05, momentum=0.9)
        data = self.scans(site)

        def step(rows):
            optimizer.zero_grad()
            loss = F.cross_entropy(model(data["scans"][rows]), data["labels"][rows])
            loss.backward()
            optimizer.step()
            return loss.detach()

        return model, self.plan(step)

    def version(self, a, site, seed, bulk_size):
        """The fields of a save. Each differs from those of every other version."""
        bulk = self.to(noise(seed, bulk_size), site)
        return {"first": bulk[:4] + 1, "value": a, "bulk": bulk, "last": bulk[-4:] * 2}
