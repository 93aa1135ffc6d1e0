"""The catalogue answers from its newest mirror, whatever became of the others."""

import errno
import os
import random
import shutil
from concurrent.futures import ThreadPoolExecutor

import pytest

from farpoint.errors import OperationFailed, SetupError
from farpoint.site.catalogue import Embedded
from farpoint.site.catalogue import mirror as mirror_module
from tests.catalogue.helpers import fail_in
from tests.simulation.disk import Disk
from tests.steward.helpers import back_up, restore
from tests.steward.old_folders import COMBINATIONS
from tests.store.helpers import exit_code, flip_byte, start_process


@pytest.fixture
def folders(tmp_path):
    return [tmp_path / name for name in ("a", "b", "state")]


def put(catalogue, key, value, **options):
    catalogue.update(lambda transaction: transaction.put(key, value), **options)


def file_in(folder):
    return folder / "catalogue" / mirror_module.FILE_NAME


def test_a_transaction_sees_its_own_changes_and_is_all_or_nothing(folders):
    catalogue = Embedded(folders)
    put(catalogue, "x/1", b"1")

    def change(transaction, fails):
        transaction.delete("x/1")
        transaction.put("x/2", b"")
        transaction.put("y", b"3")
        return 1 / (not fails) and (transaction.scan("x/"), transaction.generation)

    with pytest.raises(ZeroDivisionError):
        catalogue.update(lambda transaction: change(transaction, True))
    assert Embedded(folders).scan("x/") == {"x/1": b"1"}
    assert catalogue.update(lambda transaction: change(transaction, False)) == ({"x/2": b""}, 2)
    assert (Embedded(folders).scan("x/"), catalogue.generation) == ({"x/2": b""}, 2)


@pytest.mark.parametrize("ages", COMBINATIONS, ids="-".join)
def test_one_current_folder_brings_back_the_others(folders, ages):
    put(Embedded(folders), "grant", b"yes")
    back_up(folders, "old")
    Embedded(folders).update(lambda transaction: transaction.delete("grant"))
    put(Embedded(folders), "stopped", b"yes")
    back_up(folders, "current")
    restore(folders, ages)
    catalogue = Embedded(folders)
    assert (catalogue.get("grant"), catalogue.get("stopped")) == (None, b"yes")
    catalogue.settle()
    for alone in (Embedded([folder]) for folder in folders):
        assert (alone.get("grant"), alone.get("stopped")) == (None, b"yes")


@pytest.mark.parametrize("later_changes", [0, 1, 5])
def test_copies_that_were_changed_apart_are_refused_with_the_cure(folders, later_changes):
    put(Embedded(folders), "grant", b"yes")
    back_up(folders, "old")
    put(Embedded(folders), "stopped", b"yes")
    back_up(folders, "current")
    restore(folders, ["old"] * 3)
    catalogue = Embedded(folders)
    catalogue.settle()
    for _ in range(later_changes):
        put(catalogue, "other", b"")
    restore(folders[1:2], ["current"])
    for reader in (catalogue, catalogue, Embedded(folders)):
        with pytest.raises(SetupError, match=r"changed apart.*move away each folder"):
            reader.get("stopped")
    for folder in (folders[0], folders[2]):
        shutil.rmtree(folder / "catalogue")
    assert Embedded(folders).get("stopped") == b"yes"


def test_another_sites_store_is_refused(folders):
    put(Embedded(folders[:1]), "x", b"1")
    for _ in range(3):
        put(Embedded(folders[1:]), "x", b"2")
    with pytest.raises(SetupError, match="different sites'"):
        Embedded(folders).get("x")


def test_any_flipped_byte_gives_the_right_value_or_an_error(folders):
    for value in (b"1", b"2", b"3"):
        put(Embedded(folders), "x", value)
    path = file_in(folders[0])
    refusals = 0
    for offset in [*range(64), *range(4096, len(path.read_bytes().rstrip(b"\0")) + 64)]:
        flip_byte(path, offset)
        assert Embedded(folders).get("x") == b"3"
        try:
            assert Embedded(folders[:1]).get("x") == b"3"
        except SetupError as error:
            assert "damaged" in str(error)
            refusals += 1
        flip_byte(path, offset)
    assert refusals > 100
    flip_byte(path, 4200)
    Embedded(folders).settle()
    assert Embedded(folders[:1]).get("x") == b"3"


@pytest.mark.parametrize("call", ["pwrite", "fsync"])
@pytest.mark.parametrize("broken", [[0], [2], [0, 1]], ids=str)
def test_with_a_broken_disk_only_urgent_changes_are_made(folders, monkeypatch, call, broken):
    catalogue, reader = Embedded(folders), Embedded(folders)
    put(catalogue, "x", b"1")
    with monkeypatch.context() as patch:
        fail_in(patch, call, [folders[at] for at in broken])
        for _ in range(2):
            with pytest.raises(OperationFailed, match="mend that disk"):
                put(catalogue, "x", b"2")
            assert reader.get("x") == Embedded(folders).get("x") == b"1"
        put(catalogue, "stopped", b"yes", urgent=True)
        assert reader.get("stopped") == Embedded(folders).get("stopped") == b"yes"
    catalogue.settle()
    for alone in (Embedded([folder]) for folder in folders):
        assert (alone.get("x"), alone.get("stopped")) == (b"1", b"yes")


