"""Files that are copied into the store of a running site destroy nothing, and leave nothing."""

import contextlib
import itertools
import re
import shutil
import sqlite3
import threading
import time

import pytest
import torch
from msgspec.structs import replace

from farpoint.errors import ObjectLost
from farpoint.site.catalogue import Embedded
from farpoint.site.folders import Folders
from farpoint.site.store import _copies, _repair
from tests.steward.helpers import back_up, config_in, restore
from tests.steward.test_folders import OURS, is_whole, released_site, site_in, start
from tests.steward.test_unfinished_erasures import VALUES, save, steward
from tests.store import first_release, test_migration
from tests.store.helpers import files, files_holding, store_on

__all__ = ["steward"]


def bring(paths, source, target, store, copy=shutil.copy2):
    """The site looks at its datasets after each file."""
    for path in paths:
        (arrived := target / path.relative_to(source)).parent.mkdir(parents=True, exist_ok=True)
        copy(path, arrived)
        store.list()
        list(store.scrub())


@pytest.mark.parametrize("order", [1, -1])
@pytest.mark.parametrize("theirs", ["imported", "deleted"])
def test_another_sites_backup_replaces_and_deletes_nothing(tmp_path, theirs, order):
    north, south = site_in(tmp_path / "north"), site_in(tmp_path / "south", "south", -OURS)
    start(south).add_dataset("knee", {"x": -OURS})
    if theirs == "deleted":
        start(south).delete_dataset("chest")
    (site := start(north)).add_dataset("other", {"x": OURS + 100})
    bring(files(south.stores[0])[::order], south.stores[0], north.stores[0], site.store)
    site.withdraw("other", [0])
    for name in ("chest", "knee"):
        with pytest.raises(ObjectLost, match="did not write"):
            site.store.open(name)
    assert not files_holding(north.stores[1], -OURS)
    north.stores.pop(0)
    assert is_whole(north)
    assert [each.name for each in start(north).store.list()] == ["chest", "other"]


@pytest.mark.parametrize("theirs", ["imported", "deleted", "withdrawn from"])
@pytest.mark.parametrize("whose", ["another site's", "a rehearsal's"])
def test_an_interrupted_copy_is_not_believed_after_a_restart(tmp_path, whose, theirs):
    north = site_in(tmp_path / "north")
    if whose == "a rehearsal's":
        shutil.copytree(tmp_path / "north", tmp_path / "other")
        other = config_in(tmp_path / "other")
    else:
        other = site_in(tmp_path / "other", "south")
    (site := start(other)).add_dataset("knee", {"x": -OURS})
    if theirs == "imported":
        site.add_dataset("chest", {"x": -OURS}, overwrite=True)
    elif theirs == "deleted":
        site.delete_dataset("chest")
    else:
        site.withdraw("chest", [3])
    shutil.copytree(other.stores[0] / "format-2", north.stores[0] / "format-2", dirs_exist_ok=True)
    for name in ("chest", "knee"):
        with pytest.raises(ObjectLost, match="did not write") as refusal:
            start(north).store.open(name)
        [named] = north.stores[0].glob(re.search(r"format-\S+\*", str(refusal.value))[0])
        named.unlink()
    assert is_whole(north)
    assert [each.name for each in start(north).store.list()] == ["chest"]


@pytest.mark.parametrize("release", ["format 1", "format 2"])
def test_another_sites_files_of_an_earlier_release_are_not_believed(tmp_path, monkeypatch, release):
    with monkeypatch.context() as patch:
        # Ours is the older.
        patch.setattr(time, "time_ns", lambda: 0)
        north = site_in(tmp_path / "north")
    running, backup = start(north), released_site(tmp_path / "south", release).stores[0]
    Embedded.claim(north, north.stores[0])
    bring(files(backup), backup, north.stores[0], running.store)
    for site in (running, start(north)):
        assert [(each.name, each.is_lost) for each in site.store.list()] == [("chest", True)]
    assert is_whole(replace(north, stores=north.stores[1:]))


def test_the_first_start_after_an_upgrade_believes_no_other_sites_signature(tmp_path):
    ours, theirs = (
        released_site(tmp_path / "ours", "format 2"),
        site_in(tmp_path / "south", "south"),
    )
    shutil.copytree(theirs.stores[0] / "format-2", ours.stores[0] / "format-2", dirs_exist_ok=True)
    for _ in range(2):
        with pytest.raises(ObjectLost, match="did not write"):
            start(ours).store.open("chest")


@pytest.mark.parametrize("has_imported", [False, True])
def test_a_backup_in_format_1_comes_after_a_first_start_without_data(tmp_path, has_imported):
    Folders(config := config_in(tmp_path / "site")).create()
    site = start(config)
    if has_imported:
        site.add_dataset("knee", {"x": OURS})
    shutil.copytree(test_migration.unpack(tmp_path)[0], config.stores[0], dirs_exist_ok=True)
    if has_imported:
        assert [each.name for each in start(config).store.list()] == ["knee"]
        Embedded.claim(config, config.stores[0])
    assert test_migration.is_whole(start(config).store)


