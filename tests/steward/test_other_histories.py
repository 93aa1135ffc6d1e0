"""Files from before a restore, or of a write that failed, undo nothing that the site confirmed."""

import contextlib
import errno
import os
import random
import re
import shutil

import msgspec
import pytest
import torch
from msgspec.structs import replace

from farpoint.errors import AccessDenied, ObjectLost, OperationFailed
from farpoint.site.catalogue import Embedded
from farpoint.site.folders import Folders
from farpoint.site.policy.gate import Gate
from farpoint.site.policy.labels.label import Kind
from farpoint.site.policy.recovery import recover_records
from farpoint.site.policy.steward import Steward
from farpoint.site.store import _copies
from farpoint.site.store._files import Files
from farpoint.site.store._folder import Incoming
from tests.steward.helpers import back_up, config_in, restore
from tests.steward.test_folders import OURS, site_in, start
from tests.steward.test_parted_stores import FLAWS, MORE, append, part
from tests.steward.test_returning_disks import LONG
from tests.steward.test_unfinished_erasures import save
from tests.store.helpers import data_files, files, files_holding, flip_byte


def go_back(config, change):
    """Restore the whole site to before that change. It gives the files that the change left."""
    back_up(folders := [config.state, *config.stores], "old")
    change(start(config))
    store = config.stores[0]
    left = {path.relative_to(store): path.read_bytes() for path in files(store)}
    restore(folders, ["old"] * len(folders))
    return left


def copy_back(left, stores):
    for store in stores:
        for name, content in left.items():
            (store / name).parent.mkdir(exist_ok=True)
            (store / name).write_bytes(content)


def remove_the_named(refusal, stores):
    for store in stores:
        for path in store.glob(re.search(r"format-\S+\*", str(refusal.value))[0]):
            path.unlink()


def chest(config):
    return start(config).store.open("chest").fields["x"]


def check(config, values, withdrawn):
    kept = [row for row in range(len(values)) if row not in withdrawn]
    for stores in (config.stores, config.stores[:1], config.stores[1:]):
        assert torch.equal(chest(replace(config, stores=stores)), values[kept])
        assert sorted(start(config).store.entry("chest").records.withdrawn) == sorted(withdrawn)
    for row in withdrawn:
        assert not any(files_holding(store, values[row]) for store in config.stores)


def change(site, steps, more):
    for each in steps:
        if each == "append":
            append(site, more)
        else:
            site.store.withdraw("chest", site.store.describe("chest").version, [each])


@pytest.mark.parametrize("into", [slice(1), slice(1, 2), slice(2)], ids=["a", "b", "both"])
@pytest.mark.parametrize(
    ("before", "after"),
    [
        ([3], [5]),
        ([3], [500]),
        ([3, 700], [500]),
        ([3], [500, 5, 900]),
        ([3, 5], [5, 3]),
        ([3, "append", 2001], [500]),
        ([3, "append", 2001], [500, "append", 2030]),
    ],
    ids=str,
)
def test_the_withdrawals_before_and_after_a_restore_all_count(tmp_path, before, after, into):
    config = site_in(tmp_path, values=LONG)
    left = go_back(config, lambda site: change(site, before, MORE - 0.5))
    change(start(config), after, MORE)
    copy_back(left, config.stores[into])
    values, withdrawn = LONG, {*before, *after} - {"append"}
    if "append" in after:
        values, withdrawn = torch.cat([LONG, MORE]), withdrawn - {2001}
    elif "append" in before:
        values = torch.cat([LONG, MORE - 0.5])
    check(config, values, withdrawn)


@pytest.mark.parametrize("seed", range(8))
def test_they_count_whichever_history_is_ahead(tmp_path, seed):
    chance, config = random.Random(seed), site_in(tmp_path, values=LONG)
    shared, before, after = (chance.sample(range(70), chance.randint(1, 4)) for _ in range(3))
    change(start(config), shared, None)
    left = go_back(config, lambda site: change(site, before, None))
    change(start(config), after, None)
    copy_back(left, config.stores[: 1 + seed % 2])
    check(config, LONG, {*shared, *before, *after})


def test_a_rehearsals_withdrawal_never_counts(tmp_path):
    config = site_in(tmp_path / "site", values=LONG)
    rehearsal = config_in(shutil.copytree(tmp_path / "site", tmp_path / "rehearsal"))
    start(rehearsal).withdraw("chest", [3])
    start(config).withdraw("chest", [500])
    source, target = (each.stores[0] / "format-2" for each in (rehearsal, config))
    shutil.copytree(source, target, dirs_exist_ok=True)
    with pytest.raises(ObjectLost, match="did not write") as refusal:
        chest(config)
    remove_the_named(refusal, config.stores[:1])
    assert torch.equal(chest(config), torch.cat([LONG[:500], LONG[501:]]))


