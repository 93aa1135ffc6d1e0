import pytest

from farpoint.site.store import Store


@pytest.fixture
def folders(tmp_path):
    return [tmp_path / "disk-a", tmp_path / "disk-b"]


@pytest.fixture
def store(folders, tmp_path):
    (tmp_path / "run").mkdir()
    return Store(folders, tmp_path / "run")
