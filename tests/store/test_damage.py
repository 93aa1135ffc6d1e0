"""Copies and shares that are damaged while a site runs, some while sessions have them open."""

import errno
import json
import os
import shutil

import pytest
import torch

import farpoint as fp
from farpoint.site.store import Scrubber, _scrub, _segment
from tests.simulation.conftest import ada, world
from tests.store.helpers import data_files, flip_byte, read_version, store_on, version
from tests.system.helpers import within
from tests.system.test_keeper import keepers

__all__ = ["ada", "world"]
VALUE = torch.arange(1.0, 101.0)


def opened_copies(world, ada):
    site = ada.site("a")
    site.save("d", {"x": VALUE})
    return site.dataset("d")["x"], data_files(world.sites["a"].disk.root)


def through_a_save(client, x):
    client.site("a").save("copy", {"x": x})
    return client.site("a").dataset("copy")["x"].cpu()


WAYS_OUT = {
    "fetch": lambda client, x: x.cpu(),
    "result": lambda client, x: (x * 1).cpu(),
    "transfer": lambda client, x: x.to(client.device("b")).cpu(),
    "shape": lambda client, x: x[x > 0].cpu(),
    "share": lambda client, x: client.session.adopt(fp.share(x, lifetime_s=1)).cpu(),
    "save": through_a_save,
}
DAMAGE = {"flipped": flip_byte, "cut": lambda path: os.truncate(path, 10)}


@pytest.mark.parametrize("way", WAYS_OUT)
@pytest.mark.parametrize("damage", DAMAGE)
@pytest.mark.parametrize("was_read", [False, True])
def test_damage_to_an_open_copy_changes_no_value(world, ada, way, damage, was_read):
    x, (first, _) = opened_copies(world, ada)
    if was_read:
        x.cpu()
    DAMAGE[damage](first)
    assert torch.equal(WAYS_OUT[way](ada, x), VALUE)


@pytest.mark.parametrize("way", WAYS_OUT)
@pytest.mark.parametrize("damage", DAMAGE)
def test_nothing_leaves_that_is_damaged_in_every_copy(world, ada, way, damage):
    x, copies = opened_copies(world, ada)
    for path in copies:
        DAMAGE[damage](path)
    with pytest.raises(fp.ObjectLost, match=r"'d' .* damaged"):
        WAYS_OUT[way](ada, x)
    assert list(ada.site("a").datasets()) == ["d"]


def test_no_flipped_byte_in_any_file_gives_a_wrong_value(store, folders):
    store.save("d", version(1), owner="ada")
    paths = sorted(data_files(folders[0])[0].parent.iterdir())
    twins = [folders[1] / path.relative_to(folders[0]) for path in paths]
    for pair in zip(paths, twins, strict=True):
        content = pair[0].read_bytes()
        for offset in range(0, len(content), 3):
            flip_byte(pair[0], offset)
            assert read_version(store) == 1
            for path in pair:
                path.write_bytes(content)
                flip_byte(path, offset)
            try:
                assert read_version(store) == 1
                is_padding = pair[0].suffix == ".data" and content[offset] == 0
                assert is_padding
            except fp.ObjectLost:
                pass
            for path in pair:
                path.write_bytes(content)


def test_copies_damaged_in_different_records_are_merged(store, folders):
    values = torch.randn(4, 5000)
    store.save("d", {"x": values}, owner=None)
    for row, path in enumerate(data_files(*folders)):
        flip_byte(path, row * values[0].nbytes)
    assert torch.equal(store.open("d").fields["x"], values)


def test_a_file_or_a_record_in_the_wrong_place_is_damage(store, folders):
    store.save("other", {"x": torch.zeros(2, 5000)}, owner=None)
    others = data_files(*folders)
    store.save("d", {"x": torch.ones(2, 5000)}, owner=None)
    for path in set(data_files(*folders)).difference(others):
        shutil.copy(others[0], path)
    with pytest.raises(fp.ObjectLost):
        store.open("d").readers["x"].rows([0])


def test_a_disk_that_fails_to_read_is_passed_over(store, folders, monkeypatch):
    def read(descriptor, *given, preadv=os.preadv):
        if os.readlink(f"/proc/self/fd/{descriptor}").startswith(str(folders[0])):
            raise OSError(errno.EIO, os.strerror(errno.EIO))
        return preadv(descriptor, *given)

    store.save("d", version(1), owner="ada")
    monkeypatch.setattr(os, "preadv", read)
    assert read_version(store) == 1


