"""Appending and withdrawing records, in the store alone."""

import errno
import itertools
import os
import random
import shutil

import pytest
import torch

from farpoint.errors import ObjectLost, OperationFailed, QuotaExceeded, SetupError
from tests.store.helpers import (
    data_files,
    exit_code,
    files_holding,
    flip_byte,
    start_process,
    store_on,
)
from tests.store.test_faults import CRASHED, before_change

# Records that share a block, that are one, that are several, and that straddle them.
WIDTHS = {"tiny": 5, "block": 3000, "pieces": 140_000, "odd": 100_003, "none": 0}


def records(ids, widths=WIDTHS):
    def one(id_, width):
        return torch.randn(width, generator=torch.Generator().manual_seed(id_ * 1_000_003 + width))

    return {field: torch.stack([one(id_, width) for id_ in ids]) for field, width in widths.items()}


def append(store, ids, widths=WIDTHS):
    fields = records(ids, widths)
    with store.appender("d", store.layouts(fields)) as writer:
        for field, values in fields.items():
            writer.write(field, values)
    return writer.record_ids


def withdraw(store, *ids):
    return store.withdraw("d", store.describe("d").version, ids)


def holds_exactly(store, ids, widths=WIDTHS, revision=None):
    stored = store.open("d", revision)
    assert stored.description.records.ids_of(range(len(ids))) == list(ids)
    assert [i for pair in stored.description.records.ranges() for i in range(*pair)] == list(ids)
    return all(
        torch.equal(stored.fields[key], value) for key, value in records(ids, widths).items()
    )


def traces(root, id_, widths=WIDTHS):
    fields = (values[0] for values in records([id_], widths).values() if values.numel())
    return [
        path
        for each in fields
        for end in (each[:4], each[-4:])
        for path in files_holding(root, end)
    ]


@pytest.mark.parametrize("seed", range(4))
def test_any_appends_and_withdrawals_leave_exactly_the_rest(store, tmp_path, seed):
    rng, ids, added = random.Random(seed), list(range(6)), 6
    version = store.save("d", records(ids), owner=None).version
    for _ in range(8):
        if len(ids) < 4 or rng.random() < 0.3:
            new = range(added, added := added + rng.randint(1, 4))
            assert append(store, new) == new
            ids += new
        else:
            gone = rng.sample(ids, rng.randint(1, 3))
            assert traces(tmp_path, gone[0])
            withdraw(store, *gone)
            ids = [id_ for id_ in ids if id_ not in gone]
            assert not [path for id_ in gone for path in traces(tmp_path, id_)]
        assert holds_exactly(store, ids)
    assert store.describe("d").version == version


def test_a_revision_outlives_appends_but_not_the_withdrawal_of_its_records(store):
    first = store.save("d", records(range(4)), owner=None).revision
    append(store, range(4, 7))
    second, pinned = store.describe("d").revision, store.open("d")
    withdraw(store, 5)
    assert holds_exactly(store, range(4), revision=first)
    for gone in (second, "nonsense", first.replace("-4-", "-0-"), first + "0"):
        with pytest.raises(ObjectLost, match="revision"):
            store.open("d", gone)
    with pytest.raises(ObjectLost, match="withdrawn"):
        pinned.readers["block"].rows([5])


def test_wrong_requests_change_nothing(store):
    store.save("d", records(range(3)), owner=None)
    for other in ({"tiny": 5}, WIDTHS | {"tiny": 6}, WIDTHS | {"more": 1}):
        with pytest.raises(SetupError, match="same fields"):
            append(store, [3], other)
    with pytest.raises(SetupError, match="no record with id 3"):
        withdraw(store, 1, 3)
    with pytest.raises(SetupError, match="every record"):
        withdraw(store, 0, 1, 2)
    assert holds_exactly(store, range(3))
    assert withdraw(store, 1) == withdraw(store, 1)


