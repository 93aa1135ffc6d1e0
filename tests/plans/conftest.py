import logging
import sys
from logging.handlers import BufferingHandler

import pytest

from farpoint.client.plans.matching import matcher


@pytest.fixture
def devices(session):
    return [site.device for site in session.sites.values()]


@pytest.fixture
def device(devices):
    return devices[0]


@pytest.fixture(autouse=True)
def matcher_faults():
    """A fault in the matcher costs a user only time, so no comparison of results would show it."""
    handler, log = BufferingHandler(sys.maxsize), logging.getLogger(matcher.__name__)
    log.addHandler(handler)
    yield handler.buffer
    log.removeHandler(handler)
    assert not handler.buffer
