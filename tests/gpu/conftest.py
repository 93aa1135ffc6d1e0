import multiprocessing
from concurrent.futures import ProcessPoolExecutor

import pytest

from tests.gpu import programs
from tests.gpu.machine import gpu_cluster
from tests.system.helpers import MB


@pytest.fixture(scope="package")
def cluster(tmp_path_factory):
    """All of a site's sessions share one executor, and so one CUDA context."""
    settings = {"sites": 2, "executors_max": 1, "session_memory_bytes": 1024 * MB}
    with gpu_cluster(tmp_path_factory.mktemp("gpu"), **settings) as shared:
        for name in shared.site_names:
            shared.add_dataset(name, "chest", programs.SCANS)
            shared.grant(name, "chest", release="aggregates")
        yield shared


@pytest.fixture
def site(session):
    return session.sites["site-00"]


@pytest.fixture(scope="package")
def plain():
    """Runs a program in plain PyTorch. In this process `connect` would break CUDA's backward."""
    with ProcessPoolExecutor(1, multiprocessing.get_context("spawn")) as pool:
        yield lambda *arguments: pool.submit(programs.run_plainly, *arguments).result()
