"""A training step over two sites as a plan: recorded, then replayed with one message a site."""

import torch
import torch.nn.functional as F
from torch import nn

import farpoint as fp

torch.manual_seed(0)

with fp.LocalCluster(sites=2, rtt_ms=40) as cluster:
    for name in cluster.site_names:
        scans = torch.randn(1024, 64)
        cluster.add_dataset(name, "chest", {"scans": scans, "labels": (scans.sum(1) > 0).long()})
        cluster.grant(name, "chest", release="aggregates")

    with cluster.connect() as session:
        sites = list(session.sites.values())
        datasets = [site.dataset("chest") for site in sites]
        models = fp.replicate(nn.Sequential(nn.Linear(64, 32), nn.ReLU(), nn.Linear(32, 2)), sites)
        optimizers = [torch.optim.AdamW(model.parameters(), lr=0.01) for model in models]

        @fp.plan
        def step(rows):
            losses = []
            for model, data in zip(models, datasets, strict=True):
                model.zero_grad()
                loss = F.cross_entropy(model(data["scans"][rows]), data["labels"][rows])
                loss.backward()
                losses.append(loss.detach())
            means = fp.average([[p.grad for p in model.parameters()] for model in models])
            for model, optimizer, mean in zip(models, optimizers, means, strict=True):
                for parameter, gradient in zip(model.parameters(), mean, strict=True):
                    parameter.grad = gradient
                optimizer.step()
            return losses

        for epoch in range(3):
            for rows in torch.randperm(1024).split(32):
                losses = step(rows)  # returns at once
            print(f"epoch {epoch}: losses", [round(loss.item(), 3) for loss in losses])
        print(f"{step.replays} of 96 steps were replays")
