"""A cached signature is reused only for calls that it describes, and large calls work too."""

import subprocess
import sys

import pytest
import torch
from torch.nn import functional as F

import farpoint as fp
from farpoint.client.dispatch import rehearsal
from tests.coverage.comparison import assert_matches, gradients


def test_numbers_that_hash_alike(matches):
    def program(device):
        flags, reals = torch.tensor([True, False], device=device), torch.zeros(2, device=device)
        numbers = (1, 1.0, True, 0, 0.0, -0.0, False, 1 + 0j, 2**63 - 1, float("nan"))
        return (
            [flags * number for number in numbers],
            [torch.full((2,), number, device=device) for number in numbers],
            [torch.arange(number, device=device) for number in (1, 1.0, 2)],
            [(reals / 0).nan_to_num(number) for number in (0.0, -0.0)],
            [F.pad(reals, (1, 0), value=number) for number in (0.0, -0.0)],
        )

    matches(program)


def test_an_integer_beyond_int64_is_right_or_refused(session, device):
    ones = torch.ones(2, device=device)
    assert torch.equal((ones * 3 * 2**63).cpu(), torch.ones(2) * 3 * 2**63)


@pytest.fixture
def default_float64():
    torch.set_default_dtype(torch.float64)
    yield
    torch.set_default_dtype(torch.float32)


def made_by_default(device):
    return torch.ones(2, device=device), torch.randn(3, device=device) / 3


def test_factories_follow_the_default_dtype(matches, request):
    matches(made_by_default)
    request.getfixturevalue("default_float64")
    matches(made_by_default)


@pytest.mark.parametrize("promote", [lambda x: x / 3, torch.sqrt, lambda x: x > 16777216.5])
def test_promotion_to_another_default_dtype_is_refused(device, request, promote):
    integers = torch.tensor([16777217], device=device)
    promote(integers)
    request.getfixturevalue("default_float64")
    with pytest.raises(fp.OperationFailed, match="convert them first"):
        promote(integers)


def test_working_out_a_signature_leaves_the_cpu_generator_alone(device):
    state = torch.get_rng_state()
    F.dropout(torch.randn(3, 17, 5, device=device)), torch.randperm(171, device=device)
    assert torch.equal(torch.get_rng_state(), state)


def test_a_generator_argument_is_refused(device):
    with pytest.raises(fp.OperationFailed, match="own generator"):
        torch.ones(3, device=device).normal_(generator=torch.Generator())


def test_a_bad_call_fails_at_once_with_the_message_of_pytorch(device, capfd):
    with pytest.raises(RuntimeError, match="shapes cannot be multiplied"):
        torch.ones(2, 3, device=device) @ torch.ones(2, 3, device=device)
    assert not capfd.readouterr().err


def test_a_failed_factorisation_raises(device):
    with pytest.raises(fp.OperationFailed, match="not positive-definite"):
        torch.linalg.cholesky(-torch.eye(2, device=device))


def test_a_result_too_large_for_this_machine_is_for_the_site_to_refuse(session, device):
    column = torch.ones(1 << 20, 1, device=device)
    for product in (column @ column.t(), column * column.t(), column.repeat(1, 1 << 20)):
        assert product.shape == (1 << 20, 1 << 20)
        with pytest.raises(fp.QuotaExceeded):
            product.sum().item()


def weight(x, *shape):
    return torch.randn(shape, device=x.device, dtype=x.dtype, requires_grad=True)


def cube(x, size):
    return (size,) * (x.dim() - 2)


def by_rank(x, name):
    return getattr(F, f"{name}{x.dim() - 2}d")


