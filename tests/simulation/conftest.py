import pytest

from tests.simulation.world import World


@pytest.fixture
def world():
    """Sites "a" and "b". When the test is over, they must hold nothing."""
    with World() as simulated:
        yield simulated


@pytest.fixture
def ada(world):
    return world.connect("ada")
