import pytest
import torch

from tests.operations.harvest import harvest_calls


@pytest.fixture(scope="session")
def harvested():
    """Valid calls by operation, and the harvest that found them."""
    with torch.random.fork_rng(devices=[]):
        return harvest_calls(6, 3, (torch.float32, torch.int64, torch.complex64))
