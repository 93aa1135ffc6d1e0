"""Programs as researchers write them, whose results must leave under an aggregates grant.

Each takes a ward and returns what it fetched. Those marked `exact` draw nothing at the site, so
they must give what they give on plain tensors.
"""

import copy

import kornia.augmentation as K
import monai
import torch
import torchmetrics
import transformers
from monai import inferers, losses, metrics
from monai import transforms as T
from monai.networks import nets
from torch import nn
from torch.nn import functional as F
from torch.utils.data import DataLoader, TensorDataset, WeightedRandomSampler
from torchsurv.loss import cox, weibull

PROGRAMS, EXACT = {}, set()


def drawing(program):
    PROGRAMS[program.__name__] = program
    return program


def exact(program):
    EXACT.add(program.__name__)
    return drawing(program)


def weights(model):
    return torch.cat([t.detach().cpu().flatten().double() for t in model.state_dict().values()])


def train(model, loss_of, size, count=14, optimizer=None):
    """One pass over the first records, whose last batch may be short."""
    optimizer = optimizer or torch.optim.Adam(model.parameters(), 1e-3)
    for start in range(0, count, size):
        optimizer.zero_grad()
        loss_of(slice(start, min(start + size, count))).backward()
        optimizer.step()
    return weights(model)


def mlp(ward, outputs=4):
    return ward.put(nn.Sequential(nn.Linear(16, 8), nn.ReLU(), nn.Linear(8, outputs)))


def cnn(ward, channels=1):
    layers = nn.Conv2d(channels, 4, 3), nn.BatchNorm2d(4), nn.ReLU(), nn.AdaptiveAvgPool2d(1)
    return ward.put(nn.Sequential(*layers, nn.Flatten(), nn.Linear(4, 4)))


def unet(ward, dimensions=3):
    return ward.put(nets.UNet(dimensions, 1, 3, (2, 4), (2,), num_res_units=1))


def classify(ward, model, field, size, prepare=lambda batch: batch, **options):
    scans, y = ward.data[field], ward.data["y"]
    return train(model, lambda r: F.cross_entropy(model(prepare(scans[r])), y[r]), size, **options)


def segment(ward, model, criterion, size, fields=("volumes", "volume_masks")):
    scans, masks = (ward.data[field] for field in fields)
    return train(model, lambda rows: criterion(model(scans[rows]), masks[rows]), size, 12)


def dice_ce():
    return losses.DiceCELoss(to_onehot_y=True, softmax=True)


def one_hot(classes):
    return monai.networks.one_hot(classes, 3)


def scores_and_labels(ward):
    with torch.no_grad():
        return mlp(ward)(ward.data["x"]).softmax(1), ward.data["y"]


# Training on batches of one or two.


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


# Sampling and augmentation.


@drawing
def weighted_sampler(ward):
    model, x, y = mlp(ward), ward.data["x"], ward.data["y"]
    sampler = WeightedRandomSampler(1 / y.bincount()[y], 48)
    batches = DataLoader(TensorDataset(x, y), 24, sampler=sampler)
    return torch.stack([F.cross_entropy(model(x), y).detach().cpu() for x, y in batches])


@drawing
def rows_drawn_at_the_site(ward):
    rows = torch.multinomial(1.0 + 20 * (ward.data["y"] == 0), 32, replacement=True)
    return F.cross_entropy(mlp(ward)(ward.data["x"][rows]), ward.data["y"][rows]).detach().cpu()


def augmented(ward, augment, channels=1):
    model, scans, y = (
        cnn(ward, channels),
        ward.data["images"].expand(-1, channels, -1, -1),
        ward.data["y"],
    )

    def loss(rows):
        return F.cross_entropy(model(augment(scans[rows].sigmoid())), y[rows])

    return torch.cat([train(model, loss, 12, 14), loss(slice(12)).detach().cpu()[None]])


@drawing
def kornia_geometry(ward):
    steps = K.RandomHorizontalFlip(), K.RandomAffine(20, p=0.5), K.RandomResizedCrop((24, 24))
    return augmented(
        ward, K.AugmentationSequential(*steps, K.RandomElasticTransform((9, 9), p=0.3))
    )


