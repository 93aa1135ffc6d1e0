"""The kinds of job: their models, the ranges of their sizes, and their synthetic datasets."""

from collections.abc import Callable, Mapping
from dataclasses import dataclass

import torch
from torch import Tensor, nn

RECORDS, CLASSES, WORDS = 256, 4, 4000
RECORD_SHAPES = {
    "images": (1, 64, 64),
    "volumes": (1, 20, 20, 20),
    "series": (48, 16),
    "notes": (48,),
    "table": (512,),
}


def synthetic(dataset: str, site_number: int) -> dict[str, Tensor]:
    source = torch.Generator().manual_seed(100 + site_number)
    shape = (RECORDS, *RECORD_SHAPES[dataset])
    if dataset == "notes":
        inputs = torch.randint(WORDS, shape, generator=source)
    else:
        inputs = torch.randn(shape, generator=source)
    return {"inputs": inputs, "labels": torch.randint(CLASSES, (RECORDS,), generator=source)}


def loss(model: nn.Module, batch: Mapping[str, Tensor]) -> Tensor:
    return nn.functional.cross_entropy(model(batch["inputs"]), batch["labels"])


def accuracy(model: nn.Module, batch: Mapping[str, Tensor]) -> Tensor:
    return (model(batch["inputs"]).argmax(1) == batch["labels"]).float().mean()


class Crop(nn.Module):
    """Keeps the first `extent` positions on some axes, so that inputs' shapes vary by job."""

    def __init__(self, extent: int, *axes: int) -> None:
        super().__init__()
        self.extent, self.axes = extent, axes

    def forward(self, inputs: Tensor) -> Tensor:
        for axis in self.axes:
            inputs = inputs.narrow(axis, 0, self.extent)
        return inputs


class Residual(nn.Module):
    """A block that widens also halves the picture's sides."""

    def __init__(self, channels: int, width: int) -> None:
        super().__init__()
        stride = 1 if width == channels else 2
        self.shortcut = nn.Sequential()
        if stride > 1:
            projection = nn.Conv2d(channels, width, 1, stride, bias=False)
            self.shortcut.extend([projection, nn.BatchNorm2d(width)])
        self.body = nn.Sequential(
            nn.Conv2d(channels, width, 3, stride, 1, bias=False),
            nn.BatchNorm2d(width),
            nn.ReLU(inplace=True),
            nn.Conv2d(width, width, 3, padding=1, bias=False),
            nn.BatchNorm2d(width),
        )

    def forward(self, hidden: Tensor) -> Tensor:
        return torch.relu(self.shortcut(hidden) + self.body(hidden))


def _head(width: int) -> list[nn.Module]:
    return [nn.Flatten(), nn.Dropout(0.1), nn.Linear(width, CLASSES)]


def resnet(width: int, depth: int, extent: int) -> nn.Module:
    stem = [nn.Conv2d(1, width, 7, 2, 3, bias=False), nn.BatchNorm2d(width), nn.ReLU()]
    widths = [width] + [width << level for level in range(depth)]
    blocks = [nn.MaxPool2d(3, 2, 1), *map(Residual, widths, widths[1:]), nn.AdaptiveAvgPool2d(1)]
    return nn.Sequential(Crop(extent, 2, 3), *stem, *blocks, *_head(widths[-1]))


def group_norm_net(width: int, depth: int, extent: int) -> nn.Module:
    layers, channels = [], 1
    for level in range(depth):
        wider = 2 * width << level
        layers += [nn.Conv2d(channels, wider, 3, 2, 1), nn.GroupNorm(2, wider), nn.SiLU()]
        channels = wider
    return nn.Sequential(Crop(extent, 2, 3), *layers, nn.AdaptiveAvgPool2d(1), *_head(channels))


def volume_net(width: int, depth: int, extent: int) -> nn.Module:
    layers, channels = [], 1
    for level in range(depth):
        wider = width << level
        layers.append(nn.Conv3d(channels, wider, 3, 2 if level else 1, 1, bias=False))
        layers += [nn.InstanceNorm3d(wider, affine=True), nn.LeakyReLU()]
        channels = wider
    return nn.Sequential(Crop(extent, 2, 3, 4), *layers, nn.AdaptiveAvgPool3d(1), *_head(channels))


