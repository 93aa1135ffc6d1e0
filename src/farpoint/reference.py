"""The reference workload: a deep, narrow classifier whose step is about 2,000 small operations.

It is ordinary PyTorch and runs on any devices, so the demo, the tests and the benchmarks run the
same code at sites and on one machine, and compare the bits.
"""

from collections.abc import Callable, Mapping, Sequence

import torch
from torch import Tensor, nn

FEATURES, WIDTH, DEPTH, CLASSES = 256, 32, 18, 4
RECORDS, BATCH, LEARNING_RATE = 4096, 32, 0.05

Dataset = Mapping[str, Tensor]
Averager = Callable[[list[Tensor]], list[Tensor]]


class Classifier(nn.Module):
    def __init__(self, seed: int = 0) -> None:
        super().__init__()
        with torch.random.fork_rng(devices=[]):
            torch.default_generator.manual_seed(seed)
            self.stem = nn.Linear(FEATURES, WIDTH)
            self.blocks = nn.ModuleList(nn.Linear(WIDTH, WIDTH) for _ in range(DEPTH))
            self.head = nn.Linear(WIDTH, CLASSES)

    def forward(self, scans: Tensor) -> Tensor:
        hidden = self.stem(scans)
        for block in self.blocks:
            hidden = hidden + 0.1 * torch.tanh(block(hidden))
        logits: Tensor = self.head(hidden)
        return logits


def synthetic_scans(site_number: int) -> dict[str, Tensor]:
    """Noise, labelled by a linear rule that all sites share."""
    rule = torch.randn(FEATURES, CLASSES, generator=torch.Generator().manual_seed(1))
    source = torch.Generator().manual_seed(100 + site_number)
    scans = torch.randn(RECORDS, FEATURES, generator=source)
    return {"scans": scans, "labels": (scans @ rule).argmax(1)}


def shuffled_batches(seed: int) -> tuple[Tensor, ...]:
    order = torch.randperm(RECORDS, generator=torch.Generator().manual_seed(seed))
    return torch.split(order, BATCH)


def mean_on_one_machine(tensors: list[Tensor]) -> list[Tensor]:
    """What `fp.average` must equal."""
    return [sum(tensors[1:], tensors[0]) / len(tensors) for _ in tensors]


class Federation:
    """One model and one dataset for each site."""

    def __init__(
        self, models: Sequence[nn.Module], datasets: Sequence[Dataset], average: Averager
    ) -> None:
        self.models = list(models)
        self.datasets = list(datasets)
        self.average = average

    @classmethod
    def on_one_machine(cls, site_numbers: Sequence[int], seed: int = 0) -> "Federation":
        datasets = [synthetic_scans(number) for number in site_numbers]
        return cls([Classifier(seed) for _ in datasets], datasets, mean_on_one_machine)

    def shared_step(self, rows: Tensor) -> Tensor:
        """Every site descends along the mean gradient. Gives the first site's loss."""
        loss, gradients = self._gradients(rows)
        self._descend(self.average(gradients))
        return loss

    def local_step(self, rows: Tensor) -> Tensor:
        """Every site descends along its own gradient."""
        loss, gradients = self._gradients(rows)
        self._descend(gradients)
        return loss

    @torch.no_grad()
    def average_weights(self) -> None:
        for model, mean in zip(self.models, self.average(self.weights()), strict=True):
            for parameter, part in _parts(model, mean):
                parameter.copy_(part)

    @torch.no_grad()
    def weights(self) -> list[Tensor]:
        return [torch.cat([p.reshape(-1) for p in model.parameters()]) for model in self.models]

    def _gradients(self, rows: Tensor) -> tuple[Tensor, list[Tensor]]:
        losses, gradients = [], []
        for model, data in zip(self.models, self.datasets, strict=True):
            model.zero_grad()
            loss = nn.functional.cross_entropy(model(data["scans"][rows]), data["labels"][rows])
            loss.backward()
            losses.append(loss.detach())
            grads = (parameter.grad for parameter in model.parameters())
            gradients.append(torch.cat([grad.reshape(-1) for grad in grads if grad is not None]))
        return losses[0], gradients

    @torch.no_grad()
    def _descend(self, gradients: list[Tensor]) -> None:
        for model, gradient in zip(self.models, gradients, strict=True):
            for parameter, part in _parts(model, gradient):
                parameter.add_(part, alpha=-LEARNING_RATE)


def _parts(model: nn.Module, flat: Tensor) -> list[tuple[Tensor, Tensor]]:
    parameters = list(model.parameters())
    pieces = flat.split([parameter.numel() for parameter in parameters])
    return [(p, piece.view_as(p)) for p, piece in zip(parameters, pieces, strict=True)]