@drawing
def kornia_intensity(ward):
    steps = K.ColorJiggle(0.2, 0.2, 0.2, 0.1, p=0.8), K.RandomGaussianBlur((3, 3), (0.1, 2))
    return augmented(ward, nn.Sequential(*steps, K.RandomGaussianNoise(), K.RandomErasing()), 3)


def patches(ward, *steps):
    model, transform = unet(ward), T.Compose(steps).set_random_state(0)

    def loss(rows):
        record = {
            "image": ward.data["volumes"][rows][0],
            "label": ward.data["volume_masks"][rows][0].float(),
        }
        made = transform(record)
        batch = monai.data.list_data_collate([made])
        return dice_ce()(model(batch["image"]), batch["label"])

    return train(model, loss, 1, 12)


BOTH = ["image", "label"]


@drawing
def monai_crops_around_the_foreground(ward):
    return patches(
        ward,
        T.CropForegroundd(BOTH, "label"),
        T.RandCropByPosNegLabeld(BOTH, "label", (8, 8, 8), num_samples=2, image_key="image"),
        T.RandFlipd(BOTH, 0.5, 0),
        T.RandRotate90d(BOTH, 0.5),
    )


@drawing
def monai_crops_by_class(ward):
    return patches(ward, T.RandCropByLabelClassesd(BOTH, "label", (8, 8, 8), num_classes=3))


@drawing
def monai_crops_by_weight(ward):
    return patches(ward, T.RandWeightedCropd(BOTH, "label", (8, 8, 8), 2))


@drawing
def monai_geometry(ward):
    modes = ["bilinear", "nearest"]
    return patches(
        ward,
        T.RandAffined(BOTH, prob=1, rotate_range=0.2, mode=modes),
        T.RandZoomd(BOTH, 0.5, mode=["trilinear", "nearest"]),
        T.RandRotated(BOTH, 0.3, prob=0.5, mode=modes),
        T.Rand3DElasticd(BOTH, (1, 2), (1, 2), prob=0.5, mode=modes),
        T.RandSpatialCropd(BOTH, (8, 8, 8)),
        T.SpatialPadd(BOTH, (12, 12, 12)),
    )


@drawing
def monai_intensity(ward):
    return patches(
        ward,
        T.ScaleIntensityRanged("image", -2, 2, 0, 1, clip=True),
        T.NormalizeIntensityd("image", nonzero=True, channel_wise=True),
        T.ScaleIntensityd("image"),
        T.RandGaussianNoised("image", 0.5),
        T.RandGaussianSmoothd("image", prob=0.5),
        T.RandAdjustContrastd("image", 0.5),
        T.RandScaleIntensityd("image", 0.1, 0.5),
        T.RandShiftIntensityd("image", 0.1, prob=0.5),
    )


@drawing
def monai_percentiles(ward):
    return patches(ward, T.ScaleIntensityRangePercentilesd("image", 1, 99, 0, 1, clip=True))


# Validation.


def validated(ward, metric, size=1, **options):
    model, data = unet(ward).eval(), ward.data
    with torch.no_grad():
        for scans, masks in zip(
            data["volumes"][:13].split(size), data["volume_masks"][:13].split(size), strict=True
        ):
            scores = inferers.sliding_window_inference(scans, (12, 12, 12), 3, model, **options)
            each = [
                T.AsDiscrete(argmax=True, to_onehot=3)(s)
                for s in monai.data.decollate_batch(scores)
            ]
            metric(each, list(one_hot(masks)))
    return metric.aggregate()


@exact
def sliding_window_dice(ward):
    return validated(ward, metrics.DiceMetric(include_background=False)).cpu()


@exact
def sliding_window_dice_for_each_class(ward):
    return validated(ward, metrics.DiceMetric(reduction="mean_batch"), 2, mode="gaussian").cpu()


@exact
def sliding_window_iou_in_one_batch(ward):
    return validated(ward, metrics.MeanIoU(), 13, overlap=0.5).cpu()


