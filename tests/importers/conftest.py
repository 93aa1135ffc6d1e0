import pytest

from farpoint.importers import workers
from farpoint.importers.dataset import gather, import_fields
from farpoint.importers.options import Sources
from tests.steward.helpers import steward_in


@pytest.fixture
def steward(tmp_path):
    return steward_in(tmp_path / "site")


@pytest.fixture
def imported(steward):
    """Import paths, or (field, path) pairs, and give back the stored fields."""

    def run(*paths, **options):
        pairs = [path if isinstance(path, tuple) else (None, path) for path in paths]
        import_fields(steward, "d", gather(Sources(pairs, **options)), overwrite=True)
        return steward.store.open("d").fields

    return run


@pytest.fixture
def described(steward):
    """The stored description of a field of the last import."""
    return lambda field="scans": steward.store.describe("d").descriptions[field]


@pytest.fixture
def two_workers(monkeypatch):
    """They take all jobs but the first."""
    monkeypatch.setattr(workers, "ALONE_S", 0)
    monkeypatch.setattr(workers, "WORTH_WORKERS_S", 0)
    monkeypatch.setattr(workers, "available", lambda: 2)


@pytest.fixture
def scans(tmp_path):
    (tmp_path / "scans").mkdir()
    return tmp_path / "scans"
