import pytest


@pytest.fixture
def devices(session):
    return [site.device for site in session.sites.values()]


@pytest.fixture
def device(devices):
    return devices[0]
