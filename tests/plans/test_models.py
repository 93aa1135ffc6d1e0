"""Models that were not written for plans replay without a warning."""

import pytest
import torch
from torch import nn, optim
from torch.nn.utils import prune

from tests.plans.twins import WARM_CALLS, assert_skipped, compare, dataset, draw_rows, network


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


@pytest.mark.parametrize("returns_graph", [False, True])
@pytest.mark.parametrize("name", MODELS)
def test_training_replays(device, name, returns_graph):
    def program(plan):
        model, shape, loss_of = MODELS[name]()
        optimizer = optim.AdamW(model.to(device).parameters())

        @plan
        def step(batch):
            optimizer.zero_grad()
            loss = loss_of(model(batch.to(device)))
            loss.backward()
            optimizer.step()
            return loss if returns_graph else loss.detach()

        return [step(torch.randn(shape)) for _ in range(WARM_CALLS)], model.state_dict()

    step = compare(program)
    assert step.replays == WARM_CALLS - 2
    if name not in ("unet", "spectral norm") and not returns_graph:
        assert_skipped(step)


@pytest.mark.parametrize("name", ["cumulative batch norm", "scaler", "averaged", "late", "pruned"])
def test_common_recipes(device, name):
    def program(plan):
        momentum = None if name == "cumulative batch norm" else 0.1
        model = network(device, nn.BatchNorm1d(8, momentum=momentum))
        optimizer, (scans, labels) = torch.optim.Adam(model.parameters()), dataset(device)
        scaler = torch.amp.GradScaler(device.type, growth_interval=5, enabled=name == "scaler")
        averaged = torch.optim.swa_utils.AveragedModel(model)
        if name == "pruned":
            prune.l1_unstructured(model[0], "weight", 0.5)

        @plan
        def step(rows, number):
            optimizer.zero_grad()
            loss = nn.functional.cross_entropy(model(scans[rows]), labels[rows])
            scaler.scale(loss * 2 if number > 1000 else loss).backward()
            scaler.step(optimizer)
            scaler.update()
            if name == "averaged":
                averaged.update_parameters(model)

        for number in range(990, 1010) if name == "late" else range(12):
            step(draw_rows(), number)
        return model.state_dict(), averaged.state_dict()

    # A cumulative mean has another momentum at each step, so no two are the same operation.
    assert compare(program).recordings <= (12 if name == "cumulative batch norm" else 4)
