"""Training steps in plain PyTorch. Each maker returns a function that does one step."""

import torch
from torch import nn
from torch.nn import functional


class Classifier(nn.Module):
    def __init__(self):
        super().__init__()
        self.stem = nn.Linear(256, 32)
        self.blocks = nn.ModuleList(nn.Linear(32, 32) for _ in range(18))
        self.head = nn.Linear(32, 4)

    def forward(self, scans):
        hidden = self.stem(scans)
        for block in self.blocks:
            hidden = hidden + 0.1 * torch.tanh(block(hidden))
        return self.head(hidden)


def reference():
    """One site's share of the reference step."""
    model = Classifier()
    parameters = list(model.parameters())
    scans, labels = torch.randn(32, 256), torch.randint(4, (32,))

    def step():
        model.zero_grad()
        loss = functional.cross_entropy(model(scans), labels)
        loss.backward()
        flat = torch.cat([p.grad.reshape(-1) for p in parameters])
        with torch.no_grad():
            for p, part in zip(
                parameters, flat.split([p.numel() for p in parameters]), strict=True
            ):
                p.add_(part.view_as(p), alpha=-0.05)
        return [loss, *(p.grad for p in parameters)]

    return step


def _with_adamw(model, *record_shape, batch=32):
    optimizer = torch.optim.AdamW(model.parameters())
    scans, labels = torch.randn(128, *record_shape), torch.randint(4, (128,))
    rows = torch.randperm(128)[:batch].clone()

    def step():
        optimizer.zero_grad()
        loss = functional.cross_entropy(model(scans[rows]), labels[rows])
        loss.backward()
        optimizer.step()
        return [loss, *(p.grad for p in model.parameters())]

    step()  # The first step makes the optimizer's state.
    return step


def adamw():
    return _with_adamw(Classifier(), 256)


def cnn():
    layers = []
    for before, after in ((1, 16), (16, 32), (32, 32)):
        layers += [nn.Conv2d(before, after, 3, padding=1), nn.BatchNorm2d(after), nn.ReLU()]
        layers += [nn.MaxPool2d(2)]
    model = nn.Sequential(*layers, nn.Flatten(), nn.Dropout(0.1), nn.Linear(32 * 4 * 4, 4))
    return _with_adamw(model, 1, 32, 32, batch=16)


def transformer():
    layers = [nn.TransformerEncoderLayer(64, 4, 128, batch_first=True) for _ in range(2)]
    return _with_adamw(nn.Sequential(*layers, nn.Flatten(), nn.Linear(16 * 64, 4)), 16, 64, batch=8)


def _chain(link, links, side):
    start, other = torch.randn(side, side), torch.randn(side, side)

    def step():
        hidden = start
        for _ in range(links):
            hidden = link(hidden, other)
        return [hidden.sum()]

    return step


def arithmetic_chain(links=500, side=1024):
    """Three intermediates a link, of 4 MB each by default."""
    return _chain(lambda hidden, other: hidden * 0.5 + other - 0.25, links, side)


def tanh_chain(links=500, side=1024):
    return _chain(lambda hidden, other: hidden + 0.1 * torch.tanh(hidden), links, side)


def sigmoid_chain(links=500, side=1024):
    """Every third step runs a loop that its kernel lends."""
    return _chain(lambda hidden, other: hidden + 0.1 * torch.sigmoid(hidden), links, side)
