"""Signals that come in bursts, or in the middle of a write."""

import itertools
import signal
import sys

import pytest
import torch

from farpoint.client import engine


@pytest.fixture
def handled():
    seen = []
    previous = signal.signal(signal.SIGUSR2, lambda *_: seen.append(None))
    yield seen
    signal.signal(signal.SIGUSR2, previous)


def test_thousands_of_held_signals_are_delivered_as_one(handled):
    with engine.holding_interrupts():
        for _ in range(3000):
            signal.raise_signal(signal.SIGUSR2)
        assert not handled
    assert len(handled) == 1


def test_a_signal_that_lands_while_another_is_being_held_is_held_too(handled):
    here, again = sys._getframe(), [signal.SIGUSR2]

    def is_unsafe(frame):
        if again:
            signal.raise_signal(again.pop())
        return frame is here

    with engine.holding_interrupts(is_unsafe):
        signal.raise_signal(signal.SIGUSR2)
        assert not handled
    assert handled


@pytest.mark.filterwarnings("ignore::pytest.PytestUnraisableExceptionWarning")
@pytest.mark.parametrize(
    "write",
    [
        lambda it: it.add_(torch.tensor(1.0)),
        lambda it: it.copy_(torch.ones(1)),
        lambda it: torch.add(it, torch.tensor(1.0), out=it),
    ],
)
def test_a_write_that_is_interrupted_is_counted_if_it_was_sent(device, write):
    def interrupt(frame, event, _):
        if event in ("call", "c_return") and next(points) == point:
            raise KeyboardInterrupt

    for point in itertools.count():
        saved, points = torch.zeros(1, device=device), itertools.count()
        try:
            sys.setprofile(interrupt)
            write(saved)
        except KeyboardInterrupt:
            pass
        finally:
            sys.setprofile(None)
        assert saved._version or saved.item() == 0, point
        if next(points) <= point:
            break
    assert point > 10
