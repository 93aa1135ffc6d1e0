"""Four small tasks on real data that comes with Python and scikit-learn, each at unlike sites."""

import argparse
import functools
import inspect
from collections.abc import Callable, Mapping
from dataclasses import dataclass
from pathlib import Path
from pydoc_data.topics import topics

import torch
import torch.nn.functional as F
from sklearn import datasets
from torch import Tensor, nn

SITES, BATCH = 4, 16
PATCH, CONTEXT = 12, 24
Fields = dict[str, Tensor]


@dataclass(frozen=True)
class Task:
    data: Callable[[], list[tuple[Fields, Fields]]]
    """Each site's records for training, and its held-out ones."""
    model: Callable[[], nn.Module]
    optimizer: Callable[[nn.Module], torch.optim.Optimizer]
    steps: int


def loss(model: nn.Module, batch: Mapping[str, Tensor]) -> Tensor:
    return F.cross_entropy(model(batch["inputs"]), batch["labels"])


def accuracy(model: nn.Module, batch: Mapping[str, Tensor]) -> Tensor:
    return (model(batch["inputs"]).argmax(1) == batch["labels"]).float().mean()


def _source(seed: int) -> torch.Generator:
    return torch.Generator().manual_seed(seed)


def _dealt_by(key: Tensor, inputs: Tensor, labels: Tensor) -> list[tuple[Fields, Fields]]:
    """Each site gets a quarter of the records in the key's order, and holds 30% of them out."""
    sites = []
    for rows in key.argsort().tensor_split(SITES):
        rows = rows[torch.randperm(len(rows), generator=_source(0))]
        parts = rows.tensor_split([len(key) // SITES * 7 // 10])
        sites.append(tuple({"inputs": inputs[part], "labels": labels[part]} for part in parts))
    return sites


@functools.cache
def digits() -> list[tuple[Fields, Fields]]:
    """Each site sees mostly three or four of the ten classes."""
    inputs, labels = map(torch.tensor, datasets.load_digits(return_X_y=True))
    key = labels + 1.5 * torch.randn(len(labels), generator=_source(1))
    return _dealt_by(key, inputs.float().view(-1, 1, 8, 8) / 16, labels)


@functools.cache
def tumours() -> list[tuple[Fields, Fields]]:
    """Sites differ in the size of the cells, so one has almost only malignant tumours."""
    inputs, labels = map(torch.tensor, datasets.load_breast_cancer(return_X_y=True))
    return _dealt_by(inputs[:, 0], ((inputs - inputs.mean(0)) / inputs.std(0)).float(), labels)


@functools.cache
def photos() -> list[tuple[Fields, Fields]]:
    """Which artefact a patch of a photograph has. Each site has half a photograph and a scanner."""
    halves = [
        half.permute(2, 0, 1).float() / 255
        for image in datasets.load_sample_images().images
        for half in torch.tensor(image).chunk(2, 1)
    ]
    scanners = [(1.0, 1.0), (0.7, 0.9), (1.4, 1.1), (1.0, 0.7)]
    sites = []
    for site, (half, (gamma, gain)) in enumerate(zip(halves, scanners, strict=True)):
        source, image = _source(site), gain * half**gamma - 0.5
        stripes = 0.05 * (torch.arange(image.shape[2]) % 3 - 1)
        spoilt = [
            image,
            F.avg_pool2d(image, 3, 1, 1),
            image + 0.05 * torch.randn(image.shape, generator=source),
            (image * 8).round() / 8,
            image + stripes,
        ]
        patches = torch.stack(spoilt).unfold(2, PATCH, PATCH).unfold(3, PATCH, 1)
        sizes = len(spoilt), *patches.shape[2:4]
        labels, row, column = (torch.randint(size, (4000,), generator=source) for size in sizes)
        inputs = patches[labels, :, row, column]
        inputs = inputs - inputs.mean((2, 3), keepdim=True)
        inputs = inputs / (inputs.std((1, 2, 3), keepdim=True) + 0.02)
        # No patch for training touches the rows that are held out.
        parts = row % 5 != 2, row % 5 == 2
        sites.append(tuple({"inputs": inputs[part], "labels": labels[part]} for part in parts))
    return sites


@functools.cache
def texts() -> list[tuple[Fields, Fields]]:
    """The next character. Sites have a manual, descriptions of datasets, Python and C++."""
    descriptions = sorted(Path(datasets.__file__).with_name("descr").glob("*.rst"))
    sites = []
    for text in (
        " ".join(topics.values()),
        " ".join(path.read_text("utf-8") for path in descriptions),
        inspect.getsource(argparse),
        (Path(torch.__file__).parent / "include/c10/core/TensorImpl.h").read_text("utf-8"),
    ):
        codes = torch.tensor(list(" ".join(text.split()).encode("ascii", "ignore")[:30_000])) - 32
        windows = codes.clamp(0, 95).unfold(0, CONTEXT + 1, CONTEXT + 1)
        is_held_out = torch.arange(len(windows)) % 10 == 0
        parts = windows[~is_held_out], windows[is_held_out]
        sites.append(tuple({"inputs": part[:, :-1], "labels": part[:, 1:]} for part in parts))
    return sites


def _digit_net() -> nn.Module:
    layers = [nn.Conv2d(1, 16, 3, padding=1), nn.ReLU(), nn.Conv2d(16, 32, 3, 2, 1), nn.ReLU()]
    return nn.Sequential(*layers, nn.Flatten(), nn.Linear(512, 96), nn.ReLU(), nn.Linear(96, 10))


def _perceptron() -> nn.Module:
    layers = [nn.Linear(30, 128), nn.ReLU(), nn.Linear(128, 128), nn.ReLU()]
    return nn.Sequential(*layers, nn.Linear(128, 2))


def _patch_net() -> nn.Module:
    layers = []
    for before, after in [(3, 16), (16, 32), (32, 96)]:
        layers.append(nn.Conv2d(before, after, 3, 2, 1, bias=False))
        layers += [nn.BatchNorm2d(after, momentum=0.03), nn.ReLU()]
    return nn.Sequential(*layers, nn.Flatten(), nn.Linear(384, 5))


class _CharacterTransformer(nn.Module):
    def __init__(self, width: int = 48) -> None:
        super().__init__()
        self.embed, self.head = nn.Embedding(96, width), nn.Linear(width, 96)
        self.positions = nn.Parameter(0.5 * torch.randn(CONTEXT, width))
        self.layer = nn.TransformerEncoderLayer(
            width, 2, 3 * width, 0.0, batch_first=True, norm_first=True
        )
        mask = nn.Transformer.generate_square_subsequent_mask(CONTEXT)
        self.register_buffer("mask", mask)

    def forward(self, inputs: Tensor) -> Tensor:
        hidden = self.layer(self.embed(inputs) + self.positions, self.mask, is_causal=True)
        return self.head(hidden).transpose(1, 2)


def _adamw(rate: float) -> Callable[[nn.Module], torch.optim.Optimizer]:
    return lambda model: torch.optim.AdamW(model.parameters(), rate)


def _sgd(model: nn.Module) -> torch.optim.Optimizer:
    return torch.optim.SGD(model.parameters(), 0.003, momentum=0.9)


TASKS = {
    "digits": Task(digits, _digit_net, _adamw(1e-3), 1200),
    "tumours": Task(tumours, _perceptron, _adamw(3e-4), 600),
    "photos": Task(photos, _patch_net, _sgd, 1200),
    "texts": Task(texts, _CharacterTransformer, _adamw(3e-3), 1200),
}
