"""Models that were not written for plans replay without a warning."""

import pytest
import torch
from torch import nn, optim

from tests.plans.twins import compare


def unet():
    monai = pytest.importorskip("monai")
    model = monai.networks.nets.UNet(2, 1, 2, (4, 8), (2,), num_res_units=1, dropout=0.1)
    dice = monai.losses.DiceLoss(sigmoid=True)
    return model, (2, 1, 8, 8), lambda output: dice(output, torch.ones_like(output))


def mean_square(output):
    return (output[0] if isinstance(output, tuple) else output).square().mean()


MODELS = {
    "unet": unet,
    "transformer": lambda: (
        nn.TransformerEncoderLayer(8, 2, 16, batch_first=True),
        (2, 5, 8),
        mean_square,
    ),
    "lstm": lambda: (nn.LSTM(4, 6, 2, dropout=0.1), (3, 2, 4), mean_square),
    "gru": lambda: (nn.GRU(4, 6), (3, 2, 4), mean_square),
    "convolutions": lambda: (
        nn.Sequential(nn.Conv3d(1, 2, 3), nn.BatchNorm3d(2), nn.ReLU(True), nn.MaxPool3d(2)),
        (2, 1, 6, 6, 6),
        mean_square,
    ),
    "spectral norm": lambda: (
        nn.utils.parametrizations.spectral_norm(nn.Linear(4, 4)),
        (3, 4),
        mean_square,
    ),
}


@pytest.mark.parametrize("name", MODELS)
def test_training_replays(device, name):
    def program(plan):
        model, shape, loss_of = MODELS[name]()
        optimizer = optim.AdamW(model.to(device).parameters())

        @plan
        def step(batch):
            optimizer.zero_grad()
            loss = loss_of(model(batch.to(device)))
            loss.backward()
            optimizer.step()
            return loss

        return [step(torch.randn(shape)) for _ in range(7)], model.state_dict()

    assert compare(program).replays == 4
