import pytest

from tests.coverage.comparison import assert_matches


@pytest.fixture
def device(session):
    return session.sites["site-00"].device


@pytest.fixture
def matches(session):
    """Checks that a function of a device gives the CPU's bits, shapes and strides at a site."""
    return lambda function: assert_matches(function, session)
