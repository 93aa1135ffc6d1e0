"""Each cure in the steward's guide, followed to the letter on a running site and a stopped one."""

import contextlib
import errno
import io
import os
import re
import shutil
import subprocess
from pathlib import Path

import numpy as np
import pytest
import torch
from msgspec.structs import replace

import farpoint as fp
from farpoint import cli
from farpoint.config import load_site_config, write_site_config
from farpoint.site import folders
from farpoint.site.memory.ledger import SLOTS
from farpoint.site.policy import sweeps
from farpoint.site.policy.steward import Steward
from farpoint.site.store._copies import key_of
from tests.catalogue.helpers import fail_in
from tests.catalogue.test_unknown_age import zero_start
from tests.steward.helpers import back_up, restore
from tests.steward.test_folders import start
from tests.steward.test_returning_disks import leave_a_write
from tests.store.helpers import data_files, files_holding, flip_byte, store_on

SITE = "site-00"
SCANS = torch.randn(24, 4096, generator=torch.Generator().manual_seed(0))
SMALL = SCANS[:, :8] + 1
GUIDE = Path(__file__).parents[2] / "docs" / "steward.md"
CURES = {}
"""By the first cell of their row in the guide."""


def cures(*rows):
    def register(function):
        for row in rows:
            CURES.setdefault(row, []).append(function)
        return function

    return register


class Scene:
    """A site with an import and a save. Each cure must leave both whole."""

    def __init__(self, cluster, is_running, monkeypatch):
        self.cluster, self.is_running, self.patch = cluster, is_running, monkeypatch
        self.path, self.root = cluster.config_path(SITE), cluster.root
        self.state, self.stores = cluster.config(SITE).state, cluster.config(SITE).stores
        self.expected = SCANS
        cluster.add_dataset(SITE, "chest", {"scans": SCANS})
        cluster.grant(SITE, "chest", release="aggregates")
        with cluster.connect() as session:
            session.sites[SITE].save("weights", {"w": torch.ones(3)})
        if not is_running:
            self.stop()

    def stop(self):
        self.cluster.kill(SITE)

    def start(self):
        self.cluster.restart(SITE)

    def carry_on(self):
        if self.is_running:
            self.start()

    def command(self, *words, config=None):
        """What it printed, if it failed."""
        with contextlib.redirect_stderr(io.StringIO()) as errors, pytest.raises(SystemExit) as end:
            cli.main(["site", *map(str, words), "--config", str(config or self.path)])
        return errors.getvalue() or "failed" if end.value.code else ""

    def do(self, *words):
        assert not self.command(*words)

    def sees(self, text):
        assert text in self.command("grant", "chest", "other")

    def set_stores(self, *stores):
        write_site_config(replace(load_site_config(self.path), stores=list(stores)), self.path)

    def import_again(self, *options):
        np.save(self.root / "scans.npy", SCANS.numpy())
        self.do("import", "chest", self.root / "scans.npy", *options)

    def mean(self):
        with self.cluster.connect() as session:
            return session.sites[SITE].dataset("chest")["scans"].mean(0).cpu()

    def check(self):
        if not self.is_running:
            self.start()
        assert torch.equal(self.mean(), self.expected.mean(0))
        with self.cluster.connect() as session:
            site = session.sites[SITE]
            assert site.dataset("weights")["w"].tolist() == [1, 1, 1]
            site.save("more", {"w": torch.ones(3)})
        self.do("audit", "--verify")


@cures('"There is no site in ..."')
def use_the_sites_own_settings(scene):
    copy = shutil.copy(scene.path, scene.root)
    assert "there is no site in" in scene.command("stop-releases", config=copy)
    made = load_site_config(copy)
    for folder in (made.state, *made.stores):
        folder.mkdir()
    assert not scene.command("claim", made.state, *made.stores, config=copy)
    assert not scene.command("datasets", config=copy)


