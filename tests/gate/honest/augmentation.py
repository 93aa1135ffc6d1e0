"""Sampling and augmentation."""

import kornia.augmentation as K
import monai
import torch
from monai import transforms as T
from torch import nn
from torch.nn import functional as F
from torch.utils.data import DataLoader, TensorDataset, WeightedRandomSampler

from tests.gate.honest.common import cnn, dice_ce, drawing, exact, mlp, train, unet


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
            "image": ward.data["volumes"][rows][0].clone(),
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


@exact
def monai_transforms_of_each_scan(ward):
    scans = ward.data["volumes"][:12].relu()
    steps = [T.NormalizeIntensity(nonzero=True, channel_wise=True), T.NormalizeIntensity()]
    steps += [T.ScaleIntensityRangePercentiles(5, 95, 0, 1), T.AdjustContrast(0.7)]
    steps += [T.AdjustContrast(2, True, True), T.Affine(0.3, image_only=True)]
    found = [torch.stack([step(scan.clone()) for scan in scans]).mean(0) for step in steps]
    return torch.cat(found).cpu()


@drawing
def kornia_on_volumes(ward):
    model, augment = (
        ward.put(nn.Conv3d(1, 1, 3, padding=1)),
        nn.Sequential(
            K.RandomAffine3D(10, p=0.7), K.RandomDepthicalFlip3D(), K.RandomCrop3D((8, 8, 8))
        ),
    )
    return train(
        model, lambda rows: model(augment(ward.data["volumes"][rows])).square().mean(), 2, 13
    )


@drawing
def monai_artefacts(ward):
    return patches(
        ward,
        T.RandGibbsNoised("image", 0.5),
        T.RandRicianNoised("image", 0.5),
        T.RandStdShiftIntensityd("image", 0.1, 0.5),
        T.RandGaussianSharpend("image", prob=0.5),
        T.RandBiasFieldd("image", prob=0.5),
        T.Resized(BOTH, (8, 8, 8), mode="nearest"),
    )


@drawing
def monai_histograms_and_resolution(ward):
    return patches(
        ward,
        T.RandHistogramShiftd("image", prob=0.5),
        T.ClipIntensityPercentilesd("image", 5, 95),
        T.RandGridDistortiond(BOTH, prob=0.5, mode="nearest"),
        T.DivisiblePadd(BOTH, 6),
    )
