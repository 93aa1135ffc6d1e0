"""Training, mostly on batches of one or two, or with a short last batch."""

import copy

import monai
import torch
import transformers
from monai import losses
from monai.networks import nets
from torch import nn
from torch.nn import functional as F
from torch.utils.data import DataLoader, TensorDataset

from tests.gate.honest.common import (
    classify,
    cnn,
    dice_ce,
    drawing,
    exact,
    mlp,
    segment,
    train,
    unet,
    weights,
)


@exact
def unet_3d_on_single_volumes(ward):
    return segment(ward, unet(ward), dice_ce(), 1)


@exact
def dynunet_with_deep_supervision(ward):
    model = nets.DynUNet(3, 1, 3, [3] * 3, [1, 2, 2], [2, 2], [2, 4, 4], deep_supervision=True)

    def criterion(outputs, masks):
        return sum(0.5**i * dice_ce()(head, masks) for i, head in enumerate(outputs.unbind(1)))

    return segment(ward, ward.put(model), criterion, 2)


@exact
def unetr_3d_on_single_volumes(ward):
    model = nets.UNETR(1, 3, (32, 16, 16), 2, 8, 8, 2, norm_name="batch")
    scans, masks = (
        ward.data[name][:12].repeat(1, 1, 2, 1, 1) for name in ("volumes", "volume_masks")
    )
    return train(ward.put(model), lambda r: dice_ce()(model(scans[r]), masks[r]), 1, 12)