@cures('"These stores are in use with the state in ..."')
def read_a_backup_and_move_state(scene):
    scene.stop()
    settings, copy = load_site_config(scene.path), scene.root / "backup.toml"
    for name in ("backup", "moved"):
        shutil.copytree(scene.state, scene.root / name, ignore=shutil.ignore_patterns("run"))
    scene.carry_on()
    write_site_config(backup := replace(settings, state=scene.root / "backup"), copy)
    assert "are in use with the state in" in scene.command("audit", config=copy)
    (empty := scene.root / "empty").mkdir()
    write_site_config(replace(backup, stores=[empty]), copy)
    assert not scene.command("audit", config=copy)
    scene.stop()
    write_site_config(replace(settings, state=scene.root / "moved"), scene.path)
    scene.sees("are in use with the state in")
    scene.state.rename(scene.root / "former")
    scene.carry_on()


@cures('"... does not exist"')
def mount_the_disk(scene):
    scene.stores[0].rename(scene.root / "unmounted")
    scene.sees("does not exist")
    (scene.root / "unmounted").rename(scene.stores[0])


@cures('"... does not exist"', '"... not on the disk that it was on"')
@cures("A disk has failed")
def claim_a_new_disk(scene):
    scene.patch.setattr(folders, "file_system_of", lambda _: b"another")
    shutil.rmtree(scene.stores[0])
    scene.sees("does not exist")
    scene.stores[0].mkdir()
    if not scene.is_running:
        # Only this process is told of another file system.
        scene.sees("is empty, and not on the disk that it was on")
    scene.do("claim", scene.stores[0])


@cures('"... belongs to the site ..."')
def take_out_another_sites_store(scene):
    south = scene.root / "south"
    with pytest.raises(SystemExit):
        cli.main(["site", "init", str(south), "--name", "south", "--listen", "127.0.0.1:1"])
    scene.set_stores(*scene.stores, south / "store")
    scene.sees("belongs to the site south")
    scene.set_stores(*scene.stores)
    scene.carry_on()
    assert [path.name for path in (south / "store").iterdir()] == ["belongs-to-south"]


@cures('"... holds a store, and no audit log"')
def swap_the_disks_back(scene):
    def swap():
        scene.state.rename(aside := scene.root / "aside")
        scene.stores[0].rename(scene.state)
        aside.rename(scene.stores[0])

    swap()
    assert "holds a store" in scene.command("withdraw", "chest", "--id", 0, "--yes")
    swap()


def disk_of_a_rehearsal(scene):
    scene.stop()
    copy = scene.root / "rehearsal"
    shutil.copytree(scene.path.parent, copy, ignore=shutil.ignore_patterns("run"))
    assert not scene.command("delete", "chest", "--yes", config=copy / "site.toml")
    scene.do("grant", "chest", "late")
    scene.carry_on()
    return copy / "store-0"


@cures('"The catalogues ... were changed apart"')
def move_away_what_is_not_believed(scene):
    scene.set_stores(*scene.stores, reused := disk_of_a_rehearsal(scene))
    scene.sees("were changed apart")
    scene.stop()
    reused.rename(scene.root / "not-believed")
    reused.mkdir()
    scene.carry_on()


@cures('"... has no catalogue to vouch for its datasets"')
def take_out_a_store_in_doubt(scene):
    scene.set_stores(*scene.stores, reused := disk_of_a_rehearsal(scene))
    shutil.rmtree(reused / "catalogue")
    scene.sees("has no catalogue to vouch for its datasets")
    scene.set_stores(*scene.stores)
    scene.carry_on()


@cures('"... has no catalogue to vouch for its datasets"')
def claim_a_store_in_doubt(scene):
    scene.stop()
    back_up(scene.stores, "old")
    scene.import_again("--overwrite")
    restore(scene.stores[1:], ["old"])
    shutil.rmtree(scene.stores[0] / "catalogue")
    scene.sees("has no catalogue to vouch for its datasets")
    scene.do("claim", scene.stores[0])
    scene.carry_on()


def damage_a_catalogue(scene):
    back_up(scene.stores[:1], "current")
    zero_start(scene.stores[0] / "catalogue" / "format-1.log", 8192)
    (scene.stores[0] / "catalogue" / "age").unlink()
    scene.sees("its start is damaged")
    if not scene.is_running:
        with pytest.raises(fp.SetupError, match="is damaged or unreadable"):
            scene.start()


@cures('"The catalogue ... is damaged or unreadable"', '"The site cannot write its catalogue"')
def restore_a_damaged_catalogue(scene):
    damage_a_catalogue(scene)
    subprocess.run(["cp", "-a", f"{scene.stores[0]}.current/.", scene.stores[0]], check=True)


