"""What researchers and files see of a steward's appends, withdrawals and deletions."""

import contextlib
import fcntl
import itertools
import os
import re
import shutil
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
import torch
import torch.nn.functional as F

import farpoint as fp
from farpoint import cli
from farpoint.cli.record_map import add_to_map
from farpoint.site.policy.steward import Steward
from farpoint.site.store import Batch
from tests.store.helpers import files_holding

SITE = "site-00"
_numbers = itertools.count()


@pytest.fixture(scope="module", params=["cached", "on disk"])
def cluster(request):
    settings = {} if request.param == "cached" else {"cache_bytes": 1}
    with fp.LocalCluster(1, rtt_ms=0, **settings) as running:
        yield running


@pytest.fixture
def site(cluster):
    with cluster.connect() as session:
        yield session.sites[SITE]


@pytest.fixture
def chest(cluster):
    """The name and the values of a new import."""
    number = next(_numbers)
    values = torch.randn(60, 8, generator=torch.Generator().manual_seed(100 + number))
    cluster.add_dataset(SITE, name := f"chest-{number}", fields_of(values))
    cluster.grant(SITE, name, release="aggregates")
    return name, values


def fields_of(values):
    return {"x": values, "y": (values[:, 0] > 0).long()}


def has_sum_of(pointer, values):
    return torch.equal(pointer.sum(0).cpu(), values.sum(0))


def is_lost(pointer):
    with pytest.raises(fp.ObjectLost, match="withdrawn"):
        pointer.sum().item()
    return True


def steward(cluster, *words):
    with pytest.raises(SystemExit) as exit_:
        cli.main(["site", *map(str, words), "--config", str(cluster.config_path(SITE))])
    return exit_.value.code


def test_an_append_leaves_pointers_grants_and_revisions_as_they_were(cluster, site, chest):
    name, values = chest
    before, x, more = site.datasets()[name], site.dataset(name)["x"], values[:15] + 1
    assert cluster.append(SITE, name, fields_of(more)) == range(60, 75)
    after = site.datasets()[name]
    assert (after.import_id, after.record_ids) == (before.import_id, [(0, 75)])
    assert has_sum_of(x, values)
    assert has_sum_of(site.dataset(name, revision=before.revision)["x"], values)
    assert has_sum_of(site.dataset(name)["x"], torch.cat([values, more]))
    cluster.withdraw(SITE, name, [70])
    assert has_sum_of(x, values)
    with pytest.raises(fp.ObjectLost):
        site.dataset(name, revision=after.revision)


def test_a_withdrawal_takes_what_held_the_record_and_nothing_else(cluster, site, chest):
    name, values = chest
    x = site.dataset(name)["x"]
    with_it, without, mean = x[5:30] * 1, x[30:] * 1, x.mean(0)
    site.save(f"{name}/with", {"x": with_it, "turned": x.T})
    site.save(f"{name}/without", {"x": without})
    site.save(f"{name}/mixed", {"one": x[7], "mean": mean})
    opened = site.dataset(f"{name}/with")["x"]
    site.save(f"{name}/second hand", {"x": opened})
    tokens = [fp.share(each) for each in (with_it, without)]
    assert len(files_holding(cluster.root, values[7])) == 9

    cluster.withdraw(SITE, name, [7])

    assert not files_holding(cluster.root, values[7])
    assert all(map(is_lost, (x, with_it, opened, site.dataset(f"{name}/mixed")["one"])))
    for lost in ("with", "second hand"):
        with pytest.raises(fp.ObjectLost, match="withdrawn"):
            site.dataset(f"{name}/{lost}")
    with pytest.raises(fp.ObjectLost):
        site.save(f"{name}/late", {"x": with_it})
    with cluster.connect() as other:
        with pytest.raises(fp.ObjectLost):
            other.adopt(tokens[0])
        assert has_sum_of(other.adopt(tokens[1]), values[30:])
    for kept in (without, site.dataset(f"{name}/without")["x"]):
        assert has_sum_of(kept, values[30:])
    for kept in (mean, site.dataset(f"{name}/mixed")["mean"]):
        assert torch.equal(kept.cpu(), values.mean(0))
    assert site.datasets()[name].record_ids == [(0, 7), (8, 60)]
    assert has_sum_of(site.dataset(name)["x"], torch.cat([values[:7], values[8:]]))


