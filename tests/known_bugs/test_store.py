"""Open bugs of the store."""

import contextlib
import shutil

import pytest
import torch
from msgspec.structs import replace

from farpoint.errors import ObjectLost
from farpoint.site import locks
from farpoint.site.policy.gate import Gate
from farpoint.site.policy.labels import Label, encoding
from farpoint.site.policy.labels.label import interned
from farpoint.site.store import _entries, _store
from farpoint.site.store._copies import Copies
from tests.steward.helpers import back_up, restore, steward_in
from tests.steward.test_folders import OURS, released_site, site_in, start
from tests.steward.test_other_histories import (
    append_without_batches,
    change,
    chest,
    copy_back,
    go_back,
    open_cohort,
)
from tests.steward.test_parted_stores import MORE
from tests.steward.test_returning_disks import LONG, bring_data_without_its_manifest
from tests.steward.test_stopped_holders import frozen_in, in_a_process


@pytest.mark.timeout(60)
@pytest.mark.xfail(strict=True, reason="only the switches can do without the catalogue's lock")
def test_a_save_passes_a_frozen_writer_of_the_catalogue(tmp_path, monkeypatch):
    monkeypatch.setattr(locks, "STILL_S_MAX", 1)
    in_a_process(lambda: steward_in(tmp_path).block("earlier"))
    with frozen_in(monkeypatch, "/catalogue/", lambda: steward_in(tmp_path).block("eve")):
        steward_in(tmp_path).store.save("d", {"x": torch.ones(2)}, owner="ada")


@pytest.mark.timeout(60)
@pytest.mark.xfail(strict=True, reason="a commit that the log missed looks the same")
def test_the_first_start_believes_no_unsigned_name_that_was_copied_into_every_store(tmp_path):
    ours, alone = (released_site(tmp_path / name, "format 2") for name in ("ours", "alone"))
    theirs = released_site(tmp_path / "theirs", "format 1")
    for store in ours.stores:
        shutil.copytree(theirs.stores[0], store, dirs_exist_ok=True)
    found, expected = ([each.name for each in start(site).store.list()] for site in (ours, alone))
    assert found == expected


@pytest.mark.timeout(60)
@pytest.mark.xfail(strict=True, reason="its name does not tell it from a newer backup's")
def test_an_earlier_releases_save_goes_though_its_manifest_never_follows(tmp_path, monkeypatch):
    monkeypatch.setattr(_store, "dated_segment", lambda: "0" * 32)
    assert not bring_data_without_its_manifest(tmp_path, "delete")


@pytest.mark.timeout(60)
@pytest.mark.xfail(strict=True, reason="earlier releases noted no time for a withdrawal")
def test_an_import_from_before_a_restore_undoes_no_earlier_releases_withdrawal(
    tmp_path, monkeypatch
):
    config = site_in(tmp_path)
    left = go_back(config, lambda site: site.add_dataset("chest", {"x": OURS}, overwrite=True))
    with monkeypatch.context() as patch:
        patch.setattr(_entries, "_STEPS", "unnoted/")
        start(config).withdraw("chest", [15])
    copy_back(left, config.stores)
    with contextlib.suppress(ObjectLost):
        assert torch.equal(chest(config), OURS[:15])


@pytest.mark.timeout(60)
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a rehearsal's files look the same")
def test_a_withdrawal_in_unsigned_files_from_before_a_restore_counts(tmp_path, monkeypatch):
    def unsigned(_, manifest, generation):
        return replace(manifest, generation=generation, signature="")

    def withdraw_unsigned(site):
        with monkeypatch.context() as patch:
            patch.setattr(Copies, "_signed", unsigned)
            site.store.withdraw("chest", version, [3])

    config = site_in(tmp_path, values=LONG)
    version = start(config).store.describe("chest").version
    left = go_back(config, withdraw_unsigned)
    change(start(config), [500, 900], None)
    copy_back(left, config.stores[:1])
    assert start(config).store.describe("chest").records.withdrawn == [3, 500, 900]


@pytest.mark.timeout(60)
@pytest.mark.xfail(strict=True, reason="a revocation that one folder confirmed looks the same")
def test_a_backup_with_a_commit_that_was_never_confirmed_catches_up(tmp_path):
    config = site_in(tmp_path)
    back_up(config.stores, "before")
    start(config).catalogue.update(lambda transaction: transaction.put("unconfirmed", b""))
    restore(config.stores, ["before"] * 2)
    back_up([config.state], "killed")
    restore([config.state], ["empty"])
    start(config)
    restore([config.state], ["killed"])
    start(config)


@pytest.mark.timeout(60)
@pytest.mark.xfail(strict=True, raises=ObjectLost, reason="its label mixes the datasets' ids")
def test_a_save_on_two_datasets_outlasts_a_restore_and_a_repeated_withdrawal(tmp_path):
    def work(site):
        site.withdraw("chest", [3])
        gate = Gate("north", "ada", "s", site.grants, site.budgets, site.audit, site.store)
        ours, knee = (gate.open(name)[1]["x"] for name in ("chest", "knee"))
        form = knee.form.but(sources=ours.sources | knee.sources, datasets=frozenset(names))
        labels = encoding.encode({"x": Label(interned(form), knee.rows)})
        site.store.save("cohort", {"x": -OURS}, owner="ada", provenance=labels)
        open_cohort(config)

    site, names = start(config := site_in(tmp_path)), ("chest", "knee")
    site.add_dataset("knee", {"x": -OURS})
    for name in names:
        site.grant(name, "ada", "aggregates")
    left = go_back(config, work)
    start(config).withdraw("chest", [3])
    copy_back(left, config.stores)
    assert torch.equal(open_cohort(config), -OURS)


@pytest.mark.timeout(60)
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="they look like the import's own ids")
def test_a_withdrawal_takes_no_record_that_got_its_id_before_a_later_append(tmp_path, monkeypatch):
    config = site_in(tmp_path, values=LONG)
    with monkeypatch.context() as patch:
        append_without_batches(patch)
        left = go_back(config, lambda site: change(site, ["append", 2005], MORE - 0.5))
        change(start(config), ["append"], MORE)
    change(start(config), ["append"], MORE + 0.25)
    copy_back(left, config.stores[:1])
    assert start(config).store.describe("chest").records.withdrawn == []


@pytest.mark.timeout(60)
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="no common segment shows its id")
def test_a_withdrawal_counts_that_moved_all_of_an_append_without_a_batch(tmp_path, monkeypatch):
    config = site_in(tmp_path, values=LONG)
    append_without_batches(monkeypatch)
    change(start(config), ["append"], MORE[:4])
    left = go_back(config, lambda site: change(site, [2001], None))
    change(start(config), ["append"], MORE[4:])
    copy_back(left, config.stores[:1])
    assert start(config).store.describe("chest").records.withdrawn == [2001]
