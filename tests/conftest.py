import contextlib
import random
import signal
import sys
import time

import numpy as np
import pytest
import torch

from farpoint.cluster import LocalCluster
from farpoint.wire.replies import Usage

RECLAIM_S = 5.0

torch.set_num_threads(1)
# A shell starts its background jobs with Ctrl-C ignored, and the tests of interrupts need it.
signal.signal(signal.SIGINT, signal.default_int_handler)


def _seed():
    random.seed(0)
    np.random.seed(0)
    torch.manual_seed(0)


@pytest.hookimpl(tryfirst=True)
def pytest_runtest_setup():
    """Shared fixtures draw the same numbers whichever test needs them first."""
    _seed()


@pytest.fixture(autouse=True)
def _seeded():
    """A test draws the same numbers whichever shared fixtures had to be made for it."""
    _seed()


@pytest.fixture(scope="session", autouse=True)
def _ignored_exceptions_keep_no_frames():
    """pytest keeps one until the test ends, and with its frames every pointer that was in them.

    Python itself only prints it. A signal's handler that raises in any finalizer gives one."""
    report = sys.unraisablehook

    def report_and_let_go(ignored):
        report(ignored)
        if (error := ignored.exc_value) is not None:
            error.__traceback__ = error.__context__ = error.__cause__ = None

    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(sys, "unraisablehook", report_and_let_go)
        yield


@pytest.fixture(scope="session")
def cluster():
    """Three sites with no delay, shared by the tests that break nothing.

    A fixture that adds a dataset to it needs the same scope: a worker may come back to a module."""
    with LocalCluster(sites=3, rtt_ms=0) as shared:
        yield shared


@pytest.fixture
def session(cluster):
    """A fresh session. Once it is closed, no site may hold anything."""
    opened = cluster.connect()
    yield opened
    opened.close()
    deadline = time.monotonic() + RECLAIM_S
    for site in cluster.site_names:
        while (usage := cluster.stats(site)) != Usage() and time.monotonic() < deadline:
            time.sleep(0.01)
        assert usage == Usage(), f"{site} still holds {usage}"


@pytest.fixture
def make_cluster():
    """Start a `LocalCluster` of the test's own, which is stopped after it."""
    with contextlib.ExitStack() as clusters:
        yield lambda **arguments: clusters.enter_context(LocalCluster(**arguments))