@cures('"The catalogue ... is damaged or unreadable"')
def claim_a_damaged_catalogue(scene):
    damage_a_catalogue(scene)
    scene.do("claim", scene.stores[0])


@cures('"The site cannot write its catalogue"', "A disk has failed")
def take_out_a_failed_store(scene):
    shutil.rmtree(scene.stores[0])
    scene.stores[0].touch()
    scene.sees("Not a directory")
    scene.set_stores(scene.stores[1])
    scene.carry_on()


def copy_in_newer_files(scene, store):
    subprocess.run(["cp", "-a", store / "format-2", scene.stores[0]], check=True)
    scene.sees("that the site did not write")


@cures('"Files of this dataset that the site did not write ..."')
def take_out_a_store_with_another_sites_files(scene):
    copy_in_newer_files(scene, disk_of_a_rehearsal(scene))
    scene.set_stores(scene.stores[1])
    scene.carry_on()


@cures('"Files of this dataset that the site did not write ..."')
def remove_another_sites_files(scene):
    copy_in_newer_files(scene, disk_of_a_rehearsal(scene))
    scene.carry_on()
    named = re.search(r"format-\S+\*", scene.command("grant", "chest", "other"))[0]
    for path in scene.stores[0].glob(named):
        path.unlink()
    scene.carry_on()


@cures('"Files of this dataset that the site did not write ..."')
def restart_with_a_newer_backup(scene):
    scene.stop()
    back_up(every := [scene.state, *scene.stores], "old")
    scene.cluster._steward(SITE).append("chest", {"scans": SCANS})
    back_up(scene.stores[:1], "current")
    restore(every, ["old"] * 3)
    scene.start()
    if not scene.is_running:
        scene.stop()
    copy_in_newer_files(scene, Path(f"{scene.stores[0]}.current"))
    scene.carry_on()
    scene.expected = torch.cat([SCANS, SCANS])


def bring_back(scene, earlier, later, error):
    """The files of a change that a restore of the whole site undid. It gives the named ones."""
    scene.stop()
    back_up(every := [scene.state, *scene.stores], "old")
    earlier(scene.cluster._steward(SITE))
    back_up(scene.stores[:1], "undone")
    restore(every, ["old"] * 3)
    later(Steward(scene.cluster.config(SITE)))
    copied = f"{scene.stores[0]}.undone/format-2"
    subprocess.run(["cp", "-a", copied, scene.stores[0]], check=True)
    scene.start()
    if not scene.is_running:
        scene.stop()
    refusal = scene.command("grant", "chest", "other")
    assert error in refusal
    return list(scene.stores[0].glob(re.search(r"format-\S+\*", refusal)[0]))


def bring_back_an_import(scene):
    scene.expected = SCANS[1:]
    return bring_back(
        scene,
        lambda steward: steward.add_dataset("chest", {"scans": SCANS}, overwrite=True),
        lambda steward: steward.withdraw("chest", [0]),
        "an import of this name from before a restore",
    )


@cures('"A store holds an import of this name from before a restore ..."')
def remove_an_import_from_before_a_restore(scene):
    for path in bring_back_an_import(scene):
        path.unlink()
    scene.carry_on()


@cures('"A store holds an import of this name from before a restore ..."')
def claim_an_import_from_before_a_restore(scene):
    bring_back_an_import(scene)
    scene.do("claim", scene.stores[0])
    scene.carry_on()
    scene.do("withdraw", "chest", "--id", 0, "--yes")
    scene.do("grant", "chest", "researcher", "--release", "aggregates")


@cures('"A store holds other records than the site has appended ..."')
def remove_an_append_from_before_a_restore(scene):
    def append_with_the_clock_set_back(steward):
        with scene.patch.context() as patch:
            patch.setattr("time.time_ns", lambda: 0)
            steward.append("chest", {"scans": SCANS})

    def append(steward):
        steward.append("chest", {"scans": -SCANS})

    for path in bring_back(scene, append, append_with_the_clock_set_back, "other records"):
        path.unlink()
    scene.carry_on()
    scene.expected = torch.cat([SCANS, SCANS])


