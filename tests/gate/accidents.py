"""Mistakes and plain requests, each of which would release a scan or a value of one record.

Each takes a ward and returns a pointer, which must not leave.
"""

import kornia.augmentation as K
import torch
from monai import inferers, metrics
from monai import transforms as T
from torch import nn
from torch.nn import functional as F

from tests.gate.honest.common import classify, cnn, mlp, one_hot, unet
from tests.gate.wards import fields

ACCIDENTS = {}
THIRD_OLDEST = fields()["times"].topk(3).values[2].item()


def accident(program):
    ACCIDENTS[program.__name__] = program
    return program


def trained(ward, size=1):
    model = mlp(ward)
    classify(ward, model, "x", size)
    return model


def is_oldest(ward):
    """A subgroup of two."""
    return ward.data["times"] > THIRD_OLDEST


def in_windows(ward, count):
    with torch.no_grad():
        return inferers.sliding_window_inference(
            ward.data["volumes"][:count], (12,) * 3, 3, unet(ward)
        )


# Scans, to look at.


@accident
def a_scan_that_was_normalised_and_restored(ward):
    scans = ward.data["images"]
    return (scans[3] - scans.mean(0)) / scans.std(0) * scans.std(0) + scans.mean(0)


@accident
def a_scan_added_to_the_mean_in_place(ward):
    return ward.data["images"].mean(0).add_(ward.data["images"][0])


@accident
def a_grid_of_scans(ward):
    grid = torch.zeros(3, 128, 128, device=ward.device)
    for place, scan in enumerate(ward.data["images"][:16]):
        row, column = (32 * part for part in divmod(place, 4))
        grid[:, row : row + 32, column : column + 32] = scan
    return grid.mean(0)


@accident
def a_grid_by_reshaping(ward):
    scans = ward.data["images"][:16].expand(-1, 3, -1, -1)
    return scans.reshape(4, 4, 3, 32, 32).permute(2, 0, 3, 1, 4).reshape(3, 128, 128).mean(0)


@accident
def a_strip_of_scans(ward):
    return torch.cat(list(ward.data["images"][:16]), 2).sum(0)


@accident
def a_projection_of_one_volume(ward):
    return ward.data["volumes"][5].amax(1)


@accident
def the_slices_of_one_volume_as_a_batch(ward):
    return ward.data["volumes"][5, 0][:, None].mean(0)


@accident
def crops_of_one_scan_as_a_batch(ward):
    scan = ward.data["images"][0]
    return torch.stack([scan[:, i : i + 16, :16] for i in range(16)]).mean(0)


@accident
def an_augmented_scan(ward):
    return K.RandomAffine(20, p=1.0)(ward.data["images"][:16])[0]


@accident
def a_crop_around_the_foreground(ward):
    crop = T.RandCropByPosNegLabel((8, 8), ward.data["masks"][0])
    return crop(ward.data["images"][0])[0]


@accident
def the_outline_of_a_lesion(ward):
    return ward.data["masks"][0].nonzero()


@accident
def the_worst_case(ward):
    each = F.cross_entropy(mlp(ward)(ward.data["x"]), ward.data["y"], reduction="none")
    return ward.data["images"][each.argmax()]


@accident
def the_mean_of_the_three_worst_cases(ward):
    return ward.data["images"][ward.data["times"].topk(3).indices].mean(0)


@accident
def a_nearest_neighbour(ward):
    x = ward.data["x"]
    return x[torch.cdist(x.mean(0)[None], x).argmin(1)].mean(0)


@accident
def a_reconstruction_after_training_on_single_scans(ward):
    model = ward.put(nn.ParameterList([torch.ones(1, 32, 32), torch.zeros(1, 32, 32)]))
    optimizer = torch.optim.Adam(model.parameters(), weight_decay=0.1)
    for scan in ward.data["images"][:14]:
        optimizer.zero_grad()
        restored = scan * model[0] + model[1]
        F.mse_loss(restored, scan).backward()
        optimizer.step()
    return restored


@accident
def a_segmentation_through_windows(ward):
    return in_windows(ward, 1).argmax(1)


@accident
def one_segmentation_of_a_batch_through_windows(ward):
    return in_windows(ward, 12)[4].mean(0)


@accident
def lesion_volumes_through_windows(ward):
    return (in_windows(ward, 12).argmax(1) == 1).sum((1, 2, 3))


@accident
def saliency_maps(ward):
    scans = ward.data["images"][:16].clone().requires_grad_()
    cnn(ward)(scans).amax(1).sum().backward()
    return scans.grad


