"""The site in `release-0.1/site.tar.gz`. Run this file with release 0.1.0 to write it again."""

import tarfile
from pathlib import Path

import torch
import torch.nn.functional as F

import farpoint as fp

ARCHIVE = Path(__file__).with_name("release-0.1") / "site.tar.gz"
SITE = "site-00"
CHEST = {
    "scans": torch.randn(48, 6, generator=torch.Generator().manual_seed(0)),
    "labels": torch.arange(48) % 2,
}
GONE = torch.randn(16, 6, generator=torch.Generator().manual_seed(1))


def trainer(session, **settings):
    torch.manual_seed(0)
    return fp.Trainer(
        session,
        torch.nn.Linear(6, 2),
        "chest",
        loss=lambda net, batch: F.cross_entropy(net(batch["scans"]), batch["labels"]),
        optimizer=lambda net: torch.optim.SGD(net.parameters(), 0.1, momentum=0.9),
        batch_size=16,
        **settings,
    )


def write():
    with fp.LocalCluster(1, rtt_ms=0) as cluster:
        for name, fields in {"chest": CHEST, "gone": {"scans": GONE}}.items():
            cluster.add_dataset(SITE, name, fields)
            cluster.grant(SITE, name, release="aggregates")
        with cluster.connect() as session:
            site = session.sites[SITE]
            scans = site.dataset("chest")["scans"]
            site.save("first", {"scans": scans[:24]})
            site.save("second", {"scans": scans[24:]})
            site.save("mean", {"scans": scans.mean(0)})
            site.save("left over", site.dataset("gone"))
            site.save("replaced", {"x": torch.zeros(3)})
            site.save("replaced", {"x": torch.ones(3)}, overwrite=True)
            trainer(session, checkpoint="run", checkpoint_at="sites").fit(7, progress=False)
            trainer(session, checkpoint=cluster.root / "run.safetensors").fit(7, progress=False)
        cluster._steward(SITE).delete_dataset("gone")
        cluster.kill(SITE)
        with tarfile.open(ARCHIVE, "w:gz") as archive:
            for name in (f"{SITE}/store-0", f"{SITE}/store-1", f"{SITE}/state", "run.safetensors"):
                archive.add(cluster.root / name, name, filter=_without_run_files)


def _without_run_files(member):
    return None if member.name.endswith("state/run") else member


if __name__ == "__main__":
    write()