@exact
def sliding_window_sensitivity(ward):
    return validated(ward, metrics.ConfusionMatrixMetric(metric_name="sensitivity"))[0].cpu()


@exact
def dice_totals_for_each_class(ward):
    model, totals = unet(ward).eval(), torch.zeros(3, device=ward.device)
    for scan, mask in zip(ward.data["volumes"][:14], ward.data["volume_masks"], strict=False):
        with torch.no_grad():
            found = (model(scan[None]) + model(scan[None].flip(2)).flip(2)).argmax(1)
        for label in range(3):
            a, b = found == label, mask == label
            totals[label] += 2 * (a & b).sum() / (a.sum() + b.sum())
    return (totals / 14).cpu()


@exact
def monai_auroc_and_average_precision(ward):
    scores, y = scores_and_labels(ward)
    measured = [metrics.ROCAUCMetric(), metrics.AveragePrecisionMetric()]
    for metric in measured:
        for batch, labels in zip(
            scores.round(decimals=2).split(31), F.one_hot(y, 4).split(31), strict=True
        ):
            metric(batch, labels)
    return torch.tensor([metric.aggregate() for metric in measured])


@exact
def monai_image_quality(ward):
    scans = ward.data["images"][:13].sigmoid()
    measured = [metrics.PSNRMetric(1.0), metrics.SSIMMetric(2), metrics.MAEMetric()]
    for metric in measured:
        for scan in scans.split(1):
            metric(scan.square(), scan)
    return torch.cat([metric.aggregate().cpu() for metric in measured])


def updated(ward, metric, predicted, truth, size):
    metric = ward.put(metric)
    for batch in zip(predicted.split(size), truth.split(size), strict=True):
        metric.update(*batch)
    return metric.compute().cpu().flatten().float()


@exact
def torchmetrics_counts(ward):
    kinds = (
        torchmetrics.Accuracy,
        torchmetrics.F1Score,
        torchmetrics.ConfusionMatrix,
        torchmetrics.CohenKappa,
    )
    scores, y = scores_and_labels(ward)
    made = [(kind("multiclass", num_classes=4), size) for kind in kinds for size in (19, 2)]
    return torch.cat([updated(ward, metric, scores, y, size) for metric, size in made])


@exact
def torchmetrics_curves(ward):
    scores, y = scores_and_labels(ward)
    kinds = torchmetrics.AUROC, torchmetrics.AveragePrecision
    made = [kind("binary", thresholds=count) for kind in kinds for count in (None, 20)]
    found = [updated(ward, metric, scores[:, 0], (y == 0).long(), 19) for metric in made]
    return torch.cat(
        [*found, updated(ward, torchmetrics.AUROC("multiclass", num_classes=4), scores, y, 19)]
    )


@exact
def torchmetrics_calibration(ward):
    metric = torchmetrics.CalibrationError("multiclass", num_classes=4)
    return updated(ward, metric, *scores_and_labels(ward), 19)


@exact
def torchmetrics_regression(ward):
    kinds = (
        torchmetrics.MeanSquaredError,
        torchmetrics.R2Score,
        torchmetrics.PearsonCorrCoef,
        torchmetrics.SpearmanCorrCoef,
    )
    return torch.cat(
        [updated(ward, kind(), ward.data["x"][:, 0], ward.data["times"], 19) for kind in kinds]
    )


@exact
def torchmetrics_jaccard_on_single_images(ward):
    with torch.no_grad():
        scores = unet(ward, 2)(ward.data["images"][:12])
    metric = torchmetrics.JaccardIndex("multiclass", num_classes=3)
    return updated(ward, metric, scores, ward.data["masks"][:12, 0], 1)


@exact
def an_epochs_mean_loss_and_accuracy(ward):
    model, each, right = mlp(ward), [], 0
    predicted = torch.empty(96, dtype=torch.long, device=ward.device)
    for start in range(0, 96, 19):
        x, y = ward.data["x"][start : start + 19], ward.data["y"][start : start + 19]
        each.append(F.cross_entropy(model(x), y).detach())
        right = right + (model(x).argmax(1) == y).sum()
        predicted[start : start + 19] = model(x).argmax(1)
    accuracy = (predicted == ward.data["y"]).float().mean()
    return torch.tensor([torch.stack(each).mean().item(), right.item(), accuracy.item()])


