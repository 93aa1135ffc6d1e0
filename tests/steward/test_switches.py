"""Revoking, blocking and stopping take effect whichever one disk has failed."""

import contextlib
import errno
import os
import shutil
import threading
import time

import pytest
from msgspec.structs import replace

from farpoint.cli.shared import steward_of
from farpoint.config import write_site_config
from farpoint.errors import OperationFailed, SetupError
from farpoint.site.policy import audit_chain
from farpoint.site.policy.steward import Steward
from farpoint.site.store import Scrubber
from tests.steward.helpers import back_up, config_in, restore
from tests.steward.test_folders import contents, is_whole, site_in, start
from tests.steward.test_stopped_holders import in_a_process


@contextlib.contextmanager
def failing(folder, fault, calls=("open", "stat", "pread", "pwrite"), itself=False):
    def wrap(call):
        def wrapped(file, *rest, **options):
            path = os.readlink(f"/proc/self/fd/{file}") if isinstance(file, int) else str(file)
            if path.startswith(f"{folder}/") or (itself and path == str(folder)):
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
        for name in calls:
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


SWITCHES = (
    lambda steward: steward.stop_releases(True),
    lambda steward: steward.revoke("chest", "ada"),
    lambda steward: steward.block("eve"),
)


def are_all_set(config):
    grants = Steward(config).grants
    return (grants.releases_stopped(), grants.list(), grants.blocked()) == (True, [], ["eve"])


@pytest.mark.timeout(60)
def test_they_pass_a_file_server_that_answers_nothing(tmp_path):
    start(config := site_in(tmp_path)).grant("chest", "ada")
    write_site_config(config, tmp_path / "site.toml")
    calls = ("open", "stat", "lstat", "listdir", "scandir")
    with failing(config.stores[0], "hangs", calls, itself=True):
        for act in SWITCHES:
            act(steward_of(tmp_path / "site.toml", for_switches=True))
    assert are_all_set(config)


@pytest.mark.timeout(60)
@pytest.mark.parametrize("act", range(3))
def test_they_return_while_the_log_hangs_in_a_write(tmp_path, monkeypatch, act):
    def run():
        monkeypatch.setattr(audit_chain, "_insert", lambda *_: time.sleep(50))
        monkeypatch.setattr("farpoint.site.policy.steward._LOGGING_S_MAX", 2)
        with (
            failing(config.state, "hangs", ("pwrite", "fsync")),
            pytest.raises(OperationFailed, match="it has taken effect"),
        ):
            SWITCHES[act](Steward(config, for_switches=True))

    config = config_in(tmp_path)
    in_a_process(lambda: start(site_in(tmp_path)).grant("chest", "ada"))
    in_a_process(run)
    (site := start(config)).acts.finish()
    [entry] = list(site.audit.entries())[2:]
    assert entry.event == ("stop-releases", "revoke", "block")[act]


@pytest.mark.timeout(60)
@pytest.mark.parametrize("second", ["hangs", "away"])
@pytest.mark.parametrize("order", [1, -1])
def test_two_slow_moments_never_part_the_catalogue(tmp_path, order, second):
    (config := site_in(tmp_path)).stores.pop()
    start(config).grant("chest", "ada")
    faults = [(config.stores[0], "hangs"), (config.state, second)][::order]
    for (folder, fault), act in zip(faults, SWITCHES[1:], strict=True):
        with failing(folder, fault), contextlib.suppress(OperationFailed):
            act(Steward(config, for_switches=True))
    Steward(config, for_switches=True).stop_releases(True)
    assert are_all_set(config) and is_whole(config)
    assert Steward(config).audit.verify().problem is None


def revoke_past_a_slow_store(config):
    start(config).grant("chest", "ada")
    back_up([config.state], "old")
    with failing(config.stores[0], "hangs"):
        Steward(config, for_switches=True).revoke("chest", "ada")


@pytest.mark.timeout(60)
@pytest.mark.parametrize("is_finished_first", [False, True])
def test_the_entry_of_one_that_passed_a_slow_store_is_not_lost_unseen(tmp_path, is_finished_first):
    in_a_process(lambda: revoke_past_a_slow_store(site_in(tmp_path)))
    config = config_in(tmp_path)
    if is_finished_first:
        in_a_process(lambda: Steward(config).acts.finish())
    restore([config.state], ["old"])
    (site := start(config)).acts.finish()
    events = [entry.event for entry in site.audit.entries()]
    assert events[-1] == ("loss" if is_finished_first else "revoke")


@pytest.mark.timeout(60)
def test_a_running_site_gives_a_slow_store_the_switch_that_passed_it(tmp_path):
    (config := site_in(tmp_path)).stores.pop()
    revoke_past_a_slow_store(config)
    Scrubber(Steward(config).store, config.run_dir).rest(0.5)
    restore([config.state], ["old"])
    assert not Steward(config).grants.list()
