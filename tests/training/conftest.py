import pytest

import farpoint as fp
from tests.training import one_machine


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