def test_an_upgraded_site_takes_no_new_name_from_format_1(tmp_path):
    ours, theirs = (released_site(tmp_path / each, each) for each in ("format 2", "format 1"))
    names = [each.name for each in start(ours).store.list()]
    shutil.copytree(theirs.stores[0], ours.stores[0], dirs_exist_ok=True)
    assert [each.name for each in start(ours).store.list()] == names


def test_a_head_that_the_first_start_could_not_read_needs_no_claim(tmp_path):
    config = released_site(tmp_path, "format 1")
    heads = {path: path.read_bytes() for path in tmp_path.rglob("*.head")}
    for path in heads:
        path.write_bytes(b"")
    start(config)
    for path, content in heads.items():
        if path.exists():
            path.write_bytes(content)
    assert test_migration.is_whole(start(config).store)


@pytest.mark.parametrize("change", ["save", "delete"])
def test_a_commit_that_was_cut_short_is_believed_after_a_move(tmp_path, monkeypatch, change):
    store = start(site_in(tmp_path / "here")).store
    with monkeypatch.context() as patch:
        patch.setattr(_copies, "write_entry", lambda *_, **__: None)
        if change == "save":
            store.save("chest", {"x": OURS[:4]}, owner=None, overwrite=True)
        else:
            store.delete("chest", owner=None)
    shutil.copytree(tmp_path / "here", tmp_path / "there", ignore=shutil.ignore_patterns("run"))
    listed = [each.records.count for each in start(config_in(tmp_path / "there")).store.list()]
    assert listed == ([4] if change == "save" else [])


@pytest.mark.parametrize("copy", [shutil.copy2, shutil.copyfile])
@pytest.mark.parametrize("change", ["append", "overwrite", "import again"])
def test_a_backup_that_is_newer_than_the_catalogue_arrives_whole(tmp_path, change, copy):
    site = start(config := site_in(tmp_path / "site"))
    if change == "import again":
        site.delete_dataset("chest")
    shutil.copytree(tmp_path / "site", tmp_path / "old")
    if change == "append":
        site.append("chest", {"x": -OURS})
    else:
        site.add_dataset("chest", {"x": -OURS}, overwrite=True)
    shutil.copytree(config.stores[0], backup := tmp_path / "backup")
    for order in itertools.permutations(files(backup)):
        shutil.rmtree(tmp_path / "site")
        shutil.copytree(tmp_path / "old", tmp_path / "site")
        bring(order, backup, config.stores[0], start(config).store, copy)
        assert torch.equal(start(config).store.open("chest").fields["x"][-16:], -OURS)


def test_a_withdrawal_that_was_repeated_on_an_old_store_takes_the_current_backup(tmp_path):
    store = store_on([disk := tmp_path / "disk"], tmp_path)
    version = store.save("d", {"x": OURS}, owner=None).version
    shutil.copytree(disk, tmp_path / "old")
    store.withdraw("d", version, [0])
    store.recover()
    shutil.copytree(disk, backup := tmp_path / "backup")
    for order in itertools.permutations(files(backup)):
        shutil.rmtree(disk)
        shutil.copytree(tmp_path / "old", disk)
        store.recover()
        bring(order, backup, disk, store)
        assert torch.equal(store.open("d").fields["x"], OURS[1:])


@pytest.mark.parametrize("end", ["its time", "an hour", "a start", "a withdrawal"])
def test_a_deleted_imports_data_does_not_wait_for_ever(tmp_path, monkeypatch, end):
    site = start(config := site_in(tmp_path / "site"))
    shutil.copytree(config.stores[0], backup := tmp_path / "backup")
    site.add_dataset("other", {"x": -OURS})
    site.delete_dataset("chest")
    copy = shutil.copy2 if end == "its time" else shutil.copyfile
    bring(backup.rglob("*.data"), backup, config.stores[0], site.store, copy)
    if end == "an hour":
        monkeypatch.setattr(_copies, "_ARRIVAL_S_MAX", -1)
        list(site.store.scrub())
    elif end == "a start":
        start(config)
    elif end == "a withdrawal":
        site.withdraw("other", [0])
    assert not files_holding(tmp_path / "site", OURS)


def test_a_withdrawal_reaches_a_file_in_format_1_that_came_after_its_head(tmp_path):
    config, backup = (released_site(tmp_path / name, "format 1") for name in ("site", "backup"))
    site, record = start(config), first_release.CHEST["scans"][3]
    paths = sorted(files(backup.stores[0]), key=lambda path: path.suffix == ".data")
    bring(paths, backup.stores[0], config.stores[0], site.store)
    site.withdraw("chest", [3])
    assert not files_holding(tmp_path / "site", record)


