"""Appending and withdrawing records, in the store alone."""

import itertools
import os
import random
import shutil

import pytest
import torch

from farpoint.errors import ObjectLost, SetupError
from tests.store.helpers import data_files, exit_code, files_holding, start_process, store_on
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
