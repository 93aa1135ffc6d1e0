"""The grants and the audit log of release 0.1 open whole, wherever a crash falls."""

import itertools
import os
import shutil
import tarfile
from pathlib import Path

import pytest
import torch

import farpoint as fp
from farpoint.site.policy.steward import Steward
from tests.steward.helpers import FOLDERS, released, restore, steward_in
from tests.store.helpers import exit_code, start_process

SITE = "site-00"
CRASHED = 7
CHANGES = ("mkdir", "pwrite", "posix_fallocate", "fsync", "replace", "unlink")
GRANTS = [
    ("ada", "aggregates", 25, 4_102_444_800.0, 8),
    ("bob", "private", 10, None, 0),
    ("cleo", "aggregates", 2, None, 8),
]
EVENTS = ["import", *["grant"] * 4, "open", "release", "open", "save", "revoke", "stop-releases"]


def unpack(folder):
    with tarfile.open(Path(__file__).with_name("release-0.1.tar.xz")) as archive:
        archive.extractall(folder, filter="data")
    return folder


def check_whole(steward):
    grants = steward.grants.list()
    assert [
        (g.researcher, g.release, g.min_records, g.expires, g.epsilon) for g in grants
    ] == GRANTS
    assert steward.grants.releases_stopped()
    assert [entry.event for entry in steward.audit.entries()] == EVENTS
    assert (steward.audit.verify().entries, steward.audit.verify().problem) == (len(EVENTS), None)


def test_a_crash_at_any_point_loses_nothing(tmp_path):
    def migrate(folder, fatal_call):
        calls = itertools.count()

        def wrap(call):
            return lambda *a, **k: os._exit(CRASHED) if next(calls) == fatal_call else call(*a, **k)

        for name in CHANGES:
            setattr(os, name, wrap(getattr(os, name)))
        steward_in(folder).audit.recover()

    for fatal_call in itertools.count():
        folder = unpack(tmp_path / "site")
        code = exit_code(start_process(migrate, folder, fatal_call))
        check_whole(steward := steward_in(folder))
        steward.audit.recover()
        assert not any(path.is_file() for path in folder.glob("state/grants.*"))
        restore([folder / "state"], ["empty"])
        assert released(steward_in(folder).audit) == (1, 16)
        shutil.rmtree(folder)
        if code != CRASHED:
            break
    assert code == 0 and fatal_call > 40


def test_a_backup_from_before_the_upgrade_undoes_nothing(tmp_path):
    steward = steward_in(unpack(tmp_path / "site"))
    steward.revoke("chest", "ada")
    steward.stop_releases(False)
    shutil.rmtree(tmp_path / "site" / "state")
    (unpack(tmp_path / "backup") / "state").rename(tmp_path / "site" / "state")
    steward = steward_in(tmp_path / "site")
    assert [grant.researcher for grant in steward.grants.list()] == ["bob", "cleo"]
    assert not steward.grants.releases_stopped()
    assert "were removed" in steward.audit.verify().problem


def test_a_cut_made_before_the_upgrade_still_shows(tmp_path):
    for path in unpack(tmp_path).glob("state/audit.sqlite*"):
        path.unlink()
    steward = steward_in(tmp_path)
    steward.audit.recover()
    assert f"1 to {len(EVENTS)} were removed" in steward.audit.verify().problem


def test_damaged_grants_are_refused_and_kept(tmp_path):
    for path in unpack(tmp_path).glob("state/grants.sqlite*"):
        path.write_bytes(b"not a database" * 100)
    with pytest.raises(fp.SetupError, match="restore it from a backup"):
        steward_in(tmp_path)
    assert (tmp_path / "state" / "grants.sqlite").exists()


def test_the_upgraded_site_serves_on_the_old_terms(tmp_path):
    with fp.LocalCluster(1, rtt_ms=0) as cluster:
        cluster.kill(SITE)
        config = cluster.config(SITE)
        for name, folder in zip(FOLDERS, [config.state, *config.stores], strict=True):
            shutil.rmtree(folder)
            shutil.move(unpack(tmp_path / name) / name, folder)
        cluster.restart(SITE)
        check_whole(steward := Steward(config))
        expected = torch.arange(120.0).reshape(30, 4).sum(0)
        with cluster.connect("ada") as ada:
            x = ada.sites[SITE].dataset("chest")["x"]
            with pytest.raises(fp.ReleaseRefused, match="stopped all releases"):
                x.sum(0).cpu()
            steward.stop_releases(False)
            assert torch.equal(x.sum(0).cpu(), expected)
            with pytest.raises(fp.ReleaseRefused):
                x[:24].sum(0).cpu()
        with pytest.raises(fp.ReleaseRefused, match="is zero"):
            steward.budgets.charge("chest", "bob", 1e-6)
        assert steward.grant("chest", "bob", expires=4e9).epsilon == 0
        assert steward.grant("chest", "bob").epsilon == 8
        steward.grant("chest", "bob", "aggregates")
        with cluster.connect("bob") as bob:
            assert torch.equal(bob.sites[SITE].dataset("bobs")["total"].cpu(), expected)
