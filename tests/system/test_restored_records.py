"""A site that is restored whole gives ids out again. Nothing takes the new records for the old."""

import shutil

import pytest
import torch

import farpoint as fp

SITE = "site-00"


def records(count, level):
    return {"x": torch.randn(count, 4, generator=torch.Generator().manual_seed(level)) + level}


CHANGES = {
    "append": lambda cluster, level: cluster.append(SITE, "chest", records(30, level)),
    "withdrawal": lambda cluster, level: cluster.withdraw(SITE, "chest", [level]),
}


def fit(session, checkpoint, steps):
    torch.manual_seed(0)
    trainer = fp.Trainer(
        session,
        torch.nn.Linear(4, 1),
        "chest",
        loss=lambda model, batch: model(batch["x"]).square().mean(),
        optimizer=lambda model: torch.optim.SGD(model.parameters(), lr=1e-3),
        checkpoint=checkpoint,
    )
    trainer.fit(steps)


def copy_while_stopped(cluster, pairs):
    cluster.kill(SITE)
    for source, target in pairs:
        shutil.rmtree(target, ignore_errors=True)
        shutil.copytree(source, target, ignore=shutil.ignore_patterns("run"))
    cluster.restart(SITE)


@pytest.mark.parametrize(
    ("first", "second"), [("append", "append"), ("append", None), ("withdrawal", "withdrawal")]
)
def test_a_revision_and_a_checkpoint_from_before_a_restore_are_refused(
    make_cluster, tmp_path, first, second
):
    cluster, checkpoint = make_cluster(sites=1, rtt_ms=0), tmp_path / "run.safetensors"
    cluster.add_dataset(SITE, "chest", records(100, 0))
    cluster.grant(SITE, "chest", release="aggregates")
    folders = [cluster.config(SITE).state, *cluster.config(SITE).stores]
    backups = [tmp_path / f"backup-{number}" for number in range(len(folders))]
    copy_while_stopped(cluster, zip(folders, backups, strict=True))
    with cluster.connect() as session:
        oldest = session.sites[SITE].datasets()["chest"].revision
        CHANGES[first](cluster, 3)
        revision = session.sites[SITE].datasets()["chest"].revision
        fit(session, checkpoint, 4)
    copy_while_stopped(cluster, zip(backups, folders, strict=True))
    if second:
        CHANGES[second](cluster, 5)
    with cluster.connect() as session:
        with pytest.raises(fp.SetupError, match=r"restored|differs in records"):
            fit(session, checkpoint, 8)
        with pytest.raises(fp.ObjectLost, match="restored"):
            session.sites[SITE].dataset("chest", revision=revision)
        if first == "append":
            assert len(session.sites[SITE].dataset("chest", revision=oldest)["x"]) == 100