@exact
def hardest_voxels_only(ward):
    def criterion(scores, masks):
        each = F.cross_entropy(scores, masks[:, 0], reduction="none").flatten()
        return each.topk(len(each) // 10, sorted=False).values.mean()

    return segment(ward, unet(ward), criterion, 2)


@exact
def loss_inside_a_body_mask(ward):
    model, scans = ward.put(nn.Conv3d(1, 1, 3, padding=1)), ward.data["volumes"]
    inside = ward.data["volume_masks"] > 0
    return train(model, lambda r: F.l1_loss(model(scans[r])[inside[r]], scans[r][inside[r]]), 1)


@exact
def unrolled_reconstruction(ward):
    model, scans = (
        ward.put(nn.ParameterList([torch.ones(()) / 2, torch.ones(32, 32)])),
        ward.data["images"],
    )

    def loss(rows):
        measured = torch.fft.fft2(scans[rows])
        image = torch.zeros_like(scans[rows])
        for _ in range(2):
            step = torch.fft.ifft2(torch.fft.fft2(image) - measured).real
            image = (image - model[0] * step) * model[1]
        return F.mse_loss(image, scans[rows])

    return train(model, loss, 1)


@exact
def accumulation_clipping_and_a_moving_average(ward):
    model, data = cnn(ward), ward.data
    average = torch.optim.swa_utils.AveragedModel(model, use_buffers=False)
    optimizer = torch.optim.AdamW(model.parameters())
    for row in range(15):
        (
            F.cross_entropy(model(data["images"][row : row + 1]), data["y"][row : row + 1]) / 3
        ).backward()
        if row % 3 == 2:
            nn.utils.clip_grad_norm_(model.parameters(), 1.0)
            optimizer.step()
            optimizer.zero_grad(set_to_none=False)
            average.update_parameters(model)
    return weights(average)


@exact
def mean_teacher_and_a_proximal_term(ward):
    model, x, y = mlp(ward), ward.data["x"], ward.data["y"]
    teacher, start = copy.deepcopy(model).requires_grad_(False), copy.deepcopy(model)

    def loss(rows):
        with torch.no_grad():
            for old, new in zip(teacher.parameters(), model.parameters(), strict=True):
                old.copy_(0.9 * old + 0.1 * new)
        pairs = zip(model.parameters(), start.parameters(), strict=True)
        pull = sum((new - old.detach()).square().sum() for new, old in pairs)
        return (
            F.cross_entropy(model(x[rows]), y[rows])
            + F.mse_loss(model(x[rows]), teacher(x[rows]))
            + pull
        )

    return torch.cat([train(model, loss, 2, 20), weights(teacher)])


@exact
def descent_written_by_hand(ward):
    x, y = ward.data["x"], ward.data["times"]
    w = ward.put(torch.zeros(16)).requires_grad_()
    for row in range(14):
        [gradient] = torch.autograd.grad((x[row] @ w - y[row]).square(), w)
        w = (w - 0.01 * gradient).detach().requires_grad_()
    return w.detach().cpu()


@exact
def loader_with_a_short_last_batch(ward):
    model, total = cnn(ward), 0
    optimizer = torch.optim.SGD(model.parameters(), 0.1, momentum=0.9)
    for scans, y in DataLoader(TensorDataset(ward.data["images"][:33], ward.data["y"][:33]), 16):
        optimizer.zero_grad()
        loss = F.cross_entropy(model(scans), y)
        loss.backward()
        optimizer.step()
        total += loss.detach() * len(y)
    return torch.cat([weights(model), (total / 33).cpu()[None]])


@exact
def attention_over_a_bag_of_tiles(ward):
    model = ward.put(nn.ModuleList([nn.Linear(8, 6), nn.Linear(6, 1), nn.Linear(6, 1)]))

    def loss(rows):
        tiles = model[0](ward.data["series"][rows][0]).tanh()
        chance = model[2](model[1](tiles).softmax(0).t() @ tiles).sigmoid()
        label = ward.data["events"][rows]
        return -(label * chance.log() + (1 - label) * (1 - chance).log()).sum()

    return train(model, loss, 1)


@drawing
def bert_on_reports(ward):
    config = transformers.BertConfig(
        vocab_size=20,
        hidden_size=8,
        num_hidden_layers=1,
        num_attention_heads=2,
        intermediate_size=8,
        num_labels=4,
    )
    model, tokens = (
        ward.put(transformers.BertForSequenceClassification(config)),
        ward.data["tokens"],
    )
    return train(model, lambda r: model(tokens[r], tokens[r] > 0, labels=ward.data["y"][r]).loss, 2)


@drawing
def gpt_on_single_reports(ward):
    config = transformers.GPT2Config(
        vocab_size=20, n_positions=8, n_embd=8, n_layer=1, n_head=2, bos_token_id=0, eos_token_id=0
    )
    model, tokens = ward.put(transformers.GPT2LMHeadModel(config)), ward.data["tokens"]
    return train(model, lambda rows: model(tokens[rows], labels=tokens[rows]).loss, 1)


@drawing
def masked_autoencoder(ward):
    sizes = {
        "hidden_size": 8,
        "num_hidden_layers": 1,
        "num_attention_heads": 2,
        "intermediate_size": 8,
    }
    sizes |= {f"decoder_{name}": size for name, size in sizes.items()}
    config = transformers.ViTMAEConfig(image_size=32, patch_size=8, num_channels=1, **sizes)
    model = ward.put(transformers.ViTMAEForPreTraining(config))
    return train(model, lambda rows: model(ward.data["images"][rows]).loss, 12, 26)


@drawing
def diffusion(ward):
    model = ward.put(nn.ModuleList([nn.Conv2d(1, 1, 3, padding=1), nn.Embedding(50, 1)]))
    levels = ward.put(torch.linspace(0.99, 0.01, 50))

    def loss(rows):
        scans = ward.data["images"][rows]
        times, noise = torch.randint(50, (len(scans),), device=ward.device), torch.randn_like(scans)
        level = levels[times].view(-1, 1, 1, 1)
        noisy = level.sqrt() * scans + (1 - level).sqrt() * noise
        return F.mse_loss(model[0](noisy) + model[1](times)[..., None, None], noise)

    return train(model, loss, 12, 26)


@drawing
def gan_with_a_gradient_penalty(ward):
    maker, critic = ward.put(nn.Linear(4, 16)), mlp(ward, 1)

    def loss(rows):
        real = ward.data["x"][rows]
        fake = maker(torch.randn(len(real), 4, device=ward.device))
        share = torch.rand(len(real), 1, device=ward.device)
        between = (share * real + (1 - share) * fake).requires_grad_()
        [slope] = torch.autograd.grad(critic(between).sum(), between, create_graph=True)
        on_real, on_fake = critic(torch.cat([real, fake])).chunk(2)
        return on_fake.mean() - on_real.mean() + (slope.norm(dim=1) - 1).square().mean()

    return train(nn.ModuleList([maker, critic]), loss, 12, 26)


@drawing
def contrastive_pairs(ward):
    model = mlp(ward, 6)

    def loss(rows):
        x = ward.data["x"][rows]
        z = F.normalize(model(torch.cat([x + torch.randn_like(x), x + torch.randn_like(x)])))
        similar = (z @ z.t()).masked_fill(torch.eye(len(z), device=z.device).bool(), -9)
        return F.cross_entropy(similar, torch.arange(len(z), device=z.device).roll(len(x)))

    return torch.cat([train(model, loss, 12, 26), loss(slice(12)).detach().cpu()[None]])


@exact
def triplets_mined_in_the_batch(ward):
    model = mlp(ward, 6)

    def loss(rows):
        z, y = model(ward.data["x"][rows]), ward.data["y"][rows]
        apart, same = torch.cdist(z, z), y[:, None] == y[None]
        return F.relu((apart * same).amax(1) - (apart + 99 * same).amin(1) + 1).mean()

    return torch.cat([train(model, loss, 16, 35), loss(slice(16)).detach().cpu()[None]])


@exact
def adversarial_training(ward):
    model, y = mlp(ward), ward.data["y"]

    def loss(rows):
        x = ward.data["x"][rows].clone().requires_grad_()
        [slope] = torch.autograd.grad(F.cross_entropy(model(x), y[rows]), x)
        return F.cross_entropy(model(x.detach() + 0.1 * slope.sign()), y[rows])

    return train(model, loss, 2)


@exact
def labels_that_are_missing_for_some(ward):
    model, x, y, known = mlp(ward), ward.data["x"], ward.data["y"], ward.data["events"]

    def loss(rows):
        each = F.cross_entropy(model(x[rows]), y[rows], reduction="none")
        return (each * known[rows]).sum() / known[rows].sum().clamp(min=1)

    return train(model, loss, 8, 32)


@exact
def packed_sequences(ward):
    model = ward.put(nn.ModuleList([nn.GRU(8, 4, batch_first=True), nn.Linear(4, 4)]))

    def loss(rows):
        series = ward.data["series"][rows]
        lengths = torch.arange(len(series)) % 5 + 2
        packed = nn.utils.rnn.pack_padded_sequence(series, lengths, True, enforce_sorted=False)
        return F.cross_entropy(model[1](model[0](packed)[1][0]), ward.data["y"][rows])

    return train(model, loss, 12, 26)


@exact
def swin_unetr_3d(ward):
    model = nets.swin_unetr.SwinTransformer(1, 4, (2, 2, 2), (2, 2, 2), (2, 1, 1, 1), (1,) * 4)
    return train(
        ward.put(model), lambda r: model(ward.data["volumes"][r])[1][:, 0].square().mean(), 1, 12
    )


@drawing
def segresnet_with_a_variational_branch(ward):
    model = ward.put(
        nets.SegResNetVAE(
            (16, 16, 16), vae_nz=4, out_channels=3, blocks_down=(1, 1), blocks_up=(1,)
        )
    )

    def loss(rows):
        scores, extra = model(ward.data["volumes"][rows])
        return dice_ce()(scores, ward.data["volume_masks"][rows]) + extra

    return train(model, loss, 1, 12)


@exact
def monai_losses_on_single_volumes(ward):
    options = {"to_onehot_y": True, "softmax": True}
    kinds = losses.GeneralizedDiceFocalLoss(**options), losses.TverskyLoss(**options, batch=True)
    kinds += (losses.FocalLoss(to_onehot_y=True, use_softmax=True, weight=[1, 2, 3]),)
    return segment(ward, unet(ward), lambda *both: sum(ward.put(kind)(*both) for kind in kinds), 1)


@exact
def registration_to_an_atlas(ward):
    model, scans = ward.put(nn.Conv3d(2, 3, 3, padding=1)), ward.data["volumes"]
    atlas, warp = scans.mean(0, keepdim=True), monai.networks.blocks.Warp()
    likeness = ward.put(losses.LocalNormalizedCrossCorrelationLoss())

    def loss(rows):
        field = model(torch.cat([scans[rows], atlas], 1))
        return likeness(warp(scans[rows], field), atlas) + losses.BendingEnergyLoss()(field)

    return train(model, loss, 1, 12)


@exact
def registration_of_pairs(ward):
    model, scans = ward.put(nn.Conv2d(2, 2, 3, padding=1)), ward.data["images"]

    def loss(rows):
        moving, fixed = scans[rows], scans[40:][rows]
        grid = model(torch.cat([moving, fixed], 1)).permute(0, 2, 3, 1)
        return F.mse_loss(F.grid_sample(moving, grid, align_corners=False), fixed)

    return train(model, loss, 1, 12)


@exact
def vector_quantisation(ward):
    model = ward.put(nets.VQVAE(2, 1, 1, (4,), 1, (4,), ((2, 4, 1, 1),), ((2, 4, 1, 1, 0),), 8, 4))

    def loss(rows):
        restored, extra = model(ward.data["images"][rows])
        return F.l1_loss(restored, ward.data["images"][rows]) + extra

    return train(model, loss, 2, 13)


@exact
def spectral_and_weight_norm(ward):
    wrap = nn.utils.parametrizations
    model = nn.Sequential(
        wrap.spectral_norm(nn.Linear(16, 8)), nn.ReLU(), wrap.weight_norm(nn.Linear(8, 4))
    )
    return classify(ward, ward.put(model), "x", 1)


@exact
def mixed_precision_with_a_scaled_loss(ward):
    model, scaler = cnn(ward), 1024.0
    optimizer = torch.optim.SGD(
        model.parameters(), 0.01 / scaler, 0.99, nesterov=True, weight_decay=3e-5
    )

    def loss(rows):
        with torch.autocast(ward.device.type, torch.bfloat16):
            return scaler * F.cross_entropy(model(ward.data["images"][rows]), ward.data["y"][rows])

    return train(model, loss, 2, 13, optimizer)


@exact
def sharpness_aware_steps(ward):
    model, x, y = mlp(ward), ward.data["x"], ward.data["y"]

    def loss(rows):
        slopes = torch.autograd.grad(F.cross_entropy(model(x[rows]), y[rows]), model.parameters())
        size = torch.stack([slope.norm() for slope in slopes]).norm()
        moved = {
            name: p + 0.05 * g / size
            for (name, p), g in zip(model.named_parameters(), slopes, strict=True)
        }
        return F.cross_entropy(torch.func.functional_call(model, moved, x[rows]), y[rows])

    return train(model, loss, 2, 13)
