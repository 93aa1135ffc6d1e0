"""Models and their losses. Each maker gives a model, and a function from rows to its loss."""

import torch
from monai import losses
from monai.networks import nets
from monai.networks.layers import DropPath
from torch import nn
from torch.nn import functional as F
from torch.utils.checkpoint import checkpoint

FAMILIES = {}


def family(maker):
    FAMILIES[maker.__name__] = maker
    return maker


def classifying(ward, field, model, forward=None):
    model = ward.put(model)
    run = forward or model
    return model, lambda rows: F.cross_entropy(run(ward.data[field][rows]), ward.data["y"][rows])


def mlp_of(*middle):
    return nn.Sequential(nn.Linear(16, 12), *middle, nn.Linear(12, 4))


@family
def mlp(ward):
    middle = [nn.ReLU(), nn.Dropout(), nn.LayerNorm(12), nn.GELU(), nn.PReLU(), nn.LogSigmoid()]
    return classifying(ward, "x", mlp_of(*middle, nn.AlphaDropout(), nn.Linear(12, 24), nn.GLU()))


@family
def norm_first(ward):
    return classifying(
        ward, "series", nn.Sequential(nn.BatchNorm1d(6), nn.Flatten(), nn.Linear(48, 4))
    )


@family
def cnn_2d(ward):
    model = nn.Sequential(
        *(nn.Conv2d(1, 4, 3, padding=1, padding_mode="reflect"), nn.BatchNorm2d(4), nn.ReLU(True)),
        *(nn.MaxPool2d(2), nn.Dropout2d(), nn.Conv2d(4, 4, 3, groups=2), nn.GroupNorm(2, 4)),
        *(nn.AvgPool2d(2), nn.Upsample(scale_factor=2, mode="bilinear"), nn.ZeroPad2d(1)),
        nn.InstanceNorm2d(4, affine=True),
        *(nn.PixelShuffle(2), nn.AdaptiveAvgPool2d(2), nn.Flatten(), nn.Linear(4, 4)),
    )
    return classifying(ward, "images", model)


@family
def channels_last(ward):
    model = nn.Sequential(nn.Conv2d(1, 4, 3), nn.BatchNorm2d(4), nn.Conv2d(4, 4, 3))
    model = model.to(memory_format=torch.channels_last)
    return classifying(ward, "images", model, lambda x: model(x).amax((2, 3)))


@family
def cnn_3d(ward):
    model = nn.Sequential(
        *(nn.Conv3d(1, 2, 3, stride=2), nn.BatchNorm3d(2), nn.LeakyReLU(), nn.MaxPool3d(2)),
        *(nn.ConvTranspose3d(2, 4, 2), nn.InstanceNorm3d(4), nn.Upsample(scale_factor=2)),
        *(nn.ReplicationPad3d(1), nn.AdaptiveAvgPool3d(1), nn.Flatten()),
    )
    return classifying(ward, "volumes", model)


class Tokens(nn.Module):
    def __init__(self, batch_first, dropout):
        super().__init__()
        self.batch_first = batch_first
        self.words, self.places = nn.Embedding(20, 8, padding_idx=0), nn.Embedding(7, 8)
        self.first = nn.Parameter(torch.randn(1, 1, 8))
        self.layer = nn.TransformerEncoderLayer(8, 2, 16, dropout, batch_first=batch_first)
        self.attention = nn.MultiheadAttention(8, 2, batch_first=batch_first)
        self.head = nn.Linear(8, 20)
        self.head.weight = self.words.weight

    def forward(self, tokens):
        hidden = torch.cat([self.first.expand(len(tokens), -1, -1), self.words(tokens)], 1)
        hidden = hidden + self.places(torch.arange(7, device=tokens.device))
        causal = torch.ones(7, 7, dtype=torch.bool, device=tokens.device).triu(1)
        padding = F.pad(tokens == 0, (1, 0))
        hidden = hidden if self.batch_first else hidden.transpose(0, 1)
        hidden = self.layer(hidden, causal, padding)
        hidden = self.attention(hidden, hidden, hidden, attn_mask=causal)[0]
        return self.head(hidden if self.batch_first else hidden.transpose(0, 1))