def test_saves_are_judged_by_the_row_numbers_of_their_own_time(cluster, site, chest):
    name, values = chest
    site.save(f"{name}/early", {"x": site.dataset(name)["x"][20:40]})
    cluster.withdraw(SITE, name, [0, 1])
    site.save(f"{name}/late", {"x": site.dataset(name)["x"][20:40]})
    site.save(f"{name}/late again", site.dataset(f"{name}/late"))
    cluster.withdraw(SITE, name, [21])
    assert has_sum_of(site.dataset(f"{name}/late again")["x"], values[22:42])
    cluster.withdraw(SITE, name, [41])
    assert not files_holding(cluster.root, values[21]) + files_holding(cluster.root, values[41])


@pytest.mark.parametrize("act", ["delete", "overwrite"])
def test_a_deletion_or_a_new_import_takes_the_records_from_saves_too(cluster, site, chest, act):
    name, values = chest
    x = site.dataset(name)["x"]
    site.save(f"{name}/split", {"x": x[:40]})
    site.save(f"{name}/mean", {"x": x.mean(0)})
    fp.share(x[:20])
    if act == "delete":
        assert steward(cluster, "delete", name, "--yes") == 0
    else:
        Steward(cluster.config(SITE)).add_dataset(name, fields_of(values + 1), overwrite=True)
    assert not files_holding(cluster.root, values[7])
    assert len(files_holding(cluster.root, values.mean(0))) == 2
    assert is_lost(x)
    with pytest.raises(fp.ObjectLost):
        site.dataset(f"{name}/split")
    site.delete(f"{name}/split")


@pytest.mark.parametrize("act", ["delete", "overwrite"])
def test_saved_aggregates_open_after_their_import_has_gone(cluster, site, chest, act):
    name, values = chest
    x, save = site.dataset(name)["x"], f"{name}/kept"
    total = sum(x[start : start + 5].sum(0) for start in range(0, 60, 5))
    site.save(save, {"mean": x.mean(0), "total": total, "centred": x - x.mean(0), "one": x[0]})
    expected = {"mean": values.mean(0), "total": total.cpu()}
    del x, total
    if act == "delete":
        assert steward(cluster, "delete", name, "--yes") == 0
        with pytest.raises(fp.AccessDenied, match="no grant"):
            site.dataset(save)
        assert steward(cluster, "grant", name, "researcher") == 1
        assert steward(cluster, "grant", name, "researcher", "--release", "aggregates") == 0
        assert name not in site.datasets()
    else:
        Steward(cluster.config(SITE)).add_dataset(name, fields_of(values + 1), overwrite=True)
    kept = site.dataset(save)
    assert is_lost(kept["centred"]) and is_lost(kept["one"])
    assert all(torch.equal(kept[field].cpu(), expected[field]) for field in expected)
    if act == "overwrite":
        new = site.dataset(name)["x"]
        assert has_sum_of(new * kept["mean"], (values + 1) * expected["mean"])
        with pytest.raises(fp.ReleaseRefused):
            (new[0] + kept["total"]).cpu()
    del kept
    assert steward(cluster, "revoke", name, "researcher") == 0
    with pytest.raises(fp.AccessDenied):
        site.dataset(save)


def test_the_command_withdraws_by_name_or_id(cluster, site, chest, tmp_path, capsys):
    name, _ = chest
    names, path = [f'p, "{number // 2}"' for number in range(60)], tmp_path / "map.csv"
    add_to_map(path, Batch("an earlier import", 0, 60, True), names[::-1])
    assert steward(cluster, "withdraw", name, names[4], "--map", path, "--yes") == 1
    add_to_map(path, Batch(site.datasets()[name].import_id, 0, 60, True), names)
    for wrong in ([], [names[4], "nobody", "--map", path], ["--id", 60], ["p"]):
        assert steward(cluster, "withdraw", name, *wrong, "--yes") == 1
    assert steward(cluster, "withdraw", name, "--row", 10, "--yes") == 2
    assert site.datasets()[name].record_ids == [(0, 60)]
    path.write_bytes(b"\xef\xbb\xbf" + path.read_bytes())
    assert steward(cluster, "withdraw", name, names[4], "--map", path, "--yes") == 0
    assert steward(cluster, "withdraw", name, "--id", 10, "--id", 12, "--yes") == 0
    assert site.datasets()[name].record_ids == [(0, 4), (6, 10), (11, 12), (13, 60)]
    assert "Withdrew 2 from" in capsys.readouterr().out
    assert not [
        each for each in cluster.root.rglob("*") if each.is_file() and b'p, "' in each.read_bytes()
    ]


