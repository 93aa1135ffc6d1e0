"""Revoking, blocking and stopping take effect whichever one disk has failed."""

import contextlib
import errno
import os
import shutil
import threading
import time

import pytest
from msgspec.structs import replace

from farpoint.errors import OperationFailed, SetupError
from farpoint.site.policy.steward import Steward
from tests.steward.test_folders import contents, is_whole, site_in, start


@contextlib.contextmanager
def failing(folder, fault):
    def wrap(call):
        def wrapped(file, *rest, **options):
            path = os.readlink(f"/proc/self/fd/{file}") if isinstance(file, int) else str(file)
            if path.startswith(f"{folder}/"):
                if fault == "errors":
                    raise OSError(errno.EIO, os.strerror(errno.EIO))
                is_mended.wait()
            return call(file, *rest, **options)

        return wrapped

    is_mended = threading.Event()
    if fault == "away":
        folder.rename(away := folder.with_name("away"))
        yield
        away.rename(folder)
        return
    with pytest.MonkeyPatch.context() as patch:
        for name in ("open", "stat", "pread", "pwrite"):
            patch.setattr(os, name, wrap(getattr(os, name)))
        try:
            yield
        finally:
            is_mended.set()


@pytest.mark.timeout(60)
@pytest.mark.parametrize("fault", ["errors", "away", "hangs"])
@pytest.mark.parametrize("folder", ["state", "disk-a"])
def test_they_take_effect_and_are_logged_once_the_disk_is_back(tmp_path, folder, fault):
    start(config := site_in(tmp_path)).grant("chest", "ada")
    with failing(tmp_path / folder, fault):
        for act in (
            lambda steward: steward.stop_releases(True),
            lambda steward: steward.revoke("chest", "ada"),
            lambda steward: steward.block("eve"),
        ):
            is_unlogged = pytest.raises(OperationFailed, match="it has taken effect")
            with is_unlogged if folder == "state" else contextlib.nullcontext():
                act(Steward(config, for_switches=True))
    (site := start(config)).acts.finish()
    grants = site.grants
    assert (grants.releases_stopped(), grants.list(), grants.blocked()) == (True, [], ["eve"])
    assert [each.event for each in site.audit.entries()][2:] == ["stop-releases", "revoke", "block"]


@pytest.mark.parametrize("for_switches", [False, True])
@pytest.mark.parametrize("is_behind", [False, True])
def test_a_backup_of_state_never_writes_to_the_live_stores(tmp_path, is_behind, for_switches):
    config = site_in(tmp_path / "site")
    backup = replace(config, state=shutil.copytree(config.state, tmp_path / "backup"))
    if is_behind:
        Steward(config).grant("chest", "ada")
    before = [contents(store) for store in config.stores]
    with pytest.raises(SetupError, match="are in use with the state in"):
        Steward(backup, for_switches=for_switches)
    assert [contents(store) for store in config.stores] == before
    assert is_whole(config)


def test_they_pass_another_sites_disk_and_leave_it_alone(tmp_path):
    config, south = site_in(tmp_path / "north"), site_in(tmp_path / "south", "south")
    before = contents(south.stores[0])
    mistaken = replace(config, stores=[south.stores[0], config.stores[1]])
    Steward(mistaken, for_switches=True).stop_releases(True)
    assert start(config).grants.releases_stopped() and contents(south.stores[0]) == before


def test_a_slow_change_of_a_grant_never_undoes_a_revocation(tmp_path, monkeypatch):
    (steward := start(config := site_in(tmp_path))).grant("chest", "ada", "aggregates")
    monkeypatch.setattr(steward, "_record", lambda *_: Steward(config).revoke("chest", "ada"))
    with pytest.raises(OperationFailed, match="changed or revoked meanwhile"):
        steward.grant("chest", "ada", expires=time.time() + 1000)
    assert not steward.grants.list()
