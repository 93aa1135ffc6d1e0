"""The native shortcuts do what the Python handlers do, and the client works without them."""

import gc
import re
import signal
import subprocess
import sys
import time
import tracemalloc
from pathlib import Path

import pytest
import torch

import farpoint as fp
from farpoint import reference
from farpoint.client import calls, engine, shortcuts, views
from farpoint.wire.limits import TICK_S

needs_native = pytest.mark.skipif(not shortcuts.native, reason="installed with no C compiler")

RECORD_STREAMS = """
import hashlib, sys
if sys.argv[2] == "python":
    sys.modules["farpoint.client._shortcuts"] = None
import torch
import farpoint as fp
from farpoint import reference
from farpoint.client import shortcuts
from farpoint.client.stream import Stream
from farpoint.wire import frames

torch.set_num_threads(1)
torch.manual_seed(0)
sent, add, free = hashlib.sha256(), Stream.add, Stream.free
Stream.add = lambda self, it, note: (sent.update(frames.encode(it)), add(self, it, note))
Stream.free = lambda self, key: (sent.update(frames.encode(key)), free(self, key))
with fp.connect(sys.argv[1]) as session:
    device = session.sites["site-00"].device
    data = {name: value.to(device) for name, value in reference.synthetic_scans(0).items()}
    remote = reference.Federation([reference.Classifier().to(device)], [data], list)
    local = reference.Federation.on_one_machine([0])
    for rows in reference.shuffled_batches(0)[:4]:
        remote.local_step(rows), local.local_step(rows)
    assert torch.equal(remote.weights()[0].cpu(), local.weights()[0])
    session.synchronize()
    print(bool(shortcuts.native), sent.hexdigest())
"""


def usual_calls(x, y):
    product = torch.add(x.t() @ y, 2, alpha=3)
    return product.mul_(0.5).sum([0]).view(2, 2).detach()


@pytest.fixture
def operands(device):
    return torch.randn(3, 4).to(device), torch.randn(4, 4).to(device)[1:]


@needs_native
def test_the_same_bytes_are_sent_with_and_without_them(cluster):
    def run(kind):
        command = [sys.executable, "-c", RECORD_STREAMS, cluster.profile(), kind]
        return subprocess.check_output(command, text=True).split()

    (is_native, native), (is_python_native, python) = run("native"), run("python")
    assert (is_native, is_python_native) == ("True", "False")
    assert native == python


@needs_native
def test_a_repeated_call_does_not_enter_its_python_handler(operands):
    entered = []
    files = (calls.__file__, views.__file__)

    def note(frame, event, _):
        if event == "call" and frame.f_code.co_filename in files:
            entered.append(frame.f_code.co_name)

    expected = usual_calls(*operands).cpu()
    sys.setprofile(note)
    try:
        again = usual_calls(*operands)
    finally:
        sys.setprofile(None)
    assert not {"call", "view"} & set(entered)
    assert torch.equal(again.cpu(), expected)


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


def test_the_guards_methods_have_the_places_that_pytorchs_header_gives():
    header = Path(torch.__file__).parent / "include/c10/core/impl/DeviceGuardImplInterface.h"
    methods = re.findall(r"^ *virtual [\w*]+ (\w+)\(", header.read_text(), re.MULTILINE)
    assert len(methods) + 4 <= len(engine._table), "two words ahead, and two destructors"
    for name, (slot, _) in engine.GUARD_METHODS.items():
        assert methods[slot] == name


@needs_native
@pytest.mark.timeout(method="thread")
def test_a_signal_handler_that_raises_in_a_backward_pass_is_an_exception(device):
    model, scans = reference.Classifier().to(device), torch.randn(8, 256).to(device)

    def ring(*_):
        raise TimeoutError

    previous = signal.signal(signal.SIGALRM, ring)
    try:
        for turn in range(1, 100):
            loss = model(scans).sum()
            with pytest.raises(TimeoutError):
                signal.setitimer(signal.ITIMER_REAL, turn * 2e-5)
                loss.backward()
                time.sleep(10)
    finally:
        signal.signal(signal.SIGALRM, previous)