@pytest.mark.parametrize("kept", ["live", "saved"])
def test_an_older_aggregate_takes_no_later_value_with_it(cluster, site, chest, kept):
    name, values = chest
    mean = site.dataset(name)["x"].mean(0)
    site.save(f"{name}/mean", {"mean": mean})
    cluster.withdraw(SITE, name, [17])
    mean = mean if kept == "live" else site.dataset(f"{name}/mean")["mean"]
    x = site.dataset(name)["x"]
    site.save(f"{name}/all", {"x": x - mean})
    site.save(f"{name}/cohort", {"x": x[20:40] - mean})
    cluster.withdraw(SITE, name, [20])
    centred = values[21:41] - values.mean(0)
    assert has_sum_of(site.dataset(f"{name}/cohort")["x"], centred)
    cluster.withdraw(SITE, name, [40])
    assert not files_holding(cluster.root, centred[-1])


def test_another_datasets_record_does_not_pass_for_one_withdrawn_earlier(cluster, site, chest):
    name, values = chest
    cluster.add_dataset(SITE, other := f"{name}-other", fields_of(values + 1))
    cluster.grant(SITE, other, release="aggregates")
    site.save(f"{name}/mean", {"mean": site.dataset(name)["x"].mean(0)})
    cluster.withdraw(SITE, name, [5])
    x = site.dataset(name)["x"] * site.dataset(f"{name}/mean")["mean"]
    site.save(f"{name}/both", {"x": torch.cat([x, site.dataset(other)["x"]])})
    assert len(site.dataset(f"{name}/both")["x"] + 1) == 119


def test_opening_during_a_withdrawal_keeps_no_old_pointer_alive(cluster, site, chest):
    name, _ = chest
    for record in range(4):
        old = site.dataset(name)["x"].clone()
        with ThreadPoolExecutor(1) as pool:
            withdrawing = pool.submit(cluster.withdraw, SITE, name, [record])
            while not withdrawing.done():
                site.dataset(name)
            withdrawing.result()
        assert is_lost(old)


def test_a_gather_by_a_paged_index_names_the_records_that_it_took():
    generator = torch.Generator().manual_seed(0)
    scans = torch.randint(1, 255, (70, 1 << 16), dtype=torch.uint8, generator=generator)
    with fp.LocalCluster(1, rtt_ms=0, cache_bytes=8 << 20, session_memory_bytes=64 << 20) as small:
        small.add_dataset(SITE, "chest", {"x": scans})
        small.grant(SITE, "chest", release="aggregates")
        with small.connect() as session:
            site = session.sites[SITE]
            site.save("order", {"at": torch.arange(70).flip(0)[:, None].repeat(1, 1 << 16)})
            turned = site.dataset("chest")["x"].gather(0, site.dataset("order")["at"])
            site.save("turned", {"x": turned})
        small.withdraw(SITE, "chest", [5])
        assert not files_holding(small.root, scans[5])


def trainer(session, name, **settings):
    torch.manual_seed(0)
    return fp.Trainer(
        session,
        torch.nn.Linear(8, 2),
        name,
        loss=lambda net, batch: F.cross_entropy(net(batch["x"]), batch["y"]),
        optimizer=lambda net: torch.optim.SGD(net.parameters(), 0.1),
        batch_size=16,
        **settings,
    )


@pytest.mark.parametrize("place", ["researcher", "sites"])
def test_training_carries_on_through_an_append_and_resumes_after_a_withdrawal(
    cluster, chest, tmp_path, place
):
    name, values = chest
    checkpoint = {"checkpoint": str(tmp_path / "run"), "checkpoint_at": place}
    with cluster.connect() as session:
        undisturbed, live = trainer(session, name), trainer(session, name, **checkpoint)
        undisturbed.fit(16, progress=False)
        live.fit(6, progress=False)
        cluster.append(SITE, name, fields_of(values[:20] + 1))
        live.fit(12, progress=False)
        resumed = trainer(session, name, **checkpoint)
        resumed.fit(16, progress=False)
        assert torch.equal(resumed.model().weight, undisturbed.model().weight)
        cluster.withdraw(SITE, name, [7])
        assert not files_holding(cluster.root, values[7])
        resumed = trainer(session, name, **checkpoint)
        assert torch.equal(resumed.model().weight, undisturbed.model().weight)
        resumed.fit(24, progress=False)
        assert resumed.step == 24


