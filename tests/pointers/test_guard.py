"""The device guard's native methods."""

import re
import signal
import time

import pytest
import torch

from farpoint import reference
from farpoint.client import engine
from farpoint.client.dispatch.repeats import binary


def test_the_guards_methods_have_the_places_that_pytorchs_header_gives():
    header = binary._header("c10/core/impl/DeviceGuardImplInterface.h")
    methods = re.findall(r"^ *virtual [\w*]+ (\w+)\(", header, re.MULTILINE)
    assert len(methods) + 4 <= len(engine._table), "two words ahead, and two destructors"
    for name, (slot, _) in engine.GUARD_METHODS.items():
        assert methods[slot] == name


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
