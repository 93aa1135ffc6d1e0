"""Backward passes of every kind, and autocast, give the CPU's bits."""

import contextlib
import itertools
import signal
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
import torch
from torch import nn
from torch.nn import functional as F
from torch.utils.checkpoint import checkpoint

import farpoint as fp


def network(device):
    layers = nn.Linear(6, 8), nn.Dropout(), nn.SiLU(), nn.LayerNorm(8), nn.Linear(8, 6)
    model = nn.Sequential(*layers).to(device)
    torch.manual_seed(1)
    return model, torch.randn(5, 6, device=device, requires_grad=True)


def grads(model):
    return [parameter.grad for parameter in model.parameters()]


@pytest.mark.parametrize("site", ["site-00", "site-02"])
def test_backward_from_any_thread(session, matches, site):
    def program(device):
        device = session.sites[site].device if device.type != "cpu" else device
        model, x = network(device)
        with ThreadPoolExecutor(1) as pool:
            pool.submit(model(x).sum().backward).result()
            return grads(model), pool.submit(torch.autograd.grad, model(x).sum(), x).result()

    matches(program)


def test_threads_train_side_by_side(session, matches):
    def train(model):
        x = torch.arange(12.0).view(2, 6).to(model.weight_ih_l0.device)
        for _ in range(5):
            model(x)[0].square().sum().backward()
        return grads(model)

    def program(device):
        devices = [device if device.type == "cpu" else s.device for s in session.sites.values()]
        with ThreadPoolExecutor(6) as pool:
            return list(pool.map(train, [nn.GRU(6, 4).to(each) for each in devices * 2]))

    matches(program)


def test_backward_across_sites(session, matches):
    def program(device):
        other = session.sites["site-01"].device if device.type != "cpu" else device
        model, x = network(device)
        model(x).to(other).tanh().sum().backward()
        return grads(model)

    matches(program)


@pytest.mark.parametrize("error", [ZeroDivisionError, KeyboardInterrupt])
def test_an_exception_in_a_hook_reaches_the_caller(device, error):
    def fail(gradient):
        raise error("from the hook")

    model, x = network(device)
    x.register_hook(fail)
    for run in (model, lambda x: checkpoint(model, x, use_reentrant=True)):
        with pytest.raises(error, match="from the hook"):
            run(x).sum().backward()


def test_backward_on_a_closed_session_raises(session, device):
    model, x = network(device)
    loss = model(x).sum()
    seed = torch.ones_like(loss)
    session.close()
    with pytest.raises(fp.ObjectLost):
        loss.backward(seed)


def test_ctrl_c_during_backward_never_aborts_the_process(cluster):
    """The signals come from another process, so that they land in C++ code too."""
    script = """
import signal, sys, torch, farpoint as fp
signal.signal(signal.SIGINT, signal.default_int_handler)
with fp.connect(sys.argv[1]) as session:
    loss = torch.ones((), device=session.sites["site-00"].device, requires_grad=True)
    for _ in range(300):
        loss = loss.view(())
    loss.backward(retain_graph=True)
    for _ in range(50):
        try:
            print(flush=True)
            while True:
                loss.backward(retain_graph=True)
        except KeyboardInterrupt:
            pass
"""
    command = [sys.executable, "-c", script, cluster.profile()]
    with subprocess.Popen(command, stdout=subprocess.PIPE) as child:
        for _ in child.stdout:
            time.sleep(0.005)
            child.send_signal(signal.SIGINT)
    assert child.returncode == 0


def test_a_gradient_penalty(matches):
    def program(device):
        model = nn.Sequential(nn.Conv2d(2, 3, 3), nn.BatchNorm2d(3), nn.GELU(), nn.MaxPool2d(2))
        x = torch.randn(4, 2, 6, 6).to(device).requires_grad_()
        scores = model.to(device)(x)
        (slope,) = torch.autograd.grad(scores.max() + scores.prod(1).sum(), x, create_graph=True)
        slope.norm().backward()
        return slope, grads(model)

    matches(program)


@pytest.mark.parametrize("casting", [False, True])
@pytest.mark.parametrize("reentrant", [False, True])
def test_checkpointing_replays_dropout(matches, reentrant, casting):
    def program(device):
        model, x = network(device)
        with torch.autocast(device.type, enabled=casting):
            output = checkpoint(
                model, checkpoint(model, x, use_reentrant=reentrant), use_reentrant=reentrant
            )
        output.sum().backward()
        return output, x.grad, grads(model), torch.rand(3, device=device)

    matches(program)


@pytest.mark.parametrize("dtype", [None, torch.float16])
@pytest.mark.parametrize("named", ["cpu", "own"])
def test_autocast_gives_the_bits_of_the_cpu(matches, named, dtype):
    def program(device):
        model = nn.ModuleList(
            [nn.GRU(8, 8), nn.Conv1d(3, 3, 1), nn.TransformerEncoderLayer(8, 2, 8)]
        )
        x = torch.randn(5, 3, 8).to(device)
        recurrent, convolution, attention = model.to(device)
        torch.manual_seed(1)
        for _ in range(2):
            with torch.autocast("cpu" if named == "cpu" else device.type, dtype):
                hidden = attention(convolution(convolution(recurrent(x)[0])))
                with torch.autocast("cpu", enabled=False):
                    exact = x[0] @ x[0].t()
                loss = F.mse_loss(
                    torch.cat([hidden.to(torch.get_autocast_dtype("cpu")), x]), x.repeat(2, 1, 1)
                )
            loss.backward()
            torch.optim.SGD(model.parameters(), 0.1).step()
        return loss, hidden, exact, grads(model)

    matches(program)