def test_stores_that_come_back_old_lose_the_records_again_before_the_site_answers(
    cluster, chest, tmp_path
):
    name, values = chest
    stores = cluster.config(SITE).stores
    with cluster.connect() as session:
        site = session.sites[SITE]
        site.save(f"{name}/split", {"x": site.dataset(name)["x"][:40]})
        shutil.copytree(stores[0], tmp_path / "backup")
        cluster.withdraw(SITE, name, [7])
        cluster.kill(SITE)
        for store in stores:
            shutil.rmtree(store)
            shutil.copytree(tmp_path / "backup", store)
        cluster.restart(SITE)
        assert not files_holding(cluster.root, values[7])
        session.reopen(site)
        assert has_sum_of(site.dataset(name)["x"], torch.cat([values[:7], values[8:]]))


@pytest.mark.timeout(120)
@pytest.mark.parametrize("restored", ["over one store", "in place of every store"])
def test_a_running_site_erases_what_an_older_backup_brings_back(tmp_path, restored):
    def is_gone(record):
        with contextlib.suppress(FileNotFoundError):
            return not any(files_holding(store, record) for store in stores)

    values = torch.randn(120, 8, generator=torch.Generator().manual_seed(0))
    with fp.LocalCluster(1, rtt_ms=0) as cluster, cluster.connect() as session:
        site, stores = session.sites[SITE], cluster.config(SITE).stores
        cluster.add_dataset(SITE, "chest", {"x": values[:60]})
        cluster.add_dataset(SITE, "knee", {"x": values[60:]})
        cluster.grant(SITE, "chest", release="aggregates")
        x = site.dataset("chest")["x"]
        site.save("split", {"with": x[:30], "without": x[30:]})
        shutil.copytree(stores[0], backup := tmp_path / "backup")
        shutil.rmtree(backup / "catalogue")
        cluster.withdraw(SITE, "chest", [7])
        assert steward(cluster, "delete", "knee", "--yes") == 0
        if restored == "over one store":
            subprocess.run(["cp", "-a", f"{backup}/.", stores[0]], check=True)
        else:
            with frozen(stores):
                for store in stores:
                    shutil.rmtree(store / "format-2" / "datasets")
                    shutil.copytree(backup / "format-2" / "datasets", store / "format-2/datasets")
        while not (is_gone(values[7]) and is_gone(values[60])):
            time.sleep(0.2)
        assert has_sum_of(site.dataset("split")["without"], values[30:60])
        assert has_sum_of(site.dataset("chest")["x"], torch.cat([values[:7], values[8:60]]))


@contextlib.contextmanager
def frozen(stores):
    """Holds every lock of theirs, so that the site repairs none from another meanwhile."""
    with contextlib.ExitStack() as stack:
        for store in sorted(stores):
            fcntl.lockf(
                stack.enter_context((store / "format-2" / "lock").open("r+")), fcntl.LOCK_EX
            )
        yield


def open_files_holding(cluster, values):
    """The executors' images in the cache, and their files that have lost their names."""
    content, found = values.numpy().tobytes(), []
    for pid in cluster.executor_pids(SITE):
        for path in Path(f"/proc/{pid}/fd").glob("*"):
            with contextlib.suppress(OSError):
                name = os.readlink(path)
                is_data = re.search(r"(farpoint-[0-9a-f]{32}|\.data) \(deleted\)", name)
                found += [name] if is_data and content in path.read_bytes() else []
    return found


@pytest.mark.timeout(60)
@pytest.mark.parametrize("save", ["replaced", "deleted"])
def test_a_pointer_to_one_field_of_a_save_keeps_no_record_of_another(cluster, site, chest, save):
    name, values = chest
    x = site.dataset(name)["x"]
    site.save(f"{name}/split", {"with": x[:30], "without": x[30:], "mean": x.mean(0)})
    opened = site.dataset(f"{name}/split")
    assert has_sum_of(opened["with"], values[:30])
    if save == "deleted":
        site.delete(f"{name}/split")
    else:
        site.save(f"{name}/split", {"mean": x.mean(0)}, overwrite=True)
    assert open_files_holding(cluster, values[7])
    cluster.withdraw(SITE, name, [7])
    assert not open_files_holding(cluster, values[7])
    assert is_lost(opened["with"])
    assert has_sum_of(opened["without"], values[30:])
    assert torch.equal(opened["mean"].cpu(), values.mean(0))


def test_a_save_with_more_fields_of_records_than_the_cache_takes_reads_whole(site, chest):
    name, values = chest
    x = site.dataset(name)["x"]
    site.save(f"{name}/rows", {"none": x[:0] * 1, **{str(at): x[at % 60] for at in range(100)}})
    opened = site.dataset(f"{name}/rows")
    assert has_sum_of(torch.cat([opened["none"] + 1, x]), values)
    rows = torch.stack([opened[str(at)] for at in range(100)])
    assert has_sum_of(rows, values[torch.arange(100) % 60])
