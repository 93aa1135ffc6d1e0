"""To a researcher with no grant, an import's name is like any unused one."""

import shutil

import pytest
import torch

import farpoint as fp
from farpoint.site.store import BESIDE
from farpoint.site.store._copies import key_of

SITE = "site-00"
SCANS = torch.arange(64.0).view(16, 4)


@pytest.fixture(scope="module")
def cluster():
    with fp.LocalCluster(1, rtt_ms=0, researcher_disk_bytes=100_000) as running:
        yield running


def outcomes(eve, bob, name):
    acts = [
        lambda: eve.dataset(name),
        lambda: eve.private(name),
        lambda: eve.delete(name),
        lambda: eve.save(name, {"w": torch.ones(100_000)}),
        lambda: eve.save(name, {"w": torch.ones(2)}),
        lambda: eve.save(name, {"w": torch.ones(2)}),
        lambda: eve.save(name, {"w": torch.zeros(2)}, overwrite=True),
        lambda: eve.dataset(name)["w"].tolist(),
        lambda: eve.dataset(name + BESIDE),
        lambda: eve.save(name + BESIDE, {"w": torch.ones(2)}),
        lambda: eve.private(name),
        lambda: [(each.name, each.owner) for each in eve.datasets().values()],
        lambda: bob.save(name, {"w": torch.ones(2)}),
        lambda: bob.dataset(name),
        lambda: eve.delete(name),
        lambda: eve.dataset(name),
        eve.datasets,
    ]
    for act in acts:
        try:
            outcome = act()
        except fp.FarpointError as error:
            outcome = type(error), str(error)
        yield str(outcome).replace(name, "NAME")


@pytest.mark.parametrize(("stem", "is_lost"), [("a", False), ("b", True), ("c" * 200, False)])
def test_nothing_tells_an_imports_name_from_an_unused_one(cluster, stem, is_lost):
    cluster.add_dataset(SITE, f"{stem}-1", {"x": SCANS})
    for store in cluster.config(SITE).stores if is_lost else ():
        shutil.rmtree(store / "format-2" / "datasets" / key_of(f"{stem}-1"))
    with cluster.connect("eve") as eve, cluster.connect("bob") as bob:
        sites = eve.sites[SITE], bob.sites[SITE]
        used, unused = (list(outcomes(*sites, f"{stem}-{number}")) for number in (1, 2))
    assert used == unused
    assert "[0.0, 0.0]" in used


def test_a_save_beside_an_import_keeps_its_name_and_harms_nothing(cluster):
    name = "d" * 256
    cluster.add_dataset(SITE, name, {"x": SCANS})
    with cluster.connect("ada") as ada, cluster.connect("cleo") as cleo:
        site = ada.sites[SITE]
        site.save(name, {"w": torch.ones(2)})
        cluster.grant(SITE, name, "ada", release="aggregates")
        assert site.datasets()[name].owner == "ada"
        assert site.dataset(name)["w"].tolist() == [1, 1]
        site.delete(name)
        assert torch.equal(site.dataset(name)["x"].sum(0).cpu(), SCANS.sum(0))
        with pytest.raises(fp.AccessDenied, match="taken"):
            site.save(name, {"w": torch.ones(2)}, overwrite=True)
        cleo.sites[SITE].save(name, {"w": torch.ones(2)})
        cluster._steward(SITE).delete_dataset(name)
        assert cleo.sites[SITE].dataset(name)["w"].tolist() == [1, 1]
        cluster._steward(SITE).delete_dataset(name + BESIDE)
        assert not cleo.sites[SITE].datasets()
