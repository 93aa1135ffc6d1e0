"""A signal's exception, wherever it falls, must change no PyTorch state and leak nothing."""

import ctypes
import functools
import gc
import itertools
import operator
import signal
import sys
import types
import weakref

import pytest
import torch

import farpoint as fp
from farpoint.client import engine
from farpoint.client.dispatch import rehearsal

_sizes = itertools.count(1000)


def _state():
    return (
        torch._C._dispatch_tls_local_include_set().raw_repr(),
        torch._C._dispatch_tls_local_exclude_set().raw_repr(),
        torch._C._is_torch_function_enabled(),
        torch._C._len_torch_dispatch_stack(),
        torch._C._len_torch_function_stack(),
        torch.is_grad_enabled(),
        torch.is_inference_mode_enabled(),
        torch.get_num_threads(),
    )


def _is_interrupted(call, tensor, point):
    """Python runs a signal's handler on entering a function and after a call of a built-in."""
    points = itertools.count()

    def interrupt(frame, event, _):
        if event in ("call", "c_return") and next(points) == point:
            signal.getsignal(signal.SIGINT)(signal.SIGINT, frame)

    try:
        sys.setprofile(interrupt)
        call(tensor)
    except KeyboardInterrupt:
        pass
    finally:
        sys.setprofile(None)
    return next(points) > point


def _view_in_inference_mode(tensor):
    with torch._C._InferenceMode(True):
        tensor.view(-1)


CALLS = {
    "call": lambda tensor: tensor * 2,
    "large call": lambda tensor: tensor * 2,
    "convolution": lambda tensor: torch.conv1d(tensor[None], tensor[None]),
    "view": lambda tensor: tensor.t(),
    "view in place": lambda tensor: tensor.t_(),
    "view in inference mode": _view_in_inference_mode,
}


# Python drops an interrupt that lands in a finalizer.
@pytest.mark.filterwarnings("ignore::pytest.PytestUnraisableExceptionWarning")
@pytest.mark.parametrize("name", CALLS)
def test_an_interrupted_first_call_leaves_no_switch_set(cluster, monkeypatch, name):
    with cluster.connect(threads=2 if name == "convolution" else 1) as session:
        device, before = session.sites["site-00"].device, _state()
        if name == "large call":
            monkeypatch.setattr(rehearsal, "REAL_RUN_BYTES_MAX", 0)
        CALLS[name](torch.empty(2, next(_sizes), device=device))
        for point in itertools.count(step=13 if name == "large call" else 1):
            tensor = torch.empty(2, next(_sizes), device=device)
            was_interrupted = _is_interrupted(CALLS[name], tensor, point)
            gc.collect(0)
            assert _state() == before, f"after an interrupt at point {point}"
            if not was_interrupted:
                break
        assert point > 10


@pytest.mark.filterwarnings("ignore::pytest.PytestUnraisableExceptionWarning")
def test_after_an_interrupted_recording_plans_replay_again(session):
    tensor = torch.ones(2, device=session.sites["site-00"].device)
    other, before = fp.plan(lambda: tensor * 2), _state()

    def record(tensor):
        step = fp.plan(lambda: torch.nn.functional.relu(tensor))
        for _ in range(3):  # recorded, traced and observed
            step()

    record(tensor)
    for point in itertools.count():
        was_interrupted = _is_interrupted(record, tensor, point)
        other()
        assert _state() == before, f"after an interrupt at point {point}"
        if not was_interrupted:
            break
    assert other.replays > 0.9 * point > 100


SIGNALS = [signal.SIGINT, signal.SIGUSR1, signal.SIGTERM]


class _Stop(BaseException):
    pass


@pytest.fixture
def handled():
    """The signals whose handlers have run. Each raises."""
    numbers = []

    def stop(number, frame):
        numbers.append(number)
        raise _Stop

    before = {each: signal.signal(each, stop) for each in SIGNALS}
    yield numbers
    assert [signal.signal(*each) for each in before.items()] == [stop] * len(SIGNALS)


@pytest.mark.parametrize("number", SIGNALS)
def test_a_signal_that_lands_in_the_engine_leaks_nothing(session, monkeypatch, handled, number):
    weight = torch.ones(2, device=session.sites["site-00"].device, requires_grad=True)
    loss, real = weight.tanh().sum(), torch.autograd.Variable._execution_engine
    reference, seed = weakref.ref(loss), torch.ones_like(loss)
    # Both are called from C, so the engine is the first to look for signals.
    calls = [
        functools.partial(ctypes.pythonapi.PyErr_SetInterruptEx, int(number)),
        functools.partial(real.run_backward, (loss,), (seed,), False, False, (), True, True),
    ]
    stand_in = types.SimpleNamespace(run_backward=list)
    monkeypatch.setattr(torch.autograd.Variable, "_execution_engine", stand_in)
    with pytest.raises(_Stop):
        torch.autograd._engine_run_backward(map(operator.call, calls))
    del loss, calls
    gc.collect()
    assert (handled, reference()) == ([number], None)


def test_every_signal_that_was_held_is_handled(handled):
    with pytest.raises(_Stop), engine.holding_interrupts():
        for number in SIGNALS:
            signal.raise_signal(number)
        before_the_end = list(handled)
    assert (before_the_end, handled) == ([], SIGNALS)
