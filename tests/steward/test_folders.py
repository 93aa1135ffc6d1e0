"""A folder says whose it is, and nothing makes a site or a store by accident."""

import contextlib
import itertools
import os
import shutil

import pytest
import torch
from msgspec.structs import replace

from farpoint.config import load_site_config, write_site_config
from farpoint.errors import OperationFailed, SetupError
from farpoint.site import folders
from farpoint.site.catalogue import Embedded, embedded
from farpoint.site.folders import Folders
from farpoint.site.policy.recovery import recover_policy
from farpoint.site.policy.steward import Steward
from tests.steward.helpers import config_in, restore
from tests.steward.test_migration import CHANGES, CRASHED
from tests.store import first_release, second_release, test_migration
from tests.store.helpers import data_files, exit_code, start_process

OURS = torch.arange(64.0).view(16, 4)


def start(config):
    """What a site does with its folders before it answers."""
    steward = Steward(config)
    recover_policy(config.state, steward.catalogue, steward.audit)
    steward.store.recover()
    return steward


def site_in(folder, name="north", values=OURS):
    Folders(config := replace(config_in(folder), name=name)).create()
    start(config).add_dataset("chest", {"x": values})
    return config


def is_whole(config):
    return torch.equal(start(config).store.open("chest").fields["x"], OURS)


def contents(folder):
    return {path: path.is_file() and path.read_bytes() for path in folder.rglob("*")}


@pytest.fixture
def north(tmp_path):
    return site_in(tmp_path / "north")


@pytest.mark.parametrize("lacks", ["nothing", "catalogue", "belongs-to-south"])
def test_another_sites_store_is_refused_and_left_alone(north, tmp_path, lacks):
    foreign = site_in(tmp_path / "south", "south", OURS + 1).stores[0]
    if lacks != "nothing":
        (foreign / lacks).rename(tmp_path / "moved")
    before = contents(foreign)
    with pytest.raises(SetupError, match=r"belongs to the site south|changed apart"):
        start(replace(north, stores=[*north.stores, foreign]))
    assert contents(foreign) == before
    assert is_whole(north)


def test_another_sites_store_serves_no_new_or_emptied_site(north, tmp_path):
    south = replace(config_in(tmp_path / "south"), name="south", stores=north.stores[:1])
    south.state.mkdir(parents=True)
    for act in (Folders(south).create, lambda: start(south)):
        with pytest.raises(SetupError, match="belongs to the site north"):
            act()
    with pytest.raises(SetupError, match="belongs to the site north"):
        Embedded.claim(south, north.stores[0])


def test_a_disk_of_another_site_in_format_1_is_refused(north, tmp_path):
    foreign, _ = test_migration.unpack(tmp_path / "south")
    before = contents(foreign)
    with pytest.raises(SetupError, match="no catalogue to vouch"):
        start(replace(north, stores=[*north.stores, foreign]))
    assert contents(foreign) == before


@pytest.mark.parametrize(
    "rehearse",
    [
        lambda steward: steward.delete_dataset("chest"),
        lambda steward: steward.withdraw("chest", [3]),
        lambda steward: steward.add_dataset("chest", {"x": OURS + 1}, overwrite=True),
    ],
    ids=["delete", "withdraw", "overwrite"],
)
@pytest.mark.parametrize(
    "meanwhile",
    [start, lambda config: Steward(config).block("eve"), lambda config: None],
    ids=["started", "changed", "untouched"],
)
def test_what_was_done_to_a_copy_of_the_site_never_reaches_it(north, tmp_path, rehearse, meanwhile):
    shutil.copytree(tmp_path / "north", tmp_path / "copy")
    rehearse(Steward(copy := config_in(tmp_path / "copy")))
    meanwhile(north)
    joined = replace(north, stores=[*north.stores, copy.stores[0]])
    with pytest.raises(SetupError, match="changed apart"):
        start(joined)
    shutil.rmtree(copy.stores[0] / "catalogue")
    with pytest.raises(SetupError, match="no catalogue to vouch"):
        start(joined)
    with pytest.raises(OperationFailed, match="no catalogue to vouch"):
        Steward(joined).store.describe("chest")
    assert is_whole(north)


def test_a_store_that_lost_only_its_catalogue_catches_up(north):
    shutil.rmtree(north.stores[0] / "catalogue")
    assert is_whole(north)


def test_a_missing_store_is_never_made_and_stops_no_revocation(north, tmp_path):
    running = start(north)
    north.stores[0].rename(tmp_path / "away")
    with pytest.raises(SetupError, match="mount its disk"):
        start(north)
    for steward in (running, Steward(north)):
        with pytest.raises(OperationFailed, match="mount its disk"):
            steward.add_dataset("knees", {"x": OURS})
        steward.stop_releases(True)
    assert not north.stores[0].exists()
    (tmp_path / "away").rename(north.stores[0])
    assert is_whole(north) and start(north).grants.releases_stopped()


@pytest.mark.parametrize("which", [0, 1])
def test_a_mount_point_without_its_disk_is_refused_until_claimed(north, monkeypatch, which):
    restore([folder := [north.state, *north.stores][which]], ["empty"])
    monkeypatch.setattr(folders, "file_system_of", lambda _: b"another")
    with pytest.raises(SetupError, match="not on the disk that it was on"):
        start(north)
    assert not os.listdir(folder)
    Embedded.claim(north, folder)
    assert is_whole(north)