class Transformer(nn.Module):
    """Over an image's patches of 8 x 8, or over a note's words."""

    def __init__(self, width: int, depth: int, extent: int, *, patches: bool) -> None:
        super().__init__()
        heads = 4
        width *= heads
        self.patches = patches
        self.crop = Crop(8 * extent, 2, 3) if patches else Crop(extent, 1)
        self.embed = nn.Conv2d(1, width, 8, 8) if patches else nn.Embedding(WORDS, width)
        self.positions = nn.Parameter(0.02 * torch.randn(extent**2 if patches else extent, width))
        layer = nn.TransformerEncoderLayer(
            width, heads, 4 * width, 0.1, "gelu", batch_first=True, norm_first=patches
        )
        self.encoder = nn.TransformerEncoder(layer, depth, enable_nested_tensor=False)
        self.head = nn.Linear(width, CLASSES)

    def forward(self, inputs: Tensor) -> Tensor:
        tokens = self.embed(self.crop(inputs))
        if self.patches:
            tokens = tokens.flatten(2).transpose(1, 2)
        return self.head(self.encoder(tokens + self.positions).mean(1))


class Recurrent(nn.Module):
    def __init__(self, cell: type[nn.RNNBase], width: int, depth: int, extent: int) -> None:
        super().__init__()
        self.crop = Crop(extent, 1)
        self.layers = cell(RECORD_SHAPES["series"][1], width, depth, batch_first=True)
        self.head = nn.Sequential(*_head(width))

    def forward(self, series: Tensor) -> Tensor:
        return self.head(self.layers(self.crop(series))[0][:, -1])


def perceptron(width: int, depth: int, extent: int) -> nn.Module:
    layers = []
    for features in [extent] + [width] * (depth - 1):
        layers += [nn.Linear(features, width), nn.BatchNorm1d(width), nn.ReLU(), nn.Dropout(0.2)]
    return nn.Sequential(Crop(extent, 1), *layers, nn.Linear(width, CLASSES))


def risk_score(width: int, depth: int, extent: int) -> nn.Module:
    layers = []
    for features in [extent] + [width] * (depth - 1):
        layers += [nn.Linear(features, width), nn.LayerNorm(width), nn.Tanh()]
    return nn.Sequential(Crop(extent, 1), *layers, *_head(width))


def full_resolution_net(width: int, depth: int, extent: int) -> nn.Module:
    """Until the first pooling, each intermediate of a batch has about 4 MB."""
    layers = [nn.Conv2d(1, width, 3, padding=1), nn.GELU(), nn.AvgPool2d(4)]
    for _ in range(depth):
        layers += [nn.Conv2d(width, width, 3, padding=1), nn.ReLU()]
    return nn.Sequential(Crop(extent, 2, 3), *layers, nn.AdaptiveAvgPool2d(1), *_head(width))


@dataclass(frozen=True)
class Kind:
    """Each size has its least and its greatest value."""

    build: Callable[[int, int, int], nn.Module]
    dataset: str
    uses_trainer: bool
    width: tuple[int, int]
    depth: tuple[int, int]
    extent: tuple[int, int]
    batch: tuple[int, int]


def _vision_transformer(*sizes: int) -> nn.Module:
    return Transformer(*sizes, patches=True)


def _text_transformer(*sizes: int) -> nn.Module:
    return Transformer(*sizes, patches=False)


def _gru(*sizes: int) -> nn.Module:
    return Recurrent(nn.GRU, *sizes)


def _lstm(*sizes: int) -> nn.Module:
    return Recurrent(nn.LSTM, *sizes)


KINDS = {
    "ResNet": Kind(resnet, "images", True, (8, 48), (2, 3), (28, 52), (10, 20)),
    "risk score": Kind(risk_score, "table", False, (6, 32), (1, 4), (12, 64), (16, 64)),
    "perceptron": Kind(perceptron, "table", True, (200, 1100), (2, 3), (64, 512), (16, 64)),
    "LSTM": Kind(_lstm, "series", False, (16, 160), (1, 2), (12, 48), (16, 32)),
    "3D net": Kind(volume_net, "volumes", True, (4, 10), (2, 3), (10, 16), (8, 12)),
    "GroupNorm net": Kind(group_norm_net, "images", False, (4, 20), (2, 4), (20, 52), (12, 28)),
    "vision Transformer": Kind(
        _vision_transformer, "images", True, (8, 28), (1, 3), (3, 5), (8, 20)
    ),
    "text Transformer": Kind(_text_transformer, "notes", False, (8, 26), (1, 2), (10, 28), (8, 16)),
    "GRU": Kind(_gru, "series", True, (16, 128), (1, 2), (8, 24), (16, 32)),
    "4 MB layers": Kind(full_resolution_net, "images", False, (15, 17), (1, 2), (62, 64), (16, 17)),
}
HEAVY = "heavy ResNet"
ALL_KINDS = KINDS | {HEAVY: Kind(resnet, "images", True, (80, 86), (3, 3), (61, 64), (68, 74))}
