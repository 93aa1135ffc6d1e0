from tests.simulation.conftest import ada, world

__all__ = ["ada", "world"]
