"""Stores and a whole site that release 0.1.0 wrote, in format 1."""

import itertools
import os
import shutil
import tarfile

import pytest
import torch
import xxhash

import farpoint as fp
from farpoint.site.policy.steward import Steward
from farpoint.site.store import _migration
from farpoint.site.store._copies import key_of
from tests.store.first_release import ARCHIVE, CHEST, GONE, SITE, trainer
from tests.store.helpers import (
    data_files,
    exit_code,
    files_holding,
    flip_byte,
    start_process,
    store_on,
)
from tests.store.test_faults import CHANGES, CRASHED, before_change


def unpack(root):
    with tarfile.open(ARCHIVE) as archive:
        archive.extractall(root, filter="data")
    return [root / SITE / "store-0", root / SITE / "store-1"]


def chest_files(folders):
    return [path for path in data_files(*folders) if path.parent.name == key_of("chest")]


def is_whole(store):
    chest = store.open("chest").fields
    return (
        all(torch.equal(chest[field], values) for field, values in CHEST.items())
        and torch.equal(store.open("second").fields["scans"], CHEST["scans"][24:])
        and store.open("replaced").fields["x"].tolist() == [1, 1, 1]
        and "gone" not in [each.name for each in store.list()]
    )


def test_one_folder_of_the_first_release_opens_without_a_start(tmp_path):
    shutil.copytree(ARCHIVE.with_name("format-1"), tmp_path / "disk" / "format-1")
    store = store_on([tmp_path / "disk"], tmp_path)
    assert [(each.name, each.owner) for each in store.list()] == [("chest", None), ("net", "ada")]
    assert store.open("chest").fields["scans"].tolist() == [[0, 1, 2], [3, 4, 5]]
    assert store.open("chest").fields["labels"].tolist() == [1, 0]
    assert store.open("net").fields["scale"].item() == 0.5
    with pytest.raises(fp.AccessDenied):
        store.open("deleted")


def test_the_data_files_stay_where_they_are_on_the_disk(tmp_path):
    folders = unpack(tmp_path)
    inodes = {path.stat().st_ino for path in data_files(*folders)}
    store = store_on(folders, tmp_path)
    store.recover()
    assert {path.stat().st_ino for path in data_files(*folders)} == inodes
    assert is_whole(store)
    assert not list(tmp_path.rglob("format-1"))


def test_a_crash_at_any_point_loses_nothing(tmp_path, monkeypatch):
    def crash(store, step):
        before_change(monkeypatch, step, lambda: os._exit(CRASHED), (*CHANGES, "link", "rmdir"))
        store.describe("chest")

    for step in itertools.count():
        folders = unpack(root := tmp_path / str(step))
        code = exit_code(start_process(crash, store_on(folders, root), step))
        store = store_on(folders, root)
        assert torch.equal(store.open("chest").fields["scans"], CHEST["scans"])
        for survivor in folders:
            alone = store_on([survivor], survivor / "alone")
            assert torch.equal(alone.open("chest").fields["labels"], CHEST["labels"])
        if code != CRASHED:
            break
    assert (code, step > 20, is_whole(store)) == (0, True, True)


@pytest.mark.parametrize("victim", [0, 1])
@pytest.mark.parametrize("damage", [flip_byte, os.unlink, lambda path: os.truncate(path, 9)])
def test_a_copy_that_was_damaged_in_format_1_is_not_believed(tmp_path, victim, damage):
    folders = unpack(tmp_path)
    damage(chest_files(folders)[victim])
    store = store_on(folders, tmp_path)
    assert is_whole(store)
    list(store.scrub())
    assert is_whole(store_on([folders[victim]], tmp_path / "alone"))


def test_damage_to_every_copy_gets_no_new_checksum(tmp_path):
    folders = unpack(tmp_path)
    for path in chest_files(folders):
        flip_byte(path)
    with pytest.raises(fp.ObjectLost):
        store_on(folders, tmp_path).open("chest").readers["scans"].rows([0])


