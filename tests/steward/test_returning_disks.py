"""A disk that comes back, or is new, changes no dataset and gets its copies."""

import contextlib
import errno
import os
import re
import shutil
import sqlite3
import time
from pathlib import Path

import pytest
import torch
from msgspec.structs import replace

from farpoint.errors import AccessDenied, ObjectLost
from farpoint.site.catalogue import Embedded
from farpoint.site.catalogue.mirror import Mirror
from farpoint.site.policy.gate import Gate
from farpoint.site.policy.steward import Steward
from farpoint.site.store import _arrivals
from farpoint.site.store._copies import Copies, key_of
from farpoint.site.store._folder import deletion_name
from tests.steward.helpers import back_up, restore
from tests.steward.test_folders import OURS, is_whole, released_site, site_in, start
from tests.store import first_release
from tests.store.helpers import data_files, files, files_holding, flip_byte

LONG = torch.arange(128_000.0).view(2000, 64)


def leave_a_write(config, write, fields=None):
    """As release 0.2 did, which noted no attempt, when the first disk failed after its mark."""
    folders = [config.state, *config.stores]
    back_up(folders, "before")
    if write == "delete":
        Steward(config).delete_dataset("chest")
    else:
        Steward(config).add_dataset("chest", fields or {"x": -OURS}, overwrite=True)
    left = {path: path.read_bytes() for path in files(config.stores[0])}
    restore(folders, ["before"] * 3)
    for path, content in left.items():
        path.write_bytes(content)


@pytest.mark.parametrize("first", ["a start", "a command"])
@pytest.mark.parametrize(("write", "stores"), [("overwrite", 2), ("overwrite", 1), ("delete", 1)])
def test_a_write_that_the_site_went_on_without_replaces_nothing(tmp_path, write, stores, first):
    leave_a_write(config := site_in(tmp_path), write)
    start(replace(config, stores=config.stores[1:])).withdraw("chest", [15])
    del config.stores[stores:]
    shutil.rmtree(config.run_dir)
    for site in (Steward if first == "a command" else start, start, start):
        with pytest.raises(ObjectLost, match="failed") as refusal:
            site(config).store.open("chest")
    [named] = config.stores[0].glob(re.search(r"format-\S+\*", str(refusal.value))[0])
    named.unlink()
    assert torch.equal(start(config).store.open("chest").fields["x"], OURS[:15])
    start(config)
    assert not files_holding(config.stores[0], -OURS)


@pytest.mark.parametrize("why", ["no start came between", "it is claimed"])
def test_such_a_write_is_believed_if(tmp_path, why):
    leave_a_write(config := site_in(tmp_path), "overwrite")
    if why == "it is claimed":
        start(replace(config, stores=config.stores[1:]))
        start(config)
        Embedded.claim(config, config.stores[0])
    assert torch.equal(start(config).store.open("chest").fields["x"], -OURS)


@pytest.mark.parametrize("fault", ["lacks its data", "has a damaged manifest"])
def test_a_half_made_deletion_is_dropped_though_its_disk(tmp_path, fault):
    config = site_in(tmp_path)
    directory = config.stores[0] / "format-2" / "datasets" / key_of("chest")
    (directory / deletion_name(time.time_ns(), Embedded.of(config).signature)).touch()
    if fault == "lacks its data":
        data_files(directory)[0].unlink()
    else:
        flip_byte(next(directory.glob("*.manifest")))
    start(replace(config, stores=config.stores[1:]))
    assert is_whole(config)


@pytest.mark.parametrize("change", ["erase", "withdraw", "delete"])
def test_an_erasure_is_no_failed_write_though_the_catalogue_has_yet_to_hear(
    tmp_path, monkeypatch, change
):
    store = start(config := site_in(tmp_path)).store
    save = store.save("work", {"x": -OURS, "w": OURS + 0.5}, owner="ada")
    if change == "erase":
        with monkeypatch.context() as patch:
            patch.setattr(Copies, "_catch_up", lambda *_: None)
            store.erase(save, ["x"])
    elif change == "withdraw":
        store.withdraw("chest", store.describe("chest").version, [15])
    else:
        with monkeypatch.context() as patch:
            patch.setattr(Copies, "_confirm", lambda *_: None)
            store.delete("work", owner="ada")
    config.stores[1].rename(away := tmp_path / "away")
    Steward(config, for_switches=True).block("eve")
    away.rename(config.stores[1])
    store = start(config).store
    assert torch.equal(store.open("chest").fields["x"], OURS[: 15 if change == "withdraw" else 16])
    if change == "delete":
        assert [each.name for each in store.list()] == ["chest"]
    else:
        assert torch.equal(store.open("work").fields["w"], OURS + 0.5)


@pytest.mark.parametrize("is_listed_first", [False, True])
def test_a_running_site_fills_a_new_disk(tmp_path, monkeypatch, is_listed_first):
    def look():
        for _ in range(3):
            arrivals.look()

    monkeypatch.setattr(_arrivals, "_LOOK_S_MIN", 0)
    monkeypatch.setattr(_arrivals, "_REST_PER_WORK", 0)
    site = start(config := site_in(tmp_path))
    arrivals, new = _arrivals.Arrivals(site.store, site.acts.purge), config.stores[0]
    look()
    shutil.rmtree(new)
    look()
    assert not new.exists()
    new.mkdir()
    Embedded.claim(config, new)
    if is_listed_first:
        site.store.list()
    look()
    assert is_whole(replace(config, stores=[new]))


