"""Nothing is destroyed because something else is absent, short or unreadable."""

import errno
import itertools
import os
import shutil

import pytest
import torch

from farpoint.errors import AccessDenied, ObjectLost, OperationFailed
from farpoint.site.store import Scrubber
from farpoint.site.store._copies import key_of
from tests.catalogue.helpers import fail_in
from tests.store.first_release import CHEST
from tests.store.helpers import (
    data_files,
    files,
    files_holding,
    flip_byte,
    read_version,
    store_on,
    version,
)
from tests.store.test_faults import restore
from tests.store.test_migration import chest_files, unpack

VALUES = torch.randn(12, 1000, generator=torch.Generator().manual_seed(0))
LARGE = torch.randn(40, 4096, generator=torch.Generator().manual_seed(1))


def look(store, name):
    """All that a running site may do between two files' arrival."""
    try:
        store.recover()
        list(store.scrub())
        store.open(name).fields  # noqa: B018
    except (AccessDenied, ObjectLost, OperationFailed):
        pass


def arrive(store, name, paths, source, target):
    """As `cp` brings them: each one first in part."""
    for path in paths:
        (copy := target / path.relative_to(source)).parent.mkdir(parents=True, exist_ok=True)
        content = path.read_bytes()
        with copy.open("wb", buffering=0) as file:
            for part in (content[: len(content) // 2], content[len(content) // 2 :]):
                file.write(part)
                look(store, name)


def append(store):
    with store.appender("d", store.layouts({"x": VALUES[8:]})) as writer:
        writer.write("x", VALUES[8:])
    return VALUES


def withdraw(store):
    store.withdraw("d", store.describe("d").version, [2])
    return VALUES[[0, 1, 3, 4, 5, 6, 7]]


def overwrite(store):
    store.save("d", {"x": VALUES[4:]}, owner=None, overwrite=True)
    return VALUES[4:]


@pytest.mark.parametrize("change", [append, withdraw, overwrite])
@pytest.mark.parametrize("age", ["old", "empty", "with no catalogue"])
def test_a_store_is_restored_file_by_file_in_any_order(store, folders, tmp_path, change, age):
    store.save("d", {"x": VALUES[:8]}, owner=None)
    shutil.copytree(folders[0], tmp_path / "old")
    expected = change(store)
    store.recover()
    shutil.copytree(folders[0], current := tmp_path / "current")
    for number, order in enumerate(itertools.permutations(files(current))):
        root = tmp_path / str(number)
        stores = [root / "a", root / "b"]
        if age != "with no catalogue":
            shutil.copytree(tmp_path / "state", root / "state")
        for each in stores if age == "old" else ():
            shutil.copytree(tmp_path / "old", each)
        site = store_on(stores, root)
        look(site, "d")
        arrive(site, "d", order, current, stores[0])
        assert torch.equal(site.open("d").fields["x"], expected)


@pytest.mark.parametrize("order", [1, -1])
def test_a_backup_from_before_a_withdrawal_is_restored_file_by_file(
    store, folders, tmp_path, order
):
    store.save("d", {"x": VALUES[:8]}, owner=None)
    shutil.copytree(folders[0], backup := tmp_path / "backup")
    expected = withdraw(store)
    for folder in folders:
        shutil.rmtree(folder)
    arrive(store, "d", files(backup)[::order], backup, folders[0])
    assert torch.equal(store.open("d").fields["x"], expected)
    assert not any(files_holding(folder, VALUES[2]) for folder in folders)


@pytest.mark.parametrize("is_data_first", [False, True])
def test_a_store_in_format_1_is_restored_file_by_file(tmp_path, is_data_first):
    backup, _ = unpack(tmp_path / "backup")
    paths = sorted(
        chest_files([backup])[0].parent.iterdir(),
        key=lambda path: (path.suffix == ".data") != is_data_first,
    )
    store = store_on([tmp_path / "disk"], tmp_path)
    arrive(store, "chest", paths, backup, tmp_path / "disk")
    assert torch.equal(store.open("chest").fields["scans"], CHEST["scans"])


def test_a_replaced_import_does_not_linger_in_old_stores(store, folders, tmp_path):
    store.save("d", {"x": VALUES[:4]}, owner=None)
    shutil.copytree(folders[0], tmp_path / "old")
    overwrite(store)
    for folder in folders:
        restore(folder, tmp_path / "old")
    store.recover()
    assert not any(files_holding(folder, VALUES[0]) for folder in folders)


@pytest.mark.parametrize("cut_bytes", [8, 40 * 8, 300_000])
@pytest.mark.parametrize("short", [0, 1])
def test_a_short_copy_gives_the_blocks_that_only_it_has(store, folders, short, cut_bytes):
    store.save("d", {"x": LARGE}, owner=None)
    paths = data_files(*folders)
    flip_byte(paths[1 - short], 3 * LARGE[0].nbytes)
    os.truncate(paths[short], paths[short].stat().st_size - cut_bytes)
    store.restore()
    alone = store_on([folders[short]], folders[short] / "alone")
    assert torch.equal(alone.open("d").fields["x"], LARGE)


def test_a_new_disk_gets_all_but_the_block_with_a_bad_sector(folders, tmp_path, monkeypatch):
    def read(descriptor, buffers, offset, preadv=os.preadv):
        is_old = os.readlink(f"/proc/self/fd/{descriptor}").startswith(str(folders[0]))
        if is_old and offset <= 30 * LARGE[0].nbytes < offset + len(buffers[0]):
            raise OSError(errno.EIO, os.strerror(errno.EIO))
        return preadv(descriptor, buffers, offset)

    store_on(folders[:1], tmp_path).save("d", {"x": LARGE}, owner=None)
    monkeypatch.setattr(os, "preadv", read)
    store_on(folders, tmp_path).restore()
    reader, rows = store_on(folders[1:], tmp_path).open("d").readers["x"], [*range(30), 31, 39]
    assert torch.equal(reader.rows(rows), LARGE[rows])
    with pytest.raises(ObjectLost):
        reader.rows([30])


def test_a_new_disk_gets_each_block_from_a_copy_that_has_it(store, folders, tmp_path):
    store.save("d", {"x": LARGE}, owner=None)
    for row, path in enumerate(data_files(*folders)):
        flip_byte(path, row * LARGE[0].nbytes)
    store_on([*folders, tmp_path / "new"], tmp_path).restore()
    assert torch.equal(store_on([tmp_path / "new"], tmp_path).open("d").fields["x"], LARGE)


def test_a_read_error_stops_a_migration_and_the_next_look_finishes_it(tmp_path, monkeypatch):
    store = store_on(unpack(tmp_path)[:1], tmp_path)
    with monkeypatch.context() as patch:
        fail_in(patch, "preadv", [tmp_path])
        store.recover()
        found = {each.name: each.is_lost for each in store.list_for("researcher", ["chest"])}
        assert found["chest"] and found["second"]
    assert torch.equal(store.open("chest").fields["scans"], CHEST["scans"])
    assert not any(each.is_lost for each in store.list())


def test_a_head_that_cannot_be_read_is_kept(tmp_path, monkeypatch):
    def failing(path):
        raise OSError(errno.EIO, os.strerror(errno.EIO))

    store = store_on(unpack(tmp_path), tmp_path)
    with monkeypatch.context() as patch:
        patch.setattr(type(tmp_path), "read_bytes", failing)
        store.recover()
        with pytest.raises(OperationFailed):
            store.list_for("researcher", [])
    assert torch.equal(store.open("chest").fields["scans"], CHEST["scans"])


def test_a_backup_in_format_1_mends_what_was_damaged_before_the_upgrade(tmp_path):
    folders = unpack(tmp_path / "site")
    for path in chest_files(folders):
        flip_byte(path)
    store = store_on(folders, tmp_path)
    store.recover()
    shutil.copytree(unpack(tmp_path / "backup")[0], folders[0], dirs_exist_ok=True)
    assert torch.equal(store.open("chest").fields["scans"], CHEST["scans"])


def test_a_listing_shows_what_is_lost_and_what_came_late(store, folders, tmp_path):
    def listed():
        return [(each.name, each.is_lost) for each in late.list_for("ada", [])]

    store.save("d", version(1), owner="ada")
    store.save("other", version(1), owner="bob")
    folders[0].rename(tmp_path / "away")
    shutil.rmtree(folders[1])
    late = store_on(folders, tmp_path, run="later")
    late.recover()
    assert listed() == [("d", True)]
    restore(folders[0], tmp_path / "away")
    assert listed() == [("d", False)]


def test_names_that_are_not_the_stores_are_passed_over(store, folders):
    store.save("d", version(1), owner="ada")
    root = folders[0] / "format-2"
    parents = [root, root / "incoming", root / "datasets", root / "datasets" / key_of("d")]
    strays = [parent / name for parent in parents for name in ("@eaDir", "._stray.data")]
    for stray in strays:
        stray.mkdir()
    store.recover()
    store.save("d", version(2), owner="ada", overwrite=True)
    assert read_version(store) == 2
    store.delete("d", owner="ada")
    assert all(stray.exists() for stray in strays)


def test_the_scrubber_sweeps_what_a_dead_writer_left_while_it_rests(store, folders, tmp_path):
    store.save("d", version(1), owner="ada")
    (left := folders[0] / "format-2" / "incoming" / ("0" * 32)).touch()
    Scrubber(store, tmp_path / "run").rest(0.01)
    assert not left.exists()