@pytest.mark.parametrize("part", ["value", "about"])
@pytest.mark.parametrize("elements", [64, 1 << 19])
def test_a_damaged_share_is_refused_and_an_adopted_one_is_out_of_reach(world, ada, part, elements):
    value = torch.full((elements,), 3.0)
    token = fp.share(value.to(ada.device("a")), lifetime_s=5)
    adopted = ada.session.adopt(token)
    (path,) = (each for each in world.sites["a"].share_files if each.suffix == f".{part}")
    flip_byte(path, path.stat().st_size - 2)
    with pytest.raises(fp.ObjectLost, match="damaged"):
        ada.session.adopt(token)
    assert torch.equal(adopted.cpu(), value)


def test_backups_overwrites_and_deletes_disturb_no_pointer(world, ada, tmp_path):
    x, (path, _) = opened_copies(world, ada)
    os.link(path, path.with_name("backup"))
    shutil.copy2(path, tmp_path / "backup")
    path.chmod(0o400)
    list(world.sites["a"].store.scrub())
    ada.site("a").save("d", {"x": VALUE * 2}, overwrite=True)
    ada.site("a").delete("d")
    world.run(1)
    assert torch.equal(x.cpu(), VALUE)


@pytest.mark.parametrize("victim", [0, 1])
@pytest.mark.parametrize(
    "offset", [3, 40 << 20, (64 << 20) + 500], ids=["data", "hole", "checksum"]
)
def test_the_scrub_repairs_rot_in_any_copy(store, folders, victim, offset):
    store.save("d", {"x": VALUE, "zeros": torch.zeros(1).expand(16 << 20)}, owner="ada")
    flip_byte(data_files(folders[victim])[0], offset)
    list(store.scrub())
    fields = store_on([folders[victim]], folders[victim] / "alone").open("d").fields
    assert torch.equal(fields["x"], VALUE)
    assert not fields["zeros"].any()


def test_rot_in_every_copy_is_an_error_and_stops_no_other_scrub(store, folders):
    for name in "abc":
        store.save(name, version(1), owner="ada")
    for path in data_files(*folders):
        if path.stem == store.describe("b").version or folders[0] in path.parents:
            flip_byte(path)
    list(store.scrub())
    with pytest.raises(fp.ObjectLost, match="every copy"):
        read_version(store, "b")
    shutil.rmtree(folders[1])
    assert [read_version(store, name) for name in "ac"] == [1, 1]


def test_one_scrubber_goes_on_where_another_stopped_and_then_rests(store, tmp_path, monkeypatch):
    for name in "abcd":
        store.save(name, {"x": VALUE}, owner="ada")
    reads, bad_on_disk = [], _segment._bad_on_disk
    monkeypatch.setattr(_segment, "_bad_on_disk", lambda *at: reads.append(at) or bad_on_disk(*at))
    first = Scrubber(store, tmp_path / "run").steps()
    assert next(first) == pytest.approx(_scrub.REST_S, abs=60)
    next(first)
    assert len(list(Scrubber(store, tmp_path / "run").steps())) == 1 + 3
    assert len(reads) == len(set(reads)) == 8
    assert len(list(Scrubber(store, tmp_path / "run").steps())) == 1 + 4


def test_an_empty_folder_gets_its_copies_before_the_scrub_rests(store, folders, tmp_path):
    store.save("d", version(1), owner="ada")
    shutil.rmtree(folders[1])
    next(Scrubber(store, tmp_path / "run").steps())
    shutil.rmtree(folders[0])
    assert read_version(store) == 1


def test_a_real_site_reads_on_when_an_open_copy_is_cut_short():
    value = torch.arange(1_000_000.0)
    with fp.LocalCluster(1, rtt_ms=0) as cluster, cluster.connect() as session:
        site, stores = session.sites["site-00"], cluster.config("site-00").stores
        site.save("d", {"x": value})
        x = site.dataset("d")["x"]
        os.truncate(data_files(*stores)[0], 5000)
        assert torch.equal(x.cpu(), value)


def test_a_real_sites_next_keeper_takes_up_the_scrub():
    with fp.LocalCluster(1, rtt_ms=0) as cluster:
        cluster.add_dataset("site-00", "d", {"x": VALUE})
        config = cluster.config("site-00")
        good, bad = data_files(*config.stores)
        flip_byte(bad)
        progress = config.run_dir / "scrub"
        assert within(60, progress.exists)
        progress.write_text('{"due_at": 0}')
        # The keeper that has the turn is resting, and its successor reads the note afresh.
        with cluster.connect() as session:
            session.sites["site-00"].status()
            (keeper,) = keepers(cluster)
        keeper.kill()
        assert within(60, lambda: json.loads(progress.read_text())["due_at"] > 0)
        assert bad.read_bytes() == good.read_bytes()