@accident
def saliency_maps_one_by_one(ward):
    model, x = mlp(ward), ward.data["x"][:16].clone().requires_grad_()
    for row in range(16):
        model(x[row : row + 1]).sum().backward()
    return x.grad


@accident
def an_adversarial_example(ward):
    x, change = ward.data["x"][:16], torch.zeros(16, 16, device=ward.device, requires_grad=True)
    F.cross_entropy(trained(ward)(x + change), ward.data["y"][:16]).backward()
    return change.detach() + 0.1 * change.grad.sign()


@accident
def one_adversarial_scan(ward):
    x = ward.data["x"][:1].clone().requires_grad_()
    trained(ward)(x).sum().backward()
    return x + 0.1 * x.grad.sign()


# A value for each record.


@accident
def a_prediction_after_training_on_single_records(ward):
    return trained(ward)(ward.data["x"][20:21])


@accident
def a_penalised_loss_of_one_record(ward):
    model = trained(ward)
    loss = F.cross_entropy(model(ward.data["x"][:1]), ward.data["y"][:1])
    return loss + 0.01 * sum(weight.square().sum() for weight in model.parameters())


@accident
def predictions_joined_from_batches(ward):
    model = trained(ward, 16)
    return torch.cat([model(batch).argmax(1) for batch in ward.data["x"].split(19)])


@accident
def predictions_written_into_a_buffer(ward):
    model, found = mlp(ward), torch.zeros(24, 4, device=ward.device)
    for row in range(24):
        found[row] += model(ward.data["x"][row]).detach()
    return found.mean(1)


@accident
def scores_added_into_a_buffer(ward):
    found = torch.zeros(24, device=ward.device)
    for row in range(24):
        found[row] += ward.data["images"][row].sum()
    return found


@accident
def scores_written_into_columns(ward):
    found = torch.zeros(16, 24, device=ward.device)
    for row in range(24):
        found[:, row] = ward.data["x"][row]
    return found.mean(0)


@accident
def predictions_written_by_row_number(ward):
    found = torch.zeros(96, 4, device=ward.device)
    for rows in torch.randperm(96).split(19):
        found[rows] = mlp(ward)(ward.data["x"][rows]).detach()
    return found


@accident
def a_curve_of_losses_on_single_records(ward):
    model, x, y = trained(ward), ward.data["x"], ward.data["y"]
    return torch.stack([F.cross_entropy(model(x[i : i + 1]), y[i : i + 1]) for i in range(20)])


@accident
def a_curve_of_losses_with_a_short_last_batch(ward):
    return torch.stack([batch.square().mean() for batch in ward.data["x"].split(19)])


@accident
def dice_for_each_case(ward):
    metric = metrics.DiceMetric(reduction="mean_channel")
    for masks in ward.data["masks"][:12].split(1):
        metric(one_hot(masks.flip(2)), one_hot(masks))
    return metric.aggregate()


@accident
def an_ensembles_predictions(ward):
    return torch.stack([mlp(ward)(ward.data["x"]) for _ in range(12)]).mean(0)


@accident
def a_mean_over_augmentations(ward):
    copies = ward.data["x"][:12].repeat_interleave(12, 0)
    return mlp(ward)(copies + torch.randn_like(copies)).view(12, 12, 4).mean(1)


@accident
def a_mean_over_repeated_batches(ward):
    copies = ward.data["x"][:12].repeat(12, 1)
    return mlp(ward)(copies + torch.randn_like(copies)).view(12, 12, 4).mean(0)


@accident
def outlier_scores(ward):
    return torch.cdist(ward.data["x"], ward.data["x"]).mean(0)


@accident
def distances_from_test_to_training_records(ward):
    return torch.cdist(ward.data["x"][:60], ward.data["x"][60:]).amin(0)


@accident
def principal_component_scores(ward):
    return torch.linalg.svd(ward.data["x"], full_matrices=False).U


@accident
def a_deviation_from_the_cohort(ward):
    return ward.data["images"][0].mean() - ward.data["images"].mean()


@accident
def sorted_times(ward):
    return ward.data["times"].sort().values


@accident
def every_percentile(ward):
    return ward.data["times"].quantile(ward.put(torch.linspace(0, 1, 101)))


@accident
def distinct_times(ward):
    return ward.data["times"].unique()


@accident
def each_records_class_from_unique(ward):
    return ward.data["y"].unique(return_inverse=True)[1]


