"""Two published architectures for each family, with their usual losses and optimizers."""

import functools
import random
from collections.abc import Callable
from dataclasses import dataclass

import torch
import transformers
from monai.losses import DiceCELoss, DiceLoss
from monai.networks import nets
from torch import Tensor, nn, optim
from torch.nn import functional

CLASSES, WORDS = 4, 1000


def _classes(scans: Tensor) -> Tensor:
    return torch.randint(CLASSES, (len(scans),))


def _masks(scans: Tensor) -> Tensor:
    return (scans > 0.5).float()


def _outcomes(scans: Tensor) -> Tensor:
    return torch.randint(2, (len(scans), 1)).float()


@dataclass
class Job:
    model: nn.Module
    record: tuple[int, ...]
    batch: int
    optimizer: Callable = optim.AdamW
    criterion: Callable = functional.cross_entropy
    targets: Callable[[Tensor], Tensor] = _classes
    scans: Callable[[tuple[int, ...]], Tensor] = torch.randn

    @property
    def records(self) -> int:
        return 3 * self.batch

    def data(self) -> dict[str, Tensor]:
        scans = self.scans((self.records, *self.record))
        return {"scans": scans, "targets": self.targets(scans)}


class Sizes:
    """Draws each size from its range for small models, or from that for large ones."""

    def __init__(self, seed: str, is_large: bool) -> None:
        self._random, self._is_large = random.Random(seed), is_large

    def __call__(self, small: tuple[int, int], large: tuple[int, int], unit: int = 1) -> int:
        least, most = large if self._is_large else small
        return self._random.randrange(least, most + 1, unit)


class Part(nn.Module):
    """One item of a model's output."""

    def __init__(self, model: nn.Module, key: int | str) -> None:
        super().__init__()
        self.model, self.key = model, key

    def forward(self, scans: Tensor) -> Tensor:
        return self.model(scans)[self.key]


_SGD = functools.partial(optim.SGD, lr=0.01, momentum=0.9, weight_decay=1e-4)


def resnet(size: Sizes) -> Job:
    """MONAI's ResNet-10 or ResNet-18."""
    width, side = size((8, 24), (64, 64), 4), size((32, 64), (96, 160), 8)
    depths, widths = [size((1, 2), (2, 2))] * 4, [width << level for level in range(4)]
    model = nets.ResNet("basic", depths, widths, 2, 1, conv1_t_stride=2, num_classes=CLASSES)
    return Job(model, (1, side, side), size((10, 24), (12, 20)), _SGD)


def bottleneck(size: Sizes) -> Job:
    """Hugging Face's ResNet, with the blocks of ResNet-50."""
    width, side = size((8, 16), (48, 64), 4), size((32, 64), (96, 128), 8)
    config = transformers.ResNetConfig(
        num_channels=1,
        embedding_size=width,
        hidden_sizes=[4 * width << level for level in range(4)],
        depths=[size((1, 1), (2, 3))] * 4,
        num_labels=CLASSES,
    )
    model = Part(transformers.ResNetForImageClassification(config), "logits")
    return Job(model, (1, side, side), size((10, 20), (10, 16)), _SGD)


def unet(size: Sizes) -> Job:
    """MONAI's residual U-Net."""
    width, side = size((8, 16), (32, 48), 4), size((32, 64), (128, 192), 8)
    widths = [width << level for level in range(4)]
    model = nets.UNet(2, 1, 1, widths, (2, 2, 2), num_res_units=2)
    batch = size((10, 16), (10, 16))
    return Job(model, (1, side, side), batch, optim.Adam, DiceLoss(sigmoid=True), _masks)


def basic_unet(size: Sizes) -> Job:
    """Falk's U-Net, from MONAI."""
    width, side = size((4, 12), (32, 32), 4), size((32, 48), (64, 96), 16)
    model = nets.BasicUNet(2, 1, 1, [width * times for times in (1, 1, 2, 4, 8, 1)])
    batch = size((10, 12), (10, 12))
    return Job(model, (1, side, side), batch, optim.AdamW, DiceCELoss(sigmoid=True), _masks)


def densenet_3d(size: Sizes) -> Job:
    """MONAI's DenseNet."""
    growth, side = size((4, 12), (24, 32), 4), size((16, 24), (40, 48), 4)
    depths = [size((2, 3), (4, 6))] * size((2, 2), (3, 3))
    model = nets.DenseNet(3, 1, CLASSES, 2 * growth, growth, depths)
    return Job(model, (1, side, side, side), size((10, 12), (10, 12)), optim.Adam)


