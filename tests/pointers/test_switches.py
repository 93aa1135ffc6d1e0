"""PyTorch's process-wide switches reach the site, call by call."""

import contextlib

import pytest
import torch
import torch.nn.functional as F

import farpoint as fp


@contextlib.contextmanager
def switched(setter, on, off):
    setter(on)
    try:
        yield
    finally:
        setter(off)


def precision(kind):
    backend = getattr(torch.backends.mkldnn, kind)
    return switched(lambda value: setattr(backend, "fp32_precision", value), "bf16", "none")


@contextlib.contextmanager
def neither_library():
    with torch.backends.mkldnn.flags(False, allow_tf32=None), torch.backends.nnpack.flags(False):
        yield


SWITCHES = {
    "no oneDNN": lambda: torch.backends.mkldnn.flags(False, allow_tf32=None),
    "no oneDNN or NNPACK": neither_library,
    "matmul": lambda: precision("matmul"),
    "conv": lambda: precision("conv"),
    "rnn": lambda: precision("rnn"),
    "denormals": lambda: switched(torch.set_flush_denormal, True, False),
    "deterministic": lambda: switched(torch.use_deterministic_algorithms, True, False),
}


def inputs_on(device):
    source = torch.Generator().manual_seed(3)
    images = torch.randn(16, 8, 20, 20, generator=source)
    weights = torch.randn(8, 8, 3, 3, generator=source)
    matrix = torch.randn(96, 96, generator=source)
    with torch.random.fork_rng(devices=[]):
        torch.default_generator.manual_seed(4)
        lstm = torch.nn.LSTM(96, 64).requires_grad_(False)
    return [each.to(device) for each in (images, weights, matrix, matrix * 1e-39, lstm)]


def program(images, weights, matrix, tiny, lstm):
    return [
        F.conv2d(images, weights),
        matrix @ matrix,
        matrix.half() @ matrix[0].half(),
        F.gelu(matrix),
        tiny * 0.5 + tiny,
        tiny.sum(0),
        lstm(matrix.view(12, 8, 96))[0],
    ]


def assert_same_bits(got, expected):
    for number, (pointer, value) in enumerate(zip(got, expected, strict=True)):
        fetched = pointer.cpu().contiguous().view(torch.uint8)
        assert torch.equal(fetched, value.contiguous().view(torch.uint8)), number


@pytest.mark.parametrize("name", SWITCHES)
@pytest.mark.parametrize("wrap", [lambda function: function, fp.plan], ids=["op by op", "plan"])
def test_a_switch_holds_for_the_calls_issued_under_it(device, name, wrap):
    local, remote, step = inputs_on("cpu"), inputs_on(device), wrap(program)
    outcomes = []
    for context in (contextlib.nullcontext, SWITCHES[name], contextlib.nullcontext):
        with context():
            expected = program(*local)
            # Enough calls for a replay, and for the site to specialise its kernels.
            outcomes += [(step(*remote), expected) for _ in range(40)][::13]
    for got, expected in outcomes:
        assert_same_bits(got, expected)


def test_deterministic_algorithms_fill_empty_tensors(device):
    with SWITCHES["deterministic"]():
        filled = torch.empty(5, device=device)
    assert filled.cpu().isnan().all()
    assert not torch.empty(5, device=device).cpu().any()


def test_a_switch_of_one_session_does_not_reach_another(cluster, device):
    tiny = torch.full((4,), 1e-39)
    mine = tiny.to(device)
    with cluster.connect() as other:
        theirs = tiny.to(other.sites["site-00"].device)
        with SWITCHES["denormals"]():
            flushed = mine * 1
        assert not flushed.cpu().any()
        assert torch.equal((theirs * 1).cpu(), tiny)


def test_flushing_denormals_is_refused_with_several_threads(cluster):
    with cluster.connect(threads=2) as session:
        ones = torch.ones(4, device=session.sites["site-00"].device)
        with SWITCHES["denormals"](), pytest.raises(fp.OperationFailed, match="one thread"):
            ones * 2