@pytest.mark.parametrize("cure", ["remove", "claim"])
def test_an_import_from_before_a_restore_undoes_no_later_withdrawal(tmp_path, cure):
    config = site_in(tmp_path)
    left = go_back(config, lambda site: site.add_dataset("chest", {"x": OURS[2:]}, overwrite=True))
    start(config).withdraw("chest", [15])
    copy_back(left, config.stores)
    with pytest.raises(ObjectLost, match="withdrawn") as refusal:
        chest(config)
    if cure == "remove":
        remove_the_named(refusal, config.stores)
        check(config, OURS, [15])
    else:
        Embedded.claim(config, config.stores[0])
        assert torch.equal(chest(config), OURS[2:])


def test_a_sites_first_start_does_not_vouch_for_such_an_import(tmp_path):
    Folders(config := config_in(tmp_path)).create()
    Steward(config).add_dataset("chest", {"x": OURS})
    left = go_back(config, lambda site: site.add_dataset("chest", {"x": OURS}, overwrite=True))
    Steward(config).withdraw("chest", [15])
    copy_back(left, config.stores)
    with pytest.raises(ObjectLost, match="withdrawn"):
        chest(config)


def test_an_append_from_before_a_restore_replaces_no_confirmed_one(tmp_path, monkeypatch):
    config = site_in(tmp_path, values=LONG)
    left = go_back(config, lambda site: append(site, MORE - 0.5))
    site = start(config)
    with monkeypatch.context() as patch:
        patch.setattr(_copies.time, "time_ns", lambda: 0)
        append(site, MORE)
    copy_back(left, config.stores)
    with pytest.raises(ObjectLost, match="other records") as refusal:
        chest(config)
    remove_the_named(refusal, config.stores)
    check(config, torch.cat([LONG, MORE]), [])


@pytest.mark.parametrize("stores", [1, 2])
@pytest.mark.parametrize("own", [[], [5], [500]], ids=str)
def test_the_withdrawals_that_come_with_such_an_append_count(tmp_path, monkeypatch, own, stores):
    monkeypatch.setattr(_copies, "_ARRIVAL_S_MAX", -60)
    config = site_in(tmp_path, values=LONG)
    left = go_back(config, lambda site: change(site, [3, "append", 2030], MORE - 0.5))
    site = start(config)
    with monkeypatch.context() as patch:
        patch.setattr(_copies.time, "time_ns", lambda: 0)
        change(site, ["append", *own], MORE)
    copy_back(left, config.stores[:stores])
    for _ in range(2):
        with pytest.raises(ObjectLost, match="other records") as refusal:
            chest(config)
    assert files_holding(config.stores[0], MORE[0] - 0.5)
    assert all((config.stores[0] / name).exists() for name in left if name.suffix == ".data")
    remove_the_named(refusal, config.stores)
    check(config, torch.cat([LONG, MORE]), [3, *own])


def test_a_save_of_the_first_release_outlasts_the_withdrawal_of_an_appended_record(tmp_path):
    def labels(**rows):
        sources = [[name, 2, site.store.describe(name).version] for name in ("chest", "knee")]
        form = {"kind": Kind.RECORDS, "sources": sources}
        found = {name: {"form": form, "rows": ids} for name, ids in rows.items()}
        return msgspec.msgpack.encode({"version": 1, "labels": found})

    def work(site):
        provenance = labels(x=[*range(20, 36)], w=[*range(16)])
        site.store.save("cohort", {"x": -OURS, "w": OURS}, owner="ada", provenance=provenance)

    site = start(config := site_in(tmp_path))
    site.add_dataset("knee", {"x": LONG})
    # As after a migration, the catalogue has noted no commit of it.
    copy_back(go_back(config, work), config.stores)
    append(site := start(config), OURS + 0.5)
    site.withdraw("chest", [17])
    assert not site.store.describe("cohort").erased
    site.withdraw("chest", [3])
    assert site.store.describe("cohort").erased == ("w",)


def cohort_from_before_a_restore(root, before, rows):
    """It gives the site, the files of all that was done before, and those of the save alone."""

    def work(site):
        change(site, before, MORE)
        save(site, "cohort", rows)

    start(config := site_in(root, values=LONG)).grant("chest", "ada", "aggregates")
    left = go_back(config, work)
    key = _copies.key_of("cohort")
    return config, left, {name: content for name, content in left.items() if key in name.parts}


def open_cohort(config):
    site = start(config)
    recover_records(config, site.catalogue, site.audit, site.store)
    gate = Gate("north", "ada", "s", site.grants, site.budgets, site.audit, site.store)
    return gate.open("cohort")[0].fields["x"]


