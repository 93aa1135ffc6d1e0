"""Valid convolutions whose kernels leave their buffers give an error, and harm nothing."""

import contextlib
import os
import socket
import subprocess
import sys
import time

import msgspec
import psutil
import pytest
import torch

from farpoint.errors import OperationFailed
from farpoint.site.kernels import kernels, trial_launcher
from farpoint.site.kernels import trials as kernel_trials
from farpoint.wire.signature import Switches
from tests.operations.calls import raw_bytes
from tests.operations.convolutions import convolution

# On an AMD EPYC (Zen 5) the first two write outside their buffers and the third reads address 0.
FAULTY = {
    "16 bits": convolution(
        [(1, 16, 130, 16), (64, 16, 1, 16)], torch.bfloat16, True, stride=[40, 16], padding=[1, 0]
    ),
    "uneven strides": convolution(
        [(3, 4, 64, 64), (2, 4, 1, 1), (3, 2, 32, 64)],
        torch.float32,
        True,
        stride=[2, 1],
        dilation=[3, 1],
    ),
    "padding only": convolution(
        [(3, 64, 17, 1), (4, 64, 7, 1)],
        torch.float32,
        True,
        stride=[1, 2],
        padding=[1],
        dilation=[1, 3],
    ),
}


def dilated(size):
    return convolution([(2, 3, size, 9), (4, 3, 3, 3)], torch.float32, stride=[1], dilation=[2])


@pytest.mark.parametrize("name", FAULTY)
def test_a_faulty_convolution_is_refused_or_right(name):
    call = FAULTY[name]
    assert call.prepare()[0].needs_trial
    try:
        results = call.run()
    except OperationFailed as error:
        assert "leaves its buffers" in str(error)
    else:
        assert list(map(raw_bytes, results)) == list(map(raw_bytes, call.run_in_pytorch()))


@pytest.mark.parametrize("precision", ["bf16", "tf32"])
def test_an_ordinary_convolution_gets_a_trial_if_it_may_run_in_low_precision(precision):
    call = convolution([(2, 3, 9, 9), (4, 3, 3, 3)], torch.float32, stride=[1])
    plain, tensors, _ = call.prepare()
    signature = msgspec.structs.replace(plain.signature, switches=Switches(conv=precision))
    lowered = kernels.prepare(msgspec.msgpack.encode(signature))
    assert lowered.needs_trial and not plain.needs_trial
    # Sums of ones are exact in any precision.
    assert lowered.run(tensors, ())[0].equal(*call.run_in_pytorch())


def trial_servers():
    found = []
    for each in psutil.Process().children():
        with contextlib.suppress(psutil.NoSuchProcess):
            found += [each] if "trial_server" in str(each.cmdline()) else []
    return found


def test_a_trial_passes_a_sound_convolution_after_its_process_was_lost():
    for size in (9, 10):
        (result,) = dilated(size).run()
        assert result.equal(*dilated(size).run_in_pytorch())
        (server, *_) = sorted(trial_servers(), key=psutil.Process.create_time, reverse=True)
        server.kill()


def test_a_trial_is_killed_once_nobody_waits_for_it():
    endless = convolution([(2, 16, 60, 60, 60), (16, 16, 41, 41, 41)], torch.float32, stride=[1])
    signature = endless.changed("", padding=[20]).prepare()[0].signature
    request = msgspec.msgpack.encode((1, msgspec.msgpack.encode(signature)))
    pipes, before = [os.pipe(), os.pipe()], trial_servers()

    def trials():
        return [each for new in trial_servers() if new not in before for each in new.children()]

    def wait_for(count, patience_s):
        deadline = time.monotonic() + patience_s
        while len(trials()) != count:
            assert time.monotonic() < deadline
            time.sleep(0.05)

    with trial_launcher.start() as server:
        for _, writing in pipes:
            socket.send_fds(server, [request], [writing])
            os.close(writing)
        wait_for(1, 120)
        time.sleep(0.5)
        running = trials()
        os.close(pipes[0][0])
        time.sleep(0.5)
        assert trials() == running
        os.close(pipes[1][0])
        wait_for(0, 5)


def test_a_trial_that_cannot_be_made_is_an_error_but_no_verdict(monkeypatch):
    with monkeypatch.context() as patch:
        patch.setattr(kernel_trials, "_server", None)
        patch.setattr(sys, "executable", "/bin/false")
        with pytest.raises(OperationFailed, match="could not make its trial"):
            dilated(11).run()
    assert dilated(11).run()[0].equal(*dilated(11).run_in_pytorch())


def test_a_kernels_own_error_comes_back_from_its_trial():
    call = convolution([(2, 3, 9, 9), (4, 2, 3, 3)], torch.float32, stride=[1], dilation=[2])
    with pytest.raises(OperationFailed, match="to have 2 channels"):
        call.run()


def test_convolutions_that_get_no_trial_stay_inside_their_buffers():
    command = [sys.executable, "-m", "tests.operations.convolutions", "--seconds=2"]
    result = subprocess.run(command, capture_output=True, text=True)
    assert result.returncode == 0 and not result.stdout.startswith("0 calls"), result
