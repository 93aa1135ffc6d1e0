"""The sites in `release-0.2/`. To write one again, run this file with its commit installed, and
give that commit as the argument.

Patients `p00` to `p31` were imported as `chest`, and `p32` to `p47` appended. Each one's id is its
number, and `chest.records.csv` is the map. `p05` was then withdrawn.
"""

import subprocess
import sys
import tarfile
from pathlib import Path

import torch
from PIL import Image

import farpoint as fp
from farpoint import accounting

ARCHIVES = {
    "9045a69": Path(__file__).with_name("release-0.2") / "site.tar.gz",
    "174b1c1": Path(__file__).with_name("release-0.2") / "signed-site.tar.gz",
}
SITE = "site-00"
MAP = "chest.records.csv"
IMPORTED, WITHDRAWN = 32, 5
SCANS = torch.randint(
    256, (48, 1, 6, 8), dtype=torch.uint8, generator=torch.Generator().manual_seed(0)
).float()
"""By id."""
KEPT = torch.cat([SCANS[:WITHDRAWN], SCANS[WITHDRAWN + 1 :]])
"""By row."""
GONE = torch.randn(16, 6, generator=torch.Generator().manual_seed(1))
SAVES = ["before", "erased", "after", "mean", "replaced"]


def unpack(root, commit="9045a69"):
    with tarfile.open(ARCHIVES[commit]) as archive:
        archive.extractall(root, filter="data")
    return root


def trainer(session, **settings):
    torch.manual_seed(0)
    return fp.Trainer(
        session,
        torch.nn.Linear(48, 2),
        "chest",
        loss=lambda net, batch: net(batch["scans"].flatten(1) / 255).square().mean(),
        optimizer=lambda net: torch.optim.SGD(net.parameters(), 0.01, momentum=0.9),
        batch_size=16,
        **settings,
    )


def write(commit):
    with fp.LocalCluster(1, rtt_ms=0) as cluster:

        def steward(*words):
            command = [sys.executable, "-m", "farpoint.cli", "site", *words]
            config = ["--config", cluster.config_path(SITE)]
            subprocess.run([*command, *config], cwd=cluster.root, check=True)

        for number, scan in enumerate(SCANS):
            (folder := cluster.root / ("old" if number < IMPORTED else "new")).mkdir(exist_ok=True)
            Image.fromarray(scan[0].byte().numpy()).save(folder / f"p{number:02}.png")
        steward("import", "chest", "old")
        steward("import", "chest", "new", "--append")
        cluster.add_dataset(SITE, "gone", {"scans": GONE})
        steward("delete", "gone", "--yes")
        for researcher in ("researcher", "revoked", "blocked"):
            cluster.grant(SITE, "chest", researcher, release="aggregates")
        cluster.grant(SITE, "chest", "spender", epsilon=2)
        steward("revoke", "chest", "revoked")
        steward("block", "blocked")
        with cluster.connect("spender") as session:
            data = session.sites[SITE].private("chest")
            noise = accounting.noise_for(epsilon=1.999, passes=1)
            data.sum(lambda record: record["scans"], range(48), clip=1.0, noise=noise).cpu()
        with cluster.connect() as session:
            site = session.sites[SITE]
            scans = site.dataset("chest")["scans"]
            site.save("erased", {"scans": scans[:12], "mean": scans.mean(0)})
            site.save("before", {"scans": scans[12:24]})
            steward("withdraw", "chest", f"p{WITHDRAWN:02}", "--yes")
            scans = site.dataset("chest")["scans"]
            site.save("after", {"scans": scans[23:35]})
            site.save("mean", {"scans": scans.mean(0)})
            site.save("replaced", {"x": torch.zeros(3)})
            site.save("replaced", {"x": torch.ones(3)}, overwrite=True)
            trainer(session, checkpoint="run", checkpoint_at="sites").fit(7, progress=False)
            trainer(session, checkpoint=cluster.root / "run.safetensors").fit(7, progress=False)
        cluster.kill(SITE)
        folders = [f"{SITE}/{name}" for name in ("store-0", "store-1", "state")]
        with tarfile.open(ARCHIVES[commit], "w:gz") as archive:
            for name in (*folders, MAP, "run.safetensors"):
                archive.add(cluster.root / name, name, filter=_anonymous)


def _anonymous(member):
    member.uname = member.gname = ""
    return None if member.name.endswith("state/run") else member


if __name__ == "__main__":
    write(sys.argv[1])
