"""Survival analysis and statistics of a cohort."""

import torch
from torch import nn
from torch.nn import functional as F
from torchsurv.loss import cox, weibull

from tests.gate.honest.common import exact, mlp, train, weights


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
def kaplan_meier_on_a_grid(ward):
    times, events, grid = ward.data["times"], ward.data["events"], ward.put(torch.linspace(0, 2, 6))
    at_risk = (times[:, None] >= grid[:-1]).sum(0)
    died = ((times[:, None] >= grid[:-1]) & (times[:, None] < grid[1:])) * events[:, None]
    return (1 - died.sum(0) / at_risk).cumprod(0).cpu()


@exact
def clusters_and_components(ward):
    x = ward.data["x"]
    centres = ward.put(torch.eye(3, 16))
    for _ in range(3):
        nearest = torch.cdist(x, centres).argmin(1)
        centres = torch.stack([x[nearest == k].mean(0) for k in range(3)])
    return torch.cat([centres, torch.linalg.eigh(x.t().cov())[1]]).cpu()


@exact
def logistic_regression_with_lbfgs(ward):
    model = ward.put(nn.Linear(16, 4))
    optimizer = torch.optim.LBFGS(model.parameters(), max_iter=4)

    def closure():
        optimizer.zero_grad()
        loss = F.cross_entropy(model(ward.data["x"]), ward.data["y"])
        loss.backward()
        return loss

    optimizer.step(closure)
    return weights(model)


@exact
def least_squares(ward):
    return torch.linalg.lstsq(
        ward.data["x"], ward.data["times"][:, None], driver="gels"
    ).solution.cpu()
