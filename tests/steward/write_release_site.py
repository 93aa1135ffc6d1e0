"""Writes `release-0.1.tar.xz`: the folders of a site that was killed while it ran.

Run it as a script, with a Python in which commit 2cdebb6 is installed.
"""

import tarfile
from pathlib import Path

import torch
from farpoint.site.steward import Steward

import farpoint as fp

SITE = "site-00"
YEAR_2100 = 4_102_444_800.0


def anonymous(member):
    member.uname = member.gname = ""
    return None if Path(member.name).name == "run" else member


if __name__ == "__main__":
    with fp.LocalCluster(1, rtt_ms=0) as cluster:
        config = cluster.config(SITE)
        steward = Steward(config)
        steward.add_dataset("chest", {"x": torch.arange(120.0).reshape(30, 4)})
        steward.grant("chest", "ada", "aggregates", 25, YEAR_2100)
        steward.grant("chest", "bob")
        steward.grant("chest", "cleo", "aggregates", 1)
        steward.grant("chest", "dan", "aggregates")
        with cluster.connect("ada") as ada, cluster.connect("bob") as bob:
            ada.sites[SITE].dataset("chest")["x"].sum(0).cpu()
            bob.sites[SITE].save("bobs", {"total": bob.sites[SITE].dataset("chest")["x"].sum(0)})
            steward.revoke("chest", "dan")
            steward.stop_releases(True)
        cluster.kill(SITE)
        with tarfile.open(Path(__file__).with_name("release-0.1.tar.xz"), "w:xz") as archive:
            names = ("state", "disk-a", "disk-b")
            for name, folder in zip(names, [config.state, *config.stores], strict=True):
                archive.add(folder, name, filter=anonymous)
        print(steward.audit.verify())