def large_in_format_1(tmp_path, monkeypatch):
    """The fixture's files are small, so this one is made here, with parts of 2 MiB."""
    monkeypatch.setattr(_migration, "_PART_BYTES", 2 << 20)
    values = torch.randn(70, 30_001, generator=torch.Generator().manual_seed(0))
    values[15:40] = 0
    content, digests = values.numpy().tobytes(), {}
    content += bytes(-len(content) % 64)
    for offset in range(0, len(content), 1 << 20):
        if any(chunk := content[offset : offset + (1 << 20)]):
            digest = digests.setdefault(offset >> 21, xxhash.xxh3_128())
            digest.update(offset.to_bytes(8, "little") + chunk)
    checksums = ",".join(f'"{part}":"{each.hexdigest()}"' for part, each in digests.items())
    body = (
        f'{{"generation":5,"description":{{"name":"d","version":"{"ab" * 16}","owner":null,'
        f'"provenance":"","fields":{{"x":["float32",[70,30001],[30001,1]]}}}},'
        f'"checksums":{{{checksums}}}}}'
    ).encode()
    folders = [tmp_path / "a", tmp_path / "b"]
    for folder, offset in zip(folders, (100, 7 << 20), strict=True):
        (directory := folder / "format-1" / "datasets" / key_of("d")).mkdir(parents=True)
        (directory / f"{5:020}.head").write_bytes(
            xxhash.xxh3_128_hexdigest(body).encode() + b"\n" + body
        )
        (directory / f"{'ab' * 16}.data").write_bytes(content)
        flip_byte(directory / f"{'ab' * 16}.data", offset)
    return folders, values


def test_a_file_of_several_parts_with_holes(tmp_path, monkeypatch):
    folders, values = large_in_format_1(tmp_path, monkeypatch)
    assert torch.equal(store_on(folders, tmp_path).open("d").fields["x"], values)


def test_withdrawn_records_that_come_back_after_their_head_go_at_once(tmp_path, monkeypatch):
    folders, values = large_in_format_1(tmp_path, monkeypatch)
    backup = {path: path.read_bytes() for path in folders[0].glob("format-1/datasets/*/*")}
    store = store_on(folders, tmp_path)
    store.withdraw("d", store.recover()[0].version, [3])
    for path in sorted(backup, key=lambda each: each.suffix == ".data"):
        path.parent.mkdir(parents=True, exist_ok=True)
        path.write_bytes(backup[path])
        store.erase_again(key_of("d"), lambda _: None)
    assert not files_holding(tmp_path, values[3])
    assert torch.equal(store.open("d").fields["x"][3:], values[4:])


def test_format_1_folders_that_come_back_undo_nothing(tmp_path):
    folders = unpack(tmp_path / "site")
    store = store_on(folders, tmp_path)
    store.withdraw("chest", store.describe("chest").version, [30])
    store.delete("second", owner="researcher")
    for folder in folders:
        shutil.rmtree(folder)
    unpack(tmp_path / "site")
    store.recover()
    assert not files_holding(tmp_path, CHEST["scans"][30])
    assert len(store.open("chest").fields["scans"]) == 47


def test_a_whole_site_of_the_first_release_carries_on(tmp_path):
    unpack(tmp_path)
    assert files_holding(tmp_path, GONE[3])
    with fp.LocalCluster(1, rtt_ms=0, root=tmp_path) as cluster, cluster.connect() as session:
        site, scans = session.sites[SITE], CHEST["scans"]
        assert not files_holding(tmp_path, GONE[3])
        assert torch.equal(site.dataset("chest")["scans"].mean(0).cpu(), scans.mean(0))
        assert torch.equal(site.dataset("first")["scans"].sum(0).cpu(), scans[:24].sum(0))
        events = [each.event for each in Steward(cluster.config(SITE)).audit.entries()]
        assert events[:4] == ["import", "grant", "import", "grant"]
        whole = trainer(session)
        whole.fit(12, progress=False)
        for checkpoint, place in (("run", "sites"), (tmp_path / "run.safetensors", "researcher")):
            resumed = trainer(session, checkpoint=checkpoint, checkpoint_at=place)
            assert resumed.step == 7
            resumed.fit(12, progress=False)
            assert torch.equal(resumed.model().weight, whole.model().weight)

        cluster.withdraw(SITE, "chest", [30])
        assert not files_holding(tmp_path, scans[30])
        with pytest.raises(fp.ObjectLost):
            site.dataset("second")
        assert torch.equal(site.dataset("first")["scans"].sum(0).cpu(), scans[:24].sum(0))
        assert torch.equal(site.dataset("mean")["scans"].cpu(), scans.mean(0))
