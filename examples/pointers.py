"""Pointers by hand: compute at two sites, move a value between them, and fetch what may leave."""

import torch

import farpoint as fp

with fp.LocalCluster(sites=2, rtt_ms=40) as cluster:
    # What each site's steward does.
    for number, name in enumerate(cluster.site_names):
        cluster.add_dataset(name, "chest", {"scans": torch.full((100, 8, 8), 1.0 + number)})
        cluster.grant(name, "chest", release="aggregates")

    # What the researcher does. At real sites, this is `fp.connect("ada.toml")`.
    with cluster.connect() as session:
        north, south = session.sites.values()
        scans = north.dataset("chest")["scans"]
        print(scans)  # a pointer has a shape and a type, and shows no values

        # None of these lines waits for a site.
        northern = scans.mean(0)
        southern = south.dataset("chest")["scans"].mean(0)
        difference = southern.to(north.device) - northern  # straight from site to site
        common, _ = fp.average([northern, southern])

        print("difference", difference.mean().item(), "common", common.mean().item())

        try:
            scans[0].cpu()
        except fp.ReleaseRefused as refusal:
            print("refused:", refusal)

        north.save("atlas", {"mean": common.unsqueeze(0)})
        print("datasets", sorted(north.datasets()))
