"""Training of less usual models and losses."""

import kornia
import torch
import transformers
from torch import nn
from torch.nn import functional as F

from tests.gate.honest.common import cnn, exact, mlp, segment, train, unet


@exact
def learned_weights_for_each_task(ward):
    model = nn.ModuleList([mlp(ward, 5), ward.put(nn.Embedding(2, 1))])

    def loss(rows):
        out, scale = model[0](ward.data["x"][rows]), model[1].weight[:, 0]
        parts = (
            F.cross_entropy(out[:, :4], ward.data["y"][rows]),
            F.mse_loss(out[:, 4], ward.data["times"][rows]),
        )
        return sum(part * (-scale[i]).exp() + scale[i] for i, part in enumerate(parts))

    return train(model, loss, 1)


@exact
def centres_looked_up_by_label(ward):
    model = nn.ModuleList([mlp(ward), ward.put(nn.Embedding(4, 4))])
    x, y = ward.data["x"], ward.data["y"]
    return train(model, lambda r: (model[0](x[r]) - model[1].weight[y[r]]).square().mean(), 12, 25)


@exact
def confident_pseudo_labels(ward):
    model, x, y = mlp(ward), ward.data["x"], ward.data["y"]

    def loss(rows):
        with torch.no_grad():
            chance, guess = model(x[48:][rows]).softmax(1).max(1)
        each = F.cross_entropy(model(x[48:][rows] * 1.1), guess, reduction="none")
        return F.cross_entropy(model(x[rows]), y[rows]) + (each * (chance > 0.35).float()).mean()

    return torch.cat([train(model, loss, 12, 25), loss(slice(12)).detach().cpu()[None]])


@exact
def images_matched_with_reports(ward):
    model = nn.ModuleList([cnn(ward), ward.put(nn.EmbeddingBag(20, 4))])

    def loss(rows):
        scores = model[0](ward.data["images"][rows]) @ model[1](ward.data["tokens"][rows]).t()
        own = torch.arange(len(scores), device=ward.device)
        return F.cross_entropy(scores, own) + F.cross_entropy(scores.t(), own)

    return torch.cat([train(model, loss, 12, 26), loss(slice(12)).detach().cpu()[None]])


@exact
def slices_of_a_volume_as_a_batch(ward):
    model = cnn(ward)

    def loss(rows):
        slices = ward.data["volumes"][rows].transpose(1, 2).flatten(0, 1)
        return F.cross_entropy(model(slices).view(-1, 16, 4).amax(1), ward.data["y"][rows])

    return train(model, loss, 2, 13)


@exact
def a_recurrent_cell_that_fills_a_buffer(ward):
    model = ward.put(nn.LSTMCell(8, 8))

    def loss(rows):
        series, state = ward.data["series"][rows], None
        outputs = series.new_zeros(6, len(series), 8)
        for time in range(6):
            state = model(series[:, time], state)
            outputs[time] = state[0]
        return F.mse_loss(outputs[:-1], series[:, 1:].transpose(0, 1))

    return torch.cat([train(model, loss, 12, 25), loss(slice(12)).detach().cpu()[None]])


@exact
def transcription_with_ctc(ward):
    model = ward.put(nn.Linear(8, 21))

    def loss(rows):
        scores = model(ward.data["series"][rows]).log_softmax(2).transpose(0, 1)
        count = scores.shape[1]
        return F.ctc_loss(scores, ward.data["tokens"][rows][:, :2] + 1, [6] * count, [2] * count)

    return torch.cat([train(model, loss, 12, 25), loss(slice(12)).detach().cpu()[None]])


@exact
def t5_with_a_frozen_encoder(ward):
    config = transformers.T5Config(
        vocab_size=20,
        d_model=8,
        d_kv=4,
        d_ff=8,
        num_layers=1,
        num_heads=2,
        dropout_rate=0.0,
        decoder_start_token_id=0,
    )
    model, tokens = ward.put(transformers.T5ForConditionalGeneration(config)), ward.data["tokens"]
    model.encoder.block.requires_grad_(False)
    return train(model, lambda rows: model(tokens[rows], labels=tokens[rows]).loss, 2, 13)


@exact
def boundaries_with_kornia(ward):
    def criterion(scores, masks):
        edges = kornia.filters.sobel(scores[:, :1]) - kornia.filters.sobel(masks.float())
        return (
            kornia.losses.lovasz_softmax_loss(scores, masks[:, 0])
            + kornia.losses.dice_loss(scores, masks[:, 0])
            + edges.abs().mean()
        )

    return segment(ward, unet(ward, 2), criterion, 2, ("images", "masks"))