def test_a_withdrawal_writes_no_more_than_its_neighbours(store, folders):
    store.save("d", records(range(40)), owner=None)
    before = set(data_files(*folders))
    withdraw(store, 20)
    assert before < set(data_files(*folders))
    assert sum(path.stat().st_size for path in set(data_files(*folders)) - before) < 300_000


SMALL = {"tiny": 5, "block": 3000}
ACTS = {
    "append": (lambda store: append(store, [4, 5], SMALL), [0, 1, 2, 3, 4, 5]),
    "withdraw": (lambda store: withdraw(store, 1), [0, 2, 3]),
}


@pytest.mark.parametrize("act", ACTS)
def test_a_crash_at_any_point_leaves_the_old_records_or_the_new(tmp_path, monkeypatch, act):
    change, new = ACTS[act]

    def crash(store, step):
        before_change(monkeypatch, step, lambda: os._exit(CRASHED))
        change(store)

    outcomes = []
    for step in itertools.count():
        root = tmp_path / str(step)
        store = store_on([root / "a", root / "b"], root)
        store.save("d", records(range(4), SMALL), owner=None)
        code = exit_code(start_process(crash, store, step))
        store.recover()
        outcomes.append(store.describe("d").records.count == len(new))
        assert holds_exactly(store, new if outcomes[-1] else range(4), SMALL)
        assert bool(traces(root, 1, SMALL)) == (not outcomes[-1] or 1 in new)
        if code != CRASHED:
            break
    assert (code, outcomes[0], outcomes[-1], outcomes) == (0, False, True, sorted(outcomes))


@pytest.mark.parametrize(
    "ages", list(itertools.product(["current", "old", "empty"], repeat=2))[:-1]
)
def test_old_folders_bring_no_withdrawn_record_back(store, folders, tmp_path_factory, ages):
    backup = tmp_path_factory.mktemp("backup") / "disk"
    store.save("d", records(range(5)), owner=None)
    shutil.copytree(folders[0], backup)
    withdraw(store, 1)
    withdraw(store, 3)
    for folder, age in zip(folders, ages, strict=True):
        if age != "current":
            shutil.rmtree(folder)
        if age == "old":
            shutil.copytree(backup, folder)
    store.recover()
    assert not traces(folders[0].parent, 1) + traces(folders[0].parent, 3)
    assert holds_exactly(store, [0, 2, 4])


def test_folders_that_lack_an_append_refuse_but_still_erase(store, folders, tmp_path_factory):
    backups = tmp_path_factory.mktemp("backups")
    store.save("d", records(range(5)), owner=None)
    shutil.copytree(folders[0], backups / "old")
    append(store, [5, 6])
    withdraw(store, 1, 5)
    shutil.copytree(folders[0], backups / "current")
    for folder in folders:
        shutil.rmtree(folder)
        shutil.copytree(backups / "old", folder)
    with pytest.raises(ObjectLost, match="older than"):
        store.open("d")
    assert not traces(folders[0].parent, 1)
    shutil.rmtree(folders[1])
    shutil.copytree(backups / "current", folders[1])
    assert holds_exactly(store, [0, 2, 3, 4, 6])


def test_a_reader_does_not_repair_a_withdrawn_record_from_a_copy_that_still_has_it(store, folders):
    store.save("d", records(range(5), SMALL), owner=None)
    pinned, (_, second) = store.open("d"), data_files(*folders)
    content = second.read_bytes()
    withdraw(store, 1)
    second.write_bytes(content)
    pinned.readers["block"].rows([1])
    assert not traces(folders[0], 1, SMALL)
    store.recover()
    assert not traces(folders[1], 1, SMALL)


TINY = {"tiny": 5}


