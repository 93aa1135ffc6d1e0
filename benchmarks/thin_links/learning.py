"""Learning curves of the programs that the Trainer equals, computed on one machine."""

import copy
import statistics
from collections.abc import Iterator
from typing import NamedTuple

import torch
from torch import nn

import farpoint as fp
from benchmarks.thin_links import tasks
from farpoint.training.generators import derived_seed

LOOK_EVERY = 50


def nesterov(parameters) -> torch.optim.Optimizer:
    return torch.optim.SGD(parameters, lr=0.7, momentum=0.9, nesterov=True)


class Way(NamedTuple):
    every: int
    bits: int | None = None
    overlap: bool = False
    outer: bool = False
    local_norms: bool = False

    def __str__(self) -> str:
        words = [f"every {self.every}", f"{self.bits}-bit" if self.bits else "exact"]
        flags = ("overlap", "outer", "local_norms")
        return ", ".join(words + [name.replace("_", " ") for name in flags if getattr(self, name)])

    def settings(self) -> dict:
        return {
            "average_every": self.every,
            "average_bits": self.bits,
            "overlap_rounds": self.overlap,
            "outer_optimizer": nesterov if self.outer else None,
            "keep_local": [nn.BatchNorm2d] if self.local_norms else [],
        }


def first_model(task: tasks.Task, seed: int) -> nn.Module:
    torch.manual_seed(seed)
    return task.model()


@torch.no_grad()
def held_out_accuracy(task: tasks.Task, models: list[nn.Module]) -> float:
    """The mean over sites, each with its own model."""
    pairs = zip(models, task.data(), strict=True)
    return statistics.fmean(tasks.accuracy(model, data[1]).item() for model, data in pairs)


def curve(task: tasks.Task, way: Way, seed: int) -> Iterator[tuple[int, float]]:
    """Steps and the accuracy after them, at ends of rounds, without end."""
    models = [first_model(task, seed) for _ in range(tasks.SITES)]
    optimizers = list(map(task.optimizer, models))
    batches = [_batches(data[0], site, seed) for site, data in enumerate(task.data())]
    averaged = [_averaged(model, way) for model in models]
    outer = nesterov if way.outer else None
    of_gradients = way == Way(1, way.bits)
    averager = fp.Averager(
        averaged,
        way.every,
        bits=way.bits,
        overlap=way.overlap,
        outer_optimizer=outer,
        gradients=of_gradients and way.bits is not None,
    )
    for step in range(1, 1 << 62):
        for model, own in zip(models, batches, strict=True):
            model.zero_grad()
            tasks.loss(model, next(own)).backward()
        if way == Way(1):
            gradients = [[each.grad for each in own] for own in averaged]
            for own, means in zip(gradients, fp.average(gradients), strict=True):
                torch._foreach_copy_(own, means)
        elif of_gradients:
            averager.step()
        for optimizer in optimizers:
            optimizer.step()
        if not of_gradients:
            averager.step()
        if step % max(way.every, LOOK_EVERY) == 0:
            yield step, held_out_accuracy(task, _evaluated(models, averager, way))


def _averaged(model: nn.Module, way: Way) -> list[nn.Parameter]:
    shared = [x for x in model.modules() if not (way.local_norms and isinstance(x, nn.BatchNorm2d))]
    return [each for module in shared for each in module.parameters(recurse=False)]


def _batches(fields: tasks.Fields, site: int, seed: int) -> Iterator[tasks.Fields]:
    for epoch in range(1 << 62):
        source = torch.Generator().manual_seed(
            derived_seed(seed, f"site-{site:02}", "epoch", epoch)
        )
        for rows in torch.randperm(len(fields["labels"]), generator=source).split(tasks.BATCH):
            if len(rows) == tasks.BATCH:
                yield {name: values[rows] for name, values in fields.items()}


@torch.no_grad()
def _evaluated(models: list[nn.Module], averager: "fp.Averager", way: Way) -> list[nn.Module]:
    """What `Trainer.evaluate` would use at each site."""
    copies = [copy.deepcopy(model).eval() for model in models]
    weights = averager.common_weights()
    for model in copies:
        torch._foreach_copy_(_averaged(model, way), weights)
    running = [[x for name, x in each.named_buffers() if "running" in name] for each in copies]
    if running[0] and not way.local_norms:
        for own, means in zip(running, fp.average(running), strict=True):
            torch._foreach_copy_(own, means)
    return copies
