"""A native repeat does what the Python handler does, and the client works without it."""

import gc
import importlib.util
import subprocess
import sys
import time
import tracemalloc
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
import torch
import torch.nn.functional as F
from torch.utils._python_dispatch import TorchDispatchMode

import farpoint as fp
from farpoint.client import pytorch
from farpoint.client.dispatch import calls, repeats, views
from farpoint.client.pointer import point_at
from farpoint.client.transport.courier import Courier
from farpoint.client.transport.stream import WORK_MIN
from farpoint.wire import limits, tensors
from farpoint.wire.limits import TICK_S

needs_native = pytest.mark.skipif(
    not importlib.util.find_spec("farpoint.client.dispatch.repeats._repeats"),
    reason="installed with no C++ compiler",
)


@pytest.fixture(autouse=True)
def flush_always_due(monkeypatch):
    """The call that schedules a flush goes to Python, and which one that is depends on timing."""
    monkeypatch.setattr(Courier, "_timed_flush", Courier.flush)


@pytest.fixture
def operands(device):
    return torch.randn(3, 4).to(device), torch.randn(4, 4).to(device)[1:]


def usual_calls(x, y):
    product = torch.add(x.t() @ y, 2, alpha=3)
    largest, _ = F.gelu(torch.cat([product, y]), approximate="tanh").max(0)
    torch._amp_foreach_non_finite_check_and_unscale_([largest, product], x.sum(), y[0, 0])
    return product.mul_(0.5).sum([0]).add(largest).view(2, 2)[1].detach()


def handlers_entered(function, *args):
    entered = []

    def note(frame, event, _):
        is_ours = frame.f_code.co_filename in (calls.__file__, views.__file__)
        if event == "call" and is_ours and frame.f_code.co_name in ("call", "view"):
            entered.append(frame.f_locals["called"])

    sys.setprofile(note)
    try:
        function(*args)
    finally:
        sys.setprofile(None)
    return entered


@needs_native
def test_the_same_bytes_are_sent_with_and_without_it(cluster):
    def start(kind):
        command = [sys.executable, "-m", "tests.pointers.record_stream", cluster.profile(), kind]
        root = Path(__file__).parents[2]
        return subprocess.run(command, cwd=root, check=True, stdout=subprocess.PIPE).stdout.split()

    with ThreadPoolExecutor() as pool:
        (runs, native), (python_runs, python) = pool.map(start, ("native", "python"))
    assert int(runs) > 1000 and int(python_runs) == 0
    assert native == python


@needs_native
@pytest.mark.parametrize("mode", [torch.enable_grad, torch.inference_mode])
def test_a_repeated_call_does_not_enter_its_python_handler(device, mode):
    with mode():
        x, y = torch.randn(3, 4).to(device), torch.randn(4, 4).to(device)[1:]
        expected = usual_calls(x, y).cpu()
        usual_calls(x, y)
        assert handlers_entered(usual_calls, x, y) == []
        assert torch.equal(usual_calls(x, y).cpu(), expected)


@needs_native
def test_nor_does_a_call_whose_scalar_is_new(operands):
    x, y = operands
    x.add(y, alpha=0.5), x.add(y, alpha=0.5), x * 3, x * 3
    assert handlers_entered(lambda: (x.add(y, alpha=0.25), x * -(2**40))) == []


@needs_native
def test_nor_does_a_result_that_autograd_saves(device):
    x = torch.ones(3, device=device, requires_grad=True)
    for _ in range(2):
        x.tanh().grad_fn._saved_result.detach()
    assert handlers_entered(lambda: x.tanh().grad_fn._saved_result) == []


@needs_native
@pytest.mark.parametrize("mode", [torch.enable_grad, torch.inference_mode])
@pytest.mark.filterwarnings("ignore:ComplexHalf")
def test_pytorch_cannot_tell_its_pointers_from_pythons(device, mode):
    def make(x):
        return x.clone(), x[1], x[2:, 1:].t(), x[1, 2], x[3:], x[1].expand(2, 4)

    for dtype in tensors.DTYPES.values():
        with mode():
            x = torch.zeros(3, 4, dtype=dtype).to(device)
            make(x), make(x)
            assert handlers_entered(make, x) == []
            for pointer in (*make(x), *x.split(2), *x[1:].split([0, 1, 3], 1)):
                expected = pytorch.outline_of(point_at(*pointer._location))
                assert pytorch.outline_of(pointer) == expected
            assert not torch._C._is_alias_of(x.clone(), x.clone())


def test_calls_that_differ_in_one_argument_are_told_apart(matches):
    def program(device):
        x = torch.arange(-4, 5).view(3, 3).to(device)
        real, flags = x / 3, x > 0
        return [
            [
                *[each * number for each in (x, flags) for number in (1, 1.0, True, 1j, -0.0, 0.0)],
                *[real.add(real, alpha=alpha) for alpha in (1, 1.0, 2, 2.0, -1)],
                *[F.leaky_relu(real, slope) for slope in (0.01, 0.02)],
                *[F.hardtanh(real, *ends) for ends in ((-1, 1), (-1, 0), (0, 1), (-1.0, 1.0))],
                *[real.clamp(*ends) for ends in ((0, None), (None, 0), (0, 0))],
                *[x.div(2, rounding_mode=mode) for mode in (None, "floor", "trunc")],
                *[x.sum(axes, keep) for axes in ([0], [1], [0, 1]) for keep in (False, True)],
                *[x.sum(dtype=dtype) for dtype in (None, torch.int8, torch.float64)],
                *[torch.cat(parts) for parts in ([x], [x, x], [x, x.t()], [x.t(), x])],
                *[x[index] for index in (0, 1, slice(1), slice(1, None), slice(None, None, 2))],
                *[x.clone().add_(other) for other in (x, x.t(), x[0], x[1], 2)],
                *[torch.add(x, x, out=out) for out in (x.clone(), x.t().clone(), x.new_empty(0))],
                *[each + 1 for each in (x * 1j, (x * 1j).conj(), (x * 1j).conj()[1])],
            ]
            for _ in range(3)
        ]

    matches(program)


