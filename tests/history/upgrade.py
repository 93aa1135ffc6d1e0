"""Upgrades sites of release 0.1.0, for someone else to cut the power meanwhile, and checks them.

Run `make ROOT` with that release, copy the root as often as needed, and sync. Then run
`migrate ROOT...` after every power loss, and `check ROOT...` at the end.
"""

import sys
import time
from pathlib import Path

import torch

import farpoint as fp

SITE, IMPORTS, RECORDS = "site-00", 12, 64
RELEASES = 5


def scans_of(number):
    return torch.randn(RECORDS, 2048, generator=torch.Generator().manual_seed(number))


def cluster_in(root):
    return fp.LocalCluster(1, rtt_ms=0, root=root)


def make(root):
    with cluster_in(root) as cluster:
        for number in range(IMPORTS):
            cluster.add_dataset(SITE, f"import-{number}", {"scans": scans_of(number)})
            for name in ("kept", "revoked"):
                cluster.grant(SITE, f"import-{number}", name, release="aggregates")
            cluster.grant(SITE, f"import-{number}", "plain")
            cluster.revoke(SITE, f"import-{number}", "revoked")
        with cluster.connect("kept") as session:
            site = session.sites[SITE]
            for number in range(IMPORTS):
                scans = site.dataset(f"import-{number}")["scans"]
                site.save(f"save-{number}", {"mean": scans.sum(0)})
                site.save(f"save-{number}", {"mean": scans.mean(0)}, overwrite=True)
                site.save(f"deleted-{number}", {"mean": scans.mean(0)})
                site.delete(f"deleted-{number}")
            for _ in range(RELEASES):
                scans.mean(0).cpu()


def migrate(root):
    def report(word):
        left = len(list(root.glob(f"{SITE}/store-*/format-1/datasets/*")))
        has_grants = (root / SITE / "state" / "grants.sqlite").exists()
        print(
            time.time(), word, root.name, f"old folders {left} old grants {has_grants}", flush=True
        )

    report("starting")
    cluster_in(root).close()
    report("started")


def check(root):
    from farpoint.site.policy.steward import Steward

    with cluster_in(root) as cluster:
        audit = Steward(cluster.config(SITE)).audit
        assert audit.verify().problem is None
        assert sum(each.count for each in audit.entries() if each.event == "release") >= RELEASES
        with cluster.connect("kept") as session:
            site = session.sites[SITE]
            names = {f"{kind}-{n}" for kind in ("import", "save") for n in range(IMPORTS)}
            assert set(site.datasets()) == names
            for number in range(IMPORTS):
                mean = scans_of(number).mean(0)
                assert site.dataset(f"import-{number}")["scans"].mean(0).cpu().equal(mean)
                assert site.dataset(f"save-{number}")["mean"].cpu().equal(mean)
        with cluster.connect("revoked") as session:
            assert not session.sites[SITE].datasets()
        with cluster.connect("plain") as session:
            found = session.sites[SITE].datasets().values()
            assert [each.budget.remaining for each in found] == [0] * IMPORTS
    assert not list(root.glob(f"{SITE}/store-*/format-1"))
    print(root.name, "is whole", flush=True)


if __name__ == "__main__":
    torch.set_num_threads(1)
    for each in sys.argv[2:]:
        {"make": make, "migrate": migrate, "check": check}[sys.argv[1]](Path(each))
