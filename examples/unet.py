"""A MONAI U-Net that learns to segment NIfTI volumes at three sites. Needs `pip install monai`."""

import subprocess
import sys
from pathlib import Path

import nibabel
import numpy as np
import torch
from monai.losses import DiceCELoss
from monai.networks.nets import UNet

import farpoint as fp

SIDE = 16


def write_volumes(folder: Path, count: int, seed: int) -> None:
    """Made-up patients: a bright ball in noise, and its mask."""
    random = np.random.default_rng(seed)
    grid = np.indices((SIDE,) * 3).transpose(1, 2, 3, 0)
    for patient in range(count):
        mask = np.linalg.norm(grid - random.uniform(5, 11, 3), axis=-1) < random.uniform(3, 5)
        image = mask + random.normal(0, 0.4, mask.shape)
        for kind, volume in (("images", image), ("masks", mask)):
            (folder / kind).mkdir(parents=True, exist_ok=True)
            nifti = nibabel.Nifti1Image(volume.astype(np.float32), np.eye(4))
            nibabel.save(nifti, folder / kind / f"patient-{patient:03}.nii.gz")


def act_as_steward(cluster: fp.LocalCluster, site: str, count: int) -> None:
    folder = cluster.root / "incoming" / site
    write_volumes(folder, count, seed=count)
    sources = [f"scans={folder / 'images'}", f"masks={folder / 'masks'}"]
    command = [sys.executable, "-m", "farpoint.cli", "site", "import", "liver", *sources]
    subprocess.run([*command, "--config", cluster.config_path(site)], cwd=folder, check=True)
    cluster.grant(site, "liver", release="aggregates")


def dice(model, batch):
    found, masks = (model(batch["scans"]) > 0).float(), batch["masks"]
    voxels = (1, 2, 3, 4)
    return (2 * (found * masks).sum(voxels) / (found + masks).sum(voxels)).mean()


torch.manual_seed(0)
criterion = DiceCELoss(sigmoid=True)

with fp.LocalCluster(sites=3, rtt_ms=40) as cluster:
    for name, patients in zip(cluster.site_names, (40, 30, 20), strict=True):
        act_as_steward(cluster, name, patients)

    with cluster.connect() as session:
        trainer = fp.Trainer(
            session,
            UNet(3, in_channels=1, out_channels=1, channels=(4, 8, 16), strides=(2, 2)),
            "liver",
            loss=lambda model, batch: criterion(model(batch["scans"]), batch["masks"]),
            optimizer=lambda model: torch.optim.AdamW(model.parameters(), lr=0.02),
            batch_size=10,
            average_every=5,
        )
        trainer.fit(60)
        for name, score in trainer.evaluate(dice).items():
            print(f"Dice at {name}: {score:.2f}")
        model = trainer.model()  # an ordinary module on the CPU
