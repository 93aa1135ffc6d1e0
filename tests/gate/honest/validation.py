"""Metrics, over single records, short batches and sliding windows."""

import monai
import torch
import torchmetrics
import torchmetrics.image
import torchmetrics.segmentation
from monai import inferers, metrics
from monai import transforms as T
from torch.nn import functional as F

from tests.gate.honest.common import drawing, exact, mlp, one_hot, scores_and_labels, unet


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


@exact
def other_kinds_of_dice(ward):
    return torch.cat(
        [
            validated(ward, kind()).cpu().flatten()
            for kind in (
                metrics.GeneralizedDiceScore,
                lambda: metrics.DiceMetric(ignore_empty=False),
            )
        ]
    )


@exact
def torchmetrics_for_segmentation_and_images(ward):
    with torch.no_grad():
        found = unet(ward, 2)(ward.data["images"][:13]).argmax(1)
    kinds = torchmetrics.segmentation.DiceScore, torchmetrics.segmentation.MeanIoU
    scores = [
        updated(ward, kind(3, input_format="index"), found, ward.data["masks"][:13, 0], 2)
        for kind in kinds
    ]
    scans = ward.data["images"][:13].sigmoid()
    kinds = (
        torchmetrics.image.PeakSignalNoiseRatio,
        torchmetrics.image.StructuralSimilarityIndexMeasure,
    )
    return torch.cat(
        scores + [updated(ward, kind(data_range=1.0), scans.square(), scans, 2) for kind in kinds]
    )


@exact
def torchmetrics_mean_of_single_losses(ward):
    mean = ward.put(torchmetrics.MeanMetric())
    for row in ward.data["x"][:14]:
        mean.update(row.square().mean())
    return mean.compute().cpu()


@exact
def a_confusion_matrix_case_by_case(ward):
    model, table = mlp(ward), torch.zeros(4, 4, device=ward.device)
    for x, y in zip(ward.data["x"][:20], ward.data["y"], strict=False):
        table += torch.bincount((4 * y + model(x).argmax())[None], minlength=16).view(4, 4)
    return table.cpu()


@exact
def a_smoothed_loss_for_the_log(ward):
    smooth = 0
    for row in ward.data["x"][:23]:
        smooth = 0.9 * smooth + 0.1 * row.square().mean()
    return smooth.cpu()