@pytest.mark.parametrize("is_copied_first", [False, True])
@pytest.mark.parametrize(
    ("before", "rows", "after", "record"),
    [([3], slice(8), [5], LONG[5]), (["append"], slice(2000, 2008), ["append", 2039], MORE[0])],
    ids=["its withdrawal was undone", "its ids were given out again"],
)
def test_a_save_from_before_a_restore_keeps_no_withdrawn_record(
    tmp_path, before, rows, after, record, is_copied_first
):
    config, _, cohort = cohort_from_before_a_restore(tmp_path, before, rows)
    if is_copied_first:
        copy_back(cohort, config.stores[:1])
        assert len(open_cohort(config)) == 8
    change(start(config), after, MORE.flip(0))
    if not is_copied_first:
        copy_back(cohort, config.stores[:1])
    with pytest.raises(ObjectLost, match="withdrawn"):
        open_cohort(config)
    assert not any(files_holding(store, record) for store in config.stores)


def test_such_a_save_stays_if_it_holds_none(tmp_path):
    config, _, cohort = cohort_from_before_a_restore(tmp_path, [3], slice(8))
    start(config).withdraw("chest", [500])
    copy_back(cohort, config.stores[:1])
    assert torch.equal(open_cohort(config), LONG[[0, 1, 2, 4, 5, 6, 7, 8]])


@pytest.mark.parametrize("repeated", [[], [3]], ids=str)
def test_it_stays_if_it_comes_back_with_its_import(tmp_path, repeated):
    config, left, _ = cohort_from_before_a_restore(tmp_path, [3, "append"], slice(1999, 2007))
    change(start(config), repeated, None)
    copy_back(left, config.stores[:1])
    start(config).withdraw("chest", [2020])
    assert torch.equal(open_cohort(config), MORE[:8])


@pytest.mark.parametrize("cure", ["remove", "claim"])
def test_it_waits_unserved_with_an_import_that_waits_for_the_steward(tmp_path, cure):
    def work(site):
        site.add_dataset("chest", {"x": LONG}, overwrite=True)
        save(site, "cohort", slice(8))

    start(config := site_in(tmp_path, values=LONG[100:])).grant("chest", "ada", "aggregates")
    left = go_back(config, work)
    start(config).withdraw("chest", [35])
    copy_back(left, config.stores[:1])
    with pytest.raises(ObjectLost, match="withdrawn"):
        open_cohort(config)
    with pytest.raises(ObjectLost) as refusal:
        chest(config)
    if cure == "claim":
        Embedded.claim(config, config.stores[0])
        start(config).grant("chest", "ada", "aggregates")
        assert torch.equal(open_cohort(config), LONG[:8])
    else:
        remove_the_named(refusal, config.stores)
        with pytest.raises(ObjectLost, match="withdrawn"):
            open_cohort(config)
        assert not files_holding(tmp_path, LONG[0])


def fail_after_the_first_mark(monkeypatch, write):
    move_all = Files._move_all

    def fail(*_):
        raise OSError(errno.EIO, os.strerror(errno.EIO))

    def move(self, staged, name):
        if name.endswith(".manifest"):
            staged[0].move_to(self._directories[0] / name)
            fail()
        move_all(self, staged, name)

    with monkeypatch.context() as patch, pytest.raises(OperationFailed):
        patch.setattr(Files, "_move_all", move)
        patch.setattr(Files, "_roll_back", fail)
        write()


def append_without_batches(monkeypatch):
    monkeypatch.setattr(
        _copies.Records,
        "with_batch",
        lambda old, token, count, is_named, with_batch=_copies.Records.with_batch: (
            replace(old, added=old.added + count)
            if old.added
            else with_batch(old, token, count, is_named)
        ),
    )


@pytest.mark.parametrize("into", [slice(1), slice(2)], ids=["one", "both"])
def test_a_withdrawal_takes_no_other_record_that_got_its_id_without_a_batch(
    tmp_path, monkeypatch, into
):
    append_without_batches(monkeypatch)
    config = site_in(tmp_path, values=LONG)
    left = go_back(config, lambda site: change(site, ["append", 3, 2005], MORE - 0.5))
    append(start(config), MORE)
    copy_back(left, config.stores[into])
    check(config, torch.cat([LONG, MORE]), [3])