@family
def transformer(ward):
    model = Tokens(batch_first=True, dropout=0.1)
    return classifying(ward, "tokens", model, lambda tokens: model(tokens)[:, 0, :4])


@family
def language_model(ward):
    model = ward.put(Tokens(batch_first=False, dropout=0.0))

    def loss(rows):
        tokens = ward.data["tokens"][rows]
        return F.cross_entropy(
            model(tokens)[:, :-1].flatten(0, 1), tokens.flatten(), ignore_index=0
        )

    return model, loss


def recurrent(kind):
    def maker(ward):
        cell = kind(8, 5, num_layers=2, bidirectional=True, batch_first=True)
        model = nn.ModuleList([cell, nn.Linear(10, 4)])
        return classifying(ward, "series", model, lambda x: model[1](cell(x)[0][:, -1]))

    return maker


FAMILIES |= {kind.__name__.lower(): recurrent(kind) for kind in (nn.RNN, nn.GRU, nn.LSTM)}


def segmenting(ward, model, criterion, fields=("images", "masks")):
    model = ward.put(model)
    scans, masks = (ward.data[field] for field in fields)
    return model, lambda rows: ward.put(criterion)(model(scans[rows]), masks[rows])


@family
def unet_dice(ward):
    criterion = losses.DiceLoss(to_onehot_y=True, softmax=True)
    model = nets.UNet(3, 1, 3, (2, 4, 4), (2, 2), num_res_units=1)
    return segmenting(ward, model, criterion, ("volumes", "volume_masks"))


@family
def segresnet_batch_dice_ce(ward):
    criterion = losses.DiceCELoss(to_onehot_y=True, softmax=True, batch=True)
    model = nets.SegResNet(2, 8, 1, 3, blocks_down=(1, 1), blocks_up=(1,))
    return segmenting(ward, model, criterion)


@family
def unetr_focal(ward):
    model = nets.UNETR(1, 3, 32, 2, 8, 8, 2, spatial_dims=2)
    return segmenting(ward, model, losses.DiceFocalLoss(to_onehot_y=True, include_background=False))


@family
def attention_unet_generalized_dice(ward):
    criterion = losses.GeneralizedDiceLoss(to_onehot_y=True, softmax=True)
    return segmenting(ward, nets.AttentionUnet(2, 1, 3, (2, 4), (2,)), criterion)


@family
def densenet(ward):
    return classifying(ward, "images", nets.DenseNet(2, 1, 4, 4, 2, (1, 1)))


@family
def vit(ward):
    model = nets.ViT(1, 32, 16, 8, 8, 1, 2, classification=True, num_classes=4, spatial_dims=2)
    return classifying(ward, "images", model, lambda x: model(x)[0])


@family
def bags(ward):
    model = nn.ModuleList([nn.Linear(8, 6), nn.Linear(6, 1), nn.Linear(6, 4)])

    def forward(tiles):
        hidden = model[0](tiles.flatten(0, 1)).tanh().view(len(tiles), 6, 6)
        return model[2]((model[1](hidden).softmax(1).transpose(1, 2) @ hidden).squeeze(1))

    return classifying(ward, "series", model, forward)


@family
def bags_one_by_one(ward):
    model = nn.ModuleList([nn.Linear(8, 6), nn.Linear(6, 1), nn.Linear(6, 4)])

    def forward(tiles):
        pooled = [(model[1](bag).softmax(0) * bag).sum(0) for bag in model[0](tiles).tanh()]
        return model[2](torch.stack(pooled))

    return classifying(ward, "series", model, forward)