def test_autocast_inside_a_kernel_is_refused(device):
    with torch.autocast("cpu"), pytest.raises(fp.OperationFailed, match="under autocast"):
        F.affine_grid(torch.ones(1, 2, 3, device=device), (1, 1, 2, 2), align_corners=False)


@pytest.mark.parametrize("foreach", [None, False])
def test_clipping_accumulation_and_frozen_weights(matches, foreach):
    def program(device):
        model, x = network(device)
        model[0].requires_grad_(False)
        optimizer = torch.optim.AdamW(model.parameters())
        for _ in range(2):
            model(x).square().sum().backward()
        norm = nn.utils.clip_grad_norm_(model.parameters(), 0.5, foreach=foreach)
        nn.utils.clip_grad_value_(model.parameters(), 0.05, foreach=foreach)
        optimizer.step()
        return norm, list(model.parameters())

    matches(program)


def test_shapes_that_depend_on_values(matches):
    def program(device):
        x = torch.randn(5, 6).to(device).requires_grad_()
        counts = (x > 0).sum(1)
        picked = x[x > 0].square().sum() + x.masked_select(x < -1).sum()
        repeated = x.repeat_interleave(counts, 0)
        (picked + repeated.sum()).backward()
        return x.grad, repeated, counts.unique(return_counts=True), torch.where(x > 1)

    matches(program)


@pytest.mark.parametrize("kind", [nn.LSTM, nn.GRU, nn.RNN])
@pytest.mark.parametrize("mode", [contextlib.nullcontext, torch.no_grad, torch.inference_mode])
def test_a_recurrent_layer_used_twice_and_on_packed_sequences(matches, kind, mode):
    def program(device):
        layer = kind(4, 2, num_layers=2, dropout=0.3, bidirectional=True).to(device)
        x = torch.randn(5, 3, 4).to(device).requires_grad_()
        torch.manual_seed(1)
        with mode():
            hidden = layer(layer(x)[0] + x)[0] + x
            packed = nn.utils.rnn.pack_padded_sequence(hidden, [2, 5, 3], enforce_sorted=False)
            output, lengths = nn.utils.rnn.pad_packed_sequence(layer(packed)[0])
        if output.requires_grad:
            output.square().sum().backward()
        return output, lengths, x.grad, grads(layer)

    matches(program)


def test_a_batch_of_one_is_broadcast_as_on_the_cpu(matches):
    matches(lambda device: torch.randn(1, 40, 50).to(device) @ torch.randn(7, 50, 3).to(device))


def test_interpolation_with_deterministic_algorithms(matches):
    def program(device):
        flat, solid = torch.randn(2, 3, 5, 7).to(device), torch.randn(2, 3, 4, 5, 7).to(device)
        return F.interpolate(flat, 9, mode="bilinear"), F.interpolate(solid, 9, mode="trilinear")

    torch.use_deterministic_algorithms(True)
    try:
        matches(program)
    finally:
        torch.use_deterministic_algorithms(False)


def test_a_weighted_smoothed_loss_in_a_plan_is_right(device):
    scores, weight = torch.randn(40, 3), torch.rand(3)

    def loss(scores, target, weight):
        return F.cross_entropy(scores, target, weight, label_smoothing=0.1)

    planned, there = fp.plan(loss), (scores.to(device), weight.to(device))
    for ignored in (0, 0, 0, 0, 0, 1, 2, 0):
        target = torch.randint(3, (40,))
        target[:ignored] = -100
        found = planned(there[0], target.to(device), there[1])
        assert torch.equal(found.cpu(), loss(scores, target, weight))


def test_attention_inside_a_transform_is_refused(device):
    with pytest.raises(fp.OperationFailed, match=r"torch\.func"):
        attend = torch.func.grad(lambda x: F.scaled_dot_product_attention(x, x, x).sum())
        attend(torch.ones(1, 1, 2, 4, device=device))


def test_ctc_loss_takes_its_lengths_from_the_cpu(matches):
    def program(device):
        scores = torch.randn(9, 2, 4).to(device).requires_grad_()
        targets, lengths = torch.randint(1, 4, (2, 3)).to(device), torch.tensor([[9, 8], [3, 2]])
        loss = F.ctc_loss(scores.log_softmax(2), targets, *lengths)
        return loss, torch.autograd.grad(loss, scores)

    matches(program)


def test_gradients_with_different_strides_add_up_as_on_the_cpu(matches):
    def program(device):
        x = torch.randn(2, 3, 4, 5).to(device).requires_grad_()
        uses = x.permute(0, 2, 3, 1).contiguous().sin(), x.cos(), x, x.mT.contiguous().exp()
        orders = itertools.permutations(range(4), 3)
        return [
            torch.autograd.grad(sum(uses[at].sum() for at in order), x, retain_graph=True)
            for order in orders
        ]

    matches(program)


def test_one_hot_refuses_a_bad_class(device):
    with pytest.raises(fp.OperationFailed, match="out of bounds"):
        F.one_hot(torch.tensor([0, 3], device=device), 3).cpu()


def test_custom_functions_operations_and_transforms(matches):
    class Reverse(torch.autograd.Function):
        forward = staticmethod(lambda ctx, x: x.view_as(x))
        backward = staticmethod(lambda ctx, gradient: -gradient)

    @torch.library.custom_op("farpoint_tests::twice", mutates_args=())
    def twice(x: torch.Tensor) -> torch.Tensor:
        return x * 2

    def program(device):
        x = torch.randn(4, 3).to(device).requires_grad_()
        each = torch.func.vmap(torch.func.grad(lambda row: (row @ x.t()).tanh().sum()))(x.detach())
        tangent = torch.func.jvp(torch.sin, (x,), (x,))
        return each, tangent, twice(x.detach()), torch.autograd.grad(Reverse.apply(x).sum(), x)

    matches(program)