def test_a_withdrawal_reaches_a_save_that_is_being_copied_to_a_new_disk(
    steward, tmp_path, monkeypatch
):
    def withdraw():
        steward.withdraw("chest", [1])
        found.append(files_holding(tmp_path, VALUES[1]))

    def fill_then_wait(*arguments):
        is_filled = fill(*arguments)
        withdrawing.start()
        time.sleep(1)
        return is_filled

    save(steward, "copy", slice(4))
    fill, found, withdrawing = _repair._fill, [], threading.Thread(target=withdraw)
    shutil.rmtree(tmp_path / "disk-b" / "format-2" / "datasets" / _copies.key_of("copy"))
    monkeypatch.setattr(_repair, "_fill", fill_then_wait)
    steward.store.restore()
    withdrawing.join()
    assert found == [[]] and not files_holding(tmp_path, VALUES[1])


def names_at(config):
    return [each.name for each in start(config).store.list()]


@pytest.mark.parametrize("stores", [1, 2])
@pytest.mark.parametrize("releases", [("format 1", "format 2"), ("format 2", "format 1")], ids=str)
def test_the_first_start_believes_no_unsigned_file_of_another_sites(tmp_path, releases, stores):
    ours, alone = (released_site(tmp_path / name, releases[0]) for name in ("ours", "alone"))
    del ours.stores[stores:]
    theirs, own = released_site(tmp_path / "theirs", releases[1]).stores[0], files(*ours.stores)
    [layout] = theirs.glob("format-*")
    shutil.copytree(layout, ours.stores[0] / layout.name)
    expected = {(each.name, each.version) for each in start(alone).store.list()}
    for _ in range(2):
        found = {(each.name, each.version) for each in start(ours).store.list()}
        assert found <= expected if releases[0] == "format 1" else found == expected
    left = {path.name for path in files(*ours.stores)}
    assert all(path.name in left for path in own if path.suffix == ".data")


@pytest.mark.parametrize("log", ["old", "empty", "damaged", "old, with one store"])
def test_the_first_start_does_without_a_current_log(tmp_path, log):
    config, whole = (released_site(tmp_path / name, "format 1") for name in ("site", "whole"))
    if log == "empty":
        restore([config.state], ["empty"])
    else:
        with contextlib.closing(sqlite3.connect(config.state / "audit.sqlite")) as connection:
            connection.executescript("DELETE FROM entries WHERE number > 1")
    if log == "damaged":
        (config.state / "audit.sqlite").write_bytes(b"?" * 8192)
    elif log == "old, with one store":
        config.stores.pop()
        assert names_at(config) == ["chest"]
    if log in ("damaged", "old, with one store"):
        Embedded.claim(config, config.stores[0])
    assert names_at(config) == names_at(whole)


@pytest.mark.parametrize("owner", [None, "ada"])
@pytest.mark.parametrize("change", ["overwrite", "delete"])
@pytest.mark.parametrize("order", [1, -1])
def test_erased_records_that_a_stalling_copy_brings_back_go_when_it_ends(
    tmp_path, order, change, owner
):
    Folders(config := config_in(tmp_path)).create()
    site, disk = start(config), config.stores[0]
    site.store.save("chest", {"x": OURS}, owner=owner)
    backup = {path: path.read_bytes() for path in files(disk)}
    if change == "delete":
        site.store.delete("chest", owner=owner)
    else:
        site.store.save("chest", {"x": -OURS}, owner=owner, overwrite=True)
    for path in sorted(backup, key=lambda each: each.suffix)[::order]:
        time.sleep(0.05)
        path.write_bytes(backup[path])
        site.store.erase_again(path.parent.name, site.acts.purge)
    assert not files_holding(tmp_path, OURS)


def test_a_save_that_was_lost_at_a_withdrawal_is_checked_when_it_returns(steward, tmp_path):
    key, disks = _copies.key_of("copy"), config_in(tmp_path).stores
    save(steward, "copy", slice(4))
    steward.store.recover()
    backup = {path: path.read_bytes() for path in files(disks[0]) if key in path.parts}
    for path in files(*disks):
        if key in path.parts:
            path.unlink()
    steward.withdraw("chest", [1])
    for path, content in backup.items():
        path.write_bytes(content)
    steward.store.erase_again(key, steward.acts.purge)
    assert not files_holding(tmp_path, VALUES[1])


@pytest.mark.parametrize("later", [[], [7]], ids=["as it was", "withdrawn from"])
@pytest.mark.parametrize("copied", ["*", "*.manifest"])
def test_a_backup_never_outranks_stores_on_which_its_withdrawals_were_repeated(
    tmp_path, copied, later
):
    site = start(config := site_in(tmp_path / "site"))
    back_up(config.stores, "monday")
    for record in (1, 2, 3):
        site.withdraw("chest", [record])
    tuesday = shutil.copytree(config.stores[0], tmp_path / "tuesday")
    restore(config.stores, ["monday", "empty"])
    site = start(config)
    if later:
        site.withdraw("chest", later)
    kept = OURS[[row for row in range(16) if row not in (1, 2, 3, *later)]]
    bring(tuesday.glob(f"format-2/datasets/*/{copied}"), tuesday, config.stores[0], site.store)
    for each in (site, start(config)):
        assert torch.equal(each.store.open("chest").fields["x"], kept)
    assert bool(files_holding(config.stores[0], OURS[7])) != bool(later)