def test_full_disks_keep_room_for_urgent_changes(folders, monkeypatch):
    catalogue = Embedded(folders)
    put(catalogue, "x", b"1")
    sizes = [file_in(folder).stat().st_size for folder in folders]
    fail_in(monkeypatch, "posix_fallocate", folders, errno.ENOSPC)
    with pytest.raises(OperationFailed, match="No space left"):
        for _ in range(100):
            put(catalogue, "x", bytes(10_000))
    for number in range(100):
        put(catalogue, f"revoked/{number}", bytes(1000), urgent=True)
    assert len(Embedded(folders).scan("revoked/")) == 100
    assert [file_in(folder).stat().st_size for folder in folders] == sizes


def test_processes_and_threads_lose_no_update_while_the_files_are_compacted(folders, monkeypatch):
    monkeypatch.setattr(mirror_module, "COMMITS_BYTES_MIN", 0)

    def add_one(transaction):
        transaction.put("count", b"%d" % (int(transaction.get("count") or 0) + 1))

    def count():
        catalogue = Embedded(folders)

        def step(_):
            before = int(catalogue.get("count") or 0)
            catalogue.update(add_one)
            assert int(catalogue.get("count")) > before

        with ThreadPoolExecutor(3) as threads:
            list(threads.map(step, range(50)))

    assert {exit_code(process) for process in [start_process(count) for _ in range(6)]} == {0}
    assert Embedded(folders).get("count") == b"300"
    assert len(file_in(folders[0]).read_bytes().rstrip(b"\0")) < 10_000


@pytest.mark.parametrize("seed", range(10))
def test_power_cuts_and_lost_folders_never_lose_an_acknowledged_change(tmp_path, monkeypatch, seed):
    rng, disk = random.Random(seed), Disk(tmp_path / "disk")
    folders = [disk.root / name for name in "abc"]
    monkeypatch.setattr(mirror_module, "COMMITS_BYTES_MIN", -1)
    monkeypatch.setattr(
        os, "fsync", lambda file: disk.sync(type(tmp_path)(os.readlink(f"/proc/self/fd/{file}")))
    )
    acknowledged = 0
    for _ in range(12):
        catalogue, disk.syncs_left = Embedded(folders), rng.randrange(200)
        found = int(catalogue.get("x") or 0)
        assert found in (acknowledged, acknowledged + 1)
        while disk.syncs_left >= 0:
            put(catalogue, "x", b"%100d" % (acknowledged + 1))
            acknowledged += disk.syncs_left >= 0
        disk.lose_power()
        for alone in (Embedded([folder]) for folder in folders):
            assert int(alone.get("x") or 0) >= acknowledged
    disk.close()


def test_a_later_format_is_refused(folders):
    put(Embedded(folders), "x", b"1")
    file_in(folders[0]).rename(folders[0] / "catalogue" / "format-2.log")
    with pytest.raises(SetupError, match="upgrade Farpoint"):
        Embedded(folders).get("x")


@pytest.mark.parametrize("call", ["reserve", "write", "sync"])
def test_a_copy_that_is_removed_during_a_change_does_not_fail_it(folders, monkeypatch, call):
    def removing(mirror, *given):
        monkeypatch.undo()
        mirror.path.unlink()
        getattr(mirror, call)(*given)

    def add_one(transaction):
        transaction.put("x", transaction.get("x") + b"1")

    put(catalogue := Embedded(folders), "x", b"1")
    for act in (lambda: catalogue.make_room(1), lambda: catalogue.update(add_one)):
        monkeypatch.setattr(mirror_module.Mirror, call, removing)
        act()
    assert [Embedded([folder]).get("x") for folder in folders] == [b"11"] * 3


def test_a_change_that_no_copy_could_sync_is_taken_back(tmp_path, monkeypatch):
    folders = [tmp_path / "state", tmp_path / "store"]
    (catalogue := Embedded(folders)).update(lambda transaction: transaction.put("x", b"old"))
    with monkeypatch.context() as patch, pytest.raises(OperationFailed):
        fail_in(patch, "fsync", folders)
        catalogue.update(lambda transaction: transaction.put("x", b"new"))
    assert Embedded(folders).get("x") == catalogue.get("x") == b"old"
    catalogue.update(lambda transaction: transaction.put("x", b"later"))
    assert [Embedded([each]).get("x") for each in folders] == [b"later"] * 2