def unet_3d(size: Sizes) -> Job:
    """MONAI's U-Net, as in examples/unet.py."""
    width, side = size((4, 12), (16, 32), 4), size((16, 24), (40, 48), 4)
    model = nets.UNet(3, 1, 1, (width, 2 * width, 4 * width), (2, 2))
    batch = size((10, 12), (10, 12))
    return Job(model, (1, side, side, side), batch, optim.AdamW, DiceCELoss(sigmoid=True), _masks)


def bert(size: Sizes) -> Job:
    """Hugging Face's."""
    width, length = size((32, 128), (256, 384), 32), size((16, 40), (96, 128))
    config = transformers.BertConfig(
        vocab_size=WORDS,
        hidden_size=width,
        num_hidden_layers=size((2, 3), (4, 6)),
        num_attention_heads=4,
        intermediate_size=4 * width,
        max_position_embeddings=128,
        num_labels=CLASSES,
    )
    model = Part(transformers.BertForSequenceClassification(config), "logits")
    words = functools.partial(torch.randint, WORDS)
    return Job(model, (length,), size((10, 16), (10, 16)), scans=words)


def vit(size: Sizes) -> Job:
    """MONAI's vision Transformer."""
    width, side = size((32, 128), (384, 384), 32), size((24, 48), (80, 112), 8)
    shape = (width, 4 * width, size((2, 4), (6, 8)), 4)
    model = nets.ViT(1, side, 8, *shape, classification=True, num_classes=CLASSES, spatial_dims=2)
    return Job(Part(model, 0), (1, side, side), size((10, 16), (10, 16)))


class Recurrent(nn.Module):
    def __init__(self, layers: nn.RNNBase) -> None:
        super().__init__()
        self.layers, self.head = layers, nn.Linear(layers.hidden_size, 1)

    def forward(self, series: Tensor) -> Tensor:
        return self.head(self.layers(series)[0][:, -1])


def _recurrent(cell: type[nn.RNNBase], optimizer: Callable, size: Sizes) -> Job:
    """The baseline of Harutyunyan's benchmark on intensive care, which has 76 variables."""
    layers = cell(76, size((16, 128), (256, 512), 8), 2, batch_first=True, dropout=0.3)
    record, batch = (size((16, 48), (64, 96)), 76), size((16, 32), (32, 64))
    criterion = functional.binary_cross_entropy_with_logits
    return Job(Recurrent(layers), record, batch, optimizer, criterion, _outcomes)


def mlp(size: Sizes) -> Job:
    """MONAI's fully connected network."""
    columns = size((30, 300), (500, 1000))
    widths = [size((64, 512), (2048, 2048), 16)] * size((2, 4), (4, 4))
    model = nets.FullyConnectedNet(columns, CLASSES, widths, dropout=0.1)
    return Job(model, (columns,), size((32, 128), (256, 512), 16), optim.Adam)


class TabularBlock(nn.Sequential):
    def __init__(self, width: int) -> None:
        first = nn.BatchNorm1d(width), nn.Linear(width, 2 * width), nn.ReLU(), nn.Dropout(0.2)
        super().__init__(*first, nn.Linear(2 * width, width))

    def forward(self, hidden: Tensor) -> Tensor:
        return hidden + super().forward(hidden)


def tabular_resnet(size: Sizes) -> Job:
    """That of Gorishniy's "Revisiting deep learning models for tabular data"."""
    columns, width = size((30, 300), (500, 1000)), size((64, 256), (768, 1024), 16)
    blocks = [TabularBlock(width) for _ in range(size((2, 4), (4, 6)))]
    head = nn.BatchNorm1d(width), nn.ReLU(), nn.Linear(width, 1)
    model = nn.Sequential(nn.Linear(columns, width), *blocks, *head)
    batch, criterion = size((32, 128), (256, 512), 16), functional.binary_cross_entropy_with_logits
    return Job(model, (columns,), batch, optim.AdamW, criterion, _outcomes)


FAMILIES: dict[str, dict[str, Callable[[Sizes], Job]]] = {
    "ResNet": {"resnet": resnet, "bottleneck": bottleneck},
    "2D U-Net": {"unet": unet, "basic-unet": basic_unet},
    "3D CNN": {"densenet-3d": densenet_3d, "unet-3d": unet_3d},
    "Transformer": {"bert": bert, "vit": vit},
    "recurrent": {
        "lstm": functools.partial(_recurrent, nn.LSTM, optim.Adam),
        "gru": functools.partial(_recurrent, nn.GRU, optim.RMSprop),
    },
    "tabular": {"mlp": mlp, "tabular-resnet": tabular_resnet},
}
ARCHITECTURES = {name: maker for family in FAMILIES.values() for name, maker in family.items()}


def job_of(name: str, is_large: bool, seed: int) -> Job:
    """The same arguments give the same weights, and then the same data."""
    torch.manual_seed(seed)
    return ARCHITECTURES[name](Sizes(f"{name} {seed}", is_large))
