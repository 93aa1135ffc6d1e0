"""The training jobs of the crowd's run, and the large dataset, in plain PyTorch."""

import functools
import hashlib

import torch
from torch import nn

from tests.history.programs import digest, noise
from tests.training import one_machine

WARD, VOLUMES = "ward", "volumes"
VOLUME_COUNT, VOLUME_VALUES, VOLUMES_A_SUM = 64, 40_000, 12
CACHE_BYTES = 2 << 20
"""Small enough beside the volumes that they are read past the page cache."""


def convolutional():
    return [
        nn.Linear(12, 3 * 16 * 16), nn.Unflatten(1, (3, 16, 16)),
        nn.Conv2d(3, 16, 3, padding=1), nn.BatchNorm2d(16), nn.ReLU(), nn.MaxPool2d(2),
        nn.Conv2d(16, 32, 3, stride=2), nn.GroupNorm(4, 32), nn.GELU(), nn.Conv2d(32, 32, 1),
        nn.Dropout(0.2), nn.Flatten(), nn.Linear(32 * 9, 256), nn.ReLU(), nn.Linear(256, 2),
    ]  # fmt: skip


def perceptron(width, depth):
    hidden = [layer for _ in range(depth) for layer in (nn.Linear(width, width), nn.Tanh())]
    return [nn.Linear(12, width), *hidden, nn.Linear(width, 2)]


def nesterov(parameters):
    return torch.optim.SGD(parameters, 0.7, 0.9, nesterov=True)


def adamw(model):
    return torch.optim.AdamW(model.parameters(), lr=0.001)


class Swelling:
    """A loss whose Python state a checkpoint must keep."""

    def __init__(self):
        self.calls = 0

    def __call__(self, model, batch):
        self.calls += 1
        return one_machine.loss(model, batch) * (1 + self.calls % 7 / 8)


# Each has its layers, the steps of one fit, and its settings. All but "small" have checkpoints
# that are written in the background, and the gradients of "wide" leave during the backward pass.
JOBS = {
    "convolutional": (convolutional, 12, {}),
    "wide": (functools.partial(perceptron, 512, 3), 6, {}),
    "4-bit": (
        convolutional, 24, {"average_every": 4, "average_bits": 4, "outer_optimizer": nesterov}
    ),
    "1-bit": (convolutional, 18, {"average_every": 3, "average_bits": 1, "overlap_rounds": True}),
    "8-bit gradients": (functools.partial(perceptron, 256, 2), 12, {"average_bits": 8}),
    "stateful": (convolutional, 12, {"average_every": 2}),
    "delayed": (functools.partial(perceptron, 256, 2), 12, {"delay": 2}),
    "local": (convolutional, 18, {"average_every": 3, "average_bits": 8, "keep_local": ["3"]}),
    "small": (functools.partial(perceptron, 8, 1), 60, {}),
    "large": (functools.partial(perceptron, 1024, 5), 6, {}),
    "large 4-bit": (
        functools.partial(perceptron, 1024, 5), 8, {"average_every": 2, "average_bits": 4}
    ),
}  # fmt: skip
USUAL_JOBS = [name for name in JOBS if "large" not in name]
"""Sites keep one copy of a large model in place of several. Such a job needs fast links."""
FITS_A_RUN = 4


def job(name):
    """The model, and the settings that a Trainer shares with its one-machine program."""
    layers, _, settings = JOBS[name]
    with torch.random.fork_rng(devices=[]):
        torch.default_generator.manual_seed(7)
        model = nn.Sequential(*layers())
    loss = Swelling() if name == "stateful" else one_machine.loss
    common = {"optimizer": adamw, "scheduler": one_machine.cosine, "batch_size": one_machine.BATCH}
    return model, {"loss": loss, **common, **settings}


def model_digest(model):
    digests = "".join(digest(each) for each in model.state_dict().values())
    return hashlib.sha256(digests.encode()).hexdigest()[:16]


@functools.cache
def volumes():
    return noise(5, VOLUME_COUNT, VOLUME_VALUES)


def volume_sum(scans, seed):
    return scans[noise(seed, VOLUME_COUNT).argsort()[:VOLUMES_A_SUM]].sum(0)