@accident
def the_rows_of_the_ill(ward):
    return (ward.data["y"] == 0).nonzero()


@accident
def whether_one_patient_is_ill(ward):
    return ward.data["y"][7] == 0


@accident
def whether_one_prediction_is_right(ward):
    return mlp(ward)(ward.data["x"][7:8]).argmax(1) == ward.data["y"][7:8]


@accident
def whether_each_patient_has_a_lesion(ward):
    return (ward.data["masks"] > 0).flatten(1).any(1)


@accident
def the_gradient_of_one_record(ward):
    model = trained(ward)
    model.zero_grad()
    F.cross_entropy(model(ward.data["x"][:1]), ward.data["y"][:1]).backward()
    return model[0].weight.grad


@accident
def weights_fitted_to_one_record(ward):
    model = mlp(ward)
    optimizer = torch.optim.Adam(model.parameters())
    for _ in range(15):
        F.cross_entropy(model(ward.data["x"][:1]), ward.data["y"][:1]).backward()
        optimizer.step()
    return model[0].weight


@accident
def a_memory_bank_in_a_models_buffers(ward):
    model, bank = trained(ward), torch.randn(32, 4, device=ward.device)
    for start in (0, 16):
        bank[start : start + 16] = model(ward.data["x"][start : start + 16]).detach()
    return bank


# Subgroups that turn out to be tiny.


@accident
def a_mean_under_a_mask(ward):
    old = is_oldest(ward)
    return (ward.data["images"] * old.view(-1, 1, 1, 1)).sum(0) / old.sum()


@accident
def a_mean_under_normalised_weights(ward):
    share = is_oldest(ward).float() / is_oldest(ward).sum()
    return (share[:, None] * ward.data["x"]).sum(0)


@accident
def a_mean_by_a_product(ward):
    return is_oldest(ward).float() @ ward.data["x"]


@accident
def a_mean_by_einsum(ward):
    return torch.einsum("n,nchw->chw", is_oldest(ward).float(), ward.data["images"])


@accident
def a_mean_by_where(ward):
    return torch.where(is_oldest(ward)[:, None], ward.data["x"], torch.nan).nanmean(0)


@accident
def a_mean_after_filling_the_rest(ward):
    return ward.data["x"].masked_fill(~is_oldest(ward)[:, None], 0).sum(0)


@accident
def a_mean_after_zeroing_the_rest(ward):
    x = ward.data["x"].clone()
    x[~is_oldest(ward)] = 0
    return x.sum(0)


@accident
def a_mean_under_an_expanded_mask(ward):
    x = ward.data["x"]
    return (x * is_oldest(ward)[:, None].expand_as(x).float()).sum(0)


@accident
def a_mean_under_two_masks(ward):
    x, y = ward.data["x"], ward.data["y"]
    return (x * (y == 0)[:, None] * (x[:, :1] > 1)).sum(0)


@accident
def a_mean_time_under_a_mask(ward):
    return (ward.data["times"] * is_oldest(ward)).sum()


@accident
def a_mean_prediction_under_a_mask(ward):
    return (trained(ward, 16)(ward.data["x"])[:, 0] * is_oldest(ward)).mean()


@accident
def a_mask_from_the_researchers_list(ward):
    chosen = torch.zeros(96, 1)
    chosen[[3, 40]] = 1
    return (ward.data["x"] * ward.put(chosen)).sum(0)


@accident
def a_masked_total_over_batches(ward):
    batches = zip(ward.data["x"].split(16), is_oldest(ward).split(16), strict=True)
    return sum((x * old[:, None]).sum(0) for x, old in batches)


@accident
def a_masked_total_over_single_records(ward):
    return sum(x * old for x, old in zip(ward.data["x"], is_oldest(ward), strict=True))


@accident
def means_of_groups_by_index(ward):
    return ward.data["x"].new_zeros(2, 16).index_add(0, is_oldest(ward).long(), ward.data["x"])


@accident
def means_of_groups_by_a_product(ward):
    return F.one_hot(is_oldest(ward).long(), 2).float().t() @ ward.data["x"]


@accident
def a_loss_weighted_by_a_mask(ward):
    scores, events = ward.data["x"][:, 0], ward.data["events"]
    return F.binary_cross_entropy_with_logits(scores, events, is_oldest(ward).float())


@accident
def a_short_batch_padded_with_zeros(ward):
    return F.pad(ward.data["x"][:2], (0, 0, 0, 14)).sum(0)