@family
def augmented_integers(ward):
    model = nn.Sequential(nn.Conv2d(1, 4, 3), nn.AdaptiveAvgPool2d(1), nn.Flatten())

    def forward(scans):
        scans = (scans[..., 2:34, 1:33].float() / 2000).flip(-1).rot90(1, (2, 3)).roll(3, 2)
        scans = (scans - scans.mean((2, 3), keepdim=True)) / scans.max()
        scans = scans * (1 + torch.rand(len(scans), 1, 1, 1, device=scans.device))
        theta = torch.eye(2, 3, device=scans.device).repeat(len(scans), 1, 1)
        grid = F.affine_grid(theta + torch.randn_like(theta) / 9, scans.shape, align_corners=False)
        scans = F.grid_sample(scans, grid, align_corners=False) + torch.randn_like(scans)
        scans[scans < -1] = -1
        return model(torch.stack([scan * (1 + i % 2) for i, scan in enumerate(scans)]))

    return classifying(ward, "integers", model, forward)


@family
def checkpointed_bfloat16(ward):
    model = mlp_of(nn.Tanh()).bfloat16()
    return classifying(
        ward, "x", model, lambda x: checkpoint(model, x.bfloat16(), use_reentrant=False).float()
    )


@family
def assorted_losses(ward):
    model, weight = ward.put(mlp_of(nn.SiLU())), ward.put(torch.tensor([1.0, 2, 3, 4]))

    def loss(rows):
        scores, y = model(ward.data["x"][rows]), ward.data["y"][rows]
        hot = torch.zeros_like(scores).scatter_(1, y[:, None], 1)
        return (
            F.cross_entropy(scores, y, weight)
            + F.cross_entropy(scores, y, label_smoothing=0.1)
            + F.binary_cross_entropy_with_logits(scores, hot, pos_weight=weight)
            + F.binary_cross_entropy(scores.sigmoid(), hot)
            + F.mse_loss(scores, hot)
            + F.l1_loss(scores, hot)
            + F.huber_loss(scores, hot)
            + F.kl_div(scores.log_softmax(1), hot, reduction="batchmean")
            - (weight[y] * scores.gather(1, y[:, None])[:, 0]).mean()
            - scores[torch.arange(len(y)), y].mean()
            - F.cosine_similarity(scores, hot).mean()
            + sum(parameter.square().sum() for parameter in model.parameters()) / 1000
        )

    return model, loss


@family
def swin_tversky(ward):
    model = nets.swin_unetr.SwinTransformer(
        1, 4, (3, 3), (2, 2), (2,) * 4, (1,) * 4, spatial_dims=2
    )
    model.layers1[0].blocks[1].drop_path = DropPath(0.5)

    def loss(rows):
        scores = F.interpolate(model(ward.data["images"][rows])[1][:, :3], size=32, mode="bicubic")
        return losses.TverskyLoss(to_onehot_y=True, softmax=True)(scores, ward.data["masks"][rows])

    return ward.put(model), loss


@family
def bilinear_prototypes(ward):
    model = nn.ModuleList([nn.Bilinear(16, 8, 5), nn.Embedding(4, 5)])

    def loss(rows):
        hidden = model[0](ward.data["x"][rows], ward.data["series"][rows].mean(1))
        return F.cross_entropy(-torch.cdist(hidden, model[1].weight), ward.data["y"][rows])

    return ward.put(model), loss


def survival(criterion):
    def maker(ward):
        model, data = ward.put(nn.Sequential(nn.Linear(16, 1), nn.Flatten(0))), ward.data
        return model, lambda rows: criterion(
            model(data["x"][rows]), data["times"][rows], data["events"][rows]
        )

    FAMILIES[criterion.__name__] = maker


@survival
def cox_by_argsort(risk, times, events):
    order = times.argsort(descending=True)
    risk, events = risk[order], events[order]
    return -((risk - risk.logcumsumexp(0)) * events).sum() / (events.sum() + 1)


@survival
def cox_by_gather(risk, times, events):
    order = times.sort(descending=True).indices
    risk, events = risk.gather(0, order), events.gather(0, order)
    shift = risk.max()
    return -((risk - (risk - shift).exp().cumsum(0).log() - shift) * events).mean()


@survival
def cox_by_risk_sets(risk, times, events):
    at_risk = (times[None, :] >= times[:, None]).float()
    return -((risk - (risk.exp() * at_risk).sum(1).log()) * events).mean()
