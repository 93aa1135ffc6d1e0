import pytest
import torch

import farpoint as fp
from tests.training import one_machine


def as_a_new_process(number):
    """With a seed as large as those that PyTorch draws."""
    torch.manual_seed((1 << 60) + 1000 * number)


@pytest.fixture(scope="session")
def wards(cluster):
    """The name of a dataset of a different size at each site of the shared cluster."""
    one_machine.add_wards(cluster, "trainer-wards")
    return "trainer-wards"


@pytest.fixture
def make_trainer(session, wards):
    def make(model=None, dataset=wards, **settings):
        defaults = {"loss": one_machine.loss, "optimizer": one_machine.adamw}
        settings = defaults | {"batch_size": one_machine.BATCH} | settings
        return fp.Trainer(session, model or one_machine.network(), dataset, **settings)

    return make
