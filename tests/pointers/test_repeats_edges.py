"""Native repeats among other users of PyTorch's hooks, and at the end of a session."""

import ctypes
import gc
import sys
import time
import tracemalloc
import types
import weakref
from pathlib import Path

import pytest
import torch
from torch.testing._internal.two_tensor import TwoTensor

import farpoint as fp
from farpoint.client import devices
from farpoint.client.transport.courier import Courier
from tests.conftest import RECLAIM_S
from tests.pointers.test_repeats import usual_calls
from tests.system.helpers import start_client


@pytest.fixture(autouse=True)
def flush_always_due(monkeypatch):
    """The call that schedules a flush goes to Python, and which one that is depends on timing."""
    monkeypatch.setattr(Courier, "_timed_flush", Courier.flush)


def test_a_subclass_may_wrap_pointers_or_cpu_tensors_and_make_known_calls(matches):
    def program(device):
        results = []
        for place in (device, "cpu", device):
            one, other = torch.randn(3, 3).to(place), torch.randn(3, 3).to(place)
            pair = TwoTensor(one, other).requires_grad_()
            total = (pair @ pair.t() + other).tanh()[1:].detach() * pair[0]
            total.sum().backward()
            results += [one @ one.t() + other, total.a, total.b, pair.grad.a, pair.grad.b]
        return results

    matches(program)


def test_a_known_call_refuses_a_pointer_from_before_a_reopening(session):
    site = session.sites["site-00"]
    old = torch.ones(2, device=site.device)
    for _ in range(3):
        old = old + old
    session.reopen(site)
    new = torch.ones(2, device=site.device)
    for _ in range(3):
        new = new + new
    for one, other in ((old, old), (old, new), (new, old)):
        with pytest.raises(fp.ObjectLost):
            one + other
    assert new.tolist() == [8, 8]


def test_a_pointer_that_outlives_its_session_does_not_keep_it_for_ever(cluster):
    with cluster.connect() as session:
        device = session.sites["site-00"].device
        pointer = torch.ones(2, device=device).neg().neg().neg()
    courier = weakref.ref(session._courier)
    # As when the device passes to a later session.
    devices._tenants[device.index] = types.SimpleNamespace(
        name="site-00", is_in_use=False, is_vacated=lambda: True, current_place=lambda: None
    )
    del session, pointer
    # Its threads take a moment to end, and the collector remembers a stream for a round.
    deadline = time.monotonic() + RECLAIM_S
    while courier() and time.monotonic() < deadline:
        time.sleep(0.05)
        gc.collect()
    assert courier() is None


class HeapUse(ctypes.Structure):
    """glibc's `mallinfo2`."""

    _fields_ = (
        ("before", ctypes.c_size_t * 4),
        ("mapped_bytes", ctypes.c_size_t),
        ("between", ctypes.c_size_t * 2),
        ("used_bytes", ctypes.c_size_t),
        ("after", ctypes.c_size_t * 2),
    )


def heap_bytes():
    """What C++ has allocated, which Python does not trace."""
    if not (read := getattr(ctypes.CDLL(None), "mallinfo2", None)):
        pytest.skip("needs glibc 2.33")
    read.restype = HeapUse
    return (use := read()).mapped_bytes + use.used_bytes


def growth_bytes(session, heap, count):
    device = session.sites["site-00"].device
    x, y = torch.randn(3, 4).to(device), torch.randn(4, 4).to(device)[1:]
    elsewhere = torch.ones(3, 4, device=session.sites["site-01"].device)

    def size_after(rounds):
        for turn in range(1, rounds + 1):
            usual_calls(x, y), x.max(0), x * torch.tensor(2.0), x.split(2)
            with pytest.raises(fp.OperationFailed, match="one device"):
                x + elsewhere
            # The books of a long backlog would take more room than the leak.
            if turn % 20 == 0:
                session.synchronize()
        gc.collect()
        sys._clear_type_cache()
        return tracemalloc.get_traced_memory()[0] if heap == "Python" else heap_bytes()

    if heap == "Python":
        tracemalloc.start()
    try:
        before, after = size_after(500), size_after(count)
    finally:
        tracemalloc.stop()
    return after - before


def test_no_python_buffer_grows_by_an_integer_a_round(session):
    assert growth_bytes(session, "Python", 3000) < 3000 * 20


def test_no_native_buffer_grows_by_an_integer_a_round(cluster, monkeypatch):
    """glibc counts what each thread's cache holds as used, so this client has no such caches."""
    heap_bytes()
    monkeypatch.setenv("GLIBC_TUNABLES", "glibc.malloc.tcache_count=0")
    body = f"""
        sys.path.insert(0, {str(Path(__file__).parents[2])!r})
        from tests.pointers.test_repeats_edges import Courier, growth_bytes
        Courier._timed_flush = Courier.flush
        print(growth_bytes(session, "C++", 8000))
    """
    output, errors = start_client(cluster, body).communicate()
    assert output, errors
    assert int(output) < 8000 * 20
