"""A running site answers from the stores that are left, but only what it is sure of."""

import pytest
import torch

from farpoint.errors import AccessDenied, OperationFailed
from farpoint.site.durable import sync_directory
from farpoint.site.policy.steward import Steward
from farpoint.site.store import _copies
from tests.steward.helpers import back_up, restore
from tests.steward.test_folders import OURS, site_in, start
from tests.steward.test_stopped_holders import frozen_in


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
