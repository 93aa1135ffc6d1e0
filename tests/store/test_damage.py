"""Copies that are damaged while a site runs, some of them while sessions have them open."""

import json
import os
import shutil
import signal

import pytest
import torch

import farpoint as fp
from farpoint.site.door.admin import query
from farpoint.site.store import Scrubber, Store, _chunks, _copies, _scrub, _store
from tests.simulation.conftest import ada, world
from tests.store.helpers import files, flip_byte, read_version, version
from tests.system.helpers import within

__all__ = ["ada", "world"]
VALUE = torch.arange(1.0, 101.0)


def data_files(*folders):
    return [path for path in files(*folders) if path.suffix == ".data"]


@pytest.fixture
def rot(monkeypatch):
    """Flips a bit and leaves no trace in the file's times, as a disk would."""
    monkeypatch.setattr(_store, "_fingerprint", lambda paths, found: repr(paths).encode())

    def flip(path, offset=3):
        status = path.stat()
        flip_byte(path, offset)
        os.utime(path, ns=(status.st_atime_ns, status.st_mtime_ns))

    return flip


def opened_copy(world, ada):
    site = ada.site("a")
    site.save("d", {"x": VALUE})
    pointer = site.dataset("d")["x"]
    assert torch.equal(pointer.cpu(), VALUE)
    return pointer, data_files(world.sites["a"].disk.root)[0]


WAYS_OUT = {
    "fetch": lambda client, x: x.cpu(),
    "result": lambda client, x: (x * 2).sum().item(),
    "transfer": lambda client, x: x.to(client.device("b")).cpu(),
    "shape": lambda client, x: x.nonzero(),
    "share": lambda client, x: fp.share(x),
    "save": lambda client, x: client.site("a").save("copy", {"x": x}),
}


@pytest.mark.parametrize("way", WAYS_OUT)
@pytest.mark.parametrize("damage", [flip_byte, lambda path: os.truncate(path, 10)])
def test_nothing_leaves_a_session_whose_open_copy_was_changed(world, ada, way, damage):
    x, path = opened_copy(world, ada)
    # No tick may come to the rescue.
    world.patch(world.sites["a"].executors[0].executor, "tick", lambda: None)
    damage(path)
    with pytest.raises(fp.ObjectLost, match="'d' was damaged"):
        WAYS_OUT[way](ada, x)
    site = ada.session.reopen("a")
    assert list(site.datasets()) == ["d"]
    assert torch.equal(site.dataset("d")["x"].cpu(), VALUE)


def test_damage_just_after_the_last_look_does_not_reach_a_transfer(world, ada):
    x, path = opened_copy(world, ada)
    (session,) = world.sites["a"].sessions.values()
    datasets = session.requests.datasets
    look = datasets.check

    def look_and_damage():
        look()
        if session.replies.undrained_bytes >= undrained_bytes + VALUE.nbytes:
            datasets.check = lambda: None
            flip_byte(path)

    undrained_bytes, datasets.check = session.replies.undrained_bytes, look_and_damage
    assert torch.equal(x.to(ada.device("b")).cpu(), VALUE)
    assert datasets.check is not look_and_damage
    ada.session.reopen("a")


def test_dropping_the_dataset_does_not_clear_what_was_computed_from_the_damage(world, ada):
    x, path = opened_copy(world, ada)
    flip_byte(path)
    x = x * 2
    world.run(3)
    with pytest.raises(fp.ObjectLost, match="damaged"):
        x.cpu()


def test_backups_overwrites_and_deletes_end_no_session(world, ada, tmp_path):
    x, path = opened_copy(world, ada)
    os.link(path, path.with_name("backup"))
    shutil.copy2(path, tmp_path / "backup")
    path.chmod(0o400)
    list(world.sites["a"].store.scrub())
    ada.site("a").save("d", {"x": VALUE * 2}, overwrite=True)
    ada.site("a").delete("d")
    world.run(1)
    assert torch.equal(x.cpu(), VALUE)


