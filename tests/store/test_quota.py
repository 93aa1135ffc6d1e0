import contextlib
import shutil
from types import SimpleNamespace

import pytest
import torch

from farpoint.errors import LeaseExpired, QuotaExceeded
from farpoint.site.store import _files
from tests.store.helpers import exit_code, files, start_process, store_on

MB = 10**6


def megabytes(count, value=1):
    return {"x": torch.full((int(count * MB),), value, dtype=torch.uint8)}


@pytest.fixture(params=["indexed", "not indexed"])
def store(folders, tmp_path, request):
    store = store_on(folders, tmp_path, researcher_disk_bytes=5 * MB)
    if request.param == "indexed":
        store.recover()
    return store


def test_saves_of_an_earlier_run_count_and_failed_ones_do_not(store, folders, tmp_path):
    store.save("a", megabytes(2), owner="ada")
    restarted = store_on(folders, tmp_path, "next run", researcher_disk_bytes=5 * MB)
    restarted.recover()
    with pytest.raises(QuotaExceeded):
        restarted.save("b", megabytes(3), owner="ada")
    for name in "cde":
        with pytest.raises(LeaseExpired):
            restarted.save(name, megabytes(2), owner="ada", still_wanted=lambda: False)
    restarted.save("b", megabytes(2), owner="ada")
    restarted.save("c", megabytes(2), owner="bob")
    assert [each.name for each in restarted.list_for("ada", ["absent"])] == ["a", "b"]


def test_a_save_reads_no_other_datasets_manifest(folders, tmp_path, monkeypatch):
    store = store_on(folders, tmp_path)
    store.recover()
    for number in range(5):
        store.save(str(number), megabytes(0), owner="ada")
    monkeypatch.setattr(_files, "decode", lambda content: pytest.fail("read a manifest"))
    store.save("new", megabytes(0), owner="ada")
    assert store.list_for("bob", []) == []


def test_a_save_over_the_quota_is_refused_and_changes_nothing(store, folders):
    store.save("a", megabytes(2), owner="ada")
    store.save("b", megabytes(2), owner="ada")
    before = files(*folders)
    for name, size in (("c", 2), ("a", 3)):
        with pytest.raises(QuotaExceeded, match=r"5000000 allowed.*researcher_disk_bytes"):
            store.save(name, megabytes(size, 2), owner="ada", overwrite=True)
    assert files(*folders) == before
    assert torch.equal(store.open("a").fields["x"], megabytes(2)["x"])


def test_only_a_researcher_s_own_current_saves_count(store):
    store.save("import", megabytes(6), owner=None)
    store.save("bob's", megabytes(4), owner="bob")
    store.save("a", megabytes(4), owner="ada")
    store.save("a", megabytes(4), owner="ada", overwrite=True)
    store.delete("a", owner="ada")
    store.save("b", megabytes(4), owner="ada")
    assert [each.name for each in store.list()] == ["b", "bob's", "import"]


def test_empty_saves_count_too(folders, tmp_path):
    store = store_on(folders, tmp_path, researcher_disk_bytes=50_000)
    with pytest.raises(QuotaExceeded):
        for number in range(10):
            store.save(str(number), megabytes(0), owner="ada")


def test_a_save_that_fitted_when_it_began_is_checked_again(store):
    fields = megabytes(3)
    with (
        pytest.raises(QuotaExceeded),
        store.writer("a", store.layouts(fields), owner="ada") as slow,
    ):
        store.save("b", fields, owner="ada")
        slow.write("x", fields["x"])
    assert [each.name for each in store.list()] == ["b"]


def test_racing_saves_share_one_quota(store):
    def save(number):
        torch.set_num_threads(1)
        with contextlib.suppress(QuotaExceeded):
            store.save(str(number), fields, owner="ada")

    fields = megabytes(2)
    processes = [start_process(save, number) for number in range(6)]
    assert [exit_code(process) for process in processes] == [0] * 6
    assert len(store.list()) == 2


def test_the_default_is_a_tenth_of_the_smallest_disk(folders, tmp_path, monkeypatch):
    def usage(path):
        return SimpleNamespace(total=(30 if path.is_relative_to(folders[-1]) else 900) * MB)

    monkeypatch.setattr(shutil, "disk_usage", usage)
    store = store_on(folders, tmp_path)
    store.save("a", megabytes(2), owner="ada")
    with pytest.raises(QuotaExceeded, match="3000000 allowed"):
        store.save("b", megabytes(2), owner="ada")