@pytest.mark.parametrize("failures", [*range(1, 12), 10_000])
def test_read_errors_in_a_withdrawal_destroy_no_neighbour(tmp_path, monkeypatch, failures):
    store, preadv, left = store_on([tmp_path / "a"], tmp_path), os.preadv, iter(range(failures))
    store.save("d", records(range(9), TINY), owner=None)

    def failing(*arguments):
        if next(left, None) is not None:
            raise OSError(errno.EIO, os.strerror(errno.EIO))
        return preadv(*arguments)

    with monkeypatch.context() as patch:
        patch.setattr(os, "preadv", failing)
        try:
            withdraw(store, 2, 5)
            assert not traces(tmp_path, 2, TINY)
        except OperationFailed as error:
            assert "not yet erased" in str(error)
    withdraw(store, 2, 5)
    assert not traces(tmp_path, 2, TINY) + traces(tmp_path, 5, TINY)
    assert holds_exactly(store, [0, 1, 3, 4, 6, 7, 8], TINY)


@pytest.mark.parametrize("restored", ["folder", "file"])
def test_a_backup_restores_the_neighbours_of_records_withdrawn_from_a_lost_block(
    store, folders, tmp_path_factory, restored
):
    backup, root = tmp_path_factory.mktemp("backup") / "disk", folders[0].parent
    store.save("d", records(range(9), TINY), owner=None)
    shutil.copytree(folders[1], backup)
    for path in data_files(*folders):
        flip_byte(path)
    for id_ in (2, 5):
        withdraw(store, id_)
        assert not traces(root, id_, TINY) and traces(root, 3, TINY)
    with pytest.raises(ObjectLost):
        holds_exactly(store, [0, 1, 3, 4, 6, 7, 8], TINY)
    if restored == "folder":
        shutil.rmtree(folders[1])
        shutil.copytree(backup, folders[1])
    else:
        shutil.copy(*data_files(backup), *data_files(folders[1]))
    store.recover()
    assert not traces(root, 2, TINY) + traces(root, 5, TINY)
    assert holds_exactly(store, [0, 1, 3, 4, 6, 7, 8], TINY)


def test_an_open_dataset_follows_the_neighbours_that_withdrawals_move(store):
    store.save("d", records(range(9)), owner=None)
    withdraw(store, 0)
    pinned, left = store.open("d"), list(range(1, 9))
    for id_ in (4, 2, 8):
        withdraw(store, id_)
        left.remove(id_)
        for field, values in records(left).items():
            assert torch.equal(pinned.readers[field].rows([each - 1 for each in left]), values)
        with pytest.raises(ObjectLost, match="withdrawn"):
            pinned.readers["block"].rows([id_ - 1])


def test_named_records_get_no_other_ids_than_they_were_promised(store):
    store.save("d", records(range(3), TINY), owner=None)
    fields = records([9], TINY)
    with (
        pytest.raises(OperationFailed, match="appended to meanwhile"),
        store.appender("d", store.layouts(fields), is_named=True) as writer,
    ):
        writer.write("tiny", fields["tiny"])
        append(store, [3], TINY)
    assert holds_exactly(store, range(4), TINY)


def test_a_half_restored_file_keeps_the_neighbours_of_a_withdrawn_record(tmp_path):
    store = store_on([tmp_path / "a"], tmp_path)
    store.save("d", records(range(9), TINY), owner=None)
    [path] = data_files(tmp_path / "a")
    content = path.read_bytes()
    path.write_bytes(content[:-8])
    with pytest.raises(OperationFailed, match="not yet erased"):
        withdraw(store, 2)
    with path.open("ab") as file:
        file.write(content[-8:])
    assert holds_exactly(store, [0, 1, 3, 4, 5, 6, 7, 8], TINY)
    assert not traces(tmp_path, 2, TINY)


def test_erased_fields_take_none_of_the_quota(folders, tmp_path):
    store, large = store_on(folders, tmp_path, researcher_disk_bytes=3 << 20), torch.ones(1 << 19)
    store.recover()
    first = store.save("first", {"large": large, "mean": torch.ones(4)}, owner="ada")
    with pytest.raises(QuotaExceeded):
        store.save("second", {"large": large}, owner="ada")
    store.erase(first, ["large"])
    assert store.save("second", {"large": large}, owner="ada").name == "second"