@cures("The log fails verification, and has a `loss` entry")
def accept_the_loss(scene):
    scene.stop()
    restore([scene.state], ["empty"])
    scene.carry_on()
    assert scene.command("audit", "--verify")
    scene.do("audit", "--accept-loss")


def lose_every_store(scene):
    scene.stop()
    back_up(scene.stores[:1], "current")
    restore(scene.stores, ["empty", "empty"])
    scene.carry_on()
    if scene.is_running:
        with pytest.raises(fp.ObjectLost):
            scene.mean()


@cures("`ObjectLost` for a dataset, which listings show as lost")
def restore_a_store(scene):
    lose_every_store(scene)
    subprocess.run(["cp", "-a", f"{scene.stores[0]}.current/.", scene.stores[0]], check=True)


@cures("`ObjectLost` for a dataset, which listings show as lost")
def import_and_save_again(scene):
    lose_every_store(scene)
    if not scene.is_running:
        scene.start()
    with scene.cluster.connect() as session:
        assert session.sites[SITE].datasets()["weights"].is_lost
        session.sites[SITE].save("weights", {"w": torch.ones(3)}, overwrite=True)
    if not scene.is_running:
        scene.stop()
    scene.import_again("--overwrite")


@cures("A disk is full")
def delete_a_save(scene):
    """`tests/store/test_faults.py` shows that deleting needs no room."""
    steward = scene.cluster._steward(SITE)
    steward.store.save("large", {"x": SCANS}, owner="researcher")
    before = len(data_files(*scene.stores))
    scene.do("datasets")
    scene.do("delete", "large", "--yes")
    assert len(data_files(*scene.stores)) == before - 2


@cures("You added a folder to `stores`")
def add_a_store(scene):
    (new := scene.root / "new").mkdir()
    scene.set_stores(*scene.stores, new)
    scene.start()
    scene.mean()
    assert torch.equal(store_on([new], new / "alone").open("chest").fields["scans"], SCANS)


def damage_every_copy(scene):
    back_up(scene.stores[:1], "current")
    for path in data_files(*scene.stores):
        if path.stat().st_size > SCANS.nbytes:
            flip_byte(path)


@cures("A block is damaged in every copy (`ObjectLost`)")
def withdraw_the_record(scene):
    damage_every_copy(scene)
    scene.do("withdraw", "chest", "--id", 0, "--yes")
    scene.expected = SCANS[1:]


@cures("A block is damaged in every copy (`ObjectLost`)")
def restore_the_block(scene):
    damage_every_copy(scene)
    subprocess.run(["cp", "-a", f"{scene.stores[0]}.current/.", scene.stores[0]], check=True)


@cures("A block is damaged in every copy (`ObjectLost`)")
def delete_and_import_again(scene):
    damage_every_copy(scene)
    scene.do("delete", "chest", "--yes")
    scene.import_again()
    scene.do("grant", "chest", "researcher", "--release", "aggregates")


def withdraw_in_spite_of(scene, text, fault, cure=lambda: None):
    """Records of "small" share a block, and the researcher has saved a copy of them."""

    def withdraw():
        return scene.command("withdraw", "small", "--id", 3, "--yes")

    scene.cluster.add_dataset(SITE, "small", {"x": SMALL})
    scene.cluster.grant(SITE, "small", release="aggregates")
    if not scene.is_running:
        scene.start()
    with scene.cluster.connect() as session:
        site = session.sites[SITE]
        site.save("copy", site.dataset("small"))
        held = site.dataset("small")["x"] + 0
        held.sum().item()
        if not scene.is_running:
            session.close()
            scene.stop()
        back_up(scene.stores[:1], "current")
        with pytest.MonkeyPatch.context() as patch:
            fault(patch)
            assert text in withdraw()
        if scene.is_running:
            with pytest.raises(fp.ObjectLost, match="withdrawn"):
                held.sum().item()
    cure()
    assert not withdraw()
    assert not any(files_holding(folder, SMALL[3]) for folder in (scene.state, *scene.stores))
    steward = scene.cluster._steward(SITE)
    assert torch.equal(steward.store.open("small").fields["x"], torch.cat([SMALL[:3], SMALL[4:]]))
    assert [each.event for each in steward.audit.entries()].count("withdraw") == 1


