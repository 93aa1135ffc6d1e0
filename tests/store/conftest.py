import pytest

from tests.store.helpers import store_on


@pytest.fixture
def folders(tmp_path):
    return [tmp_path / "disk-a", tmp_path / "disk-b"]


@pytest.fixture
def store(folders, tmp_path):
    (tmp_path / "run").mkdir()
    return store_on(folders, tmp_path)
