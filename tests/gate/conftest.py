import monai
import pytest
import torch

from tests.gate.wards import DATASET, MIN_RECORDS, LocalWard, SiteWard, fields


@pytest.fixture(scope="session")
def site_name(cluster):
    """A site of the shared cluster that holds the ward's dataset, under an aggregates grant."""
    name = cluster.site_names[0]
    cluster.add_dataset(name, DATASET, fields())
    cluster.grant(name, DATASET, release="aggregates", min_records=MIN_RECORDS)
    return name


@pytest.fixture
def ward(site_name, session):
    torch.manual_seed(0)
    return SiteWard(session.sites[site_name])


@pytest.fixture
def local_ward():
    torch.manual_seed(0)
    with LocalWard() as ward:
        yield ward


@pytest.fixture
def without_meta_tensors():
    monai.data.set_track_meta(False)
    yield
    monai.data.set_track_meta(True)