@cures("A disk is full")
def free_space_for_a_withdrawal(scene):
    def full(*_):
        raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC))

    def fill(patch):
        patch.setattr("farpoint.site.store._folder.Incoming.write", full)

    withdraw_in_spite_of(scene, "No space", fill)


def withdraw_with_a_damaged_save(scene, cure):
    def damage(_):
        for store in scene.stores:
            flip_byte(*store.glob(f"*/datasets/{key_of('copy')}/*.manifest"))

    withdraw_in_spite_of(scene, "cannot be read, so it may still hold them", damage, cure)


@cures("A session in a long kernel may still have them in memory")
def withdraw_once_the_kernel_has_ended(scene):
    def compute(patch):
        patch.setattr(sweeps, "WAIT_S_MAX", 0.1)
        marks.append(sweeps.SweepMark(scene.state / "run", SLOTS - 2))
        marks[0].move_to(0)

    marks = []
    withdraw_in_spite_of(scene, "in a long kernel", compute, lambda: marks[0].move_to(1 << 40))


@cures("A save cannot be read, so it may still hold the records")
def restore_the_save(scene):
    copy = ["cp", "-a", f"{scene.stores[0]}.current/.", scene.stores[0]]
    withdraw_with_a_damaged_save(scene, lambda: subprocess.run(copy, check=True))


@cures("A save cannot be read, so it may still hold the records")
def delete_the_save(scene):
    withdraw_with_a_damaged_save(scene, lambda: scene.do("delete", "copy", "--yes"))


@cures("An unknown dataset may still hold them")
def claim_the_unknown_dataset(scene):
    store_on([other := scene.root / "other"], scene.root).save("old", {"x": SMALL}, owner="ada")
    shutil.copytree(other / "format-2", scene.stores[0] / "format-2", dirs_exist_ok=True)
    withdraw = ("withdraw", "chest", "--id", "23", "--yes")
    assert "an unknown dataset may still hold them" in scene.command(*withdraw)
    scene.do("claim", scene.stores[0])
    scene.stop()
    scene.start()
    scene.do(*withdraw)
    scene.expected = SCANS[:23]


@cures('"A store that the site has run without holds a change ..."')
def remove_the_failed_write(scene):
    scene.stop()
    config = scene.cluster.config(SITE)
    leave_a_write(config, "overwrite", {"scans": -SCANS})
    start(replace(config, stores=config.stores[1:]))
    scene.carry_on()
    with pytest.raises(fp.ObjectLost, match="that the site has run without") as refusal:
        scene.cluster._steward(SITE).store.open("chest")
    next(scene.stores[0].glob(re.search(r"format-\S+\*", str(refusal.value))[0])).unlink()
    scene.stop()
    scene.start()


def withdraw_with_read_errors(scene, cure):
    def fail(patch):
        fail_in(patch, "preadv", scene.stores)

    withdraw_in_spite_of(scene, "share a block", fail, cure)


@cures("They share a block that a disk failed to read")
def withdraw_once_the_error_has_passed(scene):
    withdraw_with_read_errors(scene, lambda: None)


@cures("They share a block that a disk failed to read")
def replace_the_disk_that_failed_to_read(scene):
    def replace_it():
        scene.stores[0].rename(scene.root / "failed")
        scene.stores[0].mkdir()
        scene.do("claim", scene.stores[0])

    withdraw_with_read_errors(scene, replace_it)


@pytest.mark.parametrize("is_running", [True, False], ids=["running", "stopped"])
@pytest.mark.parametrize(
    "cure",
    dict.fromkeys(cure for found in CURES.values() for cure in found),
    ids=lambda cure: cure.__name__,
)
def test_a_cure_leaves_the_site_whole(cure, is_running, monkeypatch):
    with fp.LocalCluster(1, rtt_ms=0) as cluster:
        cure(scene := Scene(cluster, is_running, monkeypatch))
        scene.check()


def test_every_cure_in_the_guide_is_followed():
    tables = re.findall(r"\| (?:Cure[^|]*|What to do) \|\n.*\n((?:\|.*\n)+)", GUIDE.read_text())
    assert {row.split(" | ")[0][2:] for table in tables for row in table.splitlines()} == set(CURES)
