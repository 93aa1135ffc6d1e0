"""Models that were not written for Farpoint train to the CPU's bits, here on open data."""

import pytest
import torch
from monai import losses
from monai.networks import nets
from torch import nn

from tests.coverage.comparison import assert_matches

FLAT, SOLID = (2, 1, 32, 32), (2, 1, 16, 16, 16)
NETWORKS = {
    "UNet": (lambda: nets.UNet(2, 1, 3, (4, 8, 8), (2, 2), num_res_units=2, dropout=0.1), FLAT),
    "UNet 3D": (lambda: nets.UNet(3, 1, 3, (4, 8), (2,), norm="batch"), SOLID),
    "BasicUNet": (lambda: nets.BasicUNet(2, 1, 3, (4,) * 6), FLAT),
    "AttentionUnet": (lambda: nets.AttentionUnet(2, 1, 3, (4, 8), (2,)), FLAT),
    "SegResNet": (
        lambda: nets.SegResNet(3, 8, 1, 3, 0.1, blocks_down=(1, 1), blocks_up=(1,)),
        SOLID,
    ),
    "DynUNet": (lambda: nets.DynUNet(2, 1, 3, (3,) * 3, (1, 2, 2), (2, 2), (4,) * 3), FLAT),
    "VNet": (lambda: nets.VNet(2, 1, 3), FLAT),
    "HighResNet": (lambda: nets.HighResNet(2, 1, 3), (2, 1, 8, 8)),
    "UNETR": (lambda: nets.UNETR(1, 3, 32, 4, 16, 16, 2, spatial_dims=2), FLAT),
    "SwinUNETR": (lambda: nets.SwinUNETR(1, 3, feature_size=12, spatial_dims=2), (2, 1, 64, 64)),
    "DenseNet": (lambda: nets.DenseNet(3, 1, 3, 4, 4, (1, 1), dropout_prob=0.1), SOLID),
    "ResNet": (lambda: nets.ResNet("basic", [1] * 4, [4] * 4, 2, 1, num_classes=3), FLAT),
    "EfficientNet": (lambda: nets.EfficientNetBN("efficientnet-b0", False, in_channels=1), FLAT),
    "ViT": (lambda: nets.ViT(1, 32, 8, 16, 16, 2, 2, classification=True, spatial_dims=2), FLAT),
    "VarAutoEncoder": (lambda: nets.VarAutoEncoder(2, FLAT[1:], 1, 4, (4,), (2,)), FLAT),
    "LSTM": (lambda: nn.LSTM(6, 5, 2, dropout=0.2), (7, 3, 6)),
    "Transformer": (
        lambda: nn.TransformerEncoder(nn.TransformerEncoderLayer(8, 2, 16, batch_first=True), 2),
        (3, 5, 8),
    ),
}
OPTIONS = {"to_onehot_y": True, "softmax": True}
LOSSES = {
    "Dice": lambda: losses.DiceLoss(**OPTIONS),
    "DiceCE": lambda: losses.DiceCELoss(**OPTIONS, weight=torch.tensor([1.0, 2.0, 3.0])),
    "DiceFocal": lambda: losses.DiceFocalLoss(**OPTIONS),
    "GeneralizedDice": lambda: losses.GeneralizedDiceLoss(**OPTIONS),
    "Tversky": lambda: losses.TverskyLoss(**OPTIONS),
    "Focal": lambda: losses.FocalLoss(to_onehot_y=True, use_softmax=True),
    "Wasserstein": lambda: losses.GeneralizedWassersteinDiceLoss(1 - torch.eye(3)),
}
IMAGE_LOSSES = {
    "SSIM": lambda: losses.SSIMLoss(2, win_size=3),
    "LNCC": lambda: losses.LocalNormalizedCrossCorrelationLoss(2),
    "MutualInformation": losses.GlobalMutualInformationLoss,
}


def first(output):
    return output[0] if isinstance(output, tuple | list) else output


def training(name, casting=False, memory_format=torch.contiguous_format):
    def train(device):
        make, shape = NETWORKS[name]
        model, scans = make().to(device), torch.randn(shape).to(device, memory_format=memory_format)
        optimizer = torch.optim.AdamW(model.parameters())
        torch.manual_seed(1)
        for _ in range(2):
            optimizer.zero_grad()
            with torch.autocast(device.type, enabled=casting):
                loss = first(model(scans)).square().mean()
            loss.backward()
            optimizer.step()
        with torch.no_grad():
            return model.state_dict(), first(model.eval()(scans))

    return train


@pytest.mark.parametrize("name", NETWORKS)
def test_a_network_trains(session, name):
    assert_matches(training(name), session)


@pytest.mark.parametrize("name", ["UNet", "SegResNet", "ViT", "LSTM", "Transformer"])
def test_a_network_trains_in_bfloat16(session, name):
    assert_matches(training(name, casting=True), session)


@pytest.mark.parametrize("name", ["UNet", "SegResNet", "ResNet", "DenseNet"])
def test_a_network_trains_channels_last(session, name):
    is_flat = NETWORKS[name][1] is FLAT
    memory_format = torch.channels_last if is_flat else torch.channels_last_3d
    assert_matches(training(name, memory_format=memory_format), session)


@pytest.mark.parametrize("name", LOSSES | IMAGE_LOSSES)
def test_a_loss_and_its_gradient(session, name):
    def program(device):
        scores = torch.rand(2, 3, 8, 8).to(device).requires_grad_()
        target = torch.randint(3, (2, 1, 8, 8)) if name in LOSSES else torch.rand(2, 3, 8, 8)
        loss = (LOSSES | IMAGE_LOSSES)[name]().to(device)(scores, target.to(device))
        return loss, torch.autograd.grad(loss, scores)

    assert_matches(program, session)
