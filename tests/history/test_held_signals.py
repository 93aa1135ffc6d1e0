"""A signal may land while the handlers are being swapped."""

import contextlib
import itertools
import signal
import sys

from farpoint.client import engine
from tests.history.fast_paths import Alarm


def test_every_handler_is_put_back_wherever_one_raises():
    def handle(*_):
        raise Alarm

    def count_down(_frame, event, _function):
        if event == "c_return" and next(calls) == moment:
            signal.raise_signal(signal.SIGUSR2)

    def handlers():
        return [signal.getsignal(number) for number in signal.valid_signals()]

    previous = signal.signal(signal.SIGUSR2, handle)
    expected = handlers()
    try:
        for moment in itertools.count():
            calls = itertools.count()
            with contextlib.suppress(Alarm):
                sys.setprofile(count_down)
                with engine.holding_interrupts():
                    pass
                sys.setprofile(None)
                break
            sys.setprofile(None)
            assert handlers() == expected, moment
    finally:
        sys.setprofile(None)
        signal.signal(signal.SIGUSR2, previous)
    assert moment > 4