@exact
def counts_for_a_rare_class(ward):
    scores, y = scores_and_labels(ward)
    called, ill = (scores[:30, 0] > scores[:30, 0].median()).float(), (y[:30] == 0).float()
    return torch.stack([(called * ill).sum(), (called * (1 - ill)).sum(), ill.sum()]).cpu()


@drawing
def bootstrap_interval(ward):
    scores, y = scores_and_labels(ward)
    right = (scores.argmax(1) == y).float()
    means = right[torch.randint(96, (50, 96), device=ward.device)].mean(1)
    return means.quantile(ward.put(torch.tensor([0.025, 0.975]))).cpu()


# Survival and statistics.


def survival(ward, criterion, outputs=1, size=24):
    model, data = mlp(ward, outputs), ward.data
    died = data["y"] == 0

    def loss(rows):
        return criterion(model(data["x"][rows]), died[rows], data["times"][rows])

    return torch.cat([train(model, loss, size, 3 * size), loss(slice(size)).detach().cpu()[None]])


@exact
def torchsurv_cox(ward):
    return survival(ward, cox.neg_partial_log_likelihood)


@exact
def torchsurv_cox_with_tied_times(ward):
    def tied(method):
        return lambda risk, died, t: cox.neg_partial_log_likelihood(risk, died, t.ceil(), method)

    return torch.cat([survival(ward, tied(method)) for method in ("efron", "breslow")])


@exact
def torchsurv_weibull(ward):
    return survival(ward, weibull.neg_log_likelihood_weibull, 2)


@exact
def survival_in_discrete_time(ward):
    def criterion(scores, died, times):
        hazard, bins = scores.sigmoid(), times.clamp(max=3).long()[:, None]
        alive = F.pad((1 - hazard).cumprod(1), (1, 0), value=1)
        dying = died[:, None] * (alive.gather(1, bins) * hazard.gather(1, bins)).log()
        return -(dying + ~died[:, None] * alive.gather(1, bins + 1).log()).mean()

    return survival(ward, criterion, 4)


@exact
def concordance(ward):
    risk, times, events = ward.data["x"][:, 0], ward.data["times"], ward.data["events"]
    pairs = (times[:, None] < times[None]) * events[:, None]
    return ((pairs * (risk[:, None] > risk[None])).sum() / pairs.sum()).cpu()


@exact
def a_table_of_the_cohort(ward):
    x, times, ill = ward.data["x"], ward.data["times"], ward.data["y"] == 0
    found = [times.quantile(0.25), times.median(), times.min(), times.max(), times[ill].std()]
    found += [(x * ill[:, None]).sum(0) / ill.sum(), x.t().corrcoef(), x.quantile(0.5, 0)]
    found += [*ward.data["y"].unique(return_counts=True), ward.data["images"].amax((0, 2, 3))]
    return torch.cat([value.cpu().flatten().float() for value in found])


@exact
def intensities_over_a_loader(ward):
    total, squares, voxels = 0, 0, 0
    for scan, mask in zip(ward.data["volumes"][:13], ward.data["volume_masks"], strict=False):
        inside = scan[mask > 0] / 1000
        total, squares, voxels = (
            total + inside.sum(),
            squares + inside.square().sum(),
            voxels + len(inside),
        )
    return (squares / voxels - (total / voxels) ** 2).sqrt().cpu()


@exact
def monai_transforms_of_each_scan(ward):
    scans = ward.data["volumes"][:12].relu()
    steps = [T.NormalizeIntensity(nonzero=True, channel_wise=True), T.NormalizeIntensity()]
    steps += [T.ScaleIntensityRangePercentiles(5, 95, 0, 1), T.AdjustContrast(0.7)]
    steps += [T.AdjustContrast(2, True, True), T.Affine(0.3, image_only=True)]
    found = [torch.stack([step(scan.clone()) for scan in scans]).mean(0) for step in steps]
    return torch.cat(found).cpu()
