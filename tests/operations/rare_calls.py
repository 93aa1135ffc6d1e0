"""Calls of the allowed operations that PyTorch's sample databases leave out."""

import torch
from torch import nn
from torch.nn import functional

aten = torch.ops.aten


def _learned(*shape):
    return torch.rand(*shape).add_(0.5).requires_grad_()


def _integers_and_factories():
    numbers = torch.arange(6)
    for other in (2, numbers.clone()):
        for shift in (aten.__lshift__, aten.__rshift__, aten.__ilshift__, aten.__irshift__):
            shift(numbers.clone(), other)
    for window in (aten.bartlett_window, aten.blackman_window, aten.hann_window):
        window(8)
        window(8, False)
    for options in ((), (False,), (False, 0.5)):
        aten.kaiser_window(8, *options)
        aten.hamming_window(8, *options)
    aten.hamming_window(8, True, 0.5, 0.4)
    aten._euclidean_dist(torch.rand(3, 4), torch.rand(5, 4))
    torch.fft.fftfreq(6)
    torch.fft.rfftfreq(6)
    aten.range.step(0, 5, 2)
    aten.range.default(0, 5)
    aten._assert_async(torch.tensor(True))
    aten._assert_async(torch.tensor(True), "message")
    aten._is_all_true(numbers > 2)
    aten._is_any_true(numbers > 2)
    torch.unique_consecutive(numbers.view(3, 2), dim=0)
    aten.unique_dim_consecutive(numbers.view(3, 2), 0, True, True)


def _random():
    values = torch.rand(3, 4)
    torch.randperm(7)
    torch.rand_like(values)
    torch.poisson(values)
    torch.binomial(values * 20, values)
    torch.native_dropout(values, 0.3, True)
    for bounds in ((), (5,), (2, 5)):
        values.clone().random_(*bounds)
    torch.distributions.Gamma(_learned(3), 1.0).rsample().sum().backward()
    torch.distributions.Dirichlet(_learned(2, 3)).rsample().square().sum().backward()
    functional.rrelu(_learned(3, 4) - 1, training=True).sum().backward()


def _copies_and_indexing():
    values, rows = torch.rand(3, 4), torch.tensor([2, 0])
    aten.lift_fresh_copy(values)
    aten.select_copy(values, 0, 1)
    aten.slice_copy(values, 1, 1, 3)
    aten.squeeze_copy(values[None], [0])
    aten.view_copy(values, torch.int32)
    aten._unsafe_index(values, [rows])
    aten._unsafe_index_put(values, [rows], torch.rand(2, 4))
    aten._index_put_impl_(values, [rows], torch.rand(2, 4), True, True)
    aten.embedding_renorm_(values, rows, 0.5, 2.0)
    aten._pack_padded_sequence(torch.rand(4, 3, 2), torch.tensor([4, 2, 1]), False)
    for mode in range(3):
        indices, offsets = torch.tensor([2, 0, 1, 1, 2]), torch.tensor([0, 2, 2])
        aten._embedding_bag_forward_only(values, indices, offsets, False, mode)
        bags, *saved = aten._embedding_bag(
            values, indices, offsets, False, mode, False, None, False, 0
        )
        aten._embedding_bag_dense_backward(bags, indices, *saved, 3, False, mode, None)
        for scaled in (False, mode < 2):
            bags = functional.embedding_bag(
                _learned(3, 4), indices, offsets, None, 2, scaled, ("sum", "mean", "max")[mode]
            )
            bags.sum().backward()


def _arithmetic():
    square = torch.rand(3, 3)
    aten._addmm_activation(square[0], square, square)
    aten._linalg_eigvals(square)
    aten.norm(square, 2, dtype=torch.float64)
    aten.norm(square, 2, [0], False, dtype=torch.float64)
    torch._foreach_lerp([square], [square], [square])
    torch._foreach_lerp_([square.clone()], [square], [square])
    if hasattr(aten, "linalg__powsum"):
        aten.linalg__powsum(square, 2)
        aten._foreach_powsum([square], 2)
    aten._amp_foreach_non_finite_check_and_unscale_([square], torch.zeros(1), torch.ones(1))
    aten._amp_update_scale_(torch.ones(1), torch.ones(1).int(), torch.zeros(1), 2.0, 0.5, 3)


def _layers():
    images, channels = _learned(2, 4, 5, 6), torch.rand(4)
    aten.native_channel_shuffle(images.detach(), 2)
    aten._native_batch_norm_legit_no_training(
        images.detach(), None, None, channels, channels, 0.1, 0.1
    )
    aten.affine_grid_generator(torch.rand(2, 2, 3), [2, 1, 4, 5], False)
    for mode in ("bicubic", "lanczos")[: 1 + hasattr(aten, "_upsample_lanczos2d_aa")]:
        functional.interpolate(images, (3, 8), mode=mode, antialias=True).sum().backward()
    for axis in (0, 1):
        layer = nn.utils.parametrizations.weight_norm(nn.Linear(4, 3), dim=axis)
        layer(torch.rand(2, 4)).sum().backward()
    for options in ({}, {"bias": False}, {"bidirectional": True, "batch_first": True}):
        nn.LSTM(3, 4, **options)(torch.rand(5, 2, 3))[0].sum().backward()


def run_rare_calls():
    _integers_and_factories()
    _random()
    _copies_and_indexing()
    _arithmetic()
    _layers()