def test_a_known_call_still_fails_where_it_should(session, operands):
    x, y = operands
    elsewhere = torch.ones(3, 4, device=session.sites["site-01"].device)
    counts = torch.ones(3, dtype=torch.int64, device=x.device)
    for _ in range(3):
        x + y, elsewhere + elsewhere, counts * 0.5
    with pytest.raises(fp.OperationFailed, match="one device"):
        x + elsewhere
    torch.set_default_dtype(torch.float64)
    try:
        with pytest.raises(fp.OperationFailed, match="default dtype"):
            counts * 0.5
    finally:
        torch.set_default_dtype(torch.float32)


def test_a_dispatch_mode_sees_a_known_call(operands):
    seen = []

    class Watch(TorchDispatchMode):
        def __torch_dispatch__(self, func, types, args=(), kwargs=None):
            seen.append(func)
            return func(*args, **kwargs or {})

    x, _ = operands
    for _ in range(3):
        x.t().neg()
    with Watch():
        x.t().neg()
    assert seen == [torch.ops.aten.t.default, torch.ops.aten.neg.default]


def test_a_known_call_is_defined_at_each_site_and_after_it_is_forgotten(session, monkeypatch):
    monkeypatch.setattr(limits, "DEFINITIONS_MAX", 5)
    for site in [*session.sites.values()] * 3:
        parts = [torch.ones(size, device=site.device) for size in range(1, 12)]
        assert torch.cat([(part + 1).sum(0, True) for part in parts]).tolist() == [*range(2, 24, 2)]


def test_known_calls_wait_for_credit(session, device):
    x = torch.ones((), device=device).add_(0).add_(0).add_(0)
    stream = x._location[0].place.stream
    session.synchronize()
    with pytest.MonkeyPatch.context() as patch:
        waits = []
        patch.setattr(stream, "_grant_credit", lambda: None)
        patch.setattr(Courier, "_wait_for_credit", lambda *_: waits.append(refill()))

        def refill():
            stream.room = WORK_MIN

        refill()
        for _ in range(2 * WORK_MIN + 1):
            x.add_(1)
    assert len(waits) == 2
    assert x.item() == 2 * WORK_MIN + 2


def test_threads_and_finalizers_may_repeat_calls_at_once(session):
    devices = [site.device for site in session.sites.values()][:2]
    kept = []

    class Cycle:
        def __init__(self, value):
            self.value, self.own = value, self

        def __del__(self):
            kept.append(self.value[1:] - self.value[:-1])

    def count(number):
        total = torch.arange(3).to(devices[number % 2])
        for step in range(1000):
            total = (total + number).view(1, 3)[0]
            if step % 10 == 0:
                Cycle(total)
        return total.tolist()

    with ThreadPoolExecutor(4) as pool:
        assert list(pool.map(count, range(4))) == [
            [1000 * n + i for i in range(3)] for n in range(4)
        ]
    # It does nothing while the client's own thread is collecting, which may be inside a finalizer.
    deadline = time.monotonic() + 30
    while len(kept) < 400 and time.monotonic() < deadline:
        gc.collect()
        time.sleep(0.01)
    for device in devices:
        assert torch.cat([it for it in kept if it.device == device]).tolist() == [1] * 400


def test_an_unknown_pytorch_is_left_alone(monkeypatch, device):
    monkeypatch.setattr(repeats, "native", None)
    monkeypatch.setattr(repeats, "_configure", None)
    monkeypatch.setattr(torch, "__version__", "2.15.0")
    repeats.start()
    assert repeats.native is None


def test_no_path_leaks_references(session, operands):
    x, y = operands
    elsewhere = torch.ones(3, 4, device=session.sites["site-01"].device)

    def program(rounds):
        for _ in range(rounds):
            usual_calls(x, y), x.max(0), x * torch.tensor(2.0), x.split(2)
            with pytest.raises(fp.OperationFailed, match="one device"):
                x + elsewhere
        session.synchronize()
        # A backlog's books, such as its overdue frees, are cleared at the stream's next tick.
        time.sleep(4 * TICK_S)
        gc.collect()
        sys._clear_type_cache()  # It keeps up to 4,096 of the strings that PyTorch looks up.
        references = sys.getrefcount(x), sys.getrefcount(x._location)
        return sys.getallocatedblocks(), tracemalloc.get_traced_memory()[0], references

    tracemalloc.start()
    try:
        before, after = program(200), program(3000)
    finally:
        tracemalloc.stop()
    assert after[0] - before[0] < 1000, "far less than one object a round"
    assert after[1] - before[1] < 1 << 20
    assert after[2] == before[2]


def test_a_repeated_call_on_a_closed_session_raises(cluster):
    with cluster.connect() as session:
        x = torch.ones(2, device=session.sites["site-00"].device)
        x + 1
    with pytest.raises(fp.ObjectLost):
        x + 1