def test_the_scrub_ends_only_the_sessions_that_have_the_rotten_copy_open(world, ada, rot):
    x, path = opened_copy(world, ada)
    finished = world.connect("ada#2")
    total = finished.site("a").dataset("d")["x"].sum()
    world.run(1)
    rot(path)
    list(world.sites["a"].store.scrub())
    world.run(0.5)
    with pytest.raises(fp.ObjectLost, match="damaged"):
        x.cpu()
    assert total.item() == VALUE.sum()
    assert torch.equal(finished.site("a").dataset("d")["x"].cpu(), VALUE)


@pytest.mark.parametrize("victim", [0, 1])
@pytest.mark.parametrize("offset", [3, _chunks.SEGMENT_BYTES + 3], ids=["data", "hole"])
def test_the_scrub_repairs_rot_in_any_copy(store, folders, rot, victim, offset):
    zeros = torch.zeros(1).expand(_chunks.SEGMENT_BYTES // 2)
    store.save("d", {"x": VALUE, "zeros": zeros}, owner="ada")
    store.open("d")
    rot(data_files(folders[victim])[0], offset)
    list(store.scrub())
    fields = Store([folders[victim]], folders[victim] / "no run").open("d").fields
    assert torch.equal(fields["x"], VALUE)
    assert not fields["zeros"].any()


def test_rot_in_every_copy_is_an_error_and_stops_no_other_scrub(store, folders, rot):
    for name in "abc":
        store.save(name, version(1), owner="ada")
    lost = store.open("b")
    for path in data_files(*folders):
        if path.stem == lost.version or folders[0] in path.parents:
            rot(path)
    list(store.scrub())
    assert lost.watch.is_condemned()
    with pytest.raises(fp.ObjectLost, match="every copy"):
        store.open("b")
    shutil.rmtree(folders[1])
    assert [read_version(store, name) for name in "ac"] == [1, 1]


def test_a_write_just_after_a_copy_was_read_is_not_taken_for_verified(store, folders, monkeypatch):
    store.save("d", version(1), owner="ada")
    verify, victims = _copies.Copies.verify_and_repair, data_files(folders[0])

    def verify_then_damage(*given):
        verify(*given)
        if victims:
            flip_byte(victims.pop())

    monkeypatch.setattr(_copies.Copies, "verify_and_repair", verify_then_damage)
    assert read_version(store) == 1


def test_one_scrubber_goes_on_where_another_stopped_and_then_rests(store, tmp_path, monkeypatch):
    for name in "abcd":
        store.save(name, version(1), owner="ada")
    reads, is_intact = [], _store.is_intact
    monkeypatch.setattr(_store, "is_intact", lambda *at: reads.append(at[0]) or is_intact(*at))
    first = Scrubber(store, tmp_path / "run").steps()
    assert next(first) == pytest.approx(_scrub.REST_S, abs=60)
    next(first)
    assert len(list(Scrubber(store, tmp_path / "run").steps())) == 1 + 3
    assert len(reads) == len(set(reads)) == 8
    assert len(list(Scrubber(store, tmp_path / "run").steps())) == 1 + 4


def test_a_real_site_gives_no_value_from_a_truncated_copy():
    value = torch.arange(1_000_000.0)
    with fp.LocalCluster(1, rtt_ms=0) as cluster:
        session = cluster.connect()
        site, stores = session.sites["site-00"], cluster.config("site-00").stores
        site.save("d", {"x": value})
        x = site.dataset("d")["x"]
        os.truncate(data_files(*stores)[0], 5000)
        with pytest.raises(fp.ObjectLost):
            x.max().item()
        session.reopen(site)
        assert torch.equal(site.dataset("d")["x"].cpu(), value)
        session.close()


def test_a_real_sites_executor_takes_up_the_scrub():
    with fp.LocalCluster(1, rtt_ms=0) as cluster:
        cluster.add_dataset("site-00", "d", {"x": VALUE})
        config = cluster.config("site-00")
        good, bad = data_files(*config.stores)
        flip_byte(bad)
        progress = config.run_dir / "scrub"
        assert within(60, progress.exists)
        progress.write_text('{"due_at": 0}')
        # The executor that has the turn is resting, and its successor reads the note afresh.
        session = cluster.connect()
        session.sites["site-00"].status()
        os.kill(query(config).sessions[0].executor, signal.SIGKILL)
        session.close()
        assert within(60, lambda: json.loads(progress.read_text())["due_at"] > 0)
        assert bad.read_bytes() == good.read_bytes()