def test_an_idle_site_commits_nothing_while_a_copy_cannot_catch_up(tmp_path, monkeypatch):
    def idle():
        for _ in range(3):
            site.store.spread_catalogue()
        return [Mirror(each).read()[-1].id for each in (config.state, *config.stores)]

    def read_only(*_):
        raise OSError(errno.EROFS, os.strerror(errno.EROFS))

    site = start(config := site_in(tmp_path))
    back_up(config.stores[:1], "old")
    site.block("eve")
    restore(config.stores[:1], ["old"])
    with monkeypatch.context() as patch:
        patch.setattr(Mirror, "replace", read_only)
        before = idle()
        assert idle() == before and len(set(before)) == 2
    assert len(set(idle())) == 1


@pytest.mark.parametrize("age", ["empty", "old"])
def test_a_running_site_gives_a_new_disk_the_catalogue(tmp_path, age):
    site = start(config := site_in(tmp_path))
    back_up(config.stores[:1], "old")
    site.block("eve")
    restore(config.stores[:1], [age])
    Embedded.claim(config, config.stores[0])
    for _ in range(2):
        site.store.spread_catalogue()
    restore([config.state, config.stores[1]], ["empty", "empty"])
    assert "eve" in start(config).grants.blocked()


def bring_data_without_its_manifest(tmp_path, change):
    site = start(config := site_in(tmp_path))
    site.store.save("copy", {"x": -OURS}, owner="ada")
    [path] = files_holding(config.stores[0], -OURS)
    content = path.read_bytes()
    if change == "delete":
        site.store.delete("copy", owner="ada")
    else:
        site.store.save("copy", {"x": OURS}, owner="ada", overwrite=True)
    time.sleep(0.05)
    path.write_bytes(content)
    site.store.erase_again(key_of("copy"), site.acts.purge)
    return files_holding(tmp_path, -OURS)


@pytest.mark.parametrize("change", ["overwrite", "delete"])
def test_an_old_saves_data_goes_though_its_manifest_never_follows(tmp_path, change):
    assert not bring_data_without_its_manifest(tmp_path, change)


def test_the_data_of_a_save_that_is_newer_than_the_catalogue_waits_for_its_manifest(tmp_path):
    site = start(config := site_in(tmp_path))
    site.store.save("copy", {"x": OURS}, owner="ada")
    back_up(folders := [config.state, *config.stores], "old")
    site.store.save("copy", {"x": -OURS}, owner="ada", overwrite=True)
    [path] = files_holding(config.stores[0], -OURS)
    content = path.read_bytes()
    restore(folders, ["old"] * 3)
    site = start(config)
    path.write_bytes(content)
    site.store.erase_again(key_of("copy"), site.acts.purge)
    assert path.exists()


@pytest.mark.parametrize("flaw", [flip_byte, Path.unlink, lambda path: os.truncate(path, 1000)])
def test_a_withdrawal_that_was_repeated_on_a_flawed_backup_spares_the_current_store(tmp_path, flaw):
    config = site_in(tmp_path, values=LONG)
    back_up(config.stores[:1], "old")
    Steward(config).withdraw("chest", [7])
    restore(config.stores[:1], ["old"])
    flaw(data_files(config.stores[0])[0])
    start(replace(config, stores=config.stores[:1]))
    kept = [row for row in range(len(LONG)) if row != 7]
    assert torch.equal(start(config).store.open("chest").fields["x"], LONG[kept])


def site_with_unbelieved_saves(root):
    config = released_site(root, "format 1")
    with contextlib.closing(sqlite3.connect(config.state / "audit.sqlite")) as connection:
        connection.executescript("DELETE FROM entries WHERE number > 1")
    config.stores.pop()
    return config


def test_a_save_that_the_upgrade_did_not_believe_is_lost_to_its_owner_alone(tmp_path):
    def gate(researcher):
        site = start(config)
        return Gate("north", researcher, "s", site.grants, site.budgets, site.audit, site.store)

    def saves(researcher):
        return {each.name: each.is_lost for each in gate(researcher).catalogue() if each.owner}

    config = site_with_unbelieved_saves(tmp_path)
    found = saves("researcher")
    assert found["mean"] and all(found.values()) and not saves("bob")
    with pytest.raises(ObjectLost, match="site claim"):
        gate("researcher").open("mean")
    with pytest.raises(AccessDenied):
        gate("bob").open("mean")
    Embedded.claim(config, config.stores[0])
    assert saves("researcher") == dict.fromkeys(found, False)


def test_an_erasure_fails_beside_a_dataset_that_the_upgrade_did_not_believe(tmp_path):
    config = site_with_unbelieved_saves(tmp_path)
    with pytest.raises(ObjectLost, match="may still hold them"):
        start(config).withdraw("chest", [3])
    Embedded.claim(config, config.stores[0])
    start(config).withdraw("chest", [3])
    assert not files_holding(config.stores[0], first_release.CHEST["scans"][3])
