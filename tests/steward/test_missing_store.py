"""A running site answers from the stores that are left, but only what it is sure of."""

import errno
import os

import pytest
import torch
from msgspec.structs import replace

from farpoint.errors import AccessDenied, OperationFailed
from farpoint.site.catalogue import Embedded
from farpoint.site.durable import sync_directory
from farpoint.site.executor.keeper import open_store
from farpoint.site.policy.steward import Steward
from farpoint.site.store import _copies
from tests.steward.helpers import back_up, config_in, restore
from tests.steward.test_folders import OURS, site_in, start
from tests.steward.test_stopped_holders import frozen_in, in_a_process
from tests.store.helpers import files_holding


@pytest.mark.parametrize("missing", [0, 1])
def test_sessions_read_on_and_save_nothing(make_cluster, missing):
    cluster = make_cluster(sites=1, rtt_ms=0)
    cluster.add_dataset("site-00", "chest", {"x": OURS})
    cluster.grant("site-00", "chest", release="aggregates")
    with cluster.connect() as session:
        session.sites["site-00"].save("weights", {"w": torch.ones(3)})
    store = cluster.config("site-00").stores[missing]
    store.rename(cluster.root / "away")
    with cluster.connect() as session:
        site = session.sites["site-00"]
        assert site.datasets().keys() == {"chest", "weights"}
        assert site.dataset("chest")["x"].sum().item() == OURS.sum()
        assert site.dataset("weights")["w"].tolist() == [1, 1, 1]
        with pytest.raises(AccessDenied):
            site.dataset("absent")
        with pytest.raises(OperationFailed, match="mount its disk"):
            site.save("more", {"w": torch.ones(3)})
    assert not store.exists()


@pytest.mark.parametrize("change", ["overwrite", "append", "withdraw", "cut short"])
def test_an_old_store_never_answers_for_the_missing_one(tmp_path, monkeypatch, change):
    site = start(config := site_in(tmp_path))
    back_up(config.stores, "old")
    if change == "append":
        site.append("chest", {"x": OURS})
    elif change == "withdraw":
        site.withdraw("chest", [1])
    else:
        with monkeypatch.context() as patch:
            if change == "cut short":
                patch.setattr(_copies, "write_entry", lambda *_, **__: None)
                patch.setattr(_copies.Changes, "end", lambda *_: None)
            site.store.save("chest", {"x": -OURS}, owner=None, overwrite=True)
    restore(config.stores[1:], ["old"])
    config.stores[0].rename(tmp_path / "away")
    with pytest.raises(OperationFailed, match="mount its disk"):
        site.store.open("chest")


def test_a_command_never_does_without_a_store(tmp_path):
    config = site_in(tmp_path)
    config.stores[0].rename(tmp_path / "away")
    with pytest.raises(OperationFailed, match="mount its disk"):
        Steward(config).store.open("chest")


@pytest.mark.timeout(120)
def test_a_dataset_opens_while_a_frozen_reader_holds_its_lock(tmp_path, monkeypatch):
    def hold():
        with store._copies("chest").manifest_lock():
            sync_directory(config.stores[0] / "format-2")

    store = start(config := site_in(tmp_path)).store
    with frozen_in(monkeypatch, "format-2", hold):
        assert torch.equal(store.open("chest").fields["x"], OURS)


WRITES = {
    "delete": lambda site: site.delete_dataset("chest"),
    "overwrite": lambda site: site.add_dataset("chest", {"x": -OURS}, overwrite=True),
    "append": lambda site: site.append("chest", {"x": -OURS}),
    "import": lambda site: site.add_dataset("knee", {"x": -OURS}),
}


@pytest.mark.parametrize("meanwhile", ["a start", "a withdrawal"])
@pytest.mark.parametrize("write", WRITES)
def test_a_mended_disk_never_carries_out_a_write_that_failed(tmp_path, write, meanwhile):
    def crash_between_the_disks():
        def sync_or_rename(call):
            def wrapped(*given, **options):
                if len(marks()) > 1:
                    os._exit(0)
                return call(*given, **options)

            return wrapped

        os.fsync, os.replace = sync_or_rename(os.fsync), sync_or_rename(os.replace)
        WRITES[write](Steward(config))
        os._exit(1)

    def marks():
        return list(config.stores[0].glob(f"format-2/datasets/*/{'[0-9]' * 20}.*"))

    config, kept = config_in(tmp_path), OURS
    in_a_process(lambda: site_in(tmp_path))
    in_a_process(crash_between_the_disks)
    without = replace(config, stores=config.stores[1:])
    if meanwhile == "a start":
        start(without)
    else:
        Steward(without).withdraw("chest", [15])
        kept = OURS[:15]
    site = start(config)
    assert [each.name for each in site.store.list()] == ["chest"]
    assert torch.equal(site.store.open("chest").fields["x"], kept)
    assert not files_holding(tmp_path, -OURS)


def test_a_new_executor_reads_on_while_a_store_gives_errors(tmp_path, monkeypatch):
    def wrap(call):
        def wrapped(path, *rest, **options):
            if str(path).startswith(str(config.stores[0])):
                raise OSError(errno.EIO, os.strerror(errno.EIO))
            return call(path, *rest, **options)

        return wrapped

    config = site_in(tmp_path)
    for name in ("open", "listdir", "scandir"):
        monkeypatch.setattr(os, name, wrap(getattr(os, name)))
    store = open_store(config, Embedded.of(config))
    assert [each.name for each in store.list_for("ada", ["chest"])] == ["chest"]
    assert torch.equal(store.open("chest").fields["x"], OURS)