@pytest.mark.parametrize("do_folders_exist", [False, True])
def test_a_copy_of_the_settings_makes_no_site(north, tmp_path, do_folders_exist):
    copy = config_in(tmp_path / "home")
    for folder in (copy.state, *copy.stores) if do_folders_exist else ():
        folder.mkdir(parents=True)
    before = contents(tmp_path)
    with pytest.raises(SetupError, match="there is no site"):
        Steward(copy)
    with pytest.raises(SetupError, match="does not exist"):
        Steward(replace(north, state=tmp_path / "state"))
    assert contents(tmp_path) == before


def test_a_link_to_the_settings_reaches_the_site(north, tmp_path):
    write_site_config(north, path := tmp_path / "north" / "site.toml")
    (tmp_path / "site.toml").symlink_to(path)
    assert load_site_config(tmp_path / "site.toml").state == north.state


def test_stores_that_share_their_files_are_refused(north):
    shutil.rmtree(north.stores[1])
    shutil.copytree(*north.stores, copy_function=os.link)

    def refused():
        with pytest.raises(SetupError, match="shares its files"):
            start(north)

    process = start_process(refused)
    process.join(60)
    process.kill()
    assert exit_code(process) == 0


def test_the_first_releases_commands_cannot_lock_their_grants(north):
    with pytest.raises(IsADirectoryError):
        os.open(north.state / "grants.lock", os.O_RDWR | os.O_CREAT)


RELEASES = {
    "format 1": (test_migration.unpack, first_release.CHEST["scans"]),
    "format 2": (second_release.unpack, second_release.KEPT),
    "0.2.0": (lambda root: second_release.unpack(root, "174b1c1"), second_release.KEPT),
}


def released_site(root, release):
    RELEASES[release][0](root)
    home = root / first_release.SITE
    name = first_release.SITE if release == "0.2.0" else "north"
    return replace(config_in(home), name=name, stores=[home / "store-0", home / "store-1"])


@pytest.mark.parametrize("gone", ["folder", "mount"])
def test_a_disk_that_goes_during_a_save_takes_no_later_one(tmp_path, monkeypatch, gone):
    def going_before(call):
        def wrapped(*arguments, **options):
            if next(calls) == point:
                disk.rename(disk.with_name("away"))
                if gone == "mount":
                    disk.mkdir()
            return call(*arguments, **options)

        return wrapped

    def file_system_of(folder):
        return b"another" if folder == disk and disk.with_name("away").exists() else b"own"

    monkeypatch.setattr(os, "fsync", lambda _: None)
    for module in (folders, embedded):
        monkeypatch.setattr(module, "file_system_of", file_system_of)
    for point in itertools.count():
        config = config_in(tmp_path / str(point))
        Folders(config := replace(config, stores=[disk := config.stores[0]])).create()
        store, calls = start(config).store, itertools.count()
        with monkeypatch.context() as patch, contextlib.suppress(OperationFailed):
            for name in ("stat", "open"):
                patch.setattr(os, name, going_before(getattr(os, name)))
            store.save("first", {"x": OURS}, owner="ada")
        if not disk.with_name("away").exists():
            break
        with pytest.raises(OperationFailed):
            store.save("second", {"x": OURS}, owner="ada")
        assert disk.exists() == (gone == "mount") and not data_files(disk), point
    assert point > 50


@pytest.mark.parametrize(
    ("release", "part", "every"),
    [*((each, "policy", 1) for each in RELEASES), ("format 1", "stores", 13)],
)
def test_an_upgrade_that_is_killed_at_any_point_loses_nothing(
    tmp_path, monkeypatch, release, part, every
):
    def upgrade(config, fatal_call):
        calls = itertools.count()

        def wrap(call):
            return lambda *a, **k: os._exit(CRASHED) if next(calls) == fatal_call else call(*a, **k)

        for name in CHANGES:
            setattr(os, name, wrap(getattr(os, name)))
        steward = Steward(config)
        recover_policy(config.state, steward.catalogue, steward.audit)
        if part == "stores":
            steward.store.recover()

    def holdings(steward):
        names = [(each.name, each.version, each.fields) for each in steward.store.list()]
        return names, steward.grants.list(), steward.catalogue.scan("budgets/")

    # A kill loses nothing that was written, and these are many starts.
    monkeypatch.setattr(os, "fsync", lambda _: None)
    expected = holdings(start(released_site(tmp_path / "whole", release)))
    for fatal_call in itertools.count(0, every):
        config = released_site(tmp_path / "site", release)
        code = exit_code(start_process(upgrade, config, fatal_call))
        assert holdings(steward := start(config)) == expected
        assert torch.equal(steward.store.open("chest").fields["scans"], RELEASES[release][1])
        assert steward.audit.verify().problem is None
        assert all((each / f"belongs-to-{config.name}").exists() for each in Folders(config).paths)
        shutil.rmtree(tmp_path / "site")
        if code != CRASHED:
            break
    assert code == 0 and fatal_call > 15


@pytest.mark.parametrize("release", RELEASES)
def test_a_store_from_before_the_upgrade_comes_back(tmp_path, release):
    config, backup = (released_site(tmp_path / name, release) for name in ("site", "backup"))
    start(config).withdraw("chest", [0])
    shutil.rmtree(config.stores[0])
    backup.stores[0].rename(config.stores[0])
    found = start(config).store.open("chest").fields["scans"]
    assert torch.equal(found, RELEASES[release][1][1:])