@pytest.mark.parametrize("shared", [[], ["append"]], ids=str)
def test_a_withdrawal_counts_although_the_import_has_no_batch(tmp_path, monkeypatch, shared):
    with monkeypatch.context() as patch:
        patch.setattr(_copies.Records, "with_batch", lambda old, _, count, __: type(old)(count))
        Folders(config := config_in(tmp_path)).create()
        start(config).store.save("chest", {"x": LONG}, owner=None)
    change(start(config), shared, MORE - 0.5)
    last = start(config).store.describe("chest").records.added - 1
    left = go_back(config, lambda site: change(site, [last], None))
    change(start(config), [last - 1, "append"], MORE)
    copy_back(left, config.stores[:1])
    check(config, torch.cat([LONG, *(MORE - 0.5 for _ in shared), MORE]), [last - 1, last])


@pytest.mark.parametrize("has_batches", [True, False])
def test_a_failed_append_never_stands_in_for_a_later_one(tmp_path, monkeypatch, has_batches):
    if not has_batches:
        append_without_batches(monkeypatch)
    site = start(config := site_in(tmp_path, values=LONG))
    fail_after_the_first_mark(monkeypatch, lambda: append(site, MORE - 0.5))
    change(start(replace(config, stores=config.stores[1:])), ["append", 7], MORE)
    site = start(replace(config, stores=config.stores[:1]))
    for act in (lambda: site.store.open("chest"), lambda: site.withdraw("chest", [9])):
        with pytest.raises(ObjectLost, match="older than"):
            act()
    check(config, torch.cat([LONG, MORE]), [7])


def test_a_failed_write_of_a_new_name_stays_undone(tmp_path, monkeypatch):
    site = start(config := site_in(tmp_path))
    fail_after_the_first_mark(monkeypatch, lambda: site.store.save("knee", {"x": -OURS}, owner="a"))
    shutil.rmtree(config.stores[1] / "format-2" / "datasets" / _copies.key_of("knee"))
    start(replace(config, stores=config.stores[1:]))
    with pytest.raises(AccessDenied):
        start(config).store.open("knee")
    assert not files_holding(tmp_path, -OURS)


@pytest.mark.parametrize("cure", ["remove", "claim"])
def test_such_a_write_of_an_earlier_release_waits_for_the_steward(tmp_path, cure):
    config = site_in(tmp_path)
    left = go_back(config, lambda site: site.add_dataset("knee", {"x": -OURS}))
    copy_back(left, config.stores[:1])
    start(replace(config, stores=config.stores[1:]))
    with pytest.raises(ObjectLost, match="failed") as refusal:
        start(config).store.open("knee")
    if cure == "remove":
        remove_the_named(refusal, config.stores)
        start(config).withdraw("chest", [15])
        assert [each.name for each in start(config).store.list()] == ["chest"]
    else:
        Embedded.claim(config, config.stores[0])
        assert torch.equal(start(config).store.open("knee").fields["x"], -OURS)


def lose_the_moved_records(root, flaw, other):
    """The store that was last to move a withdrawn record's neighbours loses them."""
    config = site_in(root, values=LONG)
    for store in config.stores[other == "missed it" :]:
        start(replace(config, stores=[store])).withdraw("chest", [7])
    flaw(min(data_files(config.stores[1]), key=os.path.getsize))
    return config


@pytest.mark.parametrize("flaw", FLAWS)
@pytest.mark.parametrize("other", ["missed it", "made it apart"])
def test_a_returning_store_gives_the_records_whose_new_place_is_damaged(tmp_path, flaw, other):
    check(lose_the_moved_records(tmp_path, flaw, other), LONG, [7])


@pytest.mark.parametrize("records", ["stranded", "moved and lost"])
@pytest.mark.parametrize("cure", ["mend", "remove"])
def test_it_keeps_them_while_its_manifest_cannot_be_read(tmp_path, records, cure):
    if records == "stranded":
        config, store, withdrawn = part(tmp_path), 1, [7, 1999]
    else:
        config, store, withdrawn = lose_the_moved_records(tmp_path, flip_byte, "missed it"), 0, [7]
    [manifest] = config.stores[store].rglob("*.manifest")
    flip_byte(manifest)
    with pytest.raises(ObjectLost, match=manifest.name):
        chest(config)
    if cure == "mend":
        flip_byte(manifest)
        check(config, LONG, withdrawn)
    else:
        manifest.unlink()
        start(config).withdraw("chest", range(32))
        check(config, LONG, {*withdrawn, *range(32)})


@pytest.mark.parametrize("other", ["missed it", "made it apart"])
def test_it_keeps_them_while_a_disk_is_full(tmp_path, monkeypatch, other):
    def fail(*_):
        raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC))

    config = lose_the_moved_records(tmp_path, flip_byte, other)
    with monkeypatch.context() as patch, contextlib.suppress(OperationFailed, ObjectLost):
        patch.setattr(Incoming, "write", fail)
        chest(config)
    check(config, LONG, [7])
