import errno
import itertools
import os
import shutil
from pathlib import Path

import pytest
import torch

from farpoint.errors import AccessDenied, ObjectLost, OperationFailed
from tests.catalogue.helpers import fail_in
from tests.store.helpers import (
    data_files,
    exit_code,
    files,
    flip_byte,
    read_version,
    start_process,
    store_on,
    version,
)

CRASHED = 9
CHANGES = ("mkdir", "pwrite", "ftruncate", "fsync", "replace", "unlink")


def before_change(monkeypatch, step, fault, names=CHANGES):
    """Call `fault` in place of the step-th system call that changes a disk."""
    counter = itertools.count()

    def wrap(call):
        return lambda *a, **k: fault() if next(counter) == step else call(*a, **k)

    for name in names:
        monkeypatch.setattr(os, name, wrap(getattr(os, name)))
    return counter


def state(store):
    try:
        return read_version(store)
    except AccessDenied:
        return None


ACTS = {
    "create": (None, 2, lambda store: store.save("d", version(2), owner="ada")),
    "overwrite": (1, 2, lambda store: store.save("d", version(2), owner="ada", overwrite=True)),
    "delete": (1, None, lambda store: store.delete("d", owner="ada")),
}


def fresh_store(root, old):
    folders = [root / "a", root / "b"]
    store = store_on(folders, root)
    store.recover()
    if old:
        store.save("d", version(old), owner="ada")
    return store, folders


@pytest.mark.parametrize("act", ACTS)
def test_a_crash_at_any_point_leaves_old_or_new_and_what_was_read_stays(tmp_path, monkeypatch, act):
    old, new, change = ACTS[act]

    def crash(store, step):
        before_change(monkeypatch, step, lambda: os._exit(CRASHED))
        change(store)

    outcomes = []
    for step in itertools.count():
        store, folders = fresh_store(tmp_path / str(step), old)
        code = exit_code(start_process(crash, store, step))
        outcomes.append(state(store))
        assert len(store.list_for("ada", [])) == bool(outcomes[-1])
        store.recover()
        assert len(files(*folders)) == (4 if outcomes[-1] else 2 if old else 0)
        for survivor in folders:
            assert state(store_on([survivor], survivor / "alone")) == outcomes[-1]
        if code != CRASHED:
            break
    assert (code, step > 3) == (0, True)
    assert outcomes == [old] * outcomes.count(old) + [new] * outcomes.count(new)
    assert outcomes[-1] == new


@pytest.mark.parametrize("act", ["create", "overwrite"])
def test_a_full_disk_at_any_point_gives_an_error_and_keeps_the_old_version(tmp_path, act):
    old, new, change = ACTS[act]

    def full():
        raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC))

    refusals = 0
    for step in itertools.count():
        store, folders = fresh_store(tmp_path / str(step), old)
        before = files(*folders)
        with pytest.MonkeyPatch.context() as patch:
            calls = before_change(patch, step, full, CHANGES[:-1])
            try:
                change(store)
                failure = None
            except OperationFailed as error:
                failure = error
        # The catalogue is written last, and by then every folder has the new version.
        is_refused = failure and "not confirmed" not in str(failure)
        if failure:
            assert "No space left" in str(failure)
        if is_refused:
            refusals += 1
            assert files(*folders) == before
        assert state(store) == (old if is_refused else new)
        if next(calls) <= step:
            break
    assert refusals > 15


def test_a_catalogue_that_cannot_grow_keeps_the_old_version(store, tmp_path, monkeypatch):
    monkeypatch.setattr(os, "fsync", lambda _: None)
    store.save("d", version(0), owner="ada")
    fail_in(monkeypatch, "posix_fallocate", [tmp_path], errno.ENOSPC)
    with pytest.raises(OperationFailed, match="No space left"):
        for number in range(1, 5000):
            store.save("d", version(number), owner="ada", overwrite=True)
    assert read_version(store) == number - 1


@pytest.mark.parametrize("step", range(0, 24, 5))
def test_a_disk_that_fills_under_a_large_save_keeps_the_old_version(
    store, folders, monkeypatch, step
):
    def full():
        raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC))

    store.save("d", version(1), owner="ada")
    before = files(*folders)
    before_change(monkeypatch, step, full, ["pwrite"])
    with pytest.raises(OperationFailed, match="No space left"):
        store.save("d", {"x": torch.ones(2_700_001)}, owner="ada", overwrite=True)
    assert (files(*folders), read_version(store)) == (before, 1)


def test_deleting_frees_its_files_before_it_writes_anything(store, folders, monkeypatch):
    def write(*given, pwrite=os.pwrite):
        assert not data_files(*folders)
        return pwrite(*given)

    store.save("d", version(1), owner="ada")
    monkeypatch.setattr(os, "pwrite", write)
    monkeypatch.setattr(os, "write", lambda *_: pytest.fail("wrote data"))
    store.delete("d", owner="ada")
    assert store.list() == []


def test_a_save_is_synced_in_an_order_that_survives_power_loss(store, folders, monkeypatch):
    events, fsync, replace = [], os.fsync, os.replace

    def syncing(descriptor):
        fsync(descriptor)
        events.append(("sync", Path(os.readlink(f"/proc/self/fd/{descriptor}"))))

    def replacing(source, target):
        assert ("sync", source) in events
        replace(source, target)
        events.append((target.suffix, target.parent))

    monkeypatch.setattr(os, "fsync", syncing)
    monkeypatch.setattr(os, "replace", replacing)
    store.save("d", version(1), owner="ada")
    commit = next(at for at, (kind, _) in enumerate(events) if kind == ".manifest")
    for folder in folders:
        directory = files(folder)[0].parent
        assert ("sync", directory) in events[events.index((".data", directory)) : commit]
        assert ("sync", directory) in events[events.index((".manifest", directory)) :]
        for parent in [directory.parent, directory.parent.parent, folder, folder.parent]:
            assert ("sync", parent) in events


