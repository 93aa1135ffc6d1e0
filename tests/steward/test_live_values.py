"""Once an erasure has returned, no session holds the records."""

import os
import signal
import threading

import pytest
import torch

import farpoint as fp
from farpoint.site.door import admin
from farpoint.site.policy import sweeps
from tests.store.helpers import data_files, store_on
from tests.store.test_withdrawal import open_files_holding

SITE = "site-00"
VALUES = torch.randn(64, 256, generator=torch.Generator().manual_seed(0))


@pytest.mark.timeout(120)
@pytest.mark.parametrize("executor", ["idle", "stopped"])
@pytest.mark.parametrize("act", ["withdraw", "delete"])
def test_a_session_has_let_go_when_the_command_returns(make_cluster, act, executor):
    cluster = make_cluster(sites=1, rtt_ms=0)
    cluster.add_dataset(SITE, "chest", {"x": VALUES})
    cluster.grant(SITE, "chest", release="aggregates")
    with cluster.connect() as session:
        x = session.sites[SITE].dataset("chest")["x"]
        x.sum().item()
        assert open_files_holding(cluster, VALUES[7])
        if executor == "stopped":
            os.kill(admin.query(cluster.config(SITE)).sessions[0].executor, signal.SIGSTOP)
        if act == "withdraw":
            cluster.withdraw(SITE, "chest", [7])
        else:
            cluster._steward(SITE).delete_dataset("chest")
        assert not open_files_holding(cluster, VALUES[7])
        with pytest.raises(fp.ObjectLost):
            x.sum().item()


def test_a_session_that_cannot_let_go_fails_the_command_until_it_has(tmp_path, monkeypatch):
    (mark := sweeps.SweepMark(tmp_path, 3)).move_to(8)
    sweeps.await_sweeps(tmp_path, 8)
    with monkeypatch.context() as patch, pytest.raises(fp.OperationFailed, match="long kernel"):
        patch.setattr(sweeps, "WAIT_S_MAX", 0.1)
        sweeps.await_sweeps(tmp_path, 9)
    threading.Timer(0.1, mark.move_to, [9]).start()
    sweeps.await_sweeps(tmp_path, 9)


def test_a_reader_of_other_records_holds_no_removed_file_with_the_record(tmp_path):
    store = store_on([tmp_path / "disk"], tmp_path)
    version = store.save("d", {"x": (small := VALUES[:, :8].clone())}, owner=None).version
    reader = store.open("d").readers["x"]
    assert torch.equal(reader.rows([30]), small[[30]])
    with data_files(tmp_path)[0].open("rb") as held:
        store.withdraw("d", version, [7])
        assert small[7].numpy().tobytes() not in held.read()
    assert torch.equal(reader.rows([30]), small[[30]])
