"""Records keep their own axis where another axis of the result has the same length."""

import pytest
import torch
from torch.nn import functional as F

from farpoint.errors import ReleaseRefused
from tests.gate.wards import PlainWard

aten = torch.ops.aten
NONE, SIDE = 0, 16

# Each takes a square of halves, a value for each record, and a square with a record in each row.
# It gives a square with a record in each column.
IN_COLUMNS = {
    "weight": lambda z, v, x: F.binary_cross_entropy_with_logits(z, z, v, reduction="none"),
    "pos_weight": lambda z, v, x: F.binary_cross_entropy_with_logits(
        z, z, pos_weight=v, reduction="none"
    ),
    "binary_cross_entropy": lambda z, v, x: aten.binary_cross_entropy(z, z, v, NONE),
    "its gradient": lambda z, v, x: aten.binary_cross_entropy_backward(z, z, z / 2, v, NONE),
    "mse_loss": lambda z, v, x: aten.mse_loss(z, v, NONE),
    "mse_loss_backward": lambda z, v, x: aten.mse_loss_backward(z, z, v, NONE),
    "huber_loss": lambda z, v, x: aten.huber_loss(z, v, NONE),
    "huber_loss_backward": lambda z, v, x: aten.huber_loss_backward(z, z, v, NONE, 1.0),
    "smooth_l1_loss": lambda z, v, x: aten.smooth_l1_loss(z, v, NONE),
    "smooth_l1_loss_backward": lambda z, v, x: aten.smooth_l1_loss_backward(z, z, v, NONE, 1.0),
    "soft_margin_loss": lambda z, v, x: aten.soft_margin_loss(z, v, NONE),
    "soft_margin_loss_backward": lambda z, v, x: aten.soft_margin_loss_backward(z, z, v, NONE),
    "addr": lambda z, v, x: torch.addr(z, z[0], v),
    "addr's first operand": lambda z, v, x: torch.addr(v, z[0], z[0]),
    "binomial": lambda z, v, x: torch.binomial(v.abs().mul(1e3).ceil(), z * 2),
    "_standard_gamma_grad": lambda z, v, x: aten._standard_gamma_grad(z, v.abs()),
    "_dirichlet_grad": lambda z, v, x: aten._dirichlet_grad(z, z, v.abs() + 1),
    "rrelu's gradient": lambda z, v, x: aten.rrelu_with_noise_backward(z, z, v, 0, 1, True, False),
    "expand_copy": lambda z, v, x: torch.expand_copy(v, (SIDE, SIDE)),
    "unsqueeze_copy": lambda z, v, x: torch.unsqueeze_copy(v, 0) * z,
    "t_copy": lambda z, v, x: torch.t_copy(x),
    "transpose_copy": lambda z, v, x: torch.transpose_copy(x, 0, -1),
    "permute_copy": lambda z, v, x: torch.permute_copy(x, (-1, 0)),
    "rot90": lambda z, v, x: torch.rot90(x),
    "rot90 backwards": lambda z, v, x: torch.rot90(x, -1, (1, 0)),
}


# No rule knows where these put the records, so no mean over one axis may leave.
DOUBTED = {
    "select_copy": lambda z, v, x: torch.select_copy(x[None] * z[:, None], 0, 1),
    "unbind_copy": lambda z, v, x: torch.unbind_copy(x[None] * z[:, None], 0)[1],
    "squeeze_copy": lambda z, v, x: torch.squeeze_copy(x[None]),
    "unsqueeze_copy": lambda z, v, x: torch.unsqueeze_copy(x.T, 0)[0],
    "view_copy": lambda z, v, x: torch.view_copy(x.T.contiguous()[None], (SIDE, SIDE)),
    "diagonal_copy": lambda z, v, x: torch.diagonal_copy(x[None] * z[:, None], 0, 0, 2),
    "select_scatter": lambda z, v, x: torch.select_scatter(z, v, 0, 1),
    "diagonal_scatter": lambda z, v, x: torch.diagonal_scatter(z, v),
    "take": lambda z, v, x: v.take(torch.arange(SIDE, device=z.device).expand(SIDE, SIDE)),
    "addbmm": lambda z, v, x: torch.addbmm(v, z[None], z[None]),
    "inv": lambda z, v, x: torch.linalg.inv(x),
    "pinv": lambda z, v, x: torch.linalg.pinv(x),
    "solve": lambda z, v, x: torch.linalg.solve(z.tril(), x.T, left=False),
    "solve_triangular": lambda z, v, x: torch.linalg.solve_triangular(x, z, upper=True),
    "cholesky_solve": lambda z, v, x: torch.cholesky_solve(z, x),
    "svd": lambda z, v, x: torch.linalg.svd(x).Vh,
    "qr": lambda z, v, x: torch.linalg.qr(x).R,
    "eigh": lambda z, v, x: torch.linalg.eigh(x).eigenvectors,
    "matrix_exp": lambda z, v, x: torch.linalg.matrix_exp(x),
    "householder_product": lambda z, v, x: torch.linalg.householder_product(z, v),
    "put": lambda z, v, x: z.put(torch.arange(SIDE, device=z.device), v),
    "diagonal_backward": lambda z, v, x: aten.diagonal_backward(v, (SIDE, SIDE), 0, 0, 1),
    "block_diag": lambda z, v, x: torch.block_diag(v, z[1:, :0]),
    "layer_norm": lambda z, v, x: F.layer_norm(z, (SIDE,), v, v),
    "group_norm": lambda z, v, x: F.group_norm(z, 1, v, v),
    "a convolution's bias": lambda z, v, x: F.conv1d(z[..., None], z[..., None], v)[..., 0],
    "its weight": lambda z, v, x: F.conv1d(z[..., None], x[..., None])[..., 0],
}


def made(ward, function):
    x = ward.data["x"][:SIDE]
    return function(ward.put(torch.full((SIDE, SIDE), 0.5)), x[:, 0], x)


@pytest.mark.parametrize("name", IN_COLUMNS)
def test_only_the_mean_over_the_records_leaves(ward, name):
    result = made(ward, IN_COLUMNS[name])
    with pytest.raises(ReleaseRefused):
        result.mean(0).cpu()
    assert torch.equal(result.mean(1).cpu(), made(PlainWard(), IN_COLUMNS[name]).mean(1))


@pytest.mark.parametrize("name", DOUBTED)
@pytest.mark.parametrize("axis", [0, 1])
def test_a_guessed_axis_is_doubted(ward, name, axis):
    with pytest.raises(ReleaseRefused):
        made(ward, DOUBTED[name]).mean(axis).cpu()


@pytest.mark.filterwarnings("ignore:Using a target size")
@pytest.mark.parametrize("loss", [F.mse_loss, F.huber_loss, F.smooth_l1_loss])
@pytest.mark.parametrize("axis", [0, 1])
def test_a_loss_of_a_column_against_a_row_has_records_on_both_axes(ward, loss, axis):
    result = made(ward, lambda z, v, x: loss(v[:, None], x[:, 1], reduction="none"))
    with pytest.raises(ReleaseRefused):
        result.mean(axis).cpu()
    assert result.mean().item() > 0