LAYERS = {
    "convolution": lambda x: by_rank(x, "conv")(x, weight(x, 5, 6, *cube(x, 3)), weight(x, 5)),
    "pointwise": lambda x: by_rank(x, "conv")(x, weight(x, 5, 6, *cube(x, 1))),
    "depthwise": lambda x: by_rank(x, "conv")(x, weight(x, 6, 1, *cube(x, 3)), groups=6),
    "transposed": lambda x: by_rank(x, "conv_transpose")(x, weight(x, 6, 4, *cube(x, 2)), stride=2),
    "max pool": lambda x: by_rank(x, "max_pool")(x, 2),
    "average pool": lambda x: by_rank(x, "avg_pool")(x, 2),
    "adaptive average": lambda x: by_rank(x, "adaptive_avg_pool")(x, 3),
    "global average": lambda x: by_rank(x, "adaptive_avg_pool")(x, 1),
    "adaptive max": lambda x: by_rank(x, "adaptive_max_pool")(x, 3),
    "nearest": lambda x: F.interpolate(x, scale_factor=2),
    "linear": lambda x: F.interpolate(x, 9, mode="bilinear" if x.dim() == 4 else "trilinear"),
    "batch norm": lambda x: F.batch_norm(x, None, None, weight(x, 6), weight(x, 6), True),
    "batch norm in eval": lambda x: F.batch_norm(x, x.new_zeros(6), x.new_ones(6), weight(x, 6)),
    "instance norm": F.instance_norm,
    "group norm": lambda x: F.group_norm(x, 2, weight(x, 6), weight(x, 6)),
    "layer norm": lambda x: F.layer_norm(x, x.shape[-1:], weight(x, x.shape[-1])),
    "attention": lambda x: F.scaled_dot_product_attention(*[x.flatten(2, -2)] * 3),
    "attention by heads": lambda x: F.scaled_dot_product_attention(
        *[x.flatten(2, -2).contiguous().transpose(1, 2)] * 3
    ),
    "softmax": lambda x: x.softmax(1) + x.log_softmax(1),
    "prelu": lambda x: F.prelu(x, weight(x, 6)),
    "activations": lambda x: F.leaky_relu(F.gelu(F.silu(x.relu()))).sigmoid(),
    "dropout": F.dropout,
    "cat": lambda x: torch.cat([x, x * 2], 1)[:, 1:],
    "pad": lambda x: F.pad(F.pad(x, (1, 1, 1, 1)), cube(x, 1) * 2, mode="reflect"),
    "cross entropy": lambda x: F.cross_entropy(x, x.argmax(1)),
    "mean square": lambda x: F.mse_loss(x, x.flip(0).detach()),
}
FORMATS = {
    "2d": ((2, 6, 8, 10), torch.contiguous_format),
    "2d channels last": ((2, 6, 8, 10), torch.channels_last),
    "3d": ((2, 6, 4, 8, 10), torch.contiguous_format),
    "3d channels last": ((2, 6, 4, 8, 10), torch.channels_last_3d),
}


def layer_program(layer, shape, memory_format):
    def program(device):
        x = torch.randn(shape, device=device).to(memory_format=memory_format).requires_grad_()
        output = layer(x)
        return (
            output,
            torch.autograd.grad(output.square().sum(), x, retain_graph=True),
            gradients(output, x),
        )

    return program


@pytest.mark.parametrize("form", FORMATS)
@pytest.mark.parametrize("name", LAYERS)
def test_layouts_of_calls_too_large_to_rehearse(matches, monkeypatch, name, form):
    monkeypatch.setattr(rehearsal, "REAL_RUN_BYTES_MAX", -1)
    matches(layer_program(LAYERS[name], *FORMATS[form]))


def test_a_large_channels_last_network(matches):
    def network(x):
        hidden = F.conv2d(x, weight(x, 16, 16, 1, 1), stride=2)
        return F.interpolate(F.batch_norm(hidden, None, None, training=True), scale_factor=1.5)

    matches(layer_program(network, (2, 16, 768, 768), torch.channels_last))


@pytest.mark.parametrize("form", FORMATS)
def test_layouts_that_depend_on_the_sessions_threads(cluster, form):
    program = layer_program(LAYERS["pointwise"], *FORMATS[form])

    def with_threads(threads, device):
        # Only the reference runs with the session's threads: the client keeps its own.
        torch.set_num_threads(threads if device.type == "cpu" else 3 - threads)
        try:
            return program(device)
        finally:
            torch.set_num_threads(1)

    for threads in (1, 2):
        with fp.connect(cluster.profile(), threads=threads) as session:
            assert_matches(lambda device, threads=threads: with_threads(threads, device), session)


def test_a_first_step_does_not_import_dynamo(cluster):
    script = """
import sys, torch, farpoint as fp
from torch import nn
with fp.connect(sys.argv[1]) as session:
    device = session.sites["site-00"].device
    layers = nn.Conv2d(1, 8, 3), nn.BatchNorm2d(8), nn.MaxPool2d(2), nn.Dropout(), nn.Flatten()
    model = nn.Sequential(*layers, nn.Linear(1800, 4)).to(device)
    scores = model(torch.randn(64, 1, 32, 32)[::2].to(device))
    nn.functional.cross_entropy(scores, torch.arange(32, device=device) % 4).backward()
    torch.cat([p.grad.reshape(-1) for p in model.parameters()]).split(7)[1].cpu()
assert "torch._dynamo" not in sys.modules
"""
    subprocess.run([sys.executable, "-c", script, str(cluster.profile())], check=True)