def only(folder, suffix):
    [path] = [path for path in files(folder) if path.suffix == suffix]
    return path


def restore(folder, backup):
    shutil.rmtree(folder)
    shutil.copytree(backup, folder)


def zero(path):
    path.write_bytes(bytes(path.stat().st_size))


DAMAGE = {
    "emptied": lambda folder, backup: shutil.rmtree(folder),
    "old": restore,
    "data flipped": lambda folder, backup: flip_byte(only(folder, ".data")),
    "data cut": lambda folder, backup: os.truncate(only(folder, ".data"), 10),
    "data zeroed": lambda folder, backup: zero(only(folder, ".data")),
    "data gone": lambda folder, backup: only(folder, ".data").unlink(),
    "manifest flipped": lambda folder, backup: flip_byte(only(folder, ".manifest"), 100),
    "manifest emptied": lambda folder, backup: only(folder, ".manifest").write_bytes(b""),
    "manifest gone": lambda folder, backup: only(folder, ".manifest").unlink(),
}


@pytest.fixture
def backup(store, folders, tmp_path):
    """A copy of a folder at version 1. The store then holds version 2."""
    store.save("d", version(1), owner="ada")
    shutil.copytree(folders[0], tmp_path / "backup")
    store.save("d", version(2), owner="ada", overwrite=True)
    return tmp_path / "backup"


@pytest.mark.parametrize("damage", DAMAGE)
@pytest.mark.parametrize("victim", [0, 1])
def test_a_bad_copy_is_repaired_before_the_answer(store, folders, backup, damage, victim):
    assert read_version(store) == 2
    DAMAGE[damage](folders[victim], backup)
    assert read_version(store) == 2
    if (damage, victim) in (("data flipped", 1), ("data zeroed", 1)):
        # A reader takes each block from one copy, so only the scrub sees rot in the other.
        list(store.scrub())
    shutil.rmtree(folders[1 - victim])
    assert read_version(store) == 2


@pytest.mark.parametrize(
    "first", ["data flipped", "data gone", "manifest flipped", "manifest emptied"]
)
@pytest.mark.parametrize("second", ["old", "emptied", "the same"])
def test_no_good_copy_is_an_error_and_never_the_old_version(store, folders, backup, first, second):
    DAMAGE[first](folders[0], backup)
    DAMAGE.get(second, DAMAGE[first])(folders[1], backup)
    store.recover()
    with pytest.raises(ObjectLost):
        read_version(store)


def test_an_old_copy_does_not_bring_a_deleted_dataset_back(store, folders, backup):
    store.delete("d", owner="ada")
    for folder in folders:
        restore(folder, backup)
        assert (state(store), store.list()) == (None, [])


def test_a_full_disk_that_cannot_take_a_repair_stops_no_read(store, folders, backup, monkeypatch):
    def full(*_):
        raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC))

    restore(folders[0], backup)
    monkeypatch.setattr(os, "pwrite", full)
    assert (read_version(store), len(store.list())) == (2, 1)


def test_lost_data_can_be_saved_again(store, folders, backup):
    for folder in folders:
        DAMAGE["data gone"](folder, backup)
    store.save("d", version(3), owner="ada", overwrite=True)
    assert read_version(store) == 3


def test_the_catalogue_knows_the_owner_of_a_lost_manifest(store, folders, backup):
    for folder in folders:
        DAMAGE["manifest emptied"](folder, backup)
    with pytest.raises(AccessDenied):
        store.delete("d", owner="bob")
    store.delete("d", owner="ada")
    assert state(store) is None


def test_only_the_steward_clears_a_dataset_whose_owner_is_lost(store, folders, backup, tmp_path):
    for folder in folders:
        DAMAGE["manifest emptied"](folder, backup)
    store = store_on(folders, tmp_path / "no catalogue")
    with pytest.raises(ObjectLost):
        store.delete("d", owner="bob")
    store.delete("d", owner=None)
    assert state(store) is None


@pytest.mark.parametrize("ages", [("old", "old"), ("old", "emptied"), ("emptied", "emptied")])
def test_the_catalogue_shows_up_stores_that_are_all_old(store, folders, backup, ages):
    for folder, age in zip(folders, ages, strict=True):
        DAMAGE[age](folder, backup)
    store.recover()
    with pytest.raises(ObjectLost, match="older than the site's catalogue"):
        store.open("d")
    store.save("d", version(3), owner="ada", overwrite=True)
    assert read_version(store) == 3
    store.delete("d", owner="ada")
    for folder, age in zip(folders, ages, strict=True):
        DAMAGE[age](folder, backup)
    assert (state(store), data_files(*folders)) == (None, [])


def test_a_current_store_that_comes_back_cures_old_ones(store, folders, backup, tmp_path):
    shutil.copytree(folders[0], tmp_path / "current")
    for folder in folders:
        restore(folder, backup)
    assert [(each.name, each.is_lost) for each in store.list()] == [("d", True)]
    restore(folders[1], tmp_path / "current")
    assert read_version(store) == 2
